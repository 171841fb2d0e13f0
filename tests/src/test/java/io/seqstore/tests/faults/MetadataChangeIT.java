package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static io.seqstore.tests.faults.FaultScenario.REGISTERS;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Indices and copies that come and go while a node is absent. */
class MetadataChangeIT {
    @Test
    void isolatedNodeDeniesNoNewIndexAndRevivesNoDeletedIndex() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            JsonClient majority = scenario.cluster.getClient("node-1");
            JsonClient minority = scenario.cluster.getClient("node-3");
            majority.put("/deleted/_doc/old", "{}").requireSuccess();
            majority.put("/recreated/_doc/old", "{}").requireSuccess();
            scenario.isolateNode("node-3");
            scenario.waitForWrites();
            majority.delete("/deleted,recreated").requireSuccess();
            majority.put("/recreated/_doc/new", "{}").requireSuccess();
            majority.put("/created/_doc/new", "{}").requireSuccess();
            scenario.runWorkload(1_100);

            assertThat(Stream.of(
                                    "/created/_doc/new",
                                    "/created/_count",
                                    "/creat*/_count",
                                    "/deleted/_doc/old",
                                    "/recreated/_doc/old")
                            .gather(Gatherers.mapConcurrent(5, minority::get)))
                    .allMatch(response -> response.status() == 503);

            scenario.killNodes("node-3");
            scenario.recoverCluster();
            waitUntil(
                    "node-3 serves the new document",
                    () -> minority.get("/recreated/_doc/new?preference=_only_nodes:node-3")
                            .isSuccessful());
            assertThat(minority.get("/deleted").status()).isEqualTo(404);
            assertThat(minority.get("/recreated/_doc/old?preference=_only_nodes:node-3")
                            .status())
                    .isEqualTo(404);

            scenario.checkPromises();
        }
    }

    /** A removed copy must release its history, also when a new copy is later assigned to the same node. */
    @Test
    void movesCopiesUnderLoadAndReleasesTheirHistory() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(4), new WorkloadOptions())) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (int replicaCount : List.of(3, 1, 2)) {
                    scenario.logStep("set number_of_replicas=" + replicaCount);
                    scenario.cluster
                            .getClient()
                            .put(
                                    "/" + LOGS + "," + REGISTERS + "/_settings",
                                    Map.of("index.number_of_replicas", replicaCount))
                            .requireSuccess();
                    scenario.killNodes(scenario.findPrimaryNode());
                    scenario.recoverCluster();
                }
                String drainedNode = scenario.findPrimaryNode();
                scenario.logStep("drain " + drainedNode);
                scenario.cluster
                        .getClient()
                        .put("/_cluster/drain/" + drainedNode, null)
                        .requireSuccess();
                scenario.waitUntilOutOfSync(drainedNode, drainedNode);
                scenario.cluster
                        .getClient()
                        .delete("/_cluster/drain/" + drainedNode)
                        .requireSuccess();
                String primary = scenario.findPrimaryNode();
                scenario.compactHistoryPast(scenario.getMaxRegisterSeqNo(primary), primary);
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }
}
