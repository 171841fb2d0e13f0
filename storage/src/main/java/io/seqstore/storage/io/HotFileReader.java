package io.seqstore.storage.io;

import io.seqstore.common.MappingBudget;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads small ranges of a file, from a mapping once they are frequent. A get reads about twenty, and their system calls were a third of
 * its time. A page fault reads ahead and delays every safepoint, so the mapping is used only while the whole file is in the page cache.
 * Thread-safe.
 */
public final class HotFileReader implements AutoCloseable {
    /** So many reads repay a mapping, and a check of its pages. */
    static final int READS_PER_CHECK = 16_384;

    private final OpenFileCache.Handle file;

    /** Threads may race on it, which only delays a check. */
    private int readCount;

    private @Nullable LazyMapping mapping;
    private boolean isClosed;

    /** {@link #mapping}, if the last check found it in the page cache. */
    private volatile @Nullable LazyMapping residentMapping;

    /** The caller closes {@code file}. Only bytes that it has at this time may be read. */
    public HotFileReader(OpenFileCache.Handle file) {
        this.file = file;
    }

    public byte[] readBytes(long offset, int length) throws IOException {
        if (++readCount >= READS_PER_CHECK) {
            readCount = 0;
            checkResidency();
        }
        LazyMapping resident = residentMapping;
        byte[] bytes = resident == null ? null : resident.readIfMapped(offset, length);
        return bytes != null ? bytes : file.readBytes(offset, length);
    }

    private synchronized void checkResidency() throws IOException {
        if (mapping == null && !isClosed && !MappingBudget.PROCESS.isScarce()) {
            mapping = file.createLazyMapping();
        }
        residentMapping = mapping != null && mapping.checkResidency() ? mapping : null;
    }

    /** No read may be running. A later one uses the file. */
    @Override
    public synchronized void close() {
        isClosed = true;
        residentMapping = null;
        if (mapping != null) {
            mapping.close();
            mapping = null;
        }
    }
}
