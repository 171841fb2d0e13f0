package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.injection.Fault;
import org.junit.jupiter.api.Test;

/** A node whose disk works again after an I/O error rejoins without an operator. */
class SelfRecoveryIT {
    @Test
    void rejoinsByReplayAfterAFullDiskIsFreed() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String node = scenario.findPrimaryNode();
            scenario.triggerFault(new Fault.FullDisk(), node, () -> scenario.requestCompaction(node));
            scenario.waitUntilOutOfSync(node, scenario.getDataNodesExcept(node)[0]);
            scenario.injectFault(new Fault.None(), node);

            scenario.cluster.waitForGreen();
            assertThat(scenario.cluster.readLog(node)).containsOnlyOnce("restarting the node");
            scenario.waitForWrites();
            scenario.checkPromises();
        }
    }
}
