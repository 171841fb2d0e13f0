package io.seqstore.node.search.view;

import io.seqstore.common.ShardId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Observes the barriers of view renewals, so that a search can tell a wait for one from a wait for indexing. Thread-safe. */
public final class PendingBarriers implements ViewRenewer.Copies {
    private final ViewRenewer.Copies delegate;
    private final Map<ShardId, CompletableFuture<Long>> barriers = new ConcurrentHashMap<>();

    public PendingBarriers(ViewRenewer.Copies delegate) {
        this.delegate = delegate;
    }

    /** Completes with the latest barrier of the shard, or at once if none is pending. */
    public CompletableFuture<?> awaitBarrier(ShardId shardId) {
        return barriers.getOrDefault(shardId, CompletableFuture.completedFuture(-1L));
    }

    @Override
    public long getRefreshIntervalMillis(ShardId shardId) {
        return delegate.getRefreshIntervalMillis(shardId);
    }

    @Override
    public CompletableFuture<Long> passReadBarrier(ShardId shardId) {
        CompletableFuture<Long> barrier = delegate.passReadBarrier(shardId);
        barriers.put(shardId, barrier);
        return barrier.whenComplete((_, _) -> barriers.remove(shardId, barrier));
    }

    @Override
    public CompletableFuture<?> prepareView(ShardId shardId, long seqNo, boolean searching) {
        return delegate.prepareView(shardId, seqNo, searching);
    }
}
