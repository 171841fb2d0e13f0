package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.NodeFaults;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of running and slow requests. */
class TasksIT {
    /** Passes each document to 20 metrics in each of 5,000 ranges, 12 billion times in all. */
    private static final String ENDLESS_BODY =
            "{\"size\":0,\"aggs\":{\"a\":{\"range\":{\"field\":\"number\",\"ranges\":["
                    + IntStream.range(0, 5_000)
                            .mapToObj(index -> "{\"from\":" + index + "}")
                            .collect(Collectors.joining(","))
                    + "]},\"aggs\":{"
                    + IntStream.range(0, 20)
                            .mapToObj(index -> "\"b" + index + "\":{\"sum\":{\"field\":\"number\"}}")
                            .collect(Collectors.joining(","))
                    + "}}}}";

    private static NodeFaults faults;
    private static TestCluster cluster;
    private static JsonClient client;
    private static JsonClient operator;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        faults = new NodeFaults(directory);
        cluster = TestCluster.builder(3)
                .withJvmOption(faults.installAgent())
                .withSetting("node.processors", "2")
                .start();
        client = cluster.getClient("node-1");
        operator = cluster.getClient("node-2");
        SampleLogs.createIndex(cluster, "large", "{\"number_of_shards\":6}", 0, 120_000);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static CompletableFuture<JsonResponse> startEndlessSearch() {
        return CompletableFuture.supplyAsync(
                () -> client.withHeader("X-Opaque-Id", "report").post("/large/_search", ENDLESS_BODY),
                Thread::startVirtualThread);
    }

    private static JsonNode listSearches() {
        return operator.get("/_tasks?actions=*search&detailed&group_by=none")
                .requireSuccess()
                .path("tasks");
    }

    private static long sumSearchStatistic(String name) {
        return operator.get("/_nodes/stats/indices").requireSuccess().findValues(name).stream()
                .mapToLong(JsonNode::asLong)
                .sum();
    }

    @Test
    void listsAndCancelsSearches() {
        List<CompletableFuture<JsonResponse>> searches =
                Stream.generate(TasksIT::startEndlessSearch).limit(2).toList();
        Polling.waitUntil(
                "the searches run", () -> listSearches().size() == 2 && sumSearchStatistic("query_current") > 0);

        JsonNode task = listSearches().get(0);
        String taskId = "node-1:" + task.path("id").asLong();
        assertThat(task.path("action").asText()).isEqualTo("indices:data/read/search");
        assertThat(task.path("description").asText()).contains("/large/_search", "\"range\"");
        assertThat(task.at("/headers/X-Opaque-Id").asText()).isEqualTo("report");
        assertThat(operator.get("/_tasks").requireSuccess().at("/nodes/node-1/tasks/" + taskId + "/cancellable"))
                .hasToString("true");
        assertThat(operator.get("/_tasks?nodes=node-3").requireSuccess().path("nodes"))
                .isEmpty();
        assertThat(operator.get("/_tasks/" + taskId).requireSuccess().path("completed"))
                .hasToString("false");

        assertThat(operator.post("/_tasks/" + taskId + "/_cancel?wait_for_completion")
                        .requireSuccess()
                        .at("/nodes/node-1/tasks/" + taskId + "/cancelled"))
                .hasToString("true");
        assertThat(operator.get("/_tasks/" + taskId).status()).isEqualTo(404);
        assertThat(listSearches()).hasSize(1);
        operator.post("/_tasks/_cancel?actions=*search").requireSuccess();
        assertThat(searches).map(CompletableFuture::join).allSatisfy(response -> {
            assertThat(response.status()).isEqualTo(400);
            assertThat(response.text()).contains("task_cancelled_exception");
        });
        Polling.waitUntil(
                "every node has stopped",
                () -> sumSearchStatistic("query_current") + sumSearchStatistic("open_contexts") == 0);
    }

    /** Starts the request, cancels it once it is listed under {@code action}, and returns its response. */
    private static JsonNode cancelRequest(String action, String path, String body) {
        CompletableFuture<JsonResponse> response =
                CompletableFuture.supplyAsync(() -> client.post(path, body), Thread::startVirtualThread);
        Polling.waitUntil(
                action + " is cancelled",
                () -> operator.post("/_tasks/_cancel?actions=" + action)
                        .requireSuccess()
                        .path("nodes")
                        .has("node-1"));
        return response.join().requireSuccess();
    }

    @Test
    void cancelsEachSearchOfAMultiSearch() {
        JsonNode result = cancelRequest("*msearch", "/large/_msearch", ("{}\n" + ENDLESS_BODY + "\n").repeat(2));
        assertThat(result.path("responses"))
                .map(response -> response.at("/error/type").asText())
                .containsExactly("task_cancelled_exception", "task_cancelled_exception");
    }

    @Test
    void cancelledDeletionReportsWhatItDeleted() throws IOException {
        SampleLogs.createIndex(cluster, "deleted", "{}", 0, 100);
        CompletableFuture<JsonResponse> response;
        try (Closeable _ = faults.stallAtStage("delete_by_query.hits_deleted", "node-1")) {
            response = CompletableFuture.supplyAsync(
                    () -> client.post("/deleted/_delete_by_query?scroll_size=1&refresh&q=*:*", "{}"),
                    Thread::startVirtualThread);
            Polling.waitUntil("the first batch is deleted", () -> {
                client.post("/deleted/_refresh").requireSuccess();
                return SampleLogs.countDocuments(client, "/deleted/_count") == 99;
            });
            assertThat(operator.post("/_tasks/_cancel?actions=*byquery")
                            .requireSuccess()
                            .path("nodes")
                            .has("node-1"))
                    .isTrue();
        }
        JsonNode result = response.join().requireSuccess();
        assertThat(result.path("canceled").asText()).isEqualTo("by user request");
        assertThat(result.path("deleted").asLong()).isOne();
        assertThat(SampleLogs.countDocuments(client, "/deleted/_count")).isEqualTo(99);
    }

    @Test
    void refusesUnknownTasks() {
        assertThat(operator.get("/_tasks/17").status()).isEqualTo(400);
        assertThat(operator.get("/_tasks/absent:17").status()).isEqualTo(404);
        assertThat(operator.post("/_tasks/node-1:17/_cancel").status()).isEqualTo(404);
    }

    @Test
    void logsRequestsThatReachAThreshold() throws IOException {
        SampleLogs.createIndex(cluster, "logged", "{\"search.slowlog.threshold.query.warn\":\"1h\"}", 0, 10);
        client.get("/logged/_search?q=number:1").requireSuccess();
        assertThat(cluster.readLog("node-1")).doesNotContain("slowlog");
        assertThat(client.put("/logged/_settings", "{\"search.slowlog.threshold.query.info\":\"soon\"}")
                        .status())
                .isEqualTo(400);
        assertThat(client.put("/logged/_settings", "{\"search.slowlog.threshold.query.warning\":\"1s\"}")
                        .status())
                .isEqualTo(400);

        client.put("/logged/_settings", """
                        {"search.slowlog.threshold.query.debug": "0ms", "search.slowlog.threshold.fetch.info": "0ms",
                         "indexing.slowlog.threshold.index.warn": "0ms"}""").requireSuccess();
        long shardCount = sumSearchStatistic("query_total");
        JsonResponse search = client.get("/logged/_search?q=number:2");
        client.post(
                        "/logged/_search",
                        Map.of("query", Map.of("match", Map.of("message", "a\nforged\u2028line\u009b{}"))))
                .requireSuccess();
        JsonResponse bulk = client.post("/logged/_bulk", "{\"index\":{}}\n{}\n");

        assertThat(search.headers().firstValue("Server-Timing").orElseThrow())
                .contains("total;dur=", "query;dur=", "node;dur=", "queue;dur=", "execution;dur=");
        assertThat(bulk.headers().firstValue("Server-Timing").orElseThrow())
                .contains("prepare;dur=", "write;dur=", "attempts=1", "primary;dur=");
        // A separate thread writes the log, and the line of the bulk is the last.
        Polling.waitUntil(
                "the bulk is logged",
                () -> assertDoesNotThrow(() -> cluster.readLog("node-1")).contains("items=[1]"));
        assertThat(cluster.readLog("node-1"))
                .containsPattern("index=\\[logged] threshold=\\[debug].*execution;dur.*number:2")
                .containsPattern("index=\\[logged] threshold=\\[info]")
                .contains("a\\nforged?line?{}")
                .containsPattern("WARN.*index=\\[logged] threshold=\\[warn].*items=\\[1]");
        assertThat(sumSearchStatistic("query_total")).isGreaterThan(shardCount);
        assertThat(SearchMemoryIT.readMetric(client, "seqstore_search_latency_seconds_count"))
                .isGreaterThanOrEqualTo(2);
    }
}
