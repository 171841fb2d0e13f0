package io.seqstore.replication.retry;

import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;

/** The term and the sequence number that identify one operation of a shard. */
public record OperationId(long term, long seqNo) {
    public static final OperationId NONE = new OperationId(0, -1);

    /** Returns the last operation that {@code results} name as stored, or {@code fallback}. */
    public static OperationId findLastIn(WriteResults results, OperationId fallback) {
        for (int index = results.getItemCount() - 1; index >= 0; index--) {
            WriteOutcome outcome = results.getOutcome(index);
            if (outcome != WriteOutcome.FAILED && outcome != WriteOutcome.NOOP && results.getSeqNo(index) >= 0) {
                return new OperationId(results.getTerm(index), results.getSeqNo(index));
            }
        }
        return fallback;
    }
}
