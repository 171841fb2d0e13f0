package io.seqstore.replication.copy;

import java.util.HashMap;
import java.util.Map;

/**
 * Compares nodes by the time that they recently spent in slow fsyncs of their WAL. Unlike replication lag, that time
 * includes no queueing, so it distinguishes a slow disk from load. See journal/140-slow-copies.md.
 */
public final class SlowDiskDetector {
    /** A single fsync is an outlier however long it takes, so it counts for at most half of the deadline. */
    private static final int MAX_MILLIS_PER_SYNC = Timeouts.SLOW_DISK_MILLIS / 2;

    private static final int MAX_SLOW_SYNC_MILLIS = 2 * Timeouts.SLOW_DISK_MILLIS;

    /** Each millisecond without a slow fsync cancels this many milliseconds of them. */
    private static final int DECAY_FACTOR = 2;

    /** Disks that are within this ratio of each other are slow together, which no removal would improve. */
    private static final int MIN_SLOWDOWN_RATIO = 4;

    private final String localNodeName;

    /** Holds only positive values. */
    private final Map<String, Integer> slowSyncMillisByNode = new HashMap<>();

    private long lastSyncMillis;

    SlowDiskDetector(String localNodeName) {
        this.localNodeName = localNodeName;
    }

    public void recordLocalSync(long durationMillis, long nowMillis) {
        long changeMillis = durationMillis > Timeouts.LAG_MILLIS
                ? Math.min(durationMillis, MAX_MILLIS_PER_SYNC)
                : -DECAY_FACTOR * (nowMillis - lastSyncMillis);
        lastSyncMillis = nowMillis;
        setSlowSyncMillis(
                localNodeName, Math.clamp(getSlowSyncMillis(localNodeName) + changeMillis, 0, MAX_SLOW_SYNC_MILLIS));
    }

    public int getSlowSyncMillis(String nodeName) {
        return slowSyncMillisByNode.getOrDefault(nodeName, 0);
    }

    public void setSlowSyncMillis(String nodeName, int slowSyncMillis) {
        if (slowSyncMillis > 0) {
            slowSyncMillisByNode.put(nodeName, slowSyncMillis);
        } else {
            slowSyncMillisByNode.remove(nodeName);
        }
    }

    /** Returns for how long the disk of {@code nodeName} has been slow, or 0 if that of the reference node was too. */
    public int getSlowDiskMillis(String nodeName, String referenceNodeName) {
        int slowSyncMillis = getSlowSyncMillis(nodeName);
        return slowSyncMillis > MIN_SLOWDOWN_RATIO * getSlowSyncMillis(referenceNodeName) ? slowSyncMillis : 0;
    }
}
