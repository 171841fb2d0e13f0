package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The indexing threads of a node are blocked, so a search that used its copy would wait or fail. */
class SearchReadyIT {
    private static final Fault BLOCKED_INDEXING = new Fault.StallAtStage("index.before_extension");
    private static final int DOCUMENT_COUNT = 5_000;

    @Test
    void searchesUseTheOldCopyUntilTheNewOneHasItsIndex() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(3), new WorkloadOptions())) {
            scenario.stopWorkload();
            JsonClient admin = scenario.cluster.getClient();
            admin.delete("/" + FaultScenario.LOGS + "," + FaultScenario.REGISTERS)
                    .requireSuccess();
            admin.put("/moved", Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 0)))
                    .requireSuccess();
            admin.post("/moved/_bulk?refresh=true", "{\"index\":{}}\n{\"message\":\"text\"}\n".repeat(DOCUMENT_COUNT))
                    .requireSuccess();
            String source = scenario.cluster.findPrimaryNode("moved", 0);
            String[] otherNodes = scenario.getDataNodesExcept(source);
            JsonClient client = scenario.cluster.getClient(otherNodes[0]);

            scenario.injectFault(BLOCKED_INDEXING, otherNodes);
            client.put("/_cluster/drain/" + source, null).requireSuccess();
            waitUntil(
                    "the new copy is in sync", () -> explainShard(client).contains("its search index is catching up"));
            assertAllDocumentsAreFound(scenario, DOCUMENT_COUNT);
            assertThat(countRemainingCopies(client, source)).isOne();
            assertThat(client.get("/_cluster/safe_to_stop?nodes=" + source).text())
                    .contains("would have no search-ready copy");

            scenario.injectFault(new Fault.None(), otherNodes);
            waitUntil("the drain is complete", () -> {
                assertAllDocumentsAreFound(scenario, DOCUMENT_COUNT);
                return countRemainingCopies(client, source) == 0;
            });

            // The former source gets a replica that is behind, and is then the only candidate.
            scenario.injectFault(BLOCKED_INDEXING, source);
            String primary = scenario.cluster.findPrimaryNode("moved", 0);
            JsonClient sourceClient = scenario.cluster.getClient(source);
            sourceClient.delete("/_cluster/drain/" + source).requireSuccess();
            sourceClient
                    .post(
                            "/_cluster/reroute",
                            Map.of(
                                    "commands",
                                    List.of(Map.of(
                                            "move",
                                            Map.of(
                                                    "index",
                                                    "moved",
                                                    "shard",
                                                    0,
                                                    "from_node",
                                                    primary,
                                                    "to_node",
                                                    source)))))
                    .requireSuccess();
            waitUntil(
                    "the new copy is in sync",
                    () -> explainShard(sourceClient).contains("its search index is catching up"));
            sourceClient
                    .post(
                            "/_cluster/reroute",
                            Map.of(
                                    "commands",
                                    List.of(Map.of(
                                            "move_primary", Map.of("index", "moved", "shard", 0, "to_node", source)))))
                    .requireSuccess();
            waitUntil(
                    "the new copy is the primary",
                    () -> scenario.cluster.findPrimaryNode("moved", 0).equals(source));
            assertAllDocumentsAreFound(scenario, DOCUMENT_COUNT);

            scenario.killNodes(primary);
            sourceClient.post("/moved/_doc", Map.of("message", "text")).requireSuccess();
            scenario.injectFault(new Fault.None(), source);
            sourceClient.post("/moved/_refresh").requireSuccess();
            assertAllDocumentsAreFound(scenario, DOCUMENT_COUNT + 1);
        }
    }

    /** A search that tries a blocked copy first always takes 3 s, and on a busy machine any search may. */
    private static void assertAllDocumentsAreFound(FaultScenario scenario, int expectedCount) {
        for (String name : scenario.getDataNodesExcept()) {
            if (scenario.cluster.isRunning(name)) {
                waitUntil("a search waits for no index", () -> {
                    JsonNode response = scenario.cluster
                            .getClient(name)
                            .get("/moved/_search?q=message:text&size=1")
                            .getJson();
                    assertThat(response.at("/hits/total/value").asInt())
                            .as(response.toString())
                            .isEqualTo(expectedCount);
                    return response.required("took").asLong() < 3_000;
                });
            }
        }
    }

    private static int countRemainingCopies(JsonClient client, String nodeName) {
        return client.get("/_cluster/drain/" + nodeName)
                .requireSuccess()
                .required("remaining_copies")
                .asInt();
    }

    private static String explainShard(JsonClient client) {
        return client.post("/_cluster/allocation/explain", Map.of("index", "moved", "shard", 0))
                .requireSuccess()
                .toString();
    }
}
