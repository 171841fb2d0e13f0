package io.seqstore.node.write;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Chooses the shard of one index for a batch of generated ids. Healthy shards take turns of many requests, so that few
 * shards have checkpoints and indexing to do at a time. The smallest local primary, which saves a network hop, takes the
 * turn of a remote one unless it is already larger or busier. Shards therefore stay evenly filled even if all clients use
 * one node. Thread-safe. See journal/541-turns-of-generated-ids.md.
 */
final class ShardSelector {
    /** A turn, and the lead of a local shard, are at most these fractions of a shard. */
    private static final int TURN_DIVISOR = 10;

    private static final int LEAD_DIVISOR = 16;

    /** Concurrent small requests can be merged even on an empty index. */
    private static final int MIN_TURN_OPERATIONS = 128;

    private static final int MAX_TURN_OPERATIONS = 16_384;

    /** Larger documents count as several operations toward a turn. */
    private static final int BYTES_PER_OPERATION = 1024;

    private static final long MAX_LEAD_OPERATIONS = 1_000_000;
    private static final int MAX_EXTRA_PENDING_REQUESTS = 8;

    private record Candidates(long metadataVersion, int[] healthyShards, int[] localShards) {}

    private final String localNodeName;
    private final long indexId;
    private final ShardLoad[] loads;
    private Candidates candidates = new Candidates(-1, new int[0], new int[0]);
    private long turn;
    private long remainingTurnOperations;

    /** The index in {@link Candidates#localShards} of the shard that was smallest when the turn began. */
    private int localShardIndex;

    ShardSelector(String localNodeName, IndexMetadata index) {
        this.localNodeName = localNodeName;
        indexId = index.indexId();
        loads = new ShardLoad[index.getShardCount()];
        Arrays.setAll(loads, shardNumber -> new ShardLoad());
        turn = ThreadLocalRandom.current().nextLong(loads.length);
    }

    ShardLoad getLoad(int shardNumber) {
        return loads[shardNumber];
    }

    synchronized int selectShard(ClusterMetadata metadata, int itemCount, long sourceBytes, long nowMillis) {
        Candidates current = getCandidates(metadata);
        if (remainingTurnOperations <= 0) {
            startTurn(current.localShards);
        }
        remainingTurnOperations -= Math.max(itemCount, sourceBytes / BYTES_PER_OPERATION);
        if (current.healthyShards.length == 0) {
            return (int) (turn % loads.length);
        }
        int shardNumber = findResponsiveShard(current.healthyShards, turn, nowMillis);
        if (current.localShards.length == 0) {
            return shardNumber;
        }
        int localShardNumber = findResponsiveShard(current.localShards, localShardIndex, nowMillis);
        ShardLoad local = loads[localShardNumber];
        ShardLoad scheduled = loads[shardNumber];
        // The size of a remote shard may be outdated. Its first response then returns the rest of its turn.
        long lead = local.getOperationCount() - scheduled.getOperationCount();
        boolean prefersLocal = lead < Math.min(scheduled.getOperationCount() / LEAD_DIVISOR, MAX_LEAD_OPERATIONS)
                && local.getPendingRequestCount() < scheduled.getPendingRequestCount() + MAX_EXTRA_PENDING_REQUESTS
                && !local.isStalled(nowMillis);
        return prefersLocal ? localShardNumber : shardNumber;
    }

    private void startTurn(int[] localShards) {
        turn++;
        long maxOperationCount = 0;
        for (ShardLoad load : loads) {
            maxOperationCount = Math.max(maxOperationCount, load.getOperationCount());
        }
        remainingTurnOperations =
                Math.clamp(maxOperationCount / TURN_DIVISOR, MIN_TURN_OPERATIONS, MAX_TURN_OPERATIONS);
        localShardIndex = 0;
        for (int index = 1; index < localShards.length; index++) {
            if (loads[localShards[index]].getOperationCount()
                    < loads[localShards[localShardIndex]].getOperationCount()) {
                localShardIndex = index;
            }
        }
    }

    /** Returns the first shard from {@code turn} on that is not stalled, or the shard of {@code turn} if all are. */
    private int findResponsiveShard(int[] shardNumbers, long turn, long nowMillis) {
        for (int offset = 0; offset < shardNumbers.length; offset++) {
            int shardNumber = shardNumbers[(int) ((turn + offset) % shardNumbers.length)];
            if (!loads[shardNumber].isStalled(nowMillis)) {
                return shardNumber;
            }
        }
        return shardNumbers[(int) (turn % shardNumbers.length)];
    }

    private Candidates getCandidates(ClusterMetadata metadata) {
        Candidates cached = candidates;
        if (cached.metadataVersion == metadata.getVersion()) {
            return cached;
        }
        IndexMetadata index = metadata.findIndex(indexId);
        List<ShardMetadata> healthyShards = index == null
                ? List.of()
                : metadata.getShards(index).stream()
                        .filter(shard -> isHealthy(metadata, index, shard))
                        .toList();
        Candidates computed = new Candidates(
                metadata.getVersion(),
                getShardNumbers(healthyShards.stream()),
                getShardNumbers(healthyShards.stream().filter(shard -> localNodeName.equals(shard.primaryNode()))));
        candidates = computed;
        return computed;
    }

    private static int[] getShardNumbers(Stream<ShardMetadata> shards) {
        return shards.mapToInt(shard -> shard.shardId().shardNumber()).toArray();
    }

    /** Returns whether a write would wait for no promotion, handoff or removal. */
    private static boolean isHealthy(ClusterMetadata metadata, IndexMetadata index, ShardMetadata shard) {
        return shard.primaryNode() != null
                && shard.handoffNode() == null
                && shard.inSyncCopies().size() >= index.settings().getMinInSyncCopies()
                && shard.inSyncCopies().stream().allMatch(copy -> metadata.isCopyStarted(shard, copy.nodeName()));
    }
}
