package io.seqstore.replication.copy;

import io.seqstore.common.ShardId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** The copies of one host that are receiving the operations that they missed. */
public final class ReplayTracker {
    /** A copy that receives nothing for this long no longer loads the host. */
    private static final long INACTIVITY_MILLIS = 1_000;

    /** Ordered by value. */
    private final SequencedMap<ShardId, Long> lastRangeMillis = new LinkedHashMap<>();

    private final Set<ShardId> finishedCopies = new HashSet<>();

    public void recordRange(ShardId shardId, long nowMillis) {
        lastRangeMillis.putLast(shardId, nowMillis);
        finishedCopies.remove(shardId);
    }

    public void finishReplay(ShardId shardId) {
        lastRangeMillis.remove(shardId);
        finishedCopies.add(shardId);
    }

    boolean hasFinished(ShardId shardId) {
        return finishedCopies.contains(shardId);
    }

    public void removeCopy(ShardId shardId) {
        lastRangeMillis.remove(shardId);
        finishedCopies.remove(shardId);
    }

    public boolean isAnyReplayActive(long nowMillis) {
        return !lastRangeMillis.isEmpty()
                && nowMillis - lastRangeMillis.lastEntry().getValue() < INACTIVITY_MILLIS;
    }
}
