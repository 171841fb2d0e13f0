package io.seqstore.replication.copy;

/** Schedules the repetitions of an unanswered message, with exponential backoff. */
public final class ResendTimer {
    private long intervalMillis;
    private long dueMillis;

    public void restart(long nowMillis) {
        intervalMillis = Timeouts.MIN_RESEND_MILLIS;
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
