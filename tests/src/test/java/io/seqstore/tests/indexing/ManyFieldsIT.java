package io.seqstore.tests.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyFieldsIT {
    private static final int INDEX_COUNT = 500;
    private static final int FIELD_COUNT = 480;

    @Test
    void describesTheFieldsOfManyIndicesOnASmallHeap() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("512m").start()) {
            JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
            Map<String, String> document = IntStream.range(0, FIELD_COUNT)
                    .boxed()
                    .collect(Collectors.toMap(number -> "field_" + number, _ -> "some text"));
            sendConcurrently(
                    INDEX_COUNT,
                    number -> client.put("/logs-" + number, Map.of("settings", Map.of("number_of_shards", 1))));
            sendConcurrently(INDEX_COUNT, number -> client.post("/logs-" + number + "/_doc", document));
            client.post("/logs-7/_doc", Map.of("rare", 1)).requireSuccess();
            client.post("/_refresh").requireSuccess();

            for (JsonNode response :
                    sendConcurrently(4, _ -> client.get("/_field_caps?fields=field*,rare&include_unmapped=true"))) {
                assertThat(response.get("fields")).hasSize(2 * FIELD_COUNT + 1);
                assertThat(response.at("/fields/rare/long/indices")).hasToString("[\"logs-7\"]");
                assertThat(response.at("/fields/rare/unmapped/indices")).hasSize(INDEX_COUNT - 1);
            }
            sendConcurrently(4, _ -> client.get("/_field_caps?fields=*"));
            JsonNode mappings = client.get("/_mapping").requireSuccess();
            assertThat(mappings.at("/logs-7/mappings/properties")).hasSize(FIELD_COUNT + 1);
            assertThat(mappings.at("/logs-8/mappings/properties")).hasSize(FIELD_COUNT);

            // This response exceeds the tenth of the heap that responses may take.
            JsonResponse refusal = client.get("/_mapping/field/*");
            assertThat(refusal.status()).isEqualTo(429);
            assertThat(refusal.text()).contains("the response is too large");
        }
    }

    @Test
    void indexesADocumentWithMoreFieldsThanTheHeapCanType() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("256m").start()) {
            JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
            client.put("/wide", Map.of("settings", Map.of("index.mapping.total_fields.limit", 150_000)))
                    .requireSuccess();

            client.put("/wide/_doc/1?refresh=true", createDocument("k", 150_000))
                    .requireSuccess();

            for (String field : List.of("k0", "k100000", "k149999")) {
                assertThat(client.get("/wide/_count?q=" + field + ":v")
                                .requireSuccess()
                                .required("count")
                                .asInt())
                        .isOne();
            }
        }
    }

    @Test
    void searchesIndicesWhoseDistinctFieldsExceedTheHeap() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("256m").start()) {
            JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
            int indexCount = 150;
            for (int number = 0; number < indexCount; number++) {
                client.put("/day-" + number, Map.of("settings", Map.of("number_of_shards", 1)))
                        .requireSuccess();
                client.put("/day-" + number + "/_doc/1", createDocument(number + "x".repeat(1000), 1000))
                        .requireSuccess();
                client.get("/day-" + number + "/_count").requireSuccess();
            }

            assertThat(client.get("/_count").requireSuccess().required("count").asInt())
                    .isEqualTo(indexCount);
            for (String path : List.of("/_field_caps?fields=*", "/_mapping", "/_mapping/field/*")) {
                JsonResponse response = client.get(path);
                assertThat(response.status()).as("%.300s", response.text()).isEqualTo(429);
            }
        }
    }

    @Test
    void scansManyShardsWithManyNamesOnManyProcessors() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withHeap("256m")
                .withJvmOption("-XX:ActiveProcessorCount=32")
                .start()) {
            JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
            client.put("/wide", Map.of("settings", Map.of("number_of_shards", 32)))
                    .requireSuccess();
            String item = "{\"index\":{\"_id\":\"%d\"}}\n" + Json.MAPPER.writeValueAsString(createDocument("k", 11_000))
                    + "\n";

            client.post(
                            "/wide/_bulk?refresh=true",
                            IntStream.range(0, 48).mapToObj(item::formatted).collect(Collectors.joining()))
                    .requireSuccess();

            assertThat(client.get("/wide/_count")
                            .requireSuccess()
                            .required("count")
                            .asInt())
                    .isEqualTo(48);
        }
    }

    @Test
    void searchesIndicesWhoseFieldNamesExceedTheMetadataLimit() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("256m").start()) {
            JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
            int indexCount = 60;
            // The limit on the metadata refuses new indices, so they all exist before their fields.
            sendConcurrently(
                    indexCount,
                    number -> client.put("/day-" + number, Map.of("settings", Map.of("number_of_shards", 1))));
            Random random = new Random(1);
            for (int number = 0; number < indexCount; number++) {
                Map<String, Integer> document = new TreeMap<>(Map.of("size", 7));
                while (document.size() < 1000) {
                    document.put(
                            random.ints(1000, '0', 'z')
                                    .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                                    .toString(),
                            1);
                }
                client.put("/day-" + number + "/_doc/1", document).requireSuccess();
                client.get("/day-" + number + "/_count").requireSuccess();
            }

            cluster.stopNodes("node-1");
            cluster.startNodes("node-1");

            JsonNode response = Polling.retryUntilSuccess(
                    "a count after the restart",
                    () -> client.get("/_count?q=size:7").requireSuccess());
            assertThat(response.required("count").asInt()).isEqualTo(indexCount);
        }
    }

    @Test
    void survivesARestoreFromALargerHeap(@TempDir Path repository) throws Exception {
        for (String heap : List.of("2g", "256m")) {
            try (TestCluster cluster = TestCluster.builder(1)
                    .withHeap(heap)
                    .withSetting("path.repo", repository.toString())
                    .start()) {
                JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(2));
                client.put(
                                "/_snapshot/backups",
                                Map.of("type", "fs", "settings", Map.of("location", repository.toString())))
                        .requireSuccess();
                if (heap.equals("2g")) {
                    storeWideIndex(client, "wide", 11);
                    storeWideIndex(client, "wider", 14);
                    client.put("/_snapshot/backups/all?wait_for_completion=true", null)
                            .requireSuccess();
                } else {
                    String path = "/_snapshot/backups/all/_restore?wait_for_completion=true";
                    assertThat(client.post(path).text()).contains("[wider] has 70000 dynamic fields");
                    client.post(path, Map.of("indices", "wide")).requireSuccess();
                    Polling.waitUntil(
                            "the documents are indexed",
                            () -> client.get("/wide/_count?q=k10_7:v").text().contains("\"count\":1"));

                    assertThat(client.get("/wide/_mapping").status()).isEqualTo(429);
                    assertThat(client.get("/wide/_mapping/field/k10_7").text()).contains("keyword");
                }
            }
        }
    }

    private static void storeWideIndex(JsonClient client, String name, int documentCount) {
        client.put("/" + name, Map.of("settings", Map.of("index.mapping.total_fields.limit", 150_000)))
                .requireSuccess();
        for (int id = 0; id < documentCount; id++) {
            client.put("/" + name + "/_doc/" + id, createDocument("k" + id + "_", 5_000))
                    .requireSuccess();
        }
        Polling.waitUntil(
                "the fields have types",
                () -> client.get("/" + name + "/_mapping/field/k0_0").isSuccessful());
    }

    private static Map<String, String> createDocument(String namePrefix, int fieldCount) {
        return IntStream.range(0, fieldCount)
                .boxed()
                .collect(Collectors.toMap(number -> namePrefix + number, _ -> "v"));
    }

    /** Sends four at a time, and returns the bodies of the responses, which must succeed. */
    private static List<JsonNode> sendConcurrently(int requestCount, IntFunction<JsonResponse> request)
            throws InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            return executor
                    .invokeAll(IntStream.range(0, requestCount)
                            .<Callable<JsonResponse>>mapToObj(number -> () -> request.apply(number))
                            .toList())
                    .stream()
                    .map(Future::resultNow)
                    .map(JsonResponse::requireSuccess)
                    .toList();
        }
    }
}
