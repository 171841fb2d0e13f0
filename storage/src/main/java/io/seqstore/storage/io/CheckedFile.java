package io.seqstore.storage.io;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import java.io.IOException;
import java.nio.file.Path;

/** A file of which some ranges end with their own checksum. Thread-safe. */
public interface CheckedFile extends ReadableFile {
    /** Names the file in errors. */
    Path getPath();

    /** Returns whether the content is that of a file which is still being written. */
    boolean isGrowing();

    /** Reads and verifies a range that ends with the checksum of its other bytes. */
    default byte[] readChecksummed(long offset, int length) throws IOException {
        byte[] bytes = readBytes(offset, length);
        int checksumOffset = length - Integer.BYTES;
        if (Checksums.computeCrc32c(bytes, 0, checksumOffset) != LittleEndian.getInt(bytes, checksumOffset)) {
            throw new CorruptDataException("checksum mismatch in " + getPath() + " at offset=" + offset);
        }
        return bytes;
    }
}
