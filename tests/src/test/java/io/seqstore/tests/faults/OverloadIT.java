package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;

/** Clients that send too much, or documents of any shape. */
class OverloadIT {
    /** Half of the largest workload bulk, so the budget that these requests leave free is too small for many bulks. */
    private static final int INCOMPLETE_BULK_BYTES = 2_000_000;

    /**
     * With enough cores, the writers exceed the capacity of the slow disks. On few cores they are CPU-bound, so a second
     * phase causes rejections independently of the request rate.
     */
    @Test
    void rejectsExcessLoadWithoutApplyingItOrRunningOutOfMemory() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.bulkWriterCount = 64;
        options.maxBulkSize = 100;
        options.paddingBytes = 40_000;
        options.bulkDelayMillis = 0;
        try (FaultScenario scenario = FaultScenario.start(TestCluster.builder(3).withHeap("256m"), options)) {
            scenario.injectFault(new Fault.SlowDisk(200), scenario.getDataNodesExcept());
            for (int round = 0; round < 4 * ROUND_COUNT; round++) {
                scenario.runWorkload(1_000);
                scenario.waitForWrites();
            }
            exhaustInFlightBudget(scenario);
            scenario.waitForWrites();
            scenario.injectFault(new Fault.None(), scenario.getDataNodesExcept());

            assertThat(scenario.checkPromises()).containsKey("log writes rejected");
            assertThat(scenario.getTableRows("node-1", "shards", "primary_term"))
                    .allMatch(row -> row.path("primary_term").asInt() == 1);
        }
    }

    /**
     * Occupies {@code http.max_in_flight_bytes} with incomplete requests until a workload bulk is rejected. Each poll adds
     * one per node, because a request that the node itself rejects reserves no memory.
     */
    private static void exhaustInFlightBudget(FaultScenario scenario) throws IOException {
        scenario.logStep("exhaust http.max_in_flight_bytes with incomplete bulk requests");
        long previousCount = scenario.getRejectedBulkCount();
        List<Socket> sockets = new ArrayList<>();
        try {
            waitUntil("a log write is rejected", () -> {
                for (String name : scenario.cluster.getDataNodeNames()) {
                    URI nodeUri = URI.create(scenario.cluster.getNode(name).getHttpUrl());
                    sockets.add(sendIncompleteBulk(nodeUri));
                }
                return scenario.getRejectedBulkCount() > previousCount;
            });
        } finally {
            sockets.forEach(IOUtils::closeQuietly);
        }
        scenario.logStep("closed " + sockets.size() + " incomplete bulk requests");
    }

    /** Sends all but the last byte of a bulk request and returns the open socket. */
    private static Socket sendIncompleteBulk(URI nodeUri) {
        String headers = "POST /" + FaultScenario.LOGS + "/_bulk HTTP/1.1\r\n"
                + "Host: " + nodeUri.getAuthority() + "\r\n"
                + "Content-Type: application/x-ndjson\r\n"
                + "Content-Length: " + INCOMPLETE_BULK_BYTES + "\r\n\r\n";
        Socket socket = new Socket();
        try {
            socket.connect(new InetSocketAddress(nodeUri.getHost(), nodeUri.getPort()));
            socket.getOutputStream().write(headers.getBytes(US_ASCII));
            socket.getOutputStream().write(new byte[INCOMPLETE_BULK_BYTES - 1]);
            return socket;
        } catch (IOException exception) {
            IOUtils.closeQuietly(socket);
            throw new UncheckedIOException(exception);
        }
    }

    @Test
    void storesConflictingFieldTypesAndVeryManyFieldNames() throws Exception {
        List<String> sources = new ArrayList<>(List.of(
                "{\"app\":\"web\"}",
                "{\"app\":7}",
                "{\"app\":{\"name\":\"web\"}}",
                "{\"app.kubernetes.io/name\":\"web\"}"));
        for (int index = 0; index < 100_000; index += 2) {
            sources.add("{\"key" + index + "\":1,\"key" + (index + 1) + "\":\"text\"}");
        }
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient();
            List<String> ids = new ArrayList<>();
            sources.stream().gather(Gatherers.windowFixed(5_000)).forEach(window -> {
                JsonNode response = client.post(
                                "/labels/_bulk", "{\"index\":{}}\n" + String.join("\n{\"index\":{}}\n", window) + "\n")
                        .requireSuccess();
                assertThat(response.findValues("error")).isEmpty();
                ids.addAll(response.findValuesAsText("_id"));
            });
            cluster.waitForGreen();
            client.post("/labels/_refresh").requireSuccess();

            for (String node : cluster.getDataNodeNames()) {
                String preference = "?preference=_only_nodes:" + node;
                assertThat(client.get("/labels/_count" + preference)
                                .requireSuccess()
                                .path("count")
                                .asInt())
                        .isEqualTo(sources.size());
                for (int index : List.of(0, 1, 2, 3, sources.size() - 1)) {
                    assertThat(client.get("/labels/_doc/" + ids.get(index) + preference)
                                    .requireSuccess()
                                    .path("_source")
                                    .toString())
                            .isEqualTo(sources.get(index));
                }
            }
            assertThat(client.get("/labels/_mapping").requireSuccess().findValues("type"))
                    .hasSizeBetween(1, 2_000);
            assertThat(client.post("/labels/_verify")
                            .requireSuccess()
                            .path("consistent")
                            .asBoolean())
                    .isTrue();
        }
    }
}
