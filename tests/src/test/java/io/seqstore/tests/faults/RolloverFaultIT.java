package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A data stream that rolls over during faults, so that nodes disagree about which indices it has. */
class RolloverFaultIT {
    private static final String STREAM = "/logs-check-default";

    private final AtomicLong nextValue = new AtomicLong();
    private final AtomicLong rolloverCount = new AtomicLong();
    private final Set<Long> acknowledgedValues = ConcurrentHashMap.newKeySet();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private volatile boolean running = true;

    @Test
    void searchOfTheStreamSeesEveryRefreshedWriteExactlyOnce() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            List<JsonClient> clients = scenario.cluster.getDataNodeNames().stream()
                    .map(name -> scenario.cluster.getClient(name).withTimeout(Duration.ofSeconds(10)))
                    .toList();
            JsonClient client = scenario.cluster.getClient();
            client.post(STREAM + "/_doc", "{}").requireSuccess();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (JsonClient writer : clients) {
                    threads.execute(() -> repeatRequest(3_000, () -> rollOverStream(writer)));
                    clients.forEach(reader ->
                            threads.execute(() -> repeatRequest(100, () -> writeAndSearch(writer, reader))));
                }
                try {
                    injectFaults(scenario);
                } finally {
                    running = false;
                }
            }
            scenario.checkPromises();

            assertThat(violations).isEmpty();
            client.post(STREAM + "/_refresh").requireSuccess();
            JsonNode response = client.post(STREAM + "/_search", """
                    {"size":0,"aggs":{"values":{"terms":{"field":"value","size":60000}}}}""").requireSuccess();
            JsonNode buckets = response.at("/aggregations/values/buckets");
            assertThat(buckets.findValues("key").stream().map(JsonNode::asLong)).containsAll(acknowledgedValues);
            assertThat(buckets.findValuesAsText("doc_count")).containsOnly("1");
            assertThat(response.at("/_shards/total").asInt())
                    .as("backing indices")
                    .isGreaterThan(2);
        }
    }

    /** A slow machine gets up to nine more rounds, until two rollovers have succeeded beside the faults. */
    private void injectFaults(FaultScenario scenario) throws Exception {
        for (int round = 0; round < 3 * ROUND_COUNT + (rolloverCount.get() >= 2 ? 0 : 9); round++) {
            String leader = scenario.findControllerLeader("node-1");
            switch (round % 3) {
                case 0 -> scenario.isolateNode(leader);
                case 1 -> scenario.blockBothWays(leader, scenario.getDataNodesExcept(leader)[0]);
                default -> scenario.cutPower(leader);
            }
            scenario.waitForWrites();
            scenario.runWorkload(4_000);
            scenario.recoverCluster();
        }
    }

    private void rollOverStream(JsonClient client) {
        if (client.post(STREAM + "/_rollover").isSuccessful()) {
            rolloverCount.incrementAndGet();
        }
    }

    private void writeAndSearch(JsonClient writer, JsonClient reader) {
        long value = nextValue.getAndIncrement();
        if (checkSuccess(writer.post(STREAM + "/_doc?refresh=true", Map.of("value", value)))) {
            acknowledgedValues.add(value);
            JsonResponse count = reader.get(STREAM + "/_count?q=value:" + value);
            if (checkSuccess(count) && count.getJson().path("count").asInt() != 1) {
                violations.add(Instant.now() + " " + count.request() + " returned " + count.text()
                        + " after a write to " + writer.getBaseUrl());
            }
        }
    }

    private boolean checkSuccess(JsonResponse response) {
        if (!response.isSuccessful() && response.status() != 429 && response.status() != 503) {
            violations.add(Instant.now() + " " + response.request() + " returned " + response.text());
        }
        return response.isSuccessful();
    }

    private void repeatRequest(long delayMillis, Runnable request) {
        while (running) {
            try {
                request.run();
            } catch (UncheckedIOException exception) {
                // The node is down or cut off, so the outcome is unknown.
            }
            Polling.sleepMillis(delayMillis);
        }
    }
}
