package io.seqstore.storage;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Chooses the flushes that bound the log and the heap. One thread at a time uses it. */
final class FlushScheduler {
    /** A copy whose state has not changed for this long is flushed, and releases its descriptor and heap. */
    private static final long IDLE_MILLIS = 30_000;

    /** A selection scans all copies, so among many it returns several idle ones. An urgent flush waits for those. */
    private static final int SCANNED_COPIES_PER_IDLE_FLUSH = 100;

    private static final class Activity {
        long checkpoint = -1;
        long pinnedPosition = LoggedState.NO_POSITION;
        long idleDeadlineMillis = Long.MAX_VALUE;
    }

    private final StorageContext context;
    private final Map<StoredCopy, Activity> activities = new WeakHashMap<>();

    FlushScheduler(StorageContext context) {
        this.context = context;
    }

    /** Returns the most urgent flushes among {@code copies}, or none if none is due. */
    List<Runnable> selectFlushes(List<StoredCopy> copies, long nowMillis) {
        if (copies.isEmpty()) {
            context.oldestUnflushedPosition = LoggedState.NO_POSITION;
            return List.of();
        }
        StoredCopy oldest = Collections.min(copies, Comparator.comparingLong(copy -> copy.log.getPinnedPosition()));
        context.oldestUnflushedPosition = oldest.log.getPinnedPosition();
        if (context.oldestUnflushedPosition < context.wal.getDurablePosition() - context.config.walBytes()) {
            return List.of(oldest::flush);
        }
        if (context.heapBytes.get() > context.config.heapBytes()) {
            StoredCopy largest =
                    Collections.max(copies, Comparator.comparingLong(copy -> copy.stableHistory.getHeapBytes()));
            long heapBytes = largest.stableHistory.getHeapBytes();
            if (heapBytes > 0) {
                return List.of(
                        2 * largest.stableHistory.getUnwrittenHeapBytes() > heapBytes
                                ? largest.writer::writeBatches
                                : largest::flush);
            }
        }
        return copies.stream()
                .filter(copy -> hasBecomeIdle(copy, nowMillis))
                .limit(1 + copies.size() / SCANNED_COPIES_PER_IDLE_FLUSH)
                .<Runnable>map(copy -> copy.writer::flushIdle)
                .toList();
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
