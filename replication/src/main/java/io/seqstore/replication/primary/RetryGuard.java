package io.seqstore.replication.primary;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.RequestId;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides what a repeated or late attempt of a write request may still execute. */
final class RetryGuard {
    private final CopyLog log;
    private final int maxTrackedCount;

    /** The first slot that this promotion voided below a kept operation, or {@link Long#MAX_VALUE}. */
    private final long firstHoleSeqNo;

    private final NavigableMap<RequestId, Integer> latestAttemptNumbers = new TreeMap<>();

    /** The highest request timestamp and the highest attempt number among the evicted entries. */
    private long evictedRequestMillis = -1;

    private int evictedAttemptNumber;

    /** Must be created at promotion, before the global checkpoint advances. */
    RetryGuard(CopyLog log, int maxTrackedCount) {
        this.log = log;
        this.maxTrackedCount = maxTrackedCount;
        RangeSet slots = log.getHeldSlots();
        slots.addRange(0, log.getGlobalCheckpoint());
        long checkpoint = slots.getCheckpoint();
        firstHoleSeqNo = slots.countMembers() > checkpoint + 1 ? checkpoint + 1 : Long.MAX_VALUE;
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

    /** Returns whether a surviving write to the document may have depended on a rolled-back execution of the request. */
    boolean mayDependOnRolledBackAttempt(WriteAttempt attempt, @Nullable DocumentVersion current) {
        if (!attempt.followsUncertainAttempt()) {
            return false;
        }
        // A dependent write lies above the voided original.
        long lowestOriginalSeqNo = getLowestRolledBackSeqNo(attempt.firstUncertainTerm());
        if (current == null) {
            // A dependent delete may have been compacted together with its tombstone.
            return log.getStore().getUnreplayableSeqNo() > lowestOriginalSeqNo;
        }
        return current.seqNo() > lowestOriginalSeqNo && current.term() >= attempt.firstUncertainTerm();
    }

    /** Returns a lower bound of the slots in which an operation of {@code term}, or of a later one, was rolled back. */
    long getLowestRolledBackSeqNo(long term) {
        if (term == log.getTerm()) {
            return Long.MAX_VALUE;
        }
        // Only this promotion can have voided an operation of the last term.
        return term == log.getTerm() - 1 ? firstHoleSeqNo : 0;
    }
}
