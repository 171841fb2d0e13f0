package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The search endpoints on a healthy cluster. */
class SearchApiIT {
    private static final int DOCUMENT_COUNT = 3000;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(3)
                .withSetting("search.max_open_scroll_context", "3")
                .start();
        SampleLogs.createIndex(cluster, "app-1", "{\"number_of_shards\":3}", 0, DOCUMENT_COUNT / 2);
        SampleLogs.createIndex(cluster, "app-2", "{\"number_of_shards\":3}", DOCUMENT_COUNT / 2, DOCUMENT_COUNT);
    }

    /** Every search above, whether it succeeded, failed or timed out, must have released its views and memory. */
    @AfterAll
    static void checkReleaseAndStopCluster() {
        try (TestCluster stopping = cluster) {
            waitForRelease(stopping);
        }
    }

    private static void waitForRelease(TestCluster target) {
        List<String> expectedLines = List.of("seqstore_search_open_contexts 0.0", "seqstore_search_memory_bytes 0.0");
        for (String nodeName : target.getDataNodeNames()) {
            Polling.waitUntil(
                    nodeName + " holds no search state",
                    Duration.ofSeconds(20),
                    () -> target.getClient(nodeName)
                            .get("/metrics")
                            .text()
                            .lines()
                            .toList()
                            .containsAll(expectedLines));
        }
    }

    @Test
    void searchesUseReplicasOfABusyPrimaryUnlessTheyHaveACustomPreference() {
        SampleLogs.createIndex(cluster, "busy", "{\"number_of_shards\":1}", 0, DOCUMENT_COUNT);
        Polling.waitUntil("one copy serves a custom preference", () -> countNodesOfSearches("&preference=a") == 1);
        Polling.waitUntil("several copies serve the default preference", () -> countNodesOfSearches("") > 1);
        cluster.getClient().delete("/busy").requireSuccess();
    }

    /** Returns how many nodes run the query phase for 12 clients that repeat an expensive search. */
    private static long countNodesOfSearches(String parameters) {
        List<Long> previousCounts = readQueryCounts();
        JsonClient coordinator = cluster.getClient(cluster.getDataNodeNames().getFirst());
        assertThat(IntStream.range(0, 48)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                12,
                                _ -> coordinator
                                        .post(
                                                "/busy/_search?timeout=500ms" + parameters,
                                                ExpensiveSearchIT.EXPENSIVE_BODY)
                                        .status())))
                .contains(200);
        List<Long> counts = readQueryCounts();
        return IntStream.range(0, counts.size())
                .filter(index -> counts.get(index) > previousCounts.get(index))
                .count();
    }

    private static List<Long> readQueryCounts() {
        return cluster.getDataNodeNames().stream()
                .map(name -> cluster.getClient(name)
                        .get("/_nodes/" + name + "/stats/indices")
                        .requireSuccess()
                        .findValue("query_total")
                        .asLong())
                .toList();
    }

    @Test
    void appliesOffsetOnceInsideEmptyBuckets() {
        String children = """
                {"months":{"date_histogram":{"field":"@timestamp","calendar_interval":"1M","offset":"-20m",
                "extended_bounds":{"min":"2023-10-22","max":"2023-12-15"}}}}""";
        JsonNode aggregations = cluster.getClient()
                .post("/app-*/_search", """
                {"size":0,"aggs":{"filtered":{"filter":{"match_none":{}},"aggs":CHILDREN},
                "gaps":{"histogram":{"field":"number","interval":10000,"extended_bounds":{"min":-1,"max":0}},"aggs":CHILDREN}}}""".replace("CHILDREN", children))
                .requireSuccess()
                .path("aggregations");
        List<JsonNode> parents = Stream.of("/filtered", "/gaps/buckets/0", "/gaps/buckets/1")
                .map(aggregations::at)
                .toList();
        assertThat(parents).map(parent -> parent.path("doc_count").asInt(-1)).containsExactly(0, 0, DOCUMENT_COUNT);
        assertThat(parents)
                .allSatisfy(parent -> assertThat(parent.path("months").findValuesAsText("key_as_string"))
                        .containsExactly(
                                "2023-09-30T23:40:00.000Z", "2023-10-31T23:40:00.000Z", "2023-11-30T23:40:00.000Z"));
    }

    @Test
    void followsAliasWhoseIndexIsReplacedDuringSearch() {
        JsonClient client = cluster.getClient();
        int generationCount = 8;
        for (int generation = 0; generation < generationCount; generation++) {
            client.post("/generation-" + generation + "/_doc?refresh=true", "{}")
                    .requireSuccess();
        }
        client.put("/generation-0/_alias/current", null).requireSuccess();
        for (int generation = 1; generation < generationCount; generation++) {
            String actions = """
                    {"actions":[{"add":{"index":"generation-%d","alias":"current"}},{"remove_index":{"index":"generation-%d"}}]}""".formatted(generation, generation - 1);
            CompletableFuture<JsonNode> replacement = CompletableFuture.supplyAsync(
                    () -> client.post("/_aliases", actions).requireSuccess(), Thread::startVirtualThread);
            List<Integer> totals = Stream.iterate(
                            0, number -> number == 0 || !replacement.isDone(), number -> number + 1)
                    .gather(Gatherers.mapConcurrent(
                            4,
                            _ -> client.get("/current/_search")
                                    .requireSuccess()
                                    .at("/hits/total/value")
                                    .asInt()))
                    .toList();
            replacement.join();
            assertThat(totals).containsOnly(1);
        }
        assertThat(client.get("/generation-0/_search").status()).isEqualTo(404);
        client.delete("/generation-" + (generationCount - 1)).requireSuccess();
    }

    @Test
    void answersGrafanaRequestSequence() {
        JsonClient client = cluster.getClient();
        assertThat(client.get("/").requireSuccess().at("/version/build_flavor").asText())
                .isEqualTo("default");
        assertThat(client.get("/_cluster/health?wait_for_status=yellow")
                        .requireSuccess()
                        .path("status")
                        .asText())
                .isIn("green", "yellow");
        assertThat(client.get("/app-*/_field_caps?fields=@timestamp")
                        .requireSuccess()
                        .at("/fields/@timestamp/date/aggregatable")
                        .asBoolean())
                .isTrue();
        JsonNode fields =
                client.get("/app-*/_field_caps?fields=*").requireSuccess().path("fields");
        assertThat(fields.at("/level.keyword/keyword/searchable").asBoolean()).isTrue();
        assertThat(fields.at("/_id/_id/metadata_field").asBoolean()).isTrue();
        assertThat(client.get("/_resolve/index/*")
                        .requireSuccess()
                        .path("indices")
                        .findValuesAsText("name"))
                .contains("app-1", "app-2");
        assertThat(client.get("/app-1/_mapping")
                        .requireSuccess()
                        .at("/app-1/mappings/properties/number/type")
                        .asText())
                .isEqualTo("long");

        String request = """
                HEADER
                {"size":500,QUERY,SORT,"docvalue_fields":["@timestamp"],"script_fields":{},\
                "fields":[{"field":"@timestamp","format":"strict_date_optional_time_nanos"}],"aggs":{"1":HISTOGRAM},\
                "highlight":{"fields":{"*":{}},"pre_tags":["@HIGHLIGHT@"],"post_tags":["@/HIGHLIGHT@"],"fragment_size":2147483647}}
                HEADER
                {"size":0,QUERY,"aggs":{"2":{"terms":{"field":"level.keyword","size":500,"order":{"_count":"desc"},\
                "min_doc_count":0,"missing":"unknown"},"aggs":{"3":HISTOGRAM}}}}
                HEADER
                {"size":0,QUERY,"aggs":{"1":{"terms":{"field":"level.keyword","size":500,"order":{"_key":"asc"}}}}}
                HEADER
                {"size":2,QUERY,SORT,"search_after":[1700002000000,0]}
                HEADER
                {"query":{"query_string":{"query":"disk AND ("}}}
                """.replace(
                        "HEADER",
                        "{\"index\":\"app-*,absent\",\"search_type\":\"query_then_fetch\",\"ignore_unavailable\":true}")
                .replace("QUERY", """
                        "query":{"bool":{"filter":[{"range":{"@timestamp":{"gte":1700001000000,"lte":1700004000000,"format":"epoch_millis"}}},\
                        {"query_string":{"analyze_wildcard":true,"query":"disk AND fu*"}}]}}""")
                .replace(
                        "SORT",
                        "\"sort\":[{\"@timestamp\":{\"order\":\"desc\",\"unmapped_type\":\"boolean\"}},{\"_doc\":{\"order\":\"desc\"}}]")
                .replace("HISTOGRAM", """
                        {"date_histogram":{"field":"@timestamp","fixed_interval":"1000000ms","min_doc_count":0,\
                        "extended_bounds":{"min":1700001000000,"max":1700004000000},"format":"epoch_millis"}}""");
        JsonNode responses = client.post("/_msearch?max_concurrent_shard_requests=5", request)
                .requireSuccess()
                .path("responses");

        assertThat(responses.at("/0/hits/total/value").asInt()).isEqualTo(1000);
        assertThat(responses.at("/0/hits/hits")).hasSize(500);
        JsonNode newest = responses.at("/0/hits/hits/0");
        assertThat(newest.path("_id").asText()).isEqualTo("2998");
        assertThat(newest.at("/sort/0").asLong()).isEqualTo(1_700_002_998_000L);
        assertThat(newest.at("/fields/@timestamp/0").asText()).isEqualTo("2023-11-14T23:03:18.000Z");
        assertThat(newest.at("/highlight/message/0").asText())
                .isEqualTo("@HIGHLIGHT@Disk@/HIGHLIGHT@ is @HIGHLIGHT@full@/HIGHLIGHT@");
        assertThat(responses.at("/0/aggregations/1/buckets").findValuesAsText("doc_count"))
                .containsExactly("500", "500", "0", "0");
        assertThat(responses.at("/1/aggregations/2/buckets"))
                .extracting(bucket -> bucket.path("key").asText() + "=" + bucket.at("/3/buckets/0/doc_count"))
                .containsExactly("INFO=300", "ERROR=100", "unknown=100");
        assertThat(responses.at("/2/aggregations/1/buckets").findValuesAsText("key"))
                .containsExactly("ERROR", "INFO");
        assertThat(responses.at("/3/hits/hits").findValuesAsText("_id")).containsExactly("1998", "1996");
        assertThat(responses.at("/4/status").asInt()).isEqualTo(400);
    }

    @Test
    void pagesAcrossNodesAndSkipsShardsOutsideTheTimeRange() {
        JsonNode response = cluster.getClient()
                .get("/app-*/_search?q=@timestamp:%3E%3D1700002000000&sort=number:desc&from=100&size=3&_source=false")
                .requireSuccess();
        assertThat(response.at("/hits/hits").findValuesAsText("_id")).containsExactly("2899", "2898", "2897");
        assertThat(response.at("/_shards/skipped").asInt()).isEqualTo(3);
    }

    @Test
    void scrollsOneSnapshotThroughDeletesAndCompaction() {
        SampleLogs.createIndex(cluster, "scrolled", "{\"number_of_shards\":3}", 0, 1000);
        JsonClient client = cluster.getClient();
        JsonNode page = client.post("/scrolled/_search?scroll=5m", "{\"size\":150,\"sort\":\"_doc\"}")
                .requireSuccess();
        JsonNode deletion = client.post("/scrolled/_delete_by_query?refresh=true&scroll_size=120&q=message:disk")
                .requireSuccess();
        assertThat(deletion.path("deleted").asInt()).isEqualTo(500);
        assertThat(SampleLogs.countDocuments(client, "/scrolled/_count")).isEqualTo(500);
        client.post("/scrolled/_flush").requireSuccess();
        client.post("/scrolled/_forcemerge").requireSuccess();

        List<Integer> numbers = new ArrayList<>();
        Map<String, String> continuation =
                Map.of("scroll_id", page.path("_scroll_id").asText());
        for (int pageIndex = 0; !page.at("/hits/hits").isEmpty(); pageIndex++) {
            assertThat(page.at("/hits/total/value").asInt()).isEqualTo(1000);
            page.at("/hits/hits")
                    .forEach(hit -> numbers.add(hit.at("/_source/number").asInt()));
            page = cluster.getClient("node-" + (1 + pageIndex % 3))
                    .post(
                            "/_search/scroll",
                            Map.of("scroll_id", page.path("_scroll_id").asText()))
                    .requireSuccess();
        }
        assertThat(numbers.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 1000).boxed().toList());
        assertThat(client.send("DELETE", "/_search/scroll", continuation)
                        .requireSuccess()
                        .path("num_freed")
                        .asInt())
                .isEqualTo(1);
        assertThat(client.post("/_search/scroll", continuation).status()).isEqualTo(404);
    }

    @Test
    void returnsEachHitOnceForTheFirstScrollIdOnAnyNode() {
        SampleLogs.createIndex(cluster, "first-id", "{\"number_of_shards\":3}", 0, 1000);
        JsonClient client = cluster.getClient();
        JsonNode firstPage =
                client.post("/first-id/_search?scroll=5m&size=150&sort=_doc").requireSuccess();
        Map<String, String> continuation =
                Map.of("scroll_id", firstPage.path("_scroll_id").asText());

        List<JsonNode> pages = new ArrayList<>(List.of(firstPage));
        while (pages.size() * 150 < 1000) {
            pages.add(cluster.getClient("node-" + (1 + pages.size() % 3))
                    .post("/_search/scroll", continuation)
                    .requireSuccess());
        }

        assertThat(pages.stream()
                        .flatMap(page -> page.at("/hits/hits").valueStream())
                        .map(hit -> hit.at("/_source/number").asInt())
                        .sorted()
                        .toList())
                .isEqualTo(IntStream.range(0, 1000).boxed().toList());
        assertThat(client.post("/_search/scroll", continuation).status()).isEqualTo(409);
        client.send("DELETE", "/_search/scroll", continuation).requireSuccess();
        client.delete("/first-id").requireSuccess();
    }

    @Test
    void limitsOpenScrollsUntilOneExpires() {
        JsonClient client = cluster.getClient("node-3");
        List<String> scrollIds = Stream.generate(() -> client.post("/app-1/_search?scroll=1h")
                        .requireSuccess()
                        .path("_scroll_id")
                        .asText())
                .limit(3)
                .toList();
        assertThat(client.post("/app-1/_search?scroll=1h").status()).isEqualTo(429);
        client.post("/_search/scroll", Map.of("scroll_id", scrollIds.getFirst(), "scroll", "1ms"))
                .requireSuccess();
        Polling.waitUntil(
                "a scroll has expired",
                () -> client.post("/app-1/_search?scroll=1h").isSuccessful());
        assertThat(client.delete("/_search/scroll/_all")
                        .requireSuccess()
                        .path("num_freed")
                        .asInt())
                .isEqualTo(3);
    }

    /** Uncancelled, the search would make 180 billion comparisons. */
    @Test
    void cancelsSearchWhenClientDisconnects() {
        JsonClient client = cluster.getClient();
        SampleLogs.createIndex(cluster, "slow", "{\"number_of_shards\":1}", 0, 1);
        String item = "{\"index\":{}}\n{\"values\":[" + "1,".repeat(999) + "1]}\n";
        client.post("/slow/_bulk?refresh=true", item.repeat(3000)).requireSuccess();
        Map<String, ?> ranges = Map.of("field", "values", "ranges", Collections.nCopies(60_000, Map.of("to", 0)));
        Map<String, ?> body = Map.of("aggs", Map.of("slow", Map.of("range", ranges)));
        assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(2)).post("/slow/_search", body))
                .hasMessageContaining("timed out");
        waitForRelease(cluster);
    }

    @Test
    void reportsTimeout() {
        assertThat(cluster.getClient()
                        .get("/app-1/_search?timeout=0ms")
                        .requireSuccess()
                        .path("timed_out")
                        .asBoolean())
                .isTrue();
        assertThat(cluster.getClient()
                        .get("/app-1/_search?timeout=0ms&allow_partial_search_results=false")
                        .status())
                .isEqualTo(504);
    }

    @Test
    void showsWritesOnEveryCopyAfterRefreshOrRefreshInterval() {
        SampleLogs.createIndex(cluster, "recent", "{\"number_of_shards\":2,\"refresh_interval\":\"300ms\"}", 0, 1);
        JsonClient client = cluster.getClient();
        for (int count = 2; count <= 16; count++) {
            client.post("/recent/_doc" + (count % 3 == 0 ? "?refresh=true" : ""), "{}")
                    .requireSuccess();
            if (count % 3 == 1) {
                cluster.getClient("node-2").post("/recent/_refresh").requireSuccess();
            } else if (count % 3 == 2) {
                Polling.sleepMillis(301);
            }
            for (String nodeName : cluster.getDataNodeNames()) {
                assertThat(SampleLogs.countDocuments(client, "/recent/_count?preference=_only_nodes:" + nodeName))
                        .isEqualTo(count);
            }
        }
    }
}
