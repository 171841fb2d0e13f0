package io.seqstore.node.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.node.catalog.transaction.EntryType;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot policy in the cluster metadata, with its results. {@code dueMillis} advances only when a snapshot has ended,
 * so another node repeats a snapshot whose coordinator stopped.
 */
public record PolicyEntry(JsonNode definition, long version, long modifiedMillis, long dueMillis, Results results) {
    public static final EntryType<PolicyEntry> ENTRIES = new EntryType<>("snapshot_policy", PolicyEntry.class);

    /** @param failureReason null for a success */
    public record Attempt(
            String snapshotName, long timeMillis, @Nullable String failureReason) {}

    public record Results(
            @Nullable Attempt lastSuccess,
            @Nullable Attempt lastFailure,
            long failuresSinceSuccess,
            long successCount,
            long failureCount,
            long deletionCount,
            long deletionFailureCount) {
        static final Results NONE = new Results(null, null, 0, 0, 0, 0, 0);

        Results withAttempt(Attempt attempt) {
            return attempt.failureReason == null
                    ? new Results(
                            attempt,
                            lastFailure,
                            0,
                            successCount + 1,
                            failureCount,
                            deletionCount,
                            deletionFailureCount)
                    : new Results(
                            lastSuccess,
                            attempt,
                            failuresSinceSuccess + 1,
                            successCount,
                            failureCount + 1,
                            deletionCount,
                            deletionFailureCount);
        }

        Results withDeletions(int addedCount, int addedFailureCount) {
            return new Results(
                    lastSuccess,
                    lastFailure,
                    failuresSinceSuccess,
                    successCount,
                    failureCount,
                    deletionCount + addedCount,
                    deletionFailureCount + addedFailureCount);
        }
    }

    /** A due time more than two periods ahead was computed by a clock that was ahead, and must not suspend the policy. */
    boolean isDue(long nowMillis) {
        LongUnaryOperator schedule = parsePolicy().schedule();
        return dueMillis <= nowMillis || dueMillis > schedule.applyAsLong(schedule.applyAsLong(nowMillis));
    }

    SnapshotPolicy parsePolicy() {
        return SnapshotPolicy.parse(definition);
    }

    PolicyEntry withResults(Results newResults, long newDueMillis) {
        return new PolicyEntry(definition, version, modifiedMillis, newDueMillis, newResults);
    }
}
