package io.seqstore.node.indexing.plan;

/** How a task competes for the indexing threads. */
public enum Priority {
    /** A caller waits for the task. */
    REQUESTED,
    BACKGROUND,
    /** As {@link #RECOVERY}, but a caller waits for the task, so it goes first and is not paused during a catch-up. */
    REQUESTED_RECOVERY,
    /** The backlog of a returning copy. It may occupy half of the threads, which leaves cores for live writes. */
    RECOVERY,
    /** Long tasks, which have half as many threads of their own, so that searches do not wait for them. */
    MERGE;

    public boolean isRecovery() {
        return this == RECOVERY || this == REQUESTED_RECOVERY;
    }
}
