package io.seqstore.common;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Tells the kernel how a mapped file is read. */
public final class MemoryAdvice {
    private static final int POSIX_MADV_RANDOM = 1;
    private static final int POSIX_MADV_WILLNEED = 3;

    /** A multiple of every page size. */
    private static final long ALIGNMENT_BYTES = 1 << 16;

    @SuppressWarnings("restricted")
    private static final MethodHandle POSIX_MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("posix_madvise"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

    private MemoryAdvice() {}

    /** Makes a page fault in {@code mapping} read one page, instead of the disk's read-ahead. A scan then takes a read per page. */
    public static void adviseRandom(MemorySegment mapping) {
        adviseRandom(mapping, 0);
    }

    /** As {@link #adviseRandom(MemorySegment)}, from about {@code startOffset} on. It ignores memory that is not mapped. */
    public static void adviseRandom(MemorySegment mapping, long startOffset) {
        if (mapping.isMapped() && startOffset < mapping.byteSize()) {
            applyAdvice(mapping.asSlice(startOffset / ALIGNMENT_BYTES * ALIGNMENT_BYTES), POSIX_MADV_RANDOM);
        }
    }

    /** Starts one read of a range of {@code mapping}, or of its part before the end. {@code offset} is a multiple of the page size. */
    public static void prefetchRange(MemorySegment mapping, long offset, long length) {
        if (mapping.isMapped()) {
            applyAdvice(mapping.asSlice(offset, Math.min(length, mapping.byteSize() - offset)), POSIX_MADV_WILLNEED);
        }
    }

    private static void applyAdvice(MemorySegment range, int advice) {
        try {
            // A refusal only leaves the read-ahead as it is.
            int _ = (int) POSIX_MADVISE.invokeExact(range, range.byteSize(), advice);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call posix_madvise for " + range, e);
        }
    }
}
