package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.SyncHistory.Comparison;

/** Measures, from samples taken at ticks, how long a counter has been behind its target. */
public final class ProgressMonitor {
    private long lastValue;
    private boolean behind;
    private long progressMillis;
    private long sampleMillis;

    /** A past target. The time from {@link #markMillis} until the value reaches it is the lag. */
    private long markedTarget;

    private long markMillis;

    /** The sum of the lags above the limit. Each shorter lag reduces it by a quarter. */
    private long accumulatedLagMillis;

    private long previousLagMillis;

    /** The longest recent lag that has ended. Each shorter one reduces it by a quarter. */
    private long recentLagMillis;

    private Comparison disk = Comparison.NONE;

    /** Sets how the disk behind the value compares with the disk behind the target. */
    public void setDiskComparison(Comparison disk) {
        this.disk = disk;
    }

    public void addSample(long value, long target, long nowMillis) {
        if (!behind || value != lastValue || value >= target) {
            progressMillis = nowMillis;
        }
        if (!behind || value >= Math.min(markedTarget, target)) {
            previousLagMillis = behind ? nowMillis - markMillis : 0;
            if (previousLagMillis > getLagLimitMillis()) {
                accumulatedLagMillis += previousLagMillis;
            } else if (value != lastValue) {
                accumulatedLagMillis = accumulatedLagMillis * 3 / 4;
            }
            if (value != lastValue) {
                recentLagMillis = Math.max(previousLagMillis, recentLagMillis * 3 / 4);
            }
            markedTarget = target;
            markMillis = nowMillis;
        }
        behind = value < target;
        lastValue = value;
        sampleMillis = nowMillis;
    }

    public boolean isBehind() {
        return behind;
    }

    boolean isLagging() {
        return getLagMillis() > Timeouts.LAG_MILLIS;
    }

    /** Returns for how long the value has been behind without changing. */
    long getStallMillis() {
        return sampleMillis - progressMillis;
    }

    /** Returns whether the value has not changed for {@code timeoutMillis}, nor within what load explains. */
    boolean isStalled(long timeoutMillis) {
        return getStallMillis() >= Math.max(timeoutMillis, disk.toleranceMillis());
    }

    /** Returns whether the value stalled, or kept lagging, past its deadline. */
    public boolean isOverdue() {
        return hasUsedDeadlineShare(1);
    }

    boolean isHalfOverdue() {
        return hasUsedDeadlineShare(0.5);
    }

    /** As {@link #isOverdue}, but lag counts only if it is far above that of {@code reference}. */
    boolean isOverdueBeside(ProgressMonitor reference) {
        return isStalledOrOnSlowDisk(1)
                || (hasSustainedLag(1) && getLagMillis() >= HealthVerdict.MIN_DELAY_RATIO * reference.recentLagMillis);
    }

    private boolean hasUsedDeadlineShare(double share) {
        return isStalledOrOnSlowDisk(share) || hasSustainedLag(share);
    }

    private boolean isStalledOrOnSlowDisk(double share) {
        return getStallMillis() >= share * Math.max(Timeouts.STALL_MILLIS, disk.toleranceMillis())
                || (isLagging() && disk.slowMillis() >= share * Timeouts.SLOW_DISK_MILLIS);
    }

    private boolean hasSustainedLag(double share) {
        return getLagMillis() > getLagLimitMillis() && accumulatedLagMillis >= share * Timeouts.SUSTAINED_LAG_MILLIS;
    }

    private long getLagLimitMillis() {
        return Math.max(Timeouts.EXCESSIVE_LAG_MILLIS, disk.toleranceMillis());
    }

    /** While the value stays behind, the previous lag holds until the present one is complete or longer. */
    private long getLagMillis() {
        return behind ? Math.max(previousLagMillis, sampleMillis - markMillis) : 0;
    }
}
