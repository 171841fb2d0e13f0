package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the shard of one index for a batch of generated ids. Healthy shards take turns. A local primary, which saves
 * a network hop, takes the turn of a remote one unless it is already larger or busier, so shard sizes stay within an
 * eighth of each other even if all clients use one node. Thread-safe.
 */
final class ShardSelector {
    /** Small requests stay on one shard for this many source bytes, so that concurrent ones can be merged. */
    private static final int TURN_BYTES = 64 * 1024;

    private static final long MAX_LEAD_OPERATIONS = 1_000_000;
    private static final int MAX_EXTRA_PENDING_REQUESTS = 8;

    private record Candidates(long metadataVersion, int[] healthyShards, int[] localShards) {}

    private final String localNodeName;
    private final Predicate<String> isSilent;
    private final long indexId;
    private final ShardLoad[] loads;
    private final AtomicLong routedBytes;
    private volatile Candidates candidates = new Candidates(-1, new int[0], new int[0]);

    ShardSelector(String localNodeName, IndexMetadata index, Predicate<String> isSilent) {
        this.isSilent = isSilent;
        this.localNodeName = localNodeName;
        indexId = index.indexId();
        loads = new ShardLoad[index.getShardCount()];
        Arrays.setAll(loads, shardNumber -> new ShardLoad());
        routedBytes = new AtomicLong(ThreadLocalRandom.current().nextLong(loads.length) * TURN_BYTES);
    }

    ShardLoad getLoad(int shardNumber) {
        return loads[shardNumber];
    }

    int selectShard(ClusterMetadata metadata, long sourceBytes, long nowMillis) {
        Candidates current = getCandidates(metadata);
        long turn = routedBytes.getAndAdd(Math.min(sourceBytes, TURN_BYTES)) / TURN_BYTES;
        if (current.healthyShards.length == 0) {
            return (int) (turn % loads.length);
        }
        int shardNumber = findResponsiveShard(metadata, current.healthyShards, turn, nowMillis);
        if (current.localShards.length == 0 || Arrays.binarySearch(current.localShards, shardNumber) >= 0) {
            return shardNumber;
        }
        // The second term varies which local shard meets which remote one.
        int localShardNumber = findResponsiveShard(
                metadata, current.localShards, turn + turn / current.healthyShards.length, nowMillis);
        ShardLoad local = loads[localShardNumber];
        ShardLoad remote = loads[shardNumber];
        long lead = local.getOperationCount() - remote.getOperationCount();
        boolean prefersLocal = lead < Math.min(remote.getOperationCount() / 8, MAX_LEAD_OPERATIONS)
                && local.getPendingRequestCount() < remote.getPendingRequestCount() + MAX_EXTRA_PENDING_REQUESTS
                && !local.isStalled(nowMillis);
        return prefersLocal ? localShardNumber : shardNumber;
    }

    /** Returns the first shard from {@code turn} on that is not stalled and whose primary is not silent, or else the shard of {@code turn}. */
    private int findResponsiveShard(ClusterMetadata metadata, int[] shardNumbers, long turn, long nowMillis) {
        for (int offset = 0; offset < shardNumbers.length; offset++) {
            int shardNumber = shardNumbers[(int) ((turn + offset) % shardNumbers.length)];
            String primaryNode =
                    metadata.getShard(new ShardId(indexId, shardNumber)).primaryNode();
            if (!loads[shardNumber].isStalled(nowMillis) && !isSilent.test(requireNonNull(primaryNode))) {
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
