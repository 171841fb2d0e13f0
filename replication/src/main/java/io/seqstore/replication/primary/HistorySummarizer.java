package io.seqstore.replication.primary;

import io.seqstore.common.RangeSet;
import io.seqstore.common.metadata.HistorySummary;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.log.CopyLog;

/** Computes the {@link HistorySummary} that a primary sends with each compare-and-set. */
final class HistorySummarizer {
    /** Bounds the size of the metadata. The newest ranges are kept. */
    private static final int MAX_VOIDED_RANGE_COUNT = 64;

    private final CopyContext copy;
    private final CopyLog log;
    private final WritePipeline writes;
    private final RangeSet voidedSlots;

    /** An aborted term has recorded voids in slots that this primary keeps or will assign. */
    private final boolean contradictsRecord;

    /** Must be created at promotion, after the voids. */
    HistorySummarizer(CopyContext copy, WritePipeline writes) {
        this.copy = copy;
        this.writes = writes;
        log = copy.getLog();
        long fromSeqNo = log.getRetentionFloor() + 1;
        RangeSet recordedSlots = copy.getShard().historySummary().voidedSlots();
        if (hasStaleCopy() && !recordedSlots.isEmpty()) {
            // The floor passes the checkpoint of a copy whose retention window has ended.
            fromSeqNo = Math.min(fromSeqNo, recordedSlots.getFrom(0));
        }
        voidedSlots = RangeSet.of(fromSeqNo, log.getMaxSeqNo());
        log.computeTermRanges()
                .listRanges()
                .forEach(range -> voidedSlots.removeRange(range.fromSeqNo(), range.toSeqNo()));
        int excessCount = voidedSlots.getRangeCount() - MAX_VOIDED_RANGE_COUNT;
        if (excessCount > 0) {
            voidedSlots.removeRange(0, voidedSlots.getTo(excessCount - 1));
        }
        RangeSet revivedSlots = recordedSlots.findOverlap(log.getGlobalCheckpoint() + 1, Long.MAX_VALUE - 1);
        voidedSlots.forEachRange(revivedSlots::removeRange);
        contradictsRecord = !revivedSlots.isEmpty();
    }

    HistorySummary computeSummary() {
        HistorySummary recorded = copy.getShard().historySummary();
        // Voids that are not durable yet are no part of any history.
        if (!log.isReconciled()) {
            return recorded;
        }
        boolean becameFrozen = !recorded.hasFrozenCheckpoint()
                && copy.hasEligibleCopies()
                && writes.getHighestAcknowledgedSeqNo() <= log.getGlobalCheckpoint();
        long frozenCheckpoint = becameFrozen ? log.getGlobalCheckpoint() : recorded.frozenCheckpoint();
        return new HistorySummary(log.getHistoryId(), voidedSlots, frozenCheckpoint);
    }

    /** Returns whether the metadata lacks something that the promotion of a stale or restarted copy would need. */
    boolean hasUnrecordedChange() {
        return (copy.hasEligibleCopies() || hasUnrecordedVoids())
                && !computeSummary().equals(copy.getShard().historySummary());
    }

    /** Returns whether a forced promotion would keep an operation that this primary has voided, or drop one that it has not. */
    boolean hasUnrecordedVoids() {
        return (hasStaleCopy() || contradictsRecord)
                && !voidedSlots.equals(copy.getShard().historySummary().voidedSlots());
    }

    private boolean hasStaleCopy() {
        ShardMetadata shard = copy.getShard();
        return shard.assignedCopies().size() > shard.inSyncCopies().size();
    }
}
