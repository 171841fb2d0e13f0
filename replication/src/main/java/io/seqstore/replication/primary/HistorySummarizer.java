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
        HistorySummary recorded = copy.getShard().historySummary();
        if (!hasStaleCopy() || (!copy.hasEligibleCopies() && voidedSlots.equals(recorded.voidedSlots()))) {
            return false;
        }
        return !computeSummary().equals(recorded);
    }

    private boolean hasStaleCopy() {
        ShardMetadata shard = copy.getShard();
        return shard.assignedCopies().size() > shard.inSyncCopies().size();
    }
}
