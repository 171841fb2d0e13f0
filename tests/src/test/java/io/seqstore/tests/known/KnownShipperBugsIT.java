package io.seqstore.tests.known;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import co.elastic.clients.elasticsearch.ElasticsearchClient;
import co.elastic.clients.elasticsearch._helpers.bulk.BulkIngester;
import co.elastic.clients.json.jackson.JacksonJsonpMapper;
import co.elastic.clients.transport.rest_client.RestClientTransport;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.NodeFaults;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.http.HttpHost;
import org.elasticsearch.client.RestClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs that make a shipper with default options drop or duplicate a line. */
@Timeout(300)
class KnownShipperBugsIT {
    private static final int MAX_CONNECTIONS = 8;
    private static final Duration EXPORTER_TIMEOUT = Duration.ofSeconds(10);
    private static final String EXPORT = """
            {"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"line"}}]}]}]}""";

    @Test
    void javaIngesterKeepsALineAtTheConnectionLimit() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("http.max_connections", String.valueOf(MAX_CONNECTIONS))
                .withSetting("http.transfer_timeout", "1h")
                .withSetting("node.processors", "2")
                .start()) {
            JsonClient client = cluster.getClient();
            ingestLine(client.getBaseUrl());
            assertThat(countLines(client)).isOne();

            List<Socket> idleSockets = new ArrayList<>();
            try {
                // The only HTTP thread counts these before the ingester's, and keeps those beyond the limit open until
                // they send a request.
                for (int count = 0; count < 4 * MAX_CONNECTIONS; count++) {
                    idleSockets.add(
                            new Socket("127.0.0.1", cluster.getNode("node-1").httpPort()));
                }
                ingestLine(client.getBaseUrl());
            } finally {
                for (Socket socket : idleSockets) {
                    socket.close();
                }
            }

            waitUntil("connections are admitted", () -> client.get("/").isSuccessful());
            long lineCount = countLines(client);
            expectFailure("open-2", () -> assertThat(lineCount).isEqualTo(2));
        }
    }

    /** Vector resends a request with status 429 or 5xx, and discards the failed items of one with status 200. */
    @Test
    void vectorGetsNoSuccessForABulkWithARefusedItem() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            client.put("/healthy/_doc/1", "{}").requireSuccess();
            client.put("/red?wait_for_active_shards=0", Map.of("settings", Map.of("number_of_replicas", 2)))
                    .requireSuccess();
            String bulk = "{\"index\":{\"_index\":\"healthy\"}}\n{}\n{\"index\":{\"_index\":\"red\"}}\n{}\n";

            // If the healthy item times out too, the request fails as a whole.
            JsonResponse response = retryUntilSuccess(
                    "the healthy item is stored",
                    () -> Optional.of(client.withHeader("User-Agent", "Vector/0.43.0")
                                    .post("/_bulk?timeout=1s", bulk))
                            .filter(attempt ->
                                    attempt.text().matches("(?s).*(\"created\"|part of the bulk is stored).*"))
                            .orElseThrow(IllegalStateException::new));

            assertThat(response.text()).contains("unavailable_shards_exception");
            expectFailure("open-3", () -> assertThat(response.status()).isIn(429, 503));
        }
    }

    /** A blocked fsync leaves the outcome of the write unknown, as an overload does. */
    @Test
    void answersAnExportWithinTheTimeoutOfItsExporter(@TempDir Path directory) throws Exception {
        NodeFaults faults = new NodeFaults(directory);
        try (TestCluster cluster =
                TestCluster.builder(1).withJvmOption(faults.installAgent()).start()) {
            JsonClient client = cluster.getClient();
            waitUntil("an export is stored", () -> sendExport(client).isSuccessful());

            Throwable failure;
            try (var _ = faults.stallAtStage("wal.before_fsync", "node-1")) {
                failure = catchThrowable(() -> sendExport(client.withTimeout(EXPORTER_TIMEOUT)));
            }

            expectFailure("otlp-1", () -> assertThat(failure).isNull());
            assertThat(failure).hasCauseInstanceOf(HttpTimeoutException.class);
        }
    }

    private static JsonResponse sendExport(JsonClient client) {
        return client.post("/_otlp/v1/logs", EXPORT);
    }

    /** Returns once the ingester has finished its bulk, whatever the outcome. */
    private static void ingestLine(String url) throws IOException {
        RestClient restClient = RestClient.builder(HttpHost.create(url)).build();
        try (var client = new ElasticsearchClient(new RestClientTransport(restClient, new JacksonJsonpMapper()));
                BulkIngester<Void> ingester = BulkIngester.of(options -> options.client(client))) {
            ingester.add(operation ->
                    operation.create(create -> create.index("lines").document(Map.of("message", "line"))));
        }
    }

    private static long countLines(JsonClient client) {
        client.post("/lines/_refresh").requireSuccess();
        return client.get("/lines/_count").requireSuccess().required("count").asLong();
    }
}
