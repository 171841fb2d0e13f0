package io.seqstore.storage.io;

import io.seqstore.common.CorruptDataException;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** An immutable, thread-safe view of a segment or an id run. */
public interface DataFile extends AutoCloseable {
    /** One physical file, of which the view covers the first {@code length} bytes. */
    record Part(String extension, long length) {}

    long getFileNumber();

    List<Part> getParts();

    /** Returns a digest of the content, built by {@link #extendDigest} from the checksums that the file contains. */
    long getDigest();

    /**
     * Reads everything, verifies each checksum and returns the digest of what it read.
     *
     * @param progressListener receives the byte count of each read, and may block to limit the rate
     */
    long computeDigest(LongConsumer progressListener) throws IOException;

    /** Releases the descriptor and mapping. No thread may read afterwards. */
    @Override
    void close();

    default void verifyContent(LongConsumer progressListener) throws IOException {
        long actual = computeDigest(progressListener);
        if (actual != getDigest()) {
            throw new CorruptDataException(
                    "fileNumber=" + getFileNumber() + " has digest=" + actual + ", expected " + getDigest());
        }
    }

    default long getSizeBytes() {
        return getParts().stream().mapToLong(Part::length).sum();
    }

    static long extendDigest(long digest, int checksum) {
        return (digest + checksum) * 0x9E3779B97F4A7C15L;
    }
}
