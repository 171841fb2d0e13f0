package io.seqstore.node.write;

/**
 * Where one shard request spent its time.
 *
 * @param nodeName that of the last attempt, or empty if there was none
 * @param primaryNanos how long that node held its last answered attempt, for flow control, replication and fsyncs
 */
record ShardTiming(long totalNanos, int attemptCount, String nodeName, long primaryNanos) {
    static final ShardTiming NONE = new ShardTiming(0, 0, "", 0);
}
