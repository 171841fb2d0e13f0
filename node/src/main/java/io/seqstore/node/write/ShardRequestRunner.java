package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.node.shard.Peers;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import io.seqstore.replication.retry.WriteRetry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
            RetryCancellation cancellation,
            Consumer<ShardResponse> onResponse) {
        PendingRequest pending = new PendingRequest(shardId, load, request, deadlineMillis, cancellation, onResponse);
        pendingRequests.add(pending);
        load.recordRequest(ShardLoop.getMonotonicMillis());
        pending.advanceRetry();
    }

    private Consumer<AttemptResult> createResultHandler(
            AtomicReference<@Nullable PendingRequest> receiver, WriteAttempt attempt) {
        return result -> loop.execute(() -> {
            PendingRequest pending = receiver.get();
            if (pending != null) {
                pending.retry.onResult(attempt, result, ShardLoop.getMonotonicMillis());
                pending.advanceRetry();
            }
        });
    }

    private final class PendingRequest implements WriteRetry.Driver {
        private final long startNanos = System.nanoTime();
        private final ShardId shardId;
        private final ShardLoad load;
        private final WriteRequest request;
        private final RetryCancellation cancellation;
        private final Consumer<ShardResponse> onResponse;
        private final long deadlineMillis;
        private final WriteRetry retry;

        /** Cleared at the end, so that an attempt that outlives its request does not retain the client's body. */
        private final AtomicReference<@Nullable PendingRequest> resultReceiver = new AtomicReference<>(this);

        private Runnable attemptWithdrawal = () -> {};
        private int attemptCount;
        private String lastNodeName = "";
        private long lastAttemptStartNanos;

        PendingRequest(
                ShardId shardId,
                ShardLoad load,
                WriteRequest request,
                long deadlineMillis,
                RetryCancellation cancellation,
                Consumer<ShardResponse> onResponse) {
            this.cancellation = cancellation;
            this.shardId = shardId;
            this.load = load;
            this.request = request;
            this.onResponse = onResponse;
            this.deadlineMillis = deadlineMillis;
            retry = new WriteRetry(shardId, deadlineMillis, load.getLastOperation(), this);
        }

        void advanceRetry() {
            if (!retry.isDone()) {
                boolean endsEarly =
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= WriteService.MIN_TIMEOUT_MILLIS
                                && cancellation.isCancelled(retry.mayHaveExecuted());
                retry.advance(
                        peers.getMetadata().findShard(shardId),
                        endsEarly ? deadlineMillis : ShardLoop.getMonotonicMillis());
            }
        }

        @Override
        public void sendAttempt(String nodeName, WriteAttempt attempt) {
            attemptCount++;
            lastNodeName = nodeName;
            lastAttemptStartNanos = System.nanoTime();
            if (attempt.number() > 0) {
                metrics.recordRetry();
            }
            attemptWithdrawal.run();
            attemptWithdrawal = primaries.sendAttempt(
                    nodeName,
                    shardId,
                    request,
                    attempt,
                    deadlineMillis - ShardLoop.getMonotonicMillis(),
                    createResultHandler(resultReceiver, attempt));
        }

        @Override
        public void complete(WriteResults results) {
            finishRequest(new ShardResponse(shardId, request.getRequestId(), results, null));
        }

        @Override
        public void fail(StoreException failure) {
            load.recordFailure(ShardLoop.getMonotonicMillis());
            finishRequest(ShardResponse.ofFailure(shardId, request.getRequestId(), request.getItemCount(), failure));
        }

        private void finishRequest(ShardResponse response) {
            pendingRequests.remove(this);
            resultReceiver.set(null);
            attemptWithdrawal.run();
            load.recordResponse(response.results(), ShardLoop.getMonotonicMillis());
            long endNanos = System.nanoTime();
            metrics.recordLatency(endNanos - startNanos);
            onResponse.accept(response.withTiming(new ShardTiming(
                    endNanos - startNanos,
                    attemptCount,
                    lastNodeName,
                    attemptCount == 0 ? 0 : endNanos - lastAttemptStartNanos)));
        }
    }
}
