package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Held bulks leave half of the request memory to other clients. */
class HeldBulkMemoryIT {
    /** Together, the bodies of these bulks exceed {@code http.max_in_flight_bytes}. */
    private static final int BULK_COUNT = 24;

    /** winston sends this action line. Its parameter {@code timeout} does not bound a hold. */
    private static final String BULK = "{\"index\":{},\"attempts\":0}\n{\"text\":\"" + "x".repeat(500_000) + "\"}\n";

    private static final String SMALL_BULK = "{\"index\":{}}\n{\"text\":\"x\"}\n";
    private static final String JAVA_METADATA = "es=8.19.0,jv=25,hl=2,t=8.19.0";

    private static final String INCOMPLETE_REQUEST =
            "POST /logs/_bulk HTTP/1.1\r\nHost: localhost\r\nContent-Length: 500000\r\n\r\n" + "x".repeat(400_000);

    @Test
    void bulksBeyondTheirShareStayUnreadAndAreStoredLater() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("http.max_in_flight_bytes", "8mb")
                .start()) {
            Map<String, Object> settings = Map.of("number_of_shards", 1, "number_of_replicas", 0);
            cluster.getClient().put("/logs", Map.of("settings", settings)).requireSuccess();
            cluster.waitForGreen();
            String primary = cluster.findPrimaryNode("logs", 0);
            String coordinator = primary.equals("node-1") ? "node-2" : "node-1";
            JsonClient client =
                    cluster.getClient(coordinator).withHeader("x-elastic-client-meta", "es=8.15.0,js=20.0.0");
            client.post("/logs/_bulk", BULK).requireSuccess();

            cluster.pauseNode(primary);
            List<CompletableFuture<JsonResponse>> responses = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> client.post("/logs/_bulk?timeout=2s", BULK), Thread::startVirtualThread))
                    .limit(BULK_COUNT)
                    .toList();
            JsonClient otherClient = cluster.getClient(coordinator);
            // The items name no valid index, so that only the request's memory decides its status.
            String otherBulk = BULK.replace("{},\"attempts\":0", "{\"_index\":\"Invalid\"}")
                    .repeat(2);
            waitUntil("a held bulk has outlasted its timeout", () -> {
                assertThat(otherClient.post("/_bulk", otherBulk).status()).isEqualTo(200);
                return otherClient
                        .get("/_tasks?nodes=" + coordinator)
                        .requireSuccess()
                        .findValues("running_time_in_nanos")
                        .stream()
                        .anyMatch(nanos -> nanos.asLong() > TimeUnit.SECONDS.toNanos(4));
            });
            assertThat(responses).noneMatch(CompletableFuture::isDone);
            cluster.resumeNode(primary);

            assertThat(responses).allMatch(response -> response.join().text().contains("\"errors\":false"));
            client.post("/logs/_refresh").requireSuccess();
            assertThat(client.get("/logs/_count").requireSuccess().path("count").asInt())
                    .isEqualTo(1 + BULK_COUNT);
        }
    }

    /** The ingester of the Java client would drop a refused bulk. */
    @Test
    void bulkOfTheJavaClientWaitsForRequestMemory() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("http.max_in_flight_bytes", "8mb")
                .start()) {
            String bulk = BULK.replace(",\"attempts\":0", "");
            JsonClient client = cluster.getClient();
            JsonClient javaClient = client.withHeader("x-elastic-client-meta", JAVA_METADATA);
            javaClient.post("/logs/_bulk", bulk).requireSuccess();
            List<Socket> uploads = new ArrayList<>();
            CompletableFuture<JsonResponse> response;
            try {
                // An upload that competes with the probing bulk can be refused, so no fixed number of them suffices.
                waitUntil("the incomplete requests fill the memory", () -> {
                    if (client.post("/logs/_bulk", bulk).status() == 429) {
                        return true;
                    }
                    uploads.add(startIncompleteRequest(cluster.getNode("node-1").httpPort()));
                    return false;
                });
                // It exceeds whatever the probing bulks and a refused upload have released since.
                String largeBulk = bulk.repeat(6);
                response = CompletableFuture.supplyAsync(
                        () -> javaClient.post("/logs/_bulk", largeBulk), Thread::startVirtualThread);
                assertThat(client.post("/logs/_bulk", largeBulk).status()).isEqualTo(429);
                assertThat(response.thenApply(_ -> true)
                                .completeOnTimeout(false, 2, TimeUnit.SECONDS)
                                .join())
                        .as("the bulk is answered while the memory is full")
                        .isFalse();
            } finally {
                IOUtils.close(uploads);
            }

            assertThat(response.join().text()).contains("\"errors\":false");
        }
    }

    /** Each bulk shrinks to under 1 KB. winston is recognized by its action line, which is compressed too. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "es=8.19.0,jv=25,hl=2,t=8.19.0|{\"index\":{\"_index\":\"%s\"}}",
                "es=8.15.0,js=20.0.0|{\"index\":{\"_index\":\"%s\"},\"attempts\":0}"
            })
    void compressedBulksOfManyRedIndicesObstructNoOtherIndex(String clientMetadata, String actionLine)
            throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("http.max_in_flight_bytes", "8mb")
                .start()) {
            JsonClient client = cluster.getClient();
            JsonClient otherClient = client.withHeader("Content-Encoding", "gzip");
            JsonClient heldClient = otherClient.withHeader("x-elastic-client-meta", clientMetadata);
            client.put("/healthy", null).requireSuccess();
            List<CompletableFuture<JsonResponse>> responses = new ArrayList<>();
            for (int number = 0; number < BULK_COUNT; number++) {
                // One node has fewer copies than such an index needs.
                client.put(
                                "/red-" + number + "?wait_for_active_shards=0",
                                Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 2)))
                        .requireSuccess();
            }
            for (int number = 0; number < BULK_COUNT; number++) {
                byte[] body = compressBulk(actionLine.formatted("red-" + number));
                responses.add(CompletableFuture.supplyAsync(
                        () -> heldClient.post("/_bulk", body), Thread::startVirtualThread));
            }
            waitUntil("a held bulk has been resent", () -> hasOlderBulk(client, 2));

            byte[] healthyBody = compressBulk(actionLine.formatted("healthy"));
            assertThat(otherClient.post("/_bulk", healthyBody).text()).contains("\"errors\":false");
            assertThat(heldClient.post("/_bulk", healthyBody).text()).contains("\"errors\":false");
            assertThat(responses).noneMatch(CompletableFuture::isDone);
            client.put("/red-*/_settings", Map.of("number_of_replicas", 0)).requireSuccess();

            assertThat(responses).allMatch(response -> response.join().text().contains("\"errors\":false"));
            client.post("/red-*/_refresh").requireSuccess();
            assertThat(client.get("/red-*/_count")
                            .requireSuccess()
                            .path("count")
                            .asInt())
                    .isEqualTo(BULK_COUNT);
        }
    }

    /** The Java client sends no length, so the buffers double. Together, two of them exceed the limit. */
    @Test
    void largeChunkedBulksAllFinish() throws Exception {
        try (TestCluster cluster = startSmallNode();
                HttpClient httpClient = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            cluster.getClient().put("/logs", null).requireSuccess();
            byte[] body = SMALL_BULK
                    .replace("\"x", "\"" + "x".repeat(200))
                    .repeat(12_000)
                    .getBytes(UTF_8);
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(cluster.getClient().getBaseUrl() + "/logs/_bulk?timeout=90s&filter_path=errors"))
                    .header("Content-Type", "application/json")
                    .header("x-elastic-client-meta", JAVA_METADATA)
                    .POST(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
                    .build();

            List<CompletableFuture<HttpResponse<String>>> responses = Stream.generate(
                            () -> httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
                    .limit(8)
                    .toList();

            assertThat(CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new)))
                    .succeedsWithin(80, TimeUnit.SECONDS);
            assertThat(responses).allMatch(response -> response.join().body().contains("\"errors\":false"));
        }
    }

    @Test
    void unfinishedUploadsObstructNoOtherIndex() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            // The node ends the uploads after 60 s.
            JsonClient client = cluster.getClient()
                    .withHeader("x-elastic-client-meta", JAVA_METADATA)
                    .withTimeout(Duration.ofSeconds(30));
            List<Socket> uploads = new ArrayList<>();
            try {
                for (int number = 0; number < 3; number++) {
                    uploads.add(
                            new Socket("127.0.0.1", cluster.getNode("node-1").httpPort()));
                    String start =
                            "POST /slow-" + number + "/_bulk HTTP/1.1\r\nHost: localhost\r\nx-elastic-client-meta: "
                                    + JAVA_METADATA + "\r\nContent-Length: 3000000\r\n\r\n" + SMALL_BULK;
                    uploads.getLast().getOutputStream().write(start.getBytes(UTF_8));

                    assertThat(client.post("/healthy/_bulk", SMALL_BULK).text()).contains("\"errors\":false");
                }
            } finally {
                IOUtils.close(uploads);
            }
        }
    }

    /** Each round of the hold defers all items again. The other bulk fits only if the rounds leave no memory behind. */
    @Test
    void bulkThatWaitsForAPipelineKeepsItsMemoryConstant() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient();
            JsonClient javaClient = client.withHeader("x-elastic-client-meta", JAVA_METADATA);
            client.put("/waiting", Map.of("settings", Map.of("default_pipeline", "missing")))
                    .requireSuccess();
            CompletableFuture<JsonResponse> response = CompletableFuture.supplyAsync(
                    () -> javaClient.post("/waiting/_bulk", SMALL_BULK.repeat(5000)), Thread::startVirtualThread);
            waitUntil("the held bulk has had several rounds", () -> hasOlderBulk(client, 4));

            String otherBulk = BULK.replace(",\"attempts\":0", "").repeat(2);
            assertThat(client.post("/healthy/_bulk", otherBulk).text()).contains("\"errors\":false");
            assertThat(javaClient.post("/healthy/_bulk", otherBulk).text()).contains("\"errors\":false");
            client.put("/_ingest/pipeline/missing", Map.of("processors", List.of()))
                    .requireSuccess();

            assertThat(response.join().text()).contains("\"errors\":false");
        }
    }

    /** The body and the outputs are 3.4 MB and 24 MB. winston would resend the whole bulk after any refusal. */
    @ParameterizedTest
    @ValueSource(strings = {"logs", "source"})
    void bulkWhosePipelineOutputsExceedTheMemoryIsStoredOnce(String firstIndex) throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient().withHeader("x-elastic-client-meta", "es=8.15.0,js=20.0.0");
            Map<String, Object> copy = Map.of("set", Map.of("field", "copy", "value", "{{{text}}}{{{text}}}"));
            Map<String, Object> redirect = Map.of("set", Map.of("field", "_index", "value", "logs"));
            Map<String, Object> finalCopy = Map.of("set", Map.of("field", "final", "value", "{{{copy}}}{{{copy}}}"));
            client.put("/_ingest/pipeline/copy", Map.of("processors", List.of(copy, redirect)))
                    .requireSuccess();
            client.put("/_ingest/pipeline/final", Map.of("processors", List.of(finalCopy)))
                    .requireSuccess();
            client.put("/logs", Map.of("settings", Map.of("final_pipeline", "final")))
                    .requireSuccess();
            String item = "{\"index\":{},\"attempts\":0}\n{\"text\":\"" + "x".repeat(4000) + "\"}\n";

            JsonResponse response = client.post("/" + firstIndex + "/_bulk?pipeline=copy&refresh", item.repeat(850));

            assertThat(response.text()).contains("\"errors\":false");
            assertThat(client.get("/logs/_count?q=final:*")
                            .requireSuccess()
                            .path("count")
                            .asInt())
                    .isEqualTo(850);
        }
    }

    /** The fields that the final pipeline removes exceed the limit in total. */
    @Test
    void releasesWhatAFinalPipelineRemoves() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient().withHeader("x-elastic-client-meta", JAVA_METADATA);
            Map<String, Object> add = Map.of("set", Map.of("field", "temporary", "value", "x".repeat(100_000)));
            Map<String, Object> redirect = Map.of("set", Map.of("field", "_index", "value", "logs"));
            Map<String, Object> remove = Map.of("remove", Map.of("field", "temporary"));
            client.put("/_ingest/pipeline/first", Map.of("processors", List.of(add, redirect)))
                    .requireSuccess();
            client.put("/_ingest/pipeline/final", Map.of("processors", List.of(remove)))
                    .requireSuccess();
            client.put("/logs", Map.of("settings", Map.of("final_pipeline", "final")))
                    .requireSuccess();

            JsonResponse response = client.post("/source/_bulk?pipeline=first", SMALL_BULK.repeat(100));

            assertThat(response.text()).contains("\"errors\":false");
        }
    }

    /** The outputs of the refused lines exceed the limit in total. */
    @Test
    void bulkContinuesAfterLinesThatABlockRefuses() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient().withHeader("x-elastic-client-meta", JAVA_METADATA);
            Map<String, Object> add = Map.of("set", Map.of("field", "large", "value", "x".repeat(100_000)));
            client.put("/_ingest/pipeline/add", Map.of("processors", List.of(add)))
                    .requireSuccess();
            client.put("/blocked", Map.of("settings", Map.of("blocks.write", true)))
                    .requireSuccess();
            String bulk = SMALL_BULK.replace("{}", "{\"_index\":\"blocked\"}").repeat(100) + SMALL_BULK;

            List<String> statuses = client.post("/logs/_bulk?pipeline=add", bulk)
                    .requireSuccess()
                    .findValuesAsText("status");

            assertThat(statuses.subList(0, 100)).containsOnly("403");
            assertThat(statuses.getLast()).isEqualTo("201");
        }
    }

    /** The tree of the last line takes 4.8 or 6.7 MB, and the outputs before it 5 MB. */
    @ParameterizedTest
    @ValueSource(ints = {300_000, 420_000})
    void longLineWaitsUntilTheOutputsBeforeItAreStored(int lineLength) throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient().withHeader("x-elastic-client-meta", JAVA_METADATA);
            Map<String, Object> add = Map.of("set", Map.of("field", "large", "value", "x".repeat(100_000)));
            client.put("/_ingest/pipeline/add", Map.of("processors", List.of(add)))
                    .requireSuccess();
            String longItem = SMALL_BULK.replace("\"x", "\"" + "x".repeat(lineLength));

            JsonResponse response = client.post("/logs/_bulk?pipeline=add", SMALL_BULK.repeat(50) + longItem);

            assertThat(response.text()).contains("\"errors\":false");
        }
    }

    /** The body takes 6.5 MB, and the tree of the long line 2 MB. */
    @Test
    void storesALongLineThatFitsOnlyWithoutTheBodyOfItsBulk() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient().withHeader("x-elastic-client-meta", JAVA_METADATA);
            Map<String, Object> add = Map.of("set", Map.of("field", "a", "value", 1));
            client.put("/_ingest/pipeline/add", Map.of("processors", List.of(add)))
                    .requireSuccess();
            String longItem = "{\"index\":{\"pipeline\":\"add\"}}\n{\"text\":\"" + "x".repeat(125_000) + "\"}\n";
            assertThat(client.post("/logs/_bulk", longItem).text()).contains("\"errors\":false");

            JsonResponse response = client.post("/logs/_bulk", BULK.repeat(13) + longItem);

            expectFailure("twelfth-5", () -> assertThat(response.text()).contains("\"errors\":false"));
        }
    }

    /** Doubling the buffer would take it past the limit. */
    @Test
    void acceptsACompressedBulkOfOverHalfTheMemory() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient().withHeader("Content-Encoding", "gzip");

            // The compressed length decides the first capacity, here about 300 KB.
            String digits = new BigInteger(24_000, new Random(1)).toString(16);

            JsonResponse response = client.post(
                    "/logs/_bulk", compressText(BULK.repeat(13) + SMALL_BULK.replace("\"x", "\"" + digits)));

            assertThat(response.text()).contains("\"errors\":false");
        }
    }

    /** The outputs of the conflicts exceed what one pass of a redirecting pipeline may produce. */
    @Test
    void resentBulkContinuesAfterItsConflicts() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient().withHeader("x-elastic-client-meta", JAVA_METADATA);
            Map<String, Object> redirect = Map.of("set", Map.of("field", "_index", "value", "logs"));
            client.put("/_ingest/pipeline/redirect", Map.of("processors", List.of(redirect)))
                    .requireSuccess();
            List<String> items = IntStream.range(0, 600)
                    .mapToObj(id -> "{\"create\":{\"_id\":\"" + id + "\"}}\n{\"text\":\"" + "x".repeat(4000) + "\"}\n")
                    .toList();
            String path = "/source/_bulk?pipeline=redirect";
            client.post(path, String.join("", items.subList(0, 400))).requireSuccess();

            List<String> statuses =
                    client.post(path, String.join("", items)).requireSuccess().findValuesAsText("status");

            assertThat(statuses.subList(0, 400)).containsOnly("409");
            assertThat(statuses.subList(400, 600)).containsOnly("201");
        }
    }

    /** Each bulk starts with a healthy index, so that the node cannot foresee its refusal. Together they exceed the limit. */
    @Test
    void bulksWithUnforeseenRefusalsAreAllHeld() throws Exception {
        try (TestCluster cluster = startSmallNode()) {
            JsonClient client = cluster.getClient();
            JsonClient javaClient = client.withHeader("x-elastic-client-meta", JAVA_METADATA);
            client.put(
                            "/red?wait_for_active_shards=0",
                            Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 2)))
                    .requireSuccess();
            String redItem = BULK.replace("{},\"attempts\":0", "{\"_index\":\"red\"}");
            List<CompletableFuture<JsonResponse>> responses = new ArrayList<>();
            for (int number = 0; number < 5; number++) {
                String index = "first-" + number;
                String bulk = SMALL_BULK.replace("{}", "{\"_index\":\"" + index + "\"}") + redItem.repeat(4);
                responses.add(CompletableFuture.supplyAsync(
                        () -> javaClient.post("/_bulk", bulk), Thread::startVirtualThread));
                waitUntil(
                        "the first line is stored",
                        () -> client.get("/" + index + "/_count").text().contains("\"count\":1"));
            }

            String otherBulk = BULK.replace(",\"attempts\":0", "");
            assertThat(client.post("/healthy/_bulk", otherBulk).text()).contains("\"errors\":false");
            assertThat(javaClient.post("/healthy/_bulk", otherBulk).text()).contains("\"errors\":false");
            client.put("/red/_settings", Map.of("number_of_replicas", 0)).requireSuccess();

            assertThat(responses).allMatch(response -> response.join().text().contains("\"errors\":false"));
        }
    }

    private static TestCluster startSmallNode() throws Exception {
        return TestCluster.builder(1)
                .withSetting("http.max_in_flight_bytes", "8mb")
                .start();
    }

    private static boolean hasOlderBulk(JsonClient client, int ageSeconds) {
        return client.get("/_tasks?actions=*bulk*").requireSuccess().findValues("running_time_in_nanos").stream()
                .anyMatch(nanos -> nanos.asLong() > TimeUnit.SECONDS.toNanos(ageSeconds));
    }

    private static byte[] compressBulk(String actionLine) throws IOException {
        return compressText(actionLine + BULK.substring(BULK.indexOf('\n')));
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
            output.write(text.getBytes(UTF_8));
        }
        return compressed.toByteArray();
    }

    private static Socket startIncompleteRequest(int port) {
        try {
            Socket socket = new Socket("127.0.0.1", port);
            socket.getOutputStream().write(INCOMPLETE_REQUEST.getBytes(UTF_8));
            return socket;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
