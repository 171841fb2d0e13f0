package io.seqstore.replication.log;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.replication.range.TermRanges;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The slots and checkpoints of one copy, in either role. A slot is <em>confirmed</em> if it is at or below the global
 * checkpoint or the current term's primary stated its content, and <em>durable</em> once that content is also fsynced.
 * A confirmed slot without an operation is void. Owned by the shard's thread.
 */
public final class CopyLog {
    private final CopyStore store;
    private final LongConsumer checkpointListener;
    private final Runnable batchListener;
    private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();
    private BatchTail tail = new BatchTail();
    private TailIndex tailIndex = new TailIndex(List.of());
    private RangeSet heldSlots = new RangeSet();
    private RangeSet confirmedSlots = new RangeSet();
    private RangeSet durableSlots = new RangeSet();

    /** For statistics only: the slots above the retention floor that were voided since the store was loaded. */
    private RangeSet voidedSlots = new RangeSet();

    private long historyId;
    private long term;
    private long reconciledTerm;
    private long maxSeqNo;
    private long globalCheckpoint;
    private long retentionFloor;
    private long loadedTerm;
    private long persistedTerm;
    private long persistedReconciledTerm;
    private long persistedGlobalCheckpoint;
    private boolean stateChanged;
    private long appendedPosition = Long.MIN_VALUE;

    /** What becomes true, for {@code term}, when the WAL is durable through {@code position}. */
    private record PendingSync(
            long position, long term, long reconciledTerm, long fromSeqNo, long toSeqNo, long globalCheckpoint) {
        PendingSync withRange(long newFromSeqNo, long newToSeqNo) {
            return new PendingSync(position, term, reconciledTerm, newFromSeqNo, newToSeqNo, globalCheckpoint);
        }
    }

    /**
     * Loads the store's durable state.
     *
     * @param checkpointListener receives each new global checkpoint
     * @param batchListener runs before a batch is stored in a copy that holds only stable operations
     */
    public CopyLog(CopyStore store, LongConsumer checkpointListener, Runnable batchListener) {
        this.batchListener = batchListener;
        this.store = store;
        this.checkpointListener = checkpointListener;
        loadFromStore();
    }

    /**
     * Replaces all state with the store's, at process start and after a file copy. The installation resets the
     * reconciled term, so an admission follows a new WAL record, which a disk image from before the installation lacks.
     */
    public void loadFromStore() {
        CopyState state = store.getState();
        historyId = state.historyId();
        term = state.term();
        loadedTerm = term;
        maxSeqNo = state.maxSeqNo();
        globalCheckpoint = state.globalCheckpoint();
        retentionFloor = state.retentionFloor();
        reconciledTerm = state.reconciledTerm();
        persistedTerm = term;
        persistedReconciledTerm = reconciledTerm;
        persistedGlobalCheckpoint = globalCheckpoint;
        pendingSyncs.clear();
        tail = new BatchTail();
        tailIndex = new TailIndex(List.of());
        voidedSlots = new RangeSet();
        heldSlots = new RangeSet();
        store.getTailBatches().forEach(this::holdBatch);
        resetLocalCheckpoint();
    }

    /**
     * Returns the highest timestamp that an expired request of {@code firstTerm} or later can have, or -1. The loaded files hold no
     * later term than {@code loadedTerm}, and their timestamp may come from a clock that was ahead.
     */
    public long getForgottenRequestMillis(long firstTerm) {
        return firstTerm > loadedTerm ? store.getLocallyForgottenRequestMillis() : store.getForgottenRequestMillis();
    }

    /** Adopts a higher term. Nothing is discarded, but slots above the global checkpoint need a new confirmation. */
    public void raiseTerm(long newTerm, long newHistoryId) {
        if (newTerm <= term) {
            throw new IllegalStateException("newTerm=" + newTerm + " does not exceed term=" + term);
        }
        term = newTerm;
        historyId = newHistoryId;
        resetLocalCheckpoint();
        stateChanged = true;
        persistState();
    }

    /** Records that the copy is reconciled in this term, if it has confirmed every slot through the promotion's voids. */
    public void recordReconciliation(long promotionSeqNo) {
        if (reconciledTerm < term && confirmedSlots.getCheckpoint() >= promotionSeqNo) {
            reconciledTerm = term;
            stateChanged = true;
            persistState();
        }
    }

    /** Appends the terms, global checkpoint and retention floor to the WAL if one of them changed. */
    public void persistState() {
        if (stateChanged) {
            stateChanged = false;
            appendedPosition = store.appendState(term, reconciledTerm, historyId, retentionFloor);
            pendingSyncs.add(new PendingSync(appendedPosition, term, reconciledTerm, 0, -1, globalCheckpoint));
        }
    }

    /** Stores and confirms operations of the current primary, in empty or void slots. Returns how many were not duplicates. */
    public long applyBatch(Batch batch) {
        reportBatch();
        RangeSet missing =
                heldSlots.findGaps(Math.max(batch.getFirstSeqNo(), globalCheckpoint + 1), batch.getLastSeqNo());
        for (int index = 0; index < missing.getRangeCount(); index++) {
            for (Batch slice : BatchSlices.sliceBatch(batch, missing.getFrom(index), missing.getTo(index))) {
                persistState(); // Shares the fsync of the batch.
                appendSlice(slice, missing.getFrom(index), missing.getTo(index));
            }
        }
        keepOperations(batch.getFirstSeqNo(), batch.getLastSeqNo());
        return missing.countMembers();
    }

    /** Stores and confirms a batch that this primary has just stamped. It logs no state. */
    public void appendStampedBatch(Batch batch) {
        reportBatch();
        appendSlice(batch, batch.getFirstSeqNo(), batch.getLastSeqNo());
    }

    /**
     * Like {@link #applyBatch}, for operations of another copy while the shard has no primary. They may replace voids of this
     * term, whose slots are then not durable until the next fsync, so the local checkpoint can decrease.
     */
    public long mergeBatch(Batch batch) {
        heldSlots
                .findGaps(Math.max(batch.getFirstSeqNo(), globalCheckpoint + 1), batch.getLastSeqNo())
                .forEachRange(this::revokeDurability);
        return applyBatch(batch);
    }

    /** Confirms the slots of a range that still hold an operation. Returns how many were not confirmed before. */
    public long keepOperations(long fromSeqNo, long toSeqNo) {
        if (confirmedSlots.containsRange(fromSeqNo, toSeqNo)) {
            return 0;
        }
        RangeSet kept = heldSlots.findOverlap(fromSeqNo, toSeqNo);
        confirmedSlots.findOverlap(fromSeqNo, toSeqNo).forEachRange(kept::removeRange);
        kept.forEachRange(this::confirmUnchanged);
        return kept.countMembers();
    }

    /** Voids and confirms a range. Returns the number of operations rolled back. */
    public long voidSlots(long fromSeqNo, long toSeqNo) {
        if (fromSeqNo <= globalCheckpoint) {
            requireStableVoid(fromSeqNo, Math.min(toSeqNo, globalCheckpoint));
        }
        long firstSeqNo = Math.max(fromSeqNo, globalCheckpoint + 1);
        if (firstSeqNo > toSeqNo) {
            return 0;
        }
        voidedSlots.addRange(firstSeqNo, toSeqNo);
        long rolledBackCount = heldSlots.findOverlap(firstSeqNo, toSeqNo).countMembers();
        if (rolledBackCount > 0) {
            tail.removeRange(firstSeqNo, toSeqNo);
            heldSlots.removeRange(firstSeqNo, toSeqNo);
            tailIndex = new TailIndex(tail.getBatches());
        }
        if (rolledBackCount > 0 || toSeqNo > maxSeqNo) {
            appendedPosition = store.appendVoid(firstSeqNo, toSeqNo);
            maxSeqNo = Math.max(maxSeqNo, toSeqNo);
            confirmAppended(firstSeqNo, toSeqNo);
        } else {
            confirmUnchanged(firstSeqNo, toSeqNo);
        }
        return rolledBackCount;
    }

    /** Raises the global checkpoint to the lower of {@code limit} and the local checkpoint. */
    public void advanceGlobalCheckpoint(long limit) {
        long checkpoint = Math.min(limit, getLocalCheckpoint());
        if (checkpoint <= globalCheckpoint) {
            return;
        }
        store.advanceGlobalCheckpoint(checkpoint);
        globalCheckpoint = checkpoint;
        stateChanged = true;
        tail.removeThrough(checkpoint, _ -> {});
        heldSlots.removeRange(0, checkpoint);
        tailIndex.evictThrough(checkpoint);
        checkpointListener.accept(checkpoint);
    }

    public void setRetentionFloor(long newRetentionFloor) {
        stateChanged |= newRetentionFloor != retentionFloor;
        retentionFloor = newRetentionFloor;
        if (!voidedSlots.isEmpty()) {
            voidedSlots.removeRange(0, Math.min(retentionFloor, globalCheckpoint));
        }
    }

    public RangeSet getVoidedSlots() {
        return RangeSet.copyOf(voidedSlots);
    }

    /** Returns whether anything of this copy became durable. */
    public boolean onLogDurable(long position) {
        int pendingCount = pendingSyncs.size();
        while (!pendingSyncs.isEmpty() && pendingSyncs.getFirst().position() <= position) {
            PendingSync sync = pendingSyncs.remove();
            persistedTerm = sync.term();
            persistedReconciledTerm = sync.reconciledTerm();
            persistedGlobalCheckpoint = Math.max(persistedGlobalCheckpoint, sync.globalCheckpoint());
            if (sync.term() == term) {
                durableSlots.addRange(sync.fromSeqNo(), sync.toSeqNo());
            }
        }
        return pendingSyncs.size() < pendingCount;
    }

    /** Returns the newest version of a document, stable or not, a tombstone included. */
    public @Nullable DocumentVersion findVersion(String id) {
        DocumentVersion version = tailIndex.findVersion(id);
        return version != null ? version : store.findVersion(id);
    }

    /** Returns the operation of a live version that {@link #findVersion} has just returned. */
    public StoredOperation getOperation(long seqNo) {
        if (seqNo <= globalCheckpoint) {
            return requireNonNull(store.findOperation(seqNo), () -> "no stable operation has seqNo=" + seqNo);
        }
        Batch batch = tail.findBatches(seqNo, seqNo, 1).getFirst();
        return new StoredOperation(batch, batch.findOperationIndex(seqNo));
    }

    /** Returns the first sequence number stamped for a request, or -1 if this copy does not hold it. */
    public long findRequest(RequestId requestId) {
        long seqNo = tailIndex.findRequest(requestId);
        return seqNo >= 0 ? seqNo : store.findRequest(requestId);
    }

    /** Returns uncut batches that overlap a range: stable ones, with a blocking read, if the range starts among them. */
    public List<Batch> readBatches(long fromSeqNo, long toSeqNo, int maxBytes) {
        if (fromSeqNo > globalCheckpoint) {
            return tail.findBatches(fromSeqNo, toSeqNo, maxBytes);
        }
        try {
            return store.readBatches(fromSeqNo, Math.min(toSeqNo, globalCheckpoint), maxBytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns the unstable batches that end at or above {@code fromSeqNo}. */
    public List<Batch> getTailBatches(long fromSeqNo) {
        return tail.findBatches(fromSeqNo, maxSeqNo, Long.MAX_VALUE);
    }

    /** Returns a hash that two copies share exactly if they hold the same operations through {@code seqNo}, compacted or not. */
    public long computeHistoryDigest(long seqNo) {
        return computeTermRanges().computeDigest(seqNo);
    }

    /** Returns the terms of all operations, stable or not. */
    public TermRanges computeTermRanges() {
        return appendTail(store.getState().termRanges());
    }

    /** Returns the terms of the operations above the global checkpoint. */
    public TermRanges computeHeldTermRanges() {
        return appendTail(TermRanges.EMPTY);
    }

    private TermRanges appendTail(TermRanges baseRanges) {
        TermRanges ranges = baseRanges;
        for (Batch batch : getTailBatches(0)) {
            ranges = ranges.withBatch(batch);
        }
        return ranges;
    }

    /**
     * Returns the held operations whose request a later term executed again, which proves that they were rolled back. Only a
     * copy that is catching up can receive the retry before the void.
     */
    public RangeSet findRetriedSlots() {
        RangeSet slots = new RangeSet();
        Map<RequestId, Long> highestTermsByRequest = new HashMap<>();
        for (Batch batch : tail.getBatches().reversed()) {
            Set<RequestId> retriedRequests = new HashSet<>();
            for (RequestId requestId : batch.getRequestIds()) {
                if (highestTermsByRequest.merge(requestId, batch.getTerm(), Math::max) > batch.getTerm()) {
                    retriedRequests.add(requestId);
                }
            }
            for (int index = 0; index < batch.getOperationCount() && !retriedRequests.isEmpty(); index++) {
                if (retriedRequests.contains(batch.getRequestId(index))) {
                    slots.addRange(batch.getSeqNo(index), batch.getSeqNo(index));
                }
            }
        }
        return slots;
    }

    public CopyStore getStore() {
        return store;
    }

    /** Returns a copy of the slots above the global checkpoint that hold an operation. */
    public RangeSet getHeldSlots() {
        return RangeSet.copyOf(heldSlots);
    }

    public CopyContent getContent() {
        return new CopyContent(reconciledTerm, maxSeqNo, globalCheckpoint, getHeldSlots());
    }

    /** Returns a copy of the confirmed slots. */
    public RangeSet getConfirmedSlots() {
        return RangeSet.copyOf(confirmedSlots);
    }

    /** Returns the slot before the first one that is not confirmed. */
    public long getConfirmedCheckpoint() {
        return confirmedSlots.getCheckpoint();
    }

    /** Returns the durable slots themselves, which the caller must not modify or retain. */
    public RangeSet getDurableSlots() {
        return durableSlots;
    }

    public long getHistoryId() {
        return historyId;
    }

    public long getTerm() {
        return term;
    }

    public boolean isTermPersisted() {
        return persistedTerm == term;
    }

    /** Returns whether the record of {@link #recordReconciliation} is durable for this term. */
    public boolean isReconciled() {
        return persistedReconciledTerm == term;
    }

    public long getMaxSeqNo() {
        return maxSeqNo;
    }

    public long getLocalCheckpoint() {
        return durableSlots.getCheckpoint();
    }

    public long getGlobalCheckpoint() {
        return globalCheckpoint;
    }

    public long getPersistedGlobalCheckpoint() {
        return persistedGlobalCheckpoint;
    }

    public long getRetentionFloor() {
        return retentionFloor;
    }

    /** Returns whether {@link #persistState} would append a record. */
    public boolean hasUnloggedState() {
        return stateChanged;
    }

    /** Returns the WAL position of this copy's last record. */
    public long getAppendedPosition() {
        return appendedPosition;
    }

    public boolean hasPendingSync() {
        return !pendingSyncs.isEmpty();
    }

    private void resetLocalCheckpoint() {
        confirmedSlots = RangeSet.of(0, globalCheckpoint);
        durableSlots = RangeSet.of(0, globalCheckpoint);
    }

    /** Removes a range from the durable slots and from every pending sync. */
    private void revokeDurability(long fromSeqNo, long toSeqNo) {
        durableSlots.removeRange(fromSeqNo, toSeqNo);
        for (int remainingCount = pendingSyncs.size(); remainingCount > 0; remainingCount--) {
            PendingSync sync = pendingSyncs.remove();
            pendingSyncs.add(sync.withRange(sync.fromSeqNo(), Math.min(sync.toSeqNo(), fromSeqNo - 1)));
            if (sync.toSeqNo() > toSeqNo) {
                pendingSyncs.add(sync.withRange(Math.max(sync.fromSeqNo(), toSeqNo + 1), sync.toSeqNo()));
            }
        }
    }

    private void reportBatch() {
        if (heldSlots.isEmpty()) {
            batchListener.run();
        }
    }

    private void appendSlice(Batch slice, long fromSeqNo, long toSeqNo) {
        appendedPosition = store.appendBatch(slice);
        holdBatch(slice);
        confirmAppended(fromSeqNo, toSeqNo);
    }

    private void holdBatch(Batch batch) {
        tail.addBatch(batch);
        tailIndex.addBatch(batch);
        heldSlots.addRange(batch.getFirstSeqNo(), batch.getLastSeqNo());
        maxSeqNo = Math.max(maxSeqNo, batch.getLastSeqNo());
    }

    private void confirmAppended(long fromSeqNo, long toSeqNo) {
        confirmedSlots.addRange(fromSeqNo, toSeqNo);
        pendingSyncs.add(new PendingSync(appendedPosition, term, reconciledTerm, fromSeqNo, toSeqNo, -1));
    }

    /** The content needs no new record, but the record that gave it to the slots may not be fsynced yet. */
    private void confirmUnchanged(long fromSeqNo, long toSeqNo) {
        if (hasPendingSync()) {
            confirmAppended(fromSeqNo, toSeqNo);
        } else {
            confirmedSlots.addRange(fromSeqNo, toSeqNo);
            durableSlots.addRange(fromSeqNo, toSeqNo);
        }
    }

    private void requireStableVoid(long fromSeqNo, long toSeqNo) {
        for (Batch batch : readBatches(fromSeqNo, toSeqNo, 1)) {
            if (batch.findCeilingIndex(fromSeqNo) < batch.findCeilingIndex(toSeqNo + 1)) {
                throw new HistoryConflictException("the primary of term " + term + " voids " + fromSeqNo + ".."
                        + toSeqNo + ", but " + batch + " is at or below globalCheckpoint=" + globalCheckpoint);
            }
        }
    }
}
