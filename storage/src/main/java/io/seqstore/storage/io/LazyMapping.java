package io.seqstore.storage.io;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.MemoryAdvice;
import io.seqstore.common.wire.LittleEndian;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file that is mapped on first use, so that a restart and a cold file cost nothing. Thread-safe. */
public final class LazyMapping implements AutoCloseable {
    private final Disk disk;
    private final Path path;
    private final long randomOffset;
    private volatile @Nullable MappedFile mapping;

    /**
     * @param content if not null, it is used instead of a mapping
     * @param randomOffset the bytes from here on are read at random, without read-ahead
     */
    public LazyMapping(Disk disk, Path path, byte @Nullable [] content, long randomOffset) {
        this.randomOffset = randomOffset;
        this.disk = disk;
        this.path = path;
        mapping = content == null ? null : new MappedFile(MemorySegment.ofArray(content), () -> {});
    }

    public Path getPath() {
        return path;
    }

    public byte[] readBytes(long offset, int length) throws IOException {
        MappedFile current = mapping;
        return (current != null ? current : mapFile()).readBytes(offset, length);
    }

    /** Reads and verifies a range that ends with the checksum of its other bytes. */
    public byte[] readChecksummed(long offset, int length) throws IOException {
        byte[] bytes = readBytes(offset, length);
        int checksumOffset = length - Integer.BYTES;
        if (Checksums.computeCrc32c(bytes, 0, checksumOffset) != LittleEndian.getInt(bytes, checksumOffset)) {
            throw new CorruptDataException("checksum mismatch in " + path + " at offset=" + offset);
        }
        return bytes;
    }

    private synchronized MappedFile mapFile() throws IOException {
        MappedFile current = mapping;
        if (current == null) {
            current = disk.mapFile(path);
            MemoryAdvice.adviseRandom(current.memory(), randomOffset);
            mapping = current;
        }
        return current;
    }

    @Override
    public synchronized void close() {
        MappedFile current = mapping;
        mapping = null;
        if (current != null) {
            current.close();
        }
    }
}
