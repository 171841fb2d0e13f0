package io.seqstore.replication.health;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.Timeouts;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Idle shards send nothing, so a node sends a keep-alive to each node with the primary of one of its in-sync replicas.
 * A primary tests the replicas whose keep-alives stop. Only that test has consequences.
 *
 * <p>Each node also sends them to the next few data nodes by name. These tell a primary with one replica which of the two
 * is cut off.
 */
final class KeepAliveHistory {
    static final long INTERVAL_MILLIS = 1_000;

    private static final long TIMEOUT_MILLIS = 2_000;
    private static final int WITNESS_COUNT = 3;

    /** With the interval of the samples it stays below {@link Timeouts#STALL_MILLIS}, so that an isolation is known before a silent replica is removed. */
    private static final long ISOLATION_MILLIS = 1_500;

    private final String localNode;

    /** Has an entry for each node that must send keep-alives to this one. */
    private final Map<String, Long> lastReceiptMillisByNode = new HashMap<>();

    /** The nodes that have ever sent a keep-alive. */
    private final Set<String> senderNodes = new HashSet<>();

    private final Set<String> targetNodes = new TreeSet<>();
    private final Set<String> replicaNodes = new TreeSet<>();
    private final Set<String> witnessNodes = new TreeSet<>();
    private final Set<String> neighborNodes = new HashSet<>();
    private List<String> liveSourceNodes = List.of();
    private long metadataVersion = -1;
    private int localShardCount;

    KeepAliveHistory(String localNode) {
        this.localNode = localNode;
    }

    void recordKeepAlive(String senderNode, long nowMillis) {
        senderNodes.add(senderNode);
        lastReceiptMillisByNode.replace(senderNode, nowMillis);
    }

    /** Derives the senders and receivers, unless the inputs are unchanged. */
    void updatePeers(ClusterMetadata metadata, Collection<ShardId> localShards, long nowMillis) {
        if (metadata.getVersion() == metadataVersion && localShards.size() == localShardCount) {
            return;
        }
        metadataVersion = metadata.getVersion();
        localShardCount = localShards.size();
        targetNodes.clear();
        replicaNodes.clear();
        witnessNodes.clear();
        neighborNodes.clear();
        for (ShardId shardId : localShards) {
            ShardMetadata shard = metadata.findShard(shardId);
            if (shard == null || shard.primaryNode() == null) {
                continue;
            }
            shard.assignedCopies().forEach(copy -> neighborNodes.add(copy.nodeName()));
            if (localNode.equals(shard.primaryNode())) {
                shard.inSyncCopies().forEach(member -> replicaNodes.add(member.nodeName()));
            } else if (shard.findInSyncCopy(localNode) != null) {
                targetNodes.add(shard.primaryNode());
            }
        }
        List<String> liveNodes = metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .sorted()
                .toList();
        Set<String> sourceNodes = new HashSet<>(replicaNodes);
        int localIndex = liveNodes.indexOf(localNode);
        for (int distance = 1; localIndex >= 0 && distance <= WITNESS_COUNT; distance++) {
            witnessNodes.add(liveNodes.get((localIndex + distance) % liveNodes.size()));
            sourceNodes.add(liveNodes.get(Math.floorMod(localIndex - distance, liveNodes.size())));
        }
        neighborNodes.addAll(witnessNodes);
        neighborNodes.addAll(sourceNodes);
        List.of(targetNodes, witnessNodes, sourceNodes, replicaNodes, neighborNodes)
                .forEach(nodeNames -> nodeNames.remove(localNode));
        lastReceiptMillisByNode.keySet().retainAll(sourceNodes);
        sourceNodes.forEach(nodeName -> lastReceiptMillisByNode.putIfAbsent(nodeName, nowMillis));
        liveSourceNodes = liveNodes.stream().filter(sourceNodes::contains).toList();
    }

    /** Returns the next few live data nodes by name. */
    Set<String> getWitnessNodes() {
        return witnessNodes;
    }

    /** Returns whether another node has a copy of a local shard, or is among the next or previous few by name. */
    boolean isNeighbor(String nodeName) {
        return neighborNodes.contains(nodeName);
    }

    int getNeighborCount() {
        return neighborNodes.size();
    }

    List<String> listTargetNodes(Set<String> additionalNodes) {
        return Stream.of(targetNodes, witnessNodes, additionalNodes)
                .flatMap(Set::stream)
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the silent nodes that have a replica of a local primary. */
    List<String> listSilentReplicaNodes(long nowMillis) {
        return replicaNodes.stream()
                .filter(nodeName -> getSilenceMillis(nodeName, nowMillis) > TIMEOUT_MILLIS)
                .toList();
    }

    /** Returns whether most, and at least two, of the live nodes that send keep-alives to this one are silent. */
    boolean isIsolated(long nowMillis) {
        int witnessCount = 0;
        int silentCount = 0;
        for (String nodeName : liveSourceNodes) {
            if (senderNodes.contains(nodeName)) {
                witnessCount++;
                silentCount += getSilenceMillis(nodeName, nowMillis) > ISOLATION_MILLIS ? 1 : 0;
            }
        }
        return silentCount > Math.max(1, witnessCount / 2);
    }

    private long getSilenceMillis(String nodeName, long nowMillis) {
        return nowMillis - lastReceiptMillisByNode.getOrDefault(nodeName, nowMillis);
    }
}
