package io.seqstore.search.index.format;

import java.io.IOException;
import org.apache.lucene.util.IORunnable;

/** Fills the mapping of an archived segment, whose other bytes are zeros. Thread-safe. */
public interface RangeLoader {
    /** Blocks until the range is in the mapping. Call it within {@link #runPinned}. */
    void loadRange(int offset, int length);

    /** Runs {@code action} while no loaded range is evicted. Fails if a load has, even if {@code action} caught that error. */
    void runPinned(IORunnable action) throws IOException;
}
