package io.seqstore.storage;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.RequestId;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.FileCopyInstaller;
import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.OperationCache;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.idindex.IdKey;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The storage of one shard copy. Beyond the {@link CopyStore} port, its methods are thread-safe. */
public final class StoredCopy implements CopyStore {
    private final CopyDirectory directory;
    private final History historyReader;
    private final StorageContext context;
    private final AtomicInteger installerCount = new AtomicInteger();
    private final OperationCache operationCache;
    final CopyGuard guard;
    final StableHistory stableHistory;
    final LoggedState log;
    final CopyWriter writer;
    final CopySealer sealer;
    final CopyCompactor compactor;

    /** A checkpoint beyond this one was reached by replay, so the files of an unfinished file copy are obsolete. */
    private long stagingCheckpoint = Long.MAX_VALUE;

    StoredCopy(ShardId shardId, CopyDirectory directory, StorageContext context, Manifest manifest) {
        this.directory = directory;
        this.context = context;
        operationCache = context.operationCache;
        guard = new CopyGuard(shardId, directory, context);
        stableHistory = new StableHistory(
                manifest.files(),
                manifest.liveDocumentCount(),
                manifest.received(),
                context.heapBytes,
                context.metadataCache);
        log = new LoggedState(shardId, context.wal, stableHistory, guard.getReclaimer(), manifest);
        writer = new CopyWriter(directory, context, guard, log, stableHistory, manifest);
        sealer = new CopySealer(directory, context, guard, log, stableHistory, writer);
        compactor = new CopyCompactor(directory, context, guard, log, stableHistory, writer, sealer);
        historyReader = new HistoryReader(this, writer.getRetention(), () -> false);
    }

    /** Returns the present history, whose reads fail once a file copy has replaced it. */
    public History getHistory() {
        ContentRetention retention = writer.getRetention();
        return new HistoryReader(this, retention, () -> !writer.getRetention().equals(retention));
    }

    /**
     * Returns a reader of the id of the present {@link #getHistory}. The forced promotion of this copy raises it, because the new history
     * contains the stable operations. A file copy does not change it.
     */
    public LongSupplier createHistoryIdReader() {
        ContentRetention retention = writer.getRetention();
        return () -> {
            long historyId = log.getState().historyId();
            long replacedHistoryId = retention.replacedHistoryId;
            return replacedHistoryId == 0 ? historyId : replacedHistoryId;
        };
    }

    /** Returns the directory of the copy. Subdirectories whose names start with a letter are left to the caller, and deleted with the copy. */
    public Path getDirectory() {
        return directory.path();
    }

    public HistoryStatistics getStatistics() {
        FileSet files = stableHistory.getFiles();
        long sizeBytes = stableHistory.getSizeBytes();
        long liveCount = stableHistory.getLiveDocumentCount();
        long obsoleteCount = stableHistory.getObsoleteOperationCount();
        long retainedBytes =
                Math.max(obsoleteCount == 0 ? 0 : Math.min(sizeBytes, compactor.getMeasuredObsoleteBytes()), (long)
                        ((double) sizeBytes * obsoleteCount / Math.max(1, liveCount + obsoleteCount)));
        return new HistoryStatistics(
                sizeBytes,
                retainedBytes,
                liveCount,
                obsoleteCount,
                files.segments().size(),
                files.runs().size(),
                stableHistory.getAddedIndexCount(),
                stableHistory.getAddedDeleteCount(),
                stableHistory.getReceivedCounts());
    }

    /** Blocks until the copy's files hold everything appended so far. */
    public void flush() {
        writer.flush();
    }

    /** Lets the sealing threads treat the copy as idle until its next write. */
    public void markIdle() {
        sealer.markIdle();
    }

    /** Returns whether a sealing step is running or due. */
    public boolean isSealing() {
        return sealer.isSealing();
    }

    /** Flushes, and blocks until everything that the retention floor and the leases allow is dropped, and the rest is sealed. */
    public void compact() throws IOException {
        compactor.compact(FaultPoints.getWallClockMillis());
        sealer.sealAll();
    }

    /**
     * Verifies every checksum in the copy's data files. Corruption fails the copy and is thrown.
     *
     * @param progressListener receives the byte count of each read, and may block to limit the rate
     */
    public void scrubFiles(LongConsumer progressListener) {
        // Each file is pinned separately, so that a slow scrub does not delay the deletion of replaced files.
        for (DataFile listedFile : stableHistory.getFiles().getFiles()) {
            var _ = guard.callGuarded(() -> {
                for (DataFile file : stableHistory.getFiles().getFiles()) {
                    if (file.getFileNumber() == listedFile.getFileNumber()) {
                        file.verifyContent(progressListener);
                    }
                }
                return true;
            });
        }
        var _ = guard.callGuarded(() -> Manifest.readFile(directory));
        DerivedData derivedData = compactor.getDerivedData();
        if (derivedData != null) {
            derivedData.scrubFiles(progressListener);
        }
    }

    @Override
    public CopyState getState() {
        return log.getState();
    }

    @Override
    public List<Batch> getTailBatches() {
        return log.getTailBatches();
    }

    @Override
    public long appendBatch(Batch batch) {
        guard.checkUsable();
        // A batch can arrive before this node has recorded the level at which its coordinator encoded it.
        boolean isPermitted = !batch.hasColumnFormat() || context.canWriteColumnFormat();
        return log.appendBatch(isPermitted ? batch : BatchBuilder.convertToRows(batch));
    }

    @Override
    public long appendVoid(long fromSeqNo, long toSeqNo) {
        guard.checkUsable();
        return log.appendVoid(fromSeqNo, toSeqNo);
    }

    @Override
    public long appendState(long term, long reconciledTerm, long historyId, long retentionFloor) {
        guard.checkUsable();
        return log.appendState(term, reconciledTerm, historyId, retentionFloor);
    }

    @Override
    public void advanceGlobalCheckpoint(long globalCheckpoint) {
        guard.runMutation(() -> log.advanceGlobalCheckpoint(globalCheckpoint), /* pinsFiles= */ false);
    }

    @Override
    public @Nullable DocumentVersion findVersion(String id) {
        return guard.callGuarded(() -> Optional.ofNullable(stableHistory.findVersion(id)))
                .orElse(null);
    }

    @Override
    public void expireTombstones(long seqNo) {
        compactor.expireTombstones(seqNo);
    }

    /** As {@link #findOperation}, but returns null instead of reading a file or decompressing a block. */
    public @Nullable StoredOperation findCachedOperation(long seqNo) {
        return operationCache.findCachedOperation(stableHistory, log.getState().historyId(), seqNo);
    }

    /** Thread-safe. */
    @Override
    public @Nullable StoredOperation findOperation(long seqNo) {
        return guard.callGuarded(() -> Optional.ofNullable(operationCache.findOperation(
                        stableHistory, log.getState().historyId(), seqNo)))
                .orElse(null);
    }

    @Override
    public long findRequest(RequestId requestId) {
        if (requestId.getTimestampMillis() > stableHistory.getNewestRequestMillis()) {
            guard.checkUsable();
            return Operation.NO_SEQ_NO;
        }
        return guard.callGuarded(() -> Optional.ofNullable(stableHistory.findValue(IdKey.ofRequest(requestId))))
                .map(DocumentVersion::seqNo)
                .orElse(Operation.NO_SEQ_NO);
    }

    @Override
    public long getLocallyForgottenRequestMillis() {
        return writer.getForgottenRequestMillis();
    }

    @Override
    public long getForgottenRequestMillis() {
        return stableHistory.getFiles().forgottenRequestMillis();
    }

    @Override
    public long getUnreplayableSeqNo() {
        return historyReader.getUnreplayableSeqNo();
    }

    @Override
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes) {
        return readBatches(fromSeqNo, toSeqNo, maxBytes, maxBytes);
    }

    @Override
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes, int maxBatchBytes) {
        return guard.callGuarded(() -> stableHistory.readSlices(fromSeqNo, toSeqNo, maxBytes, maxBatchBytes));
    }

    @Override
    public FileCopyStream openFileCopy() {
        return new FileCopySource(directory, guard, writer, context.featureLevel);
    }

    @Override
    public FileCopyInstaller beginInstall(byte[] descriptor) throws IOException {
        guard.checkUsable();
        int featureLevel =
                FileCopyDescriptor.decodeDescriptor(descriptor, directory).featureLevel();
        if (featureLevel >= Release.FEATURE_LEVEL_0_4_0 && !context.hasFeatureLevel(featureLevel)) {
            throw new IOException(
                    "the files have featureLevel=" + featureLevel + ", which this node has not yet recorded");
        }
        synchronized (this) {
            retainStagedFiles();
            installerCount.incrementAndGet();
        }
        try {
            return new FileCopyTarget(
                    directory,
                    guard,
                    writer,
                    compactor,
                    () -> stableHistory.getSizeBytes()
                            + context.detachedCopies.getSizeBytes(context.releasableCopyFilter),
                    () -> context.floodStageFreeBytes,
                    context.diskReservations.createReservation(),
                    installerCount::decrementAndGet,
                    descriptor);
        } catch (IOException | RuntimeException e) {
            installerCount.decrementAndGet();
            throw e;
        }
    }

    /** Keeps the files of an unfinished file copy until the checkpoint advances. */
    synchronized void retainStagedFiles() {
        stagingCheckpoint = log.getGlobalCheckpoint();
    }

    /** No primary resumes a file copy onto a disk at the flood stage, so its files would keep the disk there. */
    synchronized void deleteObsoleteStagedFiles(boolean isAtFloodStage) {
        boolean isInterrupted = stagingCheckpoint != Long.MAX_VALUE && installerCount.get() == 0;
        if (log.getGlobalCheckpoint() > stagingCheckpoint || (isAtFloodStage && isInterrupted)) {
            stagingCheckpoint = Long.MAX_VALUE;
            guard.runMutation(() -> FileCopyTarget.deleteStagedFiles(directory, Set.of()));
        }
    }

    /** Waits for running file operations, without flushing. */
    void close() throws IOException {
        guard.markClosed();
        compactor.runExclusively(writer::close);
    }
}
