package io.seqstore.node.shard;

import io.seqstore.replication.port.ReplicationLimits;

/** Arithmetic on sequence numbers. */
public final class SequenceNumbers {
    private SequenceNumbers() {}

    /** Estimates the operations through {@code seqNo}, assuming that each promotion voided one window. */
    public static long estimateOperationCount(long seqNo, long term) {
        return Math.max(0, seqNo + 1 - (term - 1) * ReplicationLimits.WINDOW);
    }
}
