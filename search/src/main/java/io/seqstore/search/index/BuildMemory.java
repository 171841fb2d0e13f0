package io.seqstore.search.index;

import java.io.Closeable;
import java.util.concurrent.Semaphore;

/**
 * The heap in which a node builds and writes segments. Threads that append to tails or reindex also do that, so the number of
 * indexing threads does not bound it. Thread-safe.
 */
public final class BuildMemory {
    private static final int UNIT_BYTES = 1024;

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

    public int getWaitingThreadCount() {
        return freeUnits.getQueueLength();
    }
}
