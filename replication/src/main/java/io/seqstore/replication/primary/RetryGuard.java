package io.seqstore.replication.primary;

import io.seqstore.common.batch.RequestId;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.range.RangeSet;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Decides what a repeated or late attempt of a write request may still execute. */
final class RetryGuard {
    private static final int MAX_TRACKED_REQUESTS = 16_384;

    private final CopyLog log;

    /** The first slot that this promotion voided below a kept operation, or {@link Long#MAX_VALUE}. */
    private final long firstHoleSeqNo;

    private final LinkedHashMap<RequestId, Integer> latestAttemptNumbers = new LinkedHashMap<>();

    /** Must be created at promotion, before the global checkpoint advances. */
    RetryGuard(CopyLog log) {
        this.log = log;
        RangeSet slots = log.getHeldSlots();
        slots.addRange(0, log.getGlobalCheckpoint());
        long checkpoint = slots.getCheckpoint();
        firstHoleSeqNo = slots.countMembers() > checkpoint + 1 ? checkpoint + 1 : Long.MAX_VALUE;
    }

    /**
     * Returns false for an attempt that a later one has overtaken. If the later one stored nothing, no batch would stop
     * the earlier one from taking effect after the client had its answer.
     */
    boolean registerAttempt(RequestId requestId, WriteAttempt attempt) {
        if (attempt.number() < latestAttemptNumbers.getOrDefault(requestId, 0)) {
            return false;
        }
        if (attempt.followsUncertainAttempt()) {
            latestAttemptNumbers.put(requestId, attempt.number());
            if (latestAttemptNumbers.size() > MAX_TRACKED_REQUESTS) {
                latestAttemptNumbers.pollFirstEntry();
            }
        }
        return true;
    }

    /** Returns whether a surviving write to the document may have depended on a rolled-back execution of the request. */
    boolean mayDependOnRolledBackAttempt(WriteAttempt attempt, @Nullable DocumentVersion current) {
        if (!attempt.followsUncertainAttempt() || attempt.firstUncertainTerm() == log.getTerm()) {
            return false;
        }
        // A dependent write lies above the voided original. Only this promotion can have voided one of the last term.
        long lowestOriginalSeqNo = attempt.firstUncertainTerm() == log.getTerm() - 1 ? firstHoleSeqNo : 0;
        if (current == null) {
            // A dependent delete may have been compacted together with its tombstone.
            return log.getStore().getUnreplayableSeqNo() > lowestOriginalSeqNo;
        }
        return current.seqNo() > lowestOriginalSeqNo && current.term() >= attempt.firstUncertainTerm();
    }
}
