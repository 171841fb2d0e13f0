package io.seqstore.replication.flow;

/**
 * The bytes that the primaries of a host may still send to the copies on one node. Acknowledgments return the credit,
 * and say how fast the node can take more: their lag sizes the window, and their backlog sets a rate.
 */
final class NodeCredit {
    /** How much longer than twice the lowest lag a batch may take. A batch waits for one fsync besides its own. */
    private static final long TARGET_QUEUE_MILLIS = 20;

    private static final long WINDOW_RANGE_FACTOR = 16;

    /** The rate halfway between {@link FlowControl#PACING_BACKLOG_PERCENT} and a full backlog. */
    private static final double PACING_BYTES_PER_MILLI = 4096;

    /** A node works off a full backlog in about this time, so a report expires without any further message. */
    private static final double BACKLOG_DRAIN_MILLIS = 2_500;

    private final long maxWindowBytes;
    private final SharedBytes inFlightBytes = new SharedBytes();

    /** The bytes sent while the node had a backlog. They drain at the rate that the backlog permits. */
    private final SharedBytes pacedBytes = new SharedBytes();

    private long windowBytes;
    private long baseLagMillis = Integer.MAX_VALUE;
    private double backlogPercent;
    private long drainMillis;

    /** The time of the last acknowledgment, or of the first batch since. */
    private long progressMillis;

    NodeCredit(long maxWindowBytes) {
        this.maxWindowBytes = maxWindowBytes;
        windowBytes = maxWindowBytes;
    }

    /** One batch may exceed the credit, so that a batch of any size can be sent. */
    boolean hasCredit(long indexId, long nowMillis) {
        return !isWindowFull(indexId) && !isPacing(indexId, nowMillis);
    }

    boolean isWindowFull(long indexId) {
        return !inFlightBytes.hasRoom(indexId, windowBytes);
    }

    /** Returns for how long the batches in flight have gone without an acknowledgment. */
    long getStallMillis(long nowMillis) {
        return nowMillis - progressMillis;
    }

    /** Returns whether the index has used up its burst, which is half of the largest window. */
    boolean isPacing(long indexId, long nowMillis) {
        drainPacedBytes(nowMillis);
        return pacedBytes.getTotalBytes() > 0 && pacedBytes.getBytes(indexId) >= maxWindowBytes / 2;
    }

    void takeCredit(long indexId, long byteCount, long nowMillis) {
        if (inFlightBytes.getTotalBytes() == 0) {
            progressMillis = nowMillis;
        }
        inFlightBytes.addBytes(indexId, byteCount);
        if (backlogPercent > FlowControl.PACING_BACKLOG_PERCENT) {
            pacedBytes.addBytes(indexId, byteCount);
        }
    }

    void returnCredit(long indexId, long byteCount) {
        inFlightBytes.addBytes(indexId, -byteCount);
    }

    /** Within one round trip, this scales the window by the ratio of the target to the lag, and at most doubles it. */
    void recordAcknowledgment(long acknowledgedBytes, long lagMillis, long nowMillis) {
        progressMillis = nowMillis;
        long minWindowBytes = Math.ceilDiv(maxWindowBytes, WINDOW_RANGE_FACTOR);
        // The smallest window builds no queue, so the lag at that size becomes the target: the node has got slower.
        baseLagMillis = windowBytes == minWindowBytes ? lagMillis / 2 : Math.min(baseLagMillis, lagMillis);
        long targetMillis = 2 * baseLagMillis + TARGET_QUEUE_MILLIS;
        long changeBytes = acknowledgedBytes * (targetMillis - lagMillis) / Math.max(targetMillis, lagMillis);
        windowBytes = Math.clamp(windowBytes + changeBytes, minWindowBytes, maxWindowBytes);
    }

    void setBacklogPercent(int percent, long nowMillis) {
        drainPacedBytes(nowMillis);
        backlogPercent = percent;
    }

    private void drainPacedBytes(long nowMillis) {
        long elapsedMillis = nowMillis - drainMillis;
        drainMillis = nowMillis;
        backlogPercent -= 100 * (double) elapsedMillis / BACKLOG_DRAIN_MILLIS;
        if (elapsedMillis > 0 && pacedBytes.getTotalBytes() > 0) {
            double excessPercent = Math.max(0, backlogPercent - FlowControl.PACING_BACKLOG_PERCENT);
            // The rate falls from infinity to 0 as the backlog rises from the pacing threshold to its limit.
            double bytesPerMilli = PACING_BYTES_PER_MILLI * Math.max(0, 100 - backlogPercent) / excessPercent;
            pacedBytes.releaseEqually((long) (bytesPerMilli * (double) elapsedMillis));
        }
    }
}
