package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.controller.allocation.Move;
import io.seqstore.controller.allocation.MoveBudget;
import io.seqstore.controller.allocation.PlacementIndex;
import io.seqstore.controller.allocation.Rebalancer;
import io.seqstore.controller.allocation.SlowNodes;
import io.seqstore.controller.protocol.CompressedDelta;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.server.RebalanceScheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AllocationTest {
    @Test
    void handlesARackRestartWithOneThousandNodesAndFortyThousandShards() {
        ModelCluster cluster = new ModelCluster(1_000, 25);
        cluster.reportCost("register");
        for (int indexNumber = 0; indexNumber < 40; indexNumber++) {
            cluster.createIndex("logs-" + indexNumber, 1_000);
        }
        cluster.settleShards();
        cluster.reportCost("create");
        assertGreenOnDistinctRacks(cluster);
        PlacementIndex placement = PlacementIndex.of(cluster.getMetadata());
        IntSummaryStatistics peerCounts = cluster.getMetadata().getNodes().stream()
                .mapToInt(node -> (int) placement.getShardIds(node.name()).stream()
                                .flatMap(shardId -> cluster.getMetadata().getShard(shardId).assignedCopies().stream())
                                .map(AssignedCopy::nodeName)
                                .distinct()
                                .count()
                        - 1)
                .summaryStatistics();
        WireWriter snapshot = new WireWriter();
        cluster.getState().writeSnapshot(snapshot);
        System.out.printf(
                "peers=%s copies=%s primaries=%s snapshotBytes=%d%n",
                peerCounts, countCopies(cluster), countPrimaries(cluster), snapshot.getLength());
        assertThat(peerCounts.getMax()).isLessThanOrEqualTo(32);
        assertThat(countCopies(cluster).getMax()).isLessThanOrEqualTo(132);

        List<String> rack = cluster.getMetadata().getNodes().stream()
                .filter(node -> node.rack().equals("rack-3"))
                .map(NodeMetadata::name)
                .toList();
        ClusterMetadata beforeFailure = cluster.getMetadata();
        cluster.setNodeState(NodeState.ABSENT, rack);
        assertThat(ClusterHealth.ofCluster(cluster.getMetadata()).status()).isEqualTo(ClusterHealth.Status.YELLOW);
        assertThat(cluster.getDeltaBytes()).isLessThan(snapshot.getLength() / 20);
        cluster.reportCost("rack failure");
        cluster.settleShards();
        cluster.advanceTime(120_000);
        cluster.applyCommands(rack.stream()
                .map(name -> cluster.createRegistration(name, "rack-3", "disk", 0))
                .toList());
        cluster.settleShards();
        assertThat(cluster.getEntryCount()).isEqualTo(4);
        cluster.reportCost("removal, registration, admission and search readiness");
        CompressedDelta admissions = CompressedDelta.of(cluster.getMetadata().computeDeltaFrom(beforeFailure));
        assertThat(admissions.getStoredLength()).isLessThan(admissions.getRawLength() / 2);
        assertGreenOnDistinctRacks(cluster);
        PlacementIndex placementAfterRestart = PlacementIndex.of(cluster.getMetadata());
        assertThat(rack)
                .allMatch(name -> placementAfterRestart.getShardIds(name).equals(placement.getShardIds(name)));
    }

    @Test
    void handsPrimariesBackWithoutMovingCopies() {
        ModelCluster cluster = createSmallCluster();
        cluster.restartNode("n0", "disk", 0);
        cluster.settleShards();
        assertThat(countPrimaries(cluster).getMin()).isZero();
        assertThat(Rebalancer.planMoves(cluster.getMetadata(), Map.of(), node -> false))
                .isEmpty();
        assertThat(cluster.rebalanceShards(Map.of())).allMatch(Command.MovePrimary.class::isInstance);
        assertThat(countPrimaries(cluster).getMin()).isGreaterThanOrEqualTo(9);
    }

    @Test
    void delaysHandbackToANodeWhoseCopiesFailedRecently() {
        ModelCluster cluster = createSmallCluster();
        ClusterMetadata before = cluster.getMetadata();
        cluster.applyCommands(before.getShards().stream()
                .map(shard -> cluster.createReport(shard, "n0", false, -1))
                .toList());
        cluster.settleShards();
        RebalanceScheduler scheduler = new RebalanceScheduler(85, 90, Duration.ofMinutes(1));
        scheduler.recordChanges(before, cluster.getMetadata().computeDeltaFrom(before), 5_000_000);
        scheduler.recordUsage("n1", new NodeUsage(0.87, false, Map.of(), Set.of()));
        assertThat(scheduler.planRound(cluster.getMetadata(), 5_059_000))
                .containsExactly(new Command.SetDiskState("n1", DiskState.ABOVE_LOW_WATERMARK));
        cluster.applyCommand(new Command.SetDiskState("n1", DiskState.ABOVE_LOW_WATERMARK));
        assertThat(scheduler.planRound(cluster.getMetadata(), 5_060_000))
                .isNotEmpty()
                .allMatch(Command.MovePrimary.class::isInstance);
    }

    @Test
    void handsWrittenPrimariesBackOnlyAfterEachReportWithoutLoad() {
        ModelCluster cluster = createSmallCluster();
        cluster.restartNode("n0", "disk", 0);
        cluster.settleShards();
        RebalanceScheduler scheduler = new RebalanceScheduler(85, 90, Duration.ZERO);
        cluster.getMetadata().getShards().stream()
                .collect(Collectors.groupingBy(
                        ShardMetadata::primaryNode, Collectors.toMap(ShardMetadata::shardId, _ -> 1_000.0)))
                .forEach((name, rates) -> scheduler.recordUsage(name, new NodeUsage(0, false, rates, Set.of())));
        LongSupplier countHandoffs = () -> IntStream.range(0, 20)
                .mapToLong(_ -> {
                    List<Command> commands = scheduler.planRound(cluster.getMetadata(), 0);
                    cluster.applyCommands(commands);
                    cluster.settleShards();
                    return commands.stream()
                            .filter(command -> command instanceof Command.MovePrimary move
                                    && move.targetNode().equals("n0"))
                            .count();
                })
                .sum();
        assertThat(countHandoffs.getAsLong()).isOne();
        for (boolean loaded : new boolean[] {false, true, false}) {
            scheduler.recordUsage("n0", new NodeUsage(0, false, Map.of(), Set.of(), false, Set.of(), loaded));
            assertThat(countHandoffs.getAsLong()).isEqualTo(loaded ? 0 : 1);
        }
    }

    @Test
    void movesNoPrimaryFromALoadedSlowNodeToAnotherLoadedNode() {
        ClusterMetadata metadata = createSmallCluster().getMetadata();
        Set<String> slowNodes = Set.of("n0");
        int primaryCount =
                SlowNodes.planHandoffs(metadata, slowNodes, _ -> false).size();

        assertThat(primaryCount).isPositive();
        assertThat(SlowNodes.planHandoffs(metadata, slowNodes, _ -> true)).isEmpty();
        assertThat(SlowNodes.planHandoffs(metadata, slowNodes, "n0"::equals)).hasSize(primaryCount);
        assertThat(SlowNodes.planHandoffs(metadata, slowNodes, name -> !name.equals("n0")))
                .as("load does not explain why the node is slow")
                .hasSize(primaryCount);
    }

    @Test
    void overloadedClusterMovesOneNodesShareOfPrimariesAMinute() {
        ClusterMetadata metadata = createSmallCluster().getMetadata();
        List<Move> moves = metadata.getShards().stream()
                .map(shard -> new Move(Move.Kind.PRIMARY, shard.shardId(), "n0", "n1"))
                .toList();
        int shareCount = Math.ceilDiv(moves.size(), metadata.getNodes().size());
        MoveBudget budget = new MoveBudget();
        budget.beginRound(metadata, _ -> true);
        assertThat(budget.admitMoves(moves, _ -> false)).hasSize(shareCount);

        int movedCount = 0;
        for (int round = 0; round < 61; round++) {
            budget.beginRound(metadata, _ -> true);
            movedCount += budget.admitMoves(moves, _ -> false).size();
        }
        assertThat(movedCount).isEqualTo(shareCount);
        assertThat(budget.admitMoves(moves, _ -> true)).as("mandatory").isEqualTo(moves);
        budget.beginRound(metadata, "n0"::equals);
        assertThat(budget.admitMoves(moves, _ -> false)).as("no overload").isEqualTo(moves);
    }

    @Test
    void loadedNodeGetsCopiesFromADrainButNotForBalance() {
        ModelCluster cluster = createSmallCluster();
        cluster.applyCommands(List.of(cluster.createRegistration("new", "rack-0", "disk", 0)));
        RebalanceScheduler scheduler = new RebalanceScheduler(85, 90, Duration.ZERO);
        NodeUsage loadedUsage = new NodeUsage(0, false, Map.of(), Set.of(), false, Set.of(), true);
        cluster.getMetadata().getNodes().forEach(node -> scheduler.recordUsage(node.name(), loadedUsage));
        assertThat(scheduler.planRound(cluster.getMetadata(), 0)).noneMatch(Command.MoveCopy.class::isInstance);
        assertThat(new RebalanceScheduler(85, 90, Duration.ZERO).planRound(cluster.getMetadata(), 0))
                .anyMatch(Command.MoveCopy.class::isInstance);

        cluster.applyCommands(List.of(new Command.SetDraining("n0", true)));
        assertThat(scheduler.planRound(cluster.getMetadata(), 0)).anyMatch(Command.MoveCopy.class::isInstance);
    }

    @Test
    void ignoresUsageReportsOfAnEarlierLeaderTerm() {
        RebalanceScheduler scheduler = new RebalanceScheduler(85, 90, Duration.ofMinutes(1));
        scheduler.recordUsage("n1", new NodeUsage(0.95, false, Map.of(), Set.of()));
        scheduler.recordFollowerRole(5_000_000);
        assertThat(scheduler.planRound(createSmallCluster().getMetadata(), 5_001_000))
                .isEmpty();
    }

    @Test
    void nodeWithImpairedLinksGetsNoNewCopiesUntilTheyRecover() {
        ModelCluster cluster = createSmallCluster();
        RebalanceScheduler scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        for (int reportCount = 0; reportCount < 2; reportCount++) {
            assertThat(scheduler.planRound(cluster.getMetadata(), 0)).isEmpty();
            scheduler.recordUsage("n0", new NodeUsage(0, false, Map.of(), Set.of("n1")));
            scheduler.recordUsage("n2", new NodeUsage(0, false, Map.of(), Set.of("n0")));
        }
        List<Command> commands = scheduler.planRound(cluster.getMetadata(), 0);
        assertThat(commands).containsExactly(new Command.SetLinksImpaired("n0", true));
        cluster.applyCommands(commands);
        int copyCount =
                PlacementIndex.of(cluster.getMetadata()).getShardIds("n0").size();
        cluster.createIndex("created-later", 20);
        assertThat(PlacementIndex.of(cluster.getMetadata()).getShardIds("n0")).hasSize(copyCount);

        List.of("n0", "n2").forEach(name -> scheduler.recordUsage(name, new NodeUsage(0, false, Map.of(), Set.of())));
        assertThat(scheduler.planRound(cluster.getMetadata(), 0))
                .containsExactly(new Command.SetLinksImpaired("n0", false));
    }

    @Test
    void firstConfirmedLinkIsAttributedToTheEndWithOtherReportedLinks() {
        RebalanceScheduler scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        for (String reporter : List.of("n3", "n3", "n1")) {
            scheduler.recordUsage(reporter, new NodeUsage(0, false, Map.of(), Set.of("n0")));
        }
        assertThat(scheduler.planRound(createSmallCluster().getMetadata(), 0))
                .containsExactly(new Command.SetLinksImpaired("n0", true));
    }

    @Test
    void uniformlySlowNetworkExcludesNoNode() {
        ClusterMetadata metadata = createSmallCluster().getMetadata();
        Set<String> names = metadata.getNodes().stream().map(NodeMetadata::name).collect(Collectors.toSet());
        RebalanceScheduler scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        for (int reportCount = 0; reportCount < 2; reportCount++) {
            names.forEach(name -> scheduler.recordUsage(name, new NodeUsage(0, false, Map.of(), names)));
        }
        assertThat(scheduler.planRound(metadata, 0)).isEmpty();
    }

    @Test
    void rebuildsOutOfSyncCopyBehindImpairedLinksAfterTheDelayedTimeout() {
        ModelCluster cluster = createSmallCluster();
        ShardMetadata shard = cluster.getMetadata().getShards().stream()
                .filter(candidate -> candidate.findInSyncCopy("n0") != null && !"n0".equals(candidate.primaryNode()))
                .findFirst()
                .orElseThrow();
        cluster.applyCommand(new Command.SetLinksImpaired("n0", true));
        cluster.applyCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shard.shardId(),
                shard.primaryTerm(),
                shard.inSyncVersion(),
                shard.inSyncCopies().stream()
                        .filter(copy -> !copy.nodeName().equals("n0"))
                        .toList(),
                null)));
        cluster.advanceTime(590_000);
        assertThat(cluster.getMetadata().getShard(shard.shardId()).assignedCopies())
                .hasSize(3);

        cluster.advanceTime(20_000);
        assertThat(cluster.getMetadata().getShards())
                .filteredOn(candidate -> candidate.assignedCopies().size() == 4)
                .extracting(ShardMetadata::shardId)
                .containsExactly(shard.shardId());
    }

    @Test
    void replacementAvoidsTheRackOfARestartingCopy() {
        ModelCluster cluster = createSmallCluster();
        cluster.setNodeState(NodeState.ABSENT, List.of("n0", "n1"));
        cluster.settleShards();
        cluster.applyCommand(new Command.RemoveNode("n0"));
        cluster.restartNode("n1", "disk", 0);
        cluster.settleShards();

        assertGreenOnDistinctRacks(cluster);
    }

    @ParameterizedTest
    @CsvSource({"5, 1, 6, 1", "5, 1, 4, 2", "3, 3, 4, 2"})
    void addedNodesGetTheirShareOfANewIndex(int oldCount, int addedCount, int shardCount, int replicaCount) {
        ModelCluster cluster = new ModelCluster(oldCount, 1);
        IntStream.range(0, 20).forEach(number -> cluster.createIndex("old-" + number, 6));
        IntStream.range(0, addedCount)
                .forEach(number ->
                        cluster.applyCommand(cluster.createRegistration("added-" + number, "rack-0", "disk", 0)));
        for (String name : List.of("new-1", "new-2", "new-3")) {
            cluster.executeTransaction(new MetadataChange.CreateIndex(
                    name, Map.of("number_of_shards", "" + shardCount, "number_of_replicas", "" + replicaCount), "{}"));
            long indexId = cluster.getMetadata().getIndex(name).indexId();
            IntSummaryStatistics counts =
                    countPerNode(cluster, (shard, _) -> shard.shardId().indexId() == indexId);
            assertThat(counts.getSum()).isEqualTo(12);
            assertThat(counts.getMax()).isLessThanOrEqualTo(3);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "5000, true", "5000, false"})
    void balancingGivesAnAddedNodeOnlyItsShareOfANewIndex(double writeRate, boolean createdBeforeJoin) {
        ModelCluster cluster = new ModelCluster(5, 1);
        IntStream.range(0, 40).forEach(number -> cluster.createIndex("old-" + number, 1));
        if (createdBeforeJoin) {
            cluster.createIndex("new", 4);
        }
        cluster.applyCommand(cluster.createRegistration("added", "rack-0", "disk", 0));
        if (!createdBeforeJoin) {
            cluster.createIndex("new", 4);
        }
        cluster.settleShards();
        long indexId = cluster.getMetadata().getIndex("new").indexId();
        Map<ShardId, Double> writeRates = new HashMap<>();
        IntStream.range(0, 4).forEach(number -> writeRates.put(new ShardId(indexId, number), writeRate));
        cluster.rebalanceShards(writeRates);
        assertThat(PlacementIndex.of(cluster.getMetadata()).getShardIds("added"))
                .hasSizeGreaterThanOrEqualTo(15)
                .filteredOn(shardId -> shardId.indexId() == indexId)
                .hasSizeBetween(1, 2);
    }

    @Test
    void addedNodeGetsItsShareOfManySmallIndices() {
        ModelCluster cluster = new ModelCluster(40, 4);
        IntStream.range(0, 20).forEach(number -> cluster.createIndex("old-" + number, 30));
        long lastOldId = cluster.getMetadata().getIndex("old-19").indexId();
        cluster.applyCommand(cluster.createRegistration("added", "rack-0", "disk", 0));
        IntStream.range(0, 41).forEach(number -> cluster.createIndex("new-" + number, 1));
        IntSummaryStatistics counts =
                countPerNode(cluster, (shard, _) -> shard.shardId().indexId() > lastOldId);
        assertThat(counts.getMin()).isPositive();
        assertThat(counts.getMax()).isLessThanOrEqualTo(5);
    }

    @Test
    void primariesMoveOnlyToSearchReadyCopies() {
        ModelCluster cluster = createSmallCluster();
        cluster.indexingNodes.add("n0");
        cluster.restartNode("n0", "disk", 0);
        cluster.settleShards();
        cluster.rebalanceShards(Map.of());
        for (NodeState state : List.of(NodeState.STOPPING, NodeState.ABSENT)) {
            cluster.setNodeState(state, List.of("n1"));
            cluster.settleShards();
            assertThat(cluster.getMetadata().getShards()).noneMatch(shard -> "n0".equals(shard.primaryNode()));
        }
    }

    @Test
    void drainedCopyRetiresOnceItsReplacementIsSearchReady() {
        ModelCluster cluster = new ModelCluster(3, 3);
        cluster.createIndex("logs", 2);
        cluster.settleShards();
        cluster.indexingNodes.add("added");
        cluster.applyCommands(
                List.of(cluster.createRegistration("added", "rack-0", "disk", 0), new Command.SetDraining("n0", true)));
        cluster.rebalanceShards(Map.of());
        assertThat(cluster.getMetadata().getShards())
                .allMatch(shard -> shard.inSyncCopies().size() == 4 && !"added".equals(shard.primaryNode()));
        cluster.indexingNodes.clear();
        cluster.settleShards();
        assertThat(PlacementIndex.of(cluster.getMetadata()).getShardIds("n0")).isEmpty();
        assertGreenOnDistinctRacks(cluster);
    }

    @Test
    void copyThatIsNotSearchReadyIsPromotedIfNoOtherRemains() {
        ModelCluster cluster = new ModelCluster(3, 3);
        cluster.createIndex("logs", 1);
        cluster.settleShards();
        cluster.indexingNodes.add("n0");
        cluster.restartNode("n0", "disk", 0);
        cluster.settleShards();

        cluster.setNodeState(NodeState.ABSENT, List.of("n1", "n2"));

        assertThat(cluster.getMetadata().getShards())
                .allMatch(shard -> "n0".equals(shard.primaryNode())
                        && shard.findAssignedCopy("n0").indexBehind());
    }

    @Test
    void noCopyIsBehindUntilTheUpgradeIsFinalized() {
        ModelCluster cluster = new ModelCluster(0, 1);
        NodeDescriptor current =
                cluster.createRegistration("old", "rack", "disk", 0).descriptor();
        cluster.applyCommand(new Command.RegisterNode(
                new NodeDescriptor(
                        "old",
                        "rack",
                        "old",
                        current.transportEndpoint(),
                        current.httpEndpoint(),
                        false,
                        true,
                        new Release("0.3.0", 1, 2)),
                0,
                1,
                "disk",
                0,
                0));
        List.of("n0", "n1").forEach(name -> cluster.applyCommand(cluster.createRegistration(name, name, "disk", 0)));
        cluster.createIndex("logs", 1);
        cluster.settleShards();
        cluster.indexingNodes.addAll(List.of("n0", "old"));

        cluster.restartNode("n0", "disk", 0);
        assertThat(listBehindNodes(cluster)).isEmpty();
        cluster.settleShards();
        cluster.restartNode("old", "disk", 0);
        cluster.applyCommand(new Command.FinalizeFeatureLevel(Release.FEATURE_LEVEL_0_4_0));
        cluster.settleShards();
        cluster.restartNode("n0", "disk", 0);
        assertThat(listBehindNodes(cluster)).contains("n0");
    }

    @Test
    void lastSearchReadyCopyIsNotSafeToStop() {
        ModelCluster cluster = new ModelCluster(3, 3);
        cluster.createIndex("logs", 1);
        cluster.settleShards();
        assertThat(findStopObstacle(cluster, "n2")).isNull();
        for (String name : List.of("n0", "n1")) {
            cluster.indexingNodes.add(name);
            cluster.restartNode(name, "disk", 0);
            cluster.settleShards();
        }
        assertThat(findStopObstacle(cluster, "n2")).isEqualTo("shard [logs][0] would have no search-ready copy");
        assertThat(findStopObstacle(cluster, "n0")).isNull();
        cluster.indexingNodes.remove("n1");
        cluster.settleShards();
        assertThat(findStopObstacle(cluster, "n2")).endsWith("on node [n0] whose search index is catching up");
        cluster.indexingNodes.clear();
        cluster.settleShards();
        assertThat(findStopObstacle(cluster, "n2")).isNull();
    }

    @Test
    void returningRackTakesItsPrimariesBackGradually() {
        ModelCluster cluster = new ModelCluster(40, 10);
        IntStream.range(0, 15).forEach(number -> cluster.createIndex("logs-" + number, 40));
        cluster.settleShards();
        List<String> rack = List.of("n0", "n10", "n20", "n30");
        rack.forEach(name -> cluster.restartNode(name, "disk", 0));
        cluster.settleShards();
        assertThat(Rebalancer.planMoves(cluster.getMetadata(), Map.of(), _ -> true))
                .extracting(Move::targetNode)
                .containsOnlyOnceElementsOf(rack);
        cluster.rebalanceShards(Map.of());
        assertThat(countPrimaries(cluster).getMin()).isGreaterThanOrEqualTo(11);
    }

    @Test
    void fillsAddedNodes() {
        ModelCluster cluster = createSmallCluster();
        IntStream.range(0, 4)
                .forEach(number -> cluster.applyCommand(
                        cluster.createRegistration("added-" + number, "rack-" + number, "disk", 0)));
        cluster.rebalanceShards(Map.of());
        assertThat(countCopies(cluster).getMax() - countCopies(cluster).getMin())
                .isLessThanOrEqualTo(5);
        assertGreenOnDistinctRacks(cluster);
    }

    @Test
    void emptiesDrainingAndFullNodes() {
        ModelCluster cluster = createSmallCluster();
        Set<ShardId> shardsAboveLowWatermark =
                PlacementIndex.of(cluster.getMetadata()).getShardIds("n2");
        cluster.applyCommands(List.of(
                new Command.SetDraining("n0", true),
                new Command.SetDiskState("n1", DiskState.ABOVE_HIGH_WATERMARK),
                new Command.SetDiskState("n2", DiskState.ABOVE_LOW_WATERMARK)));
        cluster.rebalanceShards(Map.of());
        PlacementIndex placement = PlacementIndex.of(cluster.getMetadata());
        assertThat(List.of("n0", "n1"))
                .allMatch(name -> placement.getShardIds(name).isEmpty());
        assertThat(placement.getShardIds("n2")).isEqualTo(shardsAboveLowWatermark);
        assertGreenOnDistinctRacks(cluster);
    }

    /** Nodes report their disks at different times after a start. */
    @Test
    void indexThatIsCreatedBetweenTheReportsOfFullDisksIsGreen() {
        ModelCluster cluster = new ModelCluster(3, 3);
        for (String name : List.of("n0", "n1", "n2")) {
            cluster.applyCommand(new Command.SetDiskState(name, DiskState.ABOVE_HIGH_WATERMARK));
            cluster.createIndex("after-" + name, 3);
            cluster.settleShards();
            cluster.rebalanceShards(Map.of());

            assertGreenOnDistinctRacks(cluster);
        }
    }

    @Test
    void newShardsAvoidTheFloodStageBeforeRackConflicts() {
        ModelCluster cluster = new ModelCluster(6, 3);
        String fullRack = cluster.getMetadata().getNode("n0").rack();
        cluster.getMetadata().getNodes().stream()
                .filter(node -> node.rack().equals(fullRack))
                .toList()
                .forEach(node -> cluster.applyCommand(new Command.SetDiskState(node.name(), DiskState.AT_FLOOD_STAGE)));

        cluster.createIndex("logs", 6);

        assertThat(cluster.getMetadata().getShards().stream().flatMap(shard -> shard.assignedCopies().stream()))
                .hasSize(18)
                .noneMatch(
                        copy -> cluster.getMetadata().getNode(copy.nodeName()).isAtFloodStage());
    }

    @Test
    void spreadsWriteLoad() {
        ModelCluster cluster = createSmallCluster();
        Map<ShardId, Double> writeRates = PlacementIndex.of(cluster.getMetadata()).getShardIds("n0").stream()
                .limit(12)
                .collect(Collectors.toMap(Function.identity(), shardId -> 7_500.0));
        cluster.rebalanceShards(writeRates);
        assertThat(countPerNode(cluster, (shard, name) -> writeRates.containsKey(shard.shardId()))
                        .getMax())
                .isLessThanOrEqualTo(6);
    }

    @Test
    void separatesCopiesWhenARackIsAdded() {
        ModelCluster cluster = new ModelCluster(4, 2);
        cluster.createIndex("logs", 8);
        cluster.settleShards();
        cluster.applyCommand(cluster.createRegistration("added", "rack-2", "disk", 0));
        cluster.rebalanceShards(Map.of());
        assertGreenOnDistinctRacks(cluster);
    }

    private static List<String> listBehindNodes(ModelCluster cluster) {
        return cluster.getMetadata().getShards().stream()
                .flatMap(shard -> shard.assignedCopies().stream())
                .filter(AssignedCopy::indexBehind)
                .map(AssignedCopy::nodeName)
                .toList();
    }

    private static String findStopObstacle(ModelCluster cluster, String nodeName) {
        ClusterMetadata metadata = cluster.getMetadata();
        return AllocationExplainer.findStopObstacle(
                metadata, metadata.getShards().iterator().next(), Set.of(nodeName));
    }

    private static ModelCluster createSmallCluster() {
        ModelCluster cluster = new ModelCluster(12, 4);
        IntStream.range(0, 10).forEach(number -> cluster.createIndex("logs-" + number, 12));
        cluster.settleShards();
        return cluster;
    }

    private static IntSummaryStatistics countCopies(ModelCluster cluster) {
        return countPerNode(cluster, (shard, name) -> true);
    }

    private static IntSummaryStatistics countPrimaries(ModelCluster cluster) {
        return countPerNode(cluster, (shard, name) -> name.equals(shard.primaryNode()));
    }

    private static IntSummaryStatistics countPerNode(
            ModelCluster cluster, BiFunction<ShardMetadata, String, Boolean> filter) {
        ClusterMetadata metadata = cluster.getMetadata();
        PlacementIndex placement = PlacementIndex.of(metadata);
        return metadata.getNodes().stream()
                .map(NodeMetadata::name)
                .mapToInt(name -> (int) placement.getShardIds(name).stream()
                        .filter(shardId -> filter.apply(metadata.getShard(shardId), name))
                        .count())
                .summaryStatistics();
    }

    private static void assertGreenOnDistinctRacks(ModelCluster cluster) {
        ClusterMetadata metadata = cluster.getMetadata();
        assertThat(ClusterHealth.ofCluster(metadata).status()).isEqualTo(ClusterHealth.Status.GREEN);
        assertThat(metadata.getShards().stream()
                        .filter(shard -> shard.assignedCopies().size() != 3
                                || shard.inSyncCopies().stream()
                                                .map(copy -> metadata.getNode(copy.nodeName())
                                                        .rack())
                                                .distinct()
                                                .count()
                                        != 3)
                        .limit(3))
                .isEmpty();
    }
}
