package io.seqstore.search.index;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;

/** Measures the heap of the test process. */
public final class HeapUsage {
    /** The serial collector, which a JVM with one processor selects, leaves dead objects in place except in every fourth collection. */
    private static final int COLLECTION_COUNT = 4;

    private HeapUsage() {}

    public static long measureLiveHeapBytes() {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        long liveBytes = Long.MAX_VALUE;
        for (int collection = 0; collection < COLLECTION_COUNT; collection++) {
            memory.gc();
            liveBytes = Math.min(liveBytes, memory.getHeapMemoryUsage().getUsed());
        }
        return liveBytes;
    }
}
