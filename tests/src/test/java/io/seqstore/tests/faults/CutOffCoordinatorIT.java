package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node that reaches the controllers and every other node, except one that holds primaries. */
class CutOffCoordinatorIT {
    @Test
    void coordinatorServesTheShardsOfAPrimaryThatItCannotReach() throws Exception {
        try (FaultScenario scenario =
                FaultScenario.start(TestCluster.builder(4).withDedicatedControllers(), new WorkloadOptions())) {
            JsonClient admin = scenario.cluster.getClient();
            admin.put("/single", Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 0)))
                    .requireSuccess();
            admin.put("/single/_doc/counter", Map.of("count", 0)).requireSuccess();
            String primaryNode = scenario.cluster.findPrimaryNode("single", 0);
            String coordinatorNode = scenario.getDataNodesExcept(primaryNode)[0];
            JsonClient coordinator = scenario.cluster.getClient(coordinatorNode);
            coordinator.put("/single/_doc/first", Map.of("count", 0)).requireSuccess();

            // The primary executes the first attempt, and only its response is lost.
            scenario.blockOneWay(primaryNode, coordinatorNode);
            JsonNode written =
                    coordinator.put("/single/_doc/counter", Map.of("count", 1)).requireSuccess();
            assertThat(written.path("_version").asInt()).isEqualTo(2);

            scenario.blockOneWay(coordinatorNode, primaryNode);
            coordinator
                    .post("/single/_doc?refresh=true", Map.of("new_field", 1))
                    .requireSuccess();
            assertThat(coordinator
                            .get("/single/_doc/counter")
                            .requireSuccess()
                            .path("_version")
                            .asInt())
                    .isEqualTo(2);
            assertThat(coordinator
                            .get("/single/_search?q=new_field:1")
                            .requireSuccess()
                            .at("/hits/hits"))
                    .hasSize(1);
            for (String index : List.of(FaultScenario.LOGS, FaultScenario.REGISTERS)) {
                assertThat(coordinator
                                .get("/" + index + "/_count")
                                .requireSuccess()
                                .at("/_shards/failed")
                                .asInt())
                        .isZero();
            }
            assertThat(scenario.cluster.readLog(coordinatorNode)).contains("so requests go through node");

            scenario.waitForWrites();
            scenario.recoverCluster();
            assertThat(coordinator
                            .get("/single/_count")
                            .requireSuccess()
                            .path("count")
                            .asInt())
                    .isEqualTo(3);
            scenario.checkPromises();
        }
    }
}
