package io.seqstore.node.archive;

import org.jspecify.annotations.Nullable;

/**
 * Chooses the read-ahead for the reads of one thread from stored batches. A scan of one column reads a few pages of each block, so it leaves
 * no run of loaded chunks from which {@link CachedFile} would read ahead. Not thread-safe.
 */
final class ScanDetector {
    /** A few blocks. A block is not read in ascending order, and the metadata of a batch precedes all of its blocks. */
    static final int MAX_STEP_BYTES = 4 << 20;

    static final int MAX_WINDOW_BYTES = 16 << 20;

    /** A lookup misses the metadata of a batch, the directory of a block, and a few pages. */
    private static final int MIN_MISS_COUNT = 7;

    private static final int WINDOW_FACTOR = 2;

    record Range(long offset, int length) {}

    private long startOffset = -MAX_STEP_BYTES - 1;
    private long furthestOffset = startOffset;
    private long prefetchedOffset;
    private int missCount;

    /** Returns what to fetch after a read at {@code offset}, or null. A scan that has found everything in the cache fetches nothing. */
    @Nullable
    Range recordRead(long offset, boolean isCached) {
        if (offset < startOffset - MAX_STEP_BYTES || offset > furthestOffset + MAX_STEP_BYTES) {
            startOffset = furthestOffset = prefetchedOffset = offset;
            missCount = 0;
        }

        if (offset < furthestOffset + ChunkedBlob.CHUNK_BYTES) {
            return null;
        }
        furthestOffset = offset;
        missCount += isCached ? 0 : 1;
        long windowBytes = Math.min(MAX_WINDOW_BYTES, WINDOW_FACTOR * (offset - startOffset));
        if (missCount < MIN_MISS_COUNT || prefetchedOffset - offset > windowBytes * 3 / 4) {
            return null;
        }
        long start = Math.max(offset, prefetchedOffset);
        prefetchedOffset = offset + windowBytes;
        return new Range(start, (int) (prefetchedOffset - start));
    }
}
