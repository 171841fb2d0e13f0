package io.seqstore.storage.history;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;

/**
 * The heap that the sealing and compaction of a node share, on whichever thread they run. A task reserves the heap of one group before
 * it reads that group, and holds no other reservation while it waits. Tasks are admitted in order of arrival. Thread-safe.
 */
public final class RewriteBudget {
    private static final long CANCELLATION_POLL_MILLIS = 20;

    private final long capacityBytes;
    private final Queue<Reservation> waitingReservations = new ArrayDeque<>();
    private long reservedBytes;

    /** Close it once. */
    public final class Reservation implements AutoCloseable {
        private final long bytes;

        private Reservation(long bytes) {
            this.bytes = bytes;
        }

        @Override
        public void close() {
            synchronized (RewriteBudget.this) {
                reservedBytes -= bytes;
                RewriteBudget.this.notifyAll();
            }
        }
    }

    public RewriteBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /**
     * Waits until {@code bytes} are free. A task that exceeds the capacity runs alone.
     *
     * @param cancellationCheck called during the wait; it throws to abandon it, and must not block
     */
    public synchronized Reservation reserveBytes(long bytes, Runnable cancellationCheck) {
        Reservation reservation = new Reservation(Math.min(bytes, capacityBytes));
        waitingReservations.add(reservation);
        try {
            while (!reservation.equals(waitingReservations.peek())
                    || reservedBytes + reservation.bytes > capacityBytes) {
                cancellationCheck.run();
                wait(CANCELLATION_POLL_MILLIS);
            }
            reservedBytes += reservation.bytes;
            return reservation;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for bytes=" + bytes + " of heap");
        } finally {
            waitingReservations.remove(reservation);
            notifyAll();
        }
    }

    public synchronized long getReservedBytes() {
        return reservedBytes;
    }

    public synchronized int getWaitingCount() {
        return waitingReservations.size();
    }
}
