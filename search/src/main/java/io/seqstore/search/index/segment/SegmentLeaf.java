package io.seqstore.search.index.segment;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A segment with one immutable set of deletions, as a Lucene reader. Thread-safe and reference-counted. */
public final class SegmentLeaf extends IndexLeaf {
    private static final String SEQ_NO_FIELD = MappedFields.SEQ_NO.getIndexedName();

    final Segment segment;
    final @Nullable FixedBitSet liveDocuments;

    private final int liveCount;

    /** Takes over one reference to {@code segment}. */
    SegmentLeaf(Segment segment, @Nullable FixedBitSet liveDocuments) {
        this.segment = segment;
        this.liveDocuments = liveDocuments;
        liveCount = liveDocuments == null ? segment.info.documentCount() : liveDocuments.cardinality();
    }

    @Override
    public SegmentInfo getInfo() {
        return segment.info;
    }

    public long getSizeBytes() {
        return segment.data.getSizeBytes();
    }

    public void copyBytes(int offset, int length, WireWriter target) {
        segment.data.copyBytes(offset, length, target);
    }

    /** Returns the documents that have one of the ascending {@code seqNos}. */
    public int[] findDocuments(long[] seqNos) {
        int start = findCeilingIndex(seqNos, segment.info.firstSeqNo());
        int end = findCeilingIndex(seqNos, segment.info.lastSeqNo() + 1);
        int[] documents = new int[end - start];
        if (start == end) {
            return documents;
        }
        FieldEntry.Column seqNoColumn = getSeqNoColumn();
        ColumnReader column = new ColumnReader(segment.data, seqNoColumn);
        int count = 0;
        int document = 0;
        for (int index = start; index < end; index++) {
            // Each later document has a higher seqNo, which gives a bound that is exact in a segment without gaps.
            long lowerBound = maxDoc() - 1 - (seqNoColumn.maximum() - seqNos[index]);
            document = column.findCeilingIndex((int) Math.max(document, lowerBound), seqNos[index]);
            if (document < maxDoc() && column.getValue(document) == seqNos[index]) {
                documents[count++] = document;
            }
        }
        return Arrays.copyOf(documents, count);
    }

    /** Returns the sequence numbers of the live documents, in ascending order. */
    public long[] readLiveSeqNos() {
        ColumnReader seqNos = new ColumnReader(segment.data, getSeqNoColumn());
        return IntStream.range(0, maxDoc())
                .filter(this::isLive)
                .mapToLong(seqNos::getValue)
                .toArray();
    }

    /** Returns the documents that are not live in {@code others}, all of whose live documents this segment must have. */
    public int[] findDocumentsMissingFrom(List<SegmentLeaf> others) {
        int[] missing = new int
                [maxDoc() - others.stream().mapToInt(SegmentLeaf::numDocs).sum()];
        if (missing.length == 0) {
            return missing;
        }
        ColumnReader seqNos = new ColumnReader(segment.data, getSeqNoColumn());
        int missingCount = 0;
        int document = 0;
        for (SegmentLeaf other : others) {
            ColumnReader otherSeqNos = new ColumnReader(other.segment.data, other.getSeqNoColumn());
            for (int otherDocument = 0; otherDocument < other.maxDoc(); otherDocument++) {
                if (other.isLive(otherDocument)) {
                    while (seqNos.getValue(document) != otherSeqNos.getValue(otherDocument)) {
                        missing[missingCount++] = document++;
                    }
                    document++;
                }
            }
        }
        while (document < maxDoc()) {
            missing[missingCount++] = document++;
        }
        return missing;
    }

    /** Returns a new reference to a reader in which {@code documents} are deleted too. */
    public SegmentLeaf withDeletions(int[] documents) {
        if (documents.length == 0) {
            incRef();
            return this;
        }
        FixedBitSet remaining = copyLiveDocuments();
        for (int document : documents) {
            remaining.clear(document);
        }
        return withLiveDocuments(remaining);
    }

    /** Returns a new reader of the same mapping. A null {@code live} stands for all documents. */
    public SegmentLeaf withLiveDocuments(@Nullable FixedBitSet live) {
        segment.incRef();
        return new SegmentLeaf(segment, live);
    }

    public FixedBitSet copyLiveDocuments() {
        if (liveDocuments != null) {
            return liveDocuments.clone();
        }
        FixedBitSet all = new FixedBitSet(maxDoc());
        all.set(0, maxDoc());
        return all;
    }

    @Override
    public @Nullable NumericDocValues getDenseOrdinals(String name) {
        return openValues(
                name,
                (data, field) -> field.layout() == FieldLayout.KEYWORD && field.isDense()
                        ? new ColumnCursor(data, field)
                        : null);
    }

    /** Returns null if the field is absent, dense, or hashed and not restored. */
    public @Nullable SparseBatchReader getSparseReader(String name) {
        return openValues(
                name,
                (data, field) ->
                        field.isDense() ? null : new SparseBatchReader(data, field, new SourceNumbers(this, field)));
    }

    /** Returns the ordinal ranges of a keyword field. */
    public @Nullable DocValuesSkipper getOrdinalSkipper(String name) {
        return openField(name, FieldLayout.KEYWORD, ColumnSkipper::new);
    }

    @Override
    public @Nullable Terms terms(String name) {
        FieldEntry field = findField(name);
        if (field == null || !field.hasTerms()) {
            return null;
        }
        if (field.hashedTokens() != null) {
            return new SegmentTerms(field, () -> new HashedTextTermsEnum(new HashedText(this, field)));
        }
        return field.hashes() == null
                ? new SegmentTerms(segment.data, field)
                : new SegmentTerms(field, () -> new HashedTermsEnum(new HashedKeyword(this, field)));
    }

    @Override
    public @Nullable SortedNumericDocValues getSortedNumericDocValues(String name) {
        return openField(
                name,
                FieldLayout.NUMERIC,
                (data, field) -> DocValuesAdapters.createNumericValues(data, field, new SourceNumbers(this, field)));
    }

    @Override
    public @Nullable DocValuesSkipper getDocValuesSkipper(String name) {
        return openField(name, FieldLayout.NUMERIC, ColumnSkipper::new);
    }

    @Override
    public @Nullable SortedSetDocValues getSortedSetDocValues(String name) {
        FieldEntry field = findField(name);
        SortedSetDocValues values = openField(name, FieldLayout.KEYWORD, DocValuesAdapters::createTermValues);
        return values == null && field != null && field.hashes() != null
                ? new HashedTermValues(new SourceColumn(this, field))
                : values;
    }

    @Override
    public @Nullable NumericDocValues getNormValues(String name) {
        return openField(name, FieldLayout.TEXT, DocValuesAdapters::createNorms);
    }

    @Override
    public FieldInfos getFieldInfos() {
        return segment.getFields().infos();
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return liveDocuments;
    }

    @Override
    public int numDocs() {
        return liveCount;
    }

    @Override
    public int maxDoc() {
        return segment.info.documentCount();
    }

    @Override
    public void checkIntegrity() {
        verifyAllPages(_ -> {});
    }

    /** {@code progressListener} receives the byte count of each read. */
    public void verifyAllPages(LongConsumer progressListener) {
        segment.data.verifyAllPages(progressListener);
    }

    @Override
    protected void doClose() throws IOException {
        segment.decRef();
    }

    @Nullable
    FieldEntry findField(String name) {
        return segment.getFields().entries().get(name);
    }

    boolean isLive(int document) {
        return liveDocuments == null || liveDocuments.get(document);
    }

    long[] readSeqNos(int[] documents) {
        ColumnReader seqNos = new ColumnReader(segment.data, getSeqNoColumn());
        long[] values = new long[documents.length];
        Arrays.setAll(values, index -> seqNos.getValue(documents[index]));
        return values;
    }

    FieldEntry.Column getSeqNoColumn() {
        return Objects.requireNonNull(findField(SEQ_NO_FIELD)).values();
    }

    private <T> @Nullable T openField(String name, FieldLayout layout, BiFunction<SegmentData, FieldEntry, T> factory) {
        return openValues(name, (data, field) -> field.layout() == layout ? factory.apply(data, field) : null);
    }

    /** Returns null if the field is absent, or hashed and not restored. */
    private <T> @Nullable T openValues(String name, BiFunction<SegmentData, FieldEntry, @Nullable T> factory) {
        FieldEntry field = findField(name);
        if (field == null || field.hashes() == null) {
            return field == null ? null : factory.apply(segment.data, field);
        }
        RestoredField restored = segment.restoredFields.findField(field);
        return restored == null || restored.field() == null ? null : factory.apply(restored.data(), restored.field());
    }

    private static int findCeilingIndex(long[] values, long value) {
        int index = Arrays.binarySearch(values, value);
        return index >= 0 ? index : -index - 1;
    }
}
