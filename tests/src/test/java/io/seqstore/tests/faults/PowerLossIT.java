package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Crashes that discard writes which were not fsynced. */
class PowerLossIT {
    /** A slow fsync widens the time in which an early acknowledgment or checkpoint would be lost. */
    @Test
    void keepsAcknowledgedWritesAndCheckpointsWhenAllNodesLosePower() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String[] nodes = scenario.getDataNodesExcept();
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                scenario.injectFault(new Fault.SlowDisk(round % 2 == 0 ? 150 : 0), nodes);
                scenario.runWorkload(1_500);
                scenario.cutPower(nodes);
                scenario.recoverCluster();
                scenario.requestCompaction(nodes[0]);
            }
            scenario.checkPromises();
        }
    }

    /** With no other copy to repair it, every mistake of crash recovery shows. */
    @Test
    void singleNodeSurvivesPowerLossesDuringFlushesAndDuringRecovery() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.replicaCount = 0;
        Random random = new Random(FaultScenario.SEED);
        try (FaultScenario scenario =
                FaultScenario.start(TestCluster.builder(1).withSetting("storage.wal.size", "1mb"), options)) {
            for (int round = 0; round < 3 * ROUND_COUNT; round++) {
                scenario.triggerFault(
                        new Fault.PowerLossAtFsync(".*", random.nextInt(300)),
                        "node-1",
                        () -> scenario.requestCompaction("node-1"));
                scenario.waitForExit("node-1");
                scenario.injectFault(new Fault.PowerLossAtFsync(".*", random.nextInt(30)), "node-1");
                scenario.launchNodes("node-1");
                scenario.waitForExit("node-1");
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }

    @Test
    void refusesWritesBelowTheMinimumAndNeverPromotesTheStalestCopy() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                String primary = scenario.findPrimaryNode();
                String[] replicas = scenario.getDataNodesExcept(primary);
                scenario.isolateNode(replicas[0]);
                scenario.waitUntilOutOfSync(replicas[0], primary);
                scenario.waitForWrites();
                scenario.isolateNode(replicas[1]);
                scenario.assertWritesRefused(4_000);

                scenario.cutPower(primary, replicas[1]);
                scenario.healNetwork();
                scenario.sendExtraReads(replicas[0]);
                scenario.assertWritesRefused(FaultScenario.PROMOTION_WAIT_MILLIS);
                assertThat(scenario.getTableRows(replicas[0], "shards", "state"))
                        .noneMatch(copy -> copy.path("state").asText().equals("STARTED"));
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }
}
