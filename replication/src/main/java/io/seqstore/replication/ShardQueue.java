package io.seqstore.replication;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A set of shards in insertion order. Membership is a bit in the shard, so that an event costs no hashing or allocation. */
final class ShardQueue implements Iterable<LocalShard> {
    /** A host has one queue of each kind. */
    enum Kind {
        FLUSH,
        SYNC,
        TICK,
        PROBE,
        SWEEP
    }

    private final ArrayDeque<LocalShard> shards = new ArrayDeque<>();
    private final int bit;

    ShardQueue(Kind kind) {
        bit = 1 << kind.ordinal();
    }

    /** Returns false if {@code shard} is already a member. */
    boolean add(LocalShard shard) {
        if (contains(shard)) {
            return false;
        }
        shard.queueBits |= bit;
        return shards.add(shard);
    }

    @Nullable
    LocalShard poll() {
        LocalShard shard = shards.poll();
        if (shard != null) {
            shard.queueBits &= ~bit;
        }
        return shard;
    }

    /** {@code filter} may add only shards that are members. */
    void removeIf(Predicate<LocalShard> filter) {
        for (int remainingCount = shards.size(); remainingCount > 0; remainingCount--) {
            LocalShard shard = shards.getFirst();
            if (filter.test(shard)) {
                shard.queueBits &= ~bit;
            } else {
                shards.add(shard);
            }
            shards.removeFirst();
        }
    }

    /** During an iteration, only shards that are members may be added. */
    @Override
    public Iterator<LocalShard> iterator() {
        return shards.iterator();
    }

    boolean contains(LocalShard shard) {
        return (shard.queueBits & bit) != 0;
    }

    boolean isEmpty() {
        return shards.isEmpty();
    }
}
