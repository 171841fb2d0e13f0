package io.seqstore.controller.allocation;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans one round of relocations and primary handoffs. Copies leave draining and full nodes at once. Moves for rack
 * diversity and for balance wait until node membership is stable, so that a restart moves no data.
 *
 * <p>A shard weighs 1 for its storage, plus its write rate relative to the mean.
 */
public final class Rebalancer {
    private static final int MAX_RECOVERING_COPIES_PER_NODE = 4;
    private static final int MAX_RELOCATIONS_PER_SOURCE = 8;
    private static final int MAX_HANDOFFS_PER_TARGET = 4;
    private static final double MIN_REFERENCE_WRITE_RATE = 1_000;

    /** The load difference between two nodes, relative to the mean load, that does not justify copying data. */
    private static final double LOAD_TOLERANCE = 0.2;

    private static final double MIN_ABSOLUTE_LOAD_TOLERANCE = 3.5;

    /** The difference in primary load, relative to the busier node, that does not justify pausing a shard. */
    private static final double PRIMARY_LOAD_TOLERANCE = 0.25;

    /** A move needs a load difference of this many shard weights. Above 1, no move is reversed by the next round. */
    private static final double HYSTERESIS = 1.5;

    private static final class NodeLoad {
        double copyLoad;
        double primaryLoad;
        int recoveringCount;
        int relocatingCount;
        int handoffCount;

        /** A restarted node has not compiled the code of a primary, so its primaries grow by one or by a quarter per round. */
        boolean acceptsHandoff() {
            return handoffCount < Math.clamp((int) (primaryLoad / 4), 1, MAX_HANDOFFS_PER_TARGET);
        }
    }

    private final ClusterMetadata metadata;
    private final Map<ShardId, Double> writeRates;
    private final double referenceWriteRate;
    private final Predicate<NodeMetadata> isStable;
    private final Predicate<Move> isExcluded;
    private final Map<String, NodeLoad> loads = new HashMap<>();
    private final Set<ShardId> busyShards = new HashSet<>();
    private final List<Move> moves = new ArrayList<>();

    /** It costs several times the rest of a round, and only the relocation of a copy needs it. */
    private @Nullable PlacementIndex placement;

    private Rebalancer(
            ClusterMetadata metadata,
            Map<ShardId, Double> writeRates,
            Predicate<NodeMetadata> isStable,
            Predicate<Move> isExcluded) {
        this.isExcluded = isExcluded;
        this.metadata = metadata;
        this.writeRates = writeRates;
        this.isStable = isStable;
        double totalWriteRate =
                writeRates.values().stream().mapToDouble(Double::doubleValue).sum();
        referenceWriteRate = Math.max(
                MIN_REFERENCE_WRITE_RATE,
                totalWriteRate / Math.max(1, metadata.getShards().size()));
    }

    /**
     * Returns the moves of one round.
     *
     * @param writeRates operations per second; idle shards may be omitted
     * @param isStable whether a node's state has been unchanged for the rebalance delay
     */
    public static List<Move> planMoves(
            ClusterMetadata metadata, Map<ShardId, Double> writeRates, Predicate<NodeMetadata> isStable) {
        return planMoves(metadata, writeRates, isStable, _ -> false);
    }

    /** As above, but plans no move for which {@code isExcluded} holds. */
    public static List<Move> planMoves(
            ClusterMetadata metadata,
            Map<ShardId, Double> writeRates,
            Predicate<NodeMetadata> isStable,
            Predicate<Move> isExcluded) {
        return new Rebalancer(metadata, writeRates, isStable, isExcluded).planRound();
    }

    public static boolean mustEvacuate(NodeMetadata node) {
        return node.draining() || node.diskState().exceedsHighWatermark();
    }

    private List<Move> planRound() {
        metadata.getShards().forEach(this::countShard);
        List<NodeMetadata> nodes = metadata.getNodes().stream()
                .filter(node -> node.descriptor().hasDataRole())
                .sorted(Comparator.comparingDouble(node -> -getLoad(node.name()).copyLoad))
                .toList();
        for (NodeMetadata node : nodes) {
            if (mustEvacuate(node)) {
                evacuateNode(node);
            }
        }
        if (nodes.stream()
                .allMatch(node -> isStable.test(node)
                        && ((node.isLive() && node.diskState() != DiskState.FAILED)
                                || metadata.getShardsOfNode(node.name()).isEmpty()))) {
            var copyLoads = nodes.stream()
                    .filter(node -> node.isLive() && !node.draining() && !node.isImpaired())
                    .mapToDouble(node -> getLoad(node.name()).copyLoad)
                    .summaryStatistics();
            Set<String> racks = nodes.stream().map(NodeMetadata::rack).collect(Collectors.toSet());
            nodes.forEach(node -> separateFailureDomains(node, racks.size()));
            nodes.forEach(node -> balanceCopies(
                    node,
                    copyLoads.getMin(),
                    copyLoads.getCount(),
                    Math.max(MIN_ABSOLUTE_LOAD_TOLERANCE, copyLoads.getAverage() * LOAD_TOLERANCE)));
        }
        // While an index is being created, the nodes whose shards start first only appear to have too many primaries.
        if (metadata.getShards().stream().noneMatch(shard -> shard.primaryTerm() == 0)) {
            nodes.forEach(this::balancePrimaries);
        }
        return moves;
    }

    private void countShard(ShardMetadata shard) {
        boolean busy = shard.handoffNode() != null || !metadata.hasStartedPrimary(shard);
        for (AssignedCopy copy : shard.assignedCopies()) {
            NodeLoad load = getLoad(copy.nodeName());
            boolean leaving = copy.retiring()
                    || shard.assignedCopies().stream().anyMatch(other -> other.replacedCopyId() == copy.copyId());
            NodeMetadata node = metadata.getNode(copy.nodeName());
            boolean recovering = node.isReachable()
                    && !copy.failed()
                    && !node.isImpaired()
                    && !node.isAtFloodStage()
                    && !metadata.isCopySearchReady(shard, node.name());
            load.copyLoad += leaving ? 0 : computeWeight(shard);
            load.relocatingCount += leaving ? 1 : 0;
            load.recoveringCount += recovering && shard.primaryNode() != null ? 1 : 0;
            if (copy.nodeName().equals(shard.handoffNode() != null ? shard.handoffNode() : shard.primaryNode())) {
                load.primaryLoad += computeWeight(shard);
            }
            busy |= leaving || recovering;
        }
        if (busy) {
            busyShards.add(shard.shardId());
        }
    }

    private void evacuateNode(NodeMetadata source) {
        for (ShardMetadata shard : listMovableShards(source, _ -> true)) {
            if (source.draining() || getLoad(source.name()).relocatingCount == 0) {
                moveCopy(shard, source, target -> source.draining() || isHarmlessMove(shard, source, target));
            }
        }
    }

    private void separateFailureDomains(NodeMetadata source, int rackCount) {
        for (ShardMetadata shard : listMovableShards(source, candidate -> sharesFailureDomain(candidate, rackCount))) {
            List<NodePlacement> peers = NodeSelector.listPeers(getPlacement(), shard, source.name());
            double conflictCost = NodeSelector.computeConflictCost(source, peers);
            moveCopy(shard, source, target -> NodeSelector.computeConflictCost(target, peers) < conflictCost);
        }
    }

    private boolean sharesFailureDomain(ShardMetadata shard, int rackCount) {
        Set<String> racks = new HashSet<>();
        Set<String> hostIds = new HashSet<>();
        for (AssignedCopy copy : shard.assignedCopies()) {
            NodeDescriptor holder = metadata.getNode(copy.nodeName()).descriptor();
            racks.add(holder.rack());
            hostIds.add(holder.hostId());
        }
        int copyCount = shard.assignedCopies().size();
        return racks.size() < Math.min(rackCount, copyCount) || hostIds.size() < copyCount;
    }

    private void balanceCopies(NodeMetadata source, double minimumLoad, long targetCount, double tolerance) {
        NodeLoad load = getLoad(source.name());
        if (load.copyLoad - tolerance <= minimumLoad || load.relocatingCount > 0) {
            return;
        }
        List<ShardMetadata> shards = listMovableShards(source, _ -> true);
        // The shards of one index receive writes at the same time, so a target exceeds its share only if nothing else
        // can move.
        for (boolean withinShare : List.of(true, false)) {
            for (ShardMetadata shard : shards) {
                double targetLoadLimit = load.copyLoad - Math.max(tolerance, HYSTERESIS * computeWeight(shard));
                if (targetLoadLimit > minimumLoad && load.relocatingCount == 0) {
                    moveCopy(
                            shard,
                            source,
                            target -> getLoad(target.name()).copyLoad < targetLoadLimit
                                    && (!withinShare || isBelowShare(target, shard, targetCount))
                                    && isHarmlessMove(shard, source, target));
                }
            }
        }
    }

    private boolean isBelowShare(NodeMetadata target, ShardMetadata shard, long nodeCount) {
        IndexMetadata index = metadata.getIndex(shard.shardId().indexId());
        long indexCopyCount = index.getShardCount() * (1L + index.settings().getReplicaCount());
        NodePlacement targetPlacement = getPlacement().getPlacement(target.name());
        return targetPlacement.copyCountsByIndex.getOrDefault(index.indexId(), 0) * nodeCount < indexCopyCount;
    }

    private void balancePrimaries(NodeMetadata source) {
        NodeLoad load = getLoad(source.name());
        if (loads.values().stream()
                .allMatch(other -> other.primaryLoad >= (1 - PRIMARY_LOAD_TOLERANCE) * load.primaryLoad)) {
            return;
        }
        for (ShardMetadata shard :
                listMovableShards(source, candidate -> source.name().equals(candidate.primaryNode()))) {
            double weight = computeWeight(shard);
            shard.inSyncCopies().stream()
                    .map(copy -> metadata.getNode(copy.nodeName()))
                    .filter(node -> node.isLive()
                            && !node.draining()
                            && !node.isImpaired()
                            && !node.isAtFloodStage()
                            && isStable.test(node))
                    .map(NodeMetadata::name)
                    .filter(target -> getLoad(target).acceptsHandoff()
                            && !isExcluded.test(new Move(Move.Kind.PRIMARY, shard.shardId(), source.name(), target)))
                    .min(Comparator.comparingDouble(target -> getLoad(target).primaryLoad))
                    .filter(target -> getLoad(target).primaryLoad
                            < load.primaryLoad
                                    - Math.max(PRIMARY_LOAD_TOLERANCE * load.primaryLoad, HYSTERESIS * weight))
                    .ifPresent(target -> {
                        moves.add(new Move(Move.Kind.PRIMARY, shard.shardId(), source.name(), target));
                        load.primaryLoad -= weight;
                        getLoad(target).primaryLoad += weight;
                        getLoad(target).handoffCount++;
                        busyShards.add(shard.shardId());
                    });
        }
    }

    private void moveCopy(ShardMetadata shard, NodeMetadata source, Predicate<NodeMetadata> isSuitable) {
        Predicate<NodeMetadata> targetFilter = isSuitable.and(
                node -> !isExcluded.test(new Move(Move.Kind.COPY, shard.shardId(), source.name(), node.name())));
        NodeLoad sourceLoad = getLoad(source.name());
        if (sourceLoad.relocatingCount >= MAX_RELOCATIONS_PER_SOURCE) {
            return;
        }
        // Waiting for the best rack is better than a second move out of a worse one.
        String bestTarget = NodeSelector.selectNode(getPlacement(), shard, source.name(), targetFilter);
        String target = bestTarget == null
                ? null
                : NodeSelector.selectNode(
                        getPlacement(),
                        shard,
                        source.name(),
                        targetFilter.and(
                                node -> getLoad(node.name()).recoveringCount < MAX_RECOVERING_COPIES_PER_NODE));
        if (bestTarget == null
                || target == null
                || computeConflictCost(shard, source, metadata.getNode(target))
                        > computeConflictCost(shard, source, metadata.getNode(bestTarget))) {
            return;
        }
        moves.add(new Move(Move.Kind.COPY, shard.shardId(), source.name(), target));
        getPlacement()
                .replaceShard(
                        shard,
                        shard.withAssignedCopy(AssignedCopy.of(
                                requireNonNull(shard.findAssignedCopy(source.name()))
                                        .copyId(),
                                target)));
        busyShards.add(shard.shardId());
        sourceLoad.copyLoad -= computeWeight(shard);
        sourceLoad.relocatingCount++;
        getLoad(target).copyLoad += computeWeight(shard);
        getLoad(target).recoveringCount++;
    }

    private boolean isHarmlessMove(ShardMetadata shard, NodeMetadata source, NodeMetadata target) {
        return target.diskState() == DiskState.NORMAL
                && computeConflictCost(shard, source, target) <= computeConflictCost(shard, source, source);
    }

    private double computeConflictCost(ShardMetadata shard, NodeMetadata source, NodeMetadata target) {
        return NodeSelector.computeConflictCost(target, NodeSelector.listPeers(getPlacement(), shard, source.name()));
    }

    /** Lists first the shards of the indices that have the most copies on {@code node}. */
    private List<ShardMetadata> listMovableShards(NodeMetadata node, Predicate<ShardMetadata> filter) {
        List<ShardMetadata> shards = metadata.getShardsOfNode(node.name());
        Map<Long, Integer> copyCounts = new HashMap<>();
        shards.forEach(shard -> copyCounts.merge(shard.shardId().indexId(), 1, Integer::sum));
        Comparator<ShardId> order = Comparator.comparingInt(
                        (ShardId shardId) -> -copyCounts.getOrDefault(shardId.indexId(), 0))
                // Nodes order equal indices differently, so that a new node receives shards of all indices.
                .thenComparingLong(shardId -> (shardId.indexId() + node.incarnation()) * 0x9E3779B97F4A7C15L);
        return shards.stream()
                .filter(shard -> node.isLive() && !busyShards.contains(shard.shardId()))
                .filter(shard -> filter.test(shard) && ClusterMetadata.isCopyStarted(shard, node))
                .sorted(Comparator.comparing(ShardMetadata::shardId, order))
                .toList();
    }

    private PlacementIndex getPlacement() {
        if (placement == null) {
            placement = PlacementIndex.of(metadata);
        }
        return placement;
    }

    private double computeWeight(ShardMetadata shard) {
        return 1 + writeRates.getOrDefault(shard.shardId(), 0.0) / referenceWriteRate;
    }

    private NodeLoad getLoad(String nodeName) {
        return loads.computeIfAbsent(nodeName, ignored -> new NodeLoad());
    }
}
