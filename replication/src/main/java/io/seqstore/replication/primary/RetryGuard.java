package io.seqstore.replication.primary;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.RequestId;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.replication.range.TermRanges;
import io.seqstore.replication.retry.OperationId;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides what a repeated or late attempt of a write request may still execute. */
final class RetryGuard {
    private final CopyLog log;
    private final int maxTrackedCount;

    /** For each term with operations above a slot that it may have filled and lost, the slot before the first of them. */
    private final NavigableMap<Long, Long> holeSeqNosByTerm = new TreeMap<>();

    /** The sorted hash codes of the ids that the last term wrote above its hole. */
    private final int[] dependentIdHashes;

    /** The ascending sequence numbers of those writes, and the predecessors that they named before {@code PredecessorRepair}. */
    private final long[] dependentSeqNos;

    private final long[] originalPreviousSeqNos;

    private final NavigableMap<RequestId, Integer> latestAttemptNumbers = new TreeMap<>();

    /** The highest request timestamp and the highest attempt number among the evicted entries. */
    private long evictedRequestMillis = -1;

    private int evictedAttemptNumber;

    /** Must be created at promotion, after the voids and before the global checkpoint advances. */
    RetryGuard(CopyLog log, ReplicationLimits limits) {
        this.log = log;
        maxTrackedCount = limits.maxTrackedRetryCount();
        TermRanges.Range previous = new TermRanges.Range(1, 0, -1);
        for (TermRanges.Range range : log.computeTermRanges().listRanges()) {
            // A term begins at least one window above the operations that it keeps.
            long lowestSeqNo = previous.toSeqNo() + 1 + (range.term() == previous.term() ? 0 : limits.window());
            // Only this promotion can have voided an operation of the last term.
            boolean followsEarlierVoids =
                    range.term() == log.getTerm() - 1 && range.fromSeqNo() <= log.getGlobalCheckpoint() + 1;
            if (range.fromSeqNo() != lowestSeqNo && !followsEarlierVoids) {
                holeSeqNosByTerm.putIfAbsent(range.term(), range.fromSeqNo() - 1);
            }
            previous = range;
        }
        Long holeSeqNo = holeSeqNosByTerm.get(log.getTerm() - 1);
        List<Batch> batches = holeSeqNo == null
                ? List.of()
                : log.getTailBatches(holeSeqNo + 1).stream()
                        .filter(batch -> !batch.hasOnlyGeneratedIds())
                        .toList();
        dependentSeqNos = batches.stream()
                .flatMapToLong(
                        batch -> IntStream.range(0, batch.getOperationCount()).mapToLong(batch::getSeqNo))
                .toArray();
        originalPreviousSeqNos = batches.stream()
                .flatMapToLong(
                        batch -> IntStream.range(0, batch.getOperationCount()).mapToLong(batch::getPreviousSeqNo))
                .toArray();
        dependentIdHashes = batches.stream()
                .flatMapToInt(batch -> IntStream.range(0, batch.getOperationCount())
                        .map(index -> batch.getId(index).hashCode()))
                .sorted()
                .toArray();
    }

    /**
     * Returns false for an attempt that a later one has overtaken. If the later one stored nothing, no batch would stop
     * the earlier one from taking effect after the client had its answer.
     *
     * <p>A request that may have been evicted counts as having reached every evicted attempt number. If it has not, its
     * coordinator retries until it does, so a wrong timestamp costs only time.
     */
    boolean registerAttempt(RequestId requestId, WriteAttempt attempt) {
        int assumedNumber = requestId.getTimestampMillis() <= evictedRequestMillis ? evictedAttemptNumber : 0;
        if (attempt.number() < latestAttemptNumbers.getOrDefault(requestId, assumedNumber)) {
            return false;
        }
        if (attempt.followsUncertainAttempt()) {
            latestAttemptNumbers.put(requestId, attempt.number());
            if (latestAttemptNumbers.size() > maxTrackedCount) {
                Map.Entry<RequestId, Integer> evicted = latestAttemptNumbers.pollFirstEntry();
                evictedRequestMillis =
                        Math.max(evictedRequestMillis, evicted.getKey().getTimestampMillis());
                evictedAttemptNumber = Math.max(evictedAttemptNumber, evicted.getValue());
            }
        }
        return true;
    }

    /**
     * Returns whether a surviving write to the document may have depended on a rolled-back execution of the request. Such a write
     * lies above the voided original, and has its term, since a primary stamps nothing before all earlier terms are stable.
     */
    boolean mayDependOnRolledBackAttempt(WriteAttempt attempt, String id, @Nullable DocumentVersion current) {
        long lastTerm = log.getTerm() - 1;
        if (!attempt.followsUncertainAttempt() || attempt.firstUncertainTerm() > lastTerm) {
            return false;
        }
        Map.Entry<Long, Long> hole = holeSeqNosByTerm.ceilingEntry(attempt.firstUncertainTerm());
        // A dependent delete may have been compacted together with its tombstone.
        long lastWriteSeqNo = current == null ? log.getStore().getUnreplayableSeqNo() : current.seqNo();
        return (hole != null && hole.getKey() < lastTerm && lastWriteSeqNo > hole.getValue())
                || Arrays.binarySearch(dependentIdHashes, id.hashCode()) >= 0;
    }

    /** Returns whether sequence numbers prove that the request's id has not expired, whatever any clock has shown. */
    boolean isTooRecentToExpire(WriteAttempt attempt) {
        OperationId preceding = attempt.precedingOperation();
        long precedingSeqNo = -1;
        for (TermRanges.Range range : log.computeTermRanges().listRanges()) {
            if (range.term() < attempt.firstUncertainTerm()) {
                precedingSeqNo = range.toSeqNo();
            } else if (range.term() == attempt.firstUncertainTerm() && range.term() == preceding.term()) {
                // After a forced promotion, this history can lack the operation.
                precedingSeqNo = Math.min(preceding.seqNo(), range.toSeqNo());
            }
        }
        return log.getGlobalCheckpoint() - precedingSeqNo <= CopyStore.REQUEST_RETENTION_SEQ_NOS;
    }

    /** Returns whether the operation with {@code seqNo} and {@code term} may have been resolved against one that was rolled back. */
    boolean mayFollowRolledBackOperation(long seqNo, long term) {
        return seqNo > holeSeqNosByTerm.getOrDefault(term, Long.MAX_VALUE);
    }

    /** Returns whether a stable operation above the last term's hole still follows the version that it was resolved against. */
    boolean hasOriginalPredecessor(Operation operation) {
        int index = Arrays.binarySearch(dependentSeqNos, operation.seqNo());
        return index >= 0 && originalPreviousSeqNos[index] == operation.previousSeqNo();
    }
}
