package io.seqstore.node.shard;

import io.seqstore.replication.copy.Timeouts;

/** Detects a write-ahead log whose writes neither complete nor fail, as on a frozen file system. Thread-safe. */
final class LogStallDetector {
    /** A longer gap between two calls is a pause of this process, and says nothing about the disk. */
    private static final long MAX_STEP_MILLIS = 1_000;

    private long lastDurablePosition;
    private long lastCallMillis;
    private long stalledMillis;

    /** Returns whether appended records have waited longer than any replica may. Must be called periodically. */
    synchronized boolean isStalled(long durablePosition, long appendedPosition, long nowMillis) {
        boolean waiting = durablePosition == lastDurablePosition && appendedPosition > durablePosition;
        stalledMillis = waiting ? stalledMillis + Math.min(nowMillis - lastCallMillis, MAX_STEP_MILLIS) : 0;
        lastDurablePosition = durablePosition;
        lastCallMillis = nowMillis;
        return stalledMillis > Timeouts.MAX_STALL_MILLIS;
    }
}
