package io.seqstore.storage;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Chooses the flushes that bound the log and the heap. One thread at a time uses it. */
final class FlushScheduler {
    /** A copy whose state has not changed for this long is flushed, and releases its descriptor and heap. */
    private static final long IDLE_MILLIS = 30_000;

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

    /** Returns the most urgent flush among {@code copies}, or null if none is due. */
    @Nullable
    Runnable selectFlush(List<StoredCopy> copies, long nowMillis) {
        if (copies.isEmpty()) {
            context.oldestUnflushedPosition = LoggedState.NO_POSITION;
            return null;
        }
        StoredCopy oldest = Collections.min(copies, Comparator.comparingLong(copy -> copy.log.getPinnedPosition()));
        context.oldestUnflushedPosition = oldest.log.getPinnedPosition();
        if (context.oldestUnflushedPosition < context.wal.getDurablePosition() - context.config.walBytes()) {
            return oldest::flush;
        }
        if (context.heapBytes.get() > context.config.heapBytes()) {
            StoredCopy largest =
                    Collections.max(copies, Comparator.comparingLong(copy -> copy.stableHistory.getHeapBytes()));
            long heapBytes = largest.stableHistory.getHeapBytes();
            if (heapBytes > 0) {
                return 2 * largest.stableHistory.getUnwrittenHeapBytes() > heapBytes
                        ? largest.writer::writeBatches
                        : largest::flush;
            }
        }
        for (StoredCopy copy : copies) {
            if (hasBecomeIdle(copy, nowMillis)) {
                return copy.writer::flushIdle;
            }
        }
        return null;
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
