package io.seqstore.storage.io;

import io.seqstore.common.CorruptDataException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A read-only mapping. No thread may use {@code memory} after {@link #close}. */
public record MappedFile(MemorySegment memory, Runnable unmapAction) implements AutoCloseable {
    /** Copies a range, which comes from stored data and is therefore checked against the file size. */
    public byte[] readBytes(long offset, int length) {
        if (offset < 0 || length < 0 || offset > memory.byteSize() - length) {
            throw new CorruptDataException("offset=" + offset + ", length=" + length + " is outside a file of "
                    + memory.byteSize() + " bytes");
        }
        byte[] bytes = new byte[length];
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, bytes, 0, length);
        return bytes;
    }

    /** Returns whether no read needs the disk at present. */
    boolean isResident() {
        return !memory.isMapped() || memory.isLoaded();
    }

    @Override
    public void close() {
        unmapAction.run();
    }
}
