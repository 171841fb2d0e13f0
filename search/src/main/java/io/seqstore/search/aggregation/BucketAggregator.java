package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.ValueColumn;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Counts documents per (parent bucket, key) and passes them on to sub-aggregators. A subclass numbers its keys densely
 * from 0; at the top level that number is the bucket, so no hash lookup is needed.
 */
abstract class BucketAggregator implements Aggregator {
    /** A bucket that never receives a document. */
    private static final int EMPTY_BUCKET = Integer.MAX_VALUE;

    /** In the input of {@link #addDocuments}, a value that belongs to no bucket. */
    static final int NO_KEY = -1;

    private static final int NESTED_BUCKET_BYTES = 48;

    final AggregationContext context;
    final boolean topLevel;
    private final long resultBucketBytes;
    private final AggregatorGroup children;
    private final @Nullable DocumentBatch childBatch;
    private long[] documentCounts = new long[0];
    private int[] keyBuffer = new int[0];
    /** For each parent bucket, its last key plus one and that key's bucket. Consecutive documents mostly repeat them. */
    private int[] recentKeysAndBuckets = new int[0];

    private final LongIntHashMap nestedBuckets = new LongIntHashMap();
    private final BucketStates<IntArrayList> keysByParent;

    private final int eagerKeyCount;
    final ChildBuckets childBuckets;

    /** Later passes only pass documents on. */
    private boolean hasFinalCounts;

    BucketAggregator(Aggregations children, AggregationContext context, boolean topLevel) throws IOException {
        this(children, context, topLevel, Integer.MAX_VALUE);
    }

    /**
     * @param eagerKeyCount the keys of each parent bucket that are never {@link ChildBuckets deferred}. Unless it is {@link
     *     Integer#MAX_VALUE}, the subclass must use {@link #addDocuments}.
     */
    BucketAggregator(Aggregations children, AggregationContext context, boolean topLevel, int eagerKeyCount)
            throws IOException {
        this.eagerKeyCount = eagerKeyCount;
        this.childBuckets = new ChildBuckets(context, Math.max(ChildBuckets.MIN_EAGER_BUCKET_COUNT, eagerKeyCount));
        this.context = context;
        this.topLevel = topLevel;
        this.resultBucketBytes = children.estimateBucketBytes();
        this.children = new AggregatorGroup(children, context, false);
        this.childBatch = children.isEmpty() ? null : new DocumentBatch();
        this.keysByParent = new BucketStates<>(context, 64, IntArrayList::new);
    }

    abstract void openSegment(LeafReaderContext segment) throws IOException;

    /** Calls {@link #addDocument} once for each key of each document, in document order, or {@link #addDocuments} once. */
    abstract void assignKeys(DocumentBatch batch) throws IOException;

    @Override
    public final void startSegment(LeafReaderContext segment) throws IOException {
        openSegment(segment);
        children.startSegment(segment);
    }

    @Override
    public final void collectBatch(DocumentBatch batch) throws IOException {
        assignKeys(batch);
        if (childBatch != null && childBatch.count > 0) {
            flushChildBatch(childBatch);
        }
    }

    @Override
    public final boolean hasDeferredBuckets() {
        return childBuckets.hasDeferredBuckets() || children.hasDeferredBuckets();
    }

    @Override
    public boolean startNextPass() throws IOException {
        finishCounts();
        return children.startNextPass();
    }

    final void finishCounts() {
        hasFinalCounts = true;
    }

    final boolean hasFinalCounts() {
        return hasFinalCounts;
    }

    /** Returns whether only counts are needed, so that {@link #addCount} can replace {@link #addDocument}. */
    final boolean isCountOnly() {
        return topLevel && childBatch == null;
    }

    final void addCount(int bucket, long documentCount) {
        if (bucket >= documentCounts.length) {
            documentCounts =
                    Arrays.copyOf(documentCounts, context.reserveGrowth(documentCounts.length, bucket + 1, Long.BYTES));
        }
        documentCounts[bucket] += documentCount;
    }

    final void addDocument(DocumentBatch batch, int position, int key) throws IOException {
        int bucket = topLevel ? key : getNestedBucket(batch.buckets[position], key);
        addCount(bucket, hasFinalCounts ? 0 : 1);
        if (childBatch != null) {
            appendToChildBatch(childBatch, batch.documents[position], bucket);
        }
    }

    /** Returns an array for the input of {@link #addDocuments}. */
    final int[] getKeyBuffer(int valueCount) {
        if (valueCount > keyBuffer.length) {
            keyBuffer = new int[context.reserveGrowth(keyBuffer.length, valueCount, Integer.BYTES)];
        }
        return keyBuffer;
    }

    /** As {@link #addDocument} for each value that {@code column} has read, in one short loop per step. It overwrites {@code keys}. */
    final void addDocuments(DocumentBatch batch, ValueColumn column, int[] keys, int valueCount) throws IOException {
        int[] positions = column.positions;
        int[] buckets = keys;
        if (!topLevel) {
            for (int index = 0; index < valueCount; index++) {
                buckets[index] =
                        keys[index] == NO_KEY ? NO_KEY : getNestedBucket(batch.buckets[positions[index]], keys[index]);
            }
        }
        int lowestBucket = 0;
        int highestBucket = 0;
        for (int index = 0; index < valueCount; index++) {
            lowestBucket = Math.min(lowestBucket, buckets[index]);
            highestBucket = Math.max(highestBucket, buckets[index]);
        }
        if (!hasFinalCounts) {
            addCount(highestBucket, 0);
            long[] counts = documentCounts;
            for (int index = 0; index < valueCount; index++) {
                if (buckets[index] != NO_KEY) {
                    counts[buckets[index]]++;
                }
            }
        }
        if (childBatch != null) {
            boolean isTranslated = childBuckets.translateBuckets(buckets, valueCount, highestBucket);
            forwardDocuments(batch, column, buckets, valueCount, isTranslated || lowestBucket == NO_KEY, childBatch);
        }
    }

    /** Passes the document of each value that {@code column} has read to the sub-aggregators. */
    private void forwardDocuments(
            DocumentBatch batch,
            ValueColumn column,
            int[] buckets,
            int valueCount,
            boolean mayHaveNoKey,
            DocumentBatch childBatch)
            throws IOException {
        int[] positions = column.positions;
        if (column.isDense() && !mayHaveNoKey) {
            System.arraycopy(batch.documents, 0, childBatch.documents, 0, valueCount);
            System.arraycopy(buckets, 0, childBatch.buckets, 0, valueCount);
            childBatch.count = valueCount;
            childBatch.hasDuplicates = batch.hasDuplicates;
            return;
        }
        for (int index = 0; index < valueCount; index++) {
            if (buckets[index] != NO_KEY) {
                appendToChildBatch(childBatch, batch.documents[positions[index]], buckets[index]);
            }
        }
    }

    private void appendToChildBatch(DocumentBatch output, int document, int bucket) throws IOException {
        output.hasDuplicates |= output.count > 0 && output.documents[output.count - 1] == document;
        output.documents[output.count] = document;
        output.buckets[output.count++] = bucket;
        if (output.count == DocumentBatch.CAPACITY) {
            flushChildBatch(output);
        }
    }

    private int getNestedBucket(int parentBucket, int key) {
        int slot = 2 * parentBucket;
        if (slot >= recentKeysAndBuckets.length || recentKeysAndBuckets[slot] != key + 1) {
            rememberNestedBucket(parentBucket, key);
        }
        return recentKeysAndBuckets[slot + 1];
    }

    private void rememberNestedBucket(int parentBucket, int key) {
        int slot = 2 * parentBucket;
        if (slot + 1 >= recentKeysAndBuckets.length) {
            recentKeysAndBuckets = Arrays.copyOf(
                    recentKeysAndBuckets, context.reserveGrowth(recentKeysAndBuckets.length, slot + 2, Integer.BYTES));
        }
        recentKeysAndBuckets[slot] = key + 1;
        recentKeysAndBuckets[slot + 1] = getOrCreateNestedBucket(parentBucket, key);
    }

    private void flushChildBatch(DocumentBatch batch) throws IOException {
        context.getShard().getTask().checkActive();
        children.collectBatch(batch);
        batch.count = 0;
        batch.hasDuplicates = false;
    }

    private int getOrCreateNestedBucket(int parentBucket, int key) {
        long pair = (long) parentBucket << 32 | key;
        int slot = nestedBuckets.indexOf(pair);
        if (slot >= 0) {
            return nestedBuckets.indexGet(slot);
        }
        context.reserveBytes(NESTED_BUCKET_BYTES);
        int bucket = nestedBuckets.size();
        nestedBuckets.indexInsert(slot, pair, bucket);
        IntArrayList siblingKeys = keysByParent.getOrCreate(parentBucket);
        siblingKeys.add(key);
        if (siblingKeys.size() <= eagerKeyCount) {
            var _ = childBuckets.assignNumber(bucket);
        }
        return bucket;
    }

    /** Returns a number above every parent bucket that has documents. */
    final int getParentLimit() {
        return topLevel ? 1 : keysByParent.getBucketLimit();
    }

    final int findBucket(int parentBucket, int key) {
        return topLevel ? key : nestedBuckets.getOrDefault((long) parentBucket << 32 | key, EMPTY_BUCKET);
    }

    /** Returns the keys that have documents in {@code parentBucket}. */
    final int[] getKeys(int parentBucket) {
        return topLevel
                ? IntStream.range(0, documentCounts.length)
                        .filter(key -> documentCounts[key] > 0)
                        .toArray()
                : keysByParent.getOrEmpty(parentBucket).toArray();
    }

    final long getDocumentCount(int parentBucket, int key) {
        int bucket = findBucket(parentBucket, key);
        return bucket < documentCounts.length ? documentCounts[bucket] : 0;
    }

    final Bucket buildBucket(int parentBucket, int key) throws IOException {
        context.reserveBytes(resultBucketBytes);
        int childBucket = childBuckets.findNumber(findBucket(parentBucket, key));
        return new Bucket(
                getDocumentCount(parentBucket, key),
                children.buildResults(childBucket == NO_KEY ? EMPTY_BUCKET : childBucket));
    }
}
