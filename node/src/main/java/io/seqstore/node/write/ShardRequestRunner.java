package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.node.shard.Peers;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.replication.retry.WriteAttempt;
import io.seqstore.replication.retry.WriteRetry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Drives the retries of the shard requests that this node coordinates on one loop. Owned by that loop. */
final class ShardRequestRunner {
    private final ShardLoop loop;
    private final Peers peers;
    private final PrimaryClient primaries;
    private final WriteMetrics metrics;
    private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();

    ShardRequestRunner(ShardLoop loop, Peers peers, PrimaryClient primaries, WriteMetrics metrics) {
        this.loop = loop;
        this.peers = peers;
        this.primaries = primaries;
        this.metrics = metrics;
        loop.addPoller(
                () -> List.copyOf(pendingRequests).forEach(PendingRequest::advanceRetry),
                () -> !pendingRequests.isEmpty());
    }

    void startRequest(
            ShardId shardId,
            ShardLoad load,
            WriteRequest request,
            long deadlineMillis,
            Consumer<ShardResponse> onResponse) {
        PendingRequest pending = new PendingRequest(shardId, load, request, deadlineMillis, onResponse);
        pendingRequests.add(pending);
        load.recordRequest(ShardLoop.getMonotonicMillis());
        pending.advanceRetry();
    }

    private final class PendingRequest implements WriteRetry.Driver {
        private final long startNanos = System.nanoTime();
        private final ShardId shardId;
        private final ShardLoad load;
        private final WriteRequest request;
        private final Consumer<ShardResponse> onResponse;
        private final long deadlineMillis;
        private final WriteRetry retry;
        private int attemptCount;
        private String lastNodeName = "";
        private long lastPrimaryNanos;

        PendingRequest(
                ShardId shardId,
                ShardLoad load,
                WriteRequest request,
                long deadlineMillis,
                Consumer<ShardResponse> onResponse) {
            this.shardId = shardId;
            this.load = load;
            this.request = request;
            this.onResponse = onResponse;
            this.deadlineMillis = deadlineMillis;
            retry = new WriteRetry(shardId, deadlineMillis, this);
        }

        void advanceRetry() {
            if (!retry.isDone()) {
                retry.advance(peers.getMetadata().findShard(shardId), ShardLoop.getMonotonicMillis());
            }
        }

        @Override
        public void sendAttempt(String nodeName, WriteAttempt attempt) {
            attemptCount++;
            lastNodeName = nodeName;
            if (attempt.number() > 0) {
                metrics.recordRetry();
            }
            primaries.sendAttempt(
                    nodeName,
                    shardId,
                    request,
                    attempt,
                    deadlineMillis - ShardLoop.getMonotonicMillis(),
                    (result, primaryNanos) -> loop.execute(() -> {
                        lastPrimaryNanos = primaryNanos;
                        retry.onResult(attempt, result, ShardLoop.getMonotonicMillis());
                        advanceRetry();
                    }));
        }

        @Override
        public void complete(WriteResults results) {
            pendingRequests.remove(this);
            load.recordResponse(results, ShardLoop.getMonotonicMillis());
            ShardTiming timing =
                    new ShardTiming(System.nanoTime() - startNanos, attemptCount, lastNodeName, lastPrimaryNanos);
            metrics.recordLatency(timing.totalNanos());
            onResponse.accept(new ShardResponse(shardId, request.getRequestId(), results, timing));
        }

        @Override
        public void fail(StoreException failure) {
            complete(ShardResponse.ofFailure(shardId, request.getRequestId(), request.getItemCount(), failure)
                    .results());
        }
    }
}
