package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardSelectorTest {
    private static final int BULK_ITEM_COUNT = 100;

    private ClusterMetadata metadata;
    private List<ShardSelector> selectors;
    private long[] operationCounts;

    @ParameterizedTest
    @CsvSource({"3, 45, 3", "3, 45, 1", "3, 3, 1", "40, 40, 40", "40, 40, 10", "40, 5, 40"})
    void fillsShardsEvenly(int nodeCount, int shardCount, int coordinatorCount) {
        createIndex(nodeCount, shardCount);
        for (int bulkIndex = 0; bulkIndex < 20_000 * shardCount; bulkIndex++) {
            writeBulk(bulkIndex % coordinatorCount);
        }
        LongSummaryStatistics sizes = Arrays.stream(operationCounts).summaryStatistics();
        assertThat((double) sizes.getMax()).isLessThan(1.15 * sizes.getAverage());
        assertThat((double) sizes.getMin()).isGreaterThan(0.85 * sizes.getAverage());
    }

    @RepeatedTest(20)
    void fillsASmallIndexEvenlyFromOneNode() {
        createIndex(3, 6);
        IntStream.range(0, 240).forEach(_ -> writeBulk(0));
        assertThat(Arrays.stream(operationCounts))
                .allSatisfy(count -> assertThat(count).isBetween(3_400L, 4_600L));
    }

    @ParameterizedTest
    @CsvSource({"3, 45", "40, 40"})
    void staysOnALocalPrimaryIfClientsUseAllNodes(int nodeCount, int shardCount) {
        createIndex(nodeCount, shardCount);
        for (int bulkIndex = 0; bulkIndex < 1_000 * shardCount; bulkIndex++) {
            writeBulk(bulkIndex % nodeCount);
        }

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

    @Test
    void leavesAShardThatStopsAnswering() {
        createIndex(3, 6);
        ShardSelector selector = selectors.getFirst();
        int stalledShardNumber = selector.selectShard(metadata, 1, 500, 0);
        selector.getLoad(stalledShardNumber).recordRequest(0);

        assertThat(selector.selectShard(metadata, 1, 500, 1)).isEqualTo(stalledShardNumber);
        assertThat(selector.selectShard(metadata, 1, 500, 1_000)).isNotEqualTo(stalledShardNumber);
    }

    private int writeBulk(int nodeIndex) {
        ShardSelector selector = selectors.get(nodeIndex);
        int shardNumber = selector.selectShard(metadata, BULK_ITEM_COUNT, 500 * BULK_ITEM_COUNT, 0);
        operationCounts[shardNumber] += BULK_ITEM_COUNT;
        ShardLoad load = selector.getLoad(shardNumber);
        load.recordRequest(0);
        load.recordResponse(WriteResults.ofCreated(1, 1, operationCounts[shardNumber] - 1), 0);
        return shardNumber;
    }

    /** Shard {@code i} has its only copy on node {@code i % nodeCount}. */
    private void createIndex(int nodeCount, int shardCount) {
        IndexSettings settings = IndexSettings.parse(
                Map.of("index.number_of_shards", Integer.toString(shardCount), "index.number_of_replicas", "0"));
        IndexMetadata index = new IndexMetadata(1, "logs", 0, settings, List.of());
        List<NodeMetadata> nodes = IntStream.range(0, nodeCount)
                .mapToObj(nodeIndex -> createNode("node-" + nodeIndex))
                .toList();
        List<ShardMetadata> shards = index.getShardIds().stream()
                .map(shardId -> {
                    String nodeName =
                            nodes.get(shardId.shardNumber() % nodeCount).name();
                    return new ShardMetadata(
                            shardId,
                            1,
                            nodeName,
                            1,
                            1,
                            List.of(new InSyncCopy(1, nodeName, 1)),
                            List.of(),
                            List.of(AssignedCopy.of(1, nodeName)),
                            null,
                            null);
                })
                .toList();
        metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(index), List.of(), shards, List.of(), List.of()));
        selectors = nodes.stream()
                .map(node -> new ShardSelector(node.name(), index))
                .toList();
        operationCounts = new long[shardCount];
    }

    private static NodeMetadata createNode(String name) {
        Endpoint endpoint = new Endpoint(name, 9300);
        NodeDescriptor descriptor = new NodeDescriptor(name, "rack", name, endpoint, endpoint, false, true);
        return new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false);
    }
}
