package io.seqstore.search.index.tail;

import io.seqstore.search.index.build.CollectedField;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.PhraseSource;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.mapping.MappedFields;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** One immutable version of a tail. Thread-safe and reference-counted. */
public final class TailLeaf extends IndexLeaf implements PhraseSource {
    private static final String SEQ_NO_FIELD = MappedFields.SEQ_NO.getIndexedName();
    private static final long CAPTURED_BYTES_PER_FIELD = 160;

    private final SegmentInfo info;
    private final Map<String, CollectedField> fields;
    private final FieldInfos fieldInfos;
    private final @Nullable FixedBitSet liveDocuments;
    private final int liveCount;
    private final Closeable releaser;

    /** Shared with the other versions. */
    private final Map<String, SearchedField> searchedFields;

    private final DerivedValues<TailTerms> termsByField = new DerivedValues<>();
    private final DerivedValues<TailColumn> numbersByField = new DerivedValues<>();

    /**
     * @param fields has at least one document
     * @param previous an earlier version of the same builder, if there is one
     * @param deletedSeqNos the versions that were superseded since {@code previous}
     * @param releaser is closed with the last reference, after which {@code fields} are not read
     */
    public TailLeaf(
            SegmentInfo info,
            Map<String, CollectedField> fields,
            @Nullable TailLeaf previous,
            long[] deletedSeqNos,
            Closeable releaser) {
        this.releaser = releaser;
        this.info = info;
        this.fields = fields;
        searchedFields = previous == null ? new ConcurrentHashMap<>() : previous.searchedFields;
        fieldInfos =
                previous != null && previous.fields.size() == fields.size() ? previous.fieldInfos : createFieldInfos();
        liveDocuments = findLiveDocuments(previous, deletedSeqNos);
        liveCount = liveDocuments == null ? info.documentCount() : liveDocuments.cardinality();
        if (previous != null) {
            previous.termsByField.releaseValues();
            previous.numbersByField.releaseValues();
        }
    }

    /** Frees the postings that searches have derived from this and all other versions. A later search derives them again. */
    public void releasePostings() {
        searchedFields.values().forEach(SearchedField::releasePostings);
    }

    private FieldInfos createFieldInfos() {
        List<FieldInfo> infos = new ArrayList<>();
        fields.forEach((name, field) -> infos.add(createFieldInfo(
                name,
                infos.size(),
                switch (field) {
                    case CollectedField.Numeric _ -> FieldLayout.NUMERIC;
                    case CollectedField.Keyword _ -> FieldLayout.KEYWORD;
                    case CollectedField.Text _ -> FieldLayout.TEXT;
                })));
        return new FieldInfos(infos.toArray(FieldInfo[]::new));
    }

    private @Nullable FixedBitSet findLiveDocuments(@Nullable TailLeaf previous, long[] deletedSeqNos) {
        FixedBitSet previousLive = previous == null ? null : previous.liveDocuments;
        if (previousLive == null && deletedSeqNos.length == 0) {
            return null;
        }
        FixedBitSet live = new FixedBitSet(maxDoc());
        live.set(0, maxDoc());
        if (previousLive != null) {
            FixedBitSet.andRange(previousLive, 0, live, 0, previousLive.length());
        }
        long[] seqNos = ((CollectedField.Numeric) Objects.requireNonNull(fields.get(SEQ_NO_FIELD))).values();
        for (long seqNo : deletedSeqNos) {
            int document = Arrays.binarySearch(seqNos, 0, maxDoc(), seqNo);
            if (document >= 0) {
                live.clear(document);
            }
        }
        return live.cardinality() == maxDoc() ? null : live;
    }

    @Override
    public SegmentInfo getInfo() {
        return info;
    }

    @Override
    public long estimateVersionBytes() {
        return super.estimateVersionBytes() + CAPTURED_BYTES_PER_FIELD * fields.size();
    }

    @Override
    public @Nullable Terms terms(String name) {
        CollectedField field = fields.get(name);
        TailTerms terms = field == null || field instanceof CollectedField.Numeric ? null : getTerms(name);
        return terms == null || terms.getDocCount() == 0 ? null : terms;
    }

    @Override
    public PostingsEnum findPhrase(PhraseQuery phrase) {
        return getTerms(phrase.getField()).findPhrase(phrase);
    }

    @Override
    public @Nullable NumericDocValues getDenseOrdinals(String name) {
        TailColumn column = fields.get(name) instanceof CollectedField.Keyword ? getColumn(name) : null;
        return column != null && column.isSingleValued() && column.documentCount == maxDoc()
                ? new TailColumnCursor(column)
                : null;
    }

    @Override
    public @Nullable SortedNumericDocValues getSortedNumericDocValues(String name) {
        return fields.get(name) instanceof CollectedField.Numeric
                ? openColumn(name).asNumericValues()
                : null;
    }

    @Override
    public @Nullable DocValuesSkipper getDocValuesSkipper(String name) {
        return fields.get(name) instanceof CollectedField.Numeric
                ? getColumn(name).createSkipper()
                : null;
    }

    @Override
    public @Nullable SortedSetDocValues getSortedSetDocValues(String name) {
        return fields.get(name) instanceof CollectedField.Keyword
                ? openColumn(name).asTermValues(getTerms(name))
                : null;
    }

    @Override
    public @Nullable NumericDocValues getNormValues(String name) {
        return fields.get(name) instanceof CollectedField.Text ? openColumn(name) : null;
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fieldInfos;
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
        return info.documentCount();
    }

    /** A tail has no checksums, because it is never read from a disk. */
    @Override
    public void checkIntegrity() {}

    @Override
    protected void doClose() throws IOException {
        releaser.close();
    }

    private TailTerms getTerms(String name) {
        return termsByField.getValue(
                name,
                _ -> new TailTerms(
                        Objects.requireNonNull(fields.get(name)),
                        searchedFields.computeIfAbsent(name, _ -> new SearchedField())));
    }

    private TailColumnCursor openColumn(String name) {
        return new TailColumnCursor(getColumn(name));
    }

    private TailColumn getColumn(String name) {
        return fields.get(name) instanceof CollectedField.Numeric numbers
                ? numbersByField.getValue(name, _ -> TailColumn.create(numbers.documents(), numbers.values(), false))
                : getTerms(name).getColumn();
    }
}
