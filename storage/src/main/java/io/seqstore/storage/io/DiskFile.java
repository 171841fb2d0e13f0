package io.seqstore.storage.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file with positional, thread-safe access. */
public interface DiskFile extends Closeable {
    /** Writes all remaining bytes of {@code source}. */
    void write(long offset, ByteBuffer source) throws IOException;

    /** Fills {@code target}, or throws {@code EOFException}. */
    void read(long offset, ByteBuffer target) throws IOException;

    long getSize() throws IOException;

    void truncate(long size) throws IOException;

    /** Makes the content and size durable. After a failure, unsynced bytes may be lost even if a later call succeeds. */
    void sync() throws IOException;

    default byte[] readBytes(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        read(offset, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
