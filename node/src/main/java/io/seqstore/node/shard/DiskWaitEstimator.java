package io.seqstore.node.shard;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Removes garbage collection pauses from the durations of WAL commits. A thread cannot return from an fsync during a
 * pause, so a node under overload would otherwise report a slow disk. Owned by the thread that commits.
 */
final class DiskWaitEstimator {
    private final LongSupplier totalPauseMillis;
    private long previousPauseMillis;

    DiskWaitEstimator(LongSupplier totalPauseMillis) {
        this.totalPauseMillis = totalPauseMillis;
        previousPauseMillis = totalPauseMillis.getAsLong();
    }

    static DiskWaitEstimator createForThisProcess() {
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
        return new DiskWaitEstimator(() -> collectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    }

    /** Call it after every commit. All pauses since the previous call are assumed to have delayed this commit. */
    long estimateWaitMillis(long commitNanos) {
        long pauseMillis = totalPauseMillis.getAsLong() - previousPauseMillis;
        previousPauseMillis += pauseMillis;
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(commitNanos) - pauseMillis);
    }
}
