package io.seqstore.search.index.tail;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Bounds the heap of the {@link FieldPostings} of all tails. A search reserves what it adds to them. Between searches, only a
 * cache of fixed capacity keeps them reachable. Thread-safe.
 */
public final class PostingsMemory {
    /** Reserves bytes for the current search, or throws. It is called under a lock that other searches need, so it must not block. */
    public static final ScopedValue<LongConsumer> SEARCH_BUDGET = ScopedValue.newInstance();

    private static final long CAPACITY_BYTES =
            Math.min(Integer.MAX_VALUE - 1, Runtime.getRuntime().maxMemory() / 16);

    /** The values are the weights. The entries of a tail that is never closed, as after a failure, expire. */
    private static final Cache<FieldPostings, Long> RETAINED = Caffeine.newBuilder()
            .maximumWeight(CAPACITY_BYTES)
            .<FieldPostings, Long>weigher((_, byteCount) -> (int) Math.min(Integer.MAX_VALUE, byteCount))
            .expireAfterAccess(Duration.ofMinutes(1))
            .executor(Runnable::run)
            .build();

    private PostingsMemory() {}

    static void reserveBytes(long byteCount) {
        if (SEARCH_BUDGET.isBound()) {
            SEARCH_BUDGET.get().accept(byteCount);
        }
    }

    /** Records a use and the size of {@code postings}. The weight is rounded up, so that most growth does not write to the cache. */
    static void retainPostings(FieldPostings postings) {
        long heapBytes = postings.getHeapBytes();
        Long weight = RETAINED.getIfPresent(postings);
        if (weight == null || weight < heapBytes || weight > 2 * heapBytes) {
            RETAINED.put(postings, heapBytes + heapBytes / 8);
        }
    }

    static void releasePostings(FieldPostings postings) {
        RETAINED.invalidate(postings);
    }
}
