package io.seqstore.node.indexing;

import io.seqstore.node.indexing.plan.Observation.Demand;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Callers that wait for an index to reach a sequence number. Confined to the pipeline's thread. */
final class IndexWaiters {
    private final NavigableMap<Long, List<CompletableFuture<Void>>> futures = new TreeMap<>();

    void addWaiter(long seqNo, CompletableFuture<Void> future) {
        futures.computeIfAbsent(seqNo, _ -> new ArrayList<>()).add(future);
    }

    /** Returns the lowest awaited number, or {@link Demand#NONE}. */
    long getFirstSeqNo() {
        return futures.isEmpty() ? Demand.NONE : futures.firstKey();
    }

    /** Returns the lowest awaited number above {@code seqNo}, or {@link Demand#NONE}. */
    long getFirstSeqNoAbove(long seqNo) {
        Long first = futures.higherKey(seqNo);
        return first == null ? Demand.NONE : first;
    }

    void completeUpTo(long seqNo) {
        removeUpTo(seqNo).forEach(future -> future.complete(null));
    }

    void failAll(Throwable failure) {
        removeUpTo(Long.MAX_VALUE).forEach(future -> future.completeExceptionally(failure));
    }

    List<CompletableFuture<Void>> removeUpTo(long seqNo) {
        List<CompletableFuture<Void>> removed = new ArrayList<>();
        while (!futures.isEmpty() && futures.firstKey() <= seqNo) {
            removed.addAll(futures.pollFirstEntry().getValue());
        }
        return removed;
    }
}
