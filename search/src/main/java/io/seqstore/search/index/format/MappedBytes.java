package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Unaligned little-endian reads of a mapped file or an array. After SIGBUS in one of these, the JVM throws
 * {@link InternalError} at the thread's next safepoint. In a checksum intrinsic or native code it aborts, so the mapping
 * is not exposed.
 */
final class MappedBytes {
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment memory;

    /** An array is read directly, so that the accesses to {@link #memory} stay monomorphic. */
    private final byte @Nullable [] array;

    /** {@code memory} is a mapping or a whole byte array. */
    MappedBytes(MemorySegment memory) {
        this.memory = memory;
        array = (byte[]) memory.heapBase().orElse(null);
    }

    byte getByte(int offset) {
        return array != null ? array[offset] : memory.get(ValueLayout.JAVA_BYTE, offset);
    }

    int getInt(int offset) {
        return array != null ? LittleEndian.getInt(array, offset) : memory.get(INT, offset);
    }

    long getLong(int offset) {
        return array != null ? LittleEndian.getLong(array, offset) : memory.get(LONG, offset);
    }

    void copyBytes(int offset, byte[] target, int targetOffset, int length) {
        if (array != null) {
            System.arraycopy(array, offset, target, targetOffset, length);
        } else {
            MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, target, targetOffset, length);
        }
    }

    int getLength() {
        return (int) memory.byteSize();
    }
}
