package io.seqstore.storage;

import java.util.function.LongConsumer;

/** What the node derives from a copy's history and keeps in the copy's directory. Thread-safe. */
public interface DerivedData {
    /**
     * Returns what a rebuild must know about the operations up to {@code seqNo}, which compaction is about to drop in part.
     * {@code seqNo} is at most that of every lease. It must not block.
     */
    byte[] encodeSummary(long seqNo);

    /**
     * Verifies every checksum and handles corruption, which does not fail the copy.
     *
     * @param progressListener receives the byte count of each read, and may block to limit the rate
     */
    void scrubFiles(LongConsumer progressListener);
}
