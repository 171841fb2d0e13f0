package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rack restart of docs/scaling.md with 6 nodes: the rack holds a third of all copies and the controller leader. */
class RackRestartIT {
    @Test
    void copiesReturnToTheirNodesByReplay() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.shardCount = 6;
        options.keyCount = 60;
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(6).withRackCount(3), options)) {
            TestCluster cluster = scenario.cluster;
            cluster.waitForGreen();
            String rack =
                    cluster.getNode(scenario.findControllerLeader("node-1")).rack();
            List<String> rackNodes = cluster.getDataNodeNames().stream()
                    .filter(name -> cluster.getNode(name).rack().equals(rack))
                    .toList();
            String observer = scenario.getDataNodesExcept(rackNodes.toArray(String[]::new))[0];
            List<JsonNode> placement = scenario.getTableRows(observer, "shards", "index,shard,node");

            scenario.cutPower(rackNodes.toArray(String[]::new));
            scenario.waitForWrites();
            // Longer than the wait after which a shard that refuses writes is rebuilt elsewhere.
            scenario.runWorkload(6_000);
            scenario.recoverCluster();

            assertThat(scenario.getTableRows(observer, "shards", "index,shard,node"))
                    .containsExactlyInAnyOrderElementsOf(placement);
            assertThat(scenario.getTableRows(
                            observer, "recovery", "target_node,mode,bytes_recovered,translog_ops_recovered"))
                    .filteredOn(
                            row -> rackNodes.contains(row.path("target_node").asText()))
                    .hasSize(2 * options.shardCount)
                    .allMatch(row -> row.path("mode").asText().equals("operations")
                            && row.required("bytes_recovered").asLong() == 0)
                    .anyMatch(row -> row.path("translog_ops_recovered").asLong() > 0);
            scenario.checkPromises();
        }
    }
}
