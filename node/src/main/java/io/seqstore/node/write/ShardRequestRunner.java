package io.seqstore.node.write;

import io.seqstore.common.RetryAfter;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import io.seqstore.replication.retry.WriteRetry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drives the retries of the shard requests that this node coordinates on one loop. Owned by that loop. */
final class ShardRequestRunner {
    private static final long ARCHIVE_RETRY_DELAY_MILLIS = 1000;

    private final Executor loop;
    private final Supplier<ClusterMetadata> metadata;
    private final AttemptSender primaries;
    private final ArchivedWrites archivedWrites;
    private final WriteMetrics metrics;
    private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();
    private long visitedMetadataVersion = -1;

    ShardRequestRunner(
            Executor loop,
            Supplier<ClusterMetadata> metadata,
            AttemptSender primaries,
            ArchivedWrites archivedWrites,
            WriteMetrics metrics) {
        this.archivedWrites = archivedWrites;
        this.loop = loop;
        this.metadata = metadata;
        this.primaries = primaries;
        this.metrics = metrics;
    }

    boolean hasPendingRequests() {
        return !pendingRequests.isEmpty();
    }

    /** Call it after every tick and every metadata change. */
    void advanceRetries() {
        long version = metadata.get().getVersion();
        boolean hasNewMetadata = version != visitedMetadataVersion;
        visitedMetadataVersion = version;
        long nowMillis = ShardLoop.getMonotonicMillis();
        List<PendingRequest> dueRequests = new ArrayList<>();
        for (PendingRequest pending : pendingRequests) {
            if (hasNewMetadata || nowMillis >= pending.nextVisitMillis) {
                dueRequests.add(pending);
            }
        }
        dueRequests.forEach(PendingRequest::advanceRetry);
    }

    /** The response can come from another shard of the index if the request has only generated ids and no routing. */
    void startRequest(
            ShardId shardId,
            ShardSelector selector,
            WriteRequest request,
            long deadlineMillis,
            RetryCancellation cancellation,
            Consumer<ShardResponse> onResponse) {
        PendingRequest pending =
                new PendingRequest(selector, deadlineMillis, cancellation, onResponse, shardId, request);
        pendingRequests.add(pending);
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
        private final long cancellableMillis = ShardLoop.getMonotonicMillis() + WriteService.MIN_TIMEOUT_MILLIS;
        private final ShardSelector selector;
        private final RetryCancellation cancellation;
        private final Consumer<ShardResponse> onResponse;
        private final long deadlineMillis;

        /** Cleared at the end, so that an attempt that outlives its request does not retain the client's body. */
        private final AtomicReference<@Nullable PendingRequest> resultReceiver = new AtomicReference<>(this);

        private final BitSet rateLimitedShards = new BitSet(0);

        private ShardId shardId;
        private WriteRequest request;
        private WriteRetry retry;
        private long shardStartMillis;
        private Runnable attemptWithdrawal = () -> {};
        private int attemptCount;
        private String lastNodeName = "";
        private long lastAttemptStartNanos;

        /** Until then, only a result or new metadata can affect the attempt in flight. */
        private long nextVisitMillis;

        /** {@code Long.MAX_VALUE} while the archive is being read. */
        private long nextArchiveReadMillis = Long.MIN_VALUE;

        PendingRequest(
                ShardSelector selector,
                long deadlineMillis,
                RetryCancellation cancellation,
                Consumer<ShardResponse> onResponse,
                ShardId shardId,
                WriteRequest request) {
            this.cancellation = cancellation;
            this.shardId = shardId;
            this.selector = selector;
            this.request = request;
            this.onResponse = onResponse;
            this.deadlineMillis = deadlineMillis;
            retry = createRetry();
        }

        private ShardLoad getLoad() {
            return selector.getLoad(shardId.shardNumber());
        }

        private WriteRetry createRetry() {
            shardStartMillis = ShardLoop.getMonotonicMillis();
            getLoad().recordRequest(shardStartMillis);
            return new WriteRetry(shardId, deadlineMillis, getLoad().getLastOperation(), this);
        }

        void advanceRetry() {
            if (isFinished()) {
                return;
            }
            ClusterMetadata current = metadata.get();
            ShardMetadata shard = current.findShard(shardId);
            long nowMillis = ShardLoop.getMonotonicMillis();
            boolean endsEarly = nowMillis >= cancellableMillis && cancellation.isCancelled(retry.mayHaveExecuted());
            retry.advance(shard, endsEarly ? deadlineMillis : nowMillis);
            if (isFinished()) {
                return;
            }
            nextVisitMillis = retry.hasAttemptInFlight() ? Math.min(deadlineMillis, cancellableMillis) : Long.MIN_VALUE;
            IndexMetadata index =
                    shard == null || shard.primaryNode() != null ? null : current.findIndex(shardId.indexId());
            if (shard != null && index != null && index.settings().getArchive() != null) {
                resolveFromArchive(index, shard);
            } else if (retry.isWaitingUnapplied() && fitsAnyShard()) {
                tryReroute();
            }
        }

        private boolean fitsAnyShard() {
            return request.hasOnlyGeneratedIds() && !request.hasRouting();
        }

        private boolean isFinished() {
            return resultReceiver.get() == null;
        }

        /** The retry continues meanwhile, so the deadline and a late answer of the primary still end the request. */
        private void resolveFromArchive(IndexMetadata index, ShardMetadata shard) {
            if (ShardLoop.getMonotonicMillis() < nextArchiveReadMillis) {
                return;
            }
            nextArchiveReadMillis = Long.MAX_VALUE;
            var _ = archivedWrites
                    .resolveRequest(index, shard, request, retry.mayHaveExecuted())
                    .whenCompleteAsync(
                            (results, failure) -> {
                                nextArchiveReadMillis = ShardLoop.getMonotonicMillis() + ARCHIVE_RETRY_DELAY_MILLIS;
                                if (failure == null && !isFinished()) {
                                    getLoad().recordAbandonment();
                                    finishRequest(new ShardResponse(shardId, request.getRequestId(), results, null));
                                }
                            },
                            loop);
        }

        /** Moves the request to another shard, if one is available, instead of waiting for this one's primary. */
        private boolean tryReroute() {
            long nowMillis = ShardLoop.getMonotonicMillis();
            getLoad().startBackoff(nowMillis);
            int shardNumber = selector.findAvailableShard(metadata.get(), request.getItemCount(), nowMillis);
            if (shardNumber >= 0) {
                getLoad().recordAbandonment();
                shardId = new ShardId(shardId.indexId(), shardNumber);
                request = request.withRequestId(ShardWriter.generateRequestId(shardNumber, selector.getShardCount()));
                retry = createRetry();
                advanceRetry();
            }
            return shardNumber >= 0;
        }

        /** The index is above its rate limit only if no shard has room in its part. Each is asked at most once. */
        private boolean tryAnotherRateLimitPart() {
            rateLimitedShards.set(shardId.shardNumber());
            long nowMillis = ShardLoop.getMonotonicMillis();
            rateLimitedShards.stream()
                    .forEach(number -> selector.getLoad(number).startBackoff(nowMillis));
            return nowMillis < deadlineMillis && tryReroute();
        }

        @Override
        public void sendAttempt(String nodeName, WriteAttempt attempt) {
            attemptCount++;
            lastNodeName = nodeName;
            lastAttemptStartNanos = System.nanoTime();
            if (attemptCount > 1) {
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
            long nowMillis = ShardLoop.getMonotonicMillis();
            getLoad().recordResponse(results, nowMillis - shardStartMillis, nowMillis);
            finishRequest(new ShardResponse(shardId, request.getRequestId(), results, null));
        }

        @Override
        public void fail(StoreException failure) {
            if (RetryAfter.findSeconds(failure) != null && fitsAnyShard() && tryAnotherRateLimitPart()) {
                return;
            }
            getLoad().startBackoff(ShardLoop.getMonotonicMillis());
            getLoad().recordAbandonment();
            finishRequest(ShardResponse.ofFailure(shardId, request.getRequestId(), request.getItemCount(), failure));
        }

        private void finishRequest(ShardResponse response) {
            pendingRequests.remove(this);
            resultReceiver.set(null);
            attemptWithdrawal.run();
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
