package io.seqstore.replication.port;

/**
 * The size limits of one shard host.
 *
 * @param window always {@link #WINDOW} in a server; simulations shrink it to reach a full window with few operations
 * @param maxQueuedWriteBytes per primary, for writes that wait for the window, a promotion or a handoff; excess gets 429
 * @param catchUpBudgetBytes unacknowledged catch-up bytes that all primaries together may send to this node; see {@link CatchUpShares}
 * @param chunkBytes the target size of one catch-up or file-copy message
 * @param fileCopyBytesPerSecond the rate at which this host receives files
 * @param maxTrackedRetryCount per primary, the retried requests whose attempt numbers are remembered individually
 * @param maxBytesAboveGaps the batches that the in-sync replicas of this host together may hold above their gaps
 */
public record ReplicationLimits(
        int window,
        long maxQueuedWriteBytes,
        int catchUpBudgetBytes,
        int chunkBytes,
        long fileCopyBytesPerSecond,
        int maxTrackedRetryCount,
        long maxBytesAboveGaps) {
    /** How far above its global checkpoint a primary assigns sequence numbers. A format constant. */
    public static final int WINDOW = 131_072;

    private static final int MEBIBYTE = 1 << 20;

    /** Without a limit on the bytes above gaps. */
    public ReplicationLimits(
            int window,
            long maxQueuedWriteBytes,
            int catchUpBudgetBytes,
            int chunkBytes,
            long fileCopyBytesPerSecond,
            int maxTrackedRetryCount) {
        this(
                window,
                maxQueuedWriteBytes,
                catchUpBudgetBytes,
                chunkBytes,
                fileCopyBytesPerSecond,
                maxTrackedRetryCount,
                Long.MAX_VALUE);
    }

    /**
     * Returns how many of a copy's windows one batch of a catch-up may take. A longer one is cut, which can encode it again. All of
     * them together then take as much heap as the queued writes of a primary.
     */
    public int getMaxBatchWindowCount() {
        return Math.clamp(maxQueuedWriteBytes / catchUpBudgetBytes, 4, 16);
    }

    /** Divides a node's resources among its {@code hostCount} hosts. */
    public static ReplicationLimits ofDefaults(long heapBytes, int hostCount) {
        int catchUpBudgetBytes = Math.clamp(heapBytes / 32, 4 * MEBIBYTE, 16 * MEBIBYTE);
        return new ReplicationLimits(
                WINDOW,
                heapBytes / 8,
                catchUpBudgetBytes,
                MEBIBYTE / 2,
                200L * MEBIBYTE / hostCount,
                16_384,
                heapBytes / 16 / hostCount);
    }
}
