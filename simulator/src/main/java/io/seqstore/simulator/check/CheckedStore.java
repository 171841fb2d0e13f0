package io.seqstore.simulator.check;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.FileCopyInstaller;
import io.seqstore.replication.port.FileCopyStream;
import io.seqstore.replication.port.StoredOperation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Passes calls to a production store, and checks everything that enters it against the {@link ShardModel}. */
public final class CheckedStore implements CopyStore {
    private final CopyStore store;
    private final LongFunction<ShardModel> modelsByHistoryId;
    private final Coverage coverage;
    private final int window;
    private final SourceReader reader = new SourceReader();
    private final NavigableMap<Long, Long> logPositionsBySeqNo = new TreeMap<>();
    private final RangeSet voidedSlots = new RangeSet();
    private final NavigableMap<Long, Long> firstSeqNosByUnsyncedPosition = new TreeMap<>();
    private ShardModel model;
    private long globalCheckpoint;
    private long readBatchCount;
    private @Nullable CopyStatus lastStatus;

    /** The local checkpoint of {@link #lastStatus}, or the slot before a void below it that an operation has replaced since. */
    private long minLocalCheckpoint;

    public CheckedStore(CopyStore store, LongFunction<ShardModel> modelsByHistoryId, Coverage coverage, int window) {
        this.store = store;
        this.modelsByHistoryId = modelsByHistoryId;
        model = modelsByHistoryId.apply(store.getState().historyId());
        this.coverage = coverage;
        this.window = window;
    }

    /** Checks the whole content after recovery, creation or a file copy. */
    public void checkLoadedContent() {
        model = modelsByHistoryId.apply(store.getState().historyId());
        lastStatus = null;
        firstSeqNosByUnsyncedPosition.clear();
        logPositionsBySeqNo.clear();
        store.getTailBatches().forEach(batch -> recordBatch(batch, 0));
        globalCheckpoint = store.getState().globalCheckpoint();
        checkStableHistory();
    }

    public void checkStableHistory() {
        checkStableRange(0, globalCheckpoint);
    }

    /** Checks the order and monotonicity of the copy's counters, and that its local checkpoint is fsynced. */
    public void checkStatus(CopyStatus status, long durablePosition) {
        firstSeqNosByUnsyncedPosition.headMap(durablePosition, true).clear();
        for (long seqNo : firstSeqNosByUnsyncedPosition.values()) {
            checkRule(
                    seqNo > status.localCheckpoint(),
                    "P1: the local checkpoint covers a slot that is not fsynced",
                    seqNo,
                    status);
        }
        checkRule(
                status.globalCheckpoint() <= status.localCheckpoint() && status.localCheckpoint() <= status.maxSeqNo(),
                "checkpoints are out of order",
                status);
        checkRule(
                lastStatus == null
                        || (status.term() >= lastStatus.term()
                                && status.maxSeqNo() >= lastStatus.maxSeqNo()
                                && status.globalCheckpoint() >= lastStatus.globalCheckpoint()
                                && (status.term() > lastStatus.term()
                                        || status.localCheckpoint() >= minLocalCheckpoint)),
                "a counter decreased",
                lastStatus,
                status);
        lastStatus = status;
        minLocalCheckpoint = status.localCheckpoint();
    }

    /** Checks an in-sync copy: it must survive a power loss with every acknowledged write. */
    public void checkHoldsAcknowledged(long durablePosition) {
        for (long seqNo : model.getAcknowledgedAbove(globalCheckpoint)) {
            checkRule(
                    model.isAbandoned() || logPositionsBySeqNo.getOrDefault(seqNo, Long.MAX_VALUE) <= durablePosition,
                    "P1: an in-sync copy has not fsynced an acknowledged write",
                    seqNo,
                    lastStatus);
        }
    }

    /** Returns the slots above {@code seqNo} that hold an operation which is not yet stable. */
    public Set<Long> getTailSeqNosAbove(long seqNo) {
        return logPositionsBySeqNo.tailMap(seqNo, false).keySet();
    }

    /** Returns the document ids of the operations up to the global checkpoint. */
    public List<String> listStableIds() {
        return readStableOperations(0, globalCheckpoint, new LinkedHashMap<>()).values().stream()
                .map(OperationRecord::id)
                .toList();
    }

    public boolean hasVoidAbove(long seqNo) {
        return !voidedSlots.findOverlap(seqNo + 1, Long.MAX_VALUE).isEmpty();
    }

    @Override
    public long appendBatch(Batch batch) {
        checkRule(
                batch.getFirstSeqNo() > globalCheckpoint, "P2: a stable slot was overwritten", batch, globalCheckpoint);
        if (voidedSlots.containsRange(batch.getFirstSeqNo(), batch.getFirstSeqNo())) {
            coverage.countState(Coverage.State.OPERATION_REPLACED_VOID);
        }
        if (batch.getLastSeqNo() == model.getCommittedCheckpoint() + window) {
            coverage.countState(Coverage.State.FULL_WINDOW);
        }
        if (!logPositionsBySeqNo.containsKey(batch.getFirstSeqNo())) {
            minLocalCheckpoint = Math.min(minLocalCheckpoint, batch.getFirstSeqNo() - 1);
        }
        // The batch is already on its way to the replicas, even if the append fails.
        recordBatch(batch, Long.MAX_VALUE);
        long position = store.appendBatch(batch);
        firstSeqNosByUnsyncedPosition.put(position, batch.getFirstSeqNo());
        logPositionsBySeqNo
                .subMap(batch.getFirstSeqNo(), true, batch.getLastSeqNo(), true)
                .replaceAll((_, _) -> position);
        return position;
    }

    @Override
    public long appendVoid(long fromSeqNo, long toSeqNo) {
        checkRule(fromSeqNo > globalCheckpoint, "P2: a stable slot was voided", fromSeqNo, globalCheckpoint);
        Map<Long, Long> rolledBack = logPositionsBySeqNo.subMap(fromSeqNo, true, toSeqNo, true);
        if (!rolledBack.isEmpty()) {
            coverage.countState(Coverage.State.ROLLBACK);
        }
        // The record of an earlier void covers the slots that it left unchanged.
        RangeSet changedSlots = voidedSlots.findGaps(fromSeqNo, toSeqNo);
        rolledBack.keySet().forEach(seqNo -> changedSlots.addRange(seqNo, seqNo));
        rolledBack.clear();
        voidedSlots.addRange(fromSeqNo, toSeqNo);
        long position = store.appendVoid(fromSeqNo, toSeqNo);
        firstSeqNosByUnsyncedPosition.put(position, changedSlots.isEmpty() ? fromSeqNo : changedSlots.getFrom(0));
        return position;
    }

    @Override
    public void advanceGlobalCheckpoint(long newGlobalCheckpoint) {
        store.advanceGlobalCheckpoint(newGlobalCheckpoint);
        checkStableRange(globalCheckpoint + 1, newGlobalCheckpoint);
        globalCheckpoint = newGlobalCheckpoint;
        logPositionsBySeqNo.headMap(globalCheckpoint, true).clear();
    }

    @Override
    public CopyState getState() {
        return store.getState();
    }

    @Override
    public List<Batch> getTailBatches() {
        return store.getTailBatches();
    }

    @Override
    public long appendState(long term, long reconciledTerm, long historyId, long retentionFloor) {
        if (historyId != store.getState().historyId()) {
            model = modelsByHistoryId.apply(historyId);
            model.inheritOperations(readStableOperations(0, globalCheckpoint, new HashMap<>()), globalCheckpoint);
            store.getTailBatches().forEach(batch -> recordBatch(batch, 0));
        }
        return store.appendState(term, reconciledTerm, historyId, retentionFloor);
    }

    @Override
    public @Nullable DocumentVersion findVersion(String id) {
        return store.findVersion(id);
    }

    @Override
    public @Nullable StoredOperation findOperation(long seqNo) {
        return store.findOperation(seqNo);
    }

    @Override
    public void expireTombstones(long seqNo) {
        store.expireTombstones(seqNo);
    }

    @Override
    public long findRequest(RequestId requestId) {
        return store.findRequest(requestId);
    }

    @Override
    public long getLocallyForgottenRequestMillis() {
        return store.getLocallyForgottenRequestMillis();
    }

    @Override
    public long getForgottenRequestMillis() {
        return store.getForgottenRequestMillis();
    }

    @Override
    public long getUnreplayableSeqNo() {
        return store.getUnreplayableSeqNo();
    }

    @Override
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes) {
        return readBatches(fromSeqNo, toSeqNo, maxBytes, maxBytes);
    }

    @Override
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes, int maxBatchBytes) {
        try {
            List<Batch> batches = store.readBatches(fromSeqNo, toSeqNo, maxBytes, maxBatchBytes);
            readBatchCount += batches.size();
            return batches;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public FileCopyStream openFileCopy() throws IOException {
        return store.openFileCopy();
    }

    @Override
    public FileCopyInstaller beginInstall(byte[] descriptor) throws IOException {
        return store.beginInstall(descriptor);
    }

    private void recordBatch(Batch batch, long position) {
        for (int index = 0; index < batch.getOperationCount() && !model.isAbandoned(); index++) {
            model.recordStored(OperationRecord.of(batch, index, reader));
            logPositionsBySeqNo.put(batch.getSeqNo(index), position);
        }
    }

    private void checkStableRange(long fromSeqNo, long toSeqNo) {
        if (model.isAbandoned() || fromSeqNo > toSeqNo) {
            return;
        }
        Map<OperationRecord, Long> previousSeqNos = new LinkedHashMap<>();
        NavigableMap<Long, OperationRecord> operations = readStableOperations(fromSeqNo, toSeqNo, previousSeqNos);
        model.recordStable(fromSeqNo, toSeqNo, store.getUnreplayableSeqNo(), operations);
        previousSeqNos.forEach(model::checkPreviousSeqNo);
    }

    private NavigableMap<Long, OperationRecord> readStableOperations(
            long fromSeqNo, long toSeqNo, Map<OperationRecord, Long> previousSeqNos) {
        NavigableMap<Long, OperationRecord> operations = new TreeMap<>();
        for (Batch batch : readBatches(fromSeqNo, toSeqNo, Integer.MAX_VALUE)) {
            for (int index = batch.findCeilingIndex(fromSeqNo);
                    index < batch.getOperationCount() && batch.getSeqNo(index) <= toSeqNo;
                    index++) {
                OperationRecord operation = OperationRecord.of(batch, index, reader);
                operations.put(operation.seqNo(), operation);
                previousSeqNos.put(operation, batch.getPreviousSeqNo(index));
            }
        }
        return operations;
    }

    public long getReadBatchCount() {
        return readBatchCount;
    }
}
