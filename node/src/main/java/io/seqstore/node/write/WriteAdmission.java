package io.seqstore.node.write;

import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.node.shard.NodePressure;
import io.seqstore.node.shard.PressureMonitor;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The primary's side of a write: it admits, delays or refuses an attempt before it takes sequence numbers. */
final class WriteAdmission {
    private static final int ITEM_OVERHEAD_BYTES = 64;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    /** The delay at a full indexing backlog. It grows with the square of the backlog above the delay threshold. */
    private static final long MAX_DELAY_MILLIS = 400;

    /** An attempt that finds the backlog full after this many delays is refused. */
    private static final int MAX_DELAY_COUNT = 12;

    /** About 24,000 log documents per loop. See journal/042-overload.md. */
    private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;

    private static final long RESERVED_SHARD_BYTES = 256 << 10;

    private final List<InFlightLimiter> limitersByLoop;
    private final ShardLoops loops;
    private final PressureMonitor pressure;
    private final WriteMetrics metrics;
    private final long maxAdmittedBytes;
    private final AtomicLong admittedBytes = new AtomicLong();

    WriteAdmission(ShardLoops loops, PressureMonitor pressure, WriteMetrics metrics, long maxAdmittedBytes) {
        this.loops = loops;
        limitersByLoop = loops.getLoops().stream()
                .map(loop -> new InFlightLimiter(MAX_IN_FLIGHT_BYTES, RESERVED_SHARD_BYTES))
                .toList();
        this.pressure = pressure;
        this.metrics = metrics;
        this.maxAdmittedBytes = maxAdmittedBytes;
    }

    /** Any thread may call this. {@code onResult} runs once, inside this call or on the shard's loop. */
    void submitAttempt(ShardId shardId, WriteRequest request, WriteAttempt attempt, Consumer<AttemptResult> onResult) {
        long byteCount = estimateBytes(request);
        // One request may exceed the limit, so that every request that HTTP accepts can succeed.
        long previousBytes = admittedBytes.getAndAdd(byteCount);
        Consumer<AttemptResult> releaseAndReply = result -> {
            admittedBytes.addAndGet(-byteCount);
            onResult.accept(result);
        };
        if (previousBytes >= maxAdmittedBytes) {
            releaseAndReply.accept(rejectAttempt(
                    WriteMetrics.Rejection.MEMORY,
                    StoreException.ofOverload("the primary of shard " + shardId + " has pending_bytes=" + previousBytes
                            + ", above the limit of " + maxAdmittedBytes + "; retry later")));
        } else {
            loops.getLoop(shardId).execute(() -> startAttempt(shardId, request, attempt, releaseAndReply, 0));
        }
    }

    private void startAttempt(
            ShardId shardId,
            WriteRequest request,
            WriteAttempt attempt,
            Consumer<AttemptResult> onResult,
            int delayCount) {
        ShardLoop loop = loops.getLoop(shardId);
        NodePressure shardPressure = pressure.getShardPressure(shardId);
        int backlogPercent = shardPressure.backlogPercent();
        long delayMillis = delayCount == 0 || backlogPercent >= 100 ? computeDelayMillis(backlogPercent) : 0;
        if (shardPressure.floodStageReason() != null) {
            onResult.accept(rejectAttempt(
                    WriteMetrics.Rejection.FLOOD_STAGE,
                    new StoreException(429, "cluster_block_exception", shardPressure.floodStageReason())));
        } else if (delayMillis == 0) {
            InFlightLimiter limiter = limitersByLoop.get(loops.getLoopIndex(shardId));
            long byteCount = estimateBytes(request) + countUpdates(request) * ItemGroup.UPDATE_WEIGHT_BYTES;
            limiter.acquireBytes(
                    shardId,
                    byteCount,
                    () -> executeAttempt(loop, shardId, request, attempt, result -> {
                        loop.execute(() -> limiter.releaseBytes(shardId, byteCount));
                        onResult.accept(result);
                    }));
        } else if (delayCount < MAX_DELAY_COUNT) {
            loop.scheduleTask(() -> startAttempt(shardId, request, attempt, onResult, delayCount + 1), delayMillis);
        } else {
            onResult.accept(rejectAttempt(
                    WriteMetrics.Rejection.INDEXING_BACKLOG,
                    StoreException.ofOverload("a node of shard " + shardId + " has an indexing backlog of "
                            + backlogPercent + "% of its limit; retry later")));
        }
    }

    private static void executeAttempt(
            ShardLoop loop,
            ShardId shardId,
            WriteRequest request,
            WriteAttempt attempt,
            Consumer<AttemptResult> onResult) {
        ShardHost host;
        try {
            host = loop.getHost();
        } catch (StoreException e) {
            onResult.accept(new AttemptResult.Rejected(e));
            return;
        }
        host.write(shardId, request, attempt, onResult);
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
        return request.hasOnlyGeneratedIds()
                ? 0
                : IntStream.range(0, request.getItemCount())
                        .filter(index -> request.getItem(index).action() == WriteAction.UPDATE)
                        .count();
    }

    private static long computeDelayMillis(int backlogPercent) {
        double excess = Math.clamp(
                (backlogPercent - NodePressure.DELAY_THRESHOLD_PERCENT)
                        / (100.0 - NodePressure.DELAY_THRESHOLD_PERCENT),
                0,
                1);
        return (long) (MAX_DELAY_MILLIS * excess * excess);
    }

    private AttemptResult rejectAttempt(WriteMetrics.Rejection rejection, StoreException cause) {
        metrics.recordRejection(rejection);
        return new AttemptResult.Rejected(cause);
    }
}
