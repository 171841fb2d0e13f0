package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import org.junit.jupiter.api.Test;

/** Messages that are silently lost while their connection stays open. Resends arrive after later operations. */
class MessageLossIT {
    @Test
    void repairsGapsWithSixtyFourWritersOnOneShard() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.shardCount = 1;
        options.bulkWriterCount = 64;
        options.maxBulkSize = 20;
        options.bulkDelayMillis = 100;
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(3), options)) {
            for (int round = 0; round < 10 * ROUND_COUNT; round++) {
                scenario.triggerFault(new Fault.BatchLoss(1), scenario.cluster.findPrimaryNode(LOGS, 0));
                scenario.waitForWrites();
            }
            scenario.checkPromises();
        }
    }

    /** A lost request or response also makes the coordinator retry, before or after the original takes effect. */
    @Test
    void lateOperationsAndRetriesNeverReviveOrRepeatAWrite() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String[] nodes = scenario.getDataNodesExcept();
            scenario.injectFault(new Fault.MessageLoss(0.01, Integer.MAX_VALUE), nodes);
            for (int round = 0; round < 5 * ROUND_COUNT; round++) {
                scenario.runWorkload(1_500);
                scenario.requestCompaction(nodes[0]);
            }
            scenario.injectFault(new Fault.None(), nodes);
            assertThat(nodes).allMatch(node -> scenario.countTriggeredFaults(node) == 1);
            scenario.checkPromises();
        }
    }

    @Test
    void resendsTheLastOperationBeforeIdleness() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            scenario.checkPromises();
            scenario.cluster
                    .getClient()
                    .put("/idle", "{\"settings\":{\"number_of_shards\":1}}")
                    .requireSuccess();
            scenario.cluster.waitForGreen();
            String primary = scenario.cluster.findPrimaryNode("idle", 0);
            JsonClient client = scenario.cluster.getClient(primary);

            scenario.injectFault(new Fault.BatchLoss(1), primary);
            long seqNo = client.put("/idle/_doc/last", "{}")
                    .requireSuccess()
                    .path("_seq_no")
                    .asLong();

            assertThat(scenario.countTriggeredFaults(primary)).isOne();
            for (String node : scenario.cluster.getDataNodeNames()) {
                waitUntil(
                        node + " has the operation below its global checkpoint",
                        () -> client.get("/idle/_operations?shard=0&from_seq_no=0&preference=_only_nodes:" + node)
                                        .requireSuccess()
                                        .at("/operations/0/_seq_no")
                                        .asLong(-1)
                                == seqNo);
            }
        }
    }
}
