package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static io.seqstore.tests.faults.FaultScenario.REGISTERS;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which returning copies replay operations, and which take a file copy (P5). */
class RetentionIT {
    private static final String RECOVERY_COLUMNS = "index,shard,target_node,mode,translog_ops_recovered";

    @Test
    void everyCopyOfARestartedRackReturnsToItsNodeByReplay() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.shardCount = 16;
        options.clientGroupCount = 6;
        options.bulkWriterCount = 6;
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(6).withRackCount(3), options)) {
            String leader = scenario.findControllerLeader("node-1");
            String rack = scenario.cluster
                    .getNode(leader.equals("node-1") ? "node-2" : "node-1")
                    .rack();
            String[] rackNodes = scenario.cluster.getNodes().stream()
                    .filter(node -> node.rack().equals(rack))
                    .map(LocalNode::name)
                    .toArray(String[]::new);
            List<JsonNode> expectedCopies = scenario.getTableRows(leader, "shards", "index,shard,node");

            scenario.cutPower(rackNodes);
            scenario.waitForWrites();
            scenario.runWorkload(4_000L * ROUND_COUNT);
            scenario.requestCompaction(leader);
            scenario.recoverCluster();

            assertThat(scenario.getTableRows(leader, "shards", "index,shard,node"))
                    .containsExactlyInAnyOrderElementsOf(expectedCopies);
            scenario.checkPromises();
        }
    }

    @Test
    void retainsHistoryForAnAbsentCopyAcrossRestartsOfTheOthers() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.runWorkload(2_000);
            long countBeforeStop = countLogDocuments(scenario);
            scenario.compactHistoryPast(0, "node-1");
            scenario.stopNode("node-3");
            scenario.waitForWrites();
            scenario.requestCompaction("node-1");
            scenario.cutPower("node-1", "node-2");
            scenario.launchNodes("node-1", "node-2");
            scenario.waitForWrites();
            for (int index = 0; index < 3; index++) {
                scenario.runWorkload(500);
                scenario.requestCompaction("node-1");
            }
            scenario.recoverCluster();
            scenario.checkPromises();

            long replayedCount = scenario.getTableRows("node-1", "recovery", RECOVERY_COLUMNS).stream()
                    .filter(row -> isRecoveryOf(row, LOGS, "node-3"))
                    .mapToLong(row -> row.path("translog_ops_recovered").asLong())
                    .sum();
            assertThat(replayedCount).isBetween(1L, countLogDocuments(scenario) - countBeforeStop);
        }
    }

    @Test
    void releasesHistoryAfterTheRetentionPeriodAndCopiesFiles() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.retentionPeriod = "2s";
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(3), options)) {
            String absentNode = scenario.findPrimaryNode();
            scenario.killNodes(absentNode);
            scenario.waitForWrites();
            String primary = scenario.findPrimaryNode();

            scenario.compactHistoryPast(scenario.getMaxRegisterSeqNo(primary), primary);
            scenario.recoverCluster();

            assertThat(scenario.getTableRows(primary, "recovery", RECOVERY_COLUMNS))
                    .anyMatch(row -> isRecoveryOf(row, REGISTERS, absentNode)
                            && row.path("mode").asText().equals("files"));
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    private static boolean isRecoveryOf(JsonNode row, String index, String node) {
        return row.path("index").asText().equals(index)
                && row.path("target_node").asText().equals(node);
    }

    private static long countLogDocuments(FaultScenario scenario) {
        return scenario.cluster
                .getClient()
                .get("/" + LOGS + "/_count")
                .requireSuccess()
                .path("count")
                .asLong();
    }
}
