package io.seqstore.storage.io;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Writes a file from its start, and leaves it open. Not thread-safe. */
final class DiskFileOutputStream extends OutputStream {
    private final DiskFile file;
    private long position;

    DiskFileOutputStream(DiskFile file) {
        this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        file.write(position, ByteBuffer.wrap(bytes, offset, length));
        position += length;
    }
}
