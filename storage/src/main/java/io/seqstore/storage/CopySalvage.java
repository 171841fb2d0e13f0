package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchRepair;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.SourceScanner;
import io.seqstore.replication.log.BatchTail;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunInfo;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.OpenFileCache;
import io.seqstore.storage.segment.HistorySegment;
import io.seqstore.storage.segment.HistorySegmentScanner;
import io.seqstore.storage.wal.RecordRange;
import io.seqstore.storage.wal.WalRecord;
import io.seqstore.storage.wal.WalVisitor;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads every intact operation of a corrupt or detached copy. It changes no file of the copy. */
public final class CopySalvage {
    private final ShardId shardId;
    private final Consumer<HistoryOperation> operationConsumer;
    private final Consumer<byte[]> sourceConsumer;
    private final Consumer<String> damageListener;
    private final SourceReader sourceReader = new SourceReader();
    private final BatchTail unflushedBatches = new BatchTail();
    private final Set<String> logDamageReasons = new HashSet<>();
    private long nextSeqNo;

    private CopySalvage(
            ShardId shardId,
            Consumer<HistoryOperation> operationConsumer,
            Consumer<byte[]> sourceConsumer,
            Consumer<String> damageListener) {
        this.sourceConsumer = sourceConsumer;
        this.shardId = shardId;
        this.operationConsumer = operationConsumer;
        this.damageListener = damageListener;
    }

    /** Returns whether {@link #readOperations} needs the write-ahead log, and so a locked data directory. */
    public static boolean readsLog(Disk disk, Path copyPath) throws IOException {
        return !findLogRange(disk, copyPath).isEmpty();
    }

    /**
     * Passes the operations to {@code operationConsumer} in sequence order, including unacknowledged ones.
     *
     * @param copyPath the absolute directory of the copy, in {@code path.data/copies} or {@code path.data/detached}
     * @param fromSeqNo the first sequence number to pass
     * @param sourceConsumer receives the sources of batches whose metadata is lost
     * @param damageListener receives a description of each repaired or unreadable part
     */
    public static void readOperations(
            Disk disk,
            Path copyPath,
            long fromSeqNo,
            Consumer<HistoryOperation> operationConsumer,
            Consumer<byte[]> sourceConsumer,
            Consumer<String> damageListener)
            throws IOException {
        RecordRange range = findLogRange(disk, copyPath);
        CopySalvage salvage = new CopySalvage(range.shardId(), operationConsumer, sourceConsumer, damageListener);
        salvage.nextSeqNo = fromSeqNo;
        CopyDirectory directory = new CopyDirectory(disk, new OpenFileCache(disk), copyPath);
        long flushedPosition = salvage.readFlushedOperations(directory);
        if (!range.isEmpty()) {
            salvage.readLog(
                    disk,
                    getDataDirectory(copyPath).resolve(NodeStorage.WAL_DIRECTORY),
                    Math.max(flushedPosition, range.startPosition()),
                    range.endPosition());
        }
        salvage.reportTrimmedLogDamage(directory);
        salvage.unflushedBatches.getBatches().forEach(salvage::readBatch);
    }

    public static Path getDataDirectory(Path copyPath) {
        return copyPath.resolve("../..").normalize();
    }

    /** Returns the part of the log in which the records of the copy's shard belong to this copy. */
    private static RecordRange findLogRange(Disk disk, Path copyPath) throws IOException {
        Path detachedRoot = getDataDirectory(copyPath).resolve(NodeStorage.DETACHED_DIRECTORY);
        List<DetachedCopies.Entry> detachedEntries =
                detachedRoot.equals(copyPath.getParent()) ? DetachedCopies.readEntries(disk, detachedRoot) : List.of();
        for (DetachedCopies.Entry entry : detachedEntries) {
            if (copyPath.equals(detachedRoot.resolve(entry.getDirectoryName()))) {
                return entry.unflushedRange();
            }
        }
        ShardId shardId = CopyDirectories.parseName(copyPath.getFileName().toString());
        if (shardId == null
                || !detachedRoot.resolveSibling(NodeStorage.COPIES_DIRECTORY).equals(copyPath.getParent())) {
            throw new IllegalArgumentException(
                    copyPath + " is not the directory of a copy in path.data/copies or path.data/detached");
        }
        return new RecordRange(shardId, 0, Long.MAX_VALUE);
    }

    /** Returns the log position of the manifest, or 0 if that is unreadable. */
    private long readFlushedOperations(CopyDirectory directory) throws IOException {
        Manifest manifest = null;
        try {
            manifest = Manifest.readFile(directory);
            manifest.tailBatches().forEach(unflushedBatches::addBatch);
            if (nextSeqNo > 0 && nextSeqNo <= manifest.files().unreplayableSeqNo()) {
                damageListener.accept("deletes from seqNo=" + nextSeqNo + " to seqNo="
                        + manifest.files().unreplayableSeqNo()
                        + " may have been compacted, so an older copy keeps their documents");
            }
        } catch (IOException | CorruptDataException e) {
            damageListener.accept("cannot read the manifest, so all segment files are read: " + e.getMessage());
        }
        if (manifest == null) {
            for (HistorySegmentScanner scanner : HistorySegmentScanner.listAllFiles(directory)) {
                scanner.scanBatches(
                        nextSeqNo,
                        this::acceptUnverifiedIds,
                        (_, _, _) -> false,
                        this::readBatch,
                        sourceConsumer,
                        damageListener);
            }
            return 0;
        }
        List<IdRunInfo> runInfos =
                manifest.files().runs().stream().map(IdRun::getInfo).toList();
        var verifier = new BatchIdVerifier(directory, runInfos, manifest.files().unreplayableSeqNo());
        var rebuilder = new BatchMetadataRebuilder(directory, runInfos);
        for (HistorySegment segment : manifest.files().segments()) {
            HistorySegmentScanner.of(directory, segment.getInfo())
                    .scanBatches(
                            nextSeqNo,
                            batch -> verifyIds(verifier, batch),
                            rebuilder::rebuildMetadata,
                            this::readBatch,
                            sourceConsumer,
                            damageListener);
        }
        return manifest.walPosition();
    }

    private boolean verifyIds(BatchIdVerifier verifier, Batch repaired) {
        try {
            if (!verifier.matchesIdIndex(repaired)) {
                return false;
            }
            if (IntStream.range(0, repaired.getOperationCount())
                    .anyMatch(index -> repaired.getRouting(index) != null)) {
                reportUnverifiedKeys("routing values", repaired);
            }
            return true;
        } catch (IOException | CorruptDataException | InternalError e) { // A mapped read fails with InternalError.
            return acceptUnverifiedIds(repaired);
        }
    }

    private boolean acceptUnverifiedIds(Batch repaired) {
        reportUnverifiedKeys("ids", repaired);
        return true;
    }

    /** Only the structure of the metadata confirms the repair of keys that no other file holds. */
    private void reportUnverifiedKeys(String keyKind, Batch repaired) {
        damageListener.accept("review the " + keyKind + " from _seq_no=" + repaired.getFirstSeqNo() + " to _seq_no="
                + repaired.getLastSeqNo() + ": no other file confirms their repair");
    }

    private void readLog(Disk disk, Path path, long flushedPosition, long lastPosition) {
        WalVisitor visitor = new WalVisitor() {
            private long allocatedPosition = -1;

            @Override
            public void onRecord(WalRecord record, long endPosition) {
                if (!isUnflushedRecord(record, endPosition)) {
                    return;
                }
                if (record.type() != BaseRecord.TYPE) {
                    LoggedState.replayOperations(record, unflushedBatches);
                } else if (BaseRecord.readManifestPosition(record) == 0) {
                    allocatedPosition = endPosition;
                } else if (BaseRecord.readManifestPosition(record) == allocatedPosition) {
                    // A creation or a file copy has completed, so the earlier records belong to replaced content.
                    unflushedBatches.removeRange(0, Long.MAX_VALUE);
                    allocatedPosition = -1;
                }
            }

            @Override
            public void onDamagedRecord(WalRecord record, long endPosition, String reason) {
                if (isUnflushedRecord(record, endPosition)
                        && record.type() == LoggedState.BATCH_RECORD
                        && readDamagedBatch(record, reason)) {
                    logDamageReasons.add(reason);
                } else {
                    onCorruption(record.shardId(), endPosition, reason);
                }
            }

            private boolean isUnflushedRecord(WalRecord record, long endPosition) {
                return endPosition > flushedPosition
                        && endPosition <= lastPosition
                        && record.shardId().equals(shardId);
            }

            @Override
            public void onCorruption(@Nullable ShardId damagedShardId, long endPosition, String reason) {
                if (endPosition > flushedPosition && (damagedShardId == null || damagedShardId.equals(shardId))) {
                    logDamageReasons.add(reason);
                    damageListener.accept(reason);
                }
            }
        };
        try {
            WriteAheadLog.replayExistingLog(disk, path, visitor);
        } catch (IOException | CorruptDataException e) {
            damageListener.accept("cannot read the write-ahead log: " + e);
        }
    }

    private void readBatch(Batch batch) {
        for (int index = batch.findCeilingIndex(nextSeqNo); index < batch.getOperationCount(); index++) {
            try {
                operationConsumer.accept(AbstractHistory.extractOperation(batch, index, sourceReader));
            } catch (CorruptDataException e) {
                reportLostOperation(batch, index, e);
            }
            nextSeqNo = batch.getSeqNo(index) + 1;
        }
    }

    /** Returns whether the batch's metadata is usable. */
    private boolean readDamagedBatch(WalRecord record, String reason) {
        byte[] content = Arrays.copyOfRange(record.buffer(), record.offset(), record.offset() + record.length());
        Runnable reportRepair = () -> damageListener.accept("repaired one byte: " + reason);
        if (BatchRepair.decodeBatch(content, 0) == null
                && BatchRepair.repairMetadata(content, 0, content.length, this::acceptUnverifiedIds) >= 0) {
            reportRepair.run();
        }
        Batch batch = BatchRepair.decodeBatch(content, 0);
        if (batch == null) {
            SourceScanner.scanSources(content, 0, content.length, sourceConsumer);
            return false;
        }
        BatchRepair.repairBlocks(batch, content, 0, _ -> reportRepair.run());
        addIntactOperations(batch);
        return true;
    }

    /** Adds each as a batch of its own, so that a later void cuts no damaged block. */
    private void addIntactOperations(Batch batch) {
        for (int index = batch.findCeilingIndex(nextSeqNo); index < batch.getOperationCount(); index++) {
            try {
                BatchBuilder builder = new BatchBuilder(batch.getTerm(), batch.getMappingVersion());
                builder.copyOperation(batch, index, sourceReader);
                unflushedBatches.addBatch(builder.build());
            } catch (CorruptDataException e) {
                reportLostOperation(batch, index, e);
            }
        }
    }

    private void reportLostOperation(Batch batch, int index, CorruptDataException cause) {
        damageListener.accept(
                "lost _id=" + batch.getId(index) + ", _seq_no=" + batch.getSeqNo(index) + ": " + cause.getReason());
    }

    /** A node trims its log past a missing part, after which only the copy's marker records the loss. */
    private void reportTrimmedLogDamage(CopyDirectory directory) {
        try {
            String reason = CopyDirectories.readCorruptionReason(directory);
            if ((reason.contains(".wal ") || reason.contains("write-ahead log") || reason.contains("wal/control"))
                    && !logDamageReasons.contains(reason)) {
                damageListener.accept("unflushed operations may be lost: " + reason);
            }
        } catch (IOException e) {
            damageListener.accept("cannot read why the copy is corrupt: " + e);
        }
    }
}
