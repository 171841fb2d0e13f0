package io.seqstore.replication.copy;

import io.seqstore.replication.message.SyncTimes;
import java.util.HashMap;
import java.util.Map;

/**
 * Compares nodes by the duration of their WAL's fsyncs. Unlike replication lag, it includes no queueing of writes, so it
 * distinguishes a slow disk from load. See journal/140-slow-copies.md.
 */
public final class SlowDiskDetector {
    /** A single fsync is an outlier however long it takes, so it counts for at most half of the deadline. */
    private static final int MAX_MILLIS_PER_SYNC = Timeouts.SLOW_DISK_MILLIS / 2;

    private static final int MAX_SLOW_SYNC_MILLIS = 2 * Timeouts.SLOW_DISK_MILLIS;

    /** Each millisecond without a slow fsync cancels this many milliseconds of them. */
    private static final int DECAY_FACTOR = 2;

    /** Disks that load saturates together stay within this ratio of each other. */
    private static final int MIN_SLOWDOWN_RATIO = 8;

    private static final long MAX_TOLERANCE_MILLIS = 8_000;

    /**
     * One node's disk, judged by that of a reference node.
     *
     * @param slowMillis for how long the disk has been slow, or 0 if its fsyncs are within the tolerance
     * @param toleranceMillis the longest delay that the load on the reference disk would explain
     */
    public record Comparison(long slowMillis, long toleranceMillis) {
        public static final Comparison NONE = new Comparison(0, 0);
    }

    private final String localNodeName;
    private final Map<String, SyncTimes> timesByNode = new HashMap<>();
    private double meanMillis;
    private long lastSyncMillis;

    SlowDiskDetector(String localNodeName) {
        this.localNodeName = localNodeName;
    }

    public void recordLocalSync(long durationMillis, long nowMillis) {
        long elapsedMillis = nowMillis - lastSyncMillis;
        lastSyncMillis = nowMillis;
        double weight = Math.min(1, (double) elapsedMillis / Timeouts.SLOW_DISK_MILLIS);
        meanMillis += weight * ((double) durationMillis - meanMillis);
        long changeMillis = durationMillis > Timeouts.LAG_MILLIS
                ? Math.min(durationMillis, MAX_MILLIS_PER_SYNC)
                : -DECAY_FACTOR * elapsedMillis;
        int slowMillis = Math.clamp(getSyncTimes(localNodeName).slowMillis() + changeMillis, 0, MAX_SLOW_SYNC_MILLIS);
        setSyncTimes(localNodeName, new SyncTimes(slowMillis, (int) meanMillis));
    }

    public SyncTimes getSyncTimes(String nodeName) {
        return timesByNode.getOrDefault(nodeName, SyncTimes.NONE);
    }

    public void setSyncTimes(String nodeName, SyncTimes times) {
        timesByNode.put(nodeName, times);
    }

    public Comparison compareDisks(String nodeName, String referenceNodeName) {
        SyncTimes times = getSyncTimes(nodeName);
        long toleranceMillis = Math.min(
                MAX_TOLERANCE_MILLIS,
                (long) MIN_SLOWDOWN_RATIO * getSyncTimes(referenceNodeName).meanMillis());
        return new Comparison(times.meanMillis() > toleranceMillis ? times.slowMillis() : 0, toleranceMillis);
    }
}
