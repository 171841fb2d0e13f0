package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.GracePeriodTransformer;
import io.seqstore.tests.injection.NodeFaults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large responses between two nodes fill the connection's queue. */
class LargePageIT {
    private static final int PAGE_SIZE = 150;
    private static final int CLIENT_COUNT = 10;

    /**
     * The coordinator pauses, as in a long collection, while its requests are being answered. No page may be truncated. A slow machine
     * could exceed the grace period of unread responses, so that is extended here, and {@code HttpConnectionTest} checks it.
     */
    @Test
    void servesOrRefusesEveryPageAndAnswersSmallRequests(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(2)
                        .withHeap("512m")
                        .withJvmOption(new NodeFaults(directory).installAgent())
                        .withJvmOption("-D" + GracePeriodTransformer.PROPERTY + "=true")
                        .start();
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.getClient()
                    .put(
                            "/large",
                            "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0},\"mappings\":{\"enabled\":false}}")
                    .requireSuccess();
            String coordinator = cluster.findPrimaryNode("large", 0).equals("node-1") ? "node-2" : "node-1";
            JsonClient client = cluster.getClient(coordinator).withTimeout(Duration.ofSeconds(60));
            assertThat(cluster.readLog(coordinator)).contains(GracePeriodTransformer.LOG_MESSAGE);
            String item = "{\"index\":{}}\n{\"text\":\"" + "x".repeat(100_000) + "\"}\n";
            for (int bulk = 0; bulk < 5; bulk++) {
                client.post("/large/_bulk?refresh=true", item.repeat(PAGE_SIZE / 5))
                        .requireSuccess();
            }

            AtomicInteger servedCount = new AtomicInteger();
            AtomicBoolean isRunning = new AtomicBoolean(true);
            List<Future<?>> readers = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                readers.add(clients.submit(() -> fetchPages(client, isRunning, servedCount)));
            }
            // The pauses last for 8 s, and then until a page has been served between them.
            long startNanos = System.nanoTime();
            try {
                while (Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()
                        < (servedCount.get() > 0 ? 8 : 120)) {
                    cluster.pauseNode(coordinator);
                    Thread.sleep(400);
                    cluster.resumeNode(coordinator);
                    assertThat(client.get("/large/_count")
                                    .requireSuccess()
                                    .path("count")
                                    .asInt())
                            .isEqualTo(PAGE_SIZE);
                }
            } finally {
                isRunning.set(false);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
            assertThat(servedCount.get()).isPositive();
        }
    }

    private static void fetchPages(JsonClient client, AtomicBoolean isRunning, AtomicInteger servedCount) {
        while (isRunning.get()) {
            JsonResponse response = client.get("/large/_search?size=" + PAGE_SIZE);
            if (response.status() != 429) {
                assertThat(response.requireSuccess().at("/hits/hits").size()).isEqualTo(PAGE_SIZE);
                servedCount.incrementAndGet();
            }
        }
    }
}
