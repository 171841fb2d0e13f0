package io.seqstore.replication.port;

import java.io.Closeable;
import java.io.IOException;

/** Receives a {@link FileCopyStream} in the background, one call at a time. Closing keeps what a resumption can reuse. */
public interface FileCopyInstaller extends Closeable {
    /** Returns the stream offset of the next missing byte, or the total length. It may skip bytes received earlier. */
    long getNextOffset();

    /** Returns how many bytes {@link #commit} has verified so far. Thread-safe. */
    long getVerifiedBytes();

    /** Writes the bytes that start at {@link #getNextOffset}, or nothing while it must wait for disk space. */
    void writeChunk(byte[] bytes) throws IOException;

    /**
     * Verifies the checksums, then atomically and durably replaces the content of the same {@link CopyStore}: an empty
     * tail, the file copy's checkpoint, a {@code maxSeqNo} that is the higher of the old one and that checkpoint, and
     * {@code historyId}. The copy id and the term stay. Replication makes no other call to the store meanwhile.
     */
    void commit(long historyId) throws IOException;
}
