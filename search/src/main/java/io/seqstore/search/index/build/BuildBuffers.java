package io.seqstore.search.index.build;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The memory of one builder, which is reused from segment to segment. The garbage collector may reclaim it between uses. */
final class BuildBuffers {
    /** A stack, so the process allocates only as many as it has concurrent builders. */
    private static final Deque<SoftReference<BuildBuffers>> UNUSED = new ConcurrentLinkedDeque<>();

    private static final ThreadLocal<Scratch> SCRATCHES = ThreadLocal.withInitial(Scratch::new);

    /** Arrays that hold nothing between calls, so that the builders of one thread share them. */
    static final class Scratch {
        final WordTokenizer tokenizer = new WordTokenizer();
        final DictionaryIds.Scratch dictionary = new DictionaryIds.Scratch();
        final int[] lookupIndices = new int[TermTable.MAX_LOOKUP_COUNT];
    }

    final ArrayPool<byte[]> bytes;
    final ArrayPool<int[]> ints;
    final ArrayPool<long[]> longs;

    Scratch scratch = SCRATCHES.get();

    /** Java has no prefetch instruction. A load does the job, if its result is stored so that it is not optimized away. */
    long prefetchSink;

    private long memoryLimitBytes = Long.MAX_VALUE;

    /** Runs before each allocation that takes the arrays in use past {@link #memoryLimitBytes}. It may block. */
    @Nullable
    Runnable overflowHandler;

    private BuildBuffers(
            IntFunction<byte[]> byteAllocator, IntFunction<int[]> intAllocator, IntFunction<long[]> longAllocator) {
        bytes = createPool(byteAllocator, Byte.BYTES);
        ints = createPool(intAllocator, Integer.BYTES);
        longs = createPool(longAllocator, Long.BYTES);
    }

    /** Creates buffers that hold only the arrays that they use, until {@link #releaseSharedArrays}. */
    static BuildBuffers createShared(long memoryLimitBytes) {
        BuildBuffers buffers = new BuildBuffers(
                SharedArrays.BYTES::acquireArray, SharedArrays.INTS::acquireArray, SharedArrays.LONGS::acquireArray);
        buffers.memoryLimitBytes = memoryLimitBytes;
        return buffers;
    }

    /** Free arrays are dropped where an allocation would take the buffers past {@code memoryLimitBytes}. */
    static BuildBuffers acquireBuffers(long memoryLimitBytes) {
        BuildBuffers buffers = pollOrCreateBuffers();
        buffers.memoryLimitBytes = memoryLimitBytes;
        return buffers;
    }

    private static BuildBuffers pollOrCreateBuffers() {
        for (SoftReference<BuildBuffers> reference; (reference = UNUSED.poll()) != null; ) {
            BuildBuffers buffers = reference.get();
            if (buffers != null) {
                buffers.bindToCurrentThread();
                return buffers;
            }
        }
        return new BuildBuffers(byte[]::new, int[]::new, long[]::new);
    }

    void setMemoryLimit(long limitBytes) {
        memoryLimitBytes = limitBytes;
    }

    /** Drops the free arrays that exceed the memory limit. */
    void trimToMemoryLimit() {
        trimFreeArrays(memoryLimitBytes - getUsedBytes());
    }

    void bindToCurrentThread() {
        scratch = SCRATCHES.get();
    }

    /** See {@link ArrayPool#pinArrays}. */
    void pinArrays() {
        bytes.pinArrays(SharedArrays.BYTES::releaseArray);
        ints.pinArrays(SharedArrays.INTS::releaseArray);
        longs.pinArrays(SharedArrays.LONGS::releaseArray);
    }

    /** Passes on the arrays that no capture has. */
    void releaseUnpinnedArrays() {
        List.of(bytes, ints, longs).forEach(pool -> pool.releaseAll(Long.MAX_VALUE));
        pinArrays();
    }

    void releaseSharedArrays() {
        bytes.drainArrays(SharedArrays.BYTES::releaseArray);
        ints.drainArrays(SharedArrays.INTS::releaseArray);
        longs.drainArrays(SharedArrays.LONGS::releaseArray);
    }

    /** Returns an array from {@link #ints} that starts with {@code count} zeros. */
    int[] acquireZeros(int count) {
        int[] zeros = ints.acquireArray(count);
        Arrays.fill(zeros, 0, count, 0);
        return zeros;
    }

    long getUsedBytes() {
        return bytes.getUsedBytes() + ints.getUsedBytes() + longs.getUsedBytes();
    }

    long getFreeBytes() {
        return bytes.getFreeBytes() + ints.getFreeBytes() + longs.getFreeBytes();
    }

    /** Passes this object on to the next builder. Call it once per acquisition. */
    void releaseAll() {
        bytes.releaseAll(memoryLimitBytes / 6);
        ints.releaseAll(memoryLimitBytes / 3);
        longs.releaseAll(memoryLimitBytes / 2);
        UNUSED.push(new SoftReference<>(this));
    }

    private <A> ArrayPool<A> createPool(IntFunction<A> allocator, int elementBytes) {
        return new ArrayPool<>(
                length -> {
                    long remainingBytes = memoryLimitBytes - getUsedBytes() - (long) length * elementBytes;
                    trimFreeArrays(remainingBytes);
                    if (remainingBytes < 0 && overflowHandler != null) {
                        overflowHandler.run();
                    }
                    return allocator.apply(length);
                },
                elementBytes);
    }

    void trimFreeArrays(long maxFreeBytes) {
        if (getFreeBytes() > maxFreeBytes) {
            for (ArrayPool<?> pool : List.of(bytes, ints, longs)) {
                pool.trimFreeArrays(Math.max(0, maxFreeBytes - getFreeBytes() + pool.getFreeBytes()));
            }
        }
    }
}
