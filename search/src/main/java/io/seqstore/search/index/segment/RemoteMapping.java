package io.seqstore.search.index.segment;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.IORunnable;

/** The mapping of a file in object storage. Ranges that are not loaded read as zeros. Thread-safe. */
public interface RemoteMapping {
    MemorySegment getMemory();

    boolean hasRange(long offset, int length);

    /** See {@link RangeLoader#loadRange}. */
    void loadRange(long offset, int length);

    /** Starts to load a range, and does not wait. */
    void prefetchRange(long offset, int length);

    /** See {@link RangeLoader#runPinned}. */
    void runPinned(IORunnable action) throws IOException;
}
