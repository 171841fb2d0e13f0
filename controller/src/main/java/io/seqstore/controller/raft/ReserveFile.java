package io.seqstore.controller.raft;

import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Occupies disk space for the Raft log, so that a controller on a full disk can still commit the deletion of an index. The
 * space is released in small steps, since any other writer can take it. Not thread-safe.
 */
final class ReserveFile {
    private static final Logger LOG = LoggerFactory.getLogger(ReserveFile.class);
    private static final int FIRST_RELEASE_BYTES = 64 << 10;
    private static final int GROWTH_BYTES = 256 << 10;

    /** Growth leaves this much to the small files that a start and a deletion write. */
    private static final long MIN_FREE_BYTES = 1 << 20;

    @FunctionalInterface
    interface RepeatableWrite {
        long writeBytes() throws IOException;
    }

    private final Disk disk;
    private final Path directory;
    private final Path path;
    private final long minBytes;

    /** At most the size of the file. */
    private long knownBytes;

    /** @param minBytes 0 disables the reserve */
    ReserveFile(Disk disk, Path directory, long minBytes) {
        this.disk = disk;
        this.directory = directory;
        this.minBytes = minBytes;
        path = directory.resolve("reserve");
    }

    /** Repeats {@code write} with more and more of the reserve while it fails on a full disk, and returns its result. */
    long runWrite(RepeatableWrite write) throws IOException {
        for (long releaseBytes = FIRST_RELEASE_BYTES; ; releaseBytes *= 2) {
            try {
                return write.writeBytes();
            } catch (IOException failure) {
                if (!releaseIfDiskIsFull(releaseBytes)) {
                    throw failure;
                }
            }
        }
    }

    /** Sizes the file, as far as the disk allows, for further entries and the replacement of a log of {@code logBytes}. */
    void resizeFor(long logBytes) {
        long targetBytes = Math.ceilDiv(minBytes + 2 * logBytes, GROWTH_BYTES) * GROWTH_BYTES;
        if (minBytes == 0 || (knownBytes >= targetBytes && knownBytes <= 2 * targetBytes)) {
            return;
        }
        try (DiskFile file = disk.openForWrite(path)) {
            knownBytes = file.getSize();
            if (knownBytes > 2 * targetBytes) {
                knownBytes = targetBytes;
                file.truncate(targetBytes);
            }
            long endBytes =
                    knownBytes + Math.min(targetBytes - knownBytes, disk.getUsableBytes(directory) - MIN_FREE_BYTES);
            // A file system can compress or deduplicate any other content.
            var random = new SplittableRandom();
            while (knownBytes < endBytes) {
                byte[] content = new byte[(int) Math.min(GROWTH_BYTES, endBytes - knownBytes)];
                random.nextBytes(content);
                file.write(knownBytes, ByteBuffer.wrap(content));
                knownBytes += content.length;
            }
        } catch (IOException e) {
            LOG.debug("cannot resize [{}]: {}", path, e.toString());
        }
    }

    /** The JDK reports no error number, so the disk counts as full while it has less free space than the reserve. */
    private boolean releaseIfDiskIsFull(long releaseBytes) {
        try {
            if (minBytes == 0 || !disk.exists(path)) {
                return false;
            }
            try (DiskFile file = disk.openForWrite(path)) {
                long sizeBytes = file.getSize();
                if (sizeBytes == 0 || disk.getUsableBytes(directory) >= sizeBytes + releaseBytes) {
                    return false;
                }
                knownBytes = Math.max(0, sizeBytes - releaseBytes);
                file.truncate(knownBytes);
            }
            LOG.warn("the disk is full, so the Raft log uses its reserve: remaining_bytes={}", knownBytes);
            return true;
        } catch (IOException e) {
            LOG.warn("cannot release space of [{}]: {}", path, e.toString());
            return false;
        }
    }
}
