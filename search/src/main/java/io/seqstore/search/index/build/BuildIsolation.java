package io.seqstore.search.index.build;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.apache.lucene.util.IOSupplier;

/**
 * Marks a thread whose analysis may take hours. While it analyzes, it holds no memory and no lock for which an unmarked thread waits, so it
 * is never interrupted for one. Its builders are small instead, and {@link #THREAD_COUNT} bounds their sum.
 */
public final class BuildIsolation {
    public static final int THREAD_COUNT = 4;

    private static final ScopedValue<Boolean> ACTIVE = ScopedValue.newInstance();
    private static final long MIN_BUFFER_BYTES = 1 << 20;

    /** The largest document that a default of {@code http.max_document_size} allows with this heap. */
    static final int MAX_SOURCE_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 128, 1, Integer.MAX_VALUE);

    /** Not fair, so a source that fits passes one that waits. */
    private static final Semaphore FREE_SOURCE_BYTES = new Semaphore(MAX_SOURCE_BYTES);

    /** One builder's share of {@link #MAX_SOURCE_BYTES}, for the sources that can exceed its buffer. Not thread-safe. */
    static final class SourceReservation {
        private int reservedBytes;

        /** Waits until at least {@code sourceBytes}, or the whole limit, is reserved. It holds none meanwhile, which prevents a deadlock. */
        void reserveBytes(int sourceBytes) {
            int byteCount = Math.min(sourceBytes, MAX_SOURCE_BYTES);
            if (byteCount > reservedBytes) {
                releaseBytes();
                FREE_SOURCE_BYTES.acquireUninterruptibly(byteCount);
                reservedBytes = byteCount;
            }
        }

        void releaseBytes() {
            if (reservedBytes > 0) {
                FREE_SOURCE_BYTES.release(reservedBytes);
                reservedBytes = 0;
            }
        }
    }

    private BuildIsolation() {}

    public static <T> T callIsolated(IOSupplier<T> work) throws IOException {
        return ScopedValue.where(ACTIVE, true).call(work::get);
    }

    public static boolean isActive() {
        return ACTIVE.isBound();
    }

    /** Returns the memory of one isolated thread. Together, they take half of a shared thread's {@code bufferBytes}. */
    public static long getBufferBytes(long bufferBytes) {
        return Math.max(Math.min(bufferBytes, MIN_BUFFER_BYTES), bufferBytes / (2 * THREAD_COUNT));
    }
}
