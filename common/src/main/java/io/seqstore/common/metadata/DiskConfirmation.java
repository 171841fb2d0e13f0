package io.seqstore.common.metadata;

/**
 * What speaks for a node's disk after starts without a final position, when no other candidate exists to compare it with. A start is
 * confirmed if the node has kept its address, and every controller has answered that it received no later log position. It is
 * {@link #COMPLETE} below feature level 3.
 *
 * @param oldestIncarnation the last incarnation whose start can no longer be confirmed, or 0
 * @param pending the start of the present incarnation awaits the answer of a controller
 */
public record DiskConfirmation(long oldestIncarnation, boolean pending) {
    public static final DiskConfirmation COMPLETE = new DiskConfirmation(0, false);

    /** Returns whether a start since the admission of {@code candidate} can no longer be confirmed. */
    public boolean isRefusedFor(InSyncCopy candidate) {
        return candidate.incarnation() < oldestIncarnation;
    }

    public boolean isCompleteFor(InSyncCopy candidate) {
        return !pending && !isRefusedFor(candidate);
    }
}
