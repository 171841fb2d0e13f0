package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldLayout;
import java.util.Map;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** A segment or the open tail of a shard's index, as a Lucene reader. It declares absent the features that neither has. */
public abstract class IndexLeaf extends LeafReader {
    private static final LeafMetaData METADATA = new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);
    private static final long READER_BYTES = 256;

    protected static FieldInfo createFieldInfo(String name, int number, FieldLayout layout) {
        IndexOptions indexOptions = switch (layout) {
            case NUMERIC -> IndexOptions.NONE;
            case KEYWORD -> IndexOptions.DOCS;
            case TEXT -> IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
        };
        DocValuesType docValuesType = switch (layout) {
            case NUMERIC -> DocValuesType.SORTED_NUMERIC;
            case KEYWORD -> DocValuesType.SORTED_SET;
            case TEXT -> DocValuesType.NONE;
        };
        boolean omitNorms = layout == FieldLayout.KEYWORD;
        DocValuesSkipIndexType skipIndexType =
                layout == FieldLayout.NUMERIC ? DocValuesSkipIndexType.RANGE : DocValuesSkipIndexType.NONE;
        return new FieldInfo(
                name,
                number,
                false,
                omitNorms,
                false,
                indexOptions,
                docValuesType,
                skipIndexType,
                -1,
                Map.of(),
                0,
                0,
                0,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                false);
    }

    public abstract SegmentInfo getInfo();

    /** Returns the heap that this reader does not share with the later versions of its segment or tail. */
    public long estimateVersionBytes() {
        return hasDeletions() ? READER_BYTES + maxDoc() / Byte.SIZE : 0;
    }

    /** Returns the ordinals of a keyword field, or null unless every document has exactly one. */
    public abstract @Nullable NumericDocValues getDenseOrdinals(String name);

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
