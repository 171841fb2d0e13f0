package io.seqstore.search.aggregation;

import static io.seqstore.search.aggregation.BucketAggregator.NO_KEY;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which buckets of an aggregator have sub-aggregation state, and numbers them densely for the sub-aggregators.
 * A bucket without a number is deferred: it is only counted, until it is known to be returned.
 */
final class ChildBuckets {
    /** An aggregator with at most this many buckets needs no second pass. */
    static final int MIN_EAGER_BUCKET_COUNT = 1024;

    private final AggregationContext context;

    /** The buckets below it are their own numbers. */
    private final int identityLimit;

    /** The number plus one of each later bucket; 0 if it has none. */
    private int[] numbers = new int[0];

    private int numberCount;
    private boolean hasDeferredBuckets;

    /** Null if every bucket with a number receives documents. */
    private @Nullable BitSet activeBuckets;

    ChildBuckets(AggregationContext context, int identityLimit) {
        this.context = context;
        this.identityLimit = identityLimit;
        this.numberCount = identityLimit;
    }

    /** Returns {@link BucketAggregator#NO_KEY} for a deferred bucket. */
    int findNumber(int bucket) {
        return bucket < identityLimit ? bucket : bucket < numbers.length ? numbers[bucket] - 1 : NO_KEY;
    }

    /** Returns false if {@code bucket} already had a number. */
    boolean assignNumber(int bucket) {
        if (findNumber(bucket) != NO_KEY) {
            return false;
        }
        if (bucket >= numbers.length) {
            numbers = Arrays.copyOf(numbers, context.reserveGrowth(numbers.length, bucket + 1, Integer.BYTES));
        }
        numbers[bucket] = ++numberCount;
        return true;
    }

    boolean hasDeferredBuckets() {
        return hasDeferredBuckets;
    }

    void setActiveBuckets(BitSet buckets) {
        activeBuckets = buckets;
    }

    /** Replaces each bucket by its number, or by {@code NO_KEY} if it receives no documents. Returns false if none changed. */
    boolean translateBuckets(int[] buckets, int count, int highestBucket) {
        BitSet active = activeBuckets;
        if (active == null && highestBucket < identityLimit) {
            return false;
        }
        for (int index = 0; index < count; index++) {
            int bucket = buckets[index];
            if (bucket != NO_KEY) {
                buckets[index] = active == null || active.get(bucket) ? findNumber(bucket) : NO_KEY;
                hasDeferredBuckets |= active == null && buckets[index] == NO_KEY;
            }
        }
        return true;
    }
}
