package io.seqstore.storage.io;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the files that a start needs, so that an unreadable sector has the same effect as a damaged one. */
public final class BadSectors {
    private static final Logger LOGGER = LoggerFactory.getLogger(BadSectors.class);
    private static final int SECTOR_BYTES = 512;

    /** Zeros would pass for a torn write. */
    private static final byte FILLER = (byte) 0xA5;

    private BadSectors() {}

    public static byte[] readFile(Disk disk, Path path) throws IOException {
        try (DiskFile file = disk.openForRead(path)) {
            return readBytes(disk, path, file, 0, Math.toIntExact(file.getSize()));
        }
    }

    /**
     * Returns bytes that fail any checksum in place of each sector that stays unreadable although the disk syncs and reads a new file.
     * A disk that fails as a whole causes an exception, because its content may be intact.
     */
    public static byte[] readBytes(Disk disk, Path path, DiskFile file, long offset, int length) throws IOException {
        try {
            return file.readBytes(offset, length);
        } catch (EOFException e) {
            throw e;
        } catch (IOException e) {
            probeDisk(disk, path, e);
        }
        byte[] bytes = new byte[length];
        for (int start = 0, end; start < length; start = end) {
            end = (int) Math.min(length, start + SECTOR_BYTES - (offset + start) % SECTOR_BYTES);
            try {
                file.read(offset + start, ByteBuffer.wrap(bytes, start, end - start));
            } catch (IOException e) {
                probeDisk(disk, path, e);
                LOGGER.error(
                        "cannot read offset={} of {}, which counts as damage: {}", offset + start, path, e.toString());
                Arrays.fill(bytes, start, end, FILLER);
            }
        }
        return bytes;
    }

    private static void probeDisk(Disk disk, Path path, IOException readFailure) throws IOException {
        Path probePath = path.resolveSibling("probe");
        try {
            disk.writeAtomically(probePath, new byte[SECTOR_BYTES]);
            try (DiskFile probe = disk.openForRead(probePath)) {
                probe.read(0, ByteBuffer.allocate(SECTOR_BYTES));
            }
            disk.deleteRecursively(probePath);
        } catch (IOException e) {
            readFailure.addSuppressed(e);
            throw new IOException("cannot read " + path + ": " + readFailure, readFailure);
        }
    }
}
