package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Too many of a shard's disks are at the flood stage for its minimum, while two other nodes have space. */
class FullDisksScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        return new ClusterSpec(5, 1, 2, 2, ClusterSpec.UNLIMITED_MILLIS, 600_000, 60_000, ClusterSpec.DEFAULT.limits());
    }

    @Test
    void extraCopyReplacesTwoFullReplicas() {
        assertShardLeavesFullDisks(
                listInSyncNodes().stream().filter(node -> !node.equals(primary)).toList());
    }

    @Test
    void extraCopyReplacesAFullPrimaryAndAFullReplica() {
        assertShardLeavesFullDisks(List.of(
                primary,
                listInSyncNodes().stream()
                        .filter(node -> !node.equals(primary))
                        .findFirst()
                        .orElseThrow()));
    }

    @Test
    void extraCopiesReplaceThreeFullDisks() {
        assertShardLeavesFullDisks(listInSyncNodes());
    }

    private void assertShardLeavesFullDisks(List<SimulatedNode> fullNodes) {
        List<SimulatedNode> originalNodes = listInSyncNodes();
        indexDocument("a");

        fullNodes.forEach(node -> node.setDiskState(DiskState.AT_FLOOD_STAGE));
        scheduler.runFor(20_000);
        assertThat(listInSyncNodes()).hasSize(2).doesNotContainAnyElementsOf(fullNodes);
        indexDocument("a");

        fullNodes.forEach(node -> node.setDiskState(DiskState.NORMAL));
        cluster.runUntilConverged();
        assertThat(listInSyncNodes()).containsExactlyInAnyOrderElementsOf(originalNodes);
    }

    private List<SimulatedNode> listInSyncNodes() {
        return getShard().inSyncCopies().stream()
                .map(InSyncCopy::nodeName)
                .map(cluster::getNode)
                .toList();
    }
}
