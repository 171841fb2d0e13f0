package io.seqstore.storage;

/** Keeps the concurrent compactions of a node from counting the same free space. Thread-safe. */
final class CompactionReservations {
    private long reservedBytes;

    /** A compaction that runs alone is always admitted, because it limits its output to the free space. */
    synchronized boolean tryReserve(long maxOutputBytes, long freeBytes) {
        if (reservedBytes > 0 && reservedBytes + maxOutputBytes > freeBytes) {
            return false;
        }
        reservedBytes += maxOutputBytes;
        return true;
    }

    synchronized void releaseBytes(long maxOutputBytes) {
        reservedBytes -= maxOutputBytes;
    }
}
