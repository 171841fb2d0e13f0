package io.seqstore.simulator.check;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The history that all copies of a shard with one {@code historyId} must agree on. An operation is <em>committed</em> once some copy's global
 * checkpoint has passed it, and rolled back if the checkpoint passed its slot without it.
 */
public final class ShardModel {
    private final Coverage coverage;
    private final boolean tombstonesExpire;
    private final Map<Long, OperationRecord> stampedBySeqNo = new HashMap<>();
    private final Map<TermDocument, OperationRecord> lastStampedInTerm = new HashMap<>();
    private final Map<Long, OperationRecord> predecessors = new HashMap<>();
    private final NavigableMap<Long, OperationRecord> committedBySeqNo = new TreeMap<>();
    private final Map<String, List<OperationRecord>> committedById = new HashMap<>();
    private final Map<RequestId, WriteRequest> requests = new HashMap<>();
    private final TreeSet<Long> acknowledgedSeqNos = new TreeSet<>();

    /** Items that took effect, or that a client was told had not. None may take effect from now on. */
    private final Set<OperationRecord.ItemKey> settledItems = new HashSet<>();

    private long committedCheckpoint = -1;

    /** The end of what a forced promotion took over from an abandoned history. */
    private long inheritedCheckpoint = -1;

    private boolean abandoned;

    /** The history that this one replaced, if the promoted copy held every acknowledged write. */
    private @Nullable ShardModel preservedHistory;

    private record TermDocument(long term, String id) {}

    /** With {@code tombstonesExpire}, a write may treat a deleted document as one that never existed. */
    public ShardModel(Coverage coverage, boolean tombstonesExpire) {
        this.coverage = coverage;
        this.tombstonesExpire = tombstonesExpire;
    }

    /** Ends all checks, because an operator accepted data loss. */
    public void abandonHistory() {
        abandoned = true;
    }

    /** Records that an operator started this history from an intact candidate of {@code previous}, so no acknowledged write may be lost. */
    public void preserveHistory(ShardModel previous) {
        preservedHistory = previous;
    }

    /** Must be called once the shard has converged. */
    public void checkPreservedWrites() {
        for (ShardModel previous = preservedHistory;
                previous != null && !abandoned;
                previous = previous.preservedHistory) {
            for (long seqNo : previous.acknowledgedSeqNos) {
                OperationRecord operation = requireNonNull(previous.findStamped(seqNo));
                boolean mayBeCompacted =
                        seqNo <= inheritedCheckpoint && (operation.deleted() || wasSuperseded(operation));
                checkRule(
                        operation.equals(committedBySeqNo.get(seqNo)) || mayBeCompacted,
                        "P1: the promotion of an intact candidate lost an acknowledged write",
                        operation);
            }
        }
    }

    /** Returns whether a preserved history had committed a later version of the document. */
    private boolean wasSuperseded(OperationRecord operation) {
        return preservedHistory != null
                && (preservedHistory.getCommittedVersions(operation.id()).stream()
                                .anyMatch(version -> version.seqNo() > operation.seqNo())
                        || preservedHistory.wasSuperseded(operation));
    }

    public boolean isAbandoned() {
        return abandoned;
    }

    public long getCommittedCheckpoint() {
        return committedCheckpoint;
    }

    /** Returns whether a primary of this history has made a slot stable. */
    public boolean hasStarted() {
        return committedCheckpoint > inheritedCheckpoint;
    }

    public int getCommittedOperationCount() {
        return committedBySeqNo.size();
    }

    public Set<String> getCommittedIds() {
        return committedById.keySet();
    }

    public long getHighestAcknowledgedSeqNo() {
        return acknowledgedSeqNos.isEmpty() ? -1 : acknowledgedSeqNos.last();
    }

    public Set<Long> getAcknowledgedAbove(long seqNo) {
        return acknowledgedSeqNos.tailSet(seqNo, false);
    }

    List<OperationRecord> getCommittedVersions(String id) {
        return committedById.getOrDefault(id, List.of());
    }

    @Nullable
    OperationRecord findStamped(long seqNo) {
        return stampedBySeqNo.get(seqNo);
    }

    void recordRequest(WriteRequest request) {
        requests.put(request.getRequestId(), request);
    }

    void recordStored(OperationRecord operation) {
        OperationRecord existing = stampedBySeqNo.putIfAbsent(operation.seqNo(), operation);
        checkRule(
                existing == null || existing.equals(operation),
                "P2: two operations hold one sequence number",
                existing,
                operation);
        if (existing != null) {
            return;
        }
        OperationRecord predecessor =
                lastStampedInTerm.put(new TermDocument(operation.term(), operation.id()), operation);
        if (predecessor == null) {
            // The window keeps a primary from stamping before the operations of earlier terms are stable.
            for (OperationRecord version : getCommittedVersions(operation.id())) {
                predecessor = version.seqNo() < operation.seqNo() ? version : predecessor;
            }
        }
        if (predecessor != null) {
            predecessors.put(operation.seqNo(), predecessor);
        }
        WriteRequest request = requests.get(operation.item().requestId());
        // A deposed primary can stamp a slot that is already void, from a state that no client sees.
        if (request != null && operation.seqNo() > committedCheckpoint) {
            checkResolution(request, operation, predecessor);
        }
    }

    /** Starts the history with the stable operations of the copy that an operator promoted. */
    void inheritOperations(Map<Long, OperationRecord> operations, long checkpoint) {
        stampedBySeqNo.putAll(operations);
        operations.values().forEach(this::commitOperation);
        committedCheckpoint = checkpoint;
        inheritedCheckpoint = checkpoint;
    }

    /** Returns whether a primary may act on another version than {@code current}: an expired or an inherited tombstone's. */
    boolean isVersionUncertain(@Nullable OperationRecord current) {
        return current == null ? inheritedCheckpoint >= 0 : current.deleted() && tombstonesExpire;
    }

    /** Checks whether a result is right to say that the document {@code existed} before {@code operation}. */
    void checkOutcome(WriteItem item, OperationRecord operation, boolean existed) {
        OperationRecord predecessor = predecessors.get(operation.seqNo());
        // An unconditional write can be linearized with or without a predecessor that was rolled back.
        boolean unconditional = item.versionType() != VersionType.INTERNAL
                || (item.action() == WriteAction.INDEX && item.ifSeqNo() < 0);
        checkRule(
                existed == WriteSemantics.isLive(predecessor)
                        || (unconditional && predecessor != null && isRolledBack(predecessor.seqNo())),
                "P7: a result has the wrong outcome",
                item,
                operation,
                predecessor);
    }

    void recordAcknowledged(long seqNo) {
        checkRule(!isRolledBack(seqNo), "P1: a rolled-back write was acknowledged", findStamped(seqNo));
        acknowledgedSeqNos.add(seqNo);
    }

    void recordNotApplied(OperationRecord.ItemKey item) {
        checkRule(settledItems.add(item), "P7: an item that took effect was reported as not applied", item);
    }

    /** Compares a copy's stable operations in a range with the history, which they extend if they go beyond it. */
    void recordStable(
            long fromSeqNo, long toSeqNo, long unreplayableSeqNo, NavigableMap<Long, OperationRecord> operations) {
        for (OperationRecord operation : operations.values()) {
            if (operation.seqNo() > committedCheckpoint) {
                commitOperation(operation);
            }
            checkRule(
                    operation.equals(committedBySeqNo.get(operation.seqNo())),
                    "P2: a copy has a stable operation that others lack",
                    operation);
        }
        for (OperationRecord expected :
                committedBySeqNo.subMap(fromSeqNo, true, toSeqNo, true).values()) {
            boolean droppable = expected.seqNo() <= unreplayableSeqNo
                    && (expected.deleted()
                            || !getCommittedVersions(expected.id()).getLast().equals(expected));
            checkRule(
                    droppable || operations.containsKey(expected.seqNo()),
                    "P2: a copy lacks a stable operation",
                    expected);
        }
        for (long seqNo : acknowledgedSeqNos.subSet(fromSeqNo, true, toSeqNo, true)) {
            checkRule(
                    committedBySeqNo.containsKey(seqNo),
                    "P1: an acknowledged write was rolled back",
                    findStamped(seqNo));
        }
        committedCheckpoint = Math.max(committedCheckpoint, toSeqNo);
        operations.values().forEach(this::checkBatchIsWhole);
    }

    /** Checks the pointer by which the search index and compaction find the version that a committed operation replaces. */
    void checkPreviousSeqNo(OperationRecord operation, long previousSeqNo) {
        List<OperationRecord> versions = getCommittedVersions(operation.id());
        int index = versions.lastIndexOf(operation);
        long expectedSeqNo = index == 0 || versions.get(index - 1).deleted()
                ? -1
                : versions.get(index - 1).seqNo();

        checkRule(
                previousSeqNo == expectedSeqNo || operation.seqNo() <= inheritedCheckpoint,
                "a stable operation names the wrong predecessor",
                operation,
                previousSeqNo,
                expectedSeqNo);
    }

    private void commitOperation(OperationRecord operation) {
        checkRule(
                operation.equals(findStamped(operation.seqNo())),
                "P2: a stable operation was never stamped",
                operation);
        checkRule(
                settleItem(operation.item()),
                "P7: an item took effect twice, or after it was reported as not applied",
                operation);
        List<OperationRecord> versions = committedById.computeIfAbsent(operation.id(), _ -> new ArrayList<>());
        // Unlike the check above, this one also covers the requests from before a forced promotion.
        checkRule(
                versions.stream().noneMatch(version -> version.item().equals(operation.item())),
                "P7: a history holds an item twice",
                operation);
        OperationRecord predecessor = predecessors.get(operation.seqNo());
        // A rolled-back write that this one built on has taken effect, in the sense of linearizability.
        while (predecessor != null && !committedBySeqNo.containsKey(predecessor.seqNo())) {
            coverage.countState(Coverage.State.DEPENDENT_WRITE_SURVIVED_ROLLBACK);
            checkRule(
                    settleItem(predecessor.item()),
                    "P7: a write built on an item reported as not applied",
                    operation,
                    predecessor);
            predecessor = predecessors.get(predecessor.seqNo());
        }
        versions.add(operation);
        committedBySeqNo.put(operation.seqNo(), operation);
    }

    /** Returns false if the item was settled before. A request from before a forced promotion has no guarantee. */
    private boolean settleItem(OperationRecord.ItemKey item) {
        return settledItems.add(item) || !requests.containsKey(item.requestId());
    }

    private void checkBatchIsWhole(OperationRecord operation) {
        for (long seqNo : new long[] {operation.seqNo() - 1, operation.seqNo() + 1}) {
            OperationRecord neighbor = findStamped(seqNo);
            checkRule(
                    neighbor == null
                            || neighbor.term() != operation.term()
                            || !neighbor.item()
                                    .requestId()
                                    .equals(operation.item().requestId())
                            || seqNo <= inheritedCheckpoint
                            || !isRolledBack(seqNo),
                    "a batch was rolled back in part",
                    operation,
                    neighbor);
        }
    }

    private boolean isRolledBack(long seqNo) {
        return seqNo <= committedCheckpoint && !committedBySeqNo.containsKey(seqNo);
    }

    private void checkResolution(
            WriteRequest request, OperationRecord operation, @Nullable OperationRecord predecessor) {
        int itemIndex = operation.item().itemIndex();
        WriteItem item = request.getItem(itemIndex);
        checkRule(
                WriteSemantics.meetsConditions(item, isVersionUncertain(predecessor) ? null : predecessor),
                "P7: a write ignored its condition",
                item,
                operation,
                predecessor);
        checkRule(
                operation.version() == WriteSemantics.computeVersion(item, predecessor)
                        || (isVersionUncertain(predecessor) && (predecessor == null || operation.version() == 1)),
                "P7: a write has the wrong version",
                operation,
                predecessor);
        checkRule(
                operation.id().equals(request.getId(itemIndex))
                        && operation.source().equals(WriteSemantics.computeSource(request, itemIndex, predecessor)),
                "P7: a write stored the wrong document",
                operation,
                predecessor);
    }
}
