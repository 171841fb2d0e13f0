package io.seqstore.common;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Divides the free space of a data directory. Acknowledged operations that are not in their files yet count as written. As the
 * rest shrinks, cached files are evicted, then writes and merges stop at the flood stage, and last the segments that searches need.
 * Thread-safe. Only the methods that declare {@link IOException} or evict block.
 */
public final class DiskBudget {
    /** The type of the status 429 error of {@link #requireCacheSpace}. Another node may have the space. */
    public static final String NO_CACHE_SPACE_ERROR_TYPE = "insufficient_disk_space_exception";

    private static final long MAX_HYSTERESIS_BYTES = 1L << 30;
    private static final long MAX_STORAGE_RESERVE_BYTES = 64 << 20;

    @FunctionalInterface
    public interface UsableSpace {
        long readBytes() throws IOException;
    }

    /** Files that can be built again. */
    @FunctionalInterface
    public interface CachedFiles {
        /** Deletes the files unless they are in use, and then calls {@link #removeCachedFiles}. */
        void evictIfUnused();
    }

    private final UsableSpace usableSpace;
    private final LongSupplier unwrittenBytes;
    private final long floodStageBytes;
    private final long resumptionBytes;

    /** The oldest first. */
    private final Set<CachedFiles> cachedFiles = new LinkedHashSet<>();

    private final AtomicInteger temporaryFileOwnerCount = new AtomicInteger();
    private final List<BooleanSupplier> temporaryFileChecks = new CopyOnWriteArrayList<>();

    private long sampledFreeBytes = Long.MAX_VALUE;
    private long mergeBytes;
    private boolean atFloodStage;
    private boolean hysteresisActive;

    public DiskBudget(UsableSpace usableSpace, LongSupplier unwrittenBytes, long floodStageBytes, long totalBytes) {
        this.usableSpace = usableSpace;
        this.unwrittenBytes = unwrittenBytes;
        this.floodStageBytes = floodStageBytes;
        // The level must be reachable even if the flood stage takes most of the disk.
        long maxHysteresisBytes = Math.clamp((totalBytes - floodStageBytes) / 10, 0, MAX_HYSTERESIS_BYTES);
        resumptionBytes = floodStageBytes + Math.min(floodStageBytes / 2, maxHysteresisBytes);
    }

    public static DiskBudget createUnlimited() {
        return new DiskBudget(() -> Long.MAX_VALUE, () -> 0, 0, Long.MAX_VALUE);
    }

    /** Updates {@link #isAtFloodStage} and the space for merges, and returns the free bytes. Call it periodically. */
    public long sampleFreeBytes() throws IOException {
        boolean hadTemporaryFiles = hasTemporaryFiles();
        long freeBytes = FaultPoints.limitUsableBytes(reclaimSpace(resumptionBytes));
        boolean mayBeTemporary = hadTemporaryFiles || hasTemporaryFiles();
        synchronized (this) {
            sampledFreeBytes = freeBytes;
            atFloodStage = freeBytes < getMinFreeBytes();
            hysteresisActive = atFloodStage && (hysteresisActive || !mayBeTemporary);
        }
        return freeBytes;
    }

    /** Until {@link #endTemporaryFiles}, a shortage may end by itself, so it does not raise {@link #getMinFreeBytes}. */
    public void beginTemporaryFiles() {
        temporaryFileOwnerCount.incrementAndGet();
    }

    public void endTemporaryFiles() {
        temporaryFileOwnerCount.decrementAndGet();
    }

    /** As {@link #beginTemporaryFiles}, whenever {@code hasTemporaryFiles} holds. */
    public void addTemporaryFileCheck(BooleanSupplier hasTemporaryFiles) {
        temporaryFileChecks.add(hasTemporaryFiles);
    }

    private boolean hasTemporaryFiles() {
        return temporaryFileOwnerCount.get() > 0
                || temporaryFileChecks.stream().anyMatch(BooleanSupplier::getAsBoolean);
    }

    public synchronized boolean isAtFloodStage() {
        return atFloodStage;
    }

    /** Returns the free bytes that writes need. They need more to resume than to continue. */
    public synchronized long getMinFreeBytes() {
        return hysteresisActive ? resumptionBytes : floodStageBytes;
    }

    /** Returns whether optional files of {@code byteCount} bytes stay clear of the flood stage, as of the last sample. */
    public synchronized boolean hasOptionalSpace(long byteCount) {
        return hasMergeSpace(byteCount, false);
    }

    /** An {@code eager} merge releases the mappings that writes need, so it may use all space above the flood stage. */
    public synchronized boolean hasMergeSpace(long byteCount, boolean eager) {
        return byteCount == 0
                || sampledFreeBytes - mergeBytes - byteCount >= (eager ? floodStageBytes : resumptionBytes);
    }

    /** Succeeds if {@link #hasMergeSpace}. The caller must then call {@link #releaseMergeSpace}. */
    public synchronized boolean tryReserveMergeSpace(long byteCount, boolean eager) {
        boolean fits = hasMergeSpace(byteCount, eager);
        mergeBytes += fits ? byteCount : 0;
        return fits;
    }

    public synchronized void releaseMergeSpace(long byteCount) {
        mergeBytes -= byteCount;
    }

    /** Throws if {@code byteCount} more bytes of a search segment would take the space of the log and the flushes. */
    public void requireSegmentSpace(long byteCount) throws IOException {
        long requiredBytes = byteCount + Math.min(floodStageBytes / 4, MAX_STORAGE_RESERVE_BYTES);
        long freeBytes = reclaimSpace(requiredBytes);
        if (freeBytes < requiredBytes) {
            throw new IOException("the disk is too full for a search segment: free_bytes=" + freeBytes + " is below "
                    + requiredBytes + "; delete indices or add nodes");
        }
    }

    /** Throws a status 429 error if {@code byteCount} more bytes of a cached file would not fit above the flood stage. */
    public void requireCacheSpace(long byteCount) throws IOException {
        long requiredBytes = byteCount + floodStageBytes;
        long freeBytes = reclaimSpace(requiredBytes);
        if (freeBytes < requiredBytes) {
            throw new StoreException(
                    429,
                    NO_CACHE_SPACE_ERROR_TYPE,
                    "the disk is too near its flood stage for the files that this search needs:"
                            + " free_bytes=" + freeBytes + " is below " + requiredBytes
                            + "; narrow the search, delete indices or add nodes");
        }
    }

    public synchronized void addCachedFiles(CachedFiles files) {
        cachedFiles.add(files);
    }

    public synchronized void removeCachedFiles(CachedFiles files) {
        cachedFiles.remove(files);
    }

    /** Evicts the oldest unused files while {@code condition} holds. */
    public void evictWhile(BooleanSupplier condition) {
        if (condition.getAsBoolean()) {
            listCachedFiles().stream().takeWhile(_ -> condition.getAsBoolean()).forEach(CachedFiles::evictIfUnused);
        }
    }

    private synchronized List<CachedFiles> listCachedFiles() {
        return List.copyOf(cachedFiles);
    }

    /** Evicts until {@code requiredBytes} are free, and returns the free bytes. */
    private long reclaimSpace(long requiredBytes) throws IOException {
        long freeBytes = readFreeBytes();
        if (freeBytes < requiredBytes) {
            for (CachedFiles files : listCachedFiles()) {
                files.evictIfUnused();
                freeBytes = readFreeBytes();
                if (freeBytes >= requiredBytes) {
                    break;
                }
            }
        }
        return freeBytes;
    }

    private long readFreeBytes() throws IOException {
        return Math.max(0, usableSpace.readBytes() - unwrittenBytes.getAsLong());
    }
}
