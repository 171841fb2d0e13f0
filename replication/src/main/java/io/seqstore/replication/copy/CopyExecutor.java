package io.seqstore.replication.copy;

import io.seqstore.replication.port.BackgroundExecutor;

/** Runs the background tasks of one copy. An exception in a callback fails the copy. */
public interface CopyExecutor extends BackgroundExecutor {
    /** Returns whether the callback of some task has yet to run. */
    boolean hasRunningTasks();

    /** Runs {@code action} at once if the copy is still open, and schedules a flush. */
    void runAndFlush(Runnable action);
}
