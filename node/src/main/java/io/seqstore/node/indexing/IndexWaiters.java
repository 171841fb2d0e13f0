package io.seqstore.node.indexing;

import io.seqstore.search.index.ShardIndex;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Callers that wait for an index to reach a sequence number. Thread-safe; futures complete outside the monitor. */
final class IndexWaiters {
    private final NavigableMap<Long, CompletableFuture<ShardIndex>> futures = new TreeMap<>();

    synchronized CompletableFuture<ShardIndex> addWaiter(long seqNo) {
        return futures.computeIfAbsent(seqNo, _ -> new CompletableFuture<>());
    }

    synchronized boolean hasWaiterUpTo(long seqNo) {
        return !futures.isEmpty() && futures.firstKey() <= seqNo;
    }

    void completeUpTo(long seqNo, ShardIndex index) {
        detachUpTo(seqNo).complete(index);
    }

    void failAll(Exception failure) {
        detachUpTo(Long.MAX_VALUE).completeExceptionally(failure);
    }

    /** Removes the present waiters up to {@code seqNo}, and returns the future that completes them. */
    synchronized CompletableFuture<ShardIndex> detachUpTo(long seqNo) {
        CompletableFuture<ShardIndex> outcome = new CompletableFuture<>();
        while (hasWaiterUpTo(seqNo)) {
            CompletableFuture<ShardIndex> waiter = futures.pollFirstEntry().getValue();
            outcome.handle((index, failure) ->
                    failure == null ? waiter.complete(index) : waiter.completeExceptionally(failure));
        }
        return outcome;
    }
}
