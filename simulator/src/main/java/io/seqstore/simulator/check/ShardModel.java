package io.seqstore.simulator.check;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.VersionType;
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
 * The one history that all copies of a shard must agree on. An operation is <em>committed</em> once some copy's global
 * checkpoint has passed it, and rolled back if the checkpoint passed its slot without it.
 */
public final class ShardModel {
    private final Coverage coverage;
    private final Map<Long, OperationRecord> stampedBySeqNo = new HashMap<>();
    private final Map<TermDocument, OperationRecord> lastStampedInTerm = new HashMap<>();
    private final Map<Long, OperationRecord> predecessorsInTerm = new HashMap<>();
    private final NavigableMap<Long, OperationRecord> committedBySeqNo = new TreeMap<>();
    private final Map<String, List<OperationRecord>> committedById = new HashMap<>();
    private final Map<RequestId, WriteRequest> requests = new HashMap<>();
    private final TreeSet<Long> acknowledgedSeqNos = new TreeSet<>();

    /** Items that took effect, or that a client was told had not. None may take effect from now on. */
    private final Set<OperationRecord.ItemKey> settledItems = new HashSet<>();

    private long committedCheckpoint = -1;
    private boolean abandoned;

    private record TermDocument(long term, String id) {}

    public ShardModel(Coverage coverage) {
        this.coverage = coverage;
    }

    /** Ends all checks, because an operator accepted data loss. */
    public void abandonHistory() {
        abandoned = true;
    }

    public boolean isAbandoned() {
        return abandoned;
    }

    public long getCommittedCheckpoint() {
        return committedCheckpoint;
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
        if (existing == null) {
            OperationRecord predecessor =
                    lastStampedInTerm.put(new TermDocument(operation.term(), operation.id()), operation);
            if (predecessor != null) {
                predecessorsInTerm.put(operation.seqNo(), predecessor);
            }
        }
    }

    void recordAcknowledged(long seqNo) {
        checkRule(
                seqNo > committedCheckpoint || committedBySeqNo.containsKey(seqNo),
                "P1: a rolled-back write was acknowledged",
                findStamped(seqNo));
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
    }

    /** Checks the pointer by which the search index and compaction find the version that a committed operation replaces. */
    void checkPreviousSeqNo(OperationRecord operation, long previousSeqNo) {
        List<OperationRecord> versions = getCommittedVersions(operation.id());
        int index = versions.lastIndexOf(operation);
        long expectedSeqNo = index == 0 || versions.get(index - 1).deleted()
                ? -1
                : versions.get(index - 1).seqNo();
        checkRule(
                previousSeqNo == expectedSeqNo,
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
                settledItems.add(operation.item()),
                "P7: an item took effect twice, or after it was reported as not applied",
                operation);
        List<OperationRecord> versions = committedById.computeIfAbsent(operation.id(), _ -> new ArrayList<>());
        OperationRecord predecessor = predecessorsInTerm.get(operation.seqNo());
        checkConditions(operation, predecessor != null || versions.isEmpty() ? predecessor : versions.getLast());
        // A rolled-back write that this one built on has taken effect, in the sense of linearizability.
        while (predecessor != null && !committedBySeqNo.containsKey(predecessor.seqNo())) {
            coverage.countState(Coverage.State.DEPENDENT_WRITE_SURVIVED_ROLLBACK);
            checkRule(
                    settledItems.add(predecessor.item()),
                    "P7: a write built on an item reported as not applied",
                    operation,
                    predecessor);
            predecessor = predecessorsInTerm.get(predecessor.seqNo());
        }
        versions.add(operation);
        committedBySeqNo.put(operation.seqNo(), operation);
    }

    private void checkConditions(OperationRecord operation, @Nullable OperationRecord predecessor) {
        WriteItem item = requireNonNull(requests.get(operation.item().requestId()))
                .getItem(operation.item().itemIndex());
        long liveSeqNo = predecessor == null || predecessor.deleted() ? -1 : predecessor.seqNo();
        checkRule(
                ClientChecker.wouldStore(item, liveSeqNo),
                "P7: a write ignored its condition",
                item,
                operation,
                predecessor);
        boolean incremented = operation.version() == (predecessor == null ? 1 : predecessor.version() + 1);
        // Versions start again once a tombstone is compacted.
        checkRule(
                incremented
                        || (liveSeqNo < 0 && operation.version() == 1)
                        || item.versionType() != VersionType.INTERNAL,
                "P7: a write has the wrong version",
                operation,
                predecessor);
    }
}
