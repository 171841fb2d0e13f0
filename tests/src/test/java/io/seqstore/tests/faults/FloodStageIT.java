package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.LOGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ServerProcesses;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks below the flood-stage watermark. */
class FloodStageIT {
    @Test
    void writesContinueWhileTheMinimumOfCopiesHasSpace() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String first = scenario.findPrimaryNode();
            String[] others = scenario.getDataNodesExcept(first);
            JsonClient client = scenario.cluster.getClient(others[1]);

            scenario.injectFault(new Fault.NearlyFullDisk(), first);
            scenario.waitUntilOutOfSync(first, others[1]);
            scenario.waitForWrites();
            assertThat(scenario.getRejectedBulkCount()).isZero();
            assertThat(getHealth(client)).isEqualTo("yellow");
            client.put("/created-at-flood-stage/_doc/1?refresh=true", Map.of()).requireSuccess();

            scenario.injectFault(new Fault.NearlyFullDisk(), others[0]);
            waitUntil("writes are refused", () -> writeDocument(client).status() == 429);
            assertThat(writeDocument(client).text()).contains(others[0], "flood-stage", "retained_history_bytes=");
            assertThat(getHealth(client)).isEqualTo("red");
            // Only this index, on the one node with free space, accepts its deletion.
            client.put("/deletable", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            client.put("/deletable/_doc/1?refresh=true", Map.of()).requireSuccess();
            JsonResponse deletion = client.post(
                    "/deletable,created-at-flood-stage/_delete_by_query",
                    Map.of("query", Map.of("match_all", Map.of())));
            assertThat(deletion.getJson().path("deleted").asInt()).isOne();
            assertThat(deletion.status()).isEqualTo(503);
            client.delete("/deletable").requireSuccess();
            String bulk = "{\"index\":{\"_id\":\"1\"}}\n{}\n";
            assertThat(client.post("/created-at-flood-stage/_bulk", bulk).status())
                    .isEqualTo(429);
            JsonClient bulkHelper =
                    client.withHeader("x-elastic-client-meta", "es=8.19.0,js=20.1.0,t=8.9.6,hc=20.1.0,h=bp");
            assertThat(bulkHelper
                            .post("/created-at-flood-stage/_bulk?timeout=5s", bulk)
                            .requireSuccess()
                            .findValuesAsText("status"))
                    .containsExactly("429");

            scenario.injectFault(new Fault.None(), first);
            scenario.waitUntilOutOfSync(others[0], others[1]);
            scenario.waitForWrites();

            scenario.killNodes(first);
            waitUntil(
                    "the error names the disk",
                    () -> writeDocument(client).text().contains("[" + others[0] + "] is at its flood-stage watermark"));

            scenario.injectFault(new Fault.None(), others[0]);
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    /** One node's watermark is above the size of the real disk. */
    @Test
    void oneFullDiskOfThreeLeavesTheShardsYellowAndWritable(@TempDir Path directory) throws Exception {
        try (ServerProcesses servers = new ServerProcesses(directory, 3)) {
            String controllers = IntStream.rangeClosed(1, 3)
                    .mapToObj(number -> "node-" + number + "@127.0.0.1:" + servers.getTransportPort(number))
                    .collect(Collectors.joining(","));
            for (int number = 1; number <= 3; number++) {
                servers.launchNode(
                        number,
                        Map.of(
                                "cluster.controllers",
                                controllers,
                                "disk.flood_stage.free_bytes",
                                number == 3 ? "1000pb" : "0b"));
            }
            JsonClient client = servers.getClient(1);
            retryUntilSuccess(
                    "three nodes have joined",
                    () -> client.get("/_cluster/health?wait_for_nodes=3").requireSuccess());
            client.put("/" + LOGS, Map.of("settings", Map.of("number_of_shards", 3)))
                    .requireSuccess();

            for (int count = 0; count < 20; count++) {
                client.post("/" + LOGS + "/_doc", "{}").requireSuccess();
            }
            waitUntil("the index is yellow", () -> getHealth(client).equals("yellow"));
        }
    }

    @Test
    void writeCreatesNoIndexWhileEveryDiskIsFull(@TempDir Path directory) throws Exception {
        try (ServerProcesses servers = new ServerProcesses(directory, 1)) {
            servers.launchNode(1, Map.of("disk.flood_stage.free_bytes", "1000pb"));
            JsonClient client = servers.getClient(1);
            retryUntilSuccess(
                    "the index is created",
                    () -> client.put("/" + LOGS, Map.of()).requireSuccess());
            waitUntil(
                    "the flood stage is published",
                    () -> client.post("/" + LOGS + "/_doc", "{}").status() == 429
                            && getHealth(client).equals("red"));

            JsonResponse response = client.post("/unused/_doc", "{}");

            assertThat(response.status()).isEqualTo(429);
            assertThat(response.text()).contains("flood-stage");
            assertThat(client.get("/unused").status()).isEqualTo(404);
            client.delete("/" + LOGS + "?accept_data_loss=true").requireSuccess();
        }
    }

    private static JsonResponse writeDocument(JsonClient client) {
        return client.put("/created-at-flood-stage/_doc/1?timeout=20s", Map.of());
    }

    private static String getHealth(JsonClient client) {
        return client.get("/_cluster/health/" + LOGS)
                .requireSuccess()
                .get("status")
                .asText();
    }
}
