package io.seqstore.search.index;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * What a {@link ShardIndex} may use.
 *
 * @param bufferBytes the heap for one segment under construction
 * @param helpers runs parts of a large backlog in parallel; the caller itself runs each part that has not started
 * @param heapBudget has one permit for each byte that small, uncommitted segments may take on the heap; it can be shared
 */
public record IndexResources(long bufferBytes, Executor helpers, Semaphore heapBudget) {
    private static final long MAX_SEGMENT_BYTES = 256 << 20;

    /** Gives the index a heap budget of its own, of {@code bufferBytes}. */
    public IndexResources(long bufferBytes, Executor helpers) {
        this(bufferBytes, helpers, new Semaphore(Math.toIntExact(bufferBytes)));
    }

    /** Returns the size limit of a merged segment. A merge needs a fraction of that size as heap. */
    long getMaxSegmentBytes() {
        return Math.min(MAX_SEGMENT_BYTES, 4 * bufferBytes);
    }
}
