package io.seqstore.replication.copy;

/** Schedules the repetitions of an unanswered message, with exponential backoff. */
public final class ResendTimer {
    private long intervalMillis;
    private long dueMillis;

    public void restart(long nowMillis) {
        restart(nowMillis, Timeouts.MIN_RESEND_MILLIS);
    }

    /** For a message that every copy sends in normal operation. */
    public void restart(long nowMillis, RoundTripEstimate roundTrip) {
        restart(nowMillis, roundTrip.computeTimeoutMillis(Timeouts.MIN_RESEND_MILLIS, nowMillis));
    }

    private void restart(long nowMillis, long firstIntervalMillis) {
        intervalMillis = firstIntervalMillis;
        dueMillis = nowMillis + intervalMillis;
    }

    /** Returns whether to send now, and if so schedules the next repetition. A new timer is due at once. */
    public boolean tryFire(long nowMillis) {
        if (nowMillis < dueMillis) {
            return false;
        }
        intervalMillis = Math.clamp(2 * intervalMillis, Timeouts.MIN_RESEND_MILLIS, Timeouts.MAX_RESEND_MILLIS);
        dueMillis = nowMillis + intervalMillis;
        return true;
    }
}
