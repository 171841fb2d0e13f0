package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RedirectTimeoutIT {
    /** A second timeout would end after 70 s at the earliest. */
    @Test
    void writeThatFollowsAnAliasKeepsItsTimeout() throws Exception {
        try (TestCluster cluster = TestCluster.builder(1).start()) {
            JsonClient client = cluster.getClient().withTimeout(Duration.ofMinutes(3));
            for (String index : List.of("old", "new")) {
                // One node has fewer copies than such an index needs.
                client.put(
                                "/" + index + "?wait_for_active_shards=0",
                                Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 2)))
                        .requireSuccess();
            }
            client.put("/new/_settings", Map.of("min_in_sync_copies", 3)).requireSuccess();
            client.put("/old/_alias/logs", null).requireSuccess();
            long startNanos = System.nanoTime();
            CompletableFuture<JsonResponse> response = CompletableFuture.supplyAsync(
                    () -> client.post("/logs/_bulk?timeout=45s", "{\"index\":{}}\n{}\n"), Thread::startVirtualThread);
            waitUntil(
                    "the write has waited for 25 s",
                    () ->
                            client
                                    .get("/_tasks?actions=*bulk*")
                                    .requireSuccess()
                                    .findValues("running_time_in_nanos")
                                    .stream()
                                    .anyMatch(nanos -> nanos.asLong() > TimeUnit.SECONDS.toNanos(25)));

            client.post("/_aliases", """
                    {"actions":[{"remove":{"index":"old","alias":"logs"}},{"add":{"index":"new","alias":"logs"}}]}""").requireSuccess();
            client.put("/old/_settings", Map.of("number_of_replicas", 0)).requireSuccess();

            assertThat(response.join().text()).contains("index.min_in_sync_copies=3");
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(70));
        }
    }
}
