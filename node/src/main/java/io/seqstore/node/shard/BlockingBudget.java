package io.seqstore.node.shard;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a shard loop may wait for the next fsync itself: only if fsyncs are short, and take a small share of the time.
 * Commits of other threads count too, so a busy log stays with its own thread. Thread-safe.
 */
final class BlockingBudget {
    private static final int TIME_SHARE_DIVISOR = 3;
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** Repaying this takes 60 ms. */
    private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A longer commit delays reads, so a pause follows it that keeps such delays under 1% of the time. */
    private static final long SLOW_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int PAUSE_FACTOR = 100;
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(12);

    private long pauseEndNanos;
    private long creditNanos;
    private long updateNanos;
    private long lastCommitNanos;

    BlockingBudget(long nowNanos) {
        updateNanos = nowNanos;
        pauseEndNanos = nowNanos;
    }

    synchronized void recordCommit(long durationNanos, long nowNanos) {
        creditNanos = Math.max(getCreditNanos(nowNanos) - durationNanos, -MAX_DEBT_NANOS);
        updateNanos = nowNanos;
        lastCommitNanos = durationNanos;
        if (durationNanos > SLOW_COMMIT_NANOS) {
            long remainingNanos = Math.max(pauseEndNanos - nowNanos, PAUSE_FACTOR * durationNanos);
            pauseEndNanos = nowNanos + Math.min(remainingNanos, MAX_PAUSE_NANOS);
        }
    }

    /** The next commit is expected to take as long as the last. */
    synchronized boolean permitsCommit(long nowNanos) {
        return nowNanos - pauseEndNanos >= 0 && getCreditNanos(nowNanos) >= lastCommitNanos;
    }

    private long getCreditNanos(long nowNanos) {
        return Math.min(creditNanos + (nowNanos - updateNanos) / TIME_SHARE_DIVISOR, MAX_CREDIT_NANOS);
    }
}
