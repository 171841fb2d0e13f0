package io.seqstore.tests.cli;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.sun.net.httpserver.HttpServer;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands behind a proxy that closes one connection instead of passing its response on. */
class LostResponseIT {
    private static TestCluster cluster;
    private static JsonClient client;

    private final AtomicBoolean isResponseLost = new AtomicBoolean();
    private HttpServer proxy;
    /** Unless it is 200, the proxy answers searches and gets with this status. */
    private volatile int readStatus = 200;

    private volatile UnaryOperator<String> responseRewriter = UnaryOperator.identity();

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(1);
        client = cluster.getClient();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void stopProxy() {
        proxy.stop(0);
        assertThat(isResponseLost).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 403, 503})
    void ingestStoresNoDuplicateAcrossARollover(int status) throws Exception {
        readStatus = status;
        String name = "logs-app-" + status;

        assertThat(ingestAcrossRollover(name).requireStatus(0)).contains("5000 documents stored");

        assertThat(countDocuments(name)).isEqualTo(5000);
    }

    /** The rollover takes the alias from the previous index, which then gets no write through it. */
    @ParameterizedTest
    @ValueSource(ints = {200, 403})
    void ingestStoresNoDuplicateAcrossAnAliasMove(int status) throws Exception {
        readStatus = status;
        String name = "moved" + status;
        client.put("/" + name + "-000001", Map.of("aliases", Map.of(name, Map.of())))
                .requireSuccess();

        assertThat(ingestAcrossRollover(name).requireStatus(0)).contains("5000 documents stored");

        assertThat(countDocuments(name + "-*")).isEqualTo(5000);
    }

    /** Nodes before 0.5.0 send status 412 without looking for the item. */
    @Test
    void ingestFollowsNoUnprovenRedirect() throws Exception {
        responseRewriter = text -> text.replace("\"status\":409", "\"status\":412")
                .replaceAll(
                        "\"version_conflict_engine_exception\",\"reason\":\"[^\"]*\"",
                        "\"write_index_mismatch_exception\",\"reason\":\"the write index is [unproven-000002]\"");
        client.put("/unproven-000001", Map.of("aliases", Map.of("unproven", Map.of())))
                .requireSuccess();

        assertThat(ingestAcrossRollover("unproven", "--retry-timeout=3s").requireStatus(1))
                .contains("outcome in index [unproven-000001] is unknown");

        assertThat(countDocuments("unproven-*")).isEqualTo(5000);
    }

    @Test
    void ingestLeavesAnUnavailableWriteIndexAtARollover() throws Exception {
        client.put("/red-2", null).requireSuccess();
        client.put("/_cluster/drain/node-1", null).requireSuccess();
        try {
            client.put("/red-1?wait_for_active_shards=0", Map.of("aliases", Map.of("red", Map.of())))
                    .requireSuccess();
            String url = startProxy(request -> {
                if (request.endsWith("write_index=red-1")) {
                    client.put("/red-2/_alias/red", Map.of("is_write_index", true))
                            .requireSuccess();
                }
                return request.endsWith("red-2");
            });
            Path file = Files.writeString(directory.resolve("app.log"), "login\n");

            runSeqstore("ingest", url, "--index=red", "--retry-timeout=25s", file.toString())
                    .requireStatus(0);

            assertThat(countDocuments("red-2")).isOne();
        } finally {
            client.delete("/_cluster/drain/node-1").requireSuccess();
            cluster.waitForGreen();
        }
    }

    @Test
    void ingestStoresNoDuplicateUnderAnIdThatVaries() throws Exception {
        ingestWithDerivedId("constant-id", "{{{message}}}", "constant").requireStatus(0);
        assertThat(countDocuments("constant-id")).isOne();
        proxy.stop(0);

        ingestWithDerivedId("varying-id", "{{{_ingest.timestamp}}}", "constant").requireStatus(0);

        int documentCount = countDocuments("varying-id");
        expectFailure("varying-id", () -> assertThat(documentCount).isOne());
    }

    @Test
    void ingestRecognizesAStoredLineWhoseOutputVaries() throws Exception {
        ingestWithDerivedId("constant-output", "{{{message}}}", "constant").requireStatus(0);
        proxy.stop(0);

        CommandResult result = ingestWithDerivedId("varying-output", "{{{message}}}", "{{{_ingest.timestamp}}}");

        assertThat(countDocuments("varying-output")).isOne();
        expectFailure("varying-output", () -> assertThat(result.output()).doesNotContain("id_conflict_exception"));
    }

    /** Loses the response that stores the only line, whose pipeline sets {@code _id} and {@code output} from the templates. */
    private CommandResult ingestWithDerivedId(String name, String idTemplate, String outputTemplate) throws Exception {
        RestChecker rest = new RestChecker(client);
        rest.sendRequest(
                "PUT /_ingest/pipeline/%s {'processors':[{'set':{'field':'_id','value':'%s'}},{'set':{'field':'output','value':'%s'}}]}"
                        .formatted(name, idTemplate, outputTemplate));
        rest.sendRequest("PUT /%1$s-1 {'aliases':{'%1$s':{}},'settings':{'default_pipeline':'%1$s'}}".formatted(name));
        isResponseLost.set(false);
        String url = startProxy(request -> request.contains("/_bulk") && countDocuments(name) > 0);
        Path file = Files.writeString(directory.resolve("app.log"), "login\n");
        CommandResult result = runSeqstore("ingest", url, "--index=" + name, file.toString());
        assertThat(isResponseLost).isTrue();
        return result;
    }

    /** Loses the response to the first bulk that stores lines. */
    private CommandResult ingestAcrossRollover(String name) throws Exception {
        return ingestAcrossRollover(name, "--retry-timeout=2m");
    }

    private CommandResult ingestAcrossRollover(String name, String timeoutOption) throws Exception {
        String url = startProxy(request -> request.contains("/_bulk")
                && countDocuments(name) > 0
                && client.post("/" + name + "/_rollover").isSuccessful());
        Path file = Files.writeString(directory.resolve("app.log"), "login\n".repeat(5000));
        return runSeqstore("ingest", url, "--index=" + name, timeoutOption, file.toString());
    }

    private static int countDocuments(String name) {
        client.post("/" + name + "/_refresh").requireSuccess();
        return client.get("/" + name + "/_count").requireSuccess().path("count").asInt();
    }

    @Test
    void ingestResendsBesideAnUnavailableIndex() throws Exception {
        client.put("/app-2", Map.of("aliases", Map.of("app", Map.of("is_write_index", true))))
                .requireSuccess();
        client.put("/_cluster/drain/node-1", null).requireSuccess();
        try {
            client.put("/app-1?wait_for_active_shards=0", Map.of("aliases", Map.of("app", Map.of())))
                    .requireSuccess();
            Path file = Files.writeString(directory.resolve("app.log"), "login\n");

            assertThat(runSeqstore(
                                    "ingest",
                                    startProxy(_ -> true),
                                    "--index=app",
                                    "--retry-timeout=20s",
                                    file.toString())
                            .requireStatus(0))
                    .contains("1 documents stored");
        } finally {
            client.delete("/_cluster/drain/node-1").requireSuccess();
            cluster.waitForGreen();
        }
    }

    @Test
    void ingestAvoidsAUrlThatDoesNotAnswer() throws Exception {
        AtomicInteger bulkCount = new AtomicInteger();
        proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            bulkCount.addAndGet(exchange.getRequestMethod().equals("POST") ? 1 : 0);
            isResponseLost.set(true);
            exchange.close();
        });
        proxy.start();
        Path file = Files.writeString(directory.resolve("app.log"), "login\n".repeat(100_000));
        String url = "--url=http://127.0.0.1:" + proxy.getAddress().getPort() + "," + client.getBaseUrl();

        runSeqstore("ingest", url, "--index=avoided", file.toString()).requireStatus(0);

        assertThat(bulkCount).as("one for each concurrent bulk").hasValueLessThanOrEqualTo(4);
    }

    @Test
    void statusWatchesThroughALostConnection() throws Exception {
        assertThat(runSeqstore("status", "--watch", startProxy(_ -> true)).requireStatus(0))
                .contains("is green");
    }

    @Test
    void followContinuesAfterAFailedPollAndRepeatsNoLine() throws Exception {
        client.post("/followed/_doc?refresh", Map.of("@timestamp", "2020-01-01T00:00:10Z"))
                .requireSuccess();
        Path output = directory.resolve("output");
        String url = startProxy(request ->
                request.endsWith("/_tail") && contentOf(output.toFile()).contains("10Z"));
        Process process = new ProcessBuilder(CommandResult.createSeqstoreCommand(
                        "search", url + "," + client.getBaseUrl(), "--index=followed", "--follow"))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .redirectOutput(output.toFile())
                .start();
        try {
            waitUntil(
                    "the first line is printed",
                    () -> contentOf(output.toFile()).contains("10Z"));
            client.post("/followed/_doc?refresh", Map.of("@timestamp", "2020-01-01T00:00:20Z"))
                    .requireSuccess();
            waitUntil("a response is lost", isResponseLost::get);
            proxy.stop(0);
            client.post("/followed/_doc?refresh", Map.of("@timestamp", "2020-01-01T00:00:30Z"))
                    .requireSuccess();
            waitUntil(
                    "the last line is printed",
                    () -> !process.isAlive() || contentOf(output.toFile()).contains("30Z"));

            assertThat(Files.readAllLines(output))
                    .containsExactly("2020-01-01T00:00:10Z", "2020-01-01T00:00:20Z", "2020-01-01T00:00:30Z");
        } finally {
            process.destroy();
        }
    }

    /** The fault follows the first page. */
    @ParameterizedTest
    @ValueSource(strings = {"deletion", "pause"})
    void followContinuesAfterAFaultWithinAPoll(String fault) throws Exception {
        for (String suffix : List.of("-old", "-new")) {
            client.post(
                            "/" + fault + suffix + "/_bulk?refresh",
                            "{\"index\":{}}\n{\"@timestamp\":\"2020-01-01T00:00:10Z\"}\n".repeat(1500))
                    .requireSuccess();
        }
        Path output = directory.resolve("output");
        CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        String url = startProxy(request -> {
            if (request.endsWith("/_tail") && contentOf(output.toFile()).contains("10Z")) {
                if (fault.equals("deletion")) {
                    client.delete("/deletion-old");
                }
                isResponseLost.set(true);
                return fault.equals("pause") && resumption.join();
            }
            return false;
        });
        Process process = new ProcessBuilder(CommandResult.createSeqstoreCommand(
                        "search", url + "," + client.getBaseUrl(), "--index=" + fault + "-*", "--size=2", "--follow"))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .redirectOutput(output.toFile())
                .start();
        try {
            waitUntil("the fault has happened", isResponseLost::get);
            client.post("/" + fault + "-new/_doc?refresh", Map.of("@timestamp", "2020-01-01T00:00:20Z"))
                    .requireSuccess();
            waitUntil(
                    "the last line is printed",
                    () -> !process.isAlive() || contentOf(output.toFile()).contains("20Z"));

            assertThat(Files.readAllLines(output)).hasSize(3).endsWith("2020-01-01T00:00:20Z");
        } finally {
            resumption.complete(true);
            process.destroy();
        }
    }

    /** Returns the {@code --url} option. {@code losesResponse} gets the method and URI of each request until it accepts one. */
    private String startProxy(Predicate<String> losesResponse) throws IOException {
        proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
                String uri = exchange.getRequestURI().toString();
                if (readStatus != 200 && (uri.contains("/_search") || uri.contains("/_mget"))) {
                    exchange.sendResponseHeaders(readStatus, -1);
                    return;
                }
                JsonResponse response = client.send(exchange.getRequestMethod(), uri, body.isEmpty() ? null : body);
                if (!isResponseLost.get() && losesResponse.test(exchange.getRequestMethod() + " " + uri)) {
                    isResponseLost.set(true);
                    return;
                }
                exchange.sendResponseHeaders(response.status(), 0);
                exchange.getResponseBody()
                        .write(responseRewriter.apply(response.text()).getBytes(UTF_8));
            }
        });
        proxy.start();
        return "--url=http://127.0.0.1:" + proxy.getAddress().getPort();
    }
}
