package io.seqstore.simulator.check;

import java.util.Arrays;
import java.util.Locale;

/** Counts how often runs reach the states in which the protocol is most likely to be wrong. */
public final class Coverage {
    private final long[] eventCounts = new long[State.values().length];
    private final long[] runCounts = new long[State.values().length];

    /** A counted state. */
    public enum State {
        ACKNOWLEDGED_WRITE,
        ACKNOWLEDGED_ABOVE_GAP,
        RESULT_WITHOUT_OPERATION,
        ANSWERED_READ,
        IDLE_SHARD_OMITTED,
        PROMOTION,
        DIFFERENT_HOLES_AT_PROMOTION,
        FAILOVER_DURING_RECONCILIATION,
        RESTARTED_COPY_PROMOTED,
        ROLLBACK,
        DEPENDENT_WRITE_SURVIVED_ROLLBACK,
        OPERATION_REPLACED_VOID,
        RETRY_ANSWERED_FROM_HISTORY,
        RETRY_WITH_UNKNOWN_OUTCOME,
        FULL_WINDOW,
        REMOVAL,
        ADMISSION,
        COMPACTION,
        FILE_COPY,
        SEALED_BATCH_FETCHED,
        POWER_LOSS,
        CRASH_INSIDE_FILE_OPERATION,
        DISK_ERROR,
        FLIPPED_BYTE,
        EMPTY_DISK,
        OLD_DISK,
        RECENT_DISK_IMAGE,
        UNDETECTED_IMAGE_COMPARED,
        MERGE_BEFORE_PROMOTION,
        EVERY_CANDIDATE_LOST,
        UNPROVEN_COPY_ACCEPTED,
        ELIGIBLE_COPY_PROMOTED,
        ELIGIBLE_COPY_RELEASED,
        FORCED_PROMOTION,
        INDEX_DELETION,
        CONTROLLER_FAILOVER,
        CONTROLLER_SNAPSHOT_RESTORED,
        CONTROLLER_REJOINED,
        WRITE_THROUGH_MOVED_ALIAS,
        WRITE_WITH_A_NODE_DOWN
    }

    public void countState(State state) {
        eventCounts[state.ordinal()]++;
        runCounts[state.ordinal()] = 1;
    }

    public long getEventCount(State state) {
        return eventCounts[state.ordinal()];
    }

    public synchronized void addRuns(Coverage other) {
        Arrays.setAll(eventCounts, index -> eventCounts[index] + other.eventCounts[index]);
        Arrays.setAll(runCounts, index -> runCounts[index] + other.runCounts[index]);
    }

    public String formatTable() {
        StringBuilder table = new StringBuilder(String.format("%-36s %12s %14s%n", "state", "seeds", "occurrences"));
        for (State state : State.values()) {
            table.append(String.format(
                    Locale.ROOT, "%-36s %,12d %,14d%n", state, runCounts[state.ordinal()], getEventCount(state)));
        }
        return table.toString();
    }
}
