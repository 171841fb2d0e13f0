package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Other requests while searches occupy all search threads of a node. */
class ExpensiveSearchIT {
    /** Compares each document with 5,000 ranges, and passes it to a metric in each. */
    static final String EXPENSIVE_BODY = IntStream.range(0, 5_000)
            .mapToObj(index -> "{\"from\":" + index + "}")
            .collect(Collectors.joining(
                    ",",
                    "{\"size\":0,\"aggs\":{\"a\":{\"range\":{\"field\":\"number\",\"ranges\":[",
                    "]},\"aggs\":{\"b\":{\"sum\":{\"field\":\"number\"}}}}}}"));

    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(1)
                .withSetting("node.processors", "2")
                .withSetting("search.memory_limit", "400mb")
                .withSetting("search.queue_size", "50")
                .start();
        client = cluster.getClient();
        SampleLogs.createIndex(cluster, "logs", "{\"number_of_shards\":2,\"number_of_replicas\":0}", 0, 60_000);
        SampleLogs.createIndex(cluster, "small", "{\"number_of_shards\":1,\"number_of_replicas\":0}", 0, 10);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static List<CompletableFuture<JsonResponse>> startSearches(int searchCount, String timeout) {
        return Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> client.post("/logs/_search?timeout=" + timeout, EXPENSIVE_BODY),
                        Thread::startVirtualThread))
                .limit(searchCount)
                .toList();
    }

    @Test
    void acknowledgesWritesWhileSearchesAreQueued() {
        int searchCount = 16;
        Polling.waitUntil("20 writes complete while more searches are open than there are threads", () -> {
            double scrollCount = readOpenContextCount();
            List<CompletableFuture<JsonResponse>> searches = startSearches(searchCount, "4s");
            Polling.waitUntil(
                    "the searches are queued",
                    () -> searches.stream().allMatch(CompletableFuture::isDone)
                            || readOpenContextCount() > scrollCount + 2);
            for (int index = 0; index < 20; index++) {
                client.post("/logs/_doc?refresh=true", "{}").requireSuccess();
            }
            boolean areSearchesQueued = readOpenContextCount() > scrollCount + 2;
            searches.forEach(CompletableFuture::join);
            return areSearchesQueued;
        });
    }

    @Test
    void servesAnotherIndexWhileAFullQueueRefusesExpensiveSearches() {
        // Each would run for minutes, so none ends before it is cancelled.
        Map<String, ?> body = createNestedRanges(200);
        List<CompletableFuture<JsonResponse>> searches = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> client.post("/logs/_search", body), Thread::startVirtualThread))
                .limit(30)
                .toList();
        try {
            Polling.waitUntil(
                    "5 searches have ended", () -> listStatuses(searches).size() >= 5);
            for (int index = 0; index < 10; index++) {
                assertThat(SampleLogs.countDocuments(client, "/small/_count")).isEqualTo(10);
            }

            assertThat(listStatuses(searches)).isEqualTo(Collections.nCopies(5, 429));
        } finally {
            Polling.waitUntil("the searches are cancelled", () -> {
                client.post("/_tasks/_cancel");
                return searches.stream().allMatch(CompletableFuture::isDone);
            });
        }
    }

    /** Passes each document to {@code rangeCount} squared metrics, with a short body. */
    private static Map<String, ?> createNestedRanges(int rangeCount) {
        Map<String, ?> ranges = Map.of(
                "field",
                "number",
                "ranges",
                IntStream.range(0, rangeCount)
                        .mapToObj(index -> Map.of("from", index))
                        .toList());
        Map<String, ?> inner = Map.of("range", ranges, "aggs", Map.of("c", Map.of("sum", Map.of("field", "number"))));
        return Map.of("size", 0, "aggs", Map.of("a", Map.of("range", ranges, "aggs", Map.of("b", inner))));
    }

    /** Each search takes seconds, so they arrive faster than they end. The queue has room for 1,000 of them. */
    @Test
    void refusesAnOverloadBeforeTheQueueIsFull() throws Exception {
        try (TestCluster overloaded = TestCluster.builder(1)
                .withSetting("node.processors", "2")
                .withSetting("search.memory_limit", "400mb")
                .start()) {
            SampleLogs.createIndex(overloaded, "logs", "{\"number_of_shards\":2,\"number_of_replicas\":0}", 0, 60_000);
            SampleLogs.createIndex(overloaded, "small", "{\"number_of_replicas\":0}", 0, 10);
            JsonClient node = overloaded.getClient();
            // A body as long as EXPENSIVE_BODY would first fill http.max_in_flight_read_bytes.
            Map<String, ?> body = createNestedRanges(70);
            Queue<JsonResponse> responses = new ConcurrentLinkedQueue<>();
            Polling.waitUntil("a search is refused for the time that others have queued", () -> {
                var _ = CompletableFuture.runAsync(
                        () -> responses.add(node.post("/logs/_search", body)), Thread::startVirtualThread);
                return responses.stream()
                        .anyMatch(response ->
                                response.status() == 429 && response.text().contains("search_queue_timeout_exception"));
            });

            assertThat(SampleLogs.countDocuments(node, "/small/_count")).isEqualTo(10);
        }
    }

    private static List<Integer> listStatuses(List<CompletableFuture<JsonResponse>> searches) {
        return searches.stream()
                .filter(CompletableFuture::isDone)
                .map(search -> search.join().status())
                .toList();
    }

    private static double readOpenContextCount() {
        return SearchMemoryIT.readMetric(client, "seqstore_search_open_contexts");
    }

    @Test
    void repeatsAScrollPageThatTimedOutOnAllItsShards() {
        AtomicReference<String> pagePath = new AtomicReference<>();
        Polling.waitUntil("a scroll page times out", () -> {
            JsonResponse firstPage = client.post("/logs/_search?scroll=5m&sort=number&size=10&timeout=1s");
            if (!firstPage.isSuccessful()) {
                return false;
            }
            pagePath.set(
                    "/_search/scroll/" + firstPage.getJson().path("_scroll_id").asText());
            // A cheap page precedes expensive searches, unless these have started the 32 jobs that a share may have.
            List<CompletableFuture<JsonResponse>> searches = startSearches(20, "4s");
            Polling.waitUntil(
                    "the searches run",
                    () -> searches.getFirst().isDone()
                            || client.get("/_nodes/stats/indices")
                                            .requireSuccess()
                                            .findValue("query_current")
                                            .asInt()
                                    == 32);
            int status = client.get(pagePath.get()).status();
            searches.forEach(CompletableFuture::join);
            return status == 504;
        });

        Polling.waitUntil("the page is repeated", () -> {
            JsonResponse page = client.get(pagePath.get());
            if (page.status() != 504) {
                assertThat(page.requireSuccess().findValues("number"))
                        .map(JsonNode::asInt)
                        .isEqualTo(IntStream.range(10, 20).boxed().toList());
            }
            return page.isSuccessful();
        });
    }
}
