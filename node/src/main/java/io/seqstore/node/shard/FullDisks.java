package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The error texts of the nodes whose disk is at its flood-stage watermark. Peers report theirs in every replication frame,
 * which needs no controller quorum. A block stops those frames, so each write that it holds back asks the peer. Thread-safe.
 */
public final class FullDisks {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(1_500);

    private final Peers peers;
    private final Map<String, String> reasonsByNode = new ConcurrentHashMap<>();
    private final Set<String> requestedNodes = ConcurrentHashMap.newKeySet();

    /**
     * Why a shard takes no write now.
     *
     * @param temporary the copies at the flood stage are about to leave the in-sync set, or the controller has not
     *     published their state yet, so that health is not red yet
     */
    public record Block(String reason, boolean temporary) {}

    FullDisks(Peers peers) {
        this.peers = peers;
        peers.getTransport()
                .registerHandler(
                        MessageTypes.FLOOD_STAGE,
                        message -> message.respond(new WireWriter().writeOptionalString(getLocalReason())));
    }

    /** Returns null unless a disk at the flood stage is in the shard's in-sync set, or keeps that set below its minimum. */
    public @Nullable Block findBlock(ShardId shardId) {
        ClusterMetadata metadata = peers.getMetadata();
        ShardMetadata shard = metadata.findShard(shardId);
        if (shard == null) {
            return null;
        }
        String reason = null;
        int remainingCount = 0;
        boolean published = true;
        for (InSyncCopy copy : shard.inSyncCopies()) {
            if (reasonsByNode.containsKey(copy.nodeName())) {
                reason = describeDisk(copy.nodeName());
                published &= metadata.getNode(copy.nodeName()).isAtFloodStage();
            } else {
                remainingCount++;
            }
        }
        boolean minimumRemains = remainingCount
                >= metadata.getIndex(shardId.indexId()).settings().getMinInSyncCopies();
        if (reason == null && !minimumRemains) {
            for (AssignedCopy copy : shard.assignedCopies()) {
                NodeMetadata node = metadata.getNode(copy.nodeName());
                if (node.isLive() && node.isAtFloodStage()) {
                    reason = describeDisk(node.name());
                }
            }
        }
        return reason == null ? null : new Block(reason, minimumRemains || !published);
    }

    /** Returns null unless this node's disk is at the flood stage. */
    public @Nullable String getLocalReason() {
        return reasonsByNode.get(peers.getLocalNodeName());
    }

    void setReason(String nodeName, @Nullable String reason) {
        if (reason == null) {
            reasonsByNode.remove(nodeName);
        } else {
            reasonsByNode.put(nodeName, reason);
        }
    }

    /** Uses the CONTROL lane, which has its own connection and thread, so the round trip includes no queueing of writes. */
    CompletableFuture<?> requestReason(String nodeName) {
        return peers.sendRequest(nodeName, Lane.CONTROL, MessageTypes.FLOOD_STAGE, new WireWriter(0), REQUEST_TIMEOUT)
                .thenApply(WireReader::readOptionalString)
                .whenComplete((reason, _) -> setReason(nodeName, reason));
    }

    private String describeDisk(String nodeName) {
        if (!nodeName.equals(peers.getLocalNodeName()) && requestedNodes.add(nodeName)) {
            requestReason(nodeName).whenComplete((_, _) -> requestedNodes.remove(nodeName));
        }
        return reasonsByNode.getOrDefault(
                nodeName, "the disk of node [" + nodeName + "] is at its flood-stage watermark");
    }
}
