package io.seqstore.replication.health;

import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.copy.Timeouts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges one node, its links and its peers. The driver reports events as they occur, passes a sample to {@link #evaluateSample} every
 * {@link #SAMPLE_INTERVAL_MILLIS}, and carries out the decision. Deterministic and not thread-safe.
 */
public final class HealthPolicy {
    public static final long SAMPLE_INTERVAL_MILLIS = 250;

    /** A ping that fails sooner counts as this slow too. */
    public static final long PING_TIMEOUT_MILLIS = 1_500;

    private static final long CPU_INTERVAL_MILLIS = 500;
    private static final double MIN_RUN_QUEUE_SHARE = 0.6;

    /** At this backlog, admission delays each write by 64 ms. */
    private static final int OVERLOAD_BACKLOG_PERCENT = 70;

    /** Longer than the detection of a slow disk, so that a backlog which that disk causes cannot excuse it. */
    private static final long BACKLOG_ONSET_MILLIS = 2_000;

    /** Covers the oscillation of the backlog, and the queues that remain when the load ends. */
    private static final long OVERLOAD_HOLD_MILLIS = 5_000;

    /** A longer gap between two samples is a pause of this process, and says nothing about the disk. */
    private static final long MAX_STEP_MILLIS = 1_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    /**
     * The result of one sample.
     *
     * @param verdict for the shard hosts
     * @param load for the peers
     * @param logStalled writes to the WAL neither complete nor fail, as on a frozen file system
     * @param pingTargets each ping must be followed by {@link #recordPing}
     * @param silentReplicaNodes the nodes that the local primaries must test
     */
    public record Decision(
            HealthVerdict verdict,
            NodeLoad load,
            boolean logStalled,
            List<String> pingTargets,
            List<String> keepAliveTargets,
            List<String> silentReplicaNodes) {
        public static final Decision INITIAL =
                new Decision(HealthVerdict.NORMAL, NodeLoad.NONE, false, List.of(), List.of(), List.of());
    }

    private final KeepAliveHistory keepAlives;

    /** The watched links. All are pinged until all have proven fast, so a slow one is compared with current measurements. */
    private final Map<String, LinkHistory> linksByNode = new TreeMap<>();

    private final Map<String, Long> newRoundTripsMillis = new HashMap<>();
    private @Nullable NodeSample previousSample;
    private @Nullable NodeSample cpuIntervalStart;
    private boolean cpuBound;
    private long lastKeepAliveMillis = NEVER;
    private long firstBacklogMillis = NEVER;
    private long lastBacklogMillis = NEVER;
    private long lastSaturationMillis = NEVER;
    private long logStallMillis;

    public HealthPolicy(String localNode) {
        keepAlives = new KeepAliveHistory(localNode);
    }

    public void recordKeepAlive(String senderNode, long nowMillis) {
        keepAlives.recordKeepAlive(senderNode, nowMillis);
    }

    /** Starts to measure the links to {@code nodeNames}. A healthy cluster sends no pings. */
    public void watchNodes(Collection<String> nodeNames, long nowMillis) {
        nodeNames.forEach(nodeName -> linksByNode.computeIfAbsent(nodeName, _ -> new LinkHistory(nowMillis)));
    }

    /** {@code roundTripMillis} is {@link #PING_TIMEOUT_MILLIS} for a ping that failed. */
    public void recordPing(String nodeName, long roundTripMillis) {
        newRoundTripsMillis.put(nodeName, roundTripMillis);
    }

    public Decision evaluateSample(NodeSample sample) {
        long nowMillis = sample.nowMillis();
        updateCpuBound(sample);
        updateLogStall(sample);
        previousSample = sample;
        // One congested link can be a fault of its peer.
        NodeLoad load = new NodeLoad(sample.backlogPercent(), sample.congestedLinkCount() > 1, cpuBound);
        recordLoad(load, nowMillis);
        sample.peerLoads().values().forEach(peerLoad -> recordLoad(peerLoad, nowMillis));
        List<String> pingTargets = updateLinks(sample);

        // The keep-alives of a node with a blocked shard thread stop, so that its idle replicas are tested.
        boolean keepAlivesDue = nowMillis - lastKeepAliveMillis >= KeepAliveHistory.INTERVAL_MILLIS
                && sample.loops().stream().allMatch(loop -> loop.lastTickMillis() > lastKeepAliveMillis);
        if (keepAlivesDue) {
            lastKeepAliveMillis = nowMillis;
            keepAlives.updatePeers(sample.metadata(), sample.localShards(), nowMillis);
        }
        return new Decision(
                createVerdict(nowMillis),
                load,
                logStallMillis > Timeouts.MAX_STALL_MILLIS,
                pingTargets,
                keepAlivesDue ? keepAlives.listTargetNodes() : List.of(),
                keepAlivesDue ? keepAlives.listSilentReplicaNodes(nowMillis) : List.of());
    }

    private void updateCpuBound(NodeSample sample) {
        NodeSample start = cpuIntervalStart == null ? sample : cpuIntervalStart;
        long elapsedMillis = sample.nowMillis() - start.nowMillis();
        cpuIntervalStart = start;
        if (elapsedMillis >= CPU_INTERVAL_MILLIS) {
            cpuIntervalStart = sample;
            cpuBound = false;
            for (int index = 0; index < sample.loops().size(); index++) {
                long runQueueMillis = sample.loops().get(index).runQueueMillis()
                        - start.loops().get(index).runQueueMillis();
                cpuBound |= runQueueMillis >= MIN_RUN_QUEUE_SHARE * elapsedMillis;
            }
        }
    }

    private void updateLogStall(NodeSample sample) {
        NodeSample previous = previousSample == null ? sample : previousSample;
        boolean waiting = sample.durablePosition() == previous.durablePosition()
                && sample.appendedPosition() > sample.durablePosition();
        logStallMillis =
                waiting ? logStallMillis + Math.min(sample.nowMillis() - previous.nowMillis(), MAX_STEP_MILLIS) : 0;
    }

    private void recordLoad(NodeLoad load, long nowMillis) {
        if (load.congested() || load.cpuBound()) {
            lastSaturationMillis = nowMillis;
        }
        if (load.backlogPercent() >= OVERLOAD_BACKLOG_PERCENT) {
            firstBacklogMillis = nowMillis - lastBacklogMillis < OVERLOAD_HOLD_MILLIS ? firstBacklogMillis : nowMillis;
            lastBacklogMillis = nowMillis;
            if (nowMillis - firstBacklogMillis >= BACKLOG_ONSET_MILLIS) {
                lastSaturationMillis = nowMillis;
            }
        }
    }

    /** Returns the nodes to ping. */
    private List<String> updateLinks(NodeSample sample) {
        linksByNode.keySet().removeIf(nodeName -> {
            NodeMetadata node = sample.metadata().findNode(nodeName);
            return node == null || !node.isReachable();
        });
        newRoundTripsMillis.forEach((nodeName, roundTripMillis) -> {
            LinkHistory link = linksByNode.get(nodeName);
            if (link != null) {
                link.recordPing(roundTripMillis, sample.nowMillis());
            }
        });
        newRoundTripsMillis.clear();
        if (linksByNode.values().stream().allMatch(LinkHistory::hasProvenFast)) {
            linksByNode.clear();
        }
        List<String> pingTargets = new ArrayList<>();
        linksByNode.forEach((nodeName, link) -> {
            if (link.tryStartPing()) {
                pingTargets.add(nodeName);
            }
        });
        return pingTargets;
    }

    private HealthVerdict createVerdict(long nowMillis) {
        Map<String, Long> roundTripsMillis = new HashMap<>();
        Set<String> impairedPeers = new HashSet<>();
        linksByNode.forEach((nodeName, link) -> {
            if (link.isMeasured()) {
                roundTripsMillis.put(nodeName, link.getMeanRoundTripMillis());
            }
            if (link.isImpaired()) {
                impairedPeers.add(nodeName);
            }
        });
        return new HealthVerdict(
                nowMillis - lastSaturationMillis < OVERLOAD_HOLD_MILLIS,
                keepAlives.isIsolated(nowMillis),
                roundTripsMillis,
                impairedPeers);
    }
}
