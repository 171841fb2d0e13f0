package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.SyncTimes;
import java.util.HashMap;
import java.util.Map;

/**
 * Compares nodes by the duration of their WAL's fsyncs. Unlike replication lag, it includes no queueing of writes.
 * Overload still saturates the weakest disk first, so it raises the limits. See journal/230-overload-or-fault.md.
 */
public final class SyncHistory {
    /** A single fsync is an outlier however long it takes, so it counts for at most half of the deadline. */
    private static final int MAX_MILLIS_PER_SYNC = Timeouts.SLOW_DISK_MILLIS / 2;

    private static final int MAX_SLOW_SYNC_MILLIS = 2 * Timeouts.SLOW_DISK_MILLIS;

    /** Each millisecond without a slow fsync cancels this many milliseconds of them. */
    private static final int DECAY_FACTOR = 2;

    /** Disks that load saturates together stay within this ratio of each other. */
    private static final int MIN_SLOWDOWN_RATIO = 8;

    /**
     * One node's disk, judged by that of a reference node.
     *
     * @param slowMillis for how long the disk has been slow, or 0 if its fsyncs are within the tolerance
     * @param toleranceMillis the longest delay that load, or that on the reference disk, would explain
     */
    public record Comparison(long slowMillis, long toleranceMillis) {
        public static final Comparison NONE = new Comparison(0, 0);
    }

    private final String localNodeName;
    private final Map<String, SyncTimes> timesByNode = new HashMap<>();
    private double meanMillis;
    private long lastSyncMillis;
    private long previousPauseMillis;

    public SyncHistory(String localNodeName) {
        this.localNodeName = localNodeName;
    }

    /**
     * A thread cannot return from an fsync during a garbage collection pause, so all pauses since the previous commit are subtracted.
     *
     * @param totalPauseMillis the sum of all such pauses of this process
     */
    public void recordLocalSync(long commitMillis, long totalPauseMillis, long nowMillis) {
        long durationMillis = Math.max(0, commitMillis - (totalPauseMillis - previousPauseMillis));
        previousPauseMillis = totalPauseMillis;
        long elapsedMillis = nowMillis - lastSyncMillis;
        lastSyncMillis = nowMillis;
        double weight = Math.min(1, (double) elapsedMillis / Timeouts.SLOW_DISK_MILLIS);
        meanMillis += weight * ((double) durationMillis - meanMillis);
        int previousMillis = getSyncTimes(localNodeName).slowMillis();
        int slowMillis = durationMillis > Timeouts.LAG_MILLIS
                ? Math.clamp(
                        previousMillis + Math.min(durationMillis, MAX_MILLIS_PER_SYNC), 0, Timeouts.LOADED_SLOW_MILLIS)
                : Math.clamp(previousMillis - DECAY_FACTOR * elapsedMillis, 0, MAX_SLOW_SYNC_MILLIS);
        setSyncTimes(localNodeName, new SyncTimes(slowMillis, (int) meanMillis));
    }

    public SyncTimes getSyncTimes(String nodeName) {
        return timesByNode.getOrDefault(nodeName, SyncTimes.NONE);
    }

    public void setSyncTimes(String nodeName, SyncTimes times) {
        timesByNode.put(nodeName, times);
    }

    /**
     * Judges the disk of a replica by that of this node. Under load, a copy is only waiting its turn while its node syncs others.
     *
     * @param nodeStallMillis the time since the checkpoint of any copy on that node advanced
     */
    public Comparison comparePeerDisk(String nodeName, long nodeStallMillis, HealthVerdict verdict) {
        Comparison disk = compareDisks(nodeName, localNodeName, verdict.isPeerLoaded(nodeName));
        if (!verdict.explainsLag(nodeName)) {
            return disk;
        }
        boolean progressing = nodeStallMillis < Timeouts.MAX_STALL_MILLIS
                && getSyncTimes(nodeName).meanMillis() < Timeouts.STALL_MILLIS;
        return new Comparison(disk.slowMillis(), progressing ? Timeouts.MAX_QUEUE_MILLIS : Timeouts.MAX_STALL_MILLIS);
    }

    public Comparison compareLocalDisk(String referenceNodeName, HealthVerdict verdict) {
        return compareDisks(localNodeName, referenceNodeName, verdict.overloaded() || verdict.loaded());
    }

    private Comparison compareDisks(String nodeName, String referenceNodeName, boolean loaded) {
        SyncTimes times = getSyncTimes(nodeName);
        if (loaded && times.slowMillis() < Timeouts.LOADED_SLOW_MILLIS) {
            return new Comparison(0, Timeouts.MAX_STALL_MILLIS);
        }
        long toleranceMillis = Math.min(
                Timeouts.MAX_STALL_MILLIS,
                (long) MIN_SLOWDOWN_RATIO * getSyncTimes(referenceNodeName).meanMillis());
        return new Comparison(times.meanMillis() > toleranceMillis ? times.slowMillis() : 0, toleranceMillis);
    }
}
