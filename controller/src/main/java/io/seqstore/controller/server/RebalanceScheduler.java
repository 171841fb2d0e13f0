package io.seqstore.controller.server;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.ImpairedLinks;
import io.seqstore.controller.allocation.Move;
import io.seqstore.controller.allocation.MoveBudget;
import io.seqstore.controller.allocation.Rebalancer;
import io.seqstore.controller.allocation.SlowNodes;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.state.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns usage reports into disk states and smoothed write rates, and decides when to plan. Not thread-safe. */
public final class RebalanceScheduler {
    public static final long INTERVAL_MILLIS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(RebalanceScheduler.class);

    /** A burst must last minutes before it justifies copying a shard. */
    private static final double SMOOTHING_SECONDS = 600;

    /** A smoothed rate never reaches 0. */
    private static final double MIN_PACED_WRITE_RATE = 1;

    private static final int ROUNDS_PER_IDLE_PLAN = 10;

    /** A disk that a move has filled is free again once the partial copy is deleted, but probably still too small. */
    private static final long FILLED_TARGET_RETRY_MILLIS = 600_000;

    private record MoveTarget(ShardId shardId, String nodeName) {}

    private final double lowWatermark;
    private final double highWatermark;
    private final Duration rebalanceDelay;
    private final Map<String, NodeUsage> usageByNode = new HashMap<>();
    private final Map<ShardId, Double> writeRates = new HashMap<>();
    private final Map<String, Long> lastFaultMillisByNode = new HashMap<>();
    private final Map<MoveTarget, Long> floodStageMillisByTarget = new HashMap<>();

    /** The nodes that have got primaries with writes since their last usage report. */
    private final Set<String> unreportedTargets = new HashSet<>();

    private final ImpairedLinks impairedLinks = new ImpairedLinks();
    private final SlowNodes slowNodes = new SlowNodes();
    private final MoveBudget moveBudget = new MoveBudget();
    private long leaderSinceMillis;
    private long plannedVersion;
    private long roundCount;

    public RebalanceScheduler(int lowWatermarkPercent, int highWatermarkPercent, Duration rebalanceDelay) {
        lowWatermark = lowWatermarkPercent / 100.0;
        highWatermark = highWatermarkPercent / 100.0;
        this.rebalanceDelay = rebalanceDelay;
    }

    /** A follower sees no usage reports, so those of an earlier term expire, and the rebalance delay starts again. */
    public void recordFollowerRole(long nowMillis) {
        leaderSinceMillis = nowMillis;
        usageByNode.clear();
        unreportedTargets.clear();
        impairedLinks.clearReports();
        slowNodes.clearRemovals();
        writeRates.clear();
        lastFaultMillisByNode.clear();
        floodStageMillisByTarget.clear();
    }

    public void recordUsage(String nodeName, NodeUsage usage) {
        usageByNode.put(nodeName, usage);
        if (unreportedTargets.remove(nodeName)) {
            plannedVersion = 0;
        }
        impairedLinks.recordReport(nodeName, usage.impairedPeers(), usage.outlierPeers());
    }

    /** A node that resigns a primary or has a copy removed is slow or partly cut off, and gets no more work for now. */
    public void recordChanges(ClusterMetadata previous, MetadataDelta delta, long nowMillis) {
        slowNodes.recordChanges(previous, delta);
        for (NodeMetadata node : delta.changedNodes()) {
            NodeMetadata before = previous.findNode(node.name());
            if (before != null && before.incarnation() != node.incarnation()) {
                usageByNode.computeIfPresent(node.name(), (_, usage) -> usage.diskFailed() ? null : usage);
            }
        }
        for (ShardMetadata shard : delta.changedShards()) {
            ShardMetadata before = Objects.requireNonNullElse(previous.findShard(shard.shardId()), shard);
            for (AssignedCopy copy : before.assignedCopies()) {
                boolean wasInSync = before.findInSyncCopy(copy.nodeName()) != null;
                boolean leftOrRejoined = wasInSync != (shard.findInSyncCopy(copy.nodeName()) != null)
                        && before.primaryTerm() > 0
                        && copy.replacedCopyId() == 0;
                boolean deposed = copy.nodeName().equals(before.primaryNode())
                        && before.handoffNode() == null
                        && shard.primaryTerm() > before.primaryTerm();
                if (!copy.retiring() && (leftOrRejoined || deposed)) {
                    lastFaultMillisByNode.put(copy.nodeName(), nowMillis);
                }
            }
        }
    }

    /** The reports of {@code impairedNodes} do not count, because such a node is not ready while it has an unreachable peer. */
    private Set<String> findCutOffNodes(ClusterMetadata metadata, Set<String> impairedNodes) {
        Set<String> nodeNames = new HashSet<>();
        if (FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)) {
            usageByNode.forEach((reporter, usage) -> {
                if (metadata.getNode(reporter).isLive() && !impairedNodes.contains(reporter)) {
                    nodeNames.addAll(usage.unreachablePeers());
                }
            });
        }
        return nodeNames;
    }

    /** Called every {@link #INTERVAL_MILLIS} on the leader. */
    public List<Command> planRound(ClusterMetadata metadata, long nowMillis) {
        List<Command> commands = new ArrayList<>();
        double smoothing = INTERVAL_MILLIS / 1_000.0 / SMOOTHING_SECONDS;
        writeRates.keySet().removeIf(shardId -> metadata.findIndex(shardId.indexId()) == null);
        usageByNode.keySet().removeIf(nodeName -> metadata.findNode(nodeName) == null);
        lastFaultMillisByNode.keySet().removeIf(nodeName -> metadata.findNode(nodeName) == null);
        floodStageMillisByTarget
                .values()
                .removeIf(millis -> Math.abs(nowMillis - millis) >= FILLED_TARGET_RETRY_MILLIS);
        writeRates.replaceAll((shardId, rate) -> rate * (1 - smoothing));
        Set<String> impairedNodes = impairedLinks.findResponsibleNodes(metadata);
        Set<String> cutOffNodes = findCutOffNodes(metadata, impairedNodes);
        for (NodeMetadata node : metadata.getNodes()) {
            NodeUsage usage = usageByNode.get(node.name());
            boolean impaired = impairedNodes.contains(node.name());
            if (impaired != node.linksImpaired()) {
                commands.add(new Command.SetLinksImpaired(node.name(), impaired));
            }
            if (cutOffNodes.contains(node.name()) != node.cutOffFromPeers()) {
                commands.add(new Command.SetCutOffFromPeers(node.name(), !node.cutOffFromPeers()));
            }
            if (usage != null && node.isLive()) {
                usage.writeRates().forEach((shardId, rate) -> writeRates.merge(shardId, rate * smoothing, Double::sum));
                DiskState diskState = classifyDisk(usage);
                if (diskState != node.diskState()) {
                    commands.add(new Command.SetDiskState(node.name(), diskState));
                    if (diskState == DiskState.AT_FLOOD_STAGE) {
                        recordFilledTarget(metadata, node.name(), nowMillis);
                    }
                }
            }
        }
        Set<String> slowNodeNames = slowNodes.findSlowNodes(metadata, impairedLinks.getOutlierPeersByNode());
        // Primaries return by balancing, once the node has been healthy for the rebalance delay.
        slowNodeNames.forEach(nodeName -> lastFaultMillisByNode.put(nodeName, nowMillis));
        moveBudget.beginRound(metadata, this::isLoaded);
        List<Move> handoffs =
                moveBudget.admitMoves(SlowNodes.planHandoffs(metadata, slowNodeNames, this::isLoaded), _ -> false);
        if (!handoffs.isEmpty()) {
            LOG.info(
                    "moving {} primaries off the nodes {}, which their peers find slow",
                    handoffs.size(),
                    slowNodeNames);
            commands.addAll(toCommands(handoffs));
        } else if (++roundCount % ROUNDS_PER_IDLE_PLAN == 0 || metadata.getVersion() != plannedVersion) {
            plannedVersion = metadata.getVersion();
            // With bad links but no responsible node, the whole network is slow, and a drain must still end.
            Predicate<Move> isExcludedCopy =
                    move -> floodStageMillisByTarget.containsKey(new MoveTarget(move.shardId(), move.targetNode()))
                            || (isLoaded(move.targetNode()) && !isEvacuation(metadata, move))
                            || (!impairedNodes.isEmpty()
                                    && impairedLinks
                                            .getPeersCutOffFromPrimary(metadata.getShard(move.shardId()))
                                            .contains(move.targetNode()));
            List<Move> plannedMoves = Rebalancer.planMoves(
                    metadata,
                    writeRates,
                    node -> isStable(node, nowMillis),
                    move -> move.kind() == Move.Kind.COPY ? isExcludedCopy.test(move) : mustAwaitCapacity(move));
            List<Move> moves = moveBudget.admitMoves(plannedMoves, move -> isEvacuation(metadata, move));
            moves.stream()
                    .filter(move -> move.kind() == Move.Kind.PRIMARY && isWritten(move))
                    .forEach(move -> unreportedTargets.add(move.targetNode()));
            commands.addAll(toCommands(moves));
        }
        return commands;
    }

    /**
     * A new JVM serves its first primaries at several times their cost. So a node gets more primaries with writes only after a report
     * that covers the last ones, and that shows no load.
     */
    private boolean mustAwaitCapacity(Move handoff) {
        return isWritten(handoff)
                && (unreportedTargets.contains(handoff.targetNode()) || isLoaded(handoff.targetNode()));
    }

    private static boolean isEvacuation(ClusterMetadata metadata, Move move) {
        return move.kind() == Move.Kind.COPY && Rebalancer.mustEvacuate(metadata.getNode(move.sourceNode()));
    }

    private boolean isWritten(Move handoff) {
        return writeRates.getOrDefault(handoff.shardId(), 0.0) >= MIN_PACED_WRITE_RATE;
    }

    private boolean isLoaded(String nodeName) {
        NodeUsage usage = usageByNode.get(nodeName);
        return usage != null && usage.loaded();
    }

    private void recordFilledTarget(ClusterMetadata metadata, String nodeName, long nowMillis) {
        for (ShardMetadata shard : metadata.getShardsOfNode(nodeName)) {
            AssignedCopy copy = shard.findAssignedCopy(nodeName);
            if (copy != null && copy.replacedCopyId() != 0) {
                floodStageMillisByTarget.put(new MoveTarget(shard.shardId(), nodeName), nowMillis);
            }
        }
    }

    public static List<Command> toCommands(List<Move> moves) {
        return moves.stream()
                .<Command>map(move -> switch (move.kind()) {
                    case COPY -> new Command.MoveCopy(move.shardId(), move.sourceNode(), move.targetNode());
                    case PRIMARY -> new Command.MovePrimary(move.shardId(), move.targetNode());
                })
                .toList();
    }

    private boolean isStable(NodeMetadata node, long nowMillis) {
        long changedAtMillis = Math.max(
                Math.max(leaderSinceMillis, node.stateSinceMillis()),
                lastFaultMillisByNode.getOrDefault(node.name(), 0L));
        return !rebalanceDelay.isNegative() && Math.abs(nowMillis - changedAtMillis) >= rebalanceDelay.toMillis();
    }

    private DiskState classifyDisk(NodeUsage usage) {
        if (usage.atFloodStage()) {
            return DiskState.AT_FLOOD_STAGE;
        } else if (usage.diskFailed()) {
            return DiskState.FAILED;
        } else if (usage.diskUsedFraction() > highWatermark) {
            return DiskState.ABOVE_HIGH_WATERMARK;
        }
        return usage.diskUsedFraction() > lowWatermark ? DiskState.ABOVE_LOW_WATERMARK : DiskState.NORMAL;
    }
}
