package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.Column;
import io.seqstore.search.query.DocumentBatch;
import io.seqstore.search.query.FieldErrors;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueSource;
import io.seqstore.search.query.ValueType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Keeps the lowest {@code size} keys. The highest kept key only decreases, so an evicted key never returns and counts are exact. */
final class CompositeAggregator extends BucketAggregator {
    /** Sub-aggregators cannot free the state of an evicted bucket. */
    private static final int MAX_EVICTED_BUCKET_COUNT = 1024;

    private static final int UNASSIGNED_BUCKET = -1;
    private static final long MAX_CACHED_TERM_BYTES = 2 << 20;

    private final CompositeAggregation aggregation;
    private final List<SourceReader> readers = new ArrayList<>();
    private final NavigableMap<List<@Nullable TypedValue>, Integer> bucketsByKey;
    private final List<@Nullable TypedValue> afterKey = new ArrayList<>();
    private final List<@Nullable TypedValue> currentKey = new ArrayList<>();
    private int bucketCount;
    private int stepCount;
    /** The first document of the open segment that only selected keys and has not been counted, or -1. */
    private int firstDeferredDocument = -1;

    CompositeAggregator(CompositeAggregation aggregation, AggregationContext context) throws IOException {
        super(aggregation.children(), context, true);
        this.aggregation = aggregation;
        this.bucketsByKey = aggregation.createKeyMap();
        JsonNode after = aggregation.after();
        for (CompositeSource source : aggregation.sources()) {
            context.reserveBytes(12L * DocumentBatch.CAPACITY);
            ValueSource values = source.resolveValues(context);
            readers.add(new SourceReader(source, values));
            currentKey.add(null);
            if (after != null) {
                afterKey.add(source.parseValue(after.get(source.name()), values));
                checkAfterType(source, values, afterKey.getLast());
            }
        }
    }

    /** A value whose type no shard has would precede or follow every key, so the request is refused. */
    private void checkAfterType(CompositeSource source, ValueSource values, @Nullable TypedValue value) {
        if (value == null || source.scale() != null || !values.isMapped()) {
            return;
        }
        FieldErrors errors = context.getShard().getFieldErrors();
        String use = "[after] value of [" + source.name() + "] for field ["
                + source.options().field() + "]";
        if (value.isComparableByValue(values.getType())) {
            errors.recordValidUse(use);
        } else {
            errors.recordError(
                    use, StoreException.ofIllegalArgument(use + " must have the JSON type that it has in [after_key]"));
        }
    }

    @Override
    void openSegment(LeafReaderContext segment) throws IOException {
        for (SourceReader reader : readers) {
            reader.openSegment(segment);
        }
    }

    /** After many evictions, one pass selects the segment's keys and a second one fills only their buckets. */
    @Override
    public void collectSegment(SegmentMatches matches) throws IOException {
        matches.forEachBatch(batch -> {
            if (firstDeferredDocument < 0 && bucketCount - aggregation.size() >= MAX_EVICTED_BUCKET_COUNT) {
                firstDeferredDocument = batch.documents[0];
            }
            collectBatch(batch);
        });
        int start = firstDeferredDocument;
        firstDeferredDocument = -1;
        if (start >= 0) {
            matches.forEachBatch(start, matches.getSegment().reader().maxDoc(), this::collectBatch);
        }
    }

    @Override
    void assignKeys(DocumentBatch batch) throws IOException {
        for (SourceReader reader : readers) {
            reader.valueCount = reader.column.readValues(batch);
            reader.nextIndex = 0;
        }
        for (int position = 0; position < batch.count; position++) {
            for (SourceReader reader : readers) {
                reader.readDocument(position);
            }
            addCombinations(batch, position, 0);
        }
    }

    /** Adds the document under each key that starts with the first {@code length} elements of {@link #currentKey}. */
    private void addCombinations(DocumentBatch batch, int position, int length) throws IOException {
        if (++stepCount % DocumentBatch.CAPACITY == 0) {
            context.getShard().getTask().checkActive();
        }
        int afterComparison = afterKey.isEmpty() ? 1 : aggregation.compareKeys(currentKey, afterKey, length);
        if (afterComparison < 0
                || (bucketsByKey.size() == aggregation.size()
                        && aggregation.compareKeys(currentKey, bucketsByKey.lastKey(), length) > 0)) {
            return;
        }
        if (length < readers.size()) {
            List<@Nullable TypedValue> values = readers.get(length).documentKeys;
            for (int index = 0; index < values.size(); index++) {
                currentKey.set(length, values.get(index));
                addCombinations(batch, position, length + 1);
            }
        } else if (afterComparison > 0) {
            addCurrentKey(batch, position);
        }
    }

    private void addCurrentKey(DocumentBatch batch, int position) throws IOException {
        Integer bucket = bucketsByKey.get(currentKey);
        if (bucket == null) {
            bucketsByKey.put(new ArrayList<>(currentKey), UNASSIGNED_BUCKET);
            if (bucketsByKey.size() > aggregation.size()) {
                context.reserveBytes(
                        -estimateKeyBytes(bucketsByKey.pollLastEntry().getKey()));
            }
            context.reserveBytes(estimateKeyBytes(currentKey));
        }
        if (firstDeferredDocument < 0) {
            if (bucket == null || bucket == UNASSIGNED_BUCKET) {
                bucket = bucketCount++;
                bucketsByKey.replace(currentKey, bucket);
            }
            addDocument(batch, position, bucket);
        }
    }

    private static long estimateKeyBytes(List<@Nullable TypedValue> key) {
        return 96
                + key.stream()
                        .mapToLong(value -> value == null ? 0 : 64L + value.bytes().length)
                        .sum();
    }

    @Override
    public AggregationResult buildResult(int parentBucket) throws IOException {
        CompositeAggregation.Result result = aggregation.new Result();
        for (Map.Entry<List<@Nullable TypedValue>, Integer> entry : bucketsByKey.entrySet()) {
            result.buckets.put(entry.getKey(), buildBucket(parentBucket, entry.getValue()));
        }
        return result;
    }

    private final class SourceReader {
        final Column column;
        final List<@Nullable TypedValue> documentKeys = new ArrayList<>();
        int valueCount;
        int nextIndex;
        private final CompositeSource source;
        private final ValueType type;
        private @Nullable TypedValue[] termsByOrdinal = new TypedValue[0];
        private long termBytes;

        SourceReader(CompositeSource source, ValueSource values) {
            this.source = source;
            this.type = values.getType();
            this.column = new Column(values);
        }

        void openSegment(LeafReaderContext segment) throws IOException {
            column.openSegment(segment);
            reserveTermBytes((long) Long.BYTES * column.getOrdinalCount() - termBytes);
            termsByOrdinal = new TypedValue[column.getOrdinalCount()];
        }

        /** Fills {@link #documentKeys} without duplicates. */
        void readDocument(int position) throws IOException {
            documentKeys.clear();
            while (nextIndex < valueCount && column.positions[nextIndex] == position) {
                long value = column.values[nextIndex++];
                TypedValue key = type.isBinary() ? lookUpTerm((int) value) : source.toKey(type, value);
                if (documentKeys.isEmpty() || !key.equals(documentKeys.getLast())) {
                    documentKeys.add(key);
                }
            }
            if (documentKeys.isEmpty() && source.includesMissing()) {
                documentKeys.add(null);
            }
        }

        private TypedValue lookUpTerm(int ordinal) throws IOException {
            TypedValue term = termsByOrdinal[ordinal];
            if (term == null) {
                term = TypedValue.ofBytes(type, BytesRef.deepCopyOf(column.lookUpOrdinal(ordinal)));
                if (termBytes < (long) Long.BYTES * termsByOrdinal.length + MAX_CACHED_TERM_BYTES) {
                    reserveTermBytes(80L + term.bytes().length);
                    termsByOrdinal[ordinal] = term;
                }
            }
            return term;
        }

        private void reserveTermBytes(long byteCount) {
            context.reserveBytes(byteCount);
            termBytes += byteCount;
        }
    }
}
