package io.seqstore.replication.copy;

import io.seqstore.replication.message.ShardMessage;

/** The behavior of a copy during one term. Handlers record events, and {@link #flush} acts on all of them together. */
public interface Role {
    /** Handles a message of the copy's current term. */
    void onMessage(String senderNode, ShardMessage message);

    default void onMetadataChanged() {}

    /** Starts, or repeats, a read barrier. The outcome goes to the copy's {@link ReadQueue}. */
    void requestBarrier(long barrierId);

    /** Called at each tick while a read has waited too long for the global checkpoint to advance. */
    default void requestCheckpoint() {}

    void flush();

    /** Checks timeouts. */
    void tick();

    /** Returns whether no timeout is running, so that the copy needs no ticks. */
    boolean isIdle();

    /** Returns whether only the ticks at multiples of {@link Timeouts#PROBE_INTERVAL_MILLIS} can have work. */
    default boolean isQuiet() {
        return isIdle();
    }

    void close(String reason);
}
