package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Forced promotions of a corrupt copy while a node of release 0.4.0 is registered, whose commands assign no new copy id. */
class MixedReleasePromotionScenarioTest extends Scenario {
    @Override
    List<NodeDescriptor> listExternalNodes() {
        var endpoint = new Endpoint("coordinator", 9300);
        var release = new Release("0.4.0", Release.FEATURE_LEVEL_0_3_0, Release.FEATURE_LEVEL_0_4_0);
        return List.of(new NodeDescriptor("coordinator", "rack", "host", endpoint, endpoint, false, false, release));
    }

    @Test
    void corruptCopyThatIsMarkedFailedStartsEmpty() {
        indexDocument("a");
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.getProcess().reportCorruption(shardId);
        scheduler.runFor(20_000);

        promoteWithoutConditions(replicaA);
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
    }

    @Test
    void corruptStaleCopyStartsEmptyOnlyAfterASecondCommand() {
        indexDocument("a");
        stopAndAwaitRemoval(replicaA);
        indexDocument("b");
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.startProcess();
        waitUntilAbsent(primary, replicaB);
        waitForMetadata(replicaA);
        replicaA.getProcess().reportCorruption(shardId);

        promoteWithoutConditions(replicaA);
        assertThat(getStatus(replicaA).failure()).isNotNull();
        promoteWithoutConditions(replicaA);
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
    }
}
