package io.seqstore.search.index;

import java.util.concurrent.Executor;

/**
 * What a {@link ShardIndex} may use.
 *
 * @param bufferBytes the heap for one segment under construction
 * @param helpers runs parts of a large backlog in parallel; the caller itself runs each part that has not started
 */
public record IndexResources(long bufferBytes, Executor helpers) {
    private static final long MAX_SEGMENT_BYTES = 256 << 20;

    /** Returns the size limit of a merged segment. A merge needs a fraction of that size as heap. */
    long getMaxSegmentBytes() {
        return Math.min(MAX_SEGMENT_BYTES, 4 * bufferBytes);
    }
}
