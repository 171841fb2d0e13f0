package io.seqstore.storage;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStorage;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.wal.RecordRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log and the shard copies of one node. It has no thread and is deterministic: {@link StorageThreads} or
 * a simulator calls {@link #commitLog} and the maintenance methods. Thread-safe.
 */
public final class NodeStorage implements CopyStorage, Closeable {
    public static final String COPIES_DIRECTORY = "copies";
    public static final String DETACHED_DIRECTORY = "detached";
    static final String WAL_DIRECTORY = "wal";

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeStorage.class);

    final StorageContext context;
    private final CopyDirectories directories;
    private final FlushScheduler flushScheduler;
    private final Map<ShardId, StoredCopy> recoveredCopies;
    private final List<ShardId> unrecoveredShards;
    private final Map<ShardId, StoredCopy> copies;

    /** The shards whose files are being deleted or detached, so that no restart needs to read them. */
    private final Set<ShardId> releasedShards = ConcurrentHashMap.newKeySet();

    /** The {@link #releasedShards} for which an attempt has failed. */
    private final Set<ShardId> undeletableShards = ConcurrentHashMap.newKeySet();

    /** The {@link #releasedShards} whose files are already in a detached directory. */
    private final Set<ShardId> detachedShards = ConcurrentHashMap.newKeySet();

    /** The shards whose directories were found at the start or created since, until they are deleted. */
    private final Set<ShardId> storedShards = ConcurrentHashMap.newKeySet();

    private NodeStorage(StorageContext context, CopyDirectories directories, Map<ShardId, StoredCopy> recoveredCopies)
            throws IOException {
        this.context = context;
        this.directories = directories;
        this.recoveredCopies = Collections.unmodifiableMap(recoveredCopies);
        copies = new ConcurrentSkipListMap<>(recoveredCopies);
        unrecoveredShards = listCorruptCopies();
        storedShards.addAll(copies.keySet());
        storedShards.addAll(unrecoveredShards);
        flushScheduler = new FlushScheduler(context);
    }

    /** Creates or recovers the storage in {@code directory}, which the caller has locked. It appends nothing. */
    public static NodeStorage open(Disk disk, Path directory, StorageConfig config) throws IOException {
        CopyDirectories directories = new CopyDirectories(disk, directory.resolve(COPIES_DIRECTORY));
        StorageContext context = new StorageContext(
                config,
                StorageRecovery.openLog(disk, directory.resolve(WAL_DIRECTORY), config, directories),
                new DetachedCopies(disk, directory.resolve(DETACHED_DIRECTORY)));
        disk.syncDirectory(directory);
        return new NodeStorage(context, directories, StorageRecovery.recoverCopies(context, directories));
    }

    /** Sets the listener that learns, once per copy and on any thread, of corruption or a failed file operation. */
    public void setFailureListener(BiConsumer<ShardId, Exception> failureListener) {
        context.failureListener = failureListener;
    }

    /** Supplies the feature level that the data directory durably records. Until this call it is 0. */
    public void setFeatureLevel(IntSupplier featureLevel) {
        context.featureLevel = featureLevel;
    }

    /** Returns whether the disk formats of {@code level} may be written. */
    public boolean hasFeatureLevel(int level) {
        return context.hasFeatureLevel(level);
    }

    /** Until this call, each copy encodes its own sealed batches. */
    public void setSealedBatchSource(SealedBatchSource source) {
        context.sealedBatchSource = source;
    }

    /** Answers the request of another node's {@link SealedBatchSource}. It may block on the disk. */
    public SealedBatchSource.Offer createOffer(ShardId shardId, SealedBatchSource.Request request) {
        StoredCopy copy = copies.get(shardId);
        return copy == null ? SealedBatchSource.Offer.PENDING : copy.sealer.createOffer(request);
    }

    /** Selects the detached copies that the node deletes at the flood stage. Any thread may call {@code filter}. */
    public void setReleasableCopyFilter(Predicate<DetachedCopy> filter) {
        context.releasableCopyFilter = filter;
    }

    /** Sets the free space that a completed file copy must leave. */
    public void setFloodStageFreeBytes(long freeBytes) {
        context.floodStageFreeBytes = freeBytes;
    }

    @Override
    public Map<ShardId, StoredCopy> getRecoveredCopies() {
        return recoveredCopies;
    }

    @Override
    public List<ShardId> getUnrecoveredShards() {
        return unrecoveredShards;
    }

    @Override
    public boolean isUnreadable(ShardId shardId) {
        StoredCopy copy = copies.get(shardId);
        return copy == null ? context.unreadableShards.contains(shardId) : copy.guard.hasIoFailure();
    }

    /** Returns the shards that have files but no open copy. */
    List<ShardId> listCorruptCopies() throws IOException {
        return directories.listShards().stream()
                .filter(shardId -> !copies.containsKey(shardId))
                .toList();
    }

    @Override
    public StoredCopy createCopy(ShardId shardId, CopyState state) throws IOException {
        deleteCopy(shardId);
        CopyDirectory directory = directories.resolveDirectory(shardId);
        directory.disk().createDirectories(directory.path());
        // A trim that passes the manifest's position must already list the shard. The listed position must be durable:
        // recovery treats a log that ends before it as corrupt.
        context.wal.recordFlush(shardId, getDurablePosition());
        // The position excludes the records of an earlier copy of the same shard.
        long walPosition = BaseRecord.allocatePosition(context.wal, shardId);
        Manifest manifest = new Manifest(state, walPosition, 0, ReceivedCounts.ZERO, FileSet.EMPTY, List.of());
        context.wal.commitThrough(walPosition);
        manifest.writeFile(directory);
        context.wal.recordFlush(shardId, walPosition);
        StoredCopy copy = new StoredCopy(shardId, directory, context, manifest);
        copies.put(shardId, copy);
        storedShards.add(shardId);
        context.wal.commitThrough(copy.log.appendBaseRecord());
        return copy;
    }

    @Override
    public void deleteCopy(ShardId shardId) throws IOException {
        releasedShards.add(shardId);
        StoredCopy copy = copies.get(shardId);
        if (copy != null) {
            copy.close();
        }
        FaultPoints.hit("copy.before_deletion");
        // The copy pins the log until its deletion is durable.
        try {
            directories.deleteDirectory(directories.resolveDirectory(shardId));
        } catch (IOException e) {
            undeletableShards.add(shardId);
            throw e;
        }
        copies.remove(shardId);
        context.wal.removeShard(shardId);
        context.unrecoveredRanges.remove(shardId);
        context.unreadableShards.remove(shardId);
        releasedShards.remove(shardId);
        undeletableShards.remove(shardId);
        detachedShards.remove(shardId);
        storedShards.remove(shardId);
    }

    @Override
    public void detachCopy(ShardId shardId) throws IOException {
        releasedShards.add(shardId);
        try {
            if (!detachedShards.contains(shardId)) {
                keepFiles(shardId);
                detachedShards.add(shardId);
            }
        } catch (IOException e) {
            undeletableShards.add(shardId);
            throw e;
        }
        deleteCopy(shardId);
    }

    private void keepFiles(ShardId shardId) throws IOException {
        StoredCopy copy = copies.get(shardId);
        RecordRange unflushedRange = context.unrecoveredRanges.getOrDefault(shardId, RecordRange.ofEmpty(shardId));
        long historyId = 0;
        if (copy != null) {
            runIsolated(copy::flush);
            copy.close();
            unflushedRange = copy.log.getUnflushedRange();
            historyId = copy.getState().term() == 0 ? 0 : copy.getState().historyId();
        }
        CopyDirectory directory = directories.resolveDirectory(shardId);
        List<String> fileNames = directories.listSalvageableFiles(directory);
        boolean hasContent = !fileNames.isEmpty() || !unflushedRange.isEmpty();
        if (hasContent && (copy == null || copy.getState().maxSeqNo() >= 0)) {
            context.detachedCopies.addCopy(
                    directory, fileNames, historyId, unflushedRange.limitTo(getDurablePosition()));
        }
    }

    @Override
    public List<DetachedCopy> listDetachedCopies() {
        return context.detachedCopies.listCopies();
    }

    @Override
    public void deleteDetachedCopy(DetachedCopy copy) throws IOException {
        context.detachedCopies.deleteCopy(copy);
    }

    /** Writes and syncs everything appended so far, and returns the durable position. A failure is permanent. */
    public long commitLog() throws IOException {
        context.wal.commitThrough(context.wal.getAppendedPosition());
        return getDurablePosition();
    }

    /** Returns the position through which the log is durable. Flushes and {@link #createCopy} can also advance it. */
    public long getDurablePosition() {
        return context.wal.getDurablePosition();
    }

    /** Returns a positive, random id of the log. Positions are comparable only while it stays the same. */
    public long getDiskId() {
        return Integer.toUnsignedLong(context.wal.getSalt()) + 1;
    }

    public long getAppendedPosition() {
        return context.wal.getAppendedPosition();
    }

    /** Returns whether a compaction, sealing or file copy is writing files that replace others. */
    public boolean hasTemporaryFiles() {
        return context.diskReservations.hasReservedBytes();
    }

    /** Returns an estimate of what the log and the flushes still have to write for the operations so far. */
    public long getUnwrittenBytes() {
        return context.heapBytes.get() + Math.max(0, getAppendedPosition() - getDurablePosition());
    }

    /** Returns whether no copy can take a write, not even a new one, until the storage is opened again. */
    public boolean hasLogFailure() {
        return context.threadFailed.get();
    }

    /** Returns whether the log or an intact copy is unusable until the storage is opened again. */
    public boolean hasIoFailure() {
        return context.threadFailed.get()
                || !releasedShards.containsAll(context.unreadableShards)
                || copies.values().stream().anyMatch(copy -> copy.guard.hasIoFailure());
    }

    /** Returns whether the disk syncs a new file, and has the free space to replay the log and then fill it again. */
    public boolean probeDisk() {
        return directories.probeDisk(2 * context.config.walBytes());
    }

    public StorageStatistics getStatistics() {
        long firstPosition = context.wal.getFirstPosition();
        long durablePosition = getDurablePosition();
        List<DetachedCopy> detachedCopies = listDetachedCopies();
        return new StorageStatistics(
                durablePosition - firstPosition,
                getAppendedPosition() - durablePosition,
                context.wal.getSyncCount(),
                context.wal.getSyncNanos(),
                context.heapBytes.get(),
                context.flushCount.sum(),
                context.compactionCount.sum(),
                context.encodedOperationCount.sum(),
                context.adoptedOperationCount.sum(),
                context.scrubbedBytes.sum(),
                detachedCopies.size(),
                context.detachedCopies.getSizeBytes(_ -> true));
    }

    /** Runs every sealing, flush, merge and compaction that is due. It throws only for a failure of the log. */
    public void runMaintenance(long nowMillis) throws IOException {
        runSealing(() -> nowMillis);
        runFlushes(nowMillis);
        runMerges();
        runCompactions(nowMillis);
    }

    /**
     * Flushes every copy, and deletes each log file that holds an earlier record, unless a failed or detached copy needs it.
     * Appends may continue meanwhile.
     */
    public void flushAll() throws IOException {
        commitLog();
        context.wal.stopRecyclingDurableFiles();
        context.wal.sealFile();
        context.detachedCopies.forgetDeletedDirectories();
        forEachCopy(StoredCopy::flush);
        trimLog();
        context.wal.deleteSpareFiles();
    }

    /** Returns the shards that have files, except those whose release has failed, which {@link #eraseLog} reports. */
    public List<ShardId> listStoredShards() {
        return storedShards.stream()
                .filter(shardId -> !undeletableShards.contains(shardId))
                .toList();
    }

    /** As {@link #flushAll}, after which the log holds no earlier record of a usable or deleted copy. */
    public void eraseLog() throws IOException {
        flushAll();
        context.wal.eraseRetainedFiles();
        if (!undeletableShards.isEmpty()) {
            throw new IOException(
                    "the files of the former copies of shards " + undeletableShards + " cannot be deleted");
        }
    }

    void runFlushes(long nowMillis) throws IOException {
        runFlushes(nowMillis, flushes -> flushes.forEach(Runnable::run));
    }

    /** @param runner returns once it has run the flushes, which are of different copies */
    void runFlushes(long nowMillis, Consumer<List<Runnable>> runner) throws IOException {
        while (!context.stopping) {
            releaseFailedCopies();
            // With sealing, batches wait in the heap for as long as the scheduler allows.
            if (!context.canWriteColumnFormat()) {
                forEachCopy(copy -> {
                    if (copy.stableHistory.getUnwrittenHeapBytes() >= context.config.segmentWriteBytes()) {
                        copy.writer.writeBatches();
                    }
                });
            }
            trimLog();
            List<Runnable> flushes = flushScheduler.selectFlushes(listUsableCopies(), nowMillis);
            if (flushes.isEmpty()) {
                return;
            }
            runner.accept(flushes.stream()
                    .<Runnable>map(flush -> () -> runIsolated(flush))
                    .toList());
        }
    }

    /** Gives the copies one step each in turn, until none is due. Several threads may call it at once. */
    void runSealing(LongSupplier clock) {
        AtomicBoolean hasProgressed = new AtomicBoolean(true);
        while (hasProgressed.getAndSet(false) && !context.stopping) {
            forEachCopy(copy -> {
                if (copy.sealer.sealIfDue(clock.getAsLong())) {
                    hasProgressed.set(true);
                }
            });
        }
    }

    void runMerges() {
        forEachCopy(copy -> copy.compactor.mergeRunsIfDue());
    }

    void runCompactions(long nowMillis) {
        if (context.detachedCopies.forgetDeletedDirectories()) {
            eraseReleasedRecords();
        }
        boolean isAtFloodStage = directories.hasLessSpaceThan(context.floodStageFreeBytes);
        forEachCopy(copy -> {
            copy.deleteObsoleteStagedFiles(isAtFloodStage);
            copy.compactor.compactIfDue(nowMillis);
        });
    }

    /** An operator deletes a detached directory to erase it, and another copy may retain the same log files. */
    private void eraseReleasedRecords() {
        try {
            trimLog();
            context.wal.eraseRetainedFiles();
        } catch (IOException e) {
            LOGGER.warn("the log keeps records of a deleted directory until the next _forcemerge: {}", e.toString());
        }
    }

    void forEachCopy(Consumer<StoredCopy> action) {
        listUsableCopies().forEach(copy -> runIsolated(() -> action.accept(copy)));
    }

    private List<StoredCopy> listUsableCopies() {
        return copies.values().stream().filter(copy -> copy.guard.isUsable()).toList();
    }

    private void releaseFailedCopies() throws IOException {
        for (StoredCopy copy : copies.values()) {
            if (!copy.guard.isUsable() && copy.stableHistory.getHeapBytes() > 0) {
                copy.close();
            }
        }
    }

    private static void runIsolated(Runnable action) {
        try {
            action.run();
        } catch (StoreException | CancellationException e) {
            LOGGER.debug("maintenance stopped for a copy that is closed or has reported its failure", e);
        }
    }

    private void trimLog() throws IOException {
        // Read first: a copy that pins the log after the loop has passed it appends beyond this position.
        long position = getDurablePosition();
        List<RecordRange> retainedRanges = new ArrayList<>(context.unrecoveredRanges.values());
        for (StoredCopy copy : copies.values()) {
            if (copy.guard.isUsable()) {
                position = Math.min(position, copy.log.getPinnedPosition());
            } else {
                // It cannot flush, yet a restart or a salvage needs its records: it may be the last in-sync copy.
                retainedRanges.add(copy.log.getUnflushedRange());
            }
        }
        // Read last: a copy is added there before it is removed from the maps above.
        retainedRanges.addAll(context.detachedCopies.listUnflushedRanges());
        context.wal.trimTo(position, retainedRanges);
    }

    /** Flushes, so that the next start replays nothing, and closes all files. */
    @Override
    public void close() throws IOException {
        context.stopping = true;
        try (var _ = context.wal) {
            commitLog();
            flushAll();
        } finally {
            copies.values().forEach(copy -> copy.guard.markClosed());
            for (StoredCopy copy : copies.values()) {
                copy.close();
            }
        }
    }

    /** Request ids expire by the earlier of the local clock and {@code clock}, which a compaction calls at most once. */
    public void setEarliestClock(LongSupplier clock) {
        context.earliestClock = clock;
    }
}
