package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.FieldErrors;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Keeps the lowest {@code size} keys. The highest kept key only decreases, so an evicted key never returns and counts are exact. */
final class CompositeAggregator extends BucketAggregator {
    /** Sub-aggregators cannot free the state of an evicted bucket. */
    private static final int MAX_EVICTED_BUCKET_COUNT = 1024;

    private static final int UNASSIGNED_BUCKET = -1;

    private final CompositeAggregation aggregation;
    private final List<CompositeSourceReader> readers = new ArrayList<>();
    private final Map<List<@Nullable TypedValue>, Integer> bucketsByKey = new HashMap<>();
    private final NavigableSet<List<@Nullable TypedValue>> sortedKeys;
    private final List<@Nullable TypedValue> afterKey = new ArrayList<>();
    private final List<@Nullable TypedValue> currentKey = new ArrayList<>();
    private int bucketCount;
    private int stepCount;

    /** The highest key, once there are {@code size} keys. */
    private @Nullable List<@Nullable TypedValue> bottomKey;
    /** The first document of the open segment that only selected keys and has not been counted, or -1. */
    private int firstDeferredDocument = -1;

    CompositeAggregator(CompositeAggregation aggregation, AggregationContext context) throws IOException {
        super(aggregation.children(), context, true);
        this.aggregation = aggregation;
        this.sortedKeys = new TreeSet<>(aggregation::compareKeys);
        JsonNode after = aggregation.after();
        for (CompositeSource source : aggregation.sources()) {
            context.reserveBytes(12L * DocumentBatch.CAPACITY);
            ValueSource values = source.resolveValues(context);
            readers.add(new CompositeSourceReader(source, values, context));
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
        for (CompositeSourceReader reader : readers) {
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
        for (CompositeSourceReader reader : readers) {
            reader.startBatch();
        }
        CompositeSourceReader first = readers.getFirst();
        for (int position = first.findCompetitivePosition(batch, 0);
                position < batch.count;
                position = first.findCompetitivePosition(batch, position + 1)) {
            addCombinations(batch, position, 0);
        }
    }

    /** Adds the document under each key that starts with the first {@code length} elements of {@link #currentKey}. */
    private void addCombinations(DocumentBatch batch, int position, int length) throws IOException {
        if (++stepCount % DocumentBatch.CAPACITY == 0) {
            context.getShard().getTask().checkActive();
        }
        int afterComparison = afterKey.isEmpty() ? 1 : aggregation.compareKeys(currentKey, afterKey, length);
        if (afterComparison < 0 || (bottomKey != null && aggregation.compareKeys(currentKey, bottomKey, length) > 0)) {
            if (length == 1) {
                readers.getFirst().excludeKey(currentKey.getFirst(), afterComparison < 0);
            }
            return;
        }
        if (length < readers.size()) {
            List<@Nullable TypedValue> values = readers.get(length).readKeys(batch, position);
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
            List<@Nullable TypedValue> key = new ArrayList<>(currentKey);
            bucketsByKey.put(key, UNASSIGNED_BUCKET);
            sortedKeys.add(key);
            if (sortedKeys.size() > aggregation.size()) {
                List<@Nullable TypedValue> evictedKey = sortedKeys.removeLast();
                bucketsByKey.remove(evictedKey);
                context.reserveBytes(-estimateKeyBytes(evictedKey));
            }
            context.reserveBytes(estimateKeyBytes(currentKey));
            bottomKey = sortedKeys.size() == aggregation.size() ? sortedKeys.last() : null;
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
        return 144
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
}
