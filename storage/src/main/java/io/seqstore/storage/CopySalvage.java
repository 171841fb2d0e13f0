package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Operation;
import io.seqstore.replication.log.BatchTail;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.OpenFileCache;
import io.seqstore.storage.segment.SegmentScanner;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import io.seqstore.storage.wal.RecordRange;
import io.seqstore.storage.wal.WalRecord;
import io.seqstore.storage.wal.WalVisitor;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every intact operation of a corrupt or detached copy. It trusts only checksums, and changes no file of the copy. */
public final class CopySalvage {
    private final ShardId shardId;
    private final Consumer<StoredOperation> operationConsumer;
    private final Consumer<String> damageListener;
    private final Decoder decoder = new Decoder.Pool(0).acquireDecoder();
    private final BatchTail unflushedBatches = new BatchTail();
    private long nextSeqNo;

    private CopySalvage(ShardId shardId, Consumer<StoredOperation> operationConsumer, Consumer<String> damageListener) {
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
     * @param damageListener receives a description of each unreadable part
     */
    public static void readOperations(
            Disk disk,
            Path copyPath,
            long fromSeqNo,
            Consumer<StoredOperation> operationConsumer,
            Consumer<String> damageListener)
            throws IOException {
        RecordRange range = findLogRange(disk, copyPath);
        CopySalvage salvage = new CopySalvage(range.shardId(), operationConsumer, damageListener);
        salvage.nextSeqNo = fromSeqNo;
        long flushedPosition =
                salvage.readFlushedOperations(new CopyDirectory(disk, new OpenFileCache(disk), copyPath));
        if (!range.isEmpty()) {
            salvage.readLog(
                    disk,
                    getDataDirectory(copyPath).resolve(NodeStorage.WAL_DIRECTORY),
                    Math.max(flushedPosition, range.startPosition()),
                    range.endPosition());
        }
        salvage.unflushedBatches.getBatches().forEach(batch -> salvage.readEntry(salvage.decoder.openBatch(batch)));
    }

    public static Path getDataDirectory(Path copyPath) {
        return copyPath.resolve("../..").normalize();
    }

    /** Returns the part of the log in which the records of the copy's shard belong to this copy. */
    private static RecordRange findLogRange(Disk disk, Path copyPath) throws IOException {
        Path detachedRoot = getDataDirectory(copyPath).resolve(NodeStorage.DETACHED_DIRECTORY);
        List<DetachedCopies.Entry> detachedEntries = DetachedCopies.readEntries(disk, detachedRoot);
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
        List<SegmentScanner> scanners = manifest == null
                ? SegmentScanner.listAllFiles(directory, decoder)
                : manifest.files().segments().stream()
                        .map(segment -> SegmentScanner.of(directory, segment.getInfo()))
                        .toList();
        scanners.forEach(scanner -> scanner.scanEntries(decoder, this::readEntry, damageListener));
        return manifest == null ? 0 : manifest.walPosition();
    }

    private void readLog(Disk disk, Path path, long flushedPosition, long lastPosition) {
        WalVisitor visitor = new WalVisitor() {
            @Override
            public void onRecord(WalRecord record, long endPosition) {
                if (endPosition > flushedPosition
                        && endPosition <= lastPosition
                        && record.shardId().equals(shardId)) {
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

    private void readEntry(OperationView view) {
        int lostCount = 0;
        String reason = "";
        for (int index = 0; view.getLastSeqNo() >= nextSeqNo && index < view.getOperationCount(); index++) {
            try {
                readOperation(view, index, view.getOperation(index));
            } catch (CorruptDataException e) {
                lostCount++;
                reason = e.getReason();
            }
        }
        if (lostCount > 0) {
            damageListener.accept(
                    "lost " + lostCount + " operations at or before _seq_no=" + view.getLastSeqNo() + ": " + reason);
        }
    }

    private void readOperation(OperationView view, int index, Operation operation) {
        if (operation.seqNo() >= nextSeqNo) {
            try {
                operationConsumer.accept(HistoryReader.extractOperation(view, index));
            } catch (CorruptDataException e) {
                damageListener.accept(
                        "lost _id=" + operation.getId() + ", _seq_no=" + operation.seqNo() + ": " + e.getReason());
            }
            nextSeqNo = operation.seqNo() + 1;
        }
    }
}
