package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write whose index is archived while its coordinator is cut off takes effect once, without a primary to retry on. */
class ArchiveSwitchIT {
    private static final int LINE_COUNT = 5;

    @TempDir
    Path repository;

    @Test
    void pendingWritesAreStoredOnce() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(3)
                        .withSetting("path.repo", repository.toString())
                        .withSetting("indices.lifecycle.poll_interval", "300ms"),
                new WorkloadOptions())) {
            JsonClient client = scenario.cluster.getClient();
            client.put("/_snapshot/cold", Map.of("type", "fs", "settings", Map.of("location", "cold")))
                    .requireSuccess();
            client.put("/_ilm/policy/cold", """
                    {"policy":{"phases":{"hot":{"actions":{"rollover":{"max_age":"1d"}}},
                      "cold":{"actions":{"searchable_snapshot":{"snapshot_repository":"cold"}}}}}}""").requireSuccess();
            client.put("/_index_template/switched", """
                    {"index_patterns":["switched"],"data_stream":{},
                     "template":{"settings":{"number_of_shards":1,"number_of_replicas":0,"lifecycle.name":"cold"}}}""").requireSuccess();
            client.put("/_data_stream/switched", null).requireSuccess();
            scenario.cluster.waitForGreen();
            String index = client.get("/switched").requireSuccess().fieldNames().next();
            String primary = scenario.cluster.findPrimaryNode(index, 0);
            String coordinator = scenario.getDataNodesExcept(primary)[0];
            JsonClient coordinatorClient = scenario.cluster.getClient(coordinator);
            JsonClient primaryClient = scenario.cluster.getClient(primary);
            startBulk(coordinatorClient, "connecting").join();

            for (String name : scenario.getDataNodesExcept(coordinator)) {
                scenario.blockOneWay(name, coordinator);
            }
            CompletableFuture<JsonNode> executed = startBulk(coordinatorClient, "executed");
            Polling.waitUntil("the primary has the bulk", () -> countLines(primaryClient, index, "executed") > 0);
            scenario.isolateNode(coordinator);
            CompletableFuture<JsonNode> undelivered = startBulk(coordinatorClient, "undelivered");
            Polling.retryUntilSuccess(
                    "the stream rolls over",
                    () -> primaryClient.post("/switched/_rollover").requireSuccess());
            Polling.waitUntil(
                    index + " is archived",
                    Duration.ofMinutes(2),
                    () -> primaryClient.get("/" + index + "/_settings").text().contains("snapshot_name"));
            // The held answer of the primary must not arrive.
            scenario.resetConnections(coordinator);
            scenario.recoverCluster();

            assertThat(executed.join().findValuesAsText("_index")).containsOnly(index);
            assertThat(undelivered.join().findValuesAsText("_index")).doesNotContain(index);
            for (String message : new String[] {"executed", "undelivered"}) {
                assertThat(countLines(primaryClient, "switched", message))
                        .as(message)
                        .isEqualTo(LINE_COUNT);
            }
            String id = executed.join().findValuesAsText("_id").getLast();
            assertThat(primaryClient
                            .get("/" + index + "/_doc/" + id)
                            .requireSuccess()
                            .path("_seq_no"))
                    .isEqualTo(executed.join().findValues("_seq_no").getLast());
            scenario.checkPromises();
        }
    }

    private static CompletableFuture<JsonNode> startBulk(JsonClient client, String message) {
        String line = "{\"create\":{}}\n{\"@timestamp\":1,\"message\":\"" + message + "\"}\n";
        return CompletableFuture.supplyAsync(
                () -> client.withTimeout(Duration.ofMinutes(4))
                        .post("/switched/_bulk?timeout=3m", line.repeat(LINE_COUNT))
                        .requireSuccess(),
                Thread::startVirtualThread);
    }

    private static int countLines(JsonClient client, String name, String message) {
        return Polling.retryUntilSuccess(name + " is searched", () -> {
            client.post("/" + name + "/_refresh").requireSuccess();
            return client.get("/" + name + "/_count?q=message:" + message)
                    .requireSuccess()
                    .path("count")
                    .asInt();
        });
    }
}
