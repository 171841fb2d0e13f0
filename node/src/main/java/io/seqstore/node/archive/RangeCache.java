package io.seqstore.node.archive;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.FaultPoints;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.io.OpenFileCache;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the bytes of a node's {@link CachedFile}s, by emptying those that were used least recently. Pinned files can exceed the bound.
 * Nothing in the cache outlives the process. Thread-safe.
 */
final class RangeCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeCache.class);
    private static final long DISK_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** @param availableBytes the free space and what the cache holds */
    private record DiskSample(long totalBytes, long availableBytes, long timeNanos) {}

    private record Candidate(CachedFile file, long lastUseNanos) {}

    final OpenFileCache openFiles = new OpenFileCache(new LocalDisk());

    private final Path directory;
    private final FileStore disk;
    private final long configuredBytes;
    private final Set<CachedFile> filledFiles = ConcurrentHashMap.newKeySet();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong nextDirectoryNumber = new AtomicLong();
    private final ReentrantLock evictionLock = new ReentrantLock();
    private volatile DiskSample sample = new DiskSample(0, 0, System.nanoTime() - DISK_CHECK_NANOS);

    /** @param configuredBytes see {@link ArchiveSettings#CACHE_SIZE} */
    RangeCache(Path dataDirectory, long configuredBytes, DiskBudget diskBudget) throws IOException {
        this.configuredBytes = configuredBytes;
        directory = dataDirectory.resolve("archive-cache");
        disk = Files.getFileStore(dataDirectory);
        deleteDirectory(directory);
        // Writes take precedence, and pinned files can be evicted once their searches end.
        diskBudget.addCachedFiles(() -> filledFiles.forEach(CachedFile::evictUnlessPinned));
        diskBudget.addTemporaryFileCheck(() -> usedBytes.get() > 0);
    }

    /** Returns a new directory for the files of one open shard. */
    Path createDirectory() throws IOException {
        return Files.createDirectories(directory.resolve(Long.toString(nextDirectoryNumber.getAndIncrement())));
    }

    static void deleteDirectory(Path path) {
        try {
            IOUtils.rm(path);
        } catch (IOException e) {
            LOGGER.warn("cannot delete {} from the archive cache: {}", path, e.toString());
        }
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    long getLimitBytes() {
        DiskSample current = sampleDisk();
        return configuredBytes >= 0
                ? Math.min(configuredBytes, current.availableBytes / 2)
                : Math.min(current.totalBytes / 10, current.availableBytes / 4);
    }

    /** Returns whether the files that running searches have pinned fill the cache. It reads no disk. */
    boolean isOverfull() {
        DiskSample current = sample;
        return usedBytes.get() > (configuredBytes >= 0 ? configuredBytes : current.totalBytes / 10);
    }

    /** Keeps pinned files from taking the space that writes need. */
    void requireFreeSpace() throws IOException {
        if (usedBytes.get() > sampleDisk().availableBytes * 3 / 4) {
            throw new IOException("the data disk has too little free space for the ranges of the running searches");
        }
    }

    /** The caller holds the monitor of {@code file}. */
    void recordSizeChange(CachedFile file, long changedBytes, boolean isEmpty) {
        usedBytes.addAndGet(changedBytes);
        var _ = isEmpty ? filledFiles.remove(file) : filledFiles.add(file);
    }

    /** Frees a tenth of the limit more than is necessary, so that it sorts the files rarely. */
    void evictIfFull() {
        long limitBytes = getLimitBytes();
        if (usedBytes.get() <= limitBytes) {
            return;
        }
        evictionLock.lock();
        try {
            if (usedBytes.get() > limitBytes) {
                filledFiles.stream()
                        .map(file -> new Candidate(file, file.getLastUseNanos()))
                        .sorted(Comparator.comparingLong(Candidate::lastUseNanos))
                        .takeWhile(_ -> usedBytes.get() > limitBytes - limitBytes / 10)
                        .forEachOrdered(candidate -> candidate.file.evictUnlessPinned());
            }
        } finally {
            evictionLock.unlock();
        }
    }

    private DiskSample sampleDisk() {
        DiskSample current = sample;
        if (System.nanoTime() - current.timeNanos >= DISK_CHECK_NANOS) {
            try {
                current = new DiskSample(
                        disk.getTotalSpace(),
                        FaultPoints.limitUsableBytes(disk.getUsableSpace()) + usedBytes.get(),
                        System.nanoTime());
                sample = current;
            } catch (IOException e) {
                LOGGER.debug("cannot read the free space of {}", directory, e);
            }
        }
        return current;
    }
}
