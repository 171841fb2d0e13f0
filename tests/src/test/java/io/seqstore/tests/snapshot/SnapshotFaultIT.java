package io.seqstore.tests.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots that meet I/O errors, damaged files and concurrent changes of their indices. */
class SnapshotFaultIT {
    private static final String REPOSITORY = "/_snapshot/backups";
    private static final String WAIT = "?wait_for_completion=true";

    @TempDir
    Path sharedDirectory;

    /** strace makes one kind of system call on one path of the repository fail while the deletion runs. */
    @Test
    @Tag("external")
    @EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
    void deletionThatMeetsAnIoErrorKeepsTheOtherSnapshots() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            client.put("/logs/_doc/1", "{}").requireSuccess();
            createSnapshot(client, "new");
            int round = 0;
            for (String path : List.of("snapshots", "snapshots/new.snapshot")) {
                for (String systemCalls :
                        List.of("?access,faccessat,?faccessat2", "%%stat", "openat", "getdents64,read,pread64")) {
                    createSnapshot(client, "old-" + ++round);
                    Process tracer = injectIoErrors(cluster, systemCalls, path);
                    try {
                        client.delete(REPOSITORY + "/old-" + round);
                    } finally {
                        tracer.destroy();
                        tracer.waitFor();
                    }
                    assertThat(restoreAndCount(client, "new", "restored-" + round))
                            .as("%s on %s", systemCalls, path)
                            .isOne();
                    client.delete("/restored-" + round).requireSuccess();
                }
            }
        }
    }

    @Test
    void snapshotOmitsAnIndexThatIsDeletedWhileItRuns() throws Exception {
        try (TestCluster cluster = startCluster(3)) {
            cluster.getClient().put("/logs/_doc/1", "{}").requireSuccess();
            cluster.getClient()
                    .put("/expired", "{\"settings\": {\"number_of_replicas\": 0}}")
                    .requireSuccess();
            cluster.waitForGreen();
            // The snapshot retries the shard of the stopped node, so it is still running at the deletion.
            cluster.stopNodes(cluster.findPrimaryNode("expired", 0));
            JsonClient client = cluster.getClient();
            client.put(REPOSITORY + "/first", null).requireSuccess();

            var runningStatus = client.get("/_snapshot/_status");

            client.delete("/expired?accept_data_loss=true").requireSuccess();

            Polling.waitUntil(
                    "the snapshot has ended",
                    () -> !client.get(REPOSITORY + "/first").text().contains("IN_PROGRESS"));
            JsonNode snapshot =
                    client.get(REPOSITORY + "/first").requireSuccess().at("/snapshots/0");
            assertThat(snapshot.path("state").asText()).as("%s", snapshot).isEqualTo("SUCCESS");
            assertThat(snapshot.path("indices")).extracting(JsonNode::asText).containsExactly("logs");
            assertThat(snapshot.path("reason").asText()).contains("[expired]");
            assertThat(runningStatus.requireSuccess().at("/snapshots/0/state").asText())
                    .isEqualTo("STARTED");
            JsonNode status =
                    client.get(REPOSITORY + "/first/_status").requireSuccess().at("/snapshots/0");
            assertThat(status.at("/shards_stats/done").asInt()).isOne();
            assertThat(status.at("/indices/logs/stats/total/size_in_bytes"))
                    .isEqualTo(snapshot.required("size_in_bytes"));
            assertThat(client.get(REPOSITORY + "/_status").requireSuccess().required("snapshots"))
                    .isEmpty();
            assertThat(restoreAndCount(client, "first", "restored")).isOne();
        }
    }

    @Test
    void streamRollsOverPastARestoredGeneration() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            client.post("/logs-app-default/_doc", "{}").requireSuccess();
            String secondIndex = client.post("/logs-app-default/_rollover")
                    .requireSuccess()
                    .path("new_index")
                    .asText();
            client.post("/logs-app-default/_doc", "{}").requireSuccess();
            createSnapshot(client, "first");
            client.delete("/_data_stream/logs-app-default").requireSuccess();
            client.post("/logs-app-default/_doc", "{}").requireSuccess();
            client.post(REPOSITORY + "/first/_restore" + WAIT, Map.of("indices", secondIndex))
                    .requireSuccess();

            assertThat(client.post("/logs-app-default/_rollover")
                            .requireSuccess()
                            .path("new_index")
                            .asText())
                    .endsWith("-000003");

            client.put("/_ilm/policy/logs", """
                    {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "30d"}}},
                                           "delete": {"actions": {"delete": {}}}}}}""").requireSuccess();
            Polling.waitUntil(
                    "the policy deletes the restored index",
                    () -> client.get("/" + secondIndex).status() == 404);
        }
    }

    @Test
    void snapshotReusesNoDamagedIncrementAndIsNotDeletedDuringItsRestore() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            client.put("/logs/_doc/1", "{}").requireSuccess();
            createSnapshot(client, "first");
            try (Stream<Path> files = Files.list(sharedDirectory.resolve("cluster/increments"))) {
                Path increment = files.findAny().orElseThrow();
                byte[] content = Files.readAllBytes(increment);
                content[content.length - 1] ^= 1;
                Files.write(increment, content);
            }
            client.put("/logs/_doc/2", "{}").requireSuccess();

            createSnapshot(client, "second");

            assertThat(restoreAndCount(client, "second", "restored")).isEqualTo(2);
            client.delete("/logs").requireSuccess();
            assertThat(client.post(REPOSITORY + "/first/_restore" + WAIT).text())
                    .contains("corrupt");
            assertThat(client.delete(REPOSITORY + "/first").text()).contains("is being restored");
            client.delete("/logs").requireSuccess();
            client.delete(REPOSITORY + "/first").requireSuccess();
        }
    }

    @Test
    void pausedRestoreTaskRevivesNoDeletedDocument() throws Exception {
        try (TestCluster cluster = startCluster(3)) {
            JsonClient client = cluster.getClient("node-2");
            client.put(
                            "/logs",
                            Map.of(
                                    "settings",
                                    Map.of(
                                            "number_of_shards",
                                            4,
                                            "gc_deletes",
                                            "1s",
                                            "history.retention_period",
                                            "0s")))
                    .requireSuccess();
            for (int bulk = 0; bulk < 10; bulk++) {
                client.post(
                                "/logs/_bulk",
                                IntStream.range(bulk * 10_000, (bulk + 1) * 10_000)
                                        .mapToObj(id -> "{\"index\":{\"_id\":" + id + "}}\n{}\n")
                                        .collect(Collectors.joining()))
                        .requireSuccess();
            }
            createSnapshot(client, "first");
            client.delete("/logs").requireSuccess();
            cluster.getClient("node-1").post(REPOSITORY + "/first/_restore").requireSuccess();
            Polling.waitUntil(
                    "the restore writes",
                    () -> client.get("/_cat/indices/logs?format=json")
                                    .getJson()
                                    .at("/0/docs.count")
                                    .asInt()
                            > 0);
            cluster.pauseNode("node-1");
            Polling.waitUntil(
                    "the repeated restore is complete",
                    () -> client.post(REPOSITORY + "/first/_restore" + WAIT)
                            .text()
                            .contains("already exists"));
            client.post("/logs/_delete_by_query?q=*").requireSuccess();
            Thread.sleep(4000); // The tombstones expire.
            client.post("/logs/_flush");
            client.post("/logs/_forcemerge");
            cluster.resumeNode("node-1");
            cluster.waitForGreen();
            Thread.sleep(3000); // The resumed tasks resend their bulks, which can take longer on a slow machine.
            cluster.waitForStackFrame("node-1", "ShardRestore.restoreDocuments", false);

            client.post("/logs/_refresh").requireSuccess();
            assertThat(client.get("/logs/_count")
                            .requireSuccess()
                            .required("count")
                            .asInt())
                    .isZero();
        }
    }

    /** A named pipe blocks the task on each node for longer than the 10 s in which a read is retried. */
    @Test
    void longTaskSurvivesARestartOfEachCopy() throws Exception {
        try (TestCluster cluster = startCluster(3)) {
            JsonClient client = cluster.getClient("node-1");
            client.put("/logs", Map.of("settings", Map.of("number_of_replicas", 1, "min_in_sync_copies", 1)))
                    .requireSuccess();
            client.put("/logs/_doc/1", "{}").requireSuccess();
            createSnapshot(client, "first");
            client.delete("/logs").requireSuccess();
            Path increment;
            try (Stream<Path> files = Files.list(sharedDirectory.resolve("cluster/increments"))) {
                increment = files.findAny().orElseThrow();
            }
            Path original = Files.move(increment, sharedDirectory.resolve("original"));
            CommandResult.runCommand(List.of("mkfifo", increment.toString())).requireStatus(0);
            client.put("/_cluster/drain/node-1", null).requireSuccess();
            client.post(REPOSITORY + "/first/_restore").requireSuccess();
            waitForAllCopies(client);
            String firstNode = cluster.findPrimaryNode("logs", 0);
            String secondNode = firstNode.equals("node-2") ? "node-3" : "node-2";

            cluster.waitForStackFrame(firstNode, "ShardRestore.restoreDocuments", true);
            Thread.sleep(10_500);
            cluster.killNodes(firstNode);
            cluster.waitForStackFrame(secondNode, "ShardRestore.restoreDocuments", true);
            Thread.sleep(10_500);
            Files.move(original, increment, StandardCopyOption.ATOMIC_MOVE);
            cluster.startNodes(firstNode);
            waitForAllCopies(client);
            cluster.killNodes(secondNode);
            cluster.startNodes(secondNode);

            Polling.waitUntil(
                    "the restore is complete", () -> client.get("/logs/_doc/1").isSuccessful());
        }
    }

    /** A named pipe blocks the restore until its coordinator is dead. */
    @Test
    void anotherNodeResumesAnInterruptedRestore() throws Exception {
        try (TestCluster cluster = startCluster(3)) {
            JsonClient client = cluster.getClient("node-3");
            client.put("/logs-1/_doc/1", "{}").requireSuccess();
            client.put("/logs-2/_doc/1", "{}").requireSuccess();
            createSnapshot(client, "first");
            client.delete("/logs-1,logs-2").requireSuccess();
            Path increments = sharedDirectory.resolve("cluster/increments");
            Path originals = Files.move(increments, sharedDirectory.resolve("originals"));
            Files.createDirectory(increments);
            String[] fileNames = originals.toFile().list();
            for (String name : fileNames) {
                CommandResult.runCommand(
                                List.of("mkfifo", increments.resolve(name).toString()))
                        .requireStatus(0);
            }
            client.put("/logs-live/_doc/1?refresh", "{}").requireSuccess();
            cluster.getClient("node-1").post(REPOSITORY + "/first/_restore").requireSuccess();
            waitForAllCopies(client);

            assertThat(client.get("/_cluster/health")
                            .requireSuccess()
                            .path("status")
                            .asText())
                    .isEqualTo("yellow");
            assertThat(client.get("/logs-*/_search").status()).isEqualTo(503);
            assertThat(client.put(REPOSITORY + "/named" + WAIT, Map.of("indices", "logs-1"))
                            .status())
                    .isEqualTo(503);

            cluster.killNodes("node-1", "node-2", "node-3");
            for (String name : fileNames) {
                Files.move(originals.resolve(name), increments.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
            // Without the mount, no node can resume before the deletion.
            Path unmounted = Files.move(sharedDirectory.resolve("cluster"), sharedDirectory.resolve("unmounted"));
            cluster.startNodes("node-2", "node-3");
            Polling.retryUntilSuccess(
                    "an index is deleted",
                    () -> client.delete("/logs-2?accept_data_loss=true").requireSuccess());
            Files.move(unmounted, sharedDirectory.resolve("cluster"));

            Polling.waitUntil(
                    "the restore is complete",
                    () -> client.get("/logs-1/_doc/1").isSuccessful());
            assertThat(client.get("/logs-2").status()).isEqualTo(404);
            cluster.startNodes("node-1");
            cluster.waitForGreen();
        }
    }

    /** The health of an incomplete index is never green. */
    private static void waitForAllCopies(JsonClient client) {
        Polling.retryUntilSuccess(
                "all copies have started",
                () -> client.get("/_cluster/health?wait_for_active_shards=all&wait_for_nodes=3")
                        .requireSuccess());
    }

    @Test
    void refusesALocationWithANulCharacter() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonResponse response = cluster.getClient()
                    .put("/_snapshot/invalid", Map.of("type", "fs", "settings", Map.of("location", "a\0b")));
            assertThat(response.status()).isEqualTo(400);
            assertThat(response.text()).contains("[location]");
        }
    }

    private Process injectIoErrors(TestCluster cluster, String systemCalls, String path) throws IOException {
        Process tracer = new ProcessBuilder(
                        System.getenv("SEQSTORE_TEST_TOOLS") + "/strace/bin/strace",
                        "--follow-forks",
                        "--output=" + sharedDirectory.resolve("strace.log"),
                        "--attach=" + cluster.getProcessId("node-1"),
                        "--trace-path=" + sharedDirectory.resolve("cluster").resolve(path),
                        "--inject=" + systemCalls + ":error=EIO")
                .start();
        assertThat(tracer.errorReader().readLine()).contains("attached");
        return tracer;
    }

    private TestCluster startCluster(int nodeCount) throws IOException, InterruptedException {
        TestCluster cluster = TestCluster.builder(nodeCount)
                .withSetting("path.repo", sharedDirectory.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start();
        cluster.getClient()
                .put(REPOSITORY, Map.of("type", "fs", "settings", Map.of("location", "cluster")))
                .requireSuccess();
        return cluster;
    }

    private static void createSnapshot(JsonClient client, String name) {
        client.put(REPOSITORY + "/" + name + WAIT, null).requireSuccess();
    }

    private static long restoreAndCount(JsonClient client, String snapshotName, String targetName) {
        client.post(
                        REPOSITORY + "/" + snapshotName + "/_restore" + WAIT,
                        Map.of("indices", "logs", "rename_pattern", ".+", "rename_replacement", targetName))
                .requireSuccess();
        client.post("/" + targetName + "/_refresh").requireSuccess();
        return client.get("/" + targetName + "/_count")
                .requireSuccess()
                .required("count")
                .asLong();
    }
}
