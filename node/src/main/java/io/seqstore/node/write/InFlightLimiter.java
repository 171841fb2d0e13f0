package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Bounds the bytes that the primaries of one loop are replicating. Overload then queues here, before writes take sequence
 * numbers, and not in sockets and logs, where it would make a healthy replica look slow. Not thread-safe.
 */
final class InFlightLimiter {
    private final long maxTotalBytes;
    private final long reservedShardBytes;
    private final Map<ShardId, ShardState> activeShards = new HashMap<>();

    /** The shards with waiting writes, served in turn. */
    private final Queue<ShardState> waitingShards = new ArrayDeque<>();

    private long totalBytes;

    private record WaitingWrite(long byteCount, Runnable start) {}

    private static final class ShardState {
        final Queue<WaitingWrite> waitingWrites = new ArrayDeque<>(0);
        long inFlightBytes;
    }

    /** A shard below {@code reservedShardBytes} never waits, so a stalled shard cannot stop the others. */
    InFlightLimiter(long maxTotalBytes, long reservedShardBytes) {
        this.maxTotalBytes = maxTotalBytes;
        this.reservedShardBytes = reservedShardBytes;
    }

    /** Runs {@code start} now or during a later {@link #releaseBytes}. It must not call back into this limiter. */
    void acquireBytes(ShardId shardId, long byteCount, Runnable start) {
        ShardState shard = activeShards.computeIfAbsent(shardId, key -> new ShardState());
        WaitingWrite write = new WaitingWrite(byteCount, start);
        if (shard.waitingWrites.isEmpty() && hasCapacity(shard)) {
            startWrite(shard, write);
            return;
        }
        if (shard.waitingWrites.isEmpty()) {
            waitingShards.add(shard);
        }
        shard.waitingWrites.add(write);
    }

    void releaseBytes(ShardId shardId, long byteCount) {
        ShardState released = requireNonNull(activeShards.get(shardId));
        released.inFlightBytes -= byteCount;
        totalBytes -= byteCount;
        int blockedCount = 0;
        while (blockedCount < waitingShards.size()) {
            ShardState shard = waitingShards.remove();
            if (hasCapacity(shard)) {
                startWrite(shard, shard.waitingWrites.remove());
                blockedCount = 0;
            } else {
                blockedCount++;
            }
            if (!shard.waitingWrites.isEmpty()) {
                waitingShards.add(shard);
            }
        }
        if (released.inFlightBytes == 0) {
            activeShards.remove(shardId);
        }
    }

    private boolean hasCapacity(ShardState shard) {
        return totalBytes < maxTotalBytes || shard.inFlightBytes < reservedShardBytes;
    }

    private void startWrite(ShardState shard, WaitingWrite write) {
        shard.inFlightBytes += write.byteCount;
        totalBytes += write.byteCount;
        write.start.run();
    }
}
