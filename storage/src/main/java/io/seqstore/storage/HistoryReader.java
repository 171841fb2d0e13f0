package io.seqstore.storage;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.StableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Implements {@link History} by running each read of the {@link StableHistory} under the copy's guard. */
final class HistoryReader implements History {
    private static final byte[] NO_SOURCE = new byte[0];

    private final CopyGuard guard;
    private final LoggedState log;
    private final StableHistory history;
    private final CopyCompactor compactor;
    private final BooleanSupplier isReplaced;

    HistoryReader(
            CopyGuard guard,
            LoggedState log,
            StableHistory history,
            CopyCompactor compactor,
            BooleanSupplier isReplaced) {
        this.isReplaced = isReplaced;
        this.guard = guard;
        this.log = log;
        this.history = history;
        this.compactor = compactor;
    }

    @Override
    public long getStableCheckpoint() {
        return log.getGlobalCheckpoint();
    }

    @Override
    public long getUnreplayableSeqNo() {
        return history.getFiles().unreplayableSeqNo();
    }

    @Override
    public long getCompactedSeqNo() {
        FileSet files = history.getFiles();
        return Math.max(files.compactedSeqNo(), files.unreplayableSeqNo());
    }

    @Override
    public long getLiveDocumentCount() {
        return history.getLiveDocumentCount();
    }

    @Override
    public List<Batch> readOverlappingBatches(long fromSeqNo, long toSeqNo, int maxBytes) {
        return callRead(() -> history.readBatches(fromSeqNo, toSeqNo, maxBytes));
    }

    @Override
    public @Nullable StoredOperation readOperation(long seqNo) {
        return readOperations(new long[] {seqNo}).getFirst();
    }

    @Override
    public List<@Nullable StoredOperation> readOperations(long[] seqNos) {
        return callRead(() -> {
            List<@Nullable StoredOperation> operations = new ArrayList<>(seqNos.length);
            SourceReader reader = new SourceReader();
            Batch batch = null;
            for (long seqNo : seqNos) {
                if (batch == null || seqNo < batch.getFirstSeqNo() || seqNo > batch.getLastSeqNo()) {
                    batch = history.findCeilingBatch(seqNo);
                }
                int index = batch == null ? -1 : batch.findOperationIndex(seqNo);
                operations.add(batch == null || index < 0 ? null : extractOperation(batch, index, reader));
            }
            return operations;
        });
    }

    static StoredOperation extractOperation(Batch batch, int index, SourceReader reader) {
        byte[] source = batch.getType(index) == OperationType.DELETE
                ? NO_SOURCE
                : reader.seek(batch, index).toByteArray();
        return new StoredOperation(batch.getOperation(index), batch.getTerm(), batch.getMappingVersion(), source);
    }

    @Override
    public long findLatestSeqNo(String id) {
        return callRead(() -> Optional.ofNullable(history.findVersion(id)))
                .map(DocumentVersion::seqNo)
                .orElse(Operation.NO_SEQ_NO);
    }

    @Override
    public HistoryLease acquireLease(long seqNo) {
        return compactor.acquireLease(seqNo);
    }

    @Override
    public void setDerivedData(@Nullable DerivedData derivedData) {
        compactor.setDerivedData(derivedData);
    }

    @Override
    public byte[] getDerivedSummary() {
        return history.getFiles().derivedSummary();
    }

    /** The check follows the read, so no result comes from a later history, where a sequence number can name another operation. */
    private <T> T callRead(CopyGuard.IoSupplier<T> read) {
        T result = guard.callGuarded(read);
        if (isReplaced.getAsBoolean()) {
            throw new StoreException(
                    503, REPLACED_ERROR_TYPE, "a file copy has replaced the local copy of shard " + log.getShardId());
        }
        return result;
    }
}
