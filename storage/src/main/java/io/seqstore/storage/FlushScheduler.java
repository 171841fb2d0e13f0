package io.seqstore.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.ToLongFunction;

/** Chooses the flushes that bound the log and the heap. One thread at a time uses it. */
final class FlushScheduler {
    /** A copy whose state has not changed for this long is flushed, and releases its descriptor and heap. */
    private static final long IDLE_MILLIS = 30_000;

    /** Under load, selections follow each other within milliseconds. */
    private static final long IDLE_SCAN_INTERVAL_MILLIS = 200;

    /** A selection scans all copies, so among many it returns several flushes, which may run concurrently. */
    private static final int SCANNED_COPIES_PER_FLUSH = 100;

    private static final class Activity {
        long checkpoint = -1;
        long pinnedPosition = LoggedState.NO_POSITION;
        long idleDeadlineMillis = Long.MAX_VALUE;
    }

    private record Ranked(StoredCopy copy, long rank) {}

    private final StorageContext context;
    private final Map<StoredCopy, Activity> activities = new WeakHashMap<>();
    private long idleScanMillis = -IDLE_SCAN_INTERVAL_MILLIS;

    FlushScheduler(StorageContext context) {
        this.context = context;
    }

    /** Returns the most urgent flushes among {@code copies}, or none if none is due. */
    List<Runnable> selectFlushes(List<StoredCopy> copies, long nowMillis) {
        if (copies.isEmpty()) {
            context.oldestUnflushedPosition = LoggedState.NO_POSITION;
            return List.of();
        }
        int maxCount = 1 + copies.size() / SCANNED_COPIES_PER_FLUSH;
        List<Ranked> oldest = selectLowest(copies, maxCount, copy -> copy.log.getPinnedPosition());
        context.oldestUnflushedPosition = oldest.getFirst().rank;
        long minPosition = context.wal.getDurablePosition() - context.config.walBytes();
        boolean isLogTooLong = context.oldestUnflushedPosition < minPosition;
        // Writing batches takes no fsync, so it relieves the heap even while flushes cannot keep up with the log.
        if (context.heapBytes.get() > (isLogTooLong ? 2 : 1) * context.config.heapBytes()) {
            List<Runnable> flushes = selectLowest(copies, maxCount, copy -> -copy.stableHistory.getHeapBytes()).stream()
                    .filter(largest -> largest.rank < 0)
                    .<Runnable>map(largest -> 2 * largest.copy.stableHistory.getUnwrittenHeapBytes() > -largest.rank
                            ? largest.copy.writer::writeBatches
                            : largest.copy::flush)
                    .toList();
            if (!flushes.isEmpty()) {
                return flushes;
            }
        }
        if (isLogTooLong) {
            return oldest.stream()
                    .filter(ranked -> ranked.rank < minPosition)
                    .<Runnable>map(ranked -> ranked.copy::flush)
                    .toList();
        }
        if (Math.abs(nowMillis - idleScanMillis) < IDLE_SCAN_INTERVAL_MILLIS) {
            return List.of();
        }
        List<Runnable> flushes = copies.stream()
                .filter(copy -> hasBecomeIdle(copy, nowMillis))
                .limit(maxCount)
                .<Runnable>map(copy -> copy.writer::flushIdle)
                .toList();
        idleScanMillis = flushes.isEmpty() ? nowMillis : idleScanMillis;
        return flushes;
    }

    /** Reads each rank once, because other threads change them. Equal ranks keep their order. */
    private static List<Ranked> selectLowest(
            List<StoredCopy> copies, int maxCount, ToLongFunction<StoredCopy> ranking) {
        List<Ranked> lowest = new ArrayList<>();
        for (StoredCopy copy : copies) {
            long rank = ranking.applyAsLong(copy);
            int index = lowest.size();
            while (index > 0 && lowest.get(index - 1).rank > rank) {
                index--;
            }
            if (index < maxCount) {
                lowest.add(index, new Ranked(copy, rank));
            }
            if (lowest.size() > maxCount) {
                lowest.removeLast();
            }
        }
        return lowest;
    }

    private boolean hasBecomeIdle(StoredCopy copy, long nowMillis) {
        Activity activity = activities.computeIfAbsent(copy, key -> new Activity());
        long checkpoint = copy.log.getGlobalCheckpoint();
        long pinnedPosition = copy.log.getPinnedPosition();
        if (checkpoint != activity.checkpoint
                || (pinnedPosition != activity.pinnedPosition && pinnedPosition != LoggedState.NO_POSITION)) {
            activity.checkpoint = checkpoint;
            activity.pinnedPosition = pinnedPosition;
            activity.idleDeadlineMillis = nowMillis + IDLE_MILLIS;
        }
        if (nowMillis < activity.idleDeadlineMillis) {
            return false;
        }
        activity.idleDeadlineMillis = Long.MAX_VALUE;
        return true;
    }
}
