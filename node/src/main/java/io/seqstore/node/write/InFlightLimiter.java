package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Bounds the bytes that the primaries of one loop are replicating. Overload then queues here, before writes take sequence
 * numbers, and not in sockets and logs, where it would make a healthy replica look slow. Not thread-safe.
 */
final class InFlightLimiter {
    private final long maxTotalBytes;
    private final long reservedShardBytes;
    private final Predicate<ShardId> hasSaturatedLink;
    private final Map<ShardId, ShardState> activeShards = new HashMap<>();

    /** The shards with waiting writes, served in turn. */
    private final Queue<ShardState> waitingShards = new ArrayDeque<>();

    private long totalBytes;

    /** One of {@link #start} and {@link #reject} is called once. Neither may call back into the limiter. */
    interface Write {
        ShardId getShardId();

        long getInFlightBytes();

        /** Returns whether the write precedes the waiting writes of its shard, and has no deadline. */
        boolean hasPriority();

        long getDeadlineMillis();

        void start();

        void reject();
    }

    private static final class ShardState {
        final ShardId shardId;
        final Deque<Write> waitingWrites = new ArrayDeque<>(0);
        long inFlightBytes;

        ShardState(ShardId shardId) {
            this.shardId = shardId;
        }
    }

    /**
     * A shard below {@code reservedShardBytes} ignores the total, so a stalled shard cannot stop the others. Many shards can then
     * exceed it by far, so every write also waits while its shard {@code hasSaturatedLink}.
     */
    InFlightLimiter(long maxTotalBytes, long reservedShardBytes, Predicate<ShardId> hasSaturatedLink) {
        this.hasSaturatedLink = hasSaturatedLink;
        this.maxTotalBytes = maxTotalBytes;
        this.reservedShardBytes = reservedShardBytes;
    }

    /** Starts {@code write} now or during a later {@link #releaseBytes} or {@link #startWaitingWrites}, unless it expires first. */
    void submitWrite(Write write) {
        ShardState shard = activeShards.computeIfAbsent(write.getShardId(), ShardState::new);
        if (shard.waitingWrites.isEmpty() && hasCapacity(shard)) {
            startWrite(shard, write);
            return;
        }
        if (shard.waitingWrites.isEmpty()) {
            waitingShards.add(shard);
        }
        if (write.hasPriority()) {
            shard.waitingWrites.addFirst(write);
        } else {
            shard.waitingWrites.addLast(write);
        }
    }

    boolean hasWaitingWrites() {
        return !waitingShards.isEmpty();
    }

    void rejectExpiredWrites(long nowMillis) {
        waitingShards.removeIf(shard -> {
            shard.waitingWrites.removeIf(write -> {
                boolean expired = !write.hasPriority() && nowMillis >= write.getDeadlineMillis();
                if (expired) {
                    write.reject();
                }
                return expired;
            });
            removeIfIdle(shard);
            return shard.waitingWrites.isEmpty();
        });
    }

    void releaseBytes(ShardId shardId, long byteCount) {
        ShardState released = requireNonNull(activeShards.get(shardId));
        released.inFlightBytes -= byteCount;
        totalBytes -= byteCount;
        startWaitingWrites();
        removeIfIdle(released);
    }

    void startWaitingWrites() {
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
    }

    private void removeIfIdle(ShardState shard) {
        if (shard.inFlightBytes == 0 && shard.waitingWrites.isEmpty()) {
            activeShards.remove(shard.shardId);
        }
    }

    private boolean hasCapacity(ShardState shard) {
        return (totalBytes < maxTotalBytes || shard.inFlightBytes < reservedShardBytes)
                && !hasSaturatedLink.test(shard.shardId);
    }

    private void startWrite(ShardState shard, Write write) {
        shard.inFlightBytes += write.getInFlightBytes();
        totalBytes += write.getInFlightBytes();
        write.start();
    }
}
