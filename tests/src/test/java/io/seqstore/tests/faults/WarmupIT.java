package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that returns to a cluster under load. */
class WarmupIT {
    private static final int BULK_SIZE = 10_000;
    private static final String BULK = IntStream.range(0, BULK_SIZE)
            .mapToObj(number -> "{\"index\":{}}\n{\"@timestamp\":" + (1_800_000_000_000L + number)
                    + ",\"message\":\"request " + number % 7 + " failed\",\"bytes\":" + number % 100 + "}\n")
            .collect(Collectors.joining());

    @Test
    void nextNodeMayStopOnlyAfterTheWarmupWhichChangesNoAnswer() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            cluster.getClient()
                    .put("/logs", Map.of("settings", Map.of("number_of_shards", 1)))
                    .requireSuccess();
            cluster.waitForGreen();
            String primary = cluster.findPrimaryNode("logs", 0);
            String restarted = primary.equals("node-1") ? "node-2" : "node-1";
            JsonClient client = cluster.getClient(primary);
            AtomicLong documentCount = new AtomicLong();
            AtomicBoolean writing = new AtomicBoolean(true);
            Runnable writeBulk = () -> {
                assertThat(client.post("/logs/_bulk?filter_path=errors", BULK)
                                .requireSuccess()
                                .required("errors")
                                .asBoolean())
                        .isFalse();
                documentCount.addAndGet(BULK_SIZE);
            };
            IntStream.range(0, 10).forEach(_ -> writeBulk.run());
            cluster.stopNodes(restarted);
            cluster.startNodes(restarted);
            CompletableFuture<?> writer = CompletableFuture.runAsync(
                    () -> {
                        while (writing.get()) {
                            writeBulk.run();
                            LockSupport.parkNanos(200_000_000);
                        }
                    },
                    Thread::startVirtualThread);
            try {
                waitUntil(
                        "the next node may stop",
                        () -> client.get("/_cluster/safe_to_stop?nodes=" + primary)
                                .text()
                                .contains("\"safe\":true"));
            } finally {
                writing.set(false);
            }
            // No client has searched yet.
            assertThat(cluster.getClient(restarted)
                            .get("/_nodes/" + restarted + "/stats")
                            .requireSuccess()
                            .findValue("query_total")
                            .asLong())
                    .isPositive();
            writer.join();
            waitUntil(
                    "the node is ready",
                    () -> cluster.getClient(restarted).get("/_health/ready").isSuccessful());
            assertThat(cluster.readLog(restarted)).doesNotContain("a step of the warm-up failed");

            client.post("/logs/_refresh").requireSuccess();
            assertThat(client.get("/logs/_count?q=message:failed&preference=_only_nodes:" + restarted)
                            .requireSuccess()
                            .required("count")
                            .asLong())
                    .isEqualTo(documentCount.get());
        }
    }
}
