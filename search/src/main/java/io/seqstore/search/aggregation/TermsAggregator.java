package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntCursor;
import io.seqstore.search.query.Column;
import io.seqstore.search.query.DocumentBatch;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueFormat;
import io.seqstore.search.query.ValueSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * Collects a terms aggregation. A segment's ordinals are translated to shard-wide keys on first use, so no structure
 * has to be rebuilt after a refresh.
 *
 * <p>At the top level, sub-aggregators at first receive only the keys below {@link #firstDeferredKey}. A second pass adds
 * the other keys that the shard returns. Each bucket thus receives all its documents in one pass, in the same order.
 */
final class TermsAggregator extends BucketAggregator {
    /** A field with at most this many values needs no second pass. */
    private static final int MIN_EAGER_KEY_COUNT = 1024;

    private final TermsAggregation aggregation;
    private final ValueSource source;

    private final Column column;
    private final KeyDictionary dictionary;
    private final BitSet excludedKeys = new BitSet();
    private final Predicate<TypedValue> include;
    private final Predicate<TypedValue> exclude;
    private int checkedKeyCount;
    /** The key plus one of each ordinal of the current segment; 0 if not translated yet. */
    private int[] keysByOrdinal = new int[0];

    private boolean hasAllKeys;

    private final int firstDeferredKey;
    private final List<SegmentMatches> deferredSegments = new ArrayList<>();

    /** The sub-aggregators' bucket of each deferred key that is returned. Empty before the second pass. */
    private final IntIntHashMap deferredBuckets = new IntIntHashMap(0);

    TermsAggregator(TermsAggregation aggregation, AggregationContext context, boolean topLevel) throws IOException {
        super(aggregation.children, context, topLevel);
        this.aggregation = aggregation;
        this.source = aggregation.options.resolveValues(context);
        ValueFormat format = aggregation.options.createFormat(source.getFormat());
        this.include = aggregation.include == null
                ? _ -> true
                : aggregation.include.createPredicate(source, format, context.getShard());
        this.exclude = aggregation.exclude == null
                ? _ -> false
                : aggregation.exclude.createPredicate(source, format, context.getShard());
        this.column = Column.ofExactValues(source);
        this.dictionary = new KeyDictionary(context, source.getType());
        this.firstDeferredKey = topLevel && !aggregation.children.isEmpty() && !aggregation.order.usesMetrics()
                ? Math.max(MIN_EAGER_KEY_COUNT, aggregation.shardSize)
                : Integer.MAX_VALUE;
    }

    @Override
    void openSegment(LeafReaderContext segment) throws IOException {
        column.openSegment(segment);
        int ordinalCount = column.getOrdinalCount();
        if (ordinalCount > keysByOrdinal.length) {
            keysByOrdinal = new int[context.reserveGrowth(keysByOrdinal.length, ordinalCount, Integer.BYTES)];
        } else {
            Arrays.fill(keysByOrdinal, 0, ordinalCount, 0);
        }
    }

    /** Without sub-aggregations, counts by ordinal and translates each ordinal once. */
    @Override
    public void collectSegment(SegmentMatches matches) throws IOException {
        boolean usesManyOrdinals =
                source.getType().isBinary() && matches.getKnownCount() >= column.getOrdinalCount() / 128;
        if (!isCountOnly() || !usesManyOrdinals) {
            if (usesManyOrdinals && column.getOrdinalCount() > MIN_EAGER_KEY_COUNT) {
                translateOrdinals(matches);
            }
            matches.forEachBatch(this::collectBatch);
            if (dictionary.getSize() > firstDeferredKey) {
                context.reserveBytes(matches.getSegment().reader().maxDoc() / Byte.SIZE);
                deferredSegments.add(matches);
            }
            return;
        }
        TermsEnum terms = matches.isWholeSegment() && (column.isDense() || aggregation.options.missing() == null)
                ? column.getTermCounts()
                : null;
        if (terms != null) {
            for (BytesRef term = terms.next(); term != null; term = terms.next()) {
                countTerm(term, terms.docFreq());
            }
            return;
        }
        int[] counts = countOrdinals(matches);
        int ordinalCount = column.getOrdinalCount();
        for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
            if (counts[ordinal] > 0) {
                countTerm(column.lookUpOrdinal(ordinal), counts[ordinal]);
            }
        }
    }

    /** Returns {@link #keysByOrdinal}, which must be all zero, with the number of matching values of each ordinal. */
    private int[] countOrdinals(SegmentMatches matches) throws IOException {
        int[] counts = keysByOrdinal;
        matches.forEachBatch(batch -> {
            int valueCount = column.readValues(batch);
            long[] ordinals = column.values;
            for (int index = 0; index < valueCount; index++) {
                counts[(int) ordinals[index]]++;
            }
        });
        return counts;
    }

    /** Reads the matching terms in ordinal order. In document order each would need a seek in the term dictionary. */
    private void translateOrdinals(SegmentMatches matches) throws IOException {
        int[] counts = countOrdinals(matches);
        int ordinalCount = column.getOrdinalCount();
        for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
            if (counts[ordinal] > 0) {
                keysByOrdinal[ordinal] = translateOrdinal(ordinal) + 1;
            }
        }
    }

    private int translateOrdinal(int ordinal) throws IOException {
        return applyKeyFilters(dictionary.addBytes(column.lookUpOrdinal(ordinal)));
    }

    private void countTerm(BytesRef term, int documentCount) {
        int key = applyKeyFilters(dictionary.addBytes(term));
        if (!excludedKeys.get(key)) {
            addCount(key, documentCount);
        }
    }

    @Override
    void assignKeys(DocumentBatch batch) throws IOException {
        int valueCount = column.readValues(batch);
        int[] keys = getKeyBuffer(valueCount);
        long[] values = column.values;
        boolean isBinary = source.getType().isBinary();
        for (int index = 0; index < valueCount; index++) {
            int knownKey = isBinary ? keysByOrdinal[(int) values[index]] - 1 : NO_KEY;
            keys[index] = knownKey != NO_KEY ? knownKey : getKey(index);
        }
        if (!column.isDense() || !excludedKeys.isEmpty()) {
            for (int index = 0; index < valueCount; index++) {
                if (column.isRepeatedValue(index) || excludedKeys.get(keys[index])) {
                    keys[index] = NO_KEY;
                }
            }
        }
        if (!deferredBuckets.isEmpty()) {
            for (int index = 0; index < valueCount; index++) {
                keys[index] =
                        keys[index] < firstDeferredKey ? NO_KEY : deferredBuckets.getOrDefault(keys[index], NO_KEY);
            }
            forwardDocuments(batch, column, keys, valueCount, true);
            return;
        }
        if (dictionary.getSize() > firstDeferredKey) {
            for (int index = 0; index < valueCount; index++) {
                if (keys[index] >= firstDeferredKey) {
                    addCount(keys[index], 1);
                    keys[index] = NO_KEY;
                }
            }
        }
        addDocuments(batch, column, keys, valueCount);
    }

    /** The second pass. */
    private void collectDeferredKeys(Collection<Candidate> selected) throws IOException {
        for (Candidate candidate : selected) {
            if (candidate.key >= firstDeferredKey) {
                deferredBuckets.put(candidate.key, firstDeferredKey + deferredBuckets.size());
            }
        }
        if (deferredBuckets.isEmpty()) {
            return;
        }
        for (SegmentMatches matches : deferredSegments) {
            startSegment(matches.getSegment());
            if (source.getType().isBinary()) {
                // Other terms are translated to key 0, which this pass ignores, so they are not looked up.
                Arrays.fill(keysByOrdinal, 0, column.getOrdinalCount() - 1, 1);
                for (IntCursor key : deferredBuckets.keys()) {
                    long ordinal =
                            column.findOrdinal(dictionary.getValue(key.value).bytes());
                    if (ordinal >= 0) {
                        keysByOrdinal[(int) ordinal] = key.value + 1;
                    }
                }
            }
            matches.forEachBatch(this::collectBatch);
        }
    }

    @Override
    int findChildBucket(int parentBucket, int key) {
        return key < firstDeferredKey ? super.findChildBucket(parentBucket, key) : deferredBuckets.get(key);
    }

    private int getKey(int valueIndex) throws IOException {
        long value = column.values[valueIndex];
        if (!source.getType().isBinary()) {
            return applyKeyFilters(
                    column.hasRoundedValues()
                            ? dictionary.addValue(column.getNumber(valueIndex))
                            : dictionary.addNumber(value));
        }
        int ordinal = (int) value;
        if (keysByOrdinal[ordinal] == 0) {
            keysByOrdinal[ordinal] = translateOrdinal(ordinal) + 1;
        }
        return keysByOrdinal[ordinal] - 1;
    }

    private int applyKeyFilters(int key) {
        if (key == checkedKeyCount && (aggregation.include != null || aggregation.exclude != null)) {
            checkedKeyCount++;
            TypedValue value = dictionary.getValue(key);
            excludedKeys.set(key, !include.test(value) || exclude.test(value));
        }
        return key;
    }

    /** Returns the keys of all live documents, matching or not, as {@code min_doc_count} 0 requires. */
    private int[] getAllKeys() throws IOException {
        if (!hasAllKeys) {
            hasAllKeys = true;
            for (LeafReaderContext segment : context.getShard().getSearcher().getLeafContexts()) {
                openSegment(segment);
                SegmentMatches.ofLiveDocuments(context.getShard(), segment).forEachBatch(batch -> {
                    for (int index = column.readValues(batch) - 1; index >= 0; index--) {
                        var _ = getKey(index);
                    }
                });
            }
        }
        return IntStream.range(0, dictionary.getSize())
                .filter(key -> !excludedKeys.get(key))
                .toArray();
    }

    private record Candidate(int key, Map.Entry<TypedValue, Bucket> entry) {}

    @Override
    public AggregationResult buildResult(int parentBucket) throws IOException {
        context.getShard().getTask().checkActive();
        BucketOrder order = aggregation.order;
        boolean usesMetrics = order.usesMetrics();
        AggregationResults noResults = aggregation.children.createResults();
        PriorityQueue<Candidate> selected =
                new PriorityQueue<>((left, right) -> order.compare(right.entry, left.entry));
        long droppedCount = 0;
        long minimumCount = 0;
        for (int key : aggregation.minDocumentCount == 0 ? getAllKeys() : getKeys(parentBucket)) {
            long documentCount = getDocumentCount(parentBucket, key);
            if (documentCount < minimumCount) {
                droppedCount += documentCount;
                continue;
            }
            Bucket bucket = usesMetrics ? buildBucket(parentBucket, key) : new Bucket(documentCount, noResults);
            Map.Entry<TypedValue, Bucket> entry = Map.entry(dictionary.getValue(key), bucket);
            if (selected.size() == aggregation.shardSize && order.compare(entry, selected.element().entry) > 0) {
                droppedCount += documentCount;
            } else {
                selected.add(new Candidate(key, entry));
            }
            if (selected.size() > aggregation.shardSize) {
                droppedCount += selected.remove().entry.getValue().documentCount;
            }
            if (selected.size() == aggregation.shardSize && order.isByDescendingCount()) {
                minimumCount = selected.element().entry.getValue().documentCount;
            }
        }
        collectDeferredKeys(selected);
        TermsAggregation.Result result = aggregation.new Result();
        for (Candidate candidate : selected) {
            result.buckets.put(
                    candidate.entry.getKey(),
                    usesMetrics ? candidate.entry.getValue() : buildBucket(parentBucket, candidate.key));
        }
        if (droppedCount > 0) {
            result.recordDroppedBuckets(droppedCount, selected.element().entry.getValue());
        }
        return result;
    }
}
