package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Held bulks leave half of the request memory to other clients. */
class HeldBulkMemoryIT {
    /** Together, these bulks take three quarters of {@code http.max_in_flight_bytes}. */
    private static final int BULK_COUNT = 12;

    /** winston sends this action line. Its parameter {@code timeout} does not bound a hold. */
    private static final String BULK = "{\"index\":{},\"attempts\":0}\n{\"text\":\"" + "x".repeat(500_000) + "\"}\n";

    @Test
    void bulksWithAnUnknownOutcomeAreHeldOnlyWithinTheirShare() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3)
                .withSetting("http.max_in_flight_bytes", "8mb")
                .start()) {
            Map<String, Object> settings = Map.of("number_of_shards", 1, "number_of_replicas", 0);
            cluster.getClient().put("/logs", Map.of("settings", settings)).requireSuccess();
            cluster.waitForGreen();
            String primary = cluster.findPrimaryNode("logs", 0);
            JsonClient client = cluster.getClient(primary.equals("node-1") ? "node-2" : "node-1")
                    .withHeader("x-elastic-client-meta", "es=8.15.0,js=20.0.0");
            client.post("/logs/_bulk", BULK).requireSuccess();

            cluster.pauseNode(primary);
            List<CompletableFuture<JsonResponse>> responses = Stream.generate(
                            () -> CompletableFuture.supplyAsync(() -> sendBulk(client), Thread::startVirtualThread))
                    .limit(BULK_COUNT)
                    .toList();
            waitUntil(
                    "a bulk beyond the share times out",
                    () -> responses.stream()
                            .anyMatch(response ->
                                    response.isDone() && response.join().text().contains("outcome unknown")));
            cluster.resumeNode(primary);

            assertThat(responses).anyMatch(response -> response.join().text().contains("\"errors\":false"));
        }
    }

    private static JsonResponse sendBulk(JsonClient client) {
        AtomicReference<JsonResponse> response = new AtomicReference<>();
        waitUntil("the bulk is admitted", () -> {
            response.set(client.post("/logs/_bulk?timeout=2s", BULK));
            return response.get().status() != 429;
        });
        return response.get();
    }
}
