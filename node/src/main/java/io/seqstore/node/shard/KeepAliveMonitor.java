package io.seqstore.node.shard;

import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Idle shards send nothing, so a node sends a keep-alive to each node with the primary of one of its in-sync replicas.
 * A primary tests the replicas whose keep-alives stop. Only that test has consequences, so a peer of a release without
 * keep-alives stays in sync.
 */
final class KeepAliveMonitor {
    private static final long INTERVAL_MILLIS = 1_000;
    private static final long TIMEOUT_MILLIS = 2_000;

    private final Peers peers;
    private final LocalCopies copies;
    private final ShardLoops loops;
    private final Map<String, Long> lastReceiptMillisByNode = new ConcurrentHashMap<>();
    private long nextExchangeMillis = Long.MIN_VALUE;

    KeepAliveMonitor(Peers peers, LocalCopies copies, ShardLoops loops) {
        this.peers = peers;
        this.copies = copies;
        this.loops = loops;
        peers.getTransport()
                .registerHandler(
                        MessageTypes.KEEP_ALIVE,
                        message ->
                                lastReceiptMillisByNode.replace(message.getSender(), ShardLoop.getMonotonicMillis()));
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
        primaryNodes.forEach(
                nodeName -> peers.sendMessage(nodeName, Lane.CONTROL, MessageTypes.KEEP_ALIVE, new WireWriter(0)));
        replicaNodes.remove(localNode);
        lastReceiptMillisByNode.keySet().retainAll(replicaNodes);
        for (String nodeName : replicaNodes) {
            if (nowMillis - lastReceiptMillisByNode.computeIfAbsent(nodeName, _ -> nowMillis) > TIMEOUT_MILLIS) {
                loops.notifyHosts(host -> host.onPeerSilent(nodeName));
            }
        }
    }
}
