package io.seqstore.storage.io;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes sequentially from a given offset through a caller's buffer. Not thread-safe. */
public final class BufferedFileWriter {
    private final DiskFile file;
    private final ByteBuffer buffer;
    private long flushedOffset;

    public BufferedFileWriter(DiskFile file, long offset, ByteBuffer buffer) {
        this.file = file;
        this.buffer = buffer.clear();
        flushedOffset = offset;
    }

    public void writeBytes(byte[] bytes) throws IOException {
        writeBytes(bytes, 0, bytes.length);
    }

    public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
        for (int written = 0; written < length; ) {
            if (!buffer.hasRemaining()) {
                flush();
            }
            int byteCount = Math.min(length - written, buffer.remaining());
            buffer.put(bytes, offset + written, byteCount);
            written += byteCount;
        }
    }

    /** Returns the file offset of the next byte. */
    public long getOffset() {
        return flushedOffset + buffer.position();
    }

    public void flush() throws IOException {
        long endOffset = getOffset();
        file.write(flushedOffset, buffer.flip());
        buffer.clear();
        flushedOffset = endOffset;
    }
}
