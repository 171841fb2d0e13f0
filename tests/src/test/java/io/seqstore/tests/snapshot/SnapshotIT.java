package io.seqstore.tests.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotIT {
    private static final String REPOSITORY = "/_snapshot/backups";
    private static final String WAIT = "?wait_for_completion=true";

    private record ExpectedDocument(long version, long value) {}

    /** A null value is a deleted document. */
    private final Map<String, ExpectedDocument> documents = new HashMap<>();

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path sharedDirectory;

    @Test
    void restoresIncrementalSnapshotsIntoEmptyCluster() throws Exception {
        Map<String, ExpectedDocument> documentsAtSecond;
        int appendedBeforeThird;
        try (TestCluster cluster = startCluster(3)) {
            JsonClient client = cluster.getClient();
            client.put("/_index_template/events", "{\"index_patterns\": [\"events\"], \"data_stream\": {}}")
                    .requireSuccess();
            client.put("/logs", "{\"settings\": {\"number_of_shards\": 3}, \"aliases\": {\"current\": {}}}")
                    .requireSuccess();
            client.put("/routed", "{\"settings\": {\"number_of_shards\": 4}}").requireSuccess();
            client.put("/routed/_doc/1?routing=tenant", "{}").requireSuccess();
            writeRandomOperations(client, 5000);
            JsonNode first = createSnapshot(client, "first");
            writeRandomOperations(client, 200);
            JsonNode second = createSnapshot(client, "second");
            documentsAtSecond = new HashMap<>(documents);
            assertThat(second.path("incremental_size_in_bytes").asLong())
                    .isPositive()
                    .isLessThan(first.path("size_in_bytes").asLong() / 3);

            writeRandomOperations(client, 2000);
            Polling.waitUntil(
                    "history is compacted",
                    () -> client.post("/logs/_forcemerge").isSuccessful()
                            && client.get("/logs/_operations?shard=0&from_seq_no=0")
                                            .status()
                                    == 410);
            cluster.waitForGreen();
            cluster.killNodes("node-3");
            appendedBeforeThird = snapshotDuringIngest(client, "third");
            client.delete(REPOSITORY + "/first").requireSuccess();
        }

        try (TestCluster cluster = startCluster(3)) {
            JsonClient client = cluster.getClient();
            assertThat(client.get(REPOSITORY + "/_all").requireSuccess().findValuesAsText("snapshot"))
                    .containsExactly("second", "third");
            client.post(REPOSITORY + "/third/_restore" + WAIT, "{\"include_global_state\": true}")
                    .requireSuccess();
            client.post(
                            REPOSITORY + "/second/_restore" + WAIT,
                            "{\"indices\": \"logs\", \"rename_pattern\": \"(.+)\", \"rename_replacement\": \"old-$1\"}")
                    .requireSuccess();

            verifyDocuments(client, "current", documents);
            verifyDocuments(client, "old-logs", documentsAtSecond);
            assertThat(client.get("/routed/_doc/1?routing=tenant")
                            .requireSuccess()
                            .path("_routing")
                            .asText())
                    .isEqualTo("tenant");
            assertThat(countDocuments(
                            client,
                            "events",
                            "{\"query\": {\"range\": {\"value\": {\"lt\": " + appendedBeforeThird + "}}}}"))
                    .isEqualTo(appendedBeforeThird);
            client.post("/events/_rollover").requireSuccess();
            assertThat(client.post(REPOSITORY + "/third/_restore").text()).contains("already exists");

            client.delete(REPOSITORY + "/second").requireSuccess();
            client.delete(REPOSITORY + "/third").requireSuccess();
            assertThat(sharedDirectory.resolve("cluster/increments")).isEmptyDirectory();
        }
    }

    @Test
    void restoresTheTypeThatADeletedDocumentIntroduced() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            client.put("/logs", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            client.put("/logs/_doc/1", Map.of("value", 1.5)).requireSuccess();
            client.put("/logs/_doc/2", Map.of("value", 2)).requireSuccess();
            client.put("/logs/_doc/3", Map.of("value", 2.5)).requireSuccess();
            client.delete("/logs/_doc/1").requireSuccess();
            createSnapshot(client, "first");
            JsonNode expectedMapping = client.get("/logs/_mapping").requireSuccess();
            client.delete("/logs").requireSuccess();

            client.post(REPOSITORY + "/first/_restore" + WAIT).requireSuccess();

            assertThat(client.get("/logs/_mapping").requireSuccess()).isEqualTo(expectedMapping);
            assertThat(countDocuments(client, "logs", "{\"query\": {\"term\": {\"value\": 2.5}}}"))
                    .isEqualTo(1);
        }
    }

    @Test
    void restoresIndicesWhoseMappingsExceedOneMetadataTransaction() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            Map<String, Object> definition = Map.of(
                    "aliases", Map.of("all", Map.of()),
                    "mappings", Map.of("_meta", Map.of("description", "x".repeat(300_000))));
            for (int number = 10; number < 30; number++) {
                client.put("/logs-" + number, definition).requireSuccess();
                client.put("/logs-" + number + "/_doc/1", Map.of("value", 1)).requireSuccess();
            }
            createSnapshot(client, "first");
            for (int number = 10; number < 29; number++) {
                client.delete("/logs-" + number).requireSuccess();
            }

            assertThat(client.post(REPOSITORY + "/first/_restore" + WAIT).text())
                    .contains("[logs-29] already exists");
            assertThat(client.get("/logs-10").status()).isEqualTo(404);

            client.delete("/logs-29").requireSuccess();
            client.post(REPOSITORY + "/first/_restore" + WAIT).requireSuccess();
            assertThat(countDocuments(client, "all", "{\"query\": {\"term\": {\"value\": 1}}}"))
                    .isEqualTo(20);
        }
    }

    @Test
    void failedRestoreServesNothingAndCanBeRepeated() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            assertThat(client.put(
                                    "/_snapshot/outside",
                                    "{\"type\": \"fs\", \"settings\": {\"location\": \"../outside\"}}")
                            .status())
                    .isEqualTo(400);
            assertThat(client.put(REPOSITORY + "/..%2Fname", null).status()).isEqualTo(400);
            client.put("/logs", "{\"settings\": {\"number_of_shards\": 2, \"number_of_replicas\": 0}}")
                    .requireSuccess();
            writeRandomOperations(client, 500);
            createSnapshot(client, "first");
            assertThat(client.put(REPOSITORY + "/first", null).status()).isEqualTo(400);
            Path increment = sharedDirectory
                    .resolve("cluster/increments")
                    .toFile()
                    .listFiles()[0]
                    .toPath();
            client.delete("/logs").requireSuccess();

            flipLastByte(increment);
            assertThat(client.post(REPOSITORY + "/first/_restore" + WAIT).text())
                    .contains("checksum mismatch");
            assertThat(List.of(
                            client.get("/logs/_search"),
                            client.get("/logs/_doc/id-1"),
                            client.put("/logs/_doc/id-1", "{}")))
                    .extracting(JsonResponse::status)
                    .containsOnly(503);

            flipLastByte(increment);
            client.post(REPOSITORY + "/first/_restore" + WAIT).requireSuccess();
            verifyDocuments(client, "logs", documents);
        }
    }

    @Test
    void restoredIndexIsNoRolloverSuccessor() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            String noReplicas = "\"settings\": {\"number_of_replicas\": 0}";
            client.put("/events-1", "{" + noReplicas + ", \"aliases\": {\"current\": {}}}")
                    .requireSuccess();
            // The successor cannot accept writes on one node, so the rollover stops before its switch.
            assertThat(client.post("/current/_rollover?timeout=100ms", "{\"settings\": {\"number_of_replicas\": 2}}")
                            .status())
                    .isEqualTo(503);
            client.put("/events-000002/_settings", "{" + noReplicas + "}").requireSuccess();
            createSnapshot(client, "first");
            client.delete("/events-000002").requireSuccess();
            client.post(
                            REPOSITORY + "/first/_restore" + WAIT,
                            Map.of(
                                    "indices",
                                    "events-000002",
                                    "rename_pattern",
                                    ".+",
                                    "rename_replacement",
                                    "restored"))
                    .requireSuccess();

            assertThat(client.post("/current/_rollover?dry_run")
                            .requireSuccess()
                            .path("new_index")
                            .asText())
                    .isEqualTo("events-000002");
        }
    }

    @Test
    void clusterFromAnOldImageDoesNotExtendTheIncrementsOfTheLostHistory() throws Exception {
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            Path nodeDirectory = cluster.getNode("node-1").directory();
            Path imageDirectory = cluster.getDirectory().resolve("image");
            writeRandomOperations(client, 200);
            cluster.stopNodes("node-1");
            PathUtils.copyDirectory(nodeDirectory, imageDirectory);
            Map<String, ExpectedDocument> documentsInImage = new HashMap<>(documents);
            cluster.startAllNodes();
            writeRandomOperations(client, 200);
            createSnapshot(client, "lost");
            cluster.stopNodes("node-1");

            PathUtils.deleteDirectory(nodeDirectory);
            Files.move(imageDirectory, nodeDirectory);
            documents.clear();
            documents.putAll(documentsInImage);
            cluster.startAllNodes();
            writeRandomOperations(client, 400);
            createSnapshot(client, "current");
            assertThat(createSnapshot(client, "unchanged")
                            .required("incremental_size_in_bytes")
                            .asLong())
                    .isZero();
            client.delete("/logs").requireSuccess();
            client.post(REPOSITORY + "/current/_restore" + WAIT).requireSuccess();

            verifyDocuments(client, "logs", documents);
        }
    }

    /** Each fixture has two increments: documents 1 to 3, then an overwrite of 1 and a delete of 2. */
    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void restoresTheRepositoryOfARelease(String release) throws Exception {
        PathUtils.copyDirectory(
                Path.of("src/test/resources/snapshot-fixtures", release), sharedDirectory.resolve("cluster"));
        try (TestCluster cluster = startCluster(1)) {
            JsonClient client = cluster.getClient();
            client.post(REPOSITORY + "/second/_restore" + WAIT).requireSuccess();

            documents.put("1", new ExpectedDocument(2, 10));
            documents.put("2", null);
            documents.put("3", new ExpectedDocument(1, 3));
            verifyDocuments(client, "current", documents);
        }
    }

    private TestCluster startCluster(int nodeCount) throws IOException, InterruptedException {
        TestCluster cluster = TestCluster.builder(nodeCount)
                .withSetting("path.repo", sharedDirectory.toString())
                .start();
        cluster.getClient()
                .put(REPOSITORY, "{\"type\": \"fs\", \"settings\": {\"location\": \"cluster\"}}")
                .requireSuccess();
        return cluster;
    }

    /** Returns the number of documents that the data stream had acknowledged when the snapshot began. */
    private static int snapshotDuringIngest(JsonClient client, String name) {
        AtomicInteger appendedCount = new AtomicInteger();
        AtomicBoolean running = new AtomicBoolean(true);
        CompletableFuture<?> ingest = CompletableFuture.runAsync(
                () -> {
                    for (; running.get(); appendedCount.incrementAndGet()) {
                        client.post(
                                        "/events/_doc",
                                        Map.of("@timestamp", "2026-01-01T00:00:00Z", "value", appendedCount.get()))
                                .requireSuccess();
                    }
                },
                Thread::startVirtualThread);
        try {
            Polling.waitUntil("ingest is running", () -> appendedCount.get() >= 50 || ingest.isDone());
            int countAtStart = appendedCount.get();
            createSnapshot(client, name);
            return countAtStart;
        } finally {
            running.set(false);
            ingest.join();
        }
    }

    private static JsonNode createSnapshot(JsonClient client, String name) {
        JsonNode snapshot = client.put(REPOSITORY + "/" + name + WAIT, null)
                .requireSuccess()
                .path("snapshot");
        assertThat(snapshot.path("state").asText()).isEqualTo("SUCCESS");
        return snapshot;
    }

    private void writeRandomOperations(JsonClient client, int operationCount) {
        StringBuilder body = new StringBuilder();
        long[] values = random.longs(operationCount).toArray();
        for (long value : values) {
            String target = "{\"_id\": \"id-" + random.nextInt(300) + "\"}";
            body.append(
                    random.nextInt(8) == 0
                            ? "{\"delete\": " + target + "}\n"
                            : "{\"index\": " + (random.nextBoolean() ? target : "{}") + "}\n{\"value\": " + value
                                    + "}\n");
        }
        JsonNode response = client.post("/logs/_bulk", body.toString()).requireSuccess();
        assertThat(response.path("errors").asBoolean()).isFalse();
        for (int index = 0; index < operationCount; index++) {
            JsonNode item = response.path("items").path(index);
            documents.put(
                    item.findValue("_id").asText(),
                    item.has("delete")
                            ? null
                            : new ExpectedDocument(item.findValue("_version").asLong(), values[index]));
        }
    }

    private static void verifyDocuments(JsonClient client, String index, Map<String, ExpectedDocument> expected) {
        Map<String, ExpectedDocument> actual = new HashMap<>();
        for (JsonNode document : client.post("/" + index + "/_mget", Map.of("ids", expected.keySet()))
                .requireSuccess()
                .path("docs")) {
            actual.put(
                    document.path("_id").asText(),
                    document.required("found").asBoolean()
                            ? new ExpectedDocument(
                                    document.path("_version").asLong(),
                                    document.at("/_source/value").asLong())
                            : null);
        }
        assertThat(actual).isEqualTo(expected);
        assertThat(countDocuments(client, index, "{}"))
                .isEqualTo(expected.values().stream().filter(Objects::nonNull).count());
    }

    private static long countDocuments(JsonClient client, String index, String query) {
        client.post("/" + index + "/_refresh").requireSuccess();
        return client.post("/" + index + "/_count", query)
                .requireSuccess()
                .path("count")
                .asLong();
    }

    static void flipLastByte(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
    }
}
