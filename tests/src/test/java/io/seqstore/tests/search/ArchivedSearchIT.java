package io.seqstore.tests.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index gives the same answers from its archive, its mount and its restore as from its copies, through a cache that is smaller than it. */
class ArchivedSearchIT {
    private static final String REPOSITORY = "/_snapshot/cold";
    private static final String WAIT = "?wait_for_completion=true";
    private static final int LOG_COUNT = 60_000;
    private static final int CACHE_BYTES = 1 << 20;

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(3)
                .withSetting("path.repo", directory.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("archive.cache.size", CACHE_BYTES + "b")
                .start();
        client = cluster.getClient();
        client.put(REPOSITORY, "{\"type\":\"fs\",\"settings\":{\"location\":\"cold\"}}")
                .requireSuccess();
        for (boolean merges : List.of(true, false)) {
            client.put("/_ilm/policy/merge-" + merges, """
                    {"policy":{"phases":{"frozen":{"actions":{"searchable_snapshot":{"snapshot_repository":"cold","force_merge_index":%s}}}}}}""".formatted(merges)).requireSuccess();
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void indexesAKeyUnderTheTypeThatAnotherUploadDecides() {
        client.put("/siblings", """
                        {"settings":{"number_of_shards":3},
                         "mappings":{"subobjects":false,"properties":{"http":{"type":"flattened"}}}}""").requireSuccess();
        for (int id = 0; id < 9; id++) {
            client.put("/siblings/_doc/" + id, "{\"http\":{\"size\":90}}").requireSuccess();
        }
        client.post("/siblings/_flush").requireSuccess();
        client.put("/siblings/_doc/dotted", "{\"http.size\":1000}").requireSuccess();
        archiveIndex("siblings", false);

        assertThat(client.post("/siblings/_search", "{\"aggs\":{\"sizes\":{\"sum\":{\"field\":\"http.size\"}}}}")
                        .requireSuccess()
                        .at("/aggregations/sizes/value")
                        .asInt())
                .isEqualTo(1810);
    }

    @Test
    void answersRandomRequestsAsItsCopiesDid() {
        client.put("/random", "{\"settings\":{\"number_of_shards\":3}}").requireSuccess();
        List<String> bulks = new RandomDocuments(new RandomValues(1), DocumentShape.ARBITRARY, 0).createBulks(2000);
        for (String bulk : bulks) {
            writeBulk("random", bulk);
            client.post("/random/_flush").requireSuccess();
            // Several mapping versions, of which two are equal.
            client.put("/random/_settings", Map.of("index.mapping.total_fields.limit", 1000 + bulk.length() % 1000))
                    .requireSuccess();
        }
        client.put("/random/_mapping", "{\"properties\":{\"later\":{\"type\":\"keyword\"}}}")
                .requireSuccess();
        writeBulk("random", "{\"index\":{\"_id\":\"last\"}}\n{\"uid\":9000,\"later\":\"x\"}\n");
        RandomQueries queries = new RandomQueries(new RandomValues(2), true);
        List<String> bodies = IntStream.range(0, 150)
                .mapToObj(number -> switch (number % 3) {
                    case 0 -> RandomRequests.createFilterRequest(queries);
                    case 1 -> RandomRequests.createAggregationRequest(queries);
                    default -> RandomRequests.createSortRequest(queries);
                })
                .toList();
        List<String> ids =
                IntStream.range(0, 300).mapToObj(number -> "id-" + number).toList();
        List<JsonNode> expected = readAnswers("random", bodies, ids);
        assertThat(expected.stream().filter(answer -> answer.has("hits")).count())
                .isGreaterThan(130);

        String snapshot = archiveIndex("random", /* merges= */ false);
        assertSameAnswers(expected, readAnswers("random", bodies, ids));

        client.delete("/random").requireSuccess();
        client.post(snapshot + "/_mount" + WAIT, Map.of("index", "random")).requireSuccess();
        assertSameAnswers(expected, readAnswers("random", bodies, ids));
        assertThat(countCopies("random")).isZero();
    }

    @Test
    void keepsOpenViewsAndColdReadsRight() throws IOException {
        List<String> ids = fillLogs("logs");
        List<String> bodies = List.of(
                "{\"query\":{\"term\":{\"trace\":\"" + formatTrace(41_234) + "\"}}}",
                "{\"query\":{\"wildcard\":{\"trace\":\"*" + formatTrace(777).substring(20) + "\"}}}",
                "{\"query\":{\"match\":{\"message\":\"31337\"}},\"sort\":[\"number\"]}",
                "{\"size\":700,\"query\":{\"term\":{\"level\":\"level-3\"}},\"sort\":[{\"@timestamp\":\"desc\"}]}",
                "{\"size\":0,\"aggs\":{\"a\":{\"date_histogram\":{\"field\":\"@timestamp\",\"fixed_interval\":\"1h\"},\"aggs\":{\"b\":{\"sum\":{\"field\":\"bytes\"}}}}}}",
                "{\"size\":5,\"sort\":[\"trace\"]}",
                "{\"query\":{\"ids\":{\"values\":[\"" + ids.get(5) + "\"]}}}");
        List<JsonNode> expected = readAnswers("logs", bodies, ids);
        assertThat(expected.subList(0, bodies.size()))
                .allMatch(answer -> answer.at("/hits/total/value").asInt() > 0);
        List<JsonNode> expectedRows = readRows();
        JsonNode firstPage = client.post("/logs/_search?scroll=5m", "{\"size\":5000,\"sort\":[\"_doc\"]}")
                .requireSuccess();
        String pointInTime = client.post("/logs/_pit?keep_alive=5m")
                .requireSuccess()
                .path("id")
                .asText();

        archiveIndex("logs", /* merges= */ true);

        assertThat(readScroll(firstPage)).isEqualTo(LOG_COUNT);
        assertThat(countInPointInTime(pointInTime)).isEqualTo(LOG_COUNT);
        assertSameAnswers(expectedRows, readRows());
        assertSameAnswers(expected, readAnswers("logs", bodies, ids));
        assertThat(readScroll(client.post("/logs/_search?scroll=5m", "{\"size\":5000,\"sort\":[\"_doc\"]}")
                        .requireSuccess()))
                .isEqualTo(LOG_COUNT);
        assertThat(countInPointInTime(client.post("/logs/_pit?keep_alive=5m")
                        .requireSuccess()
                        .path("id")
                        .asText()))
                .isEqualTo(LOG_COUNT);
        for (LocalNode node : cluster.getNodes()) {
            Polling.waitUntil(
                    "the cache is within its limit",
                    () -> readMetric(node.name(), "seqstore_archive_cache_bytes") <= CACHE_BYTES);
        }
        assertThat(cluster.getNodes().stream()
                        .mapToDouble(node -> readMetric(node.name(), "seqstore_archive_fetched_bytes_total"))
                        .sum())
                .isGreaterThan(3.0 * CACHE_BYTES);

        for (LocalNode node : cluster.getNodes()) {
            damageFiles(node.getDataDirectory().resolve("archive-cache"), _ -> true);
        }
        assertSameAnswers(expected, readAnswers("logs", bodies, ids));
    }

    @Test
    void waitsUntilCompactionHasDroppedDeletedDocuments() {
        // Only a point in time on the primary holds back its compaction.
        client.put("/erased", Map.of("settings", Map.of("number_of_replicas", 0)))
                .requireSuccess();
        client.put("/erased/_doc/kept", "{}").requireSuccess();
        client.put("/erased/_doc/secret?refresh=true", "{}").requireSuccess();
        String pointInTime = client.post("/erased/_pit?keep_alive=5m")
                .requireSuccess()
                .path("id")
                .asText();
        client.delete("/erased/_doc/secret").requireSuccess();

        client.put("/erased/_settings", Map.of("index.lifecycle.name", "merge-true"))
                .requireSuccess();

        Polling.waitUntil(
                "the upload is delayed or complete",
                () -> client.get("/erased/_ilm/explain").text().contains("deleted or overwritten")
                        || !readSetting("erased", "index.store.snapshot.snapshot_name")
                                .isEmpty());
        assertThat(readSetting("erased", "index.store.snapshot.snapshot_name")).isEmpty();
        client.send("DELETE", "/_pit", Map.of("id", pointInTime)).requireSuccess();
        waitForArchive("erased");
        assertThat(client.get("/erased/_count").requireSuccess().path("count").asInt())
                .isOne();
    }

    @Test
    void reportsADamagedStoreInsteadOfFewerHits() throws IOException {
        fillLogs("damaged");
        String snapshot = archiveIndex("damaged", /* merges= */ true);
        assertThat(client.post("/damaged/_verify")
                        .requireSuccess()
                        .path("consistent")
                        .asBoolean())
                .isTrue();

        damageFiles(
                directory.resolve("cold/archives").resolve(Path.of(snapshot).getFileName()),
                file -> file.toString().endsWith(".data"));

        JsonResponse search = client.post("/damaged/_search", "{\"size\":10000}");
        assertThat(search.status()).isEqualTo(503);
        assertThat(search.text()).contains("checksum mismatch");
        assertThat(client.post("/damaged/_verify")
                        .requireSuccess()
                        .path("consistent")
                        .asBoolean(true))
                .isFalse();
    }

    @Test
    void refusesChangesAndSaysHowToRestore() {
        client.put("/small", "{\"settings\":{\"number_of_shards\":4},\"aliases\":{\"tiny\":{}}}")
                .requireSuccess();
        writeBulk("small", "{\"index\":{\"_id\":\"1\"}}\n{\"value\":1}\n");
        String snapshot = archiveIndex("small", /* merges= */ true);

        assertThat(List.of(
                        client.put("/small/_doc/2", "{}"),
                        client.post("/tiny/_doc", "{}"),
                        client.delete("/small/_doc/1"),
                        client.post("/small/_update/1", "{\"doc\":{}}")))
                .allMatch(response ->
                        response.status() == 403 && response.text().contains("POST " + snapshot + "/_restore"));
        assertThat(client.post("/small/_delete_by_query", "{\"query\":{\"match_all\":{}}}")
                        .text())
                .contains(snapshot + "/_restore");
        assertThat(client.put("/small/_settings", "{\"index.archive.content\":null}")
                        .status())
                .isEqualTo(400);
        assertThat(client.delete(snapshot).text()).contains("is mounted by index [small]");
        assertThat(client.delete(REPOSITORY).text()).contains("repository_conflict_exception");
        assertThat(client.put(REPOSITORY, "{\"type\":\"fs\",\"settings\":{\"location\":\"other\"}}")
                        .text())
                .contains("repository_conflict_exception");
        assertThat(client.get("/_cat/indices/small?h=health,rep,docs.count")
                        .text()
                        .strip())
                .isEqualTo("green 0 1");
        assertThat(client.get("/_cat/shards/small?h=prirep,state").text().lines())
                .hasSize(4)
                .containsOnly("p STARTED");
        assertThat(client.get("/small/_stats").requireSuccess().path("_shards").toString())
                .isEqualTo("{\"total\":4,\"successful\":4,\"failed\":0}");
        assertThat(List.of("_refresh", "_flush", "_forcemerge"))
                .allSatisfy(action -> assertThat(client.post("/small/" + action)
                                .requireSuccess()
                                .path("_shards")
                                .toString())
                        .isEqualTo("{\"total\":0,\"successful\":0,\"failed\":0}"));
        assertThat(client.get("/small/_ilm/explain")
                        .requireSuccess()
                        .at("/indices/small/phase")
                        .asText())
                .isEqualTo("frozen");
        client.put("/small/_mapping", "{\"properties\":{\"other\":{\"type\":\"alias\",\"path\":\"value\"}}}")
                .requireSuccess();
        assertThat(client.get("/tiny/_count?q=other:1")
                        .requireSuccess()
                        .path("count")
                        .asInt())
                .isOne();

        client.put(REPOSITORY + "/backup" + WAIT, Map.of("indices", "small")).requireSuccess();
        client.post(
                        snapshot + "/_restore" + WAIT,
                        Map.of("rename_pattern", "small", "rename_replacement", "from-archive"))
                .requireSuccess();
        assertThat(client.get("/from-archive/_source/1").text()).isEqualTo("{\"value\":1}");
        client.delete("/small").requireSuccess();
        client.delete(snapshot).requireSuccess();
        assertThat(directory.resolve("cold/archives").resolve(Path.of(snapshot).getFileName()))
                .doesNotExist();

        // The backup does not depend on the archive, and a mount of it ends as a new one.
        client.post(
                        REPOSITORY + "/backup/_mount" + WAIT,
                        Map.of(
                                "index",
                                "small",
                                "renamed_index",
                                "mounted",
                                "ignore_index_settings",
                                List.of("index.lifecycle.name")))
                .requireSuccess();
        waitForArchive("mounted");
        assertThat(client.get("/mounted/_count?q=other:1")
                        .requireSuccess()
                        .path("count")
                        .asInt())
                .isOne();
    }

    @Test
    void searchesPathsPastTheFieldLimit() {
        client.put("/wide", "{\"settings\":{\"index.mapping.total_fields.limit\":1}}")
                .requireSuccess();
        writeBulk("wide", "{\"index\":{}}\n{\"first\":1}\n");
        writeBulk("wide", "{\"index\":{}}\n{\"second\":\"word\"}\n");
        archiveIndex("wide", /* merges= */ true);

        client.put("/wide/_settings", Map.of("index.mapping.total_fields.limit", 100))
                .requireSuccess();

        assertThat(client.get("/wide/_count?q=second:word")
                        .requireSuccess()
                        .path("count")
                        .asInt())
                .isOne();
        assertThat(client.put("/wide/_mapping", "{\"properties\":{\"second\":{\"type\":\"text\"}}}")
                        .text())
                .contains("its mapping is final");
    }

    /** Returns the path of the snapshot, once no node has a file of the index. */
    private static String archiveIndex(String index, boolean merges) {
        client.put("/" + index + "/_settings", Map.of("index.lifecycle.name", "merge-" + merges))
                .requireSuccess();
        return waitForArchive(index);
    }

    private static String waitForArchive(String index) {
        Supplier<String> nameReader = () -> readSetting(index, "index.store.snapshot.snapshot_name");
        Polling.waitUntil(index + " is archived", () -> !nameReader.get().isEmpty() && countCopies(index) == 0);
        return REPOSITORY + "/" + nameReader.get();
    }

    private static String readSetting(String index, String key) {
        return client.get("/" + index + "/_settings?flat_settings=true")
                .requireSuccess()
                .path(index)
                .path("settings")
                .path(key)
                .asText();
    }

    private static long countCopies(String index) {
        String prefix = readSetting(index, "index.uuid") + "-";
        return cluster.getNodes().stream()
                .flatMap(node -> Stream.of("copies", "detached")
                        .map(name ->
                                node.getDataDirectory().resolve(name).toFile().list()))
                .filter(Objects::nonNull)
                .flatMap(Arrays::stream)
                .filter(name -> name.startsWith(prefix))
                .count();
    }

    /** Returns some of the generated ids. */
    private static List<String> fillLogs(String index) {
        client.put("/" + index, """
                {"settings":{"number_of_shards":1},"mappings":{"properties":{"trace":{"type":"keyword"},"level":{"type":"keyword"},"message":{"type":"text"}}}}""").requireSuccess();
        List<String> ids = new ArrayList<>();
        for (int start = 0; start < LOG_COUNT; start += 10_000) {
            String bulk = IntStream.range(start, start + 10_000)
                    .mapToObj(number -> """
                            {"create":{}}
                            {"@timestamp":%d,"number":%d,"trace":"%s","level":"level-%d","bytes":%d,"message":"request %d took %d ms"}
                            """.formatted(
                                    1_800_000_000_000L + 1000L * number,
                                    number,
                                    formatTrace(number),
                                    number % 7,
                                    new Random(number).nextInt(),
                                    number,
                                    number % 90))
                    .collect(Collectors.joining());
            ids.addAll(client.post("/" + index + "/_bulk", bulk)
                    .requireSuccess()
                    .findValuesAsText("_id")
                    .subList(500, 510));
        }
        client.post("/" + index + "/_refresh").requireSuccess();
        return ids;
    }

    private static String formatTrace(int number) {
        return UUID.nameUUIDFromBytes(Integer.toString(number).getBytes(UTF_8))
                .toString()
                .replace("-", "");
    }

    private static void writeBulk(String index, String bulk) {
        assertThat(client.post("/" + index + "/_bulk?refresh=true", bulk)
                        .requireSuccess()
                        .path("errors")
                        .asBoolean(true))
                .isFalse();
    }

    private static List<JsonNode> readAnswers(String index, List<String> bodies, List<String> ids) {
        List<JsonNode> answers = new ArrayList<>();
        for (String body : bodies) {
            JsonResponse response = client.post("/" + index + "/_search?seq_no_primary_term=true&version=true", body);
            assertThat(response.status()).as(response.text()).isIn(200, 400);
            answers.add(
                    response.isSuccessful()
                            ? ((ObjectNode) response.getJson()).remove(List.of("took", "_shards"))
                            : IntNode.valueOf(400));
        }
        answers.add(client.post("/" + index + "/_mget", Map.of("ids", ids)).requireSuccess());
        for (String path :
                List.of("_doc/" + ids.getFirst(), "_doc/absent", "_count", "_field_caps?fields=*", "_mapping")) {
            answers.add(client.get("/" + index + "/" + path).getJson());
        }
        return answers;
    }

    private static List<JsonNode> readRows() {
        return Stream.of(
                        "WHERE level == \"level-3\" | SORT number DESC | LIMIT 700",
                        "STATS SUM(bytes), MAX(trace), MAX(LENGTH(message)) BY level | SORT level")
                .map(query -> client.post("/_query", Map.of("query", "FROM logs | " + query))
                        .requireSuccess()
                        .required("values"))
                .toList();
    }

    private static void assertSameAnswers(List<JsonNode> expected, List<JsonNode> actual) {
        assertThat(IntStream.range(0, expected.size())
                        .mapToObj(index -> JsonComparison.findDifference(
                                "answer " + index, expected.get(index), actual.get(index)))
                        .filter(Objects::nonNull))
                .isEmpty();
    }

    /** Returns the number of documents, none of which may repeat. */
    private static int readScroll(JsonNode firstPage) {
        List<String> ids = new ArrayList<>();
        for (JsonNode page = firstPage; !page.at("/hits/hits").isEmpty(); ) {
            ids.addAll(page.findValuesAsText("_id"));
            page = client.post(
                            "/_search/scroll",
                            Map.of(
                                    "scroll",
                                    "5m",
                                    "scroll_id",
                                    page.path("_scroll_id").asText()))
                    .requireSuccess();
        }
        assertThat(new HashSet<>(ids).size()).isEqualTo(ids.size());
        return ids.size();
    }

    private static int countInPointInTime(String id) {
        return client.post("/_search", Map.of("pit", Map.of("id", id), "track_total_hits", true))
                .requireSuccess()
                .at("/hits/total/value")
                .asInt();
    }

    private static double readMetric(String nodeName, String name) {
        return cluster.getClient(nodeName)
                .get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findAny()
                .orElseThrow();
    }

    /** Inverts one byte in every 1,000. */
    private static void damageFiles(Path root, Predicate<Path> filter) throws IOException {
        try (Stream<Path> paths = Files.isDirectory(root) ? Files.walk(root) : Stream.empty()) {
            for (Path path : paths.filter(Files::isRegularFile).filter(filter).toList()) {
                byte[] bytes = Files.readAllBytes(path);
                for (int offset = 0; offset < bytes.length; offset += 1000) {
                    bytes[offset] = (byte) ~bytes[offset];
                }
                Files.write(path, bytes, StandardOpenOption.WRITE);
            }
        }
    }
}
