package io.seqstore.node.indexing.plan;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits merges and recoveries each to half the number of a node's indexing threads, and queues the copies that wait for one. A
 * waiting copy has no task yet, so a search can still change what it does next.
 */
public final class ThreadSlots<C> {
    private final int limit;
    private final Map<Priority, SequencedSet<C>> waitingCopies = new EnumMap<>(Priority.class);
    private int mergeCount;
    private int recoveryCount;
    private boolean recoveryPaused;

    public ThreadSlots(int threadCount) {
        limit = Math.ceilDiv(threadCount, 2);
    }

    public boolean hasThread(Priority priority) {
        return switch (priority) {
            case REQUESTED, BACKGROUND -> true;
            case REQUESTED_RECOVERY -> recoveryCount < limit;
            case RECOVERY -> recoveryCount < limit && !recoveryPaused;
            case MERGE -> mergeCount < limit;
        };
    }

    /** Redundancy comes before search readiness, so recovery indexing yields its CPU to a catch-up. */
    public void setRecoveryPaused(boolean paused) {
        recoveryPaused = paused;
    }

    public void acquireThread(Priority priority) {
        addTasks(priority, 1);
    }

    public void releaseThread(Priority priority) {
        addTasks(priority, -1);
    }

    /** A copy keeps its position while it keeps waiting with the same priority. */
    public void setBlockedPriorities(C copy, Set<Priority> priorities) {
        priorities.forEach(priority -> waitingCopies
                .computeIfAbsent(priority, _ -> new LinkedHashSet<>())
                .add(copy));
        waitingCopies.forEach((priority, copies) -> {
            if (!priorities.contains(priority)) {
                copies.remove(copy);
            }
        });
    }

    /** Removes and returns the next copy for which a thread is free, or null. */
    public @Nullable C pollUnblockedCopy() {
        for (Map.Entry<Priority, SequencedSet<C>> entry : waitingCopies.entrySet()) {
            if (!entry.getValue().isEmpty() && hasThread(entry.getKey())) {
                return entry.getValue().removeFirst();
            }
        }
        return null;
    }

    private void addTasks(Priority priority, int count) {
        mergeCount += priority == Priority.MERGE ? count : 0;
        recoveryCount += priority.isRecovery() ? count : 0;
    }
}
