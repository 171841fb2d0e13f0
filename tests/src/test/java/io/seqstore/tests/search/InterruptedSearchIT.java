package io.seqstore.tests.search;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.NodeFaults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches whose indices, copies or nodes change before their last page. */
class InterruptedSearchIT {
    @Test
    void aliasIsNeverEmptyWhileItsIndicesAreReplaced() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            client.post(
                            "/background/_bulk",
                            IntStream.range(0, 50_000)
                                    .mapToObj(number -> "{\"index\":{}}\n{\"number\":" + number + "}\n")
                                    .collect(Collectors.joining()))
                    .requireSuccess();
            for (int number = 0; number < 60; number++) {
                client.put("/prices-" + number + "/_doc/1?refresh", "{}").requireSuccess();
            }
            client.put("/prices-0/_alias/prices", null).requireSuccess();
            Set<Integer> hitCounts = ConcurrentHashMap.newKeySet();
            AtomicBoolean isRunning = new AtomicBoolean(true);
            Runnable delaySearches = () -> client.post("/background/_search?filter_path=took", """
       {"aggs": {"a": {"terms": {"field": "number", "size": 5000}, "aggs": {"b": {"cardinality": {"field": "number"}}}}}}""");
            Runnable searchAlias = () -> {
                JsonResponse response = client.get("/prices/_search");
                if (response.isSuccessful()) {
                    hitCounts.add(response.getJson().at("/hits/hits").size());
                }
            };
            try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                IntStream.range(0, 12)
                        .forEach(index -> executor.execute(() -> {
                            while (isRunning.get()) {
                                (index < 8 ? delaySearches : searchAlias).run();
                            }
                        }));
                try {
                    for (int number = 1; number < 60; number++) {
                        client.post("/_aliases", """
       {"actions": [{"add": {"index": "prices-%d", "alias": "prices"}}, {"remove_index": {"index": "prices-%d"}}]}""".formatted(number, number - 1))
                                .requireSuccess();
                    }
                } finally {
                    isRunning.set(false);
                }
            }
            searchAlias.run();

            assertThat(hitCounts).containsExactly(1);
        }
    }

    /** The blocked indexing of the primary keeps one search in its queue, which has one position for the index. */
    @Test
    void idleReplicaServesASearchThatAFullQueueRefuses(@TempDir Path directory) throws Exception {
        NodeFaults faults = new NodeFaults(directory);
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("search.queue_size", "2")
                .withJvmOption(faults.installAgent())
                .start()) {
            SampleLogs.createIndex(cluster, "logs", "{\"number_of_shards\":1}", 0, 10);
            cluster.waitForGreen();
            String primaryNode = cluster.findPrimaryNode("logs", 0);
            JsonClient client = cluster.getClient(primaryNode);
            String primaryPath = "/logs/_count?preference=_only_nodes:" + primaryNode;
            try (var _ = faults.stallAtStage("index.before_extension", primaryNode)) {
                client.put("/logs/_doc/new", "{}").requireSuccess();
                client.put("/logs/_settings", Map.of("refresh_interval", "1ms")).requireSuccess();

                waitUntil("a replica answers while the primary's queue is full", () -> {
                    // Takes the position again if the previous search has timed out.
                    var _ = CompletableFuture.runAsync(() -> client.get(primaryPath), Thread::startVirtualThread);
                    if (SearchMemoryIT.readMetric(client, "seqstore_search_open_contexts") == 0) {
                        return false;
                    }
                    // A custom preference always asks the primary first.
                    JsonResponse response = client.get("/logs/_count?preference=session");
                    return response.isSuccessful()
                            && response.requireSuccess().path("count").asInt() == 11
                            && SearchMemoryIT.readMetric(client, "seqstore_search_open_contexts") == 1;
                });
            }
        }
    }

    /** The blocked indexing of node-2 keeps a coordinator between the query and the fetch of node-1's shard. */
    @Test
    void releasesTheSearchesOfAKilledOrPausedCoordinator(@TempDir Path directory) throws Exception {
        NodeFaults faults = new NodeFaults(directory);
        try (TestCluster cluster = TestCluster.builder(4)
                .withDedicatedControllers()
                .withSetting("search.queue_size", "2")
                .withJvmOption(faults.installAgent())
                .start()) {
            SampleLogs.createIndex(cluster, "logs", "{\"number_of_shards\":4,\"number_of_replicas\":0}", 0, 1000);
            Map<String, Integer> shardsByNode = IntStream.range(0, 4)
                    .boxed()
                    .collect(Collectors.toMap(shard -> cluster.findPrimaryNode("logs", shard), shard -> shard));
            JsonClient survivor = cluster.getClient("node-1");
            String path = "/logs/_search?size=1000&preference=_shards:" + shardsByNode.get("node-1") + ","
                    + shardsByNode.get("node-2");
            IntPredicate hasContextCount = count -> Stream.of("node-1", "node-2")
                    .allMatch(
                            name -> SearchMemoryIT.readMetric(cluster.getClient(name), "seqstore_search_open_contexts")
                                    == count);
            try (var _ = faults.stallAtStage("index.before_extension", "node-2")) {
                survivor.post(
                                "/logs/_bulk",
                                IntStream.range(0, 100)
                                        .mapToObj(number -> "{\"index\":{\"_id\":\"new-" + number + "\"}}\n{}\n")
                                        .collect(Collectors.joining()))
                        .requireSuccess();
                survivor.put("/logs/_settings", Map.of("refresh_interval", "1ms"))
                        .requireSuccess();
                for (String coordinator : List.of("node-3", "node-4")) {
                    JsonClient client = cluster.getClient(coordinator);
                    var _ = CompletableFuture.runAsync(() -> client.get(path), Thread::startVirtualThread);
                    waitUntil("node-1 and node-2 have a context", () -> hasContextCount.test(1));
                    if (coordinator.equals("node-3")) {
                        cluster.killNodes(coordinator);
                    } else {
                        cluster.pauseNode(coordinator);
                    }

                    waitUntil("the contexts are released", () -> hasContextCount.test(0));
                    // The share has one position in the queue, which the wait for a view would hold for 30 s.
                    waitUntil(
                            "node-2 admits another search",
                            Duration.ofSeconds(15),
                            () -> survivor.get(path + "&timeout=10ms").status() != 429);
                    waitUntil("that search has ended", () -> hasContextCount.test(0));
                }
            }
        }
    }

    @Test
    void scrollWaitsForItsPausedNode() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient("node-2");
            Map<String, String> scroll = openScroll(cluster.getClient("node-1"));
            cluster.pauseNode("node-1");
            waitUntil(
                    "node-1 is absent",
                    () -> client.get("/_cluster/health?local=true")
                                    .getJson()
                                    .path("number_of_nodes")
                                    .asInt()
                            == 2);

            assertThat(client.post("/_search/scroll", scroll).status()).isEqualTo(503);
            cluster.resumeNode("node-1");
            cluster.waitForGreen();
            assertThat(client.post("/_search/scroll", scroll).requireSuccess().at("/hits/hits"))
                    .hasSize(1);
        }
    }

    @Test
    void retryWithTheFirstScrollIdSkipsNoPage() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            Map<String, String> scroll = openScroll(client);
            client.post("/_search/scroll", scroll).requireSuccess();

            JsonResponse retry = client.post("/_search/scroll", scroll);

            assertThat(retry.status()).isEqualTo(409);
            assertThat(client.post("/_search/scroll", scroll).status()).isEqualTo(409);

            String completeId = client.get("/logs/_search?scroll=10m")
                    .requireSuccess()
                    .required("_scroll_id")
                    .asText();
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThat(client.get("/_search/scroll/" + completeId)
                                .requireSuccess()
                                .at("/hits/hits"))
                        .isEmpty();
            }
        }
    }

    @Test
    void scrollSurvivesARelocation() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient();
            client.put("/logs", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            Map<String, String> scroll = openScroll(client);
            Map<String, String> pointInTime = Map.of(
                    "id",
                    client.post("/logs/_pit?keep_alive=10m")
                            .requireSuccess()
                            .path("id")
                            .asText());
            String source = cluster.findPrimaryNode("logs", 0);
            client.post("/_cluster/reroute", """
       {"commands": [{"move": {"index": "logs", "shard": 0, "from_node": "%s", "to_node": "%s"}}]}""".formatted(source, source.equals("node-1") ? "node-2" : "node-1"))
                    .requireSuccess();
            waitUntil(
                    "the copy has moved",
                    () -> !cluster.getClient(source)
                            .get("/_cat/shards/logs?format=json")
                            .requireSuccess()
                            .toString()
                            .contains(source));
            waitUntil(
                    "the source has closed its copy",
                    () -> cluster.listCopyDirectories(source).isEmpty());

            JsonResponse page = client.post("/_search/scroll", scroll);

            assertThat(page.requireSuccess().at("/hits/hits/0/_id").asText()).isEqualTo("2");
            client.put("/logs/_doc/1", Map.of("isLater", true)).requireSuccess();
            Map<String, Object> byId =
                    Map.of("pit", pointInTime, "query", Map.of("ids", Map.of("values", List.of("1"))));
            assertThat(client.post("/_search", byId).requireSuccess().findValues("_source"))
                    .singleElement()
                    .hasToString("{}");
            waitUntil("the new copy has compacted the first version away", () -> {
                client.post("/logs/_forcemerge").requireSuccess();
                return client.get("/logs/_operations?shard=0&from_seq_no=0").status() == 410;
            });
            assertThat(client.post("/_search", byId).requireSuccess().findValues("_source"))
                    .singleElement()
                    .hasToString("{}");

            client.send("DELETE", "/logs", null).requireSuccess();
            assertThat(client.post(
                                    "/_search/scroll",
                                    Map.of(
                                            "scroll_id",
                                            page.getJson()
                                                    .required("_scroll_id")
                                                    .asText()))
                            .status())
                    .isEqualTo(404);
        }
    }

    @Test
    void openContextsAreChargedPerShard() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(1).withSetting("search.memory_limit", "2mb").start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", Map.of("settings", Map.of("number_of_shards", 50)))
                    .requireSuccess();
            List<String> ids = new ArrayList<>();
            JsonResponse response = client.post("/logs/_pit?keep_alive=10m");
            for (; response.isSuccessful() && ids.size() < 100; response = client.post("/logs/_pit?keep_alive=10m")) {
                ids.add(response.getJson().required("id").asText());
            }

            assertThat(response.status()).isEqualTo(429);
            assertThat(client.get("/logs/_search?scroll=10m").status()).isEqualTo(429);
            ids.forEach(id -> client.send("DELETE", "/_pit", Map.of("id", id)).requireSuccess());
            client.get("/logs/_search?scroll=10m").requireSuccess();
        }
    }

    @Test
    void pointInTimeOutlastsAPauseOfItsCoordinatorBeforeTheFetch(@TempDir Path directory) throws Exception {
        NodeFaults faults = new NodeFaults(directory);
        try (TestCluster cluster = TestCluster.builder(2)
                .withDedicatedControllers()
                .withJvmOption(faults.installAgent())
                .start()) {
            SampleLogs.createIndex(cluster, "logs", "{\"number_of_shards\":1,\"number_of_replicas\":0}", 0, 100);
            String dataNode = cluster.findPrimaryNode("logs", 0);
            String coordinator = dataNode.equals("node-1") ? "node-2" : "node-1";
            JsonClient client = cluster.getClient(coordinator);
            JsonNode id =
                    client.post("/logs/_pit?keep_alive=10m").requireSuccess().required("id");
            // With an offset, the hits need a second request.
            Map<String, Object> body = Map.of("pit", Map.of("id", id.asText()), "from", 1);
            IntPredicate hasContextCount = count ->
                    SearchMemoryIT.readMetric(cluster.getClient(dataNode), "seqstore_search_open_contexts") == count;
            CompletableFuture<JsonResponse> response;
            try (var _ = faults.stallAtStage("search.before_fetch", coordinator)) {
                response =
                        CompletableFuture.supplyAsync(() -> client.post("/_search", body), Thread::startVirtualThread);
                waitUntil("the query has a context", () -> hasContextCount.test(2));
                cluster.pauseNode(coordinator);
                waitUntil("only the point in time remains", () -> hasContextCount.test(1));
                cluster.resumeNode(coordinator);
            }

            assertThat(response.join().status()).as(response.join().text()).isIn(200, 503);
            waitUntil("the search succeeds", () -> client.post("/_search", body).isSuccessful());
        }
    }

    /** Returns the request body for the second of two pages. */
    private static Map<String, String> openScroll(JsonClient client) {
        client.put("/logs/_doc/1", "{}").requireSuccess();
        client.put("/logs/_doc/2?refresh", "{}").requireSuccess();
        return Map.of(
                "scroll_id",
                client.get("/logs/_search?scroll=10m&size=1")
                        .requireSuccess()
                        .required("_scroll_id")
                        .asText());
    }
}
