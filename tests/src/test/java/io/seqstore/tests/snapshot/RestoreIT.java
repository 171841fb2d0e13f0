package io.seqstore.tests.snapshot;

import static io.seqstore.tests.snapshot.SnapshotIT.flipLastByte;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A successful snapshot is in its repository, holds what the request named, and can be restored. */
class RestoreIT {
    private static final String REPOSITORY = "/_snapshot/backups";
    private static final String WAIT = "?wait_for_completion=true";

    @TempDir
    Path sharedDirectory;

    private TestCluster cluster;
    private JsonClient client;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.builder(1)
                .withSetting("path.repo", sharedDirectory.toString())
                .start();
        client = cluster.getClient();
        registerRepository(client).requireSuccess();
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void refusesADirectoryOtherThanTheRegisteredOne() throws Exception {
        client.put("/logs/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        Path location = sharedDirectory.resolve("cluster");
        Files.move(location, sharedDirectory.resolve("unmounted"));

        assertThat(List.of(
                        client.put(REPOSITORY + "/second" + WAIT, null),
                        client.get(REPOSITORY + "/_all"),
                        registerRepository(client)))
                .extracting(JsonResponse::status)
                .containsOnly(500);
        assertThat(location).doesNotExist();
        Files.createDirectories(location.resolve("snapshots"));
        Files.createDirectories(location.resolve("increments"));
        assertThat(client.put(REPOSITORY + "/second" + WAIT, null).text())
                .contains("repository_verification_exception");
    }

    @Test
    void refusesALocationThatIsNotShared() throws Exception {
        try (TestCluster unshared = TestCluster.builder(3)
                .withSetting("path.repo", sharedDirectory + "/{node}")
                .start()) {
            assertThat(registerRepository(unshared.getClient()).text()).contains("on node [node-");
        }
    }

    @Test
    void selectsIndicesAsOtherRequestsDo() {
        client.put("/audit", "{}").requireSuccess();
        client.put("/orders-1", Map.of("aliases", Map.of("prod-orders", Map.of())))
                .requireSuccess();

        assertThat(createSnapshot("alias", "audit,prod-*")).containsExactly("audit", "orders-1");
        assertThat(createSnapshot("date-math", "<orders-{now/y{d}}*>")).containsExactly("orders-1");
        assertThat(createSnapshot("all", "_all,-audit")).containsExactly("orders-1");
        client.delete("/orders-1").requireSuccess();
        assertThat(restoreSnapshot("alias", Map.of("indices", "-audit")).text()).contains("orders-1");
    }

    @Test
    void ignoresSpacesAroundIndexPatterns() {
        List.of("/audit", "/orders-1", "/orders-2")
                .forEach(path -> client.put(path, null).requireSuccess());

        assertThat(createSnapshot("first", "a*, o*")).containsExactly("audit", "orders-1", "orders-2");
        List<String> remainingNames = createSnapshot("second", " -o*");
        client.delete("/audit,orders-1,orders-2").requireSuccess();
        assertThat(restoreSnapshot("first", Map.of("indices", "a* , o*, -*2"))
                        .requireSuccess()
                        .at("/snapshot/indices"))
                .extracting(JsonNode::asText)
                .containsExactly("audit", "orders-1");
        assertThat(remainingNames).containsExactly("audit");
    }

    @Test
    void restoresGlobalStateLargerThanATransaction() {
        for (int number = 0; number < 14; number++) {
            client.put(
                            "/_index_template/large-" + number,
                            Map.of("index_patterns", "large-" + number, "_meta", Map.of("text", "x".repeat(330_000))))
                    .requireSuccess();
        }
        createSnapshot("first", "*");
        IntStream.range(0, 14)
                .forEach(number ->
                        client.delete("/_index_template/large-" + number).requireSuccess());

        assertThat(restoreSnapshot("first", Map.of("include_global_state", true))
                        .status())
                .isEqualTo(200);
        IntStream.range(0, 14)
                .forEach(
                        number -> client.get("/_index_template/large-" + number).requireSuccess());
    }

    @Test
    void snapshotAfterAnErasureSharesNoFileThatHoldsTheSource() throws Exception {
        client.put("/logs/_doc/erased", "{}").requireSuccess();
        client.put("/logs/_doc/retained", "{}").requireSuccess();
        client.delete("/logs/_doc/erased").requireSuccess();
        client.put("/logs/_doc/later", "{}").requireSuccess();
        createSnapshot("before", "*");
        List<Path> earlierFiles = listIncrements();
        Polling.waitUntil("the source is erased", () -> {
            client.post("/logs/_forcemerge").requireSuccess();
            return client.get("/logs/_operations?shard=0&from_seq_no=2").status() == 410;
        });
        client.put(REPOSITORY + "/after" + WAIT, Map.of("verify_reused_files", false))
                .requireSuccess();
        client.delete(REPOSITORY + "/before").requireSuccess();

        List<Path> laterFiles = listIncrements();
        assertThat(laterFiles).doesNotContainAnyElementsOf(earlierFiles);
        createSnapshot("incremental", "*");
        assertThat(listIncrements()).isEqualTo(laterFiles);
    }

    @Test
    void restoresDynamicFieldsLargerThanATransaction() {
        client.put("/logs", """
                {"settings": {"mapping.total_fields.limit": 100000},
                 "mappings": {"dynamic_templates": [{"strings": {"match_mapping_type": "string",
                   "mapping": {"type": "keyword", "fields": {"{name}_text": {"type": "text"}}}}}]}}""").requireSuccess();
        for (int start = 0; start < 50_000; start += 5_000) {
            client.put(
                            "/logs/_doc/" + start + "?refresh",
                            IntStream.range(start, start + 5_000)
                                    .boxed()
                                    .collect(Collectors.toMap(number -> "attribute_" + number, _ -> "x")))
                    .requireSuccess();
        }
        Polling.waitUntil(
                "every field has a type",
                Duration.ofMinutes(5),
                () -> client.get("/logs/_mapping").isSuccessful());
        createSnapshot("first", "*");
        client.delete("/logs").requireSuccess();

        assertThat(restoreSnapshot("first", Map.of()).status()).isEqualTo(200);
        assertThat(client.get("/logs/_count?q=attribute_49999.attribute_49999_text:x")
                        .requireSuccess()
                        .path("count")
                        .asInt())
                .isOne();
    }

    @Test
    void viewFromDuringTheRestoreIsNotUsedAfterIt() {
        for (int bulk = 0; bulk < 10; bulk++) {
            client.post("/logs/_bulk", "{\"index\":{}}\n{\"value\":1}\n".repeat(10_000))
                    .requireSuccess();
        }
        createSnapshot("first", "*");
        for (int round = 0; round < 4; round++) {
            client.delete("/logs").requireSuccess();
            var restore =
                    CompletableFuture.supplyAsync(() -> restoreSnapshot("first", Map.of()), Thread::startVirtualThread);
            Polling.waitUntil(
                    "the index exists", () -> client.get("/logs/_mapping").status() != 404);
            restore.join().requireSuccess();

            assertThat(client.get("/logs/_count").requireSuccess().path("count").asInt())
                    .isEqualTo(100_000);
        }
    }

    @Test
    void repeatedRestoreSkipsWhatIsComplete() throws Exception {
        client.put("/logs-1", Map.of("aliases", Map.of("current", Map.of()))).requireSuccess();
        client.put("/logs-1/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        Path increment;
        try (Stream<Path> files = Files.list(sharedDirectory.resolve("cluster/increments"))) {
            increment = files.findAny().orElseThrow();
        }
        client.put("/audit/_doc/1", "{}").requireSuccess();
        createSnapshot("second", "*");
        client.delete("/logs-1,audit").requireSuccess();
        flipLastByte(increment);
        assertThat(restoreSnapshot("second", Map.of()).text()).contains("corrupt");
        flipLastByte(increment);
        Polling.waitUntil(
                "one index is complete", () -> client.delete("/audit/_doc/1").isSuccessful());
        client.delete("/logs-1/_alias/current").requireSuccess();

        JsonResponse response = restoreSnapshot("second", Map.of());

        assertThat(response.status()).as(response.text()).isEqualTo(200);
        assertThat(client.get("/logs-1/_doc/1").status()).isEqualTo(200);
        assertThat(client.get("/audit/_doc/1").status()).isEqualTo(404);
        assertThat(client.get("/_alias/current").status()).isEqualTo(404);
        assertThat(restoreSnapshot("second", Map.of()).text()).contains("already exists");
    }

    @Test
    void patternsOmitAndNameAnIncompleteIndex() throws Exception {
        client.put("/logs-old/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        client.delete("/logs-old").requireSuccess();
        flipLastByte(listIncrements().getFirst());
        assertThat(restoreSnapshot("first", Map.of()).text()).contains("corrupt");
        client.put("/logs-live/_doc/1?refresh", "{}").requireSuccess();

        assertThat(createSnapshot("second", "*")).containsExactly("logs-live");
        assertThat(client.get(REPOSITORY + "/second").text()).contains("[logs-old] were being restored");
        assertThat(client.get("/_cat/indices/logs-old").text()).startsWith("yellow");
        JsonNode partial =
                client.get("/logs-*/_search?allow_partial_search_results=true").requireSuccess();
        assertThat(partial.at("/hits/hits").findValuesAsText("_index")).containsExactly("logs-live");
        assertThat(partial.at("/_shards/failed").asInt()).isOne();
        assertThat(partial.at("/_shards/failures").toString()).contains("[logs-old] is being restored");
        assertThat(List.of(
                        client.get("/logs-*/_search"),
                        client.get("/logs-old/_search?allow_partial_search_results=true"),
                        client.post("/logs-*/_pit?keep_alive=1m")))
                .extracting(JsonResponse::status)
                .containsOnly(503);
    }

    @Test
    void damagedDescriptionDoesNotDisableTheRepository() throws Exception {
        client.put("/logs/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        flipLastByte(sharedDirectory.resolve("cluster/snapshots/first.snapshot"));

        assertThat(client.put(REPOSITORY + "/second" + WAIT, null).status()).isEqualTo(200);
        assertThat(client.get(REPOSITORY + "/_all").requireSuccess().findValuesAsText("state"))
                .containsExactly("FAILED", "SUCCESS");
        assertThat(client.delete(REPOSITORY + "/second").status()).isEqualTo(200);
        assertThat(sharedDirectory.resolve("cluster/increments")).isNotEmptyDirectory();
    }

    /** Opening a named pipe blocks until it has a writer, as any file operation does on a hung mount. */
    @Test
    void hungRepositoryDelaysNoOtherRequest() throws Exception {
        client.put("/logs/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        CommandResult.runCommand(List.of("mkfifo", sharedDirectory + "/cluster/snapshots/hung.snapshot"))
                .requireStatus(0);
        for (int count = 0; count < 2 * Runtime.getRuntime().availableProcessors() + 8; count++) {
            CompletableFuture.runAsync(() -> restoreSnapshot("hung", Map.of()), Thread::startVirtualThread);

            assertThat(CompletableFuture.supplyAsync(
                            () -> client.get("/logs/_count").status(), Thread::startVirtualThread))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(200);
        }
    }

    @Test
    void renamedIndexStaysHidden() {
        client.put("/logs", Map.of("settings", Map.of("hidden", true))).requireSuccess();
        client.put("/logs/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        restoreSnapshot("first", Map.of("rename_pattern", ".+", "rename_replacement", "copy"))
                .requireSuccess();

        assertThat(client.get("/c*/_count").requireSuccess().required("count").asInt())
                .isZero();
    }

    @Test
    void rolloverReusesARestoredSuccessor() {
        client.put("/events-1", Map.of("aliases", Map.of("current", Map.of()))).requireSuccess();
        assertThat(client.post("/current/_rollover?timeout=100ms", Map.of("settings", Map.of("number_of_replicas", 2)))
                        .status())
                .isEqualTo(503);
        client.put("/events-000002/_settings", Map.of("number_of_replicas", 0)).requireSuccess();
        createSnapshot("first", "*");
        client.delete("/events-1,events-000002").requireSuccess();
        restoreSnapshot("first", Map.of()).requireSuccess();

        assertThat(client.post("/current/_rollover").getJson().path("new_index").asText())
                .isEqualTo("events-000002");
    }

    /** The paths have 13 MB, and the limit is 11 MB. */
    @Test
    void restoresDynamicFieldsThatFitTheMetadataOnlyCompressed() throws Exception {
        cluster.close();
        cluster = TestCluster.builder(1)
                .withHeap("256m")
                .withSetting("path.repo", sharedDirectory.toString())
                .start();
        client = cluster.getClient();
        registerRepository(client).requireSuccess();
        List<String> names =
                IntStream.range(0, 26).mapToObj(number -> "app-" + number).toList();
        for (String name : names) {
            Map<String, Integer> document = IntStream.range(0, 1000)
                    .boxed()
                    .collect(Collectors.toMap(number -> "x".repeat(500) + name + "-" + number, number -> number));
            client.put("/" + name + "/_doc/1?refresh", document).requireSuccess();
        }
        JsonNode expectedMapping = client.get("/app-0/_mapping").requireSuccess();
        createSnapshot("first", "*");
        client.delete("/" + String.join(",", names)).requireSuccess();

        assertThat(restoreSnapshot("first", Map.of()).status()).isEqualTo(200);

        assertThat(client.get("/app-0/_mapping").requireSuccess()).isEqualTo(expectedMapping);
    }

    /** Each mapping fills a transaction, so the refusal comes after the first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusedRestoreLeavesNoIndex(boolean exceedsShardLimit) {
        for (int number = 1; number <= 3; number++) {
            client.put(
                            "/app-" + number,
                            Map.of(
                                    "aliases", Map.of("app", Map.of("is_write_index", number == 3)),
                                    "mappings", Map.of("_meta", Map.of("text", "x".repeat(900_000)))))
                    .requireSuccess();
        }
        createSnapshot("first", "*");
        client.delete("/app-1,app-2,app-3").requireSuccess();
        client.put("/app-4", Map.of("aliases", Map.of("app", Map.of("is_write_index", !exceedsShardLimit))))
                .requireSuccess();
        if (exceedsShardLimit) {
            client.put("/other?wait_for_active_shards=0", Map.of("settings", Map.of("number_of_shards", 4997)))
                    .requireSuccess();
        }

        assertThat(restoreSnapshot("first", Map.of()).status()).isEqualTo(400);
        assertThat(client.get("/_alias/app").requireSuccess().fieldNames())
                .toIterable()
                .containsExactly("app-4");
    }

    @Test
    void restoreOfManyIndicesFitsASmallHeap() throws Exception {
        String prefix = "n".repeat(240);
        try (TestCluster small = TestCluster.builder(1)
                .withHeap("192m")
                .withSetting("path.repo", sharedDirectory.toString())
                .start()) {
            client = small.getClient();
            registerRepository(client).requireSuccess();
            client.post(
                            "/_bulk",
                            IntStream.range(0, 900)
                                    .mapToObj(number -> "{\"index\":{\"_index\":\"" + prefix + number + "\"}}\n{}\n")
                                    .collect(Collectors.joining()))
                    .requireSuccess();
            assertThat(createSnapshot("first", "*")).hasSize(900);
        }
        try (TestCluster small = TestCluster.builder(1)
                .withHeap("192m")
                .withSetting("path.repo", sharedDirectory.toString())
                .start()) {
            client = small.getClient().withTimeout(Duration.ofMinutes(5));
            registerRepository(client).requireSuccess();

            assertThat(restoreSnapshot("first", Map.of()).status()).isEqualTo(200);
            assertThat(client.get("/_count").requireSuccess().path("count").asInt())
                    .isEqualTo(900);
        }
    }

    @Test
    void snapshotFailsIfAnIndexThatItNamesIsDeleted() {
        client.put("/logs/_doc/1", "{}").requireSuccess();
        // The snapshot waits for the shard, which has no node.
        client.put("/_cluster/drain/node-1", null).requireSuccess();
        client.put("/orders?wait_for_active_shards=0", null).requireSuccess();
        client.put(REPOSITORY + "/first", Map.of("indices", "logs,orders")).requireSuccess();
        client.delete("/orders").requireSuccess();
        Polling.waitUntil(
                "the snapshot ends",
                () -> !client.get(REPOSITORY + "/first").text().contains("IN_PROGRESS"));

        assertThat(client.get(REPOSITORY + "/first").text()).contains("FAILED", "[orders] were deleted");
    }

    @Test
    void restoredIndexMatchesWhatTheOriginalDid() {
        client.put("/logs", """
                {"settings": {"number_of_shards": 2}, "mappings": {"properties": {"http": {"dynamic": false, "type": "object"}}}}""").requireSuccess();
        List<String> updates = List.of(
                "{'properties':{'http.code':{'type':'long'}}}",
                "{'properties':{'message':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}",
                "{'properties':{'site':{'type':'constant_keyword','value':'east'}}}",
                "{'dynamic':false}");
        for (int version = 0; version <= updates.size(); version++) {
            client.put(
                            "/logs/_doc/" + version,
                            Map.of("http", Map.of("code", 1), "message", "ok", "field" + version, 1))
                    .requireSuccess();
            // A new limit is a mapping version with the same JSON.
            client.put("/logs/_settings", Map.of("mapping.total_fields.limit", 100 + version))
                    .requireSuccess();
            if (version < updates.size()) {
                client.put("/logs/_mapping", updates.get(version).replace('\'', '"'))
                        .requireSuccess();
            }
        }
        JsonNode originalMapping = client.get("/logs/_mapping").requireSuccess();

        for (int restoreCount = 0; restoreCount < 3; restoreCount++) {
            assertThat(Stream.of("http.code:1", "message.raw:ok", "site:east", "field3:1", "field4:1", "message:ok")
                            .map(this::countLogs))
                    .as("restoreCount=%d", restoreCount)
                    .containsExactly(4, 3, 2, 1, 0, 5);
            createSnapshot("snapshot-" + restoreCount, "*");
            client.delete("/logs").requireSuccess();
            restoreSnapshot("snapshot-" + restoreCount, Map.of()).requireSuccess();
        }
        assertThat(client.get("/logs/_mapping").requireSuccess()).isEqualTo(originalMapping);
        client.put("/logs/_doc/new?refresh", Map.of("message", "ok")).requireSuccess();
        assertThat(countLogs("message.raw:ok")).isEqualTo(4);
    }

    @Test
    void restoresMappingVersionsLargerThanATransaction() {
        client.put("/logs", Map.of("mappings", Map.of("dynamic", false))).requireSuccess();
        for (int version = 0; version < 14; version++) {
            client.put("/logs/_doc/" + version, Map.of("field10", 1)).requireSuccess();
            client.put(
                            "/logs/_mapping",
                            Map.of(
                                    "_meta", Map.of("text", "x".repeat(330_000)),
                                    "properties", Map.of("field" + version, Map.of("type", "long"))))
                    .requireSuccess();
        }
        createSnapshot("first", "*");
        client.delete("/logs").requireSuccess();

        restoreSnapshot("first", Map.of()).requireSuccess();

        assertThat(countLogs("field10:1")).isEqualTo(3);
    }

    private int countLogs(String query) {
        return client.get("/logs/_count?q=" + query)
                .requireSuccess()
                .required("count")
                .asInt();
    }

    @Test
    void refusedRestoreKeepsTheIndexOfAConcurrentOne() {
        client.put("/monday/_doc/1", "{}").requireSuccess();
        client.put("/tuesday/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        for (int round = 0; round < 5; round++) {
            String target = "restored-" + round;
            List<CompletableFuture<JsonResponse>> restores = Stream.of("monday", "tuesday")
                    .map(name -> CompletableFuture.supplyAsync(
                            () -> restoreSnapshot(
                                    "first",
                                    Map.of("indices", name, "rename_pattern", ".+", "rename_replacement", target)),
                            Thread::startVirtualThread))
                    .toList();

            assertThat(restores.stream().map(restore -> restore.join().status()))
                    .containsExactlyInAnyOrder(200, 400);
            client.get("/" + target + "/_doc/1").requireSuccess();
        }
    }

    private List<Path> listIncrements() throws IOException {
        try (Stream<Path> files = Files.list(sharedDirectory.resolve("cluster/increments"))) {
            return files.toList();
        }
    }

    private static JsonResponse registerRepository(JsonClient client) {
        return client.put(REPOSITORY, Map.of("type", "fs", "settings", Map.of("location", "cluster")));
    }

    @Test
    void ordersGenerationsThatAreRestoredOneAtATime() {
        client.put("/_data_stream/logs-app-default", null).requireSuccess();
        for (int count = 0; count < 2; count++) {
            client.post("/logs-app-default/_rollover").requireSuccess();
        }
        client.put("/logs-app-default/_create/1", "{}").requireSuccess();
        List<String> names =
                createSnapshot("stream", "logs-app-default").stream().sorted().toList();
        for (List<Integer> order : List.of(List.of(0, 1, 2), List.of(2, 0, 1))) {
            client.delete("/_data_stream/logs-app-default").requireSuccess();
            order.forEach(index -> restoreSnapshot("stream", Map.of("indices", names.get(index)))
                    .requireSuccess());

            assertThat(client.get("/_data_stream/logs-app-default")
                            .requireSuccess()
                            .findValuesAsText("index_name"))
                    .isEqualTo(names);
            assertThat(client.put("/logs-app-default/_create/1", "{}").status()).isEqualTo(409);
            client.post("/logs-app-default/_rollover").requireSuccess();
        }
    }

    @Test
    void restartsTheAgeOfAWriteIndexThatARestoreReplaces() {
        client.put("/_data_stream/logs-app-default", null).requireSuccess();
        client.post("/logs-app-default/_rollover").requireSuccess();
        List<String> names =
                createSnapshot("stream", "logs-app-default").stream().sorted().toList();
        client.delete("/_data_stream/logs-app-default").requireSuccess();
        restoreSnapshot("stream", Map.of("indices", names.getFirst())).requireSuccess();
        client.put("/logs-app-default/_create/1", "{}").requireSuccess();
        long writeMillis = System.currentTimeMillis();

        restoreSnapshot("stream", Map.of("indices", names.getLast())).requireSuccess();

        assertThat(client.get("/" + names.getFirst() + "/_settings")
                        .requireSuccess()
                        .findPath("rollover_date")
                        .asLong())
                .isGreaterThanOrEqualTo(writeMillis);
    }

    @Test
    void restoresARecreatedDataStreamUnderAnotherName() {
        client.put("/logs-app-default/_create/1", "{}").requireSuccess();
        client.post("/logs-app-default/_rollover").requireSuccess();
        client.put("/logs-app-default/_create/2", "{}").requireSuccess();
        List<String> names =
                createSnapshot("stream", "logs-app-default").stream().sorted().toList();
        client.delete("/_data_stream/logs-app-default").requireSuccess();
        client.put("/logs-app-default/_create/live?refresh", "{}").requireSuccess();

        Map.of("^logs-(.+)-default$", "logs-$1-copy", "default", "old", "(.+)", "$1.restored")
                .forEach((pattern, replacement) -> {
                    restoreSnapshot("stream", Map.of("rename_pattern", pattern, "rename_replacement", replacement))
                            .requireSuccess();

                    String stream = "logs-app-default".replaceAll(pattern, replacement);
                    assertThat(client.get("/_data_stream/" + stream)
                                    .requireSuccess()
                                    .findValuesAsText("index_name"))
                            .isEqualTo(names.stream()
                                    .map(name -> name.replace("logs-app-default", stream))
                                    .toList());
                    assertThat(client.get("/" + stream + "/_search")
                                    .requireSuccess()
                                    .findValuesAsText("_id"))
                            .containsExactlyInAnyOrder("1", "2");
                    assertThat(client.put("/" + stream + "/_create/2", "{}").status())
                            .isEqualTo(409);
                    assertThat(client.post("/" + stream + "/_rollover")
                                    .requireSuccess()
                                    .path("new_index")
                                    .asText())
                            .endsWith("-000003");
                });
        assertThat(client.get("/logs-app-default/_search").requireSuccess().findValuesAsText("_id"))
                .containsExactly("live");
    }

    @Test
    void renamesABackingIndexOnlyWithItsStreamOrToAPlainIndex() {
        client.put("/_data_stream/logs-app-default", null).requireSuccess();
        createSnapshot("stream", "logs-app-default");
        client.delete("/_data_stream/logs-app-default").requireSuccess();

        Map.of("^logs-(.+)-000001", "copy-$1", "000001", "000002", "app", "a b")
                .forEach((pattern, replacement) -> assertThat(restoreSnapshot(
                                        "stream", Map.of("rename_pattern", pattern, "rename_replacement", replacement))
                                .status())
                        .isEqualTo(400));
        restoreSnapshot("stream", Map.of("rename_pattern", "^\\.ds-(.+)", "rename_replacement", "copy-$1"))
                .requireSuccess();
        assertThat(client.get("/_data_stream/logs-app-default").status()).isEqualTo(404);
    }

    @Test
    void refusesATemplateThatOverlapsAStoredOne() {
        Map<String, Object> template = Map.of("index_patterns", List.of("app-*"), "priority", 500);
        client.put("/_index_template/old", template).requireSuccess();
        client.put("/events", null).requireSuccess();
        createSnapshot("templates", "events");
        client.delete("/events").requireSuccess();
        client.delete("/_index_template/old").requireSuccess();
        client.put("/_index_template/new", template).requireSuccess();

        assertThat(restoreSnapshot("templates", Map.of("include_global_state", true))
                        .text())
                .contains("with the same priority=500");
        assertThat(client.get("/events").status()).isEqualTo(404);
        client.delete("/_index_template/new").requireSuccess();
        client.put("/_index_template/old", template).requireSuccess();
        restoreSnapshot("templates", Map.of("include_global_state", true)).requireSuccess();
    }

    @Test
    void refusesATemplateThatDetachesADataStream() {
        client.put("/_index_template/daily", Map.of("index_patterns", "app-*", "priority", 200))
                .requireSuccess();
        createSnapshot("templates", "*");
        client.delete("/_index_template/daily").requireSuccess();
        client.put("/_index_template/streams", Map.of("index_patterns", "app-*", "data_stream", Map.of()))
                .requireSuccess();
        client.put("/_data_stream/app-audit", null).requireSuccess();

        assertThat(restoreSnapshot("templates", Map.of("include_global_state", true))
                        .text())
                .contains("would leave data stream [app-audit]");
        assertThat(client.get("/_index_template/daily").status()).isEqualTo(404);
        client.delete("/_data_stream/app-audit").requireSuccess();
        restoreSnapshot("templates", Map.of("include_global_state", true)).requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rolloverAliasKeepsItsWriteIndex(boolean wasExplicit) {
        client.put("/app-1", Map.of("aliases", Map.of("app", wasExplicit ? Map.of("is_write_index", true) : Map.of())))
                .requireSuccess();
        client.put("/app/_doc/old", "{}").requireSuccess();
        createSnapshot("first", "*");
        client.post("/app/_rollover").requireSuccess();
        client.delete("/app-1").requireSuccess();
        client.put("/app-000002/_alias/app", null).requireSuccess();

        restoreSnapshot("first", Map.of()).requireSuccess();

        assertThat(client.put("/app/_doc/new?refresh", "{}").text()).contains("app-000002");
        assertThat(client.get("/app/_count").requireSuccess().path("count").asInt())
                .isEqualTo(2);
        assertThat(client.post("/app/_rollover").text()).contains("app-000003");
    }

    /** The restored index is a later generation if the alias rolls over, and an earlier one otherwise. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aliasKeepsItsImplicitWriteIndex(boolean isRolloverAlias) {
        String restoredIndex = isRolloverAlias ? "app-3" : "app-1";
        Map<String, Object> definition = Map.of(
                "aliases",
                Map.of("app", Map.of()),
                "settings",
                isRolloverAlias ? Map.of("lifecycle.rollover_alias", "app") : Map.of());
        client.put("/" + restoredIndex, definition).requireSuccess();
        client.put("/app/_doc/old", "{}").requireSuccess();
        createSnapshot("first", "*");
        client.delete("/" + restoredIndex).requireSuccess();
        client.put("/app-2", definition).requireSuccess();
        client.put("/app/_doc/live", "{}").requireSuccess();

        restoreSnapshot("first", Map.of()).requireSuccess();

        String writeIndex =
                client.put("/app/_doc/new", "{}").getJson().path("_index").asText();
        assertThat(writeIndex).isEqualTo("app-2");
    }

    @Test
    void recreatedAliasRollsOverPastARestoredGeneration() {
        Map<String, Object> definition = Map.of("aliases", Map.of("app", Map.of()));
        client.put("/app-000001", definition).requireSuccess();
        client.post("/app/_rollover").requireSuccess();
        createSnapshot("first", "app-000002");
        client.delete("/app-000001,app-000002").requireSuccess();
        client.put("/app-000001", definition).requireSuccess();
        restoreSnapshot("first", Map.of()).requireSuccess();

        JsonResponse rollover = client.post("/app/_rollover");

        assertThat(rollover.requireSuccess().path("new_index").asText()).isEqualTo("app-000003");
    }

    /** Each generation was the write index when its snapshot was taken. */
    @Test
    void latestRestoredGenerationIsTheWriteIndex() {
        client.put("/app-000001", Map.of("aliases", Map.of("app", Map.of()))).requireSuccess();
        client.put("/_data_stream/logs-app-default", null).requireSuccess();
        for (int generation = 1; generation <= 3; generation++) {
            createSnapshot("generation-" + generation, "*-00000" + generation);
            client.post("/app/_rollover").requireSuccess();
            client.post("/logs-app-default/_rollover").requireSuccess();
        }
        client.delete("/app-000001,app-000002,app-000003,app-000004").requireSuccess();
        client.delete("/_data_stream/logs-app-default").requireSuccess();

        List.of(2, 1, 3)
                .forEach(generation ->
                        restoreSnapshot("generation-" + generation, Map.of()).requireSuccess());

        assertThat(List.of("/app/_doc", "/logs-app-default/_doc"))
                .allSatisfy(path -> assertThat(client.post(path, "{}")
                                .requireSuccess()
                                .path("_index")
                                .asText())
                        .endsWith("-000003"));
    }

    @Test
    void restoredWriteIndexRestartsTheAgeOfItsSubstitute() {
        client.put(
                        "/app-1",
                        Map.of(
                                "aliases",
                                Map.of("app", Map.of()),
                                "settings",
                                Map.of("lifecycle.rollover_alias", "app")))
                .requireSuccess();
        client.put("/app-2", Map.of("aliases", Map.of("app", Map.of("is_write_index", true))))
                .requireSuccess();
        createSnapshot("first", "*");
        client.delete("/app-2").requireSuccess();
        client.put("/app/_doc/1", "{}").requireSuccess();
        long writeMillis = System.currentTimeMillis();

        restoreSnapshot("first", Map.of("indices", "app-2")).requireSuccess();

        assertThat(client.put("/app/_doc/2", "{}").text()).contains("app-2");
        assertThat(client.get("/app-1/_settings")
                        .requireSuccess()
                        .findPath("rollover_date")
                        .asLong())
                .isGreaterThanOrEqualTo(writeMillis);
    }

    @Test
    void earlierGenerationWithALongerNameLeavesTheWriteIndex() {
        Map<String, Object> definition =
                Map.of("settings", Map.of("lifecycle.rollover_alias", "app"), "aliases", Map.of("app", Map.of()));
        client.put("/app-2026.12.01-000001", definition).requireSuccess();
        createSnapshot("first", "*");
        client.delete("/app-2026.12.01-000001").requireSuccess();
        client.put("/app-000002", definition).requireSuccess();

        restoreSnapshot("first", Map.of("indices", "*")).requireSuccess();

        assertThat(client.put("/app/_doc/1", "{}").getJson().path("_index").asText())
                .isEqualTo("app-000002");
    }

    @Test
    void oldestRestoredIndexDoesNotBecomeTheWriteIndex() {
        List<String> names = List.of("app-1", "app-2", "app-3");
        for (String name : names) {
            client.put(
                            "/" + name,
                            Map.of(
                                    "settings",
                                    Map.of("lifecycle.rollover_alias", "app"),
                                    "aliases",
                                    Map.of("app", name.equals("app-3") ? Map.of("is_write_index", true) : Map.of())))
                    .requireSuccess();
        }
        createSnapshot("first", "*");
        client.delete("/" + String.join(",", names)).requireSuccess();

        names.forEach(name -> restoreSnapshot("first", Map.of("indices", name)));

        assertThat(client.put("/app/_doc/1", "{}").text()).contains("app-3");
    }

    @Test
    void interruptedDeletionCanBeRepeated() throws Exception {
        client.put("/logs/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "*");
        Path unreadable = Files.createSymbolicLink(
                sharedDirectory.resolve("cluster/snapshots/other.snapshot"), Path.of("absent"));
        assertThat(client.delete(REPOSITORY + "/first").status()).isEqualTo(500);
        Files.delete(unreadable);

        assertThat(client.get(REPOSITORY + "/first").text()).contains("FAILED", "deletion");
        assertThat(restoreSnapshot("first", Map.of()).text()).contains("state=FAILED");
        assertThat(client.delete(REPOSITORY + "/first").status()).isEqualTo(200);
        assertThat(listIncrements()).isEmpty();
        assertThat(sharedDirectory.resolve("cluster/snapshots")).isEmptyDirectory();
    }

    /** The tasks of each location have two threads, so those of the first request wait behind two named pipes. */
    @Test
    void restoreSucceedsIfAnotherRequestCompletesIt() throws Exception {
        client.put("/blocked-1/_doc/1", "{}").requireSuccess();
        client.put("/blocked-2/_doc/1", "{}").requireSuccess();
        createSnapshot("blocked", "*");
        List<Path> pipes = listIncrements();
        client.put("/logs/_doc/1", "{}").requireSuccess();
        createSnapshot("first", "logs");
        client.delete("/blocked-1,blocked-2,logs").requireSuccess();
        for (Path pipe : pipes) {
            Files.delete(pipe);
            CommandResult.runCommand(List.of("mkfifo", pipe.toString())).requireStatus(0);
        }
        Files.createSymbolicLink(sharedDirectory.resolve("link"), Path.of("cluster"));
        client.put("/_snapshot/link", Map.of("type", "fs", "settings", Map.of("location", "link")))
                .requireSuccess();
        client.post(REPOSITORY + "/blocked/_restore").requireSuccess();
        client.get("/_cluster/health?wait_for_active_shards=all").requireSuccess();
        var restore =
                CompletableFuture.supplyAsync(() -> restoreSnapshot("first", Map.of()), Thread::startVirtualThread);
        Polling.waitUntil(
                "the index exists", () -> client.get("/logs/_settings").isSuccessful());
        client.post("/_snapshot/link/first/_restore" + WAIT);
        client.delete("/logs/_doc/1").requireSuccess();

        for (Path pipe : pipes) {
            try (var _ = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                Files.delete(pipe);
            }
        }

        assertThat(restore.join().status()).as(restore.join().text()).isEqualTo(200);
        assertThat(client.get("/logs/_doc/1").status()).isEqualTo(404);
    }

    @Test
    void refusesAComponentThatBreaksANewerTemplate() {
        RestChecker rest = new RestChecker(client);
        rest.sendRequest("PUT /_component_template/base {'template':{'settings':{'number_of_shards':1}}}");
        createSnapshot("global", "*");
        rest.sendRequest("""
                PUT /_component_template/base {'template':{'settings':{
                 'analysis':{'normalizer':{'lower':{'type':'custom','filter':['lowercase']}}}}}}""");
        rest.sendRequest("""
                PUT /_index_template/labeled {'index_patterns':['labeled-*'],'data_stream':{},'composed_of':['base'],
                 'template':{'mappings':{'properties':{'label':{'type':'keyword','normalizer':'lower'}}}}}""");

        assertThat(restoreSnapshot("global", Map.of("include_global_state", true))
                        .text())
                .contains("index template [labeled] invalid");
        rest.checkStatus("POST /labeled-us/_doc {}", 201);

        rest.sendRequest(
                "PUT /_index_template/labeled {'index_patterns':['labeled-*'],'data_stream':{},'composed_of':['base']}");
        restoreSnapshot("global", Map.of("include_global_state", true)).requireSuccess();
    }

    private List<String> createSnapshot(String name, String indices) {
        return client.put(REPOSITORY + "/" + name + WAIT, Map.of("indices", indices))
                .requireSuccess()
                .at("/snapshot/indices")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    private JsonResponse restoreSnapshot(String name, Map<String, Object> body) {
        return client.post(REPOSITORY + "/" + name + "/_restore" + WAIT, body);
    }
}
