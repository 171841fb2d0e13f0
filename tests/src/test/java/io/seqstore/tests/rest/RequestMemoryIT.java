package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that retain more memory than their size suggests, on a node with a small heap. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RequestMemoryIT {
    private static TestCluster cluster;
    private static RestChecker checker;

    @BeforeAll
    static void startNode() throws Exception {
        cluster = TestCluster.builder(1)
                .withHeap("256m")
                .withSetting("http.max_in_flight_bytes", "10mb")
                .start();
        checker = new RestChecker(cluster.getClient());
        checker.sendRequest("PUT /red?wait_for_active_shards=0 {'settings':{'number_of_replicas':2}}");
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    @Test
    void chargesWaitingBulksForTheirShardRequests() {
        byte[] randomBytes = new byte[675_000];
        new Random(1).nextBytes(randomBytes);
        String body = "{\"index\":{}}\n{\"text\":\"" + Base64.getEncoder().encodeToString(randomBytes) + "\"}\n";
        // The ten bodies fit in the budget, but not together with their compressed copies.
        List<Integer> statuses = IntStream.range(0, 10)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        10,
                        _ -> checker.client()
                                .post("/red/_bulk?timeout=8s", body)
                                .status()))
                .toList();
        assertThat(statuses).containsOnly(429, 503);
        assertThat(checker.client().get("/metrics").text()).containsPattern("seqstore_http_rejections_total [1-9]");
    }

    /** The bulk has over 15 slices, so one timeout for each would take over 45 s. */
    @ParameterizedTest
    @ValueSource(strings = {"", "&routing=a", "&wait_for_active_shards=2"})
    void slicesOfABulkWaitForAnUnavailableIndexOnlyOnce(String parameters) {
        long startNanos = System.nanoTime();

        var response = checker.client()
                .withTimeout(Duration.ofMinutes(2))
                .post("/red/_bulk?timeout=3s" + parameters, "{\"index\":{}}\n{}\n".repeat(100_000));

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(30));
        assertThat(response.text().contains("unavailable_shards_exception")).isTrue();
    }

    @Test
    void omitsIndentationThatExceedsTheBudget() {
        checker.sendRequest("PUT /nested {'mappings':{'enabled':false}}");
        // 500 KB, and about 20 MB with indentation.
        String source = "{'a':".repeat(90) + "[" + "{'b':1},".repeat(62_000) + "1]" + "}".repeat(90);
        checker.sendRequest("PUT /nested/_doc/1 " + source);
        assertThat(checker.client().get("/nested/_source/1?pretty").text().length())
                .isEqualTo(source.length());
    }

    @Test
    void servesOrRefusesConcurrentOperationPages() {
        checker.sendRequest("PUT /feed {'mappings':{'enabled':false}}");
        for (int count = 0; count < 10; count++) {
            checker.sendRequest(
                    "POST /feed/_bulk " + ("{'index':{}}\n{'a':'" + "x".repeat(10_000) + "'}\n").repeat(100));
        }
        assertThat(IntStream.range(0, 1_000)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                200,
                                _ -> checker.client().get("/feed/_operations").status())))
                .isSubsetOf(200, 429);
        Polling.waitUntil(
                "a page is served",
                () -> checker.client().get("/feed/_operations").isSuccessful());
    }

    @Test
    void refusesAMultiGetWhoseErrorsExceedTheBudget() {
        assertThat(checker.client()
                        .post(
                                "/%3C" + "%E4%B8%AD".repeat(1_000) + "%3E/_mget",
                                "{\"ids\":[" + "\"a\",".repeat(99_999) + "\"a\"]}")
                        .status())
                .isIn(400, 413);
    }

    @Test
    void chargesAMultiGetOnlyForTheSourcesThatItReturns() {
        checker.sendRequest("PUT /large {'mappings':{'enabled':false}}");
        checker.sendRequest("PUT /large/_doc/1 {'level':'warn','text':'" + "x".repeat(500_000) + "'}");
        String body = " {'ids':[" + "'1',".repeat(299) + "'1']}";

        assertThat(checker.sendRequest("POST /large/_mget?_source=false" + body).findValuesAsText("found"))
                .hasSize(300)
                .containsOnly("true");
        assertThat(checker.sendRequest("POST /large/_mget?_source=level" + body).findValuesAsText("level"))
                .hasSize(300);
        checker.checkStatus("POST /large/_mget" + body, 413);
    }

    /** Runs last, because its requests can displace others for a moment after it ends. */
    @Order(Integer.MAX_VALUE)
    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /_cluster/health?wait_for_nodes=9",
                "POST /red/_doc?wait_for_active_shards=all",
                "POST /red/_doc?wait_for_active_shards=1"
            })
    void endsTheWaitsOfDisconnectedClients(String target) throws IOException {
        String padding = "x".repeat(16_000);
        byte[] request = (target + "&timeout=1d&human=" + padding + " HTTP/1.1\r\nHost: localhost\r\nX-Opaque-Id: "
                        + padding + "\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
                .getBytes(UTF_8);
        URI address = URI.create(checker.client().getBaseUrl());
        for (int count = 0; count < 6_000; count++) {
            try (Socket socket = new Socket(address.getHost(), address.getPort())) {
                socket.setSoTimeout(60_000);
                socket.getOutputStream().write(request);
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            }
        }
        // These are larger than an abandoned request, so they are admitted only after some of those have ended.
        JsonClient client = checker.client().withHeader("X-Opaque-Id", padding);
        String query = "?human=" + "x".repeat(16_300);
        Polling.waitUntil(
                "reads and writes are admitted",
                () -> client.get("/" + query).isSuccessful()
                        && client.post("/green/_doc" + query, "{}").isSuccessful());
        assertThat(cluster.readLog("node-1")).doesNotContain("OutOfMemoryError");
    }
}
