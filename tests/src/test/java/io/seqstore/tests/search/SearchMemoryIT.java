package io.seqstore.tests.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Searches on a node whose {@code search.memory_limit} runs out. */
class SearchMemoryIT {
    private static final int PAGE_SIZE = 80;

    /** A page has 8 MB, more than the socket buffers hold, and rendering it reserves four times as much. */
    @Test
    void releasesUnreadResponsesAndRepeatsRefusedScrollPage() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("search.memory_limit", "36mb")
                .withSetting("http.transfer_timeout", "1h")
                .start()) {
            JsonClient client = cluster.getClient();
            client.put(
                            "/large",
                            "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0},\"mappings\":{\"enabled\":false}}")
                    .requireSuccess();
            String item = "{\"index\":{}}\n{\"text\":\"" + "x".repeat(100_000) + "\"}\n";
            for (int bulk = 0; bulk < 4; bulk++) {
                client.post("/large/_bulk?refresh=true", item.repeat(PAGE_SIZE / 2))
                        .requireSuccess();
            }
            String path = "/large/_search?sort=_doc&size=" + PAGE_SIZE;
            JsonNode firstPage = client.post(path + "&scroll=5m").requireSuccess();
            Map<String, String> continuation =
                    Map.of("scroll_id", firstPage.path("_scroll_id").asText());
            Polling.waitUntil("the first page is released", () -> readReservedBytes(client) < 1_000_000);

            // An open scroll retains 16 times its body.
            List<String> absentIds = IntStream.range(0, 1000)
                    .mapToObj(number -> "x".repeat(500) + number)
                    .toList();
            Map<String, ?> largeQuery = Map.of(
                    "size", 1, "query", Map.of("bool", Map.of("must_not", Map.of("ids", Map.of("values", absentIds)))));
            String largeScrollId = client.post("/large/_search?scroll=5m", largeQuery)
                    .requireSuccess()
                    .path("_scroll_id")
                    .asText();
            assertThat(client.post("/_search/scroll", continuation).status()).isEqualTo(429);
            client.delete("/_search/scroll/" + largeScrollId).requireSuccess();
            Polling.waitUntil("the large scroll is released", () -> readReservedBytes(client) < 1_000_000);

            try (var _ = requestWithoutReading(URI.create(client.getBaseUrl()), path)) {
                Polling.waitUntil("the unread response is released", () -> readReservedBytes(client) < 1_000_000);
            }
            JsonNode hits = client.post("/_search/scroll", continuation)
                    .requireSuccess()
                    .at("/hits/hits");
            assertThat(hits.size()).isEqualTo(PAGE_SIZE);
            assertThat(hits.findValuesAsText("_id")).doesNotContainAnyElementsOf(firstPage.findValuesAsText("_id"));
        }
    }

    @Test
    void answersARangeOnAllFieldsOfAWideIndex() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).withHeap("256m").start()) {
            JsonClient client = cluster.getClient();
            client.put("/wide", Map.of("settings", Map.of("number_of_shards", 8, "number_of_replicas", 0)))
                    .requireSuccess();
            Map<String, String> source = IntStream.range(0, 5_000).boxed().collect(toMap(key -> "k" + key, _ -> "x"));
            for (int id = 0; id < 20; id++) {
                client.put("/wide/_doc/" + id + "?refresh=true", source).requireSuccess();
            }

            int status = client.post(
                            "/wide/_search",
                            Map.of("query", Map.of("query_string", Map.of("query", "[2027-01-01 TO 2027-02-01]"))))
                    .status();

            assertThat(status).isEqualTo(200);
        }
    }

    static double readReservedBytes(JsonClient client) {
        return readMetric(client, "seqstore_search_memory_bytes");
    }

    static double readMetric(JsonClient client, String name) {
        String prefix = name + " ";
        return client.get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    static Socket requestWithoutReading(URI node, String path) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(node.getHost(), node.getPort()));
        socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 200");
        return socket;
    }
}
