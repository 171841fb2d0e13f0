package io.seqstore.search.index.build;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The memory of one builder, which is reused from segment to segment. The garbage collector may reclaim it between uses. */
final class BuildBuffers {
    /** A stack, so the process allocates only as many as it has concurrent builders. */
    private static final Deque<SoftReference<BuildBuffers>> UNUSED = new ConcurrentLinkedDeque<>();

    final ArrayPool<byte[]> bytes = new ArrayPool<>(byte[]::new, Byte.BYTES);
    final ArrayPool<int[]> ints = new ArrayPool<>(int[]::new, Integer.BYTES);
    final ArrayPool<long[]> longs = new ArrayPool<>(long[]::new, Long.BYTES);
    final WordTokenizer tokenizer = new WordTokenizer();
    final long[] lookupKeys = new long[tokenizer.boundaries.length];

    /** Java has no prefetch instruction. A load does the job, if its result is stored so that it is not optimized away. */
    long prefetchSink;

    static BuildBuffers acquireBuffers() {
        for (SoftReference<BuildBuffers> reference; (reference = UNUSED.poll()) != null; ) {
            BuildBuffers buffers = reference.get();
            if (buffers != null) {
                return buffers;
            }
        }
        return new BuildBuffers();
    }

    long getUsedBytes() {
        return bytes.getUsedBytes() + ints.getUsedBytes() + longs.getUsedBytes();
    }

    /** Passes this object on to the next builder. Call it once per acquisition. */
    void releaseAll(long maxRetainedBytes) {
        bytes.releaseAll(maxRetainedBytes / 6);
        ints.releaseAll(maxRetainedBytes / 3);
        longs.releaseAll(maxRetainedBytes / 2);
        UNUSED.push(new SoftReference<>(this));
    }
}
