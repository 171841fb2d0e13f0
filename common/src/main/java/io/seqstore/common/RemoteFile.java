package io.seqstore.common;

/** An immutable file in object storage, from which ranges are fetched and verified on use. Thread-safe. */
public interface RemoteFile {
    /** Blocks. Throws a {@link StoreException} if the store fails, is too slow or returns other bytes than were written. */
    byte[] readRange(long offset, int length);

    /** Starts to fetch a range that is about to be read, and does not wait. */
    void prefetchRange(long offset, int length);
}
