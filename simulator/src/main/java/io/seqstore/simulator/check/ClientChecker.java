package io.seqstore.simulator.check;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.port.StoredOperation;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers that clients of one shard receive. A document's operations linearize in sequence order, so each
 * answer must be explained by a version no older than any that a client had seen when the request began.
 */
public final class ClientChecker {
    private static final int UNKNOWN_OUTCOME_STATUS = 503;
    private static final int OVERLOAD_STATUS = 429;
    private static final int WRITE_BLOCK_STATUS = 403;

    private final ShardModel model;
    private final Coverage coverage;
    private final BooleanSupplier isWriteBlocked;
    private final Map<String, Long> observedSeqNosById = new HashMap<>();

    public ClientChecker(ShardModel model, Coverage coverage, BooleanSupplier isWriteBlocked) {
        this.model = model;
        this.coverage = coverage;
        this.isWriteBlocked = isWriteBlocked;
    }

    /** Returns the check for the results of a write that begins now. */
    public Consumer<WriteResults> beginWrite(WriteRequest request) {
        model.recordRequest(request);
        Map<String, Long> minimumSeqNosById = new HashMap<>();
        for (int index = 0; index < request.getItemCount(); index++) {
            minimumSeqNosById.computeIfAbsent(request.getId(index), this::getObservedSeqNo);
        }
        return results -> {
            for (int index = 0; index < request.getItemCount() && !model.isAbandoned(); index++) {
                int itemIndex = index;
                minimumSeqNosById.computeIfPresent(
                        request.getId(index), (_, seqNo) -> checkResult(request, results, itemIndex, seqNo));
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

            checkRule(
                    observeVersion(
                                    id,
                                    minimumSeqNo,
                                    current -> found.equals(
                                            Optional.ofNullable(current).filter(WriteSemantics::isLive)))
                            .isPresent(),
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

    /** Returns the version at which the item is linearized, which later items on its document must not precede. */
    private long checkResult(WriteRequest request, WriteResults results, int index, long minimumSeqNo) {
        String id = request.getId(index);
        WriteItem item = request.getItem(index);
        OperationRecord.ItemKey key = new OperationRecord.ItemKey(request.getRequestId(), index);
        WriteOutcome outcome = results.getOutcome(index);
        long seqNo = results.getSeqNo(index);
        if (outcome == WriteOutcome.FAILED && results.getFailure(index).getStatus() == UNKNOWN_OUTCOME_STATUS) {
            coverage.countState(Coverage.State.RETRY_WITH_UNKNOWN_OUTCOME);
        } else if (outcome == WriteOutcome.FAILED && results.getFailure(index).getStatus() == OVERLOAD_STATUS) {
            model.recordNotApplied(key);
        } else if (outcome == WriteOutcome.FAILED && results.getFailure(index).getStatus() == WRITE_BLOCK_STATUS) {
            checkRule(isWriteBlocked.getAsBoolean(), "an index without a write block refused a write with 403", item);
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
            model.checkOutcome(
                    item, requireNonNull(stamped), outcome == WriteOutcome.UPDATED || outcome == WriteOutcome.DELETED);
            model.recordAcknowledged(seqNo);
            observedSeqNosById.merge(id, seqNo, Math::max);
            return seqNo;
        } else {
            coverage.countState(Coverage.State.RESULT_WITHOUT_OPERATION);
            model.recordNotApplied(key);
            OptionalLong explainingSeqNo = observeVersion(
                    id,
                    minimumSeqNo,
                    current -> outcome == WriteOutcome.NOOP
                            ? current != null
                                    && current.seqNo() == seqNo
                                    && WriteSemantics.computeSource(request, index, current) == null
                            : !WriteSemantics.meetsConditions(item, current)
                                    || (current == null
                                            && item.versionType() != VersionType.INTERNAL
                                            && model.isVersionUncertain(null)));
            checkRule(
                    explainingSeqNo.isPresent(),
                    "P7: no stable, current version explains a result that stores nothing",
                    item,
                    outcome,
                    minimumSeqNo);
            return explainingSeqNo.getAsLong();
        }
        return minimumSeqNo;
    }

    private static boolean hasStored(WriteResults results, int index) {
        return results.getOutcome(index) != WriteOutcome.FAILED
                && results.getOutcome(index) != WriteOutcome.NOOP
                && results.getSeqNo(index) >= 0;
    }

    /** Finds the oldest committed state at or after {@code minimumSeqNo} that explains an answer. */
    private OptionalLong observeVersion(
            String id, long minimumSeqNo, Predicate<@Nullable OperationRecord> explainsAnswer) {
        if (minimumSeqNo < 0 && explainsAnswer.test(null)) {
            return OptionalLong.of(-1);
        }
        for (OperationRecord version : model.getCommittedVersions(id)) {
            if (version.seqNo() >= minimumSeqNo && explainsAnswer.test(version)) {
                observedSeqNosById.merge(id, version.seqNo(), Math::max);
                return OptionalLong.of(version.seqNo());
            }
        }
        return OptionalLong.empty();
    }

    private long getObservedSeqNo(String id) {
        return observedSeqNosById.getOrDefault(id, -1L);
    }
}
