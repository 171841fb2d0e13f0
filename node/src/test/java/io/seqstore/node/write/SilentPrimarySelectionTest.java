package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilentPrimarySelectionTest {
    private final Set<String> silentNodes = new HashSet<>();
    private final IndexMetadata index = new IndexMetadata(
            1,
            "logs",
            0,
            IndexSettings.parse(Map.of("number_of_shards", "3", "number_of_replicas", "0")),
            List.of(new MappingVersion("{}", 1000)));
    private final ShardSelector selector = new ShardSelector(
            new ShardSelector.Environment(
                    "coordinator", silentNodes::contains, () -> BusyNodes.NONE, _ -> 0, new Random(1)),
            index);

    @Test
    void generatedIdsAvoidASilentPrimaryWhileAnotherAnswers() {
        assertThat(selectShards()).containsOnly(0, 1, 2);
        silentNodes.add("node-1");
        assertThat(selectShards()).containsOnly(0, 2);
        silentNodes.addAll(List.of("node-0", "node-2"));
        assertThat(selectShards()).containsOnly(0, 1, 2);
    }

    private List<Integer> selectShards() {
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0,
                1,
                "uuid",
                IntStream.range(0, 3)
                        .mapToObj(number -> createNode("node-" + number))
                        .toList(),
                List.of(),
                List.of(index),
                List.of(),
                index.getShardIds().stream()
                        .map(SilentPrimarySelectionTest::createShard)
                        .toList(),
                List.of(),
                List.of()));
        return IntStream.range(0, 6)
                .mapToObj(_ -> selector.selectShard(metadata, 2048, 1 << 20, 0))
                .toList();
    }

    private static NodeMetadata createNode(String name) {
        Endpoint endpoint = new Endpoint(name, 9300);
        var descriptor = new NodeDescriptor(name, "rack", name, endpoint, endpoint, false, true);
        return new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false);
    }

    private static ShardMetadata createShard(ShardId shardId) {
        String nodeName = "node-" + shardId.shardNumber();
        return ShardMetadata.createUnassigned(shardId)
                .withAssignedCopy(AssignedCopy.of(1, nodeName))
                .withInSyncCopies(List.of(new InSyncCopy(1, nodeName, 1)))
                .withPrimary(nodeName);
    }
}
