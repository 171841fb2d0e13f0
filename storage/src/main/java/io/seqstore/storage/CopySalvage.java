package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.log.BatchTail;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.segment.SegmentScanner;
import io.seqstore.storage.wal.WalRecord;
import io.seqstore.storage.wal.WalVisitor;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every intact operation of a corrupt copy on a stopped node. It trusts only checksums, and changes no file of the copy. */
public final class CopySalvage {
    private final ShardId shardId;
    private final Consumer<StoredOperation> operationConsumer;
    private final Consumer<String> damageListener;
    private final SourceReader sourceReader = new SourceReader();
    private final BatchTail unflushedBatches = new BatchTail();
    private long nextSeqNo;

    private CopySalvage(ShardId shardId, Consumer<StoredOperation> operationConsumer, Consumer<String> damageListener) {
        this.shardId = shardId;
        this.operationConsumer = operationConsumer;
        this.damageListener = damageListener;
    }

    /**
     * Passes the operations to {@code operationConsumer} in sequence order, including unacknowledged ones.
     *
     * @param dataDirectory the locked directory of the node
     * @param copyName the name of the copy's directory
     * @param damageListener receives a description of each unreadable part
     */
    public static void readOperations(
            Disk disk,
            Path dataDirectory,
            String copyName,
            Consumer<StoredOperation> operationConsumer,
            Consumer<String> damageListener)
            throws IOException {
        CopyDirectories directories = new CopyDirectories(disk, dataDirectory.resolve(NodeStorage.COPIES_DIRECTORY));
        ShardId shardId = directories.listShards().stream()
                .filter(candidate ->
                        directories.resolveDirectory(candidate).path().endsWith(copyName))
                .findFirst()
                .orElseThrow(() -> new IOException(dataDirectory + " has no copy named [" + copyName + "]"));
        CopySalvage salvage = new CopySalvage(shardId, operationConsumer, damageListener);
        long flushedPosition = salvage.readFlushedOperations(directories.resolveDirectory(shardId));
        salvage.readLog(disk, dataDirectory.resolve(NodeStorage.WAL_DIRECTORY), flushedPosition);
        salvage.unflushedBatches.getBatches().forEach(salvage::readBatch);
    }

    /** Returns the log position of the manifest, or 0 if that is unreadable. */
    private long readFlushedOperations(CopyDirectory directory) throws IOException {
        Manifest manifest = null;
        try {
            manifest = Manifest.readFile(directory);
            manifest.tailBatches().forEach(unflushedBatches::addBatch);
        } catch (IOException | CorruptDataException e) {
            damageListener.accept("cannot read the manifest, so all segment files are read: " + e.getMessage());
        }
        List<SegmentScanner> scanners = manifest == null
                ? SegmentScanner.listAllFiles(directory)
                : manifest.files().segments().stream()
                        .map(segment -> SegmentScanner.of(directory, segment.getInfo()))
                        .toList();
        scanners.forEach(scanner -> scanner.scanBatches(this::readBatch, damageListener));
        return manifest == null ? 0 : manifest.walPosition();
    }

    private void readLog(Disk disk, Path path, long flushedPosition) {
        WalVisitor visitor = new WalVisitor() {
            @Override
            public void onRecord(WalRecord record, long endPosition) {
                if (endPosition > flushedPosition && record.shardId().equals(shardId)) {
                    LoggedState.replayOperations(record, unflushedBatches);
                }
            }

            @Override
            public void onCorruption(@Nullable ShardId damagedShardId, long endPosition, String reason) {
                if (endPosition > flushedPosition && (damagedShardId == null || damagedShardId.equals(shardId))) {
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
                operationConsumer.accept(HistoryReader.extractOperation(batch, index, sourceReader));
            } catch (CorruptDataException e) {
                damageListener.accept(
                        "lost _id=" + batch.getId(index) + ", _seq_no=" + batch.getSeqNo(index) + ": " + e.getReason());
            }
            nextSeqNo = batch.getSeqNo(index) + 1;
        }
    }
}
