package io.seqstore.search.query.sort;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the matches of one search on all shards of a node, so that all stop counting once their sum exceeds the limit. */
public final class HitCounter {
    private final long limit;
    private final AtomicLong nodeCount;
    private long shardCount;

    public HitCounter(long limit, AtomicLong nodeCount) {
        this.limit = limit;
        this.nodeCount = nodeCount;
    }

    public void addMatches(long matchCount) {
        shardCount += matchCount;
        nodeCount.addAndGet(matchCount);
    }

    /** Returns whether further matches may go uncounted. */
    public boolean isLimitExceeded() {
        if (nodeCount.get() <= limit) {
            return false;
        }
        // The total stays above the limit even if the shards that counted more then fail.
        shardCount = Math.max(shardCount, limit + 1);
        return true;
    }

    public long getShardCount() {
        return shardCount;
    }
}
