package io.seqstore.storage;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the flushes that bound the log and the heap. One thread at a time uses it. */
final class FlushScheduler {
    private final StorageContext context;

    FlushScheduler(StorageContext context) {
        this.context = context;
    }

    /** Returns the most urgent flush among {@code copies}, or null if none is due. */
    @Nullable
    Runnable selectFlush(List<StoredCopy> copies) {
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
        return null;
    }
}
