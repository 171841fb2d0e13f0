package io.seqstore.storage;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.UnsupportedFormatException;
import io.seqstore.storage.wal.RecordRange;
import io.seqstore.storage.wal.WalRecord;
import io.seqstore.storage.wal.WalVisitor;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the copies of a node from their manifests and applies the log records that follow them. */
final class StorageRecovery implements WalVisitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageRecovery.class);

    private final Map<ShardId, StoredCopy> copies = new TreeMap<>();
    private final Map<ShardId, Long> manifestPositions = new TreeMap<>();
    private final Map<ShardId, RecordRange> recordRanges = new TreeMap<>();
    private final StorageContext context;
    private final CopyDirectories directories;
    private final List<ShardId> shardIds;

    private interface CopyAction {
        void applyTo(StoredCopy copy) throws IOException;
    }

    private StorageRecovery(StorageContext context, CopyDirectories directories) throws IOException {
        this.directories = directories;
        shardIds = directories.listShards();
        this.context = context;
    }

    /** Opens the log. If its control file is damaged, any copy may have lost records, so all are marked as corrupt. */
    static WriteAheadLog openLog(Disk disk, Path path, StorageConfig config, CopyDirectories directories)
            throws IOException {
        try {
            return new WriteAheadLog(disk, path, config.getWalFileBytes(), config.walSalt());
        } catch (CorruptDataException | NoSuchFileException e) {
            for (ShardId shardId : directories.listShards()) {
                CopyDirectories.markCorrupt(directories.resolveDirectory(shardId), e.toString());
            }
            WriteAheadLog.rebuildControlFile(disk, path, config.getWalFileBytes(), config.walSalt());
            return new WriteAheadLog(disk, path, config.getWalFileBytes(), config.walSalt());
        }
    }

    /** Returns the intact copies. Corrupt ones are durably marked, and those with an I/O error stay as they are. */
    static Map<ShardId, StoredCopy> recoverCopies(StorageContext context, CopyDirectories directories)
            throws IOException {
        StorageRecovery recovery = new StorageRecovery(context, directories);
        for (ShardId shardId : recovery.shardIds) {
            recovery.openCopy(shardId);
        }
        context.wal.recover(
                recovery, recovery.manifestPositions.values().stream().reduce(0L, Math::max));
        recovery.copies.values().forEach(StoredCopy::retainStagedFiles);
        for (ShardId shardId : directories.listShards()) {
            RecordRange range = recovery.recordRanges.get(shardId);
            if (range != null && !recovery.copies.containsKey(shardId)) {
                long endPosition = Math.min(range.endPosition(), context.wal.getDurablePosition());
                context.unrecoveredRanges.put(shardId, new RecordRange(shardId, range.startPosition(), endPosition));
            }
        }
        return recovery.copies;
    }

    private void openCopy(ShardId shardId) throws IOException {
        CopyDirectory directory = directories.resolveDirectory(shardId);
        long position = context.wal.getFlushedPosition(shardId);
        try {
            Manifest manifest = directories.recoverDirectory(directory, position);
            if (manifest == null) {
                return;
            }
            if (directories.getUsableBytes() < 2 * context.config.walBytes()) {
                directories.truncateLastSegment(directory, manifest.files());
            }
            copies.put(shardId, new StoredCopy(shardId, directory, context, manifest));
            position = manifest.walPosition();
        } catch (UnsupportedFormatException e) {
            throw e;
        } catch (IOException e) {
            LOGGER.error("cannot open {}; its files stay, and the next start tries again", directory.path(), e);
            context.unreadableShards.add(shardId);
        }
        manifestPositions.put(shardId, position);
        context.wal.recordFlush(shardId, position);
    }

    @Override
    public void onRecord(WalRecord record, long endPosition) throws IOException {
        if (record.type() == BaseRecord.TYPE) {
            checkBasePosition(record.shardId(), BaseRecord.readManifestPosition(record));
            return;
        }
        applyIfUnflushed(record.shardId(), endPosition, copy -> {
            copy.log.replayRecord(record, endPosition);
            long unwrittenBytes = copy.stableHistory.getUnwrittenHeapBytes();
            // A node must start with a full disk, so what does not fit stays in the heap.
            if (unwrittenBytes >= context.config.segmentWriteBytes()
                    && directories.getUsableBytes() > 2 * unwrittenBytes) {
                copy.writer.writeBatches();
            }
        });
    }

    @Override
    public void onCorruption(@Nullable ShardId shardId, long endPosition, String reason) throws IOException {
        for (ShardId affectedShardId : shardId == null ? shardIds : List.of(shardId)) {
            if (context.unreadableShards.contains(affectedShardId)
                    && endPosition > requireNonNull(manifestPositions.get(affectedShardId))) {
                // The next start may no longer see the damage.
                CopyDirectories.markCorrupt(directories.resolveDirectory(affectedShardId), reason);
                context.unreadableShards.remove(affectedShardId);
            }
            applyIfUnflushed(affectedShardId, endPosition, copy -> {
                throw new CorruptDataException(reason);
            });
        }
    }

    @Override
    public List<RecordRange> listRetainedRanges() {
        return List.copyOf(recordRanges.values());
    }

    private void checkBasePosition(ShardId shardId, long basePosition) throws IOException {
        if (basePosition > 0) {
            // The shard's directory may be absent now, and be restored after the record is trimmed.
            context.wal.recordFlush(shardId, basePosition);
        }
        applyIfManifestPrecedes(shardId, basePosition, copy -> {
            throw new CorruptDataException(copy.getDirectory()
                    + " is older than the write-ahead log: its manifest has walPosition="
                    + manifestPositions.get(shardId) + ", expected at least " + basePosition);
        });
    }

    private void applyIfUnflushed(ShardId shardId, long endPosition, CopyAction action) throws IOException {
        recordRanges.merge(
                shardId,
                new RecordRange(shardId, endPosition - 1, endPosition),
                (earlier, later) -> new RecordRange(shardId, earlier.startPosition(), endPosition));
        applyIfManifestPrecedes(shardId, endPosition, action);
    }

    private void applyIfManifestPrecedes(ShardId shardId, long position, CopyAction action) throws IOException {
        StoredCopy copy = copies.get(shardId);
        if (copy == null || position <= requireNonNull(manifestPositions.get(shardId))) {
            return;
        }
        try {
            copy.guard.runMutation(() -> action.applyTo(copy));
        } catch (StoreException e) {
            if (copy.guard.hasIoFailure()) {
                context.unreadableShards.add(shardId);
            } else if (!copy.guard.isMarkedCorrupt()) {
                throw new IOException("cannot recover " + copy.getDirectory() + ": " + e.getReason(), e);
            }
            copies.remove(shardId);
            copy.close();
        }
    }
}
