package io.seqstore.search.index.segment;

import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** Declares absent every Lucene feature that segments do not have. */
abstract class PlainLeafReader extends LeafReader {
    private static final LeafMetaData METADATA = new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);

    @Override
    public LeafMetaData getMetaData() {
        return METADATA;
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    public @Nullable NumericDocValues getNumericDocValues(String name) {
        return null;
    }

    @Override
    public @Nullable BinaryDocValues getBinaryDocValues(String name) {
        return null;
    }

    @Override
    public @Nullable SortedDocValues getSortedDocValues(String name) {
        return null;
    }

    @Override
    public @Nullable PointValues getPointValues(String name) {
        return null;
    }

    @Override
    public @Nullable FloatVectorValues getFloatVectorValues(String name) {
        return null;
    }

    @Override
    public @Nullable ByteVectorValues getByteVectorValues(String name) {
        return null;
    }

    @Override
    public void searchNearestVectors(String name, float[] target, KnnCollector collector, AcceptDocs accepted) {}

    @Override
    public void searchNearestVectors(String name, byte[] target, KnnCollector collector, AcceptDocs accepted) {}

    @Override
    public TermVectors termVectors() {
        return TermVectors.EMPTY;
    }

    @Override
    public StoredFields storedFields() {
        throw new UnsupportedOperationException("segments have no stored fields: read sources from history by seqNo");
    }
}
