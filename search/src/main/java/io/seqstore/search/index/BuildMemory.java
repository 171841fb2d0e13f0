package io.seqstore.search.index;

import java.io.Closeable;
import java.util.concurrent.Semaphore;

/**
 * The heap in which a node builds, writes and merges segments. Threads that append to tails, merge or reindex also do that, so the number of
 * indexing threads does not bound it. Thread-safe.
 */
public final class BuildMemory {
    private static final int UNIT_BYTES = 1024;
    private static final int GROWTH_UNITS = 256;

    private final int limitUnits;
    private final Semaphore freeUnits;

    public BuildMemory(long limitBytes) {
        limitUnits = Math.clamp(limitBytes / UNIT_BYTES, 1, Integer.MAX_VALUE);
        freeUnits = new Semaphore(limitUnits, /* fair= */ true);
    }

    /** Waits until {@code byteCount}, or the whole limit, is free. The holder must wait for nothing that needs another reservation. */
    Closeable reserveBytes(long byteCount) {
        int unitCount = Math.clamp(Math.ceilDiv(byteCount, UNIT_BYTES), 1, limitUnits);
        freeUnits.acquireUninterruptibly(unitCount);
        return () -> freeUnits.release(unitCount);
    }

    /** Memory that is reserved in steps as it is used. It never waits. Not thread-safe. */
    final class GrowingReservation implements AutoCloseable {
        private int unitCount;

        /** Returns whether at least {@code byteCount} bytes are reserved now. */
        boolean tryGrowTo(long byteCount) {
            while ((long) unitCount * UNIT_BYTES < byteCount) {
                if (!freeUnits.tryAcquire(GROWTH_UNITS)) {
                    return false;
                }
                unitCount += GROWTH_UNITS;
            }
            return true;
        }

        @Override
        public void close() {
            if (unitCount > 0) {
                freeUnits.release(unitCount);
            }
            unitCount = 0;
        }
    }

    GrowingReservation createGrowingReservation() {
        return new GrowingReservation();
    }

    int getWaitingThreadCount() {
        return freeUnits.getQueueLength();
    }
}
