package io.seqstore.node.write;

import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.RetryAfter;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
import io.seqstore.node.shard.health.PressureMonitor;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.List;
import java.util.function.Consumer;

/** The primary's side of a write: it admits, delays or refuses an attempt before it takes sequence numbers. */
final class WriteAdmission {
    private static final int ITEM_OVERHEAD_BYTES = 64;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    /** What indexing an item costs besides its source. */
    private static final int ITEM_COST_BYTES = 256;

    /** A write that starts later than this shows that the node is loaded, for {@link #LOAD_HOLD_MILLIS}. */
    private static final long LOADED_WAIT_MILLIS = 250;

    private static final long LOAD_HOLD_MILLIS = 2_000;

    /** How often a write checks whether the copies at the flood stage have left the in-sync set. */
    private static final long FLOOD_STAGE_POLL_MILLIS = 50;

    /** About 24,000 log documents per loop. See journal/042-overload.md. */
    private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;

    private static final long RESERVED_SHARD_BYTES = 256 << 10;

    private final List<InFlightLimiter> limitersByLoop;
    private final List<WriteRateLimiter> rateLimitersByLoop;
    private final List<BacklogPacer> pacersByLoop;
    private final ShardLoops loops;
    private final PressureMonitor pressure;
    private final BacklogCharges charges;
    private final WriteMetrics metrics;
    private final AdmissionBudget budget;
    private volatile long loadEndMillis = Long.MIN_VALUE;

    WriteAdmission(
            ShardLoops loops,
            PressureMonitor pressure,
            BacklogCharges charges,
            WriteMetrics metrics,
            long maxAdmittedBytes) {
        this.loops = loops;
        limitersByLoop = loops.getLoops().stream()
                .map(loop -> createLimiter(loop, pressure))
                .toList();
        rateLimitersByLoop =
                loops.getLoops().stream().map(WriteAdmission::createRateLimiter).toList();
        pacersByLoop = loops.getLoops().stream()
                .map(loop -> createPacer(loop, pressure))
                .toList();
        this.pressure = pressure;
        this.charges = charges;
        this.metrics = metrics;
        budget = new AdmissionBudget(maxAdmittedBytes, RESERVED_SHARD_BYTES);
    }

    /**
     * Any thread may call this. {@code onResult} runs once, inside this call or on the shard's loop.
     *
     * @param timeoutMillis how long the coordinator waits for the answer. An attempt that is not admitted in half of that
     *     time gets status 429, so that a queue never turns into an unknown outcome.
     */
    void submitAttempt(
            ShardId shardId,
            WriteRequest request,
            WriteAttempt attempt,
            long timeoutMillis,
            Consumer<AttemptResult> onResult) {
        new PendingAttempt(shardId, request, attempt, timeoutMillis / 2, onResult).reserveMemory();
    }

    /** Returns whether a write has recently queued on one of this node's primaries. Any thread may call this. */
    boolean hasQueuedWrites() {
        return ShardLoop.getMonotonicMillis() < loadEndMillis;
    }

    private static BacklogPacer createPacer(ShardLoop loop, PressureMonitor pressure) {
        BacklogPacer pacer =
                new BacklogPacer(nodeName -> pressure.getNodePressure(nodeName).backlogPercent());
        loop.addPoller(() -> pacer.advanceFlows(ShardLoop.getMonotonicMillis()), pacer::hasWaitingWrites);
        return pacer;
    }

    private static InFlightLimiter createLimiter(ShardLoop loop, PressureMonitor pressure) {
        InFlightLimiter limiter =
                new InFlightLimiter(MAX_IN_FLIGHT_BYTES, RESERVED_SHARD_BYTES, pressure::hasSaturatedLink);
        loop.addPoller(limiter::startWaitingWrites, limiter::hasWaitingWrites);
        loop.addPoller(() -> limiter.rejectExpiredWrites(ShardLoop.getMonotonicMillis()));
        return limiter;
    }

    private static WriteRateLimiter createRateLimiter(ShardLoop loop) {
        WriteRateLimiter limiter = new WriteRateLimiter();
        loop.addPoller(() -> limiter.removeRepaidDebts(ShardLoop.getMonotonicMillis()));
        return limiter;
    }

    static long estimateBytes(WriteRequest request) {
        long byteCount = REQUEST_OVERHEAD_BYTES
                + (long) ITEM_OVERHEAD_BYTES * request.getItemCount()
                + request.getSources().getStoredBytes();
        if (!request.hasOnlyGeneratedIds() || request.hasRouting()) {
            for (int itemIndex = 0; itemIndex < request.getItemCount(); itemIndex++) {
                WriteItem item = request.getItem(itemIndex);
                byteCount += requireNonNullElse(item.id(), "").length()
                        + requireNonNullElse(item.routing(), "").length();
            }
        }
        return byteCount;
    }

    private static long countUpdates(WriteRequest request) {
        long updateCount = 0;
        for (int index = 0; !request.hasOnlyGeneratedIds() && index < request.getItemCount(); index++) {
            updateCount += request.getItem(index).action() == WriteAction.UPDATE ? 1 : 0;
        }
        return updateCount;
    }

    private final class PendingAttempt implements InFlightLimiter.Write, BacklogPacer.Write {
        private final ShardId shardId;
        private final WriteRequest request;
        private final WriteAttempt attempt;
        private final long maxWaitMillis;
        private final Consumer<AttemptResult> onResult;
        private final ShardLoop loop;
        private final InFlightLimiter limiter;
        private final long memoryBytes;
        private final long inFlightBytes;
        private final long arrivalMillis = ShardLoop.getMonotonicMillis();

        /** In bytes per second, or 0 without a limit. */
        private double shardRateLimit;

        private long chargedBytes;

        PendingAttempt(
                ShardId shardId,
                WriteRequest request,
                WriteAttempt attempt,
                long maxWaitMillis,
                Consumer<AttemptResult> onResult) {
            this.shardId = shardId;
            this.request = request;
            this.attempt = attempt;
            this.maxWaitMillis = maxWaitMillis;
            this.onResult = onResult;
            loop = loops.getLoop(shardId);
            limiter = limitersByLoop.get(loops.getLoopIndex(shardId));
            memoryBytes = estimateBytes(request);
            inFlightBytes = memoryBytes + countUpdates(request) * ItemGroup.UPDATE_WEIGHT_BYTES;
        }

        void reserveMemory() {
            if (budget.tryReserveBytes(shardId, memoryBytes, hasPriority())) {
                loop.execute(this::checkRateLimit);
            } else {
                metrics.recordRejection(WriteMetrics.Rejection.MEMORY);
                onResult.accept(new AttemptResult.Rejected(StoreException.ofOverload(
                        "the primary of shard " + shardId + " has " + budget.describeUsage() + "; retry later")));
            }
        }

        private void checkRateLimit() {
            IndexMetadata index = loop.getMetadata().findIndex(shardId.indexId());
            long indexLimit = index == null ? -1 : index.settings().getWriteRateLimit();
            if (index != null && indexLimit > 0) {
                shardRateLimit = (double) indexLimit / index.getShardCount();
                long waitMillis =
                        getRateLimiter().computeWaitMillis(shardId, shardRateLimit, ShardLoop.getMonotonicMillis());
                if (waitMillis > 0 && !hasPriority()) {
                    rejectAttempt(
                            WriteMetrics.Rejection.RATE_LIMIT,
                            RetryAfter.createError(
                                    "shard [" + index.name() + "][" + shardId.shardNumber() + "] is above its part of "
                                            + IndexSettings.WRITE_RATE_LIMIT.key() + "=" + indexLimit
                                            + " bytes per second",
                                    waitMillis));
                    return;
                }
                chargeRateLimit(request.getSources().getRawBytes());
            }
            checkPressure();
        }

        private WriteRateLimiter getRateLimiter() {
            return rateLimitersByLoop.get(loops.getLoopIndex(shardId));
        }

        private void chargeRateLimit(long byteCount) {
            getRateLimiter().recordBytes(shardId, byteCount, shardRateLimit, ShardLoop.getMonotonicMillis());
            chargedBytes += byteCount;
        }

        /** The retry of an attempt that had no effect must not wait for its debt. */
        private void refundRateLimit() {
            if (chargedBytes > 0) {
                chargeRateLimit(-chargedBytes);
            }
        }

        private void checkPressure() {
            PressureMonitor.FloodStageBlock block = pressure.findFloodStageBlock(shardId);
            if (block != null
                    && block.temporary()
                    && ShardLoop.getMonotonicMillis() + FLOOD_STAGE_POLL_MILLIS < getDeadlineMillis()) {
                loop.scheduleTask(this::checkPressure, FLOOD_STAGE_POLL_MILLIS);
            } else if (block != null) {
                rejectAttempt(
                        WriteMetrics.Rejection.FLOOD_STAGE,
                        new StoreException(429, "cluster_block_exception", block.reason()));
            } else {
                startPacing();
            }
        }

        private void startPacing() {
            String nodeName = hasPriority() ? null : pressure.findMostBackloggedNode(shardId);
            if (nodeName == null) {
                limiter.submitWrite(this);
            } else {
                pacersByLoop
                        .get(loops.getLoopIndex(shardId))
                        .submitWrite(shardId.indexId(), nodeName, this, ShardLoop.getMonotonicMillis());
            }
        }

        @Override
        public long getCostBytes() {
            return (long) ITEM_COST_BYTES * request.getItemCount()
                    + request.getSources().getRawBytes();
        }

        @Override
        public boolean isExempt(int backlogPercent) {
            return charges.isExempt(shardId, backlogPercent);
        }

        @Override
        public void endPacing(long delayMillis) {
            metrics.recordDelay(delayMillis);
            limiter.submitWrite(this);
        }

        @Override
        public void rejectForBacklog(String nodeName, int backlogPercent) {
            rejectAttempt(
                    WriteMetrics.Rejection.INDEXING_BACKLOG,
                    StoreException.ofOverload(
                            "node [" + nodeName + "] of shard " + shardId + " has an indexing backlog of "
                                    + backlogPercent + "% of its limit, or maps too many files; retry later"));
        }

        @Override
        public ShardId getShardId() {
            return shardId;
        }

        @Override
        public long getInFlightBytes() {
            return inFlightBytes;
        }

        /** A request that may have taken effect can no longer be refused, so it must not lose against new ones. */
        @Override
        public boolean hasPriority() {
            return attempt.followsUncertainAttempt();
        }

        @Override
        public long getDeadlineMillis() {
            return arrivalMillis + maxWaitMillis;
        }

        @Override
        public void start() {
            long nowMillis = ShardLoop.getMonotonicMillis();
            if (nowMillis - arrivalMillis > LOADED_WAIT_MILLIS) {
                loadEndMillis = nowMillis + LOAD_HOLD_MILLIS;
            }
            ShardHost host;
            try {
                host = loop.getHost();
            } catch (StoreException e) {
                completeExecution(new AttemptResult.Rejected(e));
                return;
            }
            host.write(shardId, request, attempt, this::completeExecution);
        }

        @Override
        public void reject() {
            rejectAttempt(
                    WriteMetrics.Rejection.QUEUE_TIMEOUT,
                    StoreException.ofOverload("the primary of shard " + shardId + " could not start the write within "
                            + maxWaitMillis + " ms; retry later"));
        }

        private void completeExecution(AttemptResult result) {
            loop.execute(() -> {
                limiter.releaseBytes(shardId, inFlightBytes);
                if (shardRateLimit > 0 && result instanceof AttemptResult.Completed(WriteResults results)) {
                    chargeRateLimit(results.getMergedBytes());
                } else if (result instanceof AttemptResult.Rejected) {
                    refundRateLimit();
                }
            });
            sendResult(result);
        }

        private void rejectAttempt(WriteMetrics.Rejection rejection, StoreException cause) {
            metrics.recordRejection(rejection);
            refundRateLimit();
            sendResult(new AttemptResult.Rejected(cause));
        }

        private void sendResult(AttemptResult result) {
            budget.releaseBytes(shardId, memoryBytes);
            onResult.accept(result);
        }
    }
}
