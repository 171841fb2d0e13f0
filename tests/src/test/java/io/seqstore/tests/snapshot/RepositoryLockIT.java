package io.seqstore.tests.snapshot;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.settings.Settings;
import io.seqstore.rest.Server;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The locks of a repository last as long as the work that needs them, and no longer. */
class RepositoryLockIT {
    private static final String REPOSITORY = "/_snapshot/backups";
    private static final Map<String, Object> REGISTRATION =
            Map.of("type", "fs", "settings", Map.of("location", "cluster"));
    private static final String NODE_NAME = "node-1";
    private static final String WAIT = "?wait_for_completion=true";

    @TempDir
    Path sharedDirectory;

    @Test
    void snapshotIsNotDeletedDuringItsRestoreInAnotherCluster() throws Exception {
        try (TestCluster source = startCluster(1);
                TestCluster target = startCluster(1)) {
            JsonClient client = source.getClient();
            client.put("/logs/_doc/1", "{}").requireSuccess();
            client.put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
            Path increment = findIncrement();
            Files.delete(increment);
            CommandResult.runCommand(List.of("mkfifo", increment.toString()));
            target.getClient().post(REPOSITORY + "/first/_restore").requireSuccess();

            assertThat(client.delete(REPOSITORY + "/first").text()).contains("is being restored");
            client.put(REPOSITORY + "/second" + WAIT, null).requireSuccess();
            assertThat(client.delete(REPOSITORY + "/first?accept_data_loss=true")
                            .status())
                    .isEqualTo(503);

            target.killNodes("node-1");
            assertThat(client.delete(REPOSITORY + "/first").text()).contains("is being restored by the cluster");
            client.delete(REPOSITORY + "/first?accept_data_loss=true").requireSuccess();
            assertThat(sharedDirectory.resolve("cluster/restores")).isEmptyDirectory();
        }
    }

    /** The restore waits for its shard, because the only node of its cluster is drained. */
    @Test
    void restoreThatCompletesFromACopyDeletesItsPinInTheOriginal() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            client.put("/logs/_doc/1", "{}").requireSuccess();
            client.put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
            client.delete("/logs").requireSuccess();
            Path original = sharedDirectory.resolve("cluster");
            try (Stream<Path> paths = Files.walk(original)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, sharedDirectory.resolve("copy").resolve(original.relativize(path)));
                }
            }
            client.put("/_cluster/drain/node-1", null).requireSuccess();
            client.post(REPOSITORY + "/first/_restore").requireSuccess();
            client.put(REPOSITORY, "{\"type\":\"fs\",\"settings\":{\"location\":\"copy\"}}")
                    .requireSuccess();
            cluster.killNodes("node-1");
            assertThat(listFiles("restores", "")).hasSize(1);
            cluster.startNodes("node-1");

            waitUntil(
                    "the node takes copies",
                    () -> cluster.getClient().delete("/_cluster/drain/node-1").isSuccessful());

            waitUntil(
                    "the index is restored",
                    () -> cluster.getClient().get("/logs/_doc/1").isSuccessful());
            waitUntil("the pin is deleted", () -> listFiles("restores", "").isEmpty());
        }
    }

    @Test
    void abandonedRestoreDeletesItsPinAfterARestart() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            cluster.getClient().put("/logs/_doc/1", "{}").requireSuccess();
            cluster.getClient().put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
            cluster.getClient().delete("/logs").requireSuccess();
            cluster.getClient().put("/_cluster/drain/node-1", null).requireSuccess();
            cluster.getClient().post(REPOSITORY + "/first/_restore").requireSuccess();
            cluster.killNodes("node-1");
            assertThat(listFiles("restores", "")).hasSize(1);
            cluster.startNodes("node-1");

            waitUntil(
                    "the index is deleted",
                    () -> cluster.getClient().delete("/logs").isSuccessful());

            waitUntil("the pin is deleted", () -> listFiles("restores", "").isEmpty());
        }
    }

    @Test
    void abandonedRestoreDeletesItsPinInAnUnregisteredRepository() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            cluster.getClient().put("/logs/_doc/1", "{}").requireSuccess();
            cluster.getClient().put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
            cluster.getClient().delete("/logs").requireSuccess();
            cluster.getClient().put("/_cluster/drain/node-1", null).requireSuccess();
            cluster.getClient().post(REPOSITORY + "/first/_restore").requireSuccess();
            cluster.getClient().delete(REPOSITORY).requireSuccess();
            cluster.killNodes("node-1");
            assertThat(listFiles("restores", "")).hasSize(1);
            cluster.startNodes("node-1");

            waitUntil(
                    "the index is deleted",
                    () -> cluster.getClient().delete("/logs").isSuccessful());

            waitUntil("the pin is deleted", () -> listFiles("restores", "").isEmpty());
        }
    }

    @Test
    void mountIsPinnedUntilItIsDeleted() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("path.repo", sharedDirectory.toString())
                .withSetting("indices.lifecycle.poll_interval", "300ms")
                .start()) {
            JsonClient client = cluster.getClient();
            registerRepository(client);
            client.put("/logs/_doc/1", "{}").requireSuccess();
            client.put("/_ilm/policy/archive", """
                            {"policy":{"phases":{"cold":{"actions":{"searchable_snapshot":{"snapshot_repository":"backups"}}}}}}""").requireSuccess();
            client.put("/logs/_settings", Map.of("index.lifecycle.name", "archive"))
                    .requireSuccess();
            waitUntil(
                    "the index is archived",
                    () -> client.get("/logs/_settings").text().contains("snapshot_name"));
            String name = client.get("/logs/_settings")
                    .requireSuccess()
                    .findValuesAsText("snapshot_name")
                    .getFirst();
            String directory = "archives/" + name;
            client.delete("/logs").requireSuccess();
            waitUntil(
                    "the pin of the owner is deleted",
                    () -> listFiles(directory, ".mount").isEmpty());

            Path path = sharedDirectory.resolve("cluster").resolve(directory);
            Path hiddenPath = Files.move(path, sharedDirectory.resolve("hidden"));
            assertThat(client.post(REPOSITORY + "/" + name + "/_mount" + WAIT, Map.of("index", "logs"))
                            .status())
                    .isEqualTo(503);
            Files.move(hiddenPath, path);
            waitUntil("the mount has resumed", () -> client.get("/logs/_doc/1").isSuccessful());

            // As if the store had denied the write.
            cluster.killNodes("node-1");
            Files.delete(path.resolve(listFiles(directory, ".mount").getFirst()));
            cluster.startNodes("node-1");
            waitUntil(
                    "the pin is written again",
                    () -> !listFiles(directory, ".mount").isEmpty());

            cluster.getClient().delete("/logs").requireSuccess();
            cluster.getClient().delete(REPOSITORY).requireSuccess();
            assertThat(listFiles(directory, ".mount")).isEmpty();
        }
    }

    @Test
    void requestThroughASymbolicLinkKeepsTheLockOfARestore() throws Exception {
        try (TestCluster source = startCluster(1);
                TestCluster target = startCluster(1)) {
            source.getClient().put("/logs/_doc/1", "{}").requireSuccess();
            source.getClient().put("/empty", null).requireSuccess();
            source.getClient()
                    .put(REPOSITORY + "/first" + WAIT, Map.of("indices", "logs"))
                    .requireSuccess();
            Path increment = findIncrement();
            source.getClient().put(REPOSITORY + "/second" + WAIT, null).requireSuccess();
            Files.delete(increment);
            CommandResult.runCommand(List.of("mkfifo", increment.toString())).requireStatus(0);
            Files.createSymbolicLink(sharedDirectory.resolve("link"), Path.of("cluster"));
            JsonClient client = target.getClient();
            client.put("/_snapshot/link", Map.of("type", "fs", "settings", Map.of("location", "link")))
                    .requireSuccess();
            client.post(REPOSITORY + "/second/_restore", Map.of("indices", "logs"))
                    .requireSuccess();

            assertThat(List.of(
                            client.post("/_snapshot/link/second/_restore" + WAIT, Map.of("indices", "empty"))
                                    .status(),
                            client.delete("/_snapshot/link/second").status(),
                            source.getClient().delete(REPOSITORY + "/second").status()))
                    .containsExactly(200, 503, 503);
        }
    }

    @Test
    void restartWithinTheProcessReleasesTheLock(@TempDir Path dataDirectory) throws Exception {
        Settings settings = new Settings(Map.of(
                "path.data",
                dataDirectory.toString(),
                "path.runtime",
                sharedDirectory.resolve("runtime").toString(),
                "path.repo",
                sharedDirectory.toString(),
                "node.processors",
                "2",
                "node.name",
                NODE_NAME,
                "http.port",
                "0",
                "transport.port",
                "0"));
        try (Server server = Server.start(settings)) {
            JsonClient client = connectClient(server);
            registerRepository(client);
            client.put("/logs/_doc/1", "{}").requireSuccess();
            client.put("/_cluster/drain/" + NODE_NAME, null).requireSuccess();
            client.put("/unassigned?wait_for_active_shards=0", null).requireSuccess();
            client.put(REPOSITORY + "/first", null).requireSuccess();
        }

        try (Server server = Server.start(settings)) {
            JsonClient client = connectClient(server);
            waitUntil(
                    "the next snapshot succeeds",
                    () -> client.put(REPOSITORY + "/second" + WAIT, Map.of("indices", "logs"))
                            .isSuccessful());
            assertThat(getState(client, "first")).isEqualTo("FAILED");
        }
    }

    @Test
    @Tag("external")
    @EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
    void hungMountOfADataNodeEndsTheSnapshot() throws Exception {
        try (TestCluster cluster = startCluster(3)) {
            cluster.getClient()
                    .put("/logs", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            String dataNode = cluster.findPrimaryNode("logs", 0);
            JsonClient client = cluster.getClient(dataNode.equals("node-1") ? "node-2" : "node-1");
            client.put("/logs/_doc/1", "{}").requireSuccess();
            client.put(REPOSITORY + "/first" + WAIT, null).requireSuccess();
            Process tracer = injectFault(
                    cluster,
                    dataNode,
                    "%file:delay_enter=600s",
                    findIncrement(),
                    sharedDirectory.resolve("cluster/snapshots"));
            try {
                client.put(REPOSITORY + "/second", null).requireSuccess();

                waitUntil(
                        "the snapshot ends",
                        Duration.ofMinutes(2),
                        () -> getState(client, "second").equals("FAILED"));
                assertThat(client.get(REPOSITORY + "/second").text()).contains("did not respond");
                waitUntil(
                        "the lock is free",
                        () -> client.delete(REPOSITORY + "/second").isSuccessful());
            } finally {
                tracer.destroyForcibly().waitFor();
            }
        }
    }

    /** strace makes each lock call of one node succeed, as on a mount whose locks are local. */
    @Test
    @Tag("external")
    @EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
    void refusesAMountWhoseLocksAreLocal() throws Exception {
        try (TestCluster cluster = startCluster(3)) {
            JsonClient client = cluster.getClient("node-1");
            client.delete(REPOSITORY).requireSuccess();
            Process tracer =
                    injectFault(cluster, "node-2", "fcntl:retval=0", sharedDirectory.resolve("cluster/node.lock"));
            try {
                assertThat(client.put(REPOSITORY, REGISTRATION).text())
                        .contains("[node-2]", "does not share file locks");
            } finally {
                tracer.destroyForcibly().waitFor();
            }
        }
    }

    /** The snapshot of node-1 waits for a shard that has no node, and holds the lock meanwhile. */
    @Test
    @Tag("external")
    @EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
    void deletionThroughARemountWithLocalLocksKeepsTheFilesOfARunningSnapshot() throws Exception {
        try (TestCluster cluster = startCluster(3)) {
            JsonClient client = cluster.getClient("node-1");
            client.put(REPOSITORY + "/empty" + WAIT, null).requireSuccess();
            client.put("/logs/_doc/1", "{}").requireSuccess();
            List.of("node-1", "node-2", "node-3")
                    .forEach(name -> client.put("/_cluster/drain/" + name, null).requireSuccess());
            client.put("/unassigned?wait_for_active_shards=0", null).requireSuccess();
            Process tracer =
                    injectFault(cluster, "node-2", "fcntl:retval=0", sharedDirectory.resolve("cluster/node.lock"));
            try {
                client.put(REPOSITORY + "/running", null).requireSuccess();
                waitUntil(
                        "an increment exists",
                        () -> sharedDirectory
                                        .resolve("cluster/increments")
                                        .toFile()
                                        .list()
                                        .length
                                > 0);

                assertThat(cluster.getClient("node-2")
                                .delete(REPOSITORY + "/empty")
                                .text())
                        .contains("does not share file locks");
                assertThat(getState(client, "empty")).isEqualTo("SUCCESS");
            } finally {
                tracer.destroyForcibly().waitFor();
            }
        }
    }

    private Process injectFault(TestCluster cluster, String nodeName, String injection, Path... paths)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(
                System.getenv("SEQSTORE_TEST_TOOLS") + "/strace/bin/strace",
                "--follow-forks",
                "--output=" + sharedDirectory.resolve("strace.log"),
                "--attach=" + cluster.getProcessId(nodeName),
                "--inject=" + injection));
        Arrays.stream(paths).forEach(path -> command.add("--trace-path=" + path));
        Process tracer = new ProcessBuilder(command).start();
        assertThat(tracer.errorReader().readLine()).contains("attached");
        return tracer;
    }

    private static JsonClient connectClient(Server server) {
        JsonClient client = new JsonClient("http://" + server.getHttpEndpoint());
        waitUntil("the node is ready", () -> client.get("/_cat/indices").isSuccessful());
        return client;
    }

    private static String getState(JsonClient client, String name) {
        return client.get(REPOSITORY + "/" + name)
                .requireSuccess()
                .at("/snapshots/0/state")
                .asText();
    }

    private List<String> listFiles(String directory, String suffix) {
        return Stream.of(sharedDirectory
                        .resolve("cluster")
                        .resolve(directory)
                        .toFile()
                        .list())
                .filter(name -> name.endsWith(suffix))
                .toList();
    }

    private Path findIncrement() throws IOException {
        try (Stream<Path> files = Files.list(sharedDirectory.resolve("cluster/increments"))) {
            return files.findAny().orElseThrow();
        }
    }

    private TestCluster startCluster(int nodeCount) throws IOException, InterruptedException {
        TestCluster cluster = TestCluster.builder(nodeCount)
                .withSetting("path.repo", sharedDirectory.toString())
                .start();
        registerRepository(cluster.getClient());
        return cluster;
    }

    private static void registerRepository(JsonClient client) {
        client.put(REPOSITORY, REGISTRATION).requireSuccess();
    }
}
