package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code index.blocks.write} and {@code index.write.rate_limit}. */
class WriteLimitIT {
    private static TestCluster cluster;
    private static List<RestChecker> nodes;
    private static RestChecker first;

    @BeforeAll
    static void startCluster(@TempDir Path repository) throws Exception {
        cluster = TestCluster.builder(3)
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .withSetting("path.repo", repository.toString())
                .start();
        nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(number -> new RestChecker(cluster.getClient("node-" + number)))
                .toList();
        first = nodes.getFirst();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void blockRefusesEveryKindOfWriteUntilItIsLifted() {
        first.sendRequest("PUT /closed/_doc/1 {'a':1}");

        first.checkResponse(
                "PUT /closed/_block/write",
                200,
                "{'acknowledged':true,'shards_acknowledged':true,'indices':[{'name':'closed','blocked':true}]}");

        for (String request : List.of(
                "POST /closed/_doc {}",
                "PUT /closed/_doc/1 {}",
                "POST /closed/_update/1 {'doc':{'a':2}}",
                "DELETE /closed/_doc/1")) {
            nodes.getLast().checkError(request, 403, "index [closed] blocked by: [FORBIDDEN/8/index write (api)];");
        }
        first.checkResponse(
                "POST /_bulk {'index':{'_index':'closed'}}\n{}\n{'index':{'_index':'open'}}\n{}\n",
                200,
                "{'errors':true,'items':[{'index':{'status':403,'error':{'type':'cluster_block_exception'}}},{'index':{'status':201}}]}");
        first.checkStatus("POST /closed/_delete_by_query {'query':{'match_all':{}}}", 403);
        first.checkResponse("GET /closed/_doc/1", 200, "{'_version':1}");
        first.checkError("PUT /closed/_block/read", 400, "block [read] is not supported");
        first.checkError("PUT /closed/_settings {'blocks.write':'maybe'}", 400, "index.blocks.write");
        first.checkError("PUT /absent/_block/write", 404, "no such index");

        first.sendRequest("PUT /closed/_settings {'blocks.write':false}");
        nodes.getLast().sendRequest("POST /closed/_doc {}");
    }

    @Test
    void countIsFinalOnceTheBlockIsAcknowledged() {
        first.sendRequest("PUT /busy {'settings':{'number_of_shards':3}}");
        AtomicLong storedCount = new AtomicLong();
        List<CompletableFuture<Void>> writers = IntStream.range(0, 12)
                .mapToObj(number -> CompletableFuture.runAsync(
                        () -> {
                            JsonClient client = nodes.get(number % 3).client();
                            JsonResponse response = client.post("/busy/_doc", "{}");
                            while (response.isSuccessful()) {
                                storedCount.incrementAndGet();
                                response = client.post("/busy/_doc", "{}");
                            }
                            assertThat(response.status()).isEqualTo(403);
                        },
                        Thread::startVirtualThread))
                .toList();
        Polling.waitUntil("writes are stored", () -> storedCount.get() > 200);

        first.checkResponse("PUT /busy/_block/write", 200, "{'acknowledged':true}");
        long documentCount = first.countDocuments("busy");

        writers.forEach(CompletableFuture::join);
        assertThat(documentCount).isEqualTo(storedCount.get());
    }

    @Test
    void restoreWritesThroughTheBlockAndTheLimitAndKeepsThem() {
        first.sendRequest("PUT /saved/_doc/1 {}");
        first.sendRequest("PUT /saved/_settings {'blocks.write':true,'write.rate_limit':1}");
        first.sendRequest("PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}");
        first.sendRequest("PUT /_snapshot/backups/first?wait_for_completion=true {'indices':'saved'}");
        first.sendRequest("DELETE /saved");

        first.sendRequest("POST /_snapshot/backups/first/_restore?wait_for_completion=true");

        assertThat(first.countDocuments("saved")).isOne();
        first.checkStatus("POST /saved/_doc {}", 403);
    }

    @Test
    void policyBlocksAnIndexAfterItsRollover() {
        first.checkError(
                "PUT /_ilm/policy/p {'policy':{'phases':{'hot':{'actions':{'readonly':{}}}}}}",
                400,
                "accompanying [rollover]");
        first.sendRequest(
                "PUT /_ilm/policy/p {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_docs':1},'readonly':{}}}}}}");
        first.sendRequest(
                "PUT /_index_template/aged {'index_patterns':'aged','data_stream':{},'template':{'settings':{'lifecycle.name':'p'}}}");
        String indexName =
                first.sendRequest("PUT /aged/_create/1 {}").path("_index").asText();

        Polling.waitUntil(
                "the first index is blocked",
                () -> first.client().delete("/" + indexName + "/_doc/absent").status() == 403);

        first.sendRequest("PUT /aged/_create/2 {}");
    }

    @Test
    void writeThatResolvedABackingIndexBeforeItsRolloverAndBlockReachesTheSuccessor() {
        first.sendRequest(
                "PUT /_index_template/late {'index_patterns':'late','data_stream':{},'template':{'settings':{'number_of_replicas':3}}}");
        // It creates and resolves the stream, and then waits for a fourth copy.
        CompletableFuture<JsonResponse> write = CompletableFuture.supplyAsync(
                () -> first.client().post("/late/_doc?wait_for_active_shards=all&timeout=2m", "{}"),
                Thread::startVirtualThread);
        Polling.waitUntil(
                "the stream exists",
                () -> first.client().get("/_data_stream/late").isSuccessful());
        String oldIndexName =
                first.sendRequest("POST /late/_rollover").path("old_index").asText();
        first.checkResponse("PUT /" + oldIndexName + "/_block/write", 200, "{'acknowledged':true}");

        first.sendRequest("PUT /late/_settings {'number_of_replicas':2}");

        assertThat(write.join().status()).isEqualTo(201);
        assertThat(first.countDocuments("late")).isOne();
        assertThat(first.countDocuments(oldIndexName)).isZero();
        first.sendRequest("PUT /late/_block/write");
        first.checkError("POST /late/_doc {}", 429, "blocked by: [FORBIDDEN/8/index write (api)];");
    }

    @Test
    void resendToABlockedBackingIndexTellsStoredItemsFromOthers() {
        String stream = "logs-resent-default";
        String firstItem = "{\"create\":{\"_id\":\"stored\"}}\n{}\n";
        String bulk = firstItem + firstItem.replace("stored", "lost");
        String oldIndexName = first.client()
                .post("/" + stream + "/_bulk", firstItem)
                .requireSuccess()
                .at("/items/0/create/_index")
                .asText();
        String newIndexName = first.sendRequest("POST /" + stream + "/_rollover")
                .path("new_index")
                .asText();
        first.checkResponse("PUT /" + oldIndexName + "/_block/write", 200, "{'acknowledged':true}");

        var items = first.client()
                .post("/" + stream + "/_bulk?resend_index=" + oldIndexName, bulk)
                .requireSuccess()
                .path("items");

        assertThat(items.findValuesAsText("status")).containsExactly("409", "412");
        assertThat(items.at("/1/create/error/reason").asText())
                .isEqualTo("the item is not stored, and the write index is [" + newIndexName + "]");
        assertThat(first.countDocuments(stream)).isOne();
    }

    @Test
    void slicedResendNamesNoWriteIndexBesideAnUnknownOutcome() throws Exception {
        first.sendRequest("PUT /pinned {'settings':{'number_of_shards':6,'number_of_replicas':0}}");
        first.sendRequest("PUT /successor");
        cluster.waitForGreen();
        String pendingItems = IntStream.range(0, 60)
                .mapToObj("{\"create\":{\"_index\":\"pinned\",\"_id\":\"%d\"}}\n{}\n"::formatted)
                .collect(Collectors.joining());
        String redirectedItem = "{\"create\":{\"_index\":\"successor\"}}\n{}\n";
        // A slice has at most 1,000 targets.
        String sliceBoundary = IntStream.range(0, 1_000)
                .mapToObj("{\"delete\":{\"_index\":\"absent-%d\",\"_id\":\"1\"}}\n"::formatted)
                .collect(Collectors.joining());
        String path = "/_bulk?resend_index=pinned&timeout=2s";

        cluster.killNodes("node-3");
        try {
            JsonResponse pendingFirst = first.client().post(path, pendingItems + sliceBoundary + redirectedItem);
            JsonResponse redirectFirst = first.client()
                    .post(path, redirectedItem + sliceBoundary + pendingItems.replace("_id\":\"", "_id\":\"later-"));

            assertThat(pendingFirst.requireSuccess().findValuesAsText("status"))
                    .contains("201", "503")
                    .endsWith("429");
            assertThat(redirectFirst.status()).isEqualTo(503);
            assertThat(redirectFirst.text()).contains("repeat the bulk with [resend_index]");

            // An item with an id is first looked up in the pinned index, so its routing selects a shard that has a
            // copy.
            String storedId = pendingFirst.getJson().findParents("status").stream()
                    .filter(item -> item.path("status").asInt() == 201)
                    .findFirst()
                    .orElseThrow()
                    .required("_id")
                    .asText();
            String itemWithId = "{\"create\":{\"_index\":\"successor\",\"_id\":\"absent\",\"routing\":\"%s\"}}\n{}\n"
                    .formatted(storedId);
            assertThat(first.client()
                            .post("/_bulk?resend_index=pinned", itemWithId)
                            .requireSuccess()
                            .findValuesAsText("status"))
                    .containsExactly("412");
            String slowPath = "/_bulk?resend_index=pinned&timeout=8s";
            CompletableFuture<JsonResponse> idFirst = CompletableFuture.supplyAsync(
                    () -> first.client()
                            .post(
                                    slowPath,
                                    itemWithId + sliceBoundary + pendingItems.replace("_id\":\"", "_id\":\"third-")),
                    Thread::startVirtualThread);
            JsonResponse idLast = first.client()
                    .post(slowPath, pendingItems.replace("_id\":\"", "_id\":\"fourth-") + sliceBoundary + itemWithId);

            assertThat(idLast.requireSuccess().findValuesAsText("status"))
                    .contains("201", "503")
                    .endsWith("429");
            assertThat(idFirst.join().status()).isEqualTo(503);
            assertThat(idFirst.join().text()).contains("repeat the bulk with [resend_index]");
        } finally {
            cluster.startNodes("node-3");
            cluster.waitForGreen();
        }
    }

    /** One stored source is 500 s of the limit. */
    @Test
    void rateLimitChargesAnUpdateWithItsStoredSource() {
        first.sendRequest("PUT /updated/_doc/1 {'payload':'" + "x".repeat(500_000) + "'}");
        first.sendRequest("PUT /updated/_settings {'write.rate_limit':'1kb'}");

        first.sendRequest("POST /updated/_update/1 {'doc':{'counter':1}}");

        first.checkError("POST /updated/_update/1 {'doc':{'counter':2}}", 429, "index.write.rate_limit");
    }

    @Test
    void rateLimitDoesNotChargeAnAttemptThatThePrimaryRefuses() {
        first.sendRequest("PUT /refusing {'settings':{'number_of_shards':1,'write.rate_limit':'1kb'}}");
        first.sendRequest("PUT /refusing/_settings {'number_of_replicas':3,'min_in_sync_copies':4}");
        String document = " {'payload':'" + "x".repeat(500_000) + "'}";
        first.checkStatus("POST /refusing/_doc?timeout=1s" + document, 503);

        first.sendRequest("PUT /refusing/_settings {'number_of_replicas':2,'min_in_sync_copies':2}");

        first.checkStatus("POST /refusing/_doc" + document, 201);
    }

    /** Each source takes one shard 1,000 s ahead of its rate, and a turn has 128 documents. */
    @Test
    void generatedIdsUseThePartOfEveryShard() {
        first.sendRequest(
                "PUT /parts?wait_for_active_shards=all {'settings':{'number_of_shards':6,'write.rate_limit':6}}");
        cluster.waitForGreen();
        String request = "POST /parts/_doc {'payload':'" + "x".repeat(1000) + "'}";

        IntStream.range(0, 6).forEach(_ -> first.checkStatus(request, 201));

        first.checkError(request, 429, "index.write.rate_limit");
        assertThat(first.countDocuments("parts")).isEqualTo(6);
    }

    @Test
    void rateLimitHoldsAcrossAllNodes() {
        first.checkError("PUT /limited {'settings':{'write.rate_limit':0}}", 400, "index.write.rate_limit");
        first.sendRequest("PUT /limited {'settings':{'number_of_shards':3,'write.rate_limit':'3kb'}}");
        String document = "{\"message\":\"" + "x".repeat(986) + "\"}";
        long startNanos = System.nanoTime();

        List<JsonResponse> responses = IntStream.range(0, 300)
                .mapToObj(number ->
                        nodes.get(number % 3).client().post("/limited/_bulk", "{\"index\":{}}\n" + document + "\n"))
                .toList();

        long seconds = 1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
        long storedCount = responses.stream().filter(JsonResponse::isSuccessful).count();
        assertThat(storedCount * document.length()).isBetween(3_000L, (seconds + 1) * 3_072 + 3_000);
        assertThat(first.countDocuments("limited")).isEqualTo(storedCount);
        assertThat(responses)
                .filteredOn(response -> !response.isSuccessful())
                .isNotEmpty()
                .allSatisfy(response -> {
                    assertThat(response.status()).isEqualTo(429);
                    assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
                });
        first.sendRequest("PUT /limited/_settings {'write.rate_limit':null}");
        IntStream.range(0, 20)
                .forEach(_ -> first.client().post("/limited/_doc", document).requireSuccess());
    }
}
