package io.seqstore.node.indexing.plan;

import io.seqstore.replication.port.ReplicationLimits;

/** The sequence numbers that the last promotion voided. They need no indexing, so they must not look like a backlog. */
public record VoidRange(long lastSeqNo) {
    public static final VoidRange NONE = new VoidRange(-1);

    /** Returns the range after a step of the checkpoint. Only a promotion advances it by a whole window at once. */
    VoidRange observeStep(long previousSeqNo, long stableSeqNo) {
        return stableSeqNo - previousSeqNo >= ReplicationLimits.WINDOW ? new VoidRange(stableSeqNo) : this;
    }

    /** Returns how many of the numbers above {@code afterSeqNo} and up to {@code toSeqNo} are not void. */
    public long countOperations(long afterSeqNo, long toSeqNo) {
        long voidCount = Math.min(toSeqNo, lastSeqNo) - Math.max(afterSeqNo, lastSeqNo - ReplicationLimits.WINDOW);
        return Math.max(0, toSeqNo - afterSeqNo - Math.max(0, voidCount));
    }
}
