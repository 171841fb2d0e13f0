package io.seqstore.replication.retry;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ShardMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of one shard write: it sends attempts to the current primary until one completes. The primary
 * uses the request id and the {@link WriteAttempt} to let the request take effect at most once. Not thread-safe.
 */
public final class WriteRetry {
    private static final int UNAVAILABLE_STATUS = 503;
    private static final long BACKOFF_STEP_MILLIS = 5;
    private static final long MAX_BACKOFF_MILLIS = 200;

    private final ShardId shardId;
    private final long deadlineMillis;
    private final OperationId precedingOperation;
    private final Driver driver;
    private @Nullable WriteAttempt attemptInFlight;
    private int attemptCount;
    private long backoffMillis;
    private long firstUncertainTerm = WriteAttempt.NO_TERM;
    private long attemptedInSyncVersion = -1;
    private long nextAttemptMillis = Long.MIN_VALUE;
    private String lastFailure = "primary shard is not active";
    private boolean done;

    /** The effects of a {@link WriteRetry}. Exactly one call to {@code complete} or {@code fail} ends the request. */
    public interface Driver {
        /** Sends the request. Its answer, or its transport failure or timeout, goes to {@link WriteRetry#onResult}. */
        void sendAttempt(String nodeName, WriteAttempt attempt);

        void complete(WriteResults results);

        void fail(StoreException failure);
    }

    public WriteRetry(ShardId shardId, long deadlineMillis, OperationId precedingOperation, Driver driver) {
        this.precedingOperation = precedingOperation;
        this.shardId = shardId;
        this.deadlineMillis = deadlineMillis;
        this.driver = driver;
    }

    /**
     * Sends an attempt if one is due. Call it at the start, on new metadata and on a timer.
     *
     * @param shard null if the index was deleted
     */
    public void advance(@Nullable ShardMetadata shard, long nowMillis) {
        if (done) {
            return;
        }
        if (shard == null) {
            failRequest(StoreException.ofDeletedShard(shardId));
            return;
        }
        boolean expired = nowMillis >= deadlineMillis;
        if (attemptInFlight != null && (expired || shard.primaryTerm() > attemptInFlight.term())) {
            markUncertain(attemptInFlight, "no answer from the primary of term " + attemptInFlight.term());
            attemptInFlight = null;
        }
        String primaryNode = shard.primaryNode();
        if (expired) {
            String outcome = mayHaveExecuted() ? "outcome unknown" : "not applied";
            failRequest(StoreException.ofUnavailableShard(
                    "write to shard " + shardId + " timed out, " + outcome + ": " + lastFailure));
        } else if (attemptInFlight == null
                && primaryNode != null
                && (nowMillis >= nextAttemptMillis || shard.inSyncVersion() > attemptedInSyncVersion)) {
            // A new primary may learn of its term a moment after this node, so the backoff starts again.
            backoffMillis = shard.inSyncVersion() > attemptedInSyncVersion ? 0 : backoffMillis;
            attemptedInSyncVersion = shard.inSyncVersion();
            attemptInFlight =
                    new WriteAttempt(shard.primaryTerm(), attemptCount++, firstUncertainTerm, precedingOperation);
            driver.sendAttempt(primaryNode, attemptInFlight);
        }
    }

    /** Handles the answer to {@code attempt}. An abandoned attempt is ignored, since a later one may yet execute. */
    public void onResult(WriteAttempt attempt, AttemptResult result, long nowMillis) {
        if (done || !attempt.equals(attemptInFlight)) {
            return;
        }
        attemptInFlight = null;
        backoffMillis = Math.min(MAX_BACKOFF_MILLIS, backoffMillis + BACKOFF_STEP_MILLIS);
        nextAttemptMillis = nowMillis + backoffMillis;
        switch (result) {
            case AttemptResult.Completed(WriteResults results) -> {
                done = true;
                driver.complete(results);
            }
            case AttemptResult.Uncertain(StoreException cause) -> markUncertain(attempt, cause.getReason());
            case AttemptResult.Rejected(StoreException cause) -> {
                lastFailure = cause.getReason();
                // A 429 tells the client that nothing was applied, which is unknown after an uncertain attempt.
                if (cause.getStatus() != UNAVAILABLE_STATUS && !mayHaveExecuted()) {
                    failRequest(cause);
                }
            }
        }
    }

    public boolean isDone() {
        return done;
    }

    public boolean hasAttemptInFlight() {
        return attemptInFlight != null;
    }

    /** Returns whether some attempt is in flight or ended without a definite answer. */
    public boolean mayHaveExecuted() {
        return attemptInFlight != null || firstUncertainTerm != WriteAttempt.NO_TERM;
    }

    /**
     * Returns whether the request waits for its next attempt although none has executed or ever will. The caller may then
     * discard it, and send its items elsewhere under another request id.
     */
    public boolean isWaitingUnapplied() {
        return !done && !mayHaveExecuted();
    }

    private void markUncertain(WriteAttempt attempt, String reason) {
        lastFailure = reason;
        if (firstUncertainTerm == WriteAttempt.NO_TERM) {
            firstUncertainTerm = attempt.term();
        }
    }

    private void failRequest(StoreException failure) {
        done = true;
        driver.fail(mayHaveExecuted() ? failure : new UnappliedWriteException(failure));
    }
}
