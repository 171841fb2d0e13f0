package io.seqstore.search.index.format;

import io.seqstore.common.MemoryAdvice;
import io.seqstore.common.wire.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Copies ranges of a mapped file. After SIGBUS in such a copy, the JVM throws {@link InternalError} at the thread's next
 * safepoint. It aborts after one in a checksum intrinsic, in native code, or in a load that the JIT compiler has merged
 * into another instruction, so this class offers no other access.
 */
final class MappedBytes {
    private final MemorySegment memory;

    MappedBytes(MemorySegment memory) {
        this.memory = memory;
        MemoryAdvice.adviseRandom(memory);
    }

    /** The kernel reads no more than the accessed page by itself, since its read-ahead can be several megabytes. */
    void prefetchRange(int offset, int length) {
        MemoryAdvice.prefetchRange(memory, offset, length);
    }

    int copyInt(int offset) {
        byte[] bytes = new byte[Integer.BYTES];
        copyBytes(offset, bytes, 0, Integer.BYTES);
        return LittleEndian.getInt(bytes, 0);
    }

    void copyBytes(int offset, byte[] target, int targetOffset, int length) {
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, target, targetOffset, length);
    }

    int getLength() {
        return (int) memory.byteSize();
    }
}
