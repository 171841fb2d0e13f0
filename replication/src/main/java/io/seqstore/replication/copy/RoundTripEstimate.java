package io.seqstore.replication.copy;

/**
 * How long a host's peers have recently taken to answer, with the queues of both shard loops. It lengthens the first timeout of a
 * message, since repetitions would otherwise add most to the load when answers are slowest. See journal/911-adaptive-resends.md.
 */
public final class RoundTripEstimate {
    /** A longer sample may come from a lost message or a pause, so it only keeps the estimate from expiring. */
    static final long MAX_SAMPLE_MILLIS = 1_000;

    static final long EXPIRY_MILLIS = 2_000;

    private static final double SAMPLE_WEIGHT = 1.0 / 8;

    /** Covers the variance, and the fsync that precedes an acknowledgment. */
    private static final int TIMEOUT_FACTOR = 3;

    private double meanMillis;
    private long expiryMillis = Long.MIN_VALUE;

    public void recordAnswer(long firstSendMillis, long nowMillis) {
        long sampleMillis = nowMillis - firstSendMillis;
        meanMillis = getMeanMillis(nowMillis);
        if (sampleMillis <= MAX_SAMPLE_MILLIS) {
            meanMillis += SAMPLE_WEIGHT * (sampleMillis - meanMillis);
        }
        expiryMillis = nowMillis + EXPIRY_MILLIS;
    }

    /** Returns a value from {@code minMillis} to {@link Timeouts#MAX_RESEND_MILLIS}. */
    public long computeTimeoutMillis(long minMillis, long nowMillis) {
        return Math.clamp((long) (TIMEOUT_FACTOR * getMeanMillis(nowMillis)), minMillis, Timeouts.MAX_RESEND_MILLIS);
    }

    private double getMeanMillis(long nowMillis) {
        return nowMillis < expiryMillis ? meanMillis : 0;
    }
}
