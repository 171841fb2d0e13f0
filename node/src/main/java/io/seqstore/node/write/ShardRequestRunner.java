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
        loop.addPoller(() -> List.copyOf(pendingRequests).forEach(PendingRequest::advanceRetry));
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
            if (attempt.number() > 0) {
                metrics.recordRetry();
            }
            primaries.sendAttempt(
                    nodeName,
                    shardId,
                    request,
                    attempt,
                    deadlineMillis - ShardLoop.getMonotonicMillis(),
                    result -> loop.execute(() -> {
                        retry.onResult(attempt, result, ShardLoop.getMonotonicMillis());
                        advanceRetry();
                    }));
        }

        @Override
        public void complete(WriteResults results) {
            finishRequest(new ShardResponse(shardId, request.getRequestId(), results));
        }

        @Override
        public void fail(StoreException failure) {
            finishRequest(ShardResponse.ofFailure(shardId, request.getRequestId(), request.getItemCount(), failure));
        }

        private void finishRequest(ShardResponse response) {
            pendingRequests.remove(this);
            load.recordResponse(response.results(), ShardLoop.getMonotonicMillis());
            metrics.recordLatency(System.nanoTime() - startNanos);
            onResponse.accept(response);
        }
    }
}
