package io.seqstore.replication.health;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.AdaptiveTimeout;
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

    /** A write passes about six threads, and each then waits for a processor as long as it runs, or longer. */
    private static final double MIN_WAITING_THREADS_PER_PROCESSOR = 1;

    /** The cluster is overloaded once one in this many of a node and its neighbors is saturated. */
    private static final int OVERLOAD_DIVISOR = 4;

    /** Below {@link Timeouts#STALL_MILLIS} by more than the delay of the first ping. */
    private static final long SILENCE_MILLIS = 1_000;

    /** Above the node timeout, so that under overload the controller decides about a silent process, and peers only about a link. */
    private static final long OVERLOADED_SILENCE_MILLIS = 2_500;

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
     * @param shortOfCapacity this node is loaded, or was saturated until just now, so it should get no more work
     * @param starvedMillis the longest time that a shard thread has waited for a processor or the collector since its last pass
     * @param logStalled writes to the WAL neither complete nor fail, as on a frozen file system
     * @param pausedAlone this process keeps being paused and another data node is not, so clients and searches should use others
     * @param pingTargets each ping must be followed by {@link #recordPing}
     * @param keepAliveTargets the receivers of {@link #createKeepAlive}
     * @param silentReplicaNodes the nodes that the local primaries must test
     * @param unreachablePeers the nodes to which this one has no route
     * @param unroutedPeers those, and the nodes that report the same of this one, as they can if only large packets are lost
     */
    public record Decision(
            HealthVerdict verdict,
            NodeLoad load,
            boolean shortOfCapacity,
            long starvedMillis,
            boolean logStalled,
            boolean pausedAlone,
            List<String> pingTargets,
            List<String> keepAliveTargets,
            List<String> silentReplicaNodes,
            Set<String> unreachablePeers,
            Set<String> unroutedPeers) {
        public static final Decision INITIAL = new Decision(
                HealthVerdict.NORMAL,
                NodeLoad.NONE,
                false,
                0,
                false,
                false,
                List.of(),
                List.of(),
                List.of(),
                Set.of(),
                Set.of());

        /** Returns whether a shard thread is blocked or in an endless loop, and not merely starved. */
        public boolean isLoopStalled(long millisSincePass) {
            return verdict.isLoopStalled(millisSincePass - starvedMillis);
        }

        public KeepAlive createKeepAlive() {
            Map<String, Long> roundTripsMillis = new HashMap<>(verdict.roundTripsMillis());
            unreachablePeers.forEach(nodeName -> roundTripsMillis.put(nodeName, KeepAlive.UNREACHABLE_MILLIS));
            return new KeepAlive(roundTripsMillis);
        }
    }

    private record PeerReport(Map<String, Long> roundTripsMillis, long receiptMillis) {}

    private record SuspendedLink(long incarnation, LinkHistory history) {}

    private final String localNode;
    private final KeepAliveHistory keepAlives;

    /** The watched links. All are pinged until all have proven fast, so a slow one is compared with current measurements. */
    private final Map<String, LinkHistory> linksByNode = new TreeMap<>();

    private final Map<String, SuspendedLink> suspendedLinksByNode = new HashMap<>();

    /** The watched links that are measured only for comparison, and only while another is slow. */
    private final Set<String> comparedNodes = new HashSet<>();

    private final Map<String, Long> newRoundTripsMillis = new HashMap<>();
    private final Map<String, LoadHistory> loadsByNode = new HashMap<>();
    private final Map<String, PeerReport> reportsByNode = new HashMap<>();

    /** The nodes that have answered a ping, and so reported their own pauses, since this process began to be paused. */
    private final Set<String> answeringNodes = new HashSet<>();

    private final List<LoopHistory> loops = new ArrayList<>();
    private final AdaptiveTimeout pingDelays = new AdaptiveTimeout();
    private @Nullable NodeSample previousSample;
    private double pausedShare;
    private Set<String> impairedPeers = new HashSet<>();
    private Set<String> unreachablePeers = Set.of();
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

    /** Sets the nodes that the {@link RouteTable} has as unreachable. */
    public void setUnreachablePeers(Set<String> nodeNames) {
        unreachablePeers = nodeNames;
    }

    public Decision evaluateSample(NodeSample sample) {
        long nowMillis = sample.nowMillis();
        long stepMillis =
                previousSample == null ? 0 : Math.min(nowMillis - previousSample.nowMillis(), MAX_STEP_MILLIS);
        boolean cpuBound = updateLoops(sample);
        updateLogStall(sample);
        boolean paused = updatePausedShare(nowMillis);
        previousSample = sample;
        // One congested link can be a fault of its peer.
        NodeLoad load = new NodeLoad(sample.backlogPercent(), sample.congestedLinkCount() > 1, cpuBound, paused);
        recordLoad(localNode, load, stepMillis, nowMillis);
        sample.peerLoads().forEach((nodeName, peerLoad) -> recordLoad(nodeName, peerLoad, stepMillis, nowMillis));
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
                && loops.stream().allMatch(loop -> loop.isActiveSince(lastKeepAliveMillis));
        if (keepAlivesDue) {
            lastKeepAliveMillis = nowMillis;
            keepAlives.updatePeers(sample.metadata(), sample.localShards(), nowMillis);
        }
        HealthVerdict verdict = createVerdict(nowMillis);
        return new Decision(
                verdict,
                load,
                isShortOfCapacity(localNode, nowMillis),
                loops.stream().mapToLong(LoopHistory::getStarvedMillis).max().orElse(0),
                logStallMillis > Timeouts.MAX_STALL_MILLIS,
                isPausedAlone(sample),
                pingTargets,
                keepAlivesDue
                        ? keepAlives.listTargetNodes(verdict.roundTripsMillis().keySet())
                        : List.of(),
                keepAlivesDue ? keepAlives.listSilentReplicaNodes(nowMillis) : List.of(),
                unreachablePeers,
                findUnroutedPeers());
    }

    private Set<String> findUnroutedPeers() {
        Set<String> nodeNames = new HashSet<>(unreachablePeers);
        reportsByNode.forEach((nodeName, report) -> {
            if (report.roundTripsMillis.getOrDefault(localNode, 0L) == KeepAlive.UNREACHABLE_MILLIS) {
                nodeNames.add(nodeName);
            }
        });
        return nodeNames;
    }

    /** Returns whether to report a pause. A late sample shows how long this process could not have answered a ping. */
    private boolean updatePausedShare(long nowMillis) {
        long elapsedMillis = previousSample == null ? 0 : nowMillis - previousSample.nowMillis();
        long delayMillis = Math.max(0, elapsedMillis - SAMPLE_INTERVAL_MILLIS);
        pingDelays.recordDelay(delayMillis, nowMillis);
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

    /** Returns whether the node is short of processor time. */
    private boolean updateLoops(NodeSample sample) {
        while (loops.size() < sample.loops().size()) {
            loops.add(new LoopHistory(loops.size(), sample));
        }
        loops.forEach(loop -> loop.recordSample(sample));
        return sample.waitingThreadsPerProcessor() >= MIN_WAITING_THREADS_PER_PROCESSOR
                || loops.stream().anyMatch(LoopHistory::isCpuBound);
    }

    private void updateLogStall(NodeSample sample) {
        NodeSample previous = previousSample == null ? sample : previousSample;
        boolean waiting = sample.durablePosition() == previous.durablePosition()
                && sample.appendedPosition() > sample.durablePosition();
        logStallMillis =
                waiting ? logStallMillis + Math.min(sample.nowMillis() - previous.nowMillis(), MAX_STEP_MILLIS) : 0;
    }

    private void recordLoad(String nodeName, NodeLoad load, long stepMillis, long nowMillis) {
        loadsByNode.computeIfAbsent(nodeName, _ -> new LoadHistory()).recordLoad(load, stepMillis, nowMillis);
        if (load.paused()) {
            // If the node has only primaries, no replica lags.
            watchReportedNode(nodeName, nowMillis);
        }
    }

    /** One saturated node can be a new JVM, which is no reason to tolerate delays of the others. */
    private boolean isOverloaded(long nowMillis) {
        long saturatedCount = loadsByNode.values().stream()
                .filter(history -> history.isSaturated(nowMillis))
                .count();
        return isCongested(nowMillis)
                || saturatedCount >= Math.max(2, (keepAlives.getNeighborCount() + 1) / OVERLOAD_DIVISOR);
    }

    private boolean isCongested(long nowMillis) {
        return loadsByNode.values().stream().anyMatch(history -> history.isCongested(nowMillis));
    }

    private boolean isShortOfCapacity(String nodeName, long nowMillis) {
        LoadHistory history = loadsByNode.get(nodeName);
        return history != null && (history.isLoaded(nowMillis) || history.isSaturated(nowMillis));
    }

    /** Returns how long a peer may answer no ping before load ceases to excuse it. */
    private long computeSilenceTimeoutMillis(boolean overloaded, long nowMillis) {
        return isCongested(nowMillis)
                ? Timeouts.MAX_STALL_MILLIS
                : Math.clamp(
                        pingDelays.computeTimeoutMillis(nowMillis),
                        overloaded ? OVERLOADED_SILENCE_MILLIS : SILENCE_MILLIS,
                        Timeouts.MAX_STALL_MILLIS);
    }

    /** An absent node is not pinged. If it returns in the same process, as one that keeps being paused does, its link is still impaired. */
    private void suspendAndResumeLinks(NodeSample sample) {
        linksByNode.entrySet().removeIf(entry -> {
            NodeMetadata node = sample.metadata().findNode(entry.getKey());
            if (node != null && !node.isReachable() && impairedPeers.contains(node.name())) {
                suspendedLinksByNode.put(node.name(), new SuspendedLink(node.incarnation(), entry.getValue()));
            }
            return node == null || !node.isReachable();
        });
        suspendedLinksByNode.entrySet().removeIf(entry -> {
            NodeMetadata node = sample.metadata().findNode(entry.getKey());
            if (node == null || node.incarnation() != entry.getValue().incarnation()) {
                return true;
            } else if (node.isReachable()) {
                entry.getValue().history().resumePings(sample.nowMillis());
                linksByNode.put(node.name(), entry.getValue().history());
                comparedNodes.remove(node.name());
                impairedPeers.add(node.name());
            }
            return node.isReachable();
        });
    }

    /** Returns the nodes to ping. */
    private List<String> updateLinks(NodeSample sample) {
        suspendAndResumeLinks(sample);
        newRoundTripsMillis.forEach((nodeName, roundTripMillis) -> {
            LinkHistory link = linksByNode.get(nodeName);
            if (link != null) {
                pingDelays.recordDelay(link.recordPing(roundTripMillis, sample.nowMillis()), sample.nowMillis());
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
        boolean overloaded = isOverloaded(nowMillis);
        long loadedSilenceMillis = computeSilenceTimeoutMillis(overloaded, nowMillis);
        linksByNode.forEach((nodeName, link) -> {
            if (link.isMeasured()) {
                roundTripsMillis.put(nodeName, link.getMeanRoundTripMillis());
            }
            boolean peerLoaded = isShortOfCapacity(nodeName, nowMillis);
            boolean anyLoad = overloaded || peerLoaded || isShortOfCapacity(localNode, nowMillis);
            boolean silent = link.getSilenceMillis(nowMillis) >= (anyLoad ? loadedSilenceMillis : SILENCE_MILLIS);
            if (silent) {
                silentPeers.add(nodeName);
            }
            // Under overload no node can take the work of a loaded one. If that node holds the others back, the
            // overload ends.
            boolean explainedByLoad =
                    (overloaded && peerLoaded) || (anyLoad && link.getSlowMillis() < Timeouts.LOADED_SLOW_MILLIS);
            // A process that is itself paused much of the time cannot find another slow, so equally slow nodes blame
            // none.
            if (link.isImpaired()
                    && (silent
                            || previousImpairedPeers.contains(nodeName)
                            || (!explainedByLoad && pausedShare < MAX_PAUSED_SHARE))) {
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
                overloaded,
                loaded,
                loadedNodes,
                silentPeers,
                keepAlives.isIsolated(nowMillis),
                roundTripsMillis,
                Set.copyOf(impairedPeers),
                peerRoundTripsMillis,
                isNetworkAtFault(nowMillis));
    }
}
