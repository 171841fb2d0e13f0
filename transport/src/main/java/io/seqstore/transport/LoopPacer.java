package io.seqstore.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes an event loop work in cycles while many bulks are scattered over many nodes, so that all shards share one packet per
 * connection and one fsync. A <em>scattered read</em> is several shard requests that arrive together on one connection. Each adds
 * to a debt that time repays, and the loop is paced only while in debt. Clients that wait for their answers therefore keep at least
 * the rate at which the two balance. Confined to the loop. See journal/910-paced-shard-loops.md.
 */
public final class LoopPacer {
    /** Concurrent writes of single documents often arrive in pairs. */
    static final int MIN_SCATTERED_REQUEST_COUNT = 3;

    /** Pacing begins at 200 scattered reads per second. */
    static final long SCATTERED_READ_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A get would wait for up to four cycles, so one offsets a scattered read. */
    static final long GET_CREDIT_NANOS = SCATTERED_READ_COST_NANOS;

    /** Bounds the debt and the credit, which smooth the rate. */
    static final long MAX_BALANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A cluster of four nodes has no more. A busy loop already fills so few connections. */
    static final int FREE_CONNECTION_COUNT = 6;

    static final long CYCLE_NANOS_PER_CONNECTION = TimeUnit.MICROSECONDS.toNanos(250);

    /** A write takes about five cycles, and a client with a fixed number of connections needs its answers during a burst. */
    static final long MAX_CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** Connections are counted over the current and the previous window of this length. */
    static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** What the pacer knows of one connection. */
    static final class ConnectionState {
        private long writeWindowNumber = -1;
        private long requestIterationNumber = -1;
        private int requestCount;
    }

    private final int loopCount;

    /** The sum of {@link #reportedConnectionCount} over the node's loops. */
    private final AtomicInteger nodeConnectionCount;

    /** The time at which the debt is repaid. */
    private long repaidNanos;

    private long cycleStartNanos;
    private long iterationNumber;
    private long iterationCostNanos;
    private long windowStartNanos;
    private long windowNumber;
    private int connectionCount;

    /** The larger of the counts of the current and the previous window. */
    private int reportedConnectionCount;

    private boolean pacing;
    private boolean saturated;

    /** @param loopCount divides the rate limit, and also the cycle, because a message passes several loops of a node */
    LoopPacer(int loopCount, AtomicInteger nodeConnectionCount, long nowNanos) {
        this.nodeConnectionCount = nodeConnectionCount;
        this.loopCount = loopCount;
        repaidNanos = nowNanos - MAX_BALANCE_NANOS;
        cycleStartNanos = nowNanos;
        windowStartNanos = nowNanos;
    }

    public void recordGet() {
        iterationCostNanos -= GET_CREDIT_NANOS;
    }

    /** The result is constant during an iteration. */
    public boolean isPacing() {
        return pacing;
    }

    /** Returns whether the work of the last cycle left too little of it for an fsync. */
    public boolean isSaturated() {
        return saturated;
    }

    void recordShardRequest(ConnectionState connection) {
        if (connection.requestIterationNumber != iterationNumber) {
            connection.requestIterationNumber = iterationNumber;
            connection.requestCount = 0;
        }
        if (++connection.requestCount == MIN_SCATTERED_REQUEST_COUNT) {
            iterationCostNanos += SCATTERED_READ_COST_NANOS;
        }
    }

    void recordSocketWrite(ConnectionState connection) {
        if (connection.writeWindowNumber != windowNumber) {
            connection.writeWindowNumber = windowNumber;
            reportConnections(Math.max(++connectionCount, reportedConnectionCount));
        }
    }

    private void reportConnections(int count) {
        nodeConnectionCount.addAndGet(count - reportedConnectionCount);
        reportedConnectionCount = count;
    }

    /** Returns how long the loop should sleep before its next iteration. A cycle includes its work, so a saturated loop never sleeps. */
    long finishIteration(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            windowNumber++;
            reportConnections(connectionCount);
            connectionCount = 0;
        }
        long debtNanos = Math.clamp(
                Math.max(repaidNanos - nowNanos, -MAX_BALANCE_NANOS) + loopCount * iterationCostNanos,
                -MAX_BALANCE_NANOS,
                MAX_BALANCE_NANOS);
        repaidNanos = nowNanos + debtNanos;
        iterationNumber++;
        iterationCostNanos = 0;
        int excessCount = nodeConnectionCount.get() - FREE_CONNECTION_COUNT;
        long cycleNanos = Math.min(excessCount * CYCLE_NANOS_PER_CONNECTION, MAX_CYCLE_NANOS) / loopCount;
        pacing = debtNanos > 0 && cycleNanos > 0;
        saturated = pacing && nowNanos - cycleStartNanos > cycleNanos * 3 / 4;
        long delayNanos = pacing ? Math.clamp(cycleStartNanos + cycleNanos - nowNanos, 0, debtNanos) : 0;
        cycleStartNanos = nowNanos + delayNanos;
        return delayNanos;
    }
}
