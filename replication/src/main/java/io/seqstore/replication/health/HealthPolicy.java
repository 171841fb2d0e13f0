package io.seqstore.replication.health;

import static java.util.Objects.requireNonNull;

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

    /** A thread that is blocked or paused neither runs nor waits for a processor, so only load reaches these shares of its time. */
    private static final double MIN_RUN_QUEUE_SHARE = 0.6;

    private static final double MIN_BUSY_SHARE = 0.8;

    /** Above this share of pauses, as a moving average over the window, a slow ping may be the fault of its sender. */
    private static final double MAX_PAUSED_SHARE = 0.15;

    /** One pause below the node timeout stays under this share, and a second one exceeds it. */
    private static final double MIN_IMPAIRING_PAUSED_SHARE = 2 * MAX_PAUSED_SHARE;

    private static final double PAUSE_WINDOW_MILLIS = 3_000;

    /** The round trips that a peer reports count for this long, which covers one lost keep-alive. */
    private static final long PEER_REPORT_MILLIS = 3 * KeepAliveHistory.INTERVAL_MILLIS;

    /** A longer gap between two samples is a pause of this process, and says nothing about the disk. */
    private static final long MAX_STEP_MILLIS = 1_000;

    /**
     * The result of one sample.
     *
     * @param verdict for the shard hosts
     * @param load for the peers
     * @param logStalled writes to the WAL neither complete nor fail, as on a frozen file system
     * @param pausedAlone this process keeps being paused and another data node is not, so clients and searches should use others
     * @param pingTargets each ping must be followed by {@link #recordPing}
     * @param keepAliveTargets the receivers of {@link #createKeepAlive}
     * @param silentReplicaNodes the nodes that the local primaries must test
     */
    public record Decision(
            HealthVerdict verdict,
            NodeLoad load,
            boolean logStalled,
            boolean pausedAlone,
            List<String> pingTargets,
            List<String> keepAliveTargets,
            List<String> silentReplicaNodes) {
        public static final Decision INITIAL =
                new Decision(HealthVerdict.NORMAL, NodeLoad.NONE, false, false, List.of(), List.of(), List.of());

        public KeepAlive createKeepAlive() {
            return new KeepAlive(verdict.roundTripsMillis());
        }
    }

    private record PeerReport(Map<String, Long> roundTripsMillis, long receiptMillis) {}

    private final String localNode;
    private final KeepAliveHistory keepAlives;

    /** The watched links. All are pinged until all have proven fast, so a slow one is compared with current measurements. */
    private final Map<String, LinkHistory> linksByNode = new TreeMap<>();

    /** The watched links that are measured only for comparison, and only while another is slow. */
    private final Set<String> comparedNodes = new HashSet<>();

    private final Map<String, Long> newRoundTripsMillis = new HashMap<>();
    private final Map<String, LoadHistory> loadsByNode = new HashMap<>();
    private final Map<String, PeerReport> reportsByNode = new HashMap<>();

    /** The nodes that have answered a ping, and so reported their own pauses, since this process began to be paused. */
    private final Set<String> answeringNodes = new HashSet<>();

    private @Nullable NodeSample previousSample;
    private @Nullable NodeSample cpuIntervalStart;
    private boolean cpuBound;
    private double pausedShare;
    private Set<String> impairedPeers = Set.of();
    private long lastKeepAliveMillis = Long.MIN_VALUE / 2;
    private long logStallMillis;

    public HealthPolicy(String localNode) {
        this.localNode = localNode;
        keepAlives = new KeepAliveHistory(localNode);
    }

    /** If the sender finds its link to this node slow, this node measures the same links, so that the sender can compare them. */
    public void recordKeepAlive(String senderNode, KeepAlive keepAlive, long nowMillis) {
        keepAlives.recordKeepAlive(senderNode, nowMillis);
        Map<String, Long> roundTripsMillis = keepAlive.roundTripsMillis();
        if (roundTripsMillis.getOrDefault(localNode, 0L) <= Timeouts.LAG_MILLIS) {
            reportsByNode.remove(senderNode);
            return;
        }
        reportsByNode.put(senderNode, new PeerReport(roundTripsMillis, nowMillis));
        watchNodes(List.of(senderNode), nowMillis);
        roundTripsMillis.forEach((nodeName, roundTripMillis) -> {
            if (roundTripMillis > Timeouts.LAG_MILLIS) {
                watchReportedNode(nodeName, nowMillis);
            }
        });
    }

    /**
     * Reports spread from node to node. If all followed them, the whole cluster would ping each slow node, and the pings would keep it slow
     * (journal/893-ping-storm-on-400-nodes.md).
     */
    private void watchReportedNode(String nodeName, long nowMillis) {
        if (keepAlives.isNeighbor(nodeName)) {
            watchNodes(List.of(nodeName), nowMillis);
        }
    }

    /** Starts to measure the links to {@code nodeNames}. A healthy cluster sends no pings. */
    public void watchNodes(Collection<String> nodeNames, long nowMillis) {
        nodeNames.forEach(nodeName -> linksByNode.computeIfAbsent(nodeName, _ -> new LinkHistory(nowMillis)));
        comparedNodes.removeAll(nodeNames);
    }

    /** {@code roundTripMillis} is {@link #PING_TIMEOUT_MILLIS} for a ping that failed. */
    public void recordPing(String nodeName, long roundTripMillis) {
        newRoundTripsMillis.put(nodeName, roundTripMillis);
        if (roundTripMillis < PING_TIMEOUT_MILLIS) {
            answeringNodes.add(nodeName);
        }
    }

    public Decision evaluateSample(NodeSample sample) {
        long nowMillis = sample.nowMillis();
        updateCpuBound(sample);
        updateLogStall(sample);
        boolean paused = updatePausedShare(nowMillis);
        previousSample = sample;
        // One congested link can be a fault of its peer.
        NodeLoad load = new NodeLoad(sample.backlogPercent(), sample.congestedLinkCount() > 1, cpuBound, paused);
        recordLoad(localNode, load, nowMillis);
        sample.peerLoads().forEach((nodeName, peerLoad) -> recordLoad(nodeName, peerLoad, nowMillis));
        loadsByNode.values().removeIf(history -> history.isExpired(nowMillis));
        List<String> pingTargets = updateLinks(sample);
        if (pausedShare < MAX_PAUSED_SHARE) {
            answeringNodes.clear();
        } else {
            // An idle peer sends no frame that would report its pauses.
            keepAlives.getWitnessNodes().stream()
                    .filter(nodeName -> !linksByNode.containsKey(nodeName))
                    .forEach(pingTargets::add);
        }

        // The keep-alives of a node with a blocked shard thread stop, so that its idle replicas are tested.
        boolean keepAlivesDue = nowMillis - lastKeepAliveMillis >= KeepAliveHistory.INTERVAL_MILLIS
                && sample.loops().stream().allMatch(loop -> loop.lastTickMillis() > lastKeepAliveMillis);
        if (keepAlivesDue) {
            lastKeepAliveMillis = nowMillis;
            keepAlives.updatePeers(sample.metadata(), sample.localShards(), nowMillis);
        }
        HealthVerdict verdict = createVerdict(nowMillis);
        return new Decision(
                verdict,
                load,
                logStallMillis > Timeouts.MAX_STALL_MILLIS,
                isPausedAlone(sample),
                pingTargets,
                keepAlivesDue
                        ? keepAlives.listTargetNodes(verdict.roundTripsMillis().keySet())
                        : List.of(),
                keepAlivesDue ? keepAlives.listSilentReplicaNodes(nowMillis) : List.of());
    }

    /** Returns whether to report a pause. A late sample shows how long this process could not have answered a ping. */
    private boolean updatePausedShare(long nowMillis) {
        long elapsedMillis = previousSample == null ? 0 : nowMillis - previousSample.nowMillis();
        long delayMillis = Math.max(0, elapsedMillis - SAMPLE_INTERVAL_MILLIS);
        pausedShare = (pausedShare * PAUSE_WINDOW_MILLIS + (double) delayMillis)
                / (PAUSE_WINDOW_MILLIS + (double) elapsedMillis);
        return delayMillis > Timeouts.LAG_MILLIS || pausedShare >= MAX_PAUSED_SHARE;
    }

    private boolean isPausedAlone(NodeSample sample) {
        return pausedShare >= MIN_IMPAIRING_PAUSED_SHARE
                && answeringNodes.stream().anyMatch(nodeName -> {
                    NodeMetadata node = sample.metadata().findNode(nodeName);
                    LoadHistory history = loadsByNode.get(nodeName);
                    return node != null && node.isLive() && (history == null || !history.isPaused(sample.nowMillis()));
                });
    }

    private boolean isNetworkAtFault(long nowMillis) {
        return !impairedPeers.isEmpty()
                && loadsByNode.entrySet().stream()
                        .filter(entry -> entry.getKey().equals(localNode) || impairedPeers.contains(entry.getKey()))
                        .noneMatch(entry -> entry.getValue().mayDelayPings(nowMillis));
    }

    private void updateCpuBound(NodeSample sample) {
        NodeSample start = cpuIntervalStart == null ? sample : cpuIntervalStart;
        long elapsedMillis = sample.nowMillis() - start.nowMillis();
        cpuIntervalStart = start;
        if (elapsedMillis >= CPU_INTERVAL_MILLIS) {
            cpuIntervalStart = sample;
            cpuBound = false;
            for (int index = 0; index < sample.loops().size(); index++) {
                NodeSample.Loop loop = sample.loops().get(index);
                NodeSample.Loop startLoop = start.loops().get(index);
                long runQueueMillis = loop.runQueueMillis() - startLoop.runQueueMillis();
                long busyMillis = runQueueMillis
                        + loop.runMillis()
                        - startLoop.runMillis()
                        + sample.collectionPauseMillis()
                        - start.collectionPauseMillis();
                cpuBound |= runQueueMillis >= MIN_RUN_QUEUE_SHARE * elapsedMillis
                        || busyMillis >= MIN_BUSY_SHARE * elapsedMillis;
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

    private void recordLoad(String nodeName, NodeLoad load, long nowMillis) {
        loadsByNode.computeIfAbsent(nodeName, _ -> new LoadHistory()).recordLoad(load, nowMillis);
        if (load.paused()) {
            // If the node has only primaries, no replica lags.
            watchReportedNode(nodeName, nowMillis);
        }
    }

    /** One backlog can be that of a new JVM, which is no reason to tolerate delays of the other nodes. */
    private boolean isOverloaded(long nowMillis) {
        return loadsByNode.values().stream().anyMatch(history -> history.isCongested(nowMillis))
                || loadsByNode.values().stream()
                                .filter(history -> history.isBacklogged(nowMillis))
                                .count()
                        > 1;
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
        if (linksByNode.entrySet().stream()
                .allMatch(entry -> comparedNodes.contains(entry.getKey())
                        || entry.getValue().hasProvenFast())) {
            linksByNode.clear();
            comparedNodes.clear();
        } else if (linksByNode.values().stream().anyMatch(LinkHistory::isRepeatedlySlow)) {
            // Only a fast link to another node shows that this node is not the slow end.
            for (String nodeName : keepAlives.getWitnessNodes()) {
                if (linksByNode.putIfAbsent(nodeName, new LinkHistory(sample.nowMillis())) == null) {
                    comparedNodes.add(nodeName);
                }
            }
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
        Set<String> previousImpairedPeers = impairedPeers;
        impairedPeers = new HashSet<>();
        Set<String> silentPeers = new HashSet<>();
        linksByNode.forEach((nodeName, link) -> {
            if (link.isMeasured()) {
                roundTripsMillis.put(nodeName, link.getMeanRoundTripMillis());
            }
            if (link.isSilent(nowMillis)) {
                silentPeers.add(nodeName);
            }
            // A process that is itself paused much of the time cannot find another slow, so equally slow nodes blame
            // none.
            if (link.isImpaired()
                    && (pausedShare < MAX_PAUSED_SHARE
                            || link.isSilent(nowMillis)
                            || previousImpairedPeers.contains(nodeName))) {
                impairedPeers.add(nodeName);
            }
        });
        Set<String> loadedNodes = new HashSet<>(loadsByNode.keySet());
        loadedNodes.removeIf(
                nodeName -> !requireNonNull(loadsByNode.get(nodeName)).isLoaded(nowMillis));
        boolean loaded = loadedNodes.remove(localNode);
        reportsByNode.values().removeIf(report -> nowMillis - report.receiptMillis > PEER_REPORT_MILLIS);
        Map<String, Map<String, Long>> peerRoundTripsMillis = new HashMap<>();
        reportsByNode.forEach((nodeName, report) -> peerRoundTripsMillis.put(nodeName, report.roundTripsMillis));
        return new HealthVerdict(
                isOverloaded(nowMillis),
                loaded,
                loadedNodes,
                silentPeers,
                keepAlives.isIsolated(nowMillis),
                roundTripsMillis,
                impairedPeers,
                peerRoundTripsMillis,
                isNetworkAtFault(nowMillis));
    }
}
