package io.seqstore.search.index.format;

import io.seqstore.common.MemoryAdvice;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Unaligned little-endian reads of a mapped file. After SIGBUS in one of these, the JVM throws
 * {@link InternalError} at the thread's next safepoint. In a checksum intrinsic or native code it aborts, so the mapping
 * is not exposed.
 */
final class MappedBytes {
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment memory;

    MappedBytes(MemorySegment memory) {
        this.memory = memory;
        MemoryAdvice.adviseRandom(memory);
    }

    /** The kernel reads no more than the accessed page by itself, since its read-ahead can be several megabytes. */
    void prefetchRange(int offset, int length) {
        MemoryAdvice.prefetchRange(memory, offset, length);
    }

    byte getByte(int offset) {
        return memory.get(ValueLayout.JAVA_BYTE, offset);
    }

    int getInt(int offset) {
        return memory.get(INT, offset);
    }

    long getLong(int offset) {
        return memory.get(LONG, offset);
    }

    void copyBytes(int offset, byte[] target, int targetOffset, int length) {
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, target, targetOffset, length);
    }

    int getLength() {
        return (int) memory.byteSize();
    }
}
