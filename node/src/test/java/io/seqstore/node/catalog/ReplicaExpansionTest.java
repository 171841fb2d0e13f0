package io.seqstore.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaExpansionTest {
    @ParameterizedTest
    @CsvSource({"0, 3", "1, 2", "4, 3"})
    void drainingNodesDoNotCountUnlessAllAreDraining(int drainingCount, String expectedReplicaCount) {
        Endpoint endpoint = new Endpoint("host", 1);
        List<NodeMetadata> nodes = IntStream.range(0, 4)
                .mapToObj(number -> new NodeMetadata(
                        new NodeDescriptor("node-" + number, "rack", "host", endpoint, endpoint, false, true),
                        1,
                        1,
                        1,
                        NodeState.LIVE,
                        0,
                        number < drainingCount,
                        DiskState.NORMAL,
                        false))
                .toList();
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(), List.of(), List.of()));

        IndexDefinition definition = ReplicaExpansion.applyToNewIndex(
                IndexDefinition.EMPTY.withSetting(ReplicaExpansion.SETTING_KEY, "0-all"), metadata);

        assertThat(definition.settings()).containsEntry("index.number_of_replicas", expectedReplicaCount);
    }
}
