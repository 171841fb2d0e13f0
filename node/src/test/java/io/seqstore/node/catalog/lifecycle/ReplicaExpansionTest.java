package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.node.catalog.template.IndexDefinition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaExpansionTest {
    @ParameterizedTest
    @CsvSource({"0, 3", "1, 2", "4, 3"})
    void drainingNodesDoNotCountUnlessAllAreDraining(int drainingCount, String expectedReplicaCount) {
        IndexDefinition definition = ReplicaExpansion.applyToNewIndex(
                IndexDefinition.EMPTY.withSetting(ReplicaExpansion.SETTING_KEY, "0-all"),
                createMetadata(drainingCount));

        assertThat(definition.settings()).containsEntry("index.number_of_replicas", expectedReplicaCount);
    }

    @ParameterizedTest
    @CsvSource({"0-all, 2", "0-3, 2", "0-1, 3"})
    void cancelledDrainLeavesTheReplicaCountUnchanged(String range, int expectedCountDuringDrain) {
        int countDuringDrain = planReplicaCount(range, 3, 1);

        assertThat(planReplicaCount(range, countDuringDrain, 0)).isEqualTo(3);
        assertThat(countDuringDrain).isEqualTo(expectedCountDuringDrain);
    }

    private static int planReplicaCount(String range, int currentCount, int drainingCount) {
        String key = IndexSettings.NUMBER_OF_REPLICAS.key();
        var settings =
                IndexSettings.parse(Map.of(ReplicaExpansion.SETTING_KEY, range, key, Integer.toString(currentCount)));
        return ReplicaExpansion.planChanges(
                        new IndexMetadata(1, "logs", 0, settings, List.of()), createMetadata(drainingCount))
                .stream()
                .map(change -> Integer.parseInt(
                        ((MetadataChange.UpdateSettings) change).values().get(key)))
                .findFirst()
                .orElse(currentCount);
    }

    private static ClusterMetadata createMetadata(int drainingCount) {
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
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(), List.of(), List.of()));
    }
}
