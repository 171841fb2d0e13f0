package io.seqstore.storage;

/** See {@link History#acquireLease}. Thread-safe and not persisted. */
public interface HistoryLease extends AutoCloseable {
    /** Raises the lease to {@code seqNo}. A lower value is ignored. */
    void advanceTo(long seqNo);

    @Override
    void close();
}
