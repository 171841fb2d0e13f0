package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static io.seqstore.tests.faults.FaultScenario.REGISTERS;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Indices and copies that come and go while a node is absent. */
class MetadataChangeIT {
    private static final String ALIAS_SWITCH = """
            {"actions": [{"remove": {"index": "app-old", "alias": "app"}},
                         {"add": {"index": "app-new", "alias": "app"}}]}""";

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

    @Test
    void deletingOneIndexDuringADeleteByQueryGives503() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            scenario.stopWorkload();
            JsonClient client = scenario.cluster.getClient("node-1").withTimeout(Duration.ofMinutes(2));
            for (String path : List.of("/part-a/_doc", "/part-a/_doc", "/part-b/_doc", "/part-b/_doc")) {
                client.post(path, "{}").requireSuccess();
            }
            scenario.cluster.waitForGreen();
            client.post("/part-*/_refresh").requireSuccess();
            scenario.injectFault(new Fault.StallAtStage("delete_by_query.hits_deleted"), "node-1");
            var deletion = CompletableFuture.supplyAsync(
                    () -> client.post("/part-*/_delete_by_query?q=*&scroll_size=1"), Thread::startVirtualThread);
            waitUntil("the first page is deleted", () -> {
                client.post("/part-*/_refresh");
                return client.get("/part-*/_count").text().contains("\"count\":3");
            });

            client.delete("/part-b").requireSuccess();
            scenario.injectFault(new Fault.None(), "node-1");

            assertThat(deletion.join().status()).isEqualTo(503);
            assertThat(deletion.join().text()).contains("failed after deleted=");
        }
    }

    @Test
    void writeThroughAMovedAliasEndsWithItsTimeoutWithoutTheControllers() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(4).withDedicatedControllers().withSetting("http.max_in_flight_bytes", "10mb"),
                new WorkloadOptions())) {
            scenario.stopWorkload();
            JsonClient current = scenario.cluster.getClient("node-1");
            JsonClient stale = scenario.cluster.getClient("node-4");
            current.put("/_cluster/drain/node-4", null).requireSuccess();
            current.put("/app-old", "{\"aliases\":{\"app\":{}}}").requireSuccess();
            current.put("/app-new", null).requireSuccess();
            stale.put("/app/_doc/1", "{}").requireSuccess();
            for (String controller : List.of("controller-1", "controller-2", "controller-3")) {
                scenario.blockBothWays("node-4", controller);
            }
            current.post("/_aliases", ALIAS_SWITCH).requireSuccess();

            var response = stale.put("/app/_doc/2?timeout=300ms", "{}");

            // The request for the metadata has its own timeout of 5 s, and another error.
            assertThat(response.text()).containsPattern("write to .* timed out");
            assertThat(response.status()).isEqualTo(503);

            // Each of over 30 slices would wait 2 s.
            long startNanos = System.nanoTime();
            var bulkResponse = stale.withTimeout(Duration.ofMinutes(3))
                    .post("/app/_bulk?timeout=2s", "{\"index\":{}}\n{}\n".repeat(200_000));
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(55));
            assertThat(bulkResponse.text().contains("timed out, not applied")).isTrue();
        }
    }

    /** The data nodes that are cut off agree with each other, so they cannot tell that their metadata is stale. */
    @Test
    void resolvesNoPatternOrAliasFromStaleMetadata(@TempDir Path repository) throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(4).withDedicatedControllers().withSetting("path.repo", repository.toString()),
                new WorkloadOptions())) {
            JsonClient stale = scenario.cluster.getClient("node-1");
            JsonClient current = scenario.cluster.getClient("node-4");
            stale.put("/_cluster/drain/node-4", null).requireSuccess();
            scenario.waitUntilOutOfSync("node-4", "node-1");
            scenario.stopNode("node-4");
            waitUntil(
                    "node-4 is removed",
                    () -> stale.delete("/_cluster/nodes/node-4").isSuccessful());
            scenario.eraseDisk("node-4");
            stale.put("/app-old", "{\"aliases\": {\"app\": {}}}").requireSuccess();
            stale.put("/app/_doc/1?refresh=true", "{}").requireSuccess();
            stale.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", repository.toString())))
                    .requireSuccess();
            scenario.cluster.waitForGreen();

            for (String name : scenario.getDataNodesExcept("node-4")) {
                scenario.blockBothWays(name, "controller-1", "controller-2", "controller-3", "node-4");
            }
            scenario.cluster.startNodes("node-4");
            waitUntil(
                    "node-4 is the only data node",
                    () -> current.get("/_cat/nodes?h=name")
                            .text()
                            .lines()
                            .filter(name -> name.startsWith("node-"))
                            .map(String::strip)
                            .toList()
                            .equals(List.of("node-4")));
            current.put("/app-new", "{\"settings\": {\"number_of_replicas\": 0}}")
                    .requireSuccess();
            assertThat(current.post("/_aliases", ALIAS_SWITCH).status()).isEqualTo(503);
            current.post("/_aliases?accept_data_loss=true", ALIAS_SWITCH).requireSuccess();
            current.put("/app/_doc/1?refresh=true", "{}").requireSuccess();

            assertThat(Stream.of(
                                    "/app-*/_count",
                                    "/app/_search",
                                    "/app/_doc/1",
                                    "/app-*/_refresh",
                                    "/_cat/indices",
                                    "/app/_search?allow_partial_search_results=true",
                                    "/app-new/_search?allow_partial_search_results=true")
                            .gather(Gatherers.mapConcurrent(7, stale::get)))
                    .allMatch(response -> response.status() == 503);
            assertThat(Stream.of("/app-old/_count", "/app-old/_doc/1").map(stale::get))
                    .allMatch(response -> response.status() == 200);
            assertThat(stale.get("/app-*/_search?allow_partial_search_results=true")
                            .requireSuccess()
                            .at("/_shards/failures/0/reason/type")
                            .asText())
                    .isEqualTo("master_not_discovered_exception");
            assertThat(stale.get("/_cat/indices?local=true").text())
                    .contains("app-old")
                    .doesNotContain("app-new");
            assertThat(stale.put("/_snapshot/backups/stale", Map.of("indices", "app-*"))
                            .status())
                    .isEqualTo(503);

            scenario.recoverCluster();
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void refusesAWriteToAnAliasIfAPeerHasNewerMetadata() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            JsonClient stale = scenario.cluster.getClient("node-1");
            JsonClient current = scenario.cluster.getClient("node-2");
            current.put("/app-old", "{\"aliases\": {\"app\": {}}}").requireSuccess();
            current.put("/app-new", "{}").requireSuccess();
            stale.put("/app/_doc/1", "{}").requireSuccess();

            scenario.blockBothWays("node-1", "controller-1", "controller-2", "controller-3");
            current.post("/_aliases", ALIAS_SWITCH).requireSuccess();
            assertThat(stale.put("/app/_doc/2", "{}").status()).isEqualTo(503);

            scenario.recoverCluster();
            assertThat(stale.put("/app/_doc/2", "{}")
                            .requireSuccess()
                            .path("_index")
                            .asText())
                    .isEqualTo("app-new");
            scenario.checkPromises();
        }
    }

    @Test
    void deletesNoIndexThatCopiesWithoutAControllerStillServe() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            scenario.cluster
                    .getClient()
                    .put("/single", "{\"settings\": {\"number_of_replicas\": 0}}")
                    .requireSuccess();
            String holder = scenario.cluster.findPrimaryNode("single", 0);
            JsonClient minority = scenario.cluster.getClient(holder);
            JsonClient majority = scenario.cluster.getClient(scenario.getDataNodesExcept(holder)[0]);
            minority.put("/single/_doc/before", "{}").requireSuccess();
            scenario.isolateNode(holder);
            scenario.waitForWrites();

            JsonResponse refusal = majority.delete("/single");
            assertThat(refusal.status()).isEqualTo(503);
            assertThat(refusal.text()).contains(holder, "accept_data_loss");
            minority.put("/single/_doc/after", "{}").requireSuccess();
            scenario.recoverCluster();
            majority.get("/single/_doc/after").requireSuccess();

            scenario.killNodes(holder);
            scenario.waitForWrites();
            majority.delete("/single?accept_data_loss=true").requireSuccess();
            majority.put("/single/_doc/new", "{}").requireSuccess();
            scenario.recoverCluster();
            assertThat(minority.get("/single/_doc/after").status()).isEqualTo(404);
            scenario.checkPromises();
        }
    }

    @Test
    void acknowledgesAMappingOnlyAfterThePrimaryHasIt() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            String leader = scenario.findControllerLeader("node-1");
            JsonClient client = scenario.cluster.getClient(leader);
            String mapping = "{\"properties\": {\"code\": {\"type\": \"long\"}}}";
            client.put("/mapped", "{}").requireSuccess();
            scenario.cluster.waitForGreen();
            for (String controller : List.of("controller-1", "controller-2", "controller-3")) {
                scenario.blockOneWay(controller, scenario.getDataNodesExcept());
            }

            assertThat(client.put("/mapped/_mapping?timeout=1s", mapping).status())
                    .isEqualTo(503);
            assertThat(client.put("/mapped/_settings?timeout=1s", Map.of("index.min_in_sync_copies", 3))
                            .requireSuccess()
                            .path("acknowledged")
                            .asText())
                    .isEqualTo("false");

            scenario.recoverCluster();
            client.put("/mapped/_mapping", mapping).requireSuccess();
            client.put("/mapped/_doc/1?refresh=true", "{\"code\": \"10\"}").requireSuccess();
            assertThat(client.post("/mapped/_count", "{\"query\": {\"range\": {\"code\": {\"gt\": 5}}}}")
                            .requireSuccess()
                            .path("count")
                            .asLong())
                    .isOne();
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
