package io.seqstore.replication.primary;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.replication.port.UpdateFunction;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Resolves the items of one write request, in order, against the newest versions, and stamps the resulting batch. */
final class VersionResolver {
    /** Small updates of large documents would otherwise make one request occupy any amount of heap and time. */
    private static final int MAX_UPDATED_SOURCE_BYTES = 8 << 20;

    /** How long a request may go on resolving items while the host's tick is overdue. */
    private static final long MIN_TIME_SLICE_MILLIS = 20;

    private static final int DEFERRED_STATUS = 429;
    private static final String COMPACTED_DETAIL = "the result of the first attempt was compacted";
    private static final String ALIAS_MOVED_DETAIL = "the primary changed while an alias of the index moved";

    private final HostContext host;
    private final long startMillis;
    private final CopyLog log;
    private final UpdateFunction updateFunction;
    private final IndexMetadata indexMetadata;
    private final boolean storesWriteTimes;
    private final RetryGuard retryGuard;
    private final WriteRequest request;
    private final WriteAttempt attempt;
    private final WriteResults results;
    private final List<StagedOperation> stagedOperations = new ArrayList<>();
    private final Map<String, StagedOperation> stagedById;
    private final Map<String, NavigableMap<Integer, Operation>> recoveredOperationsById = new HashMap<>();
    private final BitSet answeredItems = new BitSet();
    private final SourceReader requestReader = new SourceReader();
    private final SourceReader historyReader = new SourceReader();
    private boolean executedBefore;
    private long recoveredTerm;

    /** Why no item may be applied, or null. */
    private @Nullable StoreException refusal;

    private boolean mayHaveLostName;
    private long updatedSourceBytes;
    private boolean deferring;
    private long observedSeqNo = -1;

    /** The superseded version that {@link #recoverResultBefore} uses. A compaction can drop it before a second read. */
    private @Nullable StoredOperation replacedOperation;

    /** An operation of the new batch. Its source is its item's unless {@code mergedSource} is set. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record StagedOperation(Operation operation, DocumentVersion version, byte @Nullable [] mergedSource) {}

    private VersionResolver(CopyContext copy, RetryGuard retryGuard, WriteRequest request, WriteAttempt attempt) {
        host = copy.getHost();
        startMillis = host.getPorts().clock().getMonotonicMillis();
        this.log = copy.getLog();
        this.updateFunction = copy.getHost().getPorts().updateFunction();
        indexMetadata = copy.getIndex();
        storesWriteTimes = indexMetadata.settings().estimatesTimestamps(host.getMetadata());
        this.retryGuard = retryGuard;
        this.request = request;
        this.attempt = attempt;
        results = new WriteResults(request.getItemCount());
        stagedById = HashMap.newHashMap(request.getItemCount());
    }

    /** The batch, if any, starts at {@code maxSeqNo + 1}. The log is not modified. */
    static Resolution resolveRequest(
            CopyContext copy, RetryGuard retryGuard, WriteRequest request, WriteAttempt attempt) {
        CopyLog log = copy.getLog();
        long mappingVersion = request.getMappingVersion() == WriteRequest.LATEST_MAPPING
                ? copy.getIndex().getMappingVersion()
                : request.getMappingVersion();
        long heldSeqNo = log.findRequest(request.getRequestId());
        boolean isAliasStale = AliasFence.isStale(request, copy.getIndex());
        StoreException refusal = heldSeqNo < 0 ? findRefusal(copy.getIndex(), isAliasStale) : null;
        if (heldSeqNo < 0 && refusal == null && request.hasOnlyGeneratedIds()) {
            long firstSeqNo = log.getMaxSeqNo() + 1;
            return new Resolution(
                    BatchBuilder.stampGenerated(request, log.getTerm(), firstSeqNo, mappingVersion),
                    WriteResults.ofCreated(request.getItemCount(), log.getTerm(), firstSeqNo),
                    false,
                    -1);
        }
        VersionResolver resolver = new VersionResolver(copy, retryGuard, request, attempt);
        resolver.refusal = refusal;
        resolver.mayHaveLostName = AliasFence.mayHaveLostName(request, copy.getIndex());
        if (heldSeqNo >= 0) {
            resolver.recoverResults(heldSeqNo);
        } else if (attempt.followsUncertainAttempt()
                && request.getRequestId().getTimestampMillis()
                        <= log.getForgottenRequestMillis(attempt.firstUncertainTerm())
                && !retryGuard.isTooRecentToExpire(attempt)) {
            resolver.failUnansweredItems(COMPACTED_DETAIL);
        }
        return resolver.resolveRemainingItems(mappingVersion);
    }

    /** The alias comes first, because its new index may accept the write. */
    private static @Nullable StoreException findRefusal(IndexMetadata index, boolean isAliasStale) {
        if (isAliasStale) {
            return AliasFence.createRefusal();
        }
        return index.settings().isWriteBlocked() ? WriteBlock.createRefusal(index) : null;
    }

    /** Answers the items that an earlier attempt stored. */
    private void recoverResults(long firstSeqNo) {
        executedBefore = true;
        observedSeqNo = firstSeqNo;
        long lastSeqNo = firstSeqNo + request.getItemCount() - 1;
        // One batch at a time: if few items were stored, the rest of the range holds other requests of any size.
        for (long seqNo = firstSeqNo; seqNo <= lastSeqNo; ) {
            List<Batch> batches = log.readBatches(seqNo, lastSeqNo, 1);
            if (batches.isEmpty()) {
                break;
            }
            Batch batch = batches.getFirst();
            for (int index = batch.findCeilingIndex(seqNo); index < batch.getOperationCount(); index++) {
                if (batch.getRequestId(index).equals(request.getRequestId())) {
                    Operation operation = batch.getOperation(index);
                    recoveredTerm = batch.getTerm();
                    recoverResult(operation, recoveredTerm);
                    answeredItems.set(batch.getItemIndex(index));
                    if (!batch.hasGeneratedId(index)) {
                        recoveredOperationsById
                                .computeIfAbsent(batch.getId(index), _ -> new TreeMap<>())
                                .put(operation.itemIndex(), operation);
                    }
                }
            }
            if (!batch.getRequestId(batch.getOperationCount() - 1).equals(request.getRequestId())) {
                break; // The slots of a request are consecutive.
            }
            seqNo = batch.getLastSeqNo() + 1;
        }
        if (firstSeqNo <= log.getStore().getUnreplayableSeqNo()) {
            failUnansweredItems(COMPACTED_DETAIL);
        } else if (mayFollowAliasMove(recoveredTerm)) {
            failUnansweredItems(ALIAS_MOVED_DETAIL);
        }
    }

    /** A deposed primary can stamp a write after the move was acknowledged, and a later promotion can keep it. */
    private boolean mayFollowAliasMove(long term) {
        return mayHaveLostName && term < log.getTerm();
    }

    private void failUnansweredItems(String detail) {
        for (int index = answeredItems.nextClearBit(0);
                index < request.getItemCount();
                index = answeredItems.nextClearBit(index)) {
            failWithUnknownOutcome(index, detail);
            answeredItems.set(index);
        }
    }

    /** If the operation built on one that was rolled back, its stored predecessor is not the one that it was resolved against. */
    private void recoverResult(Operation operation, long term) {
        WriteItem item = request.getItem(operation.itemIndex());
        boolean internal = item.versionType() == VersionType.INTERNAL;
        if (mayFollowAliasMove(term)) {
            failWithUnknownOutcome(operation.itemIndex(), ALIAS_MOVED_DETAIL);
        } else if (item.action() == WriteAction.CREATE) {
            setStoredResult(operation, term, false);
        } else if (item.ifSeqNo() != Operation.NO_SEQ_NO || (internal && item.action() == WriteAction.DELETE)) {
            setStoredResult(operation, term, true);
        } else if (item.action() == WriteAction.UPDATE
                && retryGuard.mayFollowRolledBackOperation(operation.seqNo(), term)
                && !retryGuard.hasOriginalPredecessor(operation)) {
            failWithUnknownOutcome(operation.itemIndex(), "the update may have built on a write that was rolled back");
        } else {
            setStoredResult(operation, term, operation.previousSeqNo() != Operation.NO_SEQ_NO);
        }
    }

    private Resolution resolveRemainingItems(long mappingVersion) {
        for (int index = answeredItems.nextClearBit(0);
                index < request.getItemCount();
                index = answeredItems.nextClearBit(index + 1)) {
            resolveItem(index, request.getItem(index));
        }
        Batch batch = stagedOperations.isEmpty() ? null : buildBatch(mappingVersion);
        return new Resolution(batch, results, stagedOperations.size() < request.getItemCount(), observedSeqNo);
    }

    private void resolveItem(int itemIndex, WriteItem item) {
        String id = item.id();
        if (id == null && refusal != null) {
            results.setFailure(itemIndex, refusal);
            return;
        }
        if (id == null) {
            stageOperation(itemIndex, item, null, null);
            return;
        }
        Map.Entry<Integer, Operation> successor = recoveredOperationsById
                .getOrDefault(id, Collections.emptyNavigableMap())
                .higherEntry(itemIndex);
        if (successor != null) {
            recoverResultBefore(itemIndex, id, successor.getValue());
            return;
        }
        if (deferring && !executedBefore && !attempt.followsUncertainAttempt()) {
            deferItem(itemIndex, id); // The lookup can read the disk too.
            return;
        }
        StagedOperation staged = stagedById.get(id);
        DocumentVersion current = staged != null ? staged.version() : log.findVersion(id);
        if (current != null) {
            observedSeqNo = Math.max(observedSeqNo, current.seqNo());
        }
        if (staged == null && retryGuard.mayDependOnRolledBackAttempt(attempt, id, current)) {
            failWithUnknownOutcome(
                    itemIndex, "the primary changed and the document was written since the first attempt");
            return;
        }
        // The coordinator sends a refused item again under a new request id, so the checks for an earlier attempt come
        // first.
        if (refusal != null) {
            // A client that repeats a create learns from the conflict that its first attempt was stored.
            StoreException conflict = item.action() == WriteAction.CREATE && WriteBlock.isRefusal(refusal)
                    ? WriteConditions.findConflict(id, item, current)
                    : null;
            results.setFailure(itemIndex, conflict != null ? conflict : refusal);
            return;
        }
        if (deferring) {
            deferItem(itemIndex, id);
            return;
        }
        applyItem(itemIndex, item, id, current, staged);
        deferring |= isLimitReached();
    }

    private boolean isLimitReached() {
        return updatedSourceBytes >= MAX_UPDATED_SOURCE_BYTES
                || (host.isTickOverdue()
                        && host.getPorts().clock().getMonotonicMillis() - startMillis > MIN_TIME_SLICE_MILLIS);
    }

    /** Resolves an item that stored nothing against the version that {@code successor}, of a later item, replaced. */
    private void recoverResultBefore(int itemIndex, String id, Operation successor) {
        WriteItem item = request.getItem(itemIndex);
        boolean known = !retryGuard.mayFollowRolledBackOperation(successor.seqNo(), recoveredTerm) && !isLimitReached();
        DocumentVersion replaced = null;
        if (known && successor.previousSeqNo() != Operation.NO_SEQ_NO) {
            StoredOperation stored = successor.previousSeqNo() <= log.getGlobalCheckpoint()
                    ? log.getStore().findOperation(successor.previousSeqNo())
                    : log.getOperation(successor.previousSeqNo());
            known = stored != null;
            replaced = stored == null ? null : stored.getVersion();
            replacedOperation = stored;
        } else if (request.getItem(successor.itemIndex()).versionType() != VersionType.INTERNAL) {
            known = false; // Its version does not reveal that of a tombstone.
        } else if (successor.version() > 1) {
            replaced = new DocumentVersion(Operation.NO_SEQ_NO, recoveredTerm, successor.version() - 1, true);
        }
        if (known) {
            applyItem(itemIndex, item, id, replaced, null);
        }
        // A new request would execute the item after its successor.
        if (!known
                || (results.getOutcome(itemIndex) == WriteOutcome.FAILED
                        && results.getFailure(itemIndex).getStatus() == DEFERRED_STATUS)) {
            failWithUnknownOutcome(
                    itemIndex, "the result of the first attempt was lost, and a later item wrote the document");
        }
        replacedOperation = null;
    }

    private StoredOperation getOperation(long seqNo) {
        return replacedOperation != null ? replacedOperation : log.getOperation(seqNo);
    }

    private void applyItem(
            int itemIndex,
            WriteItem item,
            String id,
            @Nullable DocumentVersion current,
            @Nullable StagedOperation staged) {
        DocumentVersion live = current == null || current.deleted() ? null : current;
        StoreException conflict = WriteConditions.findConflict(id, item, current);
        if (conflict != null) {
            results.setFailure(itemIndex, conflict);
        } else if (item.action() == WriteAction.UPDATE) {
            resolveUpdate(itemIndex, id, current, live == null ? null : readSource(live, staged));
        } else if (item.action() == WriteAction.DELETE && live == null && item.versionType() == VersionType.INTERNAL) {
            // An externally versioned delete stores its tombstone, which rejects older versions that arrive later.
            results.setResult(
                    itemIndex,
                    WriteOutcome.NOT_FOUND,
                    Operation.NO_SEQ_NO,
                    log.getTerm(),
                    WriteConditions.computeNextVersion(item, current));
        } else {
            stageOperation(itemIndex, item, current, null);
        }
    }

    /** Every later item with an id is refused too, so the coordinator can resend them in their order. */
    private void deferItem(int itemIndex, String id) {
        String reason = executedBefore
                ? "an earlier attempt of the shard request stored other items, but not this one"
                : "earlier items of the shard request used up its time or its limit of " + MAX_UPDATED_SOURCE_BYTES
                        + " bytes, with updatedSourceBytes=" + updatedSourceBytes;
        results.setFailure(itemIndex, StoreException.ofOverload("[" + id + "]: " + reason));
    }

    private void resolveUpdate(
            int itemIndex, String id, @Nullable DocumentVersion current, byte @Nullable [] currentSource) {
        updatedSourceBytes += currentSource == null ? 0 : currentSource.length;
        byte[] mergedSource;
        try {
            mergedSource = updateFunction.applyUpdate(
                    id,
                    currentSource,
                    requestReader.seek(request.getSources(), itemIndex).toByteArray());
        } catch (RuntimeException failure) {
            // A client's update body must fail only its own item, never the copy.
            results.setFailure(itemIndex, StoreException.from(failure));
            return;
        }
        if (mergedSource != null) {
            results.addMergedBytes(Math.max(0, mergedSource.length - requestReader.getLength()));
            WriteItem item = request.getItem(itemIndex);
            if (current != null && currentSource != null) {
                item = inheritFromVersion(
                        item,
                        id,
                        current,
                        storesWriteTimes
                                && updateFunction.needsOriginalWriteTime(indexMetadata, currentSource, mergedSource));
            }
            stageOperation(itemIndex, item, current, mergedSource);
        } else {
            DocumentVersion unchanged = requireNonNull(current, "an update of a missing document cannot be a no-op");
            results.setResult(itemIndex, WriteOutcome.NOOP, unchanged.seqNo(), unchanged.term(), unchanged.version());
        }
    }

    /** An update without a routing keeps that of the document. */
    private WriteItem inheritFromVersion(WriteItem item, String id, DocumentVersion live, boolean inheritsWriteTime) {
        if (item.routing() != null && !inheritsWriteTime) {
            return item;
        }
        StagedOperation staged = stagedById.get(id);
        Operation previous;
        if (staged != null) {
            previous = staged.operation();
        } else {
            StoredOperation stored = getOperation(live.seqNo());
            previous = stored.batch().getOperation(stored.operationIndex());
        }
        return new WriteItem(
                item.action(),
                id,
                item.routing() != null ? item.routing() : previous.routing(),
                item.ifSeqNo(),
                item.ifPrimaryTerm(),
                item.versionType(),
                item.version(),
                inheritsWriteTime ? previous.getWriteMillis() : Operation.NO_TIME);
    }

    private byte[] readSource(DocumentVersion live, @Nullable StagedOperation staged) {
        if (staged == null) {
            StoredOperation stored = getOperation(live.seqNo());
            return historyReader.seek(stored.batch(), stored.operationIndex()).toByteArray();
        }
        byte[] mergedSource = staged.mergedSource();
        return mergedSource != null
                ? mergedSource
                : historyReader
                        .seek(request.getSources(), staged.operation().itemIndex())
                        .toByteArray();
    }

    private void stageOperation(
            int itemIndex, WriteItem item, @Nullable DocumentVersion current, byte @Nullable [] mergedSource) {
        if (executedBefore) {
            // The request's only batch lacks the item, so it had no effect, and a new request may execute it.
            deferring = true;
            deferItem(itemIndex, request.getId(itemIndex));
            return;
        }
        boolean isDelete = item.action() == WriteAction.DELETE;
        Operation operation = new Operation(
                log.getMaxSeqNo() + 1 + stagedOperations.size(),
                isDelete ? OperationType.DELETE : OperationType.INDEX,
                item.id(),
                item.routing(),
                WriteConditions.computeNextVersion(item, current),
                current == null || current.deleted() ? Operation.NO_SEQ_NO : current.seqNo(),
                request.getRequestId(),
                itemIndex,
                item.inheritedWriteMillis());
        StagedOperation staged = new StagedOperation(
                operation,
                new DocumentVersion(operation.seqNo(), log.getTerm(), operation.version(), isDelete),
                mergedSource);
        stagedOperations.add(staged);
        if (item.id() != null) {
            stagedById.put(item.id(), staged);
        }
        setStoredResult(operation, log.getTerm(), operation.previousSeqNo() != Operation.NO_SEQ_NO);
    }

    private void setStoredResult(Operation operation, long term, boolean existed) {
        WriteOutcome outcome = switch (operation.type()) {
            case INDEX -> existed ? WriteOutcome.UPDATED : WriteOutcome.CREATED;
            case DELETE -> existed ? WriteOutcome.DELETED : WriteOutcome.NOT_FOUND;
        };
        results.setResult(operation.itemIndex(), outcome, operation.seqNo(), term, operation.version());
        observedSeqNo = Math.max(observedSeqNo, operation.seqNo());
    }

    private void failWithUnknownOutcome(int itemIndex, String detail) {
        results.setFailure(
                itemIndex,
                StoreException.ofUnavailableShard("[" + request.getId(itemIndex) + "]: outcome unknown: " + detail));
    }

    private Batch buildBatch(long mappingVersion) {
        BatchBuilder builder = new BatchBuilder(log.getTerm(), mappingVersion);
        // The request's compressed blocks are reused unless most of their sources would be unreferenced.
        int unchangedCount = 0;
        for (StagedOperation staged : stagedOperations) {
            unchangedCount += staged.mergedSource() == null ? 1 : 0;
        }
        boolean reuseBlocks = 2 * unchangedCount > request.getItemCount();
        int firstSourceIndex = reuseBlocks ? builder.addBlocks(request.getSources()) : 0;
        for (StagedOperation staged : stagedOperations) {
            int itemIndex = staged.operation().itemIndex();
            byte[] source = staged.mergedSource();
            if (source == null && !reuseBlocks) {
                source = requestReader.seek(request.getSources(), itemIndex).toByteArray();
            }
            builder.addOperation(
                    staged.operation(),
                    source == null ? firstSourceIndex + itemIndex : builder.addSource(source, 0, source.length));
        }
        return builder.build();
    }
}
