package io.seqstore.storage;

import io.seqstore.columnar.FieldCursor;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Implements {@link History} by running each read of the {@link StableHistory} under the copy's guard. */
final class HistoryReader implements History {
    private interface OperationVisitor {
        void visitOperation(int seqNoIndex, OperationView view, int operationIndex);
    }

    private final CopyGuard guard;
    private final LoggedState log;
    private final StableHistory history;
    private final CopyCompactor compactor;

    HistoryReader(CopyGuard guard, LoggedState log, StableHistory history, CopyCompactor compactor) {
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
        return history.getFiles().compactedSeqNo();
    }

    @Override
    public long getLiveDocumentCount() {
        return history.getLiveDocumentCount();
    }

    @Override
    public List<Batch> readOverlappingBatches(long fromSeqNo, long toSeqNo, int maxBytes) {
        return guard.callGuarded(() -> history.readBatches(fromSeqNo, toSeqNo, maxBytes, false));
    }

    @Override
    public List<Batch> readPortableBatches(long fromSeqNo, long toSeqNo, int maxBytes) {
        return guard.callGuarded(() -> history.readBatches(fromSeqNo, toSeqNo, maxBytes, true));
    }

    @Override
    public @Nullable StoredOperation readOperation(long seqNo) {
        return readOperations(new long[] {seqNo}).getFirst();
    }

    @Override
    public List<@Nullable StoredOperation> readOperations(long[] seqNos) {
        List<@Nullable StoredOperation> operations = new ArrayList<>(Collections.nCopies(seqNos.length, null));
        visitOperations(seqNos, (seqNoIndex, view, index) -> operations.set(seqNoIndex, extractOperation(view, index)));
        return operations;
    }

    @Override
    public void readFieldValues(String path, long[] seqNos, FieldVisitor visitor) {
        FieldCursor cursor = new FieldCursor(path);
        visitOperations(seqNos, (seqNoIndex, view, index) -> {
            int valueCount = view.seekField(cursor, index);
            for (int valueIndex = 0; valueIndex < valueCount; valueIndex++) {
                visitor.visitValue(
                        seqNoIndex,
                        cursor.getBuffer(),
                        cursor.getValueOffset(valueIndex),
                        cursor.getValueLength(valueIndex));
            }
        });
    }

    private void visitOperations(long[] seqNos, OperationVisitor visitor) {
        var _ = guard.callGuarded(() -> {
            try (Decoder decoder = history.acquireDecoder()) {
                OperationView view = null;
                for (int seqNoIndex = 0; seqNoIndex < seqNos.length; seqNoIndex++) {
                    long seqNo = seqNos[seqNoIndex];
                    if (view == null || seqNo < seqNos[seqNoIndex - 1] || seqNo > view.getLastSeqNo()) {
                        view = history.findCeilingView(seqNo, decoder);
                    }
                    int index = view == null ? -1 : view.findOperationIndex(seqNo);
                    if (view != null && index >= 0) {
                        visitor.visitOperation(seqNoIndex, view, index);
                    }
                }
            }
            return true;
        });
    }

    static StoredOperation extractOperation(OperationView view, int index) {
        return new StoredOperation(
                view.getOperation(index),
                view.getTerm(index),
                view.getMappingVersion(index),
                view.readSource(index).toByteArray());
    }

    @Override
    public long findLatestSeqNo(String id) {
        return guard.callGuarded(() -> Optional.ofNullable(history.findVersion(id)))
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
}
