package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static io.seqstore.tests.faults.FaultScenario.REGISTERS;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import org.junit.jupiter.api.Test;

/** Full, partial and one-way partitions, with clients on every side. Healing delivers the held messages late. */
class PartitionIT {
    @Test
    void isolatedPrimaryAcknowledgesNothingAndServesNothingStale() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                String primary = scenario.findPrimaryNode();
                scenario.isolateNode(primary);
                scenario.waitForWrites();
                scenario.runWorkload(1_200);
                scenario.sendExtraReads(primary);
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }

    @Test
    void resumesWritesDuringPartialAndOneWayPartitions() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (int round = 0; round < 4 * ROUND_COUNT; round++) {
                String primary = scenario.findPrimaryNode();
                String[] replicas = scenario.getDataNodesExcept(primary);
                switch (round % 4) {
                    case 0 -> scenario.blockBothWays(primary, replicas[0]);
                    case 1 -> scenario.blockBothWays(primary, replicas);
                    case 2 -> scenario.blockOneWay(primary, replicas);
                    default -> {
                        scenario.blockOneWay(replicas[0], primary);
                        scenario.blockOneWay(replicas[1], primary);
                    }
                }
                scenario.waitForWrites();
                scenario.sendExtraReads(primary);
                scenario.sendExtraReads(replicas[0]);
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }

    @Test
    void reconcilesReplicasWithDifferentGapsAndRefusesLateMessages() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.bulkWriterCount = 24;
        options.maxBulkSize = 10;
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(3), options)) {
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                String primary = scenario.cluster.findPrimaryNode(round % 2 == 0 ? REGISTERS : LOGS, 0);
                scenario.triggerFault(new Fault.MessageLoss(0.4, Integer.MAX_VALUE), primary);
                scenario.blockOneWay(primary, scenario.getDataNodesExcept(primary));
                scenario.runWorkload(200);
                scenario.killNodes(primary);
                scenario.waitForWrites();
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }

    @Test
    void survivesTwoControllerLeaderPartitionsInQuickSuccession() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                String firstLeader = scenario.findControllerLeader("node-1");
                scenario.isolateNode(firstLeader);
                scenario.waitForWrites();
                String secondLeader = scenario.findControllerLeader(scenario.getDataNodesExcept(firstLeader)[0]);
                scenario.healNetwork();
                scenario.isolateNode(secondLeader);
                scenario.waitForWrites();
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }

    @Test
    void keepsServingWithoutAControllerQuorum() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                scenario.cluster.getClient().put("/app-1/_doc/1", "{}").requireSuccess();
                scenario.cluster.getClient().put("/app-1/_alias/app", null).requireSuccess();
                scenario.cluster.waitForGreen();
                String primary = scenario.findPrimaryNode();
                String leader = scenario.findControllerLeader(primary);
                scenario.cutPower(leader, leader.equals("controller-1") ? "controller-2" : "controller-1");
                scenario.runWorkload(5_000);
                scenario.waitForWrites();
                JsonClient client = scenario.cluster.getClient();
                assertThat(client.get("/" + REGISTERS + "/_doc/key-0").status()).isIn(200, 404);
                assertThat(client.get("/" + LOGS + "/_count")
                                .requireSuccess()
                                .path("count")
                                .asLong())
                        .isPositive();
                client.post("/app/_doc", "{}").requireSuccess();

                scenario.killNodes(primary);
                scenario.runWorkload(1_000);
                scenario.recoverCluster();
            }
            scenario.checkPromises();
        }
    }
}
