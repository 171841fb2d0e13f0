package io.seqstore.replication.port;

import java.io.Closeable;
import java.io.IOException;

/** The pinned files of a copy as one byte stream. Reads run in the background, one at a time. */
public interface FileCopyStream extends Closeable {
    /** Returns what {@link CopyStore#beginInstall} needs: checkpoint, file names, lengths and checksums. */
    byte[] getDescriptor();

    long getTotalBytes();

    int getFileCount();

    /** Returns between 1 and {@code maxBytes} bytes, starting at {@code offset}. */
    byte[] readChunk(long offset, int maxBytes) throws IOException;
}
