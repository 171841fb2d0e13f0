package io.seqstore.search.aggregation;

import io.seqstore.search.index.format.FrequentTerms;
import io.seqstore.search.index.format.MergedTermCounts;
import io.seqstore.search.index.format.TermCursor;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * Collects a terms aggregation. A segment's ordinals are translated to shard-wide keys on first use, so no structure
 * has to be rebuilt after a refresh.
 *
 * <p>Unless the order uses them, sub-aggregators at first receive only some {@link ChildBuckets buckets}. A second pass adds
 * the others that the shard returns. Each bucket thus receives all its documents in one pass, in the same order.
 */
final class TermsAggregator extends BucketAggregator {
    /** More terms are read in ordinal order. */
    private static final int MAX_UNORDERED_TERM_COUNT = 1024;

    /** Bounds the heap and time of {@link #returnsAllKeys}. */
    private static final int MAX_COMPARED_TERM_COUNT = 1024;

    private static final int TERMS_PER_CANCELLATION_CHECK = 65_536;

    private final TermsAggregation aggregation;
    private final ValueSource source;

    private final ValueColumn column;
    private final KeyDictionary dictionary;
    private final BitSet excludedKeys = new BitSet();
    private final Predicate<TypedValue> include;
    private final Predicate<TypedValue> exclude;
    private int checkedKeyCount;
    /** The key plus one of each ordinal of the current segment; 0 if not translated yet. */
    private int[] keysByOrdinal = new int[0];

    private boolean hasAllKeys;

    /** The terms of whole segments that {@link #countPendingTerms} has yet to count. */
    private final List<TermCursor> pendingTerms = new ArrayList<>();

    /** The sum of the counts of the terms that got no key, because the shard cannot return them. */
    private long prunedCount;

    /** The buckets that the shard may return, and their keys. Empty until a later pass needs them. */
    private final BitSet selectedBuckets = new BitSet(0);

    private final BitSet selectedKeys = new BitSet(0);

    TermsAggregator(TermsAggregation aggregation, AggregationContext context, boolean topLevel) throws IOException {
        super(
                aggregation.children,
                context,
                topLevel,
                aggregation.children.isEmpty() || aggregation.order.usesMetrics()
                        ? Integer.MAX_VALUE
                        : aggregation.shardSize);
        this.aggregation = aggregation;
        this.source = aggregation.options.resolveValues(context);
        ValueFormat format = aggregation.options.createKeyFormat(source.getFormat());
        this.include = aggregation.include == null
                ? _ -> true
                : aggregation.include.createPredicate(source, format, context.getShard());
        this.exclude = aggregation.exclude == null
                ? _ -> false
                : aggregation.exclude.createPredicate(source, format, context.getShard());
        this.column = ValueColumn.ofExactValues(source);
        this.dictionary = new KeyDictionary(context, source.getType());
        context.sliceConditions.add(this::returnsAllKeys);
    }

    /** Returns whether the shard is known to have fewer keys than {@code shard_size}, so that no slice would drop a bucket. */
    private boolean returnsAllKeys() throws IOException {
        if (!source.getType().isBinary()) {
            return false;
        }
        ValueColumn termColumn = ValueColumn.ofExactValues(source);
        int maxTermCount = Math.min(aggregation.shardSize - 1, MAX_COMPARED_TERM_COUNT);
        Set<BytesRef> terms = new HashSet<>();
        for (LeafReaderContext segment : context.getShard().getSearcher().getLeafContexts()) {
            context.getShard().getTask().checkActive();
            termColumn.openSegment(segment);
            // The last ordinal is that of the missing value.
            int termCount = termColumn.getOrdinalCount() - 1;
            for (int ordinal = 0; ordinal < termCount && terms.size() <= maxTermCount; ordinal++) {
                terms.add(BytesRef.deepCopyOf(termColumn.lookUpOrdinal(ordinal)));
            }
            if (terms.size() > maxTermCount) {
                return false;
            }
        }
        return true;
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
        if (!selectedKeys.isEmpty() && source.getType().isBinary()) {
            translateSelectedKeys();
        }
    }

    /** A later pass ignores the other terms, so they are not looked up. */
    private void translateSelectedKeys() throws IOException {
        for (int key = selectedKeys.nextSetBit(0); key >= 0; key = selectedKeys.nextSetBit(key + 1)) {
            long ordinal = column.findOrdinal(dictionary.getValue(key).bytes());
            if (ordinal >= 0) {
                keysByOrdinal[(int) ordinal] = key + 1;
            }
        }
        if (source.hasMissingValue()) {
            int missingOrdinal = column.getOrdinalCount() - 1;
            keysByOrdinal[missingOrdinal] = translateOrdinal(missingOrdinal) + 1;
        }
    }

    /** Without sub-aggregations, counts by ordinal and translates each ordinal once. */
    @Override
    public void collectSegment(SegmentMatches matches) throws IOException {
        boolean usesManyOrdinals =
                source.getType().isBinary() && matches.getKnownCount() >= column.getOrdinalCount() / 128;
        if (!isCountOnly() || !usesManyOrdinals) {
            if (usesManyOrdinals && !hasFinalCounts() && column.getOrdinalCount() > MAX_UNORDERED_TERM_COUNT) {
                translateOrdinals(matches);
            }
            matches.forEachBatch(this::collectBatch);
            return;
        }
        TermsEnum terms = matches.isWholeSegment() && (column.isDense() || aggregation.options.missing() == null)
                ? column.getTermCounts()
                : null;
        if (terms instanceof TermCursor cursor && canPruneTerms()) {
            pendingTerms.add(cursor);
            return;
        }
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

    private boolean canPruneTerms() {
        return column.getOrdinalCount() > Math.max(MAX_UNORDERED_TERM_COUNT, aggregation.shardSize)
                && pendingTerms.size() < MergedTermCounts.MAX_CURSOR_COUNT
                && aggregation.order.isByDescendingCountOnly()
                && aggregation.include == null
                && aggregation.exclude == null
                && aggregation.minDocumentCount > 0;
    }

    private void countPendingTerms() throws IOException {
        if (!pendingTerms.isEmpty() && !countFrequentTerms()) {
            mergePendingTerms();
        }
        pendingTerms.clear();
    }

    /** Returns false, and has counted nothing, unless the counts are skewed. One extra key shows that buckets were dropped. */
    private boolean countFrequentTerms() throws IOException {
        FrequentTerms terms = new FrequentTerms(pendingTerms, term -> {
            int key = dictionary.findBytes(term);
            return key < 0 ? 0 : getDocumentCount(0, key);
        });
        long minimumCount = terms.listCandidates(aggregation.shardSize + 1);
        if (minimumCount <= 0) {
            return false;
        }
        for (int key = 0; key < dictionary.getSize(); key++) {
            if (getDocumentCount(0, key) >= minimumCount) {
                terms.addCandidate(dictionary.getValue(key).bytes());
            }
        }
        long otherCount = terms.countCandidates(this::countTerm);
        prunedCount += Math.max(0, otherCount);
        return otherCount >= 0;
    }

    /**
     * Merges the sorted terms of the pending segments, so most terms are never hashed. A term that only these segments have gets no
     * key if {@code shard_size} lower terms have at least its count.
     */
    private void mergePendingTerms() {
        MergedTermCounts terms = new MergedTermCounts(pendingTerms);
        boolean hasOtherSegments = dictionary.getSize() > 0;
        PriorityQueue<Long> highestCounts = new PriorityQueue<>();
        long maxPrunedCount = 0;
        long termCount = 0;
        for (long documentCount; (documentCount = terms.readNextCount()) > 0; ) {
            if (termCount++ % TERMS_PER_CANCELLATION_CHECK == 0) {
                context.getShard().getTask().checkActive();
            }
            if (documentCount > maxPrunedCount) {
                highestCounts.add(documentCount);
                if (highestCounts.size() > aggregation.shardSize) {
                    highestCounts.remove();
                    maxPrunedCount = highestCounts.element();
                }
            } else if (!hasOtherSegments || dictionary.findBytes(terms.getTerm()) < 0) {
                prunedCount += documentCount;
                continue;
            }
            countTerm(terms.getTerm(), documentCount);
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

    private void countTerm(BytesRef term, long documentCount) {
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
        if (!isBinary && !column.hasRoundedValues() && aggregation.include == null && aggregation.exclude == null) {
            dictionary.addNumbers(values, valueCount, keys);
        } else {
            boolean skipsOtherTerms = isBinary && !selectedKeys.isEmpty();
            for (int index = 0; index < valueCount; index++) {
                int knownKey = isBinary ? keysByOrdinal[(int) values[index]] - 1 : NO_KEY;
                keys[index] = knownKey != NO_KEY || skipsOtherTerms ? knownKey : getKey(index);
            }
        }
        if (!column.isDense() || !excludedKeys.isEmpty()) {
            for (int index = 0; index < valueCount; index++) {
                if (keys[index] != NO_KEY && (column.isRepeatedValue(index) || excludedKeys.get(keys[index]))) {
                    keys[index] = NO_KEY;
                }
            }
        }
        addDocuments(batch, column, keys, valueCount);
    }

    /** The second pass fills the deferred buckets that are returned. Later ones serve sub-aggregators that deferred theirs. */
    @Override
    public boolean startNextPass() throws IOException {
        if (!hasFinalCounts() && childBuckets.hasDeferredBuckets()) {
            finishCounts();
            selectReturnedBuckets();
            BitSet deferredBuckets = new BitSet();
            selectedBuckets.stream().filter(childBuckets::assignNumber).forEach(deferredBuckets::set);
            if (!deferredBuckets.isEmpty()) {
                childBuckets.setActiveBuckets(deferredBuckets);
                return true;
            }
        }
        if (!super.startNextPass()) {
            return false;
        }
        if (!aggregation.order.usesMetrics()) {
            if (selectedBuckets.isEmpty()) {
                selectReturnedBuckets();
            }
            childBuckets.setActiveBuckets(selectedBuckets);
        }
        return true;
    }

    /** It omits empty buckets, so with {@code min_doc_count} 0 it may select more than is returned. */
    private void selectReturnedBuckets() throws IOException {
        for (int parentBucket = 0; parentBucket < getParentLimit(); parentBucket++) {
            for (Candidate candidate : selectCandidates(parentBucket, getKeys(parentBucket))) {
                selectedBuckets.set(findBucket(parentBucket, candidate.key));
                selectedKeys.set(candidate.key);
            }
        }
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

    /** Returns the first {@code shard_size} of {@code keys}, with the last one at the head. */
    private PriorityQueue<Candidate> selectCandidates(int parentBucket, int[] keys) throws IOException {
        context.getShard().getTask().checkActive();
        BucketOrder order = aggregation.order;
        boolean usesMetrics = order.usesMetrics();
        AggregationResults noResults = aggregation.children.createResults();
        PriorityQueue<Candidate> selected =
                new PriorityQueue<>((left, right) -> order.compare(right.entry, left.entry));
        long minimumCount = 0;
        for (int key : keys) {
            long documentCount = getDocumentCount(parentBucket, key);
            if (documentCount < minimumCount) {
                continue;
            }
            Bucket bucket = usesMetrics ? buildBucket(parentBucket, key) : new Bucket(documentCount, noResults);
            Map.Entry<TypedValue, Bucket> entry = Map.entry(dictionary.getValue(key), bucket);
            if (selected.size() < aggregation.shardSize || order.compare(entry, selected.element().entry) < 0) {
                selected.add(new Candidate(key, entry));
            }
            if (selected.size() > aggregation.shardSize) {
                selected.remove();
            }
            if (selected.size() == aggregation.shardSize && order.isByDescendingCount()) {
                minimumCount = selected.element().entry.getValue().documentCount;
            }
        }
        return selected;
    }

    @Override
    public AggregationResult buildResult(int parentBucket) throws IOException {
        countPendingTerms();
        int[] keys = aggregation.minDocumentCount == 0 ? getAllKeys() : getKeys(parentBucket);
        TermsAggregation.Result result = aggregation.new Result();
        if (keys.length <= aggregation.shardSize) {
            context.getShard().getTask().checkActive();
            for (int key : keys) {
                result.buckets.put(dictionary.getValue(key), buildBucket(parentBucket, key));
            }
            return result;
        }
        long droppedCount = prunedCount;
        for (int key : keys) {
            droppedCount += getDocumentCount(parentBucket, key);
        }
        boolean usesMetrics = aggregation.order.usesMetrics();
        PriorityQueue<Candidate> selected = selectCandidates(parentBucket, keys);
        for (Candidate candidate : selected) {
            droppedCount -= candidate.entry.getValue().documentCount;
            result.buckets.put(
                    candidate.entry.getKey(),
                    usesMetrics ? candidate.entry.getValue() : buildBucket(parentBucket, candidate.key));
        }
        result.recordDroppedBuckets(droppedCount, selected.element().entry.getValue());
        return result;
    }
}
