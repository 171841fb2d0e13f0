package io.seqstore.storage;

import java.util.function.LongConsumer;

/** What the node derives from a copy's history and keeps in the copy's directory. Thread-safe. */
public interface DerivedData {
    /**
     * Verifies every checksum and handles corruption, which does not fail the copy.
     *
     * @param progressListener receives the byte count of each read, and may block to limit the rate
     */
    void scrubFiles(LongConsumer progressListener);
}
