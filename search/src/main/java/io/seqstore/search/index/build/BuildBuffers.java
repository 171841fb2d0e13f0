package io.seqstore.search.index.build;

import java.lang.ref.SoftReference;

/** The memory that one thread reuses from segment to segment. The garbage collector may reclaim it between uses. */
final class BuildBuffers {
    private static final ThreadLocal<SoftReference<BuildBuffers>> BY_THREAD =
            ThreadLocal.withInitial(() -> new SoftReference<>(new BuildBuffers()));

    final ArrayPool<byte[]> bytes = new ArrayPool<>(byte[]::new, Byte.BYTES);
    final ArrayPool<int[]> ints = new ArrayPool<>(int[]::new, Integer.BYTES);
    final ArrayPool<long[]> longs = new ArrayPool<>(long[]::new, Long.BYTES);
    final WordTokenizer tokenizer = new WordTokenizer();
    final long[] lookupKeys = new long[tokenizer.boundaries.length];

    /** Java has no prefetch instruction. A load does the job, if its result is stored so that it is not optimized away. */
    long prefetchSink;

    static BuildBuffers getForCurrentThread() {
        BuildBuffers buffers = BY_THREAD.get().get();
        if (buffers == null) {
            buffers = new BuildBuffers();
            BY_THREAD.set(new SoftReference<>(buffers));
        }
        return buffers;
    }

    long getUsedBytes() {
        return bytes.getUsedBytes() + ints.getUsedBytes() + longs.getUsedBytes();
    }

    void releaseAll(long maxRetainedBytes) {
        bytes.releaseAll(maxRetainedBytes / 6);
        ints.releaseAll(maxRetainedBytes / 3);
        longs.releaseAll(maxRetainedBytes / 2);
    }
}
