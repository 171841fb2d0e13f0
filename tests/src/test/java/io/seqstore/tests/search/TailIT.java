package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TailIT {
    private static final Map<String, Object> ERRORS = Map.of("match", Map.of("level", "error"));

    @TempDir
    static Path directory;

    private static TestCluster cluster;

    private final Random random = new Random(1);
    private final List<Integer> expectedNumbers = new ArrayList<>();
    private final List<Integer> deliveredNumbers = new ArrayList<>();
    private int lineCount;
    private String cursor = "";

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(3)
                .withSetting("path.repo", directory.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void tailsIndicesWhoseTimeFieldsHaveOtherTypes() {
        JsonClient client = cluster.getClient();
        client.put("/typed-keyword", """
                {"mappings":{"properties":{"time":{"type":"keyword"}}}}""").requireSuccess();
        String start = client.post("/typed-*/_tail", Map.of("time_field", "time"))
                .requireSuccess()
                .path("cursor")
                .asText();
        Map.of("text", "Jan 10 10:00:01", "date", "2027-01-10T10:00:00Z", "keyword", "noon")
                .forEach((type, time) -> client.post("/typed-" + type + "/_doc?refresh=true", Map.of("time", time))
                        .requireSuccess());

        assertThat(client.post("/typed-*/_tail", Map.of("time_field", "time", "cursor", start))
                        .requireSuccess()
                        .findValuesAsText("_index"))
                .containsExactly("typed-date", "typed-keyword", "typed-text");
        assertThat(client.post("/typed-*/_tail", Map.of("time_field", "time"))
                        .requireSuccess()
                        .path("hits"))
                .hasSize(3);
    }

    @Test
    void deliversEachMatchOnceAcrossFailoversRolloversAndArchiving() throws Exception {
        JsonClient client = cluster.getClient();
        client.put("/_index_template/app", """
                        {"index_patterns":["app"],"data_stream":{},"template":{"settings":{"number_of_shards":3}}}""").requireSuccess();
        writeLines("app", 100);
        client.post("/app/_refresh").requireSuccess();
        expectedNumbers.clear();
        cursor = client.post("/app/_tail", Map.of("size", 0))
                .requireSuccess()
                .path("cursor")
                .asText();
        String firstIndex = client.get("/_data_stream/app")
                .requireSuccess()
                .at("/data_streams/0/indices/0/index_name")
                .asText();

        for (String node : cluster.getDataNodeNames()) {
            writeLines("app", 600);
            readPage("app", node, "1s");
            cluster.killNodes(node);
            writeLines("app", 600);
            cluster.startNodes(node);
            cluster.waitForGreen();
            readPage("app", node, "1s");
            cluster.getClient().post("/app/_rollover").requireSuccess();
        }
        archiveIndex(firstIndex);
        writeLines("app", 600);
        cluster.getClient().post("/app/_refresh").requireSuccess();
        List<String> nodes = cluster.getDataNodeNames();
        Polling.waitUntil(
                "the tail has ended",
                () -> readPage("app", nodes.get(random.nextInt(nodes.size())), "0s")
                        .isEmpty());

        assertThat(deliveredNumbers).hasSizeGreaterThan(1000).containsExactlyInAnyOrderElementsOf(expectedNumbers);
    }

    @Test
    void startsWithTheNewestLinesAndWaitsForALateOne() {
        JsonClient client = cluster.getClient();
        client.put("/waited", """
                        {"settings":{"number_of_shards":3},"aliases":{"errors":{"filter":{"match":{"level":"error"}}}}}""").requireSuccess();
        IntStream.of(30, 10, 40, 20).forEach(second -> writeLine(client, second, "error"));
        JsonNode first = client.post("/errors/_tail", Map.of("size", 2)).requireSuccess();
        assertThat(listNumbers(first)).containsExactly(30, 40);

        Map<String, String> body = Map.of("cursor", first.path("cursor").asText(), "wait", "60s");
        CompletableFuture<JsonNode> next = CompletableFuture.supplyAsync(
                () -> client.post("/errors/_tail", body).requireSuccess(), Thread::startVirtualThread);
        writeLine(client, 50, "info");
        writeLine(client, 5, "error");
        assertThat(listNumbers(next.join())).containsExactly(5);

        writeLine(client, 1, "error");
        assertThat(listNumbers(client.post("/errors/_tail", body).requireSuccess()))
                .containsExactly(1, 5);
    }

    @Test
    void fillsThePageThatEndsABacklogWithLaterLines() {
        JsonClient client = cluster.getClient();
        client.put("/filled", "{\"settings\":{\"number_of_shards\":1}}").requireSuccess();
        String start = startTail("filled").get("cursor");
        IntConsumer writeLine = second -> client.post(
                        "/filled/_doc?refresh=true",
                        Map.of("@timestamp", 1_800_000_000_000L + 1000L * second, "number", second))
                .requireSuccess();
        IntStream.of(1, 2, 3, 9).forEach(writeLine);
        JsonNode first =
                client.post("/filled/_tail", Map.of("cursor", start, "size", 3)).requireSuccess();
        IntStream.of(5, 4, 6).forEach(writeLine);

        JsonNode second = client.post("/filled/_tail", Map.of("cursor", first.required("cursor"), "size", 3))
                .requireSuccess();
        JsonNode third = client.post("/filled/_tail", Map.of("cursor", second.required("cursor"), "size", 3))
                .requireSuccess();

        assertThat(List.of(first, second, third))
                .map(page -> listNumbers(page) + " " + page.required("has_more"))
                .containsExactly("[1, 2, 3] true", "[4, 5, 9] true", "[6] false");
    }

    @Test
    void refusesACursorOfAReplacedHistoryEvenInTheArchive() throws Exception {
        cluster.getClient()
                .put("/replaced", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0}}")
                .requireSuccess();
        writeLines("replaced", 10);
        Map<String, String> staleBody = startTail("replaced");
        String lostNode =
                cluster.getClient().get("/_cat/shards/replaced?h=node").text().strip();
        String otherNode = lostNode.equals("node-1") ? "node-2" : "node-1";
        JsonClient client = cluster.getClient(otherNode);
        cluster.killNodes(lostNode);
        Map<String, Object> command = Map.of(
                "allocate_empty_primary",
                Map.of(
                        "index",
                        "replaced",
                        "shard",
                        0,
                        "node",
                        otherNode,
                        "accept_data_loss",
                        true,
                        "lost_nodes",
                        List.of(lostNode)));
        Polling.retryUntilSuccess(
                "the empty copy is promoted",
                () -> client.post("/_cluster/reroute", Map.of("commands", List.of(command)))
                        .requireSuccess());
        cluster.startNodes(lostNode);
        cluster.waitForGreen();
        writeLines("replaced", 5);
        Map<String, String> currentBody = startTail("replaced");
        assertThat(client.post("/replaced/_tail", staleBody).status()).isEqualTo(409);

        archiveIndex("replaced");

        assertThat(cluster.getClient().post("/replaced/_tail", staleBody).status())
                .isEqualTo(409);
        assertThat(listNumbers(client.post("/replaced/_tail", currentBody).requireSuccess()))
                .isEmpty();
    }

    /** Returns the body of a request for the lines that are written from now on. */
    private static Map<String, String> startTail(String target) {
        JsonClient client = cluster.getClient();
        client.post("/" + target + "/_refresh").requireSuccess();
        JsonNode page = client.post("/" + target + "/_tail", "{}").requireSuccess();
        return Map.of("cursor", page.path("cursor").asText());
    }

    @Test
    void namesWhatItRefuses() {
        JsonClient client = cluster.getClient();
        client.put("/refused", "{}").requireSuccess();
        Map.of("cursor", "abc", "wait", "2h", "sort", "_doc", "size", "20000").forEach((key, value) -> {
            JsonResponse response = client.post("/refused/_tail", Map.of(key, value));
            assertThat(response.status()).as(key).isEqualTo(400);
            assertThat(response.text()).contains("[" + key + "]");
        });
        assertThat(client.post("/refused/_search", "{\"_tail\":[0]}").status()).isEqualTo(400);
    }

    private static void writeLine(JsonClient client, int second, String level) {
        client.post(
                        "/waited/_doc?refresh",
                        Map.of(
                                "@timestamp",
                                Instant.ofEpochSecond(second).toString(),
                                "number",
                                second,
                                "level",
                                level))
                .requireSuccess();
    }

    /** Client ids spread the lines over all shards, and the timestamps are in no order. */
    private void writeLines(String target, int count) {
        StringBuilder bulk = new StringBuilder();
        for (int index = 0; index < count; index++) {
            boolean isError = random.nextInt(3) == 0;
            if (isError) {
                expectedNumbers.add(lineCount);
            }
            bulk.append("{\"create\":{\"_id\":\"%d\"}}\n{\"@timestamp\":\"%s\",\"number\":%d,\"level\":\"%s\"}\n"
                    .formatted(
                            lineCount,
                            Instant.ofEpochSecond(random.nextInt(1 << 30)),
                            lineCount,
                            isError ? "error" : "info"));
            lineCount++;
        }
        assertThat(cluster.getClient()
                        .post("/" + target + "/_bulk", bulk.toString())
                        .requireSuccess()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    private List<Integer> readPage(String target, String node, String wait) {
        Map<String, Object> body = new HashMap<>(Map.of("query", ERRORS, "cursor", cursor, "wait", wait));
        body.put("size", 30 + random.nextInt(50));
        JsonNode page =
                cluster.getClient(node).post("/" + target + "/_tail", body).requireSuccess();
        cursor = page.path("cursor").asText();
        List<Integer> numbers = listNumbers(page);
        deliveredNumbers.addAll(numbers);
        return numbers;
    }

    private static List<Integer> listNumbers(JsonNode page) {
        return page.required("hits")
                .valueStream()
                .map(hit -> hit.at("/_source/number").asInt())
                .toList();
    }

    private static void archiveIndex(String index) {
        JsonClient client = cluster.getClient();
        client.put("/_snapshot/cold", "{\"type\":\"fs\",\"settings\":{\"location\":\"cold\"}}")
                .requireSuccess();
        client.put("/_ilm/policy/cold", """
                        {"policy":{"phases":{"frozen":{"actions":{"searchable_snapshot":{"snapshot_repository":"cold"}}}}}}""").requireSuccess();
        client.put("/" + index + "/_settings", Map.of("index.lifecycle.name", "cold"))
                .requireSuccess();
        Polling.waitUntil(
                index + " is archived",
                Duration.ofMinutes(2),
                () -> client.get("/" + index + "/_settings").text().contains("snapshot_name"));
    }
}
