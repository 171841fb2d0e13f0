package io.seqstore.tests.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.NodeFaults;
import io.seqstore.tests.monitoring.AlertRules;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotPolicyIT {
    private static final String POLICY = """
            {"schedule":"%s","name":"<logs-{now/d}>","repository":"backups","config":{"indices":["%s"]},"retention":{"max_count":2}}""";

    @Test
    void takesAndExpiresSnapshotsThroughTheLossOfItsNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("path.repo", directory.toString())
                .start()) {
            JsonClient client = cluster.getClient("node-3");
            assertThat(client.put("/_slm/policy/often", POLICY.formatted("1s", "logs"))
                            .status())
                    .isEqualTo(404);
            client.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", "cluster")))
                    .requireSuccess();
            assertThat(client.put("/_slm/policy/often", POLICY.formatted("0 61 * * * ?", "logs"))
                            .text())
                    .contains("invalid schedule");
            assertThat(client.put("/_slm/policy/often", POLICY.formatted("0 0 0 30 2 ?", "logs"))
                            .text())
                    .contains("no future time");
            client.put("/logs/_doc/1", "{}").requireSuccess();
            client.put("/_snapshot/backups/manual?wait_for_completion=true", null)
                    .requireSuccess();
            client.put("/_slm/policy/often", POLICY.formatted("* * * * * ?", "logs"))
                    .requireSuccess();
            client.put("/_slm/policy/failing", POLICY.formatted("1s", "absent")).requireSuccess();
            Polling.waitUntil(
                    "a snapshot has expired",
                    () -> getPolicy(client, "often")
                                    .at("/stats/snapshots_deleted")
                                    .asInt()
                            > 0);

            cluster.killNodes("node-1");
            client.put("/logs/_doc/2", "{}").requireSuccess();
            int takenCount =
                    getPolicy(client, "often").at("/stats/snapshots_taken").asInt();
            Polling.waitUntil(
                    "another node takes snapshots",
                    () -> getPolicy(client, "often")
                                    .at("/stats/snapshots_taken")
                                    .asInt()
                            > takenCount + 1);

            assertThat(getPolicy(client, "failing").at("/last_failure/details").asText())
                    .contains("absent");
            assertThat(client.get("/metrics").text())
                    .containsPattern("seqstore_snapshot_policy_failures\\{policy=\"failing\"} [1-9]")
                    .contains(AlertRules.listSeriesPrefixes(/* isPerPolicy= */ true));

            client.put("/_slm/policy/often", POLICY.formatted("100d", "logs")).requireSuccess();
            String name = Polling.retryUntilSuccess(
                            "the repository is free",
                            () -> client.post("/_slm/policy/often/_execute").requireSuccess())
                    .get("snapshot_name")
                    .asText();
            Polling.waitUntil("retention has followed the snapshot", () -> {
                JsonNode snapshots = client.get("/_snapshot/backups/*").requireSuccess();
                return snapshots.findValuesAsText("snapshot").contains(name)
                        && snapshots.findValuesAsText("state").equals(Collections.nCopies(3, "SUCCESS"));
            });
            client.get("/_snapshot/backups/manual").requireSuccess();
            client.post(
                            "/_snapshot/backups/" + name + "/_restore?wait_for_completion=true",
                            Map.of("rename_pattern", "logs", "rename_replacement", "restored"))
                    .requireSuccess();
            client.get("/restored/_doc/2").requireSuccess();
        }
    }

    @Test
    void deletesAnIndexOnlyOnceASnapshotHasItsLastWrite(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("path.repo", directory.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start()) {
            JsonClient client = cluster.getClient("node-3");
            client.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", "cluster")))
                    .requireSuccess();
            client.put("/_slm/policy/nightly", POLICY.formatted("100d", "logs*"))
                    .requireSuccess();
            client.put("/_ilm/policy/expiring", """
                    {"policy":{"phases":{"delete":{"actions":{"wait_for_snapshot":{"policy":"nightly"},"delete":{}}}}}}""").requireSuccess();
            for (String name : List.of("/logs", "/logs-unchanged")) {
                client.put(name + "?wait_for_active_shards=all", Map.of("settings", Map.of("number_of_shards", 3)))
                        .requireSuccess();
                client.put(name + "/_doc/1", "{}").requireSuccess();
            }
            takeSnapshot(client);
            client.put("/logs/_doc/2", "{}").requireSuccess();

            // The second deletion needs a later poll than the first, so the kept index has had its step.
            client.put("/logs*/_settings", Map.of("index.lifecycle.name", "expiring"))
                    .requireSuccess();
            waitForDeletion(client, "/logs-unchanged");
            client.put("/_ilm/policy/at-once", "{\"policy\":{\"phases\":{\"delete\":{\"actions\":{\"delete\":{}}}}}}")
                    .requireSuccess();
            client.put("/marker", Map.of("settings", Map.of("index.lifecycle.name", "at-once")))
                    .requireSuccess();
            waitForDeletion(client, "/marker");
            client.get("/logs/_doc/2").requireSuccess();
            client.put("/logs/_doc/3", "{}").requireSuccess();

            // A promotion ends a history with voids, which the snapshot must reach too.
            String primary = cluster.findPrimaryNode("logs", 0);
            cluster.killNodes(primary);
            JsonClient survivor = cluster.getClient(primary.equals("node-3") ? "node-2" : "node-3");
            Polling.waitUntil(
                    "every shard has settled",
                    () -> survivor.put("/logs/_block/write", null)
                            .getJson()
                            .path("acknowledged")
                            .asBoolean());
            survivor.put("/logs/_settings", Map.of("index.blocks.write", false)).requireSuccess();
            String name = takeSnapshot(survivor);
            waitForDeletion(survivor, "/logs");
            survivor.post("/_snapshot/backups/" + name + "/_restore?wait_for_completion=true", "{}")
                    .requireSuccess();
            survivor.get("/logs/_doc/3").requireSuccess();
        }
    }

    private static String takeSnapshot(JsonClient client) {
        String name = Polling.retryUntilSuccess(
                        "the repository is free",
                        () -> client.post("/_slm/policy/nightly/_execute").requireSuccess())
                .get("snapshot_name")
                .asText();
        Polling.waitUntil(
                "the snapshot has succeeded",
                () -> getPolicy(client, "nightly")
                        .at("/last_success/snapshot_name")
                        .asText()
                        .equals(name));
        return name;
    }

    /** The snapshot waits for a shard without a primary, and the stopping node for a flush, so it has time to record the failure. */
    @Test
    void staysDueAfterAnOrderlyStopDuringItsSnapshot(@TempDir Path directory, @TempDir Path faultDirectory)
            throws Exception {
        NodeFaults faults = new NodeFaults(faultDirectory);
        try (TestCluster cluster = TestCluster.builder(3)
                .withJvmOption(faults.installAgent())
                .withSetting("path.repo", directory.toString())
                .start()) {
            JsonClient client = cluster.getClient("node-3");
            client.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", "cluster")))
                    .requireSuccess();
            client.put("/unflushed", Map.of("settings", Map.of("number_of_replicas", 2)))
                    .requireSuccess();
            cluster.waitForGreen();
            CompletableFuture<?> stop;
            try (var _ = faults.stallAtStage("flush.before_manifest", "node-1")) {
                client.put("/unflushed/_doc/1", "{}").requireSuccess();
                cluster.getDataNodeNames()
                        .forEach(name ->
                                client.put("/_cluster/drain/" + name, null).requireSuccess());
                client.put("/logs?wait_for_active_shards=0", null).requireSuccess();
                client.put("/_slm/policy/often", POLICY.formatted("1s", "logs")).requireSuccess();
                Polling.waitUntil(
                        "the snapshot runs",
                        () -> client.get("/_snapshot/backups/*").text().contains("IN_PROGRESS"));
                stop = CompletableFuture.runAsync(
                        () -> assertThatCode(() -> cluster.stopNodes("node-1")).doesNotThrowAnyException(),
                        Thread::startVirtualThread);

                AtomicReference<JsonNode> policy = new AtomicReference<>();
                Polling.waitUntil("the failure is recorded", () -> {
                    policy.set(getPolicy(client, "often"));
                    return policy.get().at("/last_failure/details").asText().contains("node stopped");
                });

                assertThat(policy.get().required("next_execution_millis").asLong())
                        .isLessThan(
                                policy.get().requiredAt("/last_failure/time").asLong());
            }
            stop.join();
        }
    }

    private static void waitForDeletion(JsonClient client, String path) {
        Polling.waitUntil(
                "index " + path + " is deleted", () -> client.get(path).status() == 404);
    }

    private static JsonNode getPolicy(JsonClient client, String name) {
        return Polling.retryUntilSuccess(
                        "the policy is readable",
                        () -> client.get("/_slm/policy/" + name).requireSuccess())
                .get(name);
    }
}
