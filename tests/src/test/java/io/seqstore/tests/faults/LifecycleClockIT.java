package io.seqstore.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lifecycle policy deletes data for good, so one node's wrong clock must not make an index look old. */
class LifecycleClockIT {
    private static final long TWO_DAYS_MILLIS = Duration.ofDays(2).toMillis();

    @Test
    void keepsIndicesThatWereCreatedOrRolledOverWhileOneClockWasWrong() throws Exception {
        TestCluster.Builder builder = TestCluster.builder(3).withSetting("indices.lifecycle.poll_interval", "500ms");
        try (FaultScenario scenario = FaultScenario.start(builder, new WorkloadOptions())) {
            String leader = scenario.findControllerLeader("node-1");
            JsonClient client = scenario.cluster.getClient(leader);
            String deletePhase = "\"delete\":{\"min_age\":\"1d\",\"actions\":{\"delete\":{}}}";
            putPolicy(client, "logs", "\"hot\":{\"actions\":{\"rollover\":{\"max_docs\":1000}}}," + deletePhase);
            putPolicy(client, "one-day", deletePhase);
            putPolicy(client, "one-second", deletePhase.replace("1d", "1s"));
            putRetentionTemplate(client);

            for (long offsetMillis : List.of(-TWO_DAYS_MILLIS, TWO_DAYS_MILLIS)) {
                scenario.injectFault(new Fault.ClockJump(offsetMillis), leader);
                String index = "daily" + offsetMillis;
                createIndex(client, index, "one-day");
                client.post("/" + index + "/_doc?refresh=true", "{}").requireSuccess();
                client.post("/logs-clock-default/_doc?refresh=true", "{}").requireSuccess();
                client.post("/logs-clock-default/_rollover").requireSuccess();
                rollOverRetainedStream(client);
                scenario.runWorkload(1_500);
            }
            scenario.injectFault(new Fault.None(), leader);
            createIndex(client, "expiring", "one-second");
            Polling.waitUntil(
                    "the policies have run", () -> client.get("/expiring").status() == 404);

            assertThat(Stream.of("/daily*/_count", "/logs-clock-default/_count", "/retained/_count")
                            .map(client::get))
                    .allMatch(
                            response -> response.requireSuccess().path("count").asInt() == 2);
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void keepsIndexThatWasRestoredWhileTheLeadersClockWasBehind(@TempDir Path repository) throws Exception {
        TestCluster.Builder builder = TestCluster.builder(3)
                .withSetting("indices.lifecycle.poll_interval", "500ms")
                .withSetting("path.repo", repository.toString());
        try (FaultScenario scenario = FaultScenario.start(builder, new WorkloadOptions())) {
            String leader = scenario.findControllerLeader("node-1");
            JsonClient client = scenario.cluster.getClient(leader);
            putPolicy(client, "one-day", "\"delete\":{\"min_age\":\"1d\",\"actions\":{\"delete\":{}}}");
            putPolicy(client, "one-second", "\"delete\":{\"min_age\":\"1s\",\"actions\":{\"delete\":{}}}");
            createIndex(client, "old", "one-day");
            client.put("/old/_settings", Map.of("index.lifecycle.start_date", 1))
                    .requireSuccess();
            client.put("/_snapshot/backup", Map.of("type", "fs", "settings", Map.of("location", repository.toString())))
                    .requireSuccess();
            client.put("/_snapshot/backup/first?wait_for_completion=true", Map.of("indices", "old"))
                    .requireSuccess();

            scenario.injectFault(new Fault.ClockJump(-TWO_DAYS_MILLIS), leader);
            client.post(
                            "/_snapshot/backup/first/_restore?wait_for_completion=true",
                            Map.of("rename_pattern", "old", "rename_replacement", "restored"))
                    .requireSuccess();
            scenario.injectFault(new Fault.None(), leader);
            createIndex(client, "expiring", "one-second");
            Polling.waitUntil(
                    "the policies have run", () -> client.get("/expiring").status() == 404);

            assertThat(client.get("/restored").status()).isEqualTo(200);
        }
    }

    @Test
    void deletesNoIndexByTheClocksOfHalfOfTheNodes() throws Exception {
        TestCluster.Builder builder = TestCluster.builder(4).withSetting("indices.lifecycle.poll_interval", "500ms");
        try (FaultScenario scenario = FaultScenario.start(builder, new WorkloadOptions())) {
            JsonClient client = scenario.cluster.getClient("node-1");
            putPolicy(client, "one-day", "\"delete\":{\"min_age\":\"1d\",\"actions\":{\"delete\":{}}}");
            createIndex(client, "recent", "one-day");
            putRetentionTemplate(client);
            rollOverRetainedStream(client);
            scenario.cluster.waitForGreen();
            scenario.killNodes("node-3", "node-4");

            scenario.injectFault(new Fault.ClockJump(TWO_DAYS_MILLIS), "node-1", "node-2");
            Polling.sleepMillis(8_000);
            scenario.injectFault(new Fault.None(), "node-1", "node-2");
            scenario.recoverCluster();

            assertThat(client.get("/recent").status()).isEqualTo(200);
            assertThat(client.get("/_data_stream/retained").requireSuccess().at("/data_streams/0/indices"))
                    .hasSize(2);
        }
    }

    private static void putRetentionTemplate(JsonClient client) {
        client.put("/_index_template/retained", """
                {"index_patterns": ["retained"], "data_stream": {}, "template": {"lifecycle": {"data_retention": "1d"}}}""").requireSuccess();
    }

    private static void rollOverRetainedStream(JsonClient client) {
        client.post("/retained/_doc?refresh=true", "{}").requireSuccess();
        client.post("/retained/_rollover").requireSuccess();
    }

    private static void putPolicy(JsonClient client, String name, String phases) {
        client.put("/_ilm/policy/" + name, "{\"policy\":{\"phases\":{" + phases + "}}}")
                .requireSuccess();
    }

    private static void createIndex(JsonClient client, String index, String policy) {
        client.put("/" + index, Map.of("settings", Map.of("index.lifecycle.name", policy)))
                .requireSuccess();
    }
}
