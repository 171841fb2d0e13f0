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
    private long committedMillis;
    private int failedTermCount;

    /** Returns the multiplier after a tick in {@code term}, in which {@code termHasCommit} tells whether it succeeded. */
    int observeTick(long term, boolean termHasCommit) {
        if (term != lastTerm && !committed) {
            failedTermCount = Math.min(MAX_FAILED_TERM_COUNT, failedTermCount + 1);
        }
        committedMillis = termHasCommit ? committedMillis + MicroRaftScheduler.TICK_MILLIS : 0;
        if (committedMillis >= DECAY_MILLIS) {
            committedMillis = 0;
            failedTermCount = Math.max(0, failedTermCount - 1);
        }
        lastTerm = term;
        committed = termHasCommit;
        return 1 << Math.max(0, failedTermCount - 1);
    }
}
