package io.seqstore.controller.raft;

/**
 * Scales the timeouts. Short ones replace a silent leader quickly, but when another voter's fsync takes longer, every term
 * expires before it commits anything. Not thread-safe.
 */
final class TimeoutBackoff {
    /** The first failed term has no effect, because a split vote is no sign of a slow disk. */
    private static final int MAX_FAILED_TERM_COUNT = 5;

    private static final long DECAY_MILLIS = 5_000;

    private long lastTerm;
    private boolean committed = true;
    private long decayStartMillis;
    private int failedTermCount;

    /** Returns the multiplier in {@code term}, of which {@code termHasCommit} tells whether it has succeeded. */
    int observeTerm(long term, boolean termHasCommit, long nowMillis) {
        if (term != lastTerm && !committed) {
            failedTermCount = Math.min(MAX_FAILED_TERM_COUNT, failedTermCount + 1);
        }
        if (!committed || !termHasCommit) {
            decayStartMillis = nowMillis;
        } else if (nowMillis - decayStartMillis >= DECAY_MILLIS) {
            decayStartMillis = nowMillis;
            failedTermCount = Math.max(0, failedTermCount - 1);
        }
        lastTerm = term;
        committed = termHasCommit;
        return 1 << Math.max(0, failedTermCount - 1);
    }
}
