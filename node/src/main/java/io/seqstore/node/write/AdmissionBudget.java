package io.seqstore.node.write;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.Map;

/** The memory of the writes that this node's primaries hold. Thread-safe. */
final class AdmissionBudget {
    private final long maxBytes;
    private final long reservedShardBytes;
    private final Map<ShardId, Long> bytesByShard = new HashMap<>();
    private long totalBytes;

    /** A shard below {@code reservedShardBytes} may exceed {@code maxBytes}, which stuck shards can occupy entirely. */
    AdmissionBudget(long maxBytes, long reservedShardBytes) {
        this.maxBytes = maxBytes;
        this.reservedShardBytes = reservedShardBytes;
    }

    /** One request may exceed its limit, so that every request that HTTP accepts can succeed. */
    synchronized boolean tryReserveBytes(ShardId shardId, long byteCount, boolean hasPriority) {
        boolean isBelowReserve = bytesByShard.getOrDefault(shardId, 0L) < reservedShardBytes;
        if (totalBytes >= maxBytes + (hasPriority ? maxBytes / 4 : 0) + (isBelowReserve ? maxBytes / 2 : 0)) {
            return false;
        }
        totalBytes += byteCount;
        bytesByShard.merge(shardId, byteCount, Long::sum);
        return true;
    }

    synchronized void releaseBytes(ShardId shardId, long byteCount) {
        totalBytes -= byteCount;
        bytesByShard.computeIfPresent(
                shardId, (_, shardBytes) -> shardBytes == byteCount ? null : shardBytes - byteCount);
    }

    synchronized String describeUsage() {
        return "pending_bytes=" + totalBytes + ", above the limit of " + maxBytes;
    }
}
