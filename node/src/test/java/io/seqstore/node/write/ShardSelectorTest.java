package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.shard.health.NodePressure;
import io.seqstore.replication.health.NodeLoad;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardSelectorTest {
    private static final int BULK_ITEM_COUNT = 100;

    private final Random random = new Random(1);
    private ClusterMetadata metadata;
    private List<ShardSelector> selectors;
    private long[] operationCounts;
    private ToIntFunction<String> waitingThreadPercents = _ -> 0;

    @ParameterizedTest
    @CsvSource({"3, 45, 3", "3, 45, 1", "3, 3, 1", "40, 40, 40", "40, 40, 10", "40, 5, 40"})
    void fillsShardsEvenly(int nodeCount, int shardCount, int coordinatorCount) {
        createIndex(nodeCount, shardCount);
        // At first, the spread is a few turns.
        writeBulks(30_000 * shardCount, coordinatorCount);
        assertSpreadBelow(0.25);
        writeBulks(90_000 * shardCount, coordinatorCount);
        assertSpreadBelow(0.15);
    }

    @Test
    void fillsASmallIndexEvenlyFromOneNodeWithAnySchedule() {
        IntStream.range(0, 2_000).forEach(_ -> fillSmallIndex());
    }

    @Test
    void leavesAStarvedNodeAndStartsNoTurnOnABusyOne() {
        createIndex(20, 60);
        writeBulks(2_000, 1);
        String starvedNode = requireNonNull(getShard(selectShard(0, 1)).primaryNode());
        String busyNode = starvedNode.equals("node-7") ? "node-8" : "node-7";
        waitingThreadPercents = name -> name.equals(starvedNode) ? 300 : name.equals(busyNode) ? 180 : 0;

        IntStream.rangeClosed(1, 30).forEach(second -> selectShard(1_000L * second, 1));
        for (int count = 0; count < 1_000; count++) {
            ShardMetadata shard = getShard(selectShard(30_000, 1_000));
            assertThat(shard.inSyncCopies()).noneMatch(copy -> copy.nodeName().equals(starvedNode));
            assertThat(shard.primaryNode()).isNotEqualTo(busyNode);
        }
    }

    @Test
    void keepsItsTurnIfAllNodesAreShortOfProcessorTime() {
        createIndex(20, 60);
        writeBulks(2_000, 1);
        int shardNumber = selectShard(0, 1);
        waitingThreadPercents = name -> name.equals(getShard(shardNumber).primaryNode()) ? 400 : 300;

        assertThat(IntStream.rangeClosed(1, 30).map(second -> selectShard(1_000L * second, 1)))
                .containsOnly(shardNumber);
    }

    private NodePressure getPressure(String nodeName) {
        return new NodePressure(0, null, NodeLoad.NONE, waitingThreadPercents.applyAsInt(nodeName));
    }

    private int selectShard(long nowMillis, int itemCount) {
        return selectors.getFirst().selectShard(metadata, itemCount, 500, nowMillis);
    }

    private ShardMetadata getShard(int shardNumber) {
        return requireNonNull(
                metadata.findShard(new ShardId(metadata.getIndex("logs").indexId(), shardNumber)));
    }

    private void fillSmallIndex() {
        createIndex(3, 6);
        IntStream.range(0, 240).forEach(_ -> writeBulk(0));
        assertThat(Arrays.stream(operationCounts))
                .allSatisfy(count -> assertThat(count).isBetween(3_400L, 4_600L));
    }

    @ParameterizedTest
    @CsvSource({"3, 45", "40, 40"})
    void staysOnALocalPrimaryIfClientsUseAllNodes(int nodeCount, int shardCount) {
        createIndex(nodeCount, shardCount);
        writeBulks(10_000 * shardCount, nodeCount);

        int roundCount = 10_000;
        int remoteCount = 0;
        int changeCount = 0;
        int previousShardNumber = -1;
        for (int round = 0; round < roundCount; round++) {
            int shardNumber = writeBulk(0);
            remoteCount += shardNumber % nodeCount == 0 ? 0 : 1;
            changeCount += shardNumber == previousShardNumber ? 0 : 1;
            previousShardNumber = shardNumber;
            IntStream.range(1, nodeCount).forEach(this::writeBulk);
        }
        assertThat(remoteCount).isLessThan(roundCount / 20);
        assertThat(changeCount).isLessThan(roundCount / 20);
    }

    @ParameterizedTest
    @CsvSource({"3, 45, 3", "3, 45, 1", "40, 120, 40"})
    void givesAShardOfALargeIndexAFullTurn(int nodeCount, int shardCount, int coordinatorCount) {
        createIndex(nodeCount, shardCount);
        Arrays.fill(operationCounts, 3_000_000);
        int runLength = 0;
        int fullTurnBulkCount = 0;
        int previousShardNumber = -1;
        int roundCount = 40_000;
        for (int round = 0; round < roundCount; round++) {
            int shardNumber = writeBulk(0);
            runLength = shardNumber == previousShardNumber ? runLength + 1 : 1;
            previousShardNumber = shardNumber;
            // Other coordinators can contribute to a turn.
            fullTurnBulkCount += runLength % 1_900 == 0 ? 2_000 : 0;
            IntStream.range(1, coordinatorCount).forEach(this::writeBulk);
        }
        assertThat(fullTurnBulkCount).isGreaterThan(roundCount * 8 / 10);
    }

    @Test
    void addsShardsWhileTheChosenOnesAreBusy() {
        createIndex(3, 6);
        Arrays.fill(operationCounts, 3_000_000);
        IntStream.range(0, 10).forEach(_ -> writeBulk(0));
        List<Integer> shardNumbers =
                IntStream.range(0, 32).mapToObj(_ -> startRequest(0)).toList();
        assertThat(Set.copyOf(shardNumbers)).hasSize(4);
    }

    @Test
    void leavesAShardThatStopsAnswering() {
        createIndex(3, 6);
        int stalledShardNumber = startRequest(0);
        assertThat(startRequest(50)).isEqualTo(stalledShardNumber);
        assertThat(startRequest(150)).isNotEqualTo(stalledShardNumber);
    }

    @Test
    void avoidsTheOtherShardsOfAStalledNode() {
        createIndex(3, 30);
        ShardSelector selector = selectors.getFirst();
        selector.getLoad(1).recordRequest(-1_000);
        assertThat(IntStream.range(0, 500).map(_ -> writeBulk(0) % 3)).containsOnly(0, 2);
    }

    @Test
    void leavesAShardThatKeepsAnsweringSlowlyAndReturnsLater() {
        createIndex(3, 6);
        int slowShardNumber = startRequest(0);
        ShardLoad load = selectors.getFirst().getLoad(slowShardNumber);
        load.recordResponse(WriteResults.ofCreated(1, 1, 0), 500, 500);
        assertThat(startRequest(500)).isEqualTo(slowShardNumber);
        load.recordResponse(WriteResults.ofCreated(1, 1, 1), 500, 1_000);
        assertThat(startRequest(1_000)).isNotEqualTo(slowShardNumber);
        assertThat(load.isStalled(2_000)).isFalse();
    }

    @Test
    void keepsItsTurnsWhenEveryShardIsSlow() {
        createIndex(3, 6);
        ShardLoad load = selectors.getFirst().getLoad(0);
        for (int round = 0; round < 100; round++) {
            load.recordRequest(round * 500L);
            load.recordResponse(WriteResults.ofCreated(1, 1, round), 500, (round + 1) * 500L);
        }
        int shardNumber = startRequest(50_000);
        assertThat(startRequest(51_000)).isEqualTo(shardNumber);
    }

    private void assertSpreadBelow(double fraction) {
        LongSummaryStatistics sizes = Arrays.stream(operationCounts).summaryStatistics();
        assertThat((double) sizes.getMax()).isLessThan((1 + fraction) * sizes.getAverage());
        assertThat((double) sizes.getMin()).isGreaterThan((1 - fraction) * sizes.getAverage());
    }

    private void writeBulks(int bulkCount, int coordinatorCount) {
        IntStream.range(0, bulkCount).forEach(bulkIndex -> writeBulk(bulkIndex % coordinatorCount));
    }

    private int startRequest(long nowMillis) {
        ShardSelector selector = selectors.getFirst();
        int shardNumber = selector.selectShard(metadata, 1, 500, nowMillis);
        selector.getLoad(shardNumber).recordRequest(nowMillis);
        return shardNumber;
    }

    private int writeBulk(int nodeIndex) {
        ShardSelector selector = selectors.get(nodeIndex);
        int shardNumber = selector.selectShard(metadata, BULK_ITEM_COUNT, 500 * BULK_ITEM_COUNT, 0);
        operationCounts[shardNumber] += BULK_ITEM_COUNT;
        ShardLoad load = selector.getLoad(shardNumber);
        load.recordRequest(0);
        load.recordResponse(WriteResults.ofCreated(1, 1, operationCounts[shardNumber] - 1), 0, 0);
        return shardNumber;
    }

    private void createIndex(int nodeCount, int shardCount) {
        metadata = TestClusters.createMetadata(nodeCount, shardCount);
        IndexMetadata index = metadata.getIndex("logs");
        operationCounts = new long[shardCount];
        selectors = IntStream.range(0, nodeCount)
                .mapToObj(nodeIndex -> metadata.getNode("node-" + nodeIndex))
                .map(node -> new ShardSelector(
                        new ShardSelector.Environment(
                                node.name(),
                                _ -> false,
                                () -> BusyNodes.findIn(metadata, this::getPressure),
                                shard -> getLocalOperationCount(node, shard),
                                random),
                        index))
                .toList();
    }

    private long getLocalOperationCount(NodeMetadata node, ShardMetadata shard) {
        return node.name().equals(shard.primaryNode())
                ? operationCounts[shard.shardId().shardNumber()]
                : 0;
    }
}
