package io.seqstore.tests.allocation;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An operator drains a node, removes it, and recovers a shard from a stale copy. Nodes 1 to 3 are the controllers. */
class MaintenanceIT {
    private TestCluster cluster;
    private JsonClient client;

    @Test
    void operatorProceduresKeepTheData() throws Exception {
        try (TestCluster started = TestCluster.builder(5)
                .withRackCount(5)
                .withSetting("cluster.rebalance.delay", "-1")
                .start()) {
            cluster = started;
            client = cluster.getClient("node-1");
            client.put("/logs", "{\"settings\":{\"number_of_shards\":5}}").requireSuccess();
            cluster.waitForGreen();
            IntStream.range(0, 50)
                    .forEach(id -> client.put("/logs/_doc/" + id, "{}").requireSuccess());
            assertThat(getJson("/_cluster/safe_to_stop?nodes=node-2")
                            .path("safe")
                            .asBoolean())
                    .isTrue();
            assertThat(getJson("/_cluster/safe_to_stop?nodes=node-2,node-3")
                            .path("reasons")
                            .toString())
                    .contains("1 of 3 controllers");
            promoteStaleCopy();
            drainAndRemoveNode("node-3");
            assertThat(getJson("/_cluster/controllers").findValuesAsText("name"))
                    .containsExactly("node-1", "node-2");
            assertThat(getJson("/logs/_count").path("count").asInt()).isEqualTo(50);
            assertThat(client.post("/logs/_verify")
                            .requireSuccess()
                            .path("consistent")
                            .asBoolean())
                    .isTrue();
        }
    }

    private void promoteStaleCopy() throws Exception {
        client.put("/stale", "{\"settings\":{\"number_of_replicas\":1}}").requireSuccess();
        for (String target : List.of("node-4", "node-5")) {
            cluster.waitForGreen();
            List<String> holders = explainShard().findValuesAsText("node");
            if (!holders.contains(target)) {
                rerouteShard("move", Map.of("from_node", Collections.min(holders), "to_node", target))
                        .requireSuccess();
                waitUntil(
                        "the relocation ends",
                        () -> explainShard().path("copies").size() == 2);
            }
        }
        client.put("/stale/_doc/kept", "{}").requireSuccess();
        cluster.killNodes("node-4");
        retryUntilSuccess(
                "node-5 writes alone",
                () -> client.put("/stale/_doc/lost", "{}").requireSuccess());
        cluster.killNodes("node-5");
        cluster.startNodes("node-4");
        getJson("/_cluster/health?wait_for_nodes=4");
        assertThat(explainShard().path("explanation").asText()).contains("[node-5]");
        assertThat(explainShard().path("copies"))
                .filteredOn(copy -> copy.path("may_lack_acknowledged_writes").asBoolean())
                .extracting(copy -> copy.path("node").asText())
                .containsExactly("node-4");

        assertThat(rerouteShard("allocate_stale_primary", Map.of("node", "node-4"))
                        .text())
                .contains("accept_data_loss");
        rerouteShard("allocate_stale_primary", Map.of("node", "node-4", "accept_data_loss", true))
                .requireSuccess();
        cluster.startNodes("node-5");
        cluster.waitForGreen();
        getJson("/stale/_doc/kept?preference=_only_nodes:node-5");
        assertThat(client.get("/stale/_doc/lost?preference=_only_nodes:node-5").status())
                .isEqualTo(404);
    }

    private void drainAndRemoveNode(String name) throws Exception {
        client.put("/_cluster/drain/" + name, null).requireSuccess();
        waitUntil(
                name + " is empty",
                () -> getJson("/_cluster/drain/" + name)
                                .required("remaining_copies")
                                .asInt()
                        == 0);
        assertThat(client.delete("/_cluster/nodes/" + name).text()).contains("voting controller");
        client.delete("/_cluster/controllers/" + name).requireSuccess();
        assertThat(client.delete("/_cluster/nodes/" + name).text()).contains("is running");
        cluster.stopNodes(name);
        retryUntilSuccess(
                name + " is removed",
                () -> client.delete("/_cluster/nodes/" + name).requireSuccess());
        getJson("/_cluster/health?wait_for_status=green");
    }

    private JsonNode explainShard() {
        return retryUntilSuccess(
                "the shard is explained",
                () -> client.post("/_cluster/allocation/explain", Map.of("index", "stale", "shard", 0))
                        .requireSuccess());
    }

    private JsonResponse rerouteShard(String command, Map<String, Object> arguments) {
        Map<String, Object> fields = new HashMap<>(arguments);
        fields.putAll(Map.of("index", "stale", "shard", 0));
        return client.post("/_cluster/reroute", Map.of("commands", List.of(Map.of(command, fields))));
    }

    private JsonNode getJson(String path) {
        return retryUntilSuccess(path + " succeeds", () -> client.get(path).requireSuccess());
    }
}
