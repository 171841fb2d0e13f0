package io.seqstore.search.index;

import java.io.IOException;
import java.io.OutputStream;

/** Provides the segment files of another copy. */
public interface SegmentBytesSource {
    /** Throws a status 503 error if the file is unavailable. An {@link IOException} means that {@code target} failed. */
    void copyFile(SegmentFile file, OutputStream target) throws IOException;
}
