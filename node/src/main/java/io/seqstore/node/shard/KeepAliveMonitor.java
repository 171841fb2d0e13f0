package io.seqstore.node.shard;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.transport.Lane;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Idle shards send nothing, so a node sends a keep-alive to each node with the primary of one of its in-sync replicas.
 * A primary tests the replicas whose keep-alives stop. Only that test has consequences.
 *
 * <p>Each node also sends them to the next few data nodes by name. These tell a primary with one replica which of the two
 * is cut off.
 */
final class KeepAliveMonitor {
    private static final long INTERVAL_MILLIS = 1_000;
    private static final long TIMEOUT_MILLIS = 2_000;

    private static final int WITNESS_COUNT = 3;

    /** Below {@link Timeouts#STALL_MILLIS}, so that an isolation is known before a silent replica is removed. */
    private static final long ISOLATION_MILLIS = 1_500;

    private final Peers peers;
    private final LocalCopies copies;
    private final ShardLoops loops;
    private final Map<String, Long> lastReceiptMillisByNode = new ConcurrentHashMap<>();
    private long nextExchangeMillis = Long.MIN_VALUE;

    /** The nodes that have ever sent a keep-alive. */
    private final Set<String> senderNodes = ConcurrentHashMap.newKeySet();

    private volatile Set<String> witnessNodes = Set.of();

    KeepAliveMonitor(Peers peers, LocalCopies copies, ShardLoops loops) {
        this.peers = peers;
        this.copies = copies;
        this.loops = loops;
        peers.getTransport().registerHandler(MessageTypes.KEEP_ALIVE, message -> {
            senderNodes.add(message.getSender());
            lastReceiptMillisByNode.replace(message.getSender(), ShardLoop.getMonotonicMillis());
        });
    }

    /** Returns whether most, and at least two, of the live nodes that send keep-alives to this one are silent. Thread-safe. */
    boolean isIsolated() {
        long nowMillis = ShardLoop.getMonotonicMillis();
        Set<String> nodeNames = witnessNodes;
        int silentCount = 0;
        for (String nodeName : nodeNames) {
            silentCount +=
                    nowMillis - lastReceiptMillisByNode.getOrDefault(nodeName, nowMillis) > ISOLATION_MILLIS ? 1 : 0;
        }
        return silentCount > Math.max(1, nodeNames.size() / 2);
    }

    /** Only one thread may call it. */
    void exchangeKeepAlivesIfDue() {
        long nowMillis = ShardLoop.getMonotonicMillis();
        if (nowMillis < nextExchangeMillis) {
            return;
        }
        nextExchangeMillis = nowMillis + INTERVAL_MILLIS;
        String localNode = peers.getLocalNodeName();
        Set<String> primaryNodes = new HashSet<>();
        Set<String> replicaNodes = new HashSet<>();
        for (LocalCopy copy : copies.getCopies()) {
            ShardMetadata shard = peers.getMetadata().findShard(copy.shardId());
            if (shard == null || shard.primaryNode() == null) {
                continue;
            }
            if (localNode.equals(shard.primaryNode())) {
                shard.inSyncCopies().forEach(member -> replicaNodes.add(member.nodeName()));
            } else if (shard.findInSyncCopy(localNode) != null) {
                primaryNodes.add(shard.primaryNode());
            }
        }
        List<String> liveNodes = peers.getMetadata().getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .sorted()
                .toList();
        Set<String> targetNodes = new HashSet<>(primaryNodes);
        Set<String> sourceNodes = new HashSet<>(replicaNodes);
        int localIndex = liveNodes.indexOf(localNode);
        for (int distance = 1; localIndex >= 0 && distance <= WITNESS_COUNT; distance++) {
            targetNodes.add(liveNodes.get((localIndex + distance) % liveNodes.size()));
            sourceNodes.add(liveNodes.get(Math.floorMod(localIndex - distance, liveNodes.size())));
        }
        List.of(targetNodes, sourceNodes, replicaNodes).forEach(nodeNames -> nodeNames.remove(localNode));
        targetNodes.forEach(
                nodeName -> peers.sendMessage(nodeName, Lane.CONTROL, MessageTypes.KEEP_ALIVE, new WireWriter(0)));
        lastReceiptMillisByNode.keySet().retainAll(sourceNodes);
        sourceNodes.forEach(nodeName -> lastReceiptMillisByNode.putIfAbsent(nodeName, nowMillis));
        witnessNodes = liveNodes.stream()
                .filter(sourceNodes::contains)
                .filter(senderNodes::contains)
                .collect(toUnmodifiableSet());
        for (String nodeName : replicaNodes) {
            if (nowMillis - lastReceiptMillisByNode.getOrDefault(nodeName, nowMillis) > TIMEOUT_MILLIS) {
                loops.notifyHosts(host -> host.onPeerSilent(nodeName));
            }
        }
    }
}
