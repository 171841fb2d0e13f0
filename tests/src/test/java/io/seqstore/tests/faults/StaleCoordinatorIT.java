package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes through nodes that have lost the controllers, and so have old metadata. */
class StaleCoordinatorIT {
    private static final String ALIAS_MOVE = """
            {"actions": [{"remove": {"index": "app-old", "alias": "app"}},
                         {"add": {"index": "app-new", "alias": "app"}}]}""";
    private static final String NO_REPLICAS = "{\"settings\": {\"number_of_replicas\": 0}}";

    @Test
    void movesNoAliasAwayFromAnIndexThatStillAcceptsWritesThroughIt() throws Exception {
        try (FaultScenario scenario =
                FaultScenario.start(TestCluster.builder(4).withDedicatedControllers(), new WorkloadOptions())) {
            scenario.cluster.getClient().put("/app-old", NO_REPLICAS).requireSuccess();
            scenario.cluster.getClient().put("/app-old/_alias/app", null).requireSuccess();
            scenario.cluster
                    .getClient()
                    .put("/app-old/_alias/rolling", "{\"is_write_index\": true}")
                    .requireSuccess();
            String holder = scenario.cluster.findPrimaryNode("app-old", 0);
            String[] others = scenario.getDataNodesExcept(holder);
            JsonClient minority = scenario.cluster.getClient(holder);
            JsonClient majority = scenario.cluster.getClient(others[1]);
            // Two nodes that are cut off together agree with each other on the old metadata.
            for (String name : List.of(holder, others[0])) {
                scenario.blockBothWays(name, "controller-1", "controller-2", "controller-3", others[1], others[2]);
            }
            waitUntil(
                    "both nodes are absent",
                    () -> majority.get("/_cluster/health")
                                    .getJson()
                                    .path("number_of_data_nodes")
                                    .asInt()
                            == 2);
            majority.put("/app-new", NO_REPLICAS).requireSuccess();

            JsonResponse move = majority.post("/_aliases", ALIAS_MOVE);

            assertThat(List.of(
                            minority.put("/app/_create/1", "{}").status(),
                            majority.put("/app/_create/1?timeout=1s", "{}").status()))
                    .containsExactly(201, 503);
            assertThat(move.status()).isEqualTo(503);
            assertThat(move.text()).contains("accept_data_loss");
            assertThat(majority.post("/rolling/_rollover/rolling-2", NO_REPLICAS)
                            .requireSuccess()
                            .path("rolled_over")
                            .asBoolean())
                    .isTrue();
            assertThat(majority.delete("/app-old/_alias/rolling").status()).isEqualTo(503);
            majority.delete("/app-old/_alias/rolling?accept_data_loss=true").requireSuccess();
            JsonNode pointInTimeId = majority.post("/app-new/_pit?keep_alive=1m")
                    .requireSuccess()
                    .required("id");
            assertThat(Stream.<Supplier<JsonResponse>>of(
                                    () -> minority.get("/app-old/_alias"),
                                    () -> minority.get("/app-old/_settings"),
                                    () -> minority.post("/_search", Map.of("pit", Map.of("id", pointInTimeId))))
                            .gather(Gatherers.mapConcurrent(
                                    3, request -> request.get().status())))
                    .containsExactly(503, 503, 503);

            scenario.recoverCluster();
            majority.get("/app/_doc/1").requireSuccess();
            majority.post("/_aliases", ALIAS_MOVE).requireSuccess();
            assertThat(minority.put("/app/_create/1", "{}")
                            .requireSuccess()
                            .path("_index")
                            .asText())
                    .isEqualTo("app-new");
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void acknowledgesNoLineOfADataStreamInAFormerWriteIndex() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            JsonClient client = scenario.cluster.getClient();
            client.put(
                            "/_index_template/audit",
                            "{\"index_patterns\": [\"audit\"], \"data_stream\": {}, \"template\": " + NO_REPLICAS + "}")
                    .requireSuccess();
            String indexName = client.post("/audit/_doc", "{}")
                    .requireSuccess()
                    .path("_index")
                    .asText();
            String holder = scenario.cluster.findPrimaryNode(indexName, 0);
            String staleNode = scenario.getDataNodesExcept(holder)[0];
            JsonClient current = scenario.cluster.getClient(holder);
            JsonClient stale = scenario.cluster.getClient(staleNode);
            stale.post("/audit/_doc", "{}").requireSuccess();
            scenario.blockBothWays(staleNode, "controller-1", "controller-2", "controller-3");
            stale.post("/audit/_doc", "{}").requireSuccess();

            current.post("/audit/_rollover?timeout=60s").requireSuccess();
            assertThat(stale.post("/audit/_doc?timeout=1s", "{}").status()).isEqualTo(503);
            current.post(
                            "/_data_stream/_modify",
                            Map.of(
                                    "actions",
                                    List.of(Map.of(
                                            "remove_backing_index",
                                            Map.of("data_stream", "audit", "index", indexName)))))
                    .requireSuccess();
            assertThat(stale.post("/audit/_doc?timeout=1s", "{}").status()).isEqualTo(503);

            scenario.recoverCluster();
            assertThat(stale.post("/audit/_doc", "{}")
                            .requireSuccess()
                            .path("_index")
                            .asText())
                    .isNotEqualTo(indexName);
            current.post("/" + indexName + "/_refresh").requireSuccess();
            assertThat(current.get("/" + indexName + "/_count")
                            .requireSuccess()
                            .path("count")
                            .asInt())
                    .isEqualTo(3);
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void reportsTheCopiesThatStoredAWrite() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.cluster
                    .getClient()
                    .put("/counted?wait_for_active_shards=all", "{}")
                    .requireSuccess();
            String primary = scenario.cluster.findPrimaryNode("counted", 0);
            JsonClient current = scenario.cluster.getClient(primary);
            // Without a copy, the coordinator takes no part in the shard's in-sync set.
            current.put("/counted/_settings", Map.of("number_of_replicas", 1)).requireSuccess();
            waitUntil(
                    "two copies remain",
                    () -> current.get("/_cat/shards/counted?h=node")
                                    .text()
                                    .lines()
                                    .count()
                            == 2);
            scenario.cluster.waitForGreen();
            String holders = current.get("/_cat/shards/counted?h=node").text();
            Map<Boolean, String> nodesByHasCopy = Stream.of(scenario.getDataNodesExcept(primary))
                    .collect(Collectors.toMap(holders::contains, name -> name));
            JsonClient stale = scenario.cluster.getClient(nodesByHasCopy.get(false));
            assertThat(stale.put("/counted/_doc/1", "{}")
                            .requireSuccess()
                            .at("/_shards/successful")
                            .asInt())
                    .isEqualTo(2);

            scenario.blockBothWays(nodesByHasCopy.get(false), "controller-1", "controller-2", "controller-3");
            scenario.killNodes(nodesByHasCopy.get(true));

            JsonNode shards =
                    stale.put("/counted/_doc/2", "{}").requireSuccess().path("_shards");
            assertThat(shards.path("successful").asInt()).isOne();
            assertThat(shards.path("total").asInt()).isEqualTo(2);
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }
}
