package io.seqstore.storage;

/** Keeps the compactions, file copies and sealing of a node from counting the same free space. Thread-safe. */
final class DiskReservations {
    private long totalBytes;

    /** The bytes that one task may still write. It starts empty. */
    final class Reservation implements AutoCloseable {
        private long reservedBytes;

        /** A task that runs alone is always admitted, because it limits its output to the free space itself. */
        boolean tryReserve(long maxOutputBytes, long freeBytes) {
            synchronized (DiskReservations.this) {
                long otherBytes = totalBytes - reservedBytes;
                if (otherBytes > 0 && otherBytes + maxOutputBytes > freeBytes) {
                    return false;
                }
                setBytes(maxOutputBytes);
                return true;
            }
        }

        /** Reserves {@code bytes} whatever the others hold. */
        void setBytes(long bytes) {
            synchronized (DiskReservations.this) {
                totalBytes += bytes - reservedBytes;
                reservedBytes = bytes;
            }
        }

        /** Releases the bytes. The reservation can be used again. */
        @Override
        public void close() {
            setBytes(0);
        }
    }

    synchronized boolean hasReservedBytes() {
        return totalBytes > 0;
    }

    Reservation createReservation() {
        return new Reservation();
    }
}
