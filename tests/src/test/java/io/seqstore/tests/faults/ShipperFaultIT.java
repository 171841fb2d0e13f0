package io.seqstore.tests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.ClientManual;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code seqstore ingest} and {@code storeItems} of docs/clients.md store each line once while nodes fail. A proxy loses one response
 * of each shipper per step, after which its index is rolled over, and archived or left by its alias, before the resend arrives.
 */
@Tag("external")
@EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
class ShipperFaultIT {
    private static final List<String> TARGETS =
            List.of("stream-ingest", "stream-script", "alias-ingest", "alias-script");
    private static final int LINES_PER_STEP = 100;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final Map<String, Process> shippers = new ConcurrentHashMap<>();

    /** By target, the index whose response was lost in this step. The proxy passes no request of such a target. */
    private final Map<String, String> lostResponseIndices = new ConcurrentHashMap<>();

    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile boolean losesResponses;
    private int lineCount;

    @TempDir
    Path directory;

    @FunctionalInterface
    private interface FaultStep {
        void injectFault() throws Exception;
    }

    @AfterEach
    void stopShippers() {
        shippers.values().forEach(Process::destroyForcibly);
    }

    @Test
    void everyLineIsStoredOnce() throws Exception {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(3)
                        .withSetting("path.repo", directory.toString())
                        .withSetting("indices.lifecycle.poll_interval", "300ms"),
                new WorkloadOptions())) {
            JsonClient client = scenario.cluster.getClient("node-1");
            createTargets(client);
            proxy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
            proxy.createContext("/", exchange -> forwardRequest(scenario.cluster, exchange));
            proxy.start();
            for (String target : TARGETS) {
                startShipper(target, "http://127.0.0.1:" + proxy.getAddress().getPort());
            }

            for (int round = 0; round < FaultScenario.ROUND_COUNT; round++) {
                runStep(scenario, () -> scenario.killNodes("node-2"));
                runStep(scenario, () -> scenario.isolateNode("node-3"));
            }

            for (String target : TARGETS) {
                Process shipper = shippers.get(target);
                shipper.outputWriter(UTF_8).close();
                assertThat(shipper.waitFor(TIMEOUT)).as("%s exits", target).isTrue();
                assertThat(shipper.exitValue())
                        .as(Files.readString(directory.resolve(target + ".log")))
                        .isZero();
                assertThat(listNumbers(client, target))
                        .as(target)
                        .isEqualTo(IntStream.range(0, lineCount).boxed().toList());
            }
            scenario.checkPromises();
        } finally {
            proxy.stop(0);
        }
    }

    /** The resends and as many new lines meet the fault. */
    private void runStep(FaultScenario scenario, FaultStep fault) throws Exception {
        JsonClient client = scenario.cluster.getClient("node-1");
        losesResponses = true;
        writeLines();
        Polling.waitUntil(
                "each shipper has lost a response", TIMEOUT, () -> lostResponseIndices.size() == TARGETS.size());
        losesResponses = false;
        for (String target : TARGETS) {
            client.post("/" + target + "/_rollover").requireSuccess();
        }
        lostResponseIndices.forEach((target, index) -> Polling.waitUntil(
                index + " refuses writes",
                TIMEOUT,
                () -> target.startsWith("alias")
                        || client.get("/" + index + "/_settings").text().contains("snapshot_name")));

        lostResponseIndices.clear();
        writeLines();
        fault.injectFault();
        scenario.runWorkload(3000);
        scenario.recoverCluster();
        for (String target : TARGETS) {
            Polling.waitUntil(
                    target + " has every line",
                    TIMEOUT,
                    () -> listNumbers(client, target).stream().distinct().count() == lineCount);
        }
    }

    /** The pipeline routes the lines by a field, so that their ids do not locate them. */
    private static void createTargets(JsonClient client) {
        client.put("/_snapshot/cold", "{\"type\":\"fs\",\"settings\":{\"location\":\"cold\"}}")
                .requireSuccess();
        client.put("/_ilm/policy/cold", """
                {"policy":{"phases":{"hot":{"actions":{"rollover":{"max_age":"1d"}}},
                  "cold":{"actions":{"searchable_snapshot":{"snapshot_repository":"cold"}}}}}}""").requireSuccess();
        client.put("/_ingest/pipeline/route", """
                {"processors":[{"set":{"field":"_routing","value":"{{number}}"}}]}""").requireSuccess();
        client.put("/_index_template/stream", """
                {"index_patterns":["stream-*"],"data_stream":{},
                 "template":{"settings":{"number_of_shards":2,"default_pipeline":"route","lifecycle.name":"cold"}}}""").requireSuccess();
        client.put("/_index_template/alias", """
                {"index_patterns":["alias-*"],"template":{"settings":{"number_of_shards":2,"default_pipeline":"route"}}}""").requireSuccess();
        for (String target : TARGETS) {
            (target.startsWith("stream")
                            ? client.put("/_data_stream/" + target, null)
                            : client.put("/" + target + "-000001", Map.of("aliases", Map.of(target, Map.of()))))
                    .requireSuccess();
        }
    }

    private void startShipper(String target, String url) throws IOException {
        String driver = """
                const lines = [];
                require("node:readline").createInterface({ input: process.stdin }).on("line", (line) => {
                  if (lines.push(createItem("%s", line)) === %d) storeItems(lines.splice(0));
                });
                """.formatted(target, LINES_PER_STEP);
        ProcessBuilder builder = new ProcessBuilder(
                target.endsWith("ingest")
                        ? CommandResult.createSeqstoreCommand(
                                "ingest", "--url=" + url, "--index=" + target, "--retry-timeout=10m")
                        : List.of(
                                "node",
                                "--eval",
                                ClientManual.readExample("function storeItems").replace("http://127.0.0.1:9200", url)
                                        + driver));
        builder.environment().put("NODE_PATH", System.getenv("SEQSTORE_TEST_TOOLS") + "/log-transports/node_modules");
        shippers.put(
                target,
                builder.redirectErrorStream(true)
                        .redirectOutput(directory.resolve(target + ".log").toFile())
                        .start());
    }

    private void writeLines() throws IOException {
        StringBuilder lines = new StringBuilder();
        for (int index = 0; index < LINES_PER_STEP; index++) {
            lines.append("{\"@timestamp\":1,\"number\":").append(lineCount++).append("}\n");
        }
        for (Process shipper : shippers.values()) {
            shipper.outputWriter(UTF_8).append(lines).flush();
        }
    }

    /** Uses the nodes in turn. An exception, as from a node that is down, closes the connection without a response. */
    private void forwardRequest(TestCluster cluster, HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String uri = exchange.getRequestURI().toString();
            String target = TARGETS.stream()
                    .filter(name -> uri.startsWith("/" + name) || body.contains(name))
                    .findAny()
                    .orElse("");
            if (lostResponseIndices.containsKey(target)) {
                return;
            }
            JsonResponse response = cluster.getClient("node-" + (1 + requestCount.getAndIncrement() % 3))
                    .withTimeout(Duration.ofSeconds(5))
                    .send(exchange.getRequestMethod(), uri, body.isEmpty() ? null : body);
            if (losesResponses && response.text().contains("\"status\":201")) {
                lostResponseIndices.putIfAbsent(target, uri.substring(uri.lastIndexOf('=') + 1));
                return;
            }
            exchange.getResponseHeaders().add("X-Elastic-Product", "Elasticsearch");
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(response.status(), 0);
            exchange.getResponseBody().write(response.text().getBytes(UTF_8));
        }
    }

    private static List<Integer> listNumbers(JsonClient client, String target) {
        List<Integer> numbers = new ArrayList<>();
        Polling.retryUntilSuccess(target + " is searched", () -> {
                    client.post("/" + target + "*/_refresh").requireSuccess();
                    return client.get("/" + target + "*/_search?size=10000").requireSuccess();
                })
                .findValues("number")
                .forEach(number -> numbers.add(number.asInt()));
        return numbers.stream().sorted().toList();
    }
}
