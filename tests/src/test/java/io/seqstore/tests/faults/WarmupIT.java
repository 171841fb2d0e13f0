package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Pattern WARMUP_END = Pattern.compile("the warm-up ended after .* and (\\d+) searches: (\\w+)");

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
            Runnable writeBulk = () -> {
                assertThat(client.post("/logs/_bulk?filter_path=errors", BULK)
                                .requireSuccess()
                                .required("errors")
                                .asBoolean())
                        .isFalse();
                documentCount.addAndGet(BULK_SIZE);
            };
            IntStream.range(0, 10).forEach(_ -> writeBulk.run());
            // On a busy machine, a warm-up rightly ends without a search if the writes are slow, or at its time limit.
            int warmupSearchCount = 0;
            for (int round = 0; round < 5 && warmupSearchCount == 0; round++) {
                cluster.stopNodes(restarted);
                int logOffset = cluster.readLog(restarted).length();
                cluster.startNodes(restarted);
                long queryCount = countQueriesOnceSafe(cluster, primary, restarted, writeBulk);
                warmupSearchCount = waitForWarmupSearchCount(cluster, restarted, logOffset);
                // No client has searched yet.
                assertThat(queryCount).isGreaterThanOrEqualTo(Math.min(1, warmupSearchCount));
            }
            assertThat(warmupSearchCount).isPositive();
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

    /** Writes until {@code primary} may stop, and returns the queries that {@code restarted} has run by then. */
    private static long countQueriesOnceSafe(
            TestCluster cluster, String primary, String restarted, Runnable writeBulk) {
        AtomicBoolean writing = new AtomicBoolean(true);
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
                    () -> cluster.getClient(primary)
                            .get("/_cluster/safe_to_stop?nodes=" + primary)
                            .text()
                            .contains("\"safe\":true"));
        } finally {
            writing.set(false);
        }
        long queryCount = cluster.getClient(restarted)
                .get("/_nodes/" + restarted + "/stats")
                .requireSuccess()
                .findValue("query_total")
                .asLong();
        writer.join();
        return queryCount;
    }

    private static int waitForWarmupSearchCount(TestCluster cluster, String nodeName, int logOffset) {
        return Polling.retryUntilSuccess("the warm-up has ended", () -> {
            try {
                String log = cluster.readLog(nodeName).substring(logOffset);
                Matcher matcher = WARMUP_END.matcher(log);
                if (!matcher.find()) {
                    throw new IllegalStateException("the log has no end of a warm-up");
                }
                int searchCount = Integer.parseInt(matcher.group(1));
                if (searchCount == 0) {
                    // WarmupScheduleTest checks these two decisions with exact times.
                    assertThat(matcher.group(2)).isIn("FEW_WRITES", "TIMED_OUT");
                    assertThat(log).doesNotContain("a step of the warm-up failed");
                }
                return searchCount;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
