package io.seqstore.node.write;

/**
 * Where one shard request spent its time.
 *
 * @param nodeName that of the last attempt, or empty if there was none
 * @param lastAttemptNanos from the last attempt to the end of the request
 */
record ShardTiming(long totalNanos, int attemptCount, String nodeName, long lastAttemptNanos) {
    static final ShardTiming NONE = new ShardTiming(0, 0, "", 0);

    ShardTiming addResend(ShardTiming resend) {
        return new ShardTiming(
                totalNanos + resend.totalNanos,
                attemptCount + resend.attemptCount,
                resend.nodeName,
                resend.lastAttemptNanos);
    }
}
