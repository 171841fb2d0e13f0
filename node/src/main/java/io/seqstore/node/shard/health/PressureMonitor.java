package io.seqstore.node.shard.health;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.replication.health.HealthPolicy;
import io.seqstore.replication.health.NodeLoad;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NodePressure} of this node and of its replication peers. Peers report theirs in every replication frame.
 * Since pressure can stop that traffic, a peer under pressure that sends none is polled. Thread-safe.
 */
public final class PressureMonitor {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(HealthPolicy.PING_TIMEOUT_MILLIS);
    private static final long POLL_INTERVAL_MILLIS = 250;

    /** The mean then covers about 2 s. */
    private static final double WAITING_SAMPLE_WEIGHT = HealthPolicy.SAMPLE_INTERVAL_MILLIS / 2000.0;

    private final Peers peers;
    private final AtomicBoolean pollScheduled = new AtomicBoolean();

    private final Map<String, NodePressure> peerPressures = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<Long>> lastPollsByNode = new ConcurrentHashMap<>();
    private final Set<String> recentReporters = ConcurrentHashMap.newKeySet();
    private volatile DoubleSupplier backlogRatio = () -> 0;
    private volatile @Nullable String floodStageReason;
    private volatile NodeLoad localLoad = NodeLoad.NONE;
    private volatile double meanWaitingThreads;

    public PressureMonitor(Peers peers) {
        this.peers = peers;

        peers.getTransport()
                .registerHandler(
                        MessageTypes.PRESSURE,
                        message -> message.respond(getLocalPressure().writeTo(new WireWriter())));
    }

    /** Returns the node with the highest backlog among this one and those of the shard's in-sync copies, or null if none delays writes. */
    public @Nullable String findMostBackloggedNode(ShardId shardId) {
        String nodeName = peers.getLocalNodeName();
        int maxPercent = getLocalPressure().backlogPercent();
        ShardMetadata shard =
                peerPressures.isEmpty() ? null : peers.getMetadata().findShard(shardId);
        if (shard != null) {
            for (InSyncCopy copy : shard.inSyncCopies()) {
                int percent = peerPressures
                        .getOrDefault(copy.nodeName(), NodePressure.NONE)
                        .backlogPercent();
                if (percent > maxPercent) {
                    maxPercent = percent;
                    nodeName = copy.nodeName();
                }
            }
        }
        return maxPercent > NodePressure.DELAY_THRESHOLD_PERCENT ? nodeName : null;
    }

    /** Returns {@link NodePressure#NONE} for a node that is no replication peer. */
    public NodePressure getNodePressure(String nodeName) {
        return nodeName.equals(peers.getLocalNodeName())
                ? getLocalPressure()
                : peerPressures.getOrDefault(nodeName, NodePressure.NONE);
    }

    /** Returns whether this node or a replication peer is short of processor time or bandwidth, or has an indexing backlog. */
    public boolean hasLoadedNode() {
        return getLocalPressure().isLoaded() || peerPressures.values().stream().anyMatch(NodePressure::isLoaded);
    }

    /**
     * Why a shard takes no write now.
     *
     * @param temporary the copies at the flood stage are about to leave the in-sync set, or the controller has not published their state yet, so that health is not red yet
     */
    public record FloodStageBlock(String reason, boolean temporary) {}

    /** Returns null unless a disk at the flood stage is in the shard's in-sync set, or keeps that set below its minimum. */
    public @Nullable FloodStageBlock findFloodStageBlock(ShardId shardId) {
        ClusterMetadata metadata = peers.getMetadata();
        ShardMetadata shard = metadata.findShard(shardId);
        // Before its first term a shard has no in-sync set. A write that overtook that metadata is retried.
        if (shard == null || shard.primaryTerm() == 0) {
            return null;
        }
        String reason = null;
        int remainingCount = 0;
        boolean published = true;
        for (InSyncCopy copy : shard.inSyncCopies()) {
            String copyReason = findFloodStageReason(copy.nodeName());
            reason = copyReason == null ? reason : copyReason;
            remainingCount += copyReason == null ? 1 : 0;
            published &= copyReason == null || metadata.getNode(copy.nodeName()).isAtFloodStage();
        }
        boolean minimumRemains = remainingCount
                >= metadata.getIndex(shardId.indexId()).settings().getMinInSyncCopies();
        if (reason == null && !minimumRemains) {
            for (AssignedCopy copy : shard.assignedCopies()) {
                NodeMetadata node = metadata.getNode(copy.nodeName());
                if (node.isLive() && node.isAtFloodStage()) {
                    reason = getLocalOrPolledReason(node.name());
                }
            }
        }
        return reason == null ? null : new FloodStageBlock(reason, minimumRemains || !published);
    }

    /** A peer without a session sends no frame, so it gets a provisional entry, which has it polled. */
    private String getLocalOrPolledReason(String nodeName) {
        String reason = findFloodStageReason(nodeName);
        if (reason == null) {
            reason = "the disk of node [" + nodeName + "] is at its flood-stage watermark";
            if (!nodeName.equals(peers.getLocalNodeName())) {
                updatePeerPressure(nodeName, new NodePressure(0, reason, NodeLoad.NONE, 0));
            }
        }
        return reason;
    }

    private @Nullable String findFloodStageReason(String nodeName) {
        return nodeName.equals(peers.getLocalNodeName())
                ? floodStageReason
                : peerPressures.getOrDefault(nodeName, NodePressure.NONE).floodStageReason();
    }

    /** Returns whether the link to one of the shard's in-sync copies is saturated. */
    public boolean hasSaturatedLink(ShardId shardId) {
        ClusterMetadata metadata = peers.getMetadata();
        ShardMetadata shard = metadata.findShard(shardId);
        if (shard != null) {
            for (InSyncCopy copy : shard.inSyncCopies()) {
                if (peers.getTransport()
                        .isSaturated(metadata.getNode(copy.nodeName()).getAddress(), Lane.DATA)) {
                    return true;
                }
            }
        }
        return false;
    }

    public boolean isAtFloodStage() {
        return floodStageReason != null;
    }

    public NodePressure getLocalPressure() {
        return new NodePressure((int) (100 * backlogRatio.getAsDouble()), floodStageReason, localLoad, (int)
                (100 * meanWaitingThreads));
    }

    /** See {@link io.seqstore.node.shard.DerivedIndices#getBacklogRatio}. */
    public void setBacklogSource(DoubleSupplier source) {
        backlogRatio = source;
    }

    void setFloodStageReason(@Nullable String reason) {
        floodStageReason = reason;
    }

    /** Only the health monitor calls this, once per sample. */
    void setLocalLoad(NodeLoad load, double waitingThreadsPerProcessor) {
        double previousMean = meanWaitingThreads;
        meanWaitingThreads =
                (1 - WAITING_SAMPLE_WEIGHT) * previousMean + WAITING_SAMPLE_WEIGHT * waitingThreadsPerProcessor;
        localLoad = load;
    }

    /** Records the pressure in a replication frame. */
    public void recordPeerPressure(String nodeName, NodePressure pressure) {
        if (pressure.isElevated()) {
            recentReporters.add(nodeName);
        }
        updatePeerPressure(nodeName, pressure);
    }

    private void updatePeerPressure(String nodeName, NodePressure pressure) {
        if (pressure.isElevated()) {
            peerPressures.put(nodeName, pressure);
            schedulePoll();
        } else if (!peerPressures.isEmpty()) {
            peerPressures.remove(nodeName);
        }
    }

    /** Polls repeat only while some peer is under pressure. */
    private void schedulePoll() {
        if (!peerPressures.isEmpty() && pollScheduled.compareAndSet(false, true)) {
            CompletableFuture.delayedExecutor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::pollPeers);
        }
    }

    private void pollPeers() {
        pollScheduled.set(false);
        schedulePoll();
        peerPressures.keySet().stream()
                .filter(nodeName -> !recentReporters.contains(nodeName))
                .forEach(this::pollPeer);
        recentReporters.clear();
    }

    /**
     * Completes with the round trip in milliseconds. Callers share a pending poll, because a link that delivers in bursts would answer
     * a second one together with the first, and so appear fast.
     */
    CompletableFuture<Long> pollPeer(String nodeName) {
        return lastPollsByNode.compute(
                nodeName, (_, poll) -> poll == null || poll.isDone() ? sendPoll(nodeName) : poll);
    }

    /** Uses the CONTROL lane, which has its own connection and thread, so the round trip includes no queueing of writes. */
    private CompletableFuture<Long> sendPoll(String nodeName) {
        long sendMillis = ShardLoop.getMonotonicMillis();
        return peers.sendRequest(nodeName, Lane.CONTROL, MessageTypes.PRESSURE, new WireWriter(0), POLL_TIMEOUT)
                .thenApply(NodePressure::readFrom)
                .whenComplete((pressure, failure) ->
                        updatePeerPressure(nodeName, failure == null ? pressure : NodePressure.NONE))
                .thenApply(_ -> ShardLoop.getMonotonicMillis() - sendMillis);
    }

    /** Returns the load of each peer under pressure. */
    Map<String, NodeLoad> getPeerLoads() {
        Map<String, NodeLoad> loads = new HashMap<>();
        peerPressures.forEach((nodeName, pressure) -> loads.put(nodeName, pressure.load()));
        return loads;
    }
}
