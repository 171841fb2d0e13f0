package io.seqstore.simulator.check;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.port.StoredOperation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Checks the answers that clients of one shard receive. A document's operations linearize in sequence order, so each
 * answer must be explained by a version no older than any that a client had seen when the request began.
 */
public final class ClientChecker {
    private static final int UNKNOWN_OUTCOME_STATUS = 503;
    private static final int OVERLOAD_STATUS = 429;

    private final ShardModel model;
    private final Coverage coverage;
    private final Map<String, Long> observedSeqNosById = new HashMap<>();

    public ClientChecker(ShardModel model, Coverage coverage) {
        this.model = model;
        this.coverage = coverage;
    }

    /** Returns whether an internally versioned item stores an operation. Simulated updates are upserts. */
    static boolean wouldStore(WriteItem item, long liveSeqNo) {
        return (item.ifSeqNo() < 0 || item.ifSeqNo() == liveSeqNo)
                && switch (item.action()) {
                    case CREATE -> liveSeqNo < 0;
                    case DELETE -> liveSeqNo >= 0 || item.versionType() != VersionType.INTERNAL;
                    case INDEX, UPDATE -> true;
                };
    }

    /** Returns the check for the results of a write that begins now. */
    public Consumer<WriteResults> beginWrite(WriteRequest request) {
        model.recordRequest(request);
        long[] minimumSeqNos = new long[request.getItemCount()];
        Arrays.setAll(minimumSeqNos, index -> getObservedSeqNo(request.getId(index)));
        return results -> {
            for (int index = 0; index < minimumSeqNos.length && !model.isAbandoned(); index++) {
                checkResult(request, results, index, minimumSeqNos[index]);
            }
        };
    }

    /** Records that a client was told that no item of {@code request} was applied. */
    public void recordRefusal(WriteRequest request) {
        for (int index = 0; index < request.getItemCount(); index++) {
            model.recordNotApplied(new OperationRecord.ItemKey(request.getRequestId(), index));
        }
    }

    /** Returns the check for the result of a get that begins now. */
    public Consumer<Optional<StoredOperation>> beginGet(String id) {
        long minimumSeqNo = getObservedSeqNo(id);
        return result -> {
            if (model.isAbandoned()) {
                return;
            }
            coverage.countState(Coverage.State.ANSWERED_READ);
            Optional<OperationRecord> found = result.map(
                    stored -> OperationRecord.of(stored.batch(), stored.operationIndex(), new SourceReader()));
            found.ifPresent(operation -> checkRule(
                    model.getCommittedVersions(id).contains(operation),
                    "P7: a get showed an operation that can be rolled back",
                    operation));
            long foundSeqNo = found.map(OperationRecord::seqNo).orElse(-1L);
            checkRule(
                    observeVersion(id, minimumSeqNo, liveSeqNo -> liveSeqNo == foundSeqNo),
                    "P3: a get was stale",
                    id,
                    found,
                    minimumSeqNo);
        };
    }

    /** Returns the check for the result of a search's read barrier that begins now. */
    public Consumer<Long> beginBarrier() {
        long acknowledgedSeqNo = model.getHighestAcknowledgedSeqNo();
        return seqNo -> checkRule(
                model.isAbandoned() || (acknowledgedSeqNo <= seqNo && seqNo <= model.getCommittedCheckpoint()),
                "P7: a search view misses an acknowledged write or is not stable",
                seqNo,
                acknowledgedSeqNo);
    }

    private void checkResult(WriteRequest request, WriteResults results, int index, long minimumSeqNo) {
        String id = request.getId(index);
        WriteItem item = request.getItem(index);
        OperationRecord.ItemKey key = new OperationRecord.ItemKey(request.getRequestId(), index);
        WriteOutcome outcome = results.getOutcome(index);
        long seqNo = results.getSeqNo(index);
        if (outcome == WriteOutcome.FAILED && results.getFailure(index).getStatus() == UNKNOWN_OUTCOME_STATUS) {
            coverage.countState(Coverage.State.RETRY_WITH_UNKNOWN_OUTCOME);
        } else if (outcome == WriteOutcome.FAILED && results.getFailure(index).getStatus() == OVERLOAD_STATUS) {
            model.recordNotApplied(key);
        } else if (hasStored(results, index)) {
            coverage.countState(Coverage.State.ACKNOWLEDGED_WRITE);
            OperationRecord stamped = model.findStamped(seqNo);
            checkRule(
                    stamped != null
                            && stamped.item().equals(key)
                            && stamped.term() == results.getTerm(index)
                            && stamped.version() == results.getVersion(index),
                    "a result describes another operation",
                    key,
                    stamped);
            checkRule(seqNo > minimumSeqNo, "P7: a write was ordered before an earlier one", stamped, minimumSeqNo);
            model.recordAcknowledged(seqNo);
            observedSeqNosById.merge(id, seqNo, Math::max);
        } else {
            coverage.countState(Coverage.State.RESULT_WITHOUT_OPERATION);
            model.recordNotApplied(key);
            boolean explained = observeVersion(
                    id,
                    minimumSeqNo,
                    liveSeqNo -> outcome == WriteOutcome.NOOP
                            ? liveSeqNo == seqNo
                            : item.versionType() != VersionType.INTERNAL || !wouldStore(item, liveSeqNo));
            checkRule(
                    explained,
                    "P7: no stable, current version explains a result that stores nothing",
                    item,
                    outcome,
                    minimumSeqNo);
        }
    }

    private static boolean hasStored(WriteResults results, int index) {
        return results.getOutcome(index) != WriteOutcome.FAILED
                && results.getOutcome(index) != WriteOutcome.NOOP
                && results.getSeqNo(index) >= 0;
    }

    /** Finds the oldest committed state at or after {@code minimumSeqNo} whose live sequence number, or -1, explains an answer. */
    private boolean observeVersion(String id, long minimumSeqNo, LongPredicate explainsAnswer) {
        if (minimumSeqNo < 0 && explainsAnswer.test(-1)) {
            return true;
        }
        for (OperationRecord version : model.getCommittedVersions(id)) {
            if (version.seqNo() >= minimumSeqNo && explainsAnswer.test(version.deleted() ? -1 : version.seqNo())) {
                observedSeqNosById.merge(id, version.seqNo(), Math::max);
                return true;
            }
        }
        return false;
    }

    private long getObservedSeqNo(String id) {
        return observedSeqNosById.getOrDefault(id, -1L);
    }
}
