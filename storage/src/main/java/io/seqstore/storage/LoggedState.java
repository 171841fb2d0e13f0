package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.log.BatchTail;
import io.seqstore.replication.log.PredecessorRepair;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.range.TermRanges;
import io.seqstore.storage.history.FileReclaimer;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.idindex.IdTable;
import io.seqstore.storage.wal.RecordRange;
import io.seqstore.storage.wal.WalRecord;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy's scalar state and its tail above the global checkpoint, with the log records that change them. The monitor
 * makes each change atomic with its record, so that {@link #beginFlush} sees the state at an exact log position.
 */
final class LoggedState {
    static final long NO_POSITION = Long.MAX_VALUE;

    static final int BATCH_RECORD = 1;
    private static final int VOID_RECORD = 2;
    private static final int STATE_RECORD = 3; // BaseRecord.TYPE is 4.

    /** What a flush must persist. */
    record FlushPoint(
            CopyState state,
            long walPosition,
            long liveDocumentCount,
            ReceivedCounts received,
            List<Batch> tailBatches,
            IdTable idTable) {}

    private final ShardId shardId;
    private final WriteAheadLog wal;
    private final StableHistory history;
    private final FileReclaimer reclaimer;
    private final long copyId;
    private final long creationIncarnation;
    private BatchTail tail;
    private PredecessorRepair repair;
    private TermRanges.Builder termRanges;
    private long historyId;
    private long term;
    private long reconciledTerm;
    private long maxSeqNo;
    private long lastRecordEndPosition;

    /** The position of the loaded manifest, until a {@link BaseRecord} names it. */
    private long unloggedBasePosition;

    private volatile long globalCheckpoint;
    private volatile long retentionFloor;

    /** At or before the first record that no manifest covers. It is set before that record is appended. */
    private volatile long pinnedPosition = NO_POSITION;

    /** As {@link #pinnedPosition}, for the manifest that is being written. */
    private long nextPinnedPosition = NO_POSITION;

    LoggedState(ShardId shardId, WriteAheadLog wal, StableHistory history, FileReclaimer reclaimer, Manifest manifest) {
        this.reclaimer = reclaimer;
        this.shardId = shardId;
        this.wal = wal;
        this.history = history;
        copyId = manifest.state().copyId();
        creationIncarnation = manifest.state().creationIncarnation();
        loadManifest(manifest);
    }

    /** Replaces the state, the tail and the stable history. */
    synchronized void loadManifest(Manifest manifest) {
        CopyState state = manifest.state();
        unloggedBasePosition = manifest.walPosition();
        history.resetContent(manifest.files(), manifest.liveDocumentCount(), manifest.received());
        historyId = state.historyId();
        term = state.term();
        reconciledTerm = state.reconciledTerm();
        maxSeqNo = state.maxSeqNo();
        globalCheckpoint = state.globalCheckpoint();
        retentionFloor = state.retentionFloor();
        termRanges = new TermRanges.Builder(state.termRanges());
        tail = new BatchTail();
        manifest.tailBatches().forEach(tail::addBatch);
        repair = new PredecessorRepair(globalCheckpoint, this::findVersion);
    }

    /** Appends the {@link BaseRecord} of the loaded manifest, and returns its end position. */
    synchronized long appendBaseRecord() {
        long endPosition = BaseRecord.appendRecord(wal, shardId, unloggedBasePosition);
        unloggedBasePosition = NO_POSITION;
        return endPosition;
    }

    ShardId getShardId() {
        return shardId;
    }

    synchronized CopyState getState() {
        return new CopyState(
                copyId,
                creationIncarnation,
                historyId,
                term,
                reconciledTerm,
                maxSeqNo,
                globalCheckpoint,
                retentionFloor,
                termRanges.build());
    }

    synchronized List<Batch> getTailBatches() {
        return tail.getBatches();
    }

    long getGlobalCheckpoint() {
        return globalCheckpoint;
    }

    long getRetentionFloor() {
        return retentionFloor;
    }

    long getPinnedPosition() {
        return pinnedPosition;
    }

    synchronized RecordRange getUnflushedRange() {
        return new RecordRange(shardId, pinnedPosition, lastRecordEndPosition);
    }

    synchronized long appendBatch(Batch batch) {
        applyBatch(batch);
        return appendRecord(BATCH_RECORD, batch.getBuffer(), batch.getOffset(), batch.getEncodedLength());
    }

    synchronized long appendVoid(long fromSeqNo, long toSeqNo) {
        applyVoid(fromSeqNo, toSeqNo);
        return appendValues(VOID_RECORD, fromSeqNo, toSeqNo);
    }

    synchronized long appendState(long newTerm, long newReconciledTerm, long newHistoryId, long newRetentionFloor) {
        applyState(newTerm, newHistoryId, newRetentionFloor);
        reconciledTerm = newReconciledTerm;
        return appendValues(STATE_RECORD, newTerm, newHistoryId, newRetentionFloor, globalCheckpoint, reconciledTerm);
    }

    synchronized void advanceGlobalCheckpoint(long checkpoint) {
        if (checkpoint > globalCheckpoint) {
            tail.removeThrough(checkpoint, batch -> {
                history.addBatch(repair.repairBatch(batch, historyId));
                termRanges.addBatch(batch);
            });
            maxSeqNo = Math.max(maxSeqNo, checkpoint);
            globalCheckpoint = checkpoint;
        }
    }

    synchronized void replayRecord(WalRecord record, long endPosition) {
        pinPosition(endPosition - 1);
        lastRecordEndPosition = endPosition;
        WireReader reader = record.openPayload();
        switch (record.type()) {
            case BATCH_RECORD -> applyBatch(Batch.readFrom(reader));
            case VOID_RECORD -> applyVoid(reader.readLong(), reader.readLong());
            case STATE_RECORD -> {
                applyState(reader.readLong(), reader.readLong(), reader.readLong());
                advanceGlobalCheckpoint(reader.readLong());
                reconciledTerm = reader.hasRemaining() ? reader.readLong() : 0; // Release 0.1.0 wrote none.
            }
            default ->
                throw new CorruptDataException("log record at position=" + endPosition + " has type=" + record.type());
        }
    }

    /** Applies only the operations and the voids of {@code record}, to {@code target}. */
    static void replayOperations(WalRecord record, BatchTail target) {
        WireReader reader = record.openPayload();
        if (record.type() == BATCH_RECORD) {
            target.addBatch(Batch.readFrom(reader));
        } else if (record.type() == VOID_RECORD) {
            target.removeRange(reader.readLong(), reader.readLong());
        }
    }

    synchronized FlushPoint beginFlush() {
        nextPinnedPosition = NO_POSITION;
        return new FlushPoint(
                getState(),
                wal.getAppendedPosition(),
                history.getLiveDocumentCount(),
                history.getReceivedCounts(),
                tail.getBatches(),
                history.freezeTable());
    }

    synchronized void completeFlush() {
        pinnedPosition = nextPinnedPosition;
    }

    private void applyBatch(Batch batch) {
        checkAboveCheckpoint(batch.getFirstSeqNo());
        tail.addBatch(batch);
        maxSeqNo = Math.max(maxSeqNo, batch.getLastSeqNo());
    }

    private void applyVoid(long fromSeqNo, long toSeqNo) {
        checkAboveCheckpoint(fromSeqNo);
        tail.removeRange(fromSeqNo, toSeqNo);
        maxSeqNo = Math.max(maxSeqNo, toSeqNo);
    }

    private void applyState(long newTerm, long newHistoryId, long newRetentionFloor) {
        term = newTerm;
        historyId = newHistoryId;
        retentionFloor = newRetentionFloor;
    }

    private void checkAboveCheckpoint(long seqNo) {
        if (seqNo <= globalCheckpoint) {
            throw new IllegalArgumentException(
                    "shard " + shardId + " cannot change seqNo=" + seqNo + " at globalCheckpoint=" + globalCheckpoint);
        }
    }

    private long appendValues(int type, long... values) {
        WireWriter writer = new WireWriter(values.length * Long.BYTES);
        for (long value : values) {
            writer.writeLong(value);
        }
        return appendRecord(type, writer.getBuffer(), 0, writer.getLength());
    }

    private long appendRecord(int type, byte[] buffer, int offset, int length) {
        if (unloggedBasePosition != NO_POSITION) {
            // The previous process may have crashed between the manifest and its record.
            appendBaseRecord();
        }
        pinPosition(wal.getAppendedPosition());
        lastRecordEndPosition = wal.appendRecord(new WalRecord(shardId, type, buffer, offset, length));
        return lastRecordEndPosition;
    }

    private void pinPosition(long position) {
        if (nextPinnedPosition == NO_POSITION) {
            nextPinnedPosition = position;
            if (pinnedPosition == NO_POSITION) {
                pinnedPosition = position;
            }
        }
    }

    private @Nullable DocumentVersion findVersion(String id) {
        try (var _ = reclaimer.pinEpoch()) {
            return history.findVersion(id);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
