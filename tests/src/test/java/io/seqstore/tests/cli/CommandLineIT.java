package io.seqstore.tests.cli;

import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.monitoring.AlertRules;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands and monitoring endpoints that operators use, on one 3-process cluster. */
class CommandLineIT {
    private static TestCluster cluster;
    private static JsonClient client;
    private static String urlOption;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster =
                TestCluster.builder(3).withSetting("node.rack", "<b>{node}</b>").start();
        client = cluster.getClient();
        urlOption = "--url=" + client.getBaseUrl();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void ingestedFileIsSearchableAndConsistent() throws Exception {
        Path file = Files.writeString(
                directory.resolve("app.log"),
                "\uFEFF{\"@timestamp\":\"2020-01-01T00:00:00Z\",\"message\":\"disk full\",\"code\":28}\r\n\r\nplain disk \u001B[31m line\r\nother\r\n");
        assertThat(runSeqstore("ingest", urlOption, "--index=files", file.toString())
                        .requireStatus(0))
                .contains("3 documents stored, 0 lines rejected");
        client.post("/files/_refresh").requireSuccess();
        cluster.waitForGreen();

        assertThat(runSeqstore("search", urlOption, "--index=files", "disk").requireStatus(0))
                .containsSubsequence(
                        "2020-01-01T00:00:00Z  disk full  code=28", "plain disk \\x1b[31m line", "2 of 2 matching");
        assertThat(runSeqstore("verify", urlOption, "files").requireStatus(0)).contains("all copies are identical");
        assertThat(runSeqstore("status", urlOption, "--watch").requireStatus(0)).contains("is green", "node-3");
        assertThat(runSeqstore("ingest", urlOption, "--index=files", "--format=ndjson", file.toString())
                        .requireStatus(1))
                .contains("app.log:3: rejected: invalid JSON", "1 documents stored, 2 lines rejected");
    }

    @Test
    void ingestNamesAnInvalidIndexOnceAndReportsAnUnparsedTimestamp() throws Exception {
        Path file = Files.writeString(directory.resolve("app.log"), "{\"@timestamp\":\"Jan  1 00:00:00\"}\n".repeat(3));
        assertThat(runSeqstore("ingest", urlOption, "--index=UPPER", file.toString())
                        .requireStatus(1))
                .containsOnlyOnce("invalid_index_name_exception")
                .containsOnlyOnce("has no known format");
    }

    @Test
    void ingestExitsWithZeroOnlyIfEveryLineIsStored() throws Exception {
        Path file = Files.writeString(
                directory.resolve("wide.log"), ("{\"message\":\"€" + "x".repeat(600) + "\"}\n").repeat(30_000));
        List<String> command =
                CommandResult.createSeqstoreCommand("ingest", urlOption, "--index=wide", file.toString());
        command.add(2, "-Xmx64m");

        CommandResult result = CommandResult.runCommand(command);

        client.post("/wide/_refresh");
        int storedCount = client.get("/wide/_count").getJson().path("count").asInt();
        client.delete("/wide");
        assertThat(result.exitStatus() != 0 || storedCount == 30_000)
                .as(result.output())
                .isTrue();
    }

    @Test
    void searchPrintsExactNumbersThroughTheFirstRunningNode() throws Exception {
        client.post("/numbers/_doc?refresh=true", "{\"seconds\":1799443200.123456789}")
                .requireSuccess();

        assertThat(runSeqstore("search", urlOption, "--index=numbers").requireStatus(0))
                .contains("seconds=1799443200.123456789", "--time-field");
        try (TestCluster stopped = TestCluster.builder(1).create()) {
            runSeqstore(
                            "search",
                            "--url=" + stopped.getClient("node-1").getBaseUrl() + "," + client.getBaseUrl(),
                            "--index=numbers")
                    .requireStatus(0);
        }
    }

    @Test
    void searchPrintsTheSeverityAndBodyOfAnOpenTelemetryRecordFirst() throws Exception {
        client.post("/v1/logs?refresh=true", """
                {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "1577836800000000000",
                  "severityText": "ERROR", "body": {"stringValue": "payment failed"}}]}]}]}""").requireSuccess();

        assertThat(runSeqstore("search", urlOption, "--index=logs-generic.otel-default", "payment")
                        .requireStatus(0))
                .contains("Z  ERROR  payment failed  ");
    }

    @Test
    void searchPrintsTheLastLinesOfOneTimestampInOrder() throws Exception {
        for (String message : List.of("first", "second", "third")) {
            client.post("/tied/_doc?refresh=true", Map.of("@timestamp", "2020-01-01", "message", message))
                    .requireSuccess();
        }

        assertThat(runSeqstore("search", urlOption, "--index=tied", "--size=2").requireStatus(0))
                .containsSubsequence("second", "third");
    }

    @Test
    void searchOrdersTheMicrosecondsOfSeveralShards() throws Exception {
        client.put("/micros", Map.of("settings", Map.of("number_of_shards", 3))).requireSuccess();
        List<String> timestamps = IntStream.range(0, 60)
                .mapToObj(index -> "2020-01-01T00:00:00.%06dZ".formatted(index * 25))
                .toList();
        StringBuilder bulk = new StringBuilder();
        for (String timestamp : timestamps.reversed()) {
            bulk.append("{\"index\":{\"_id\":\"%1$s\"}}\n{\"@timestamp\":\"%1$s\"}\n".formatted(timestamp));
        }
        client.post("/micros/_bulk?refresh=true", bulk.toString()).requireSuccess();

        for (int size : new int[] {1, 30, 60}) {
            assertThat(runSeqstore("search", urlOption, "--index=micros", "--size=" + size)
                            .requireStatus(0)
                            .lines()
                            .filter(line -> line.startsWith("2020")))
                    .containsExactlyElementsOf(timestamps.subList(60 - size, 60));
        }
    }

    @Test
    void ingestRefusesAnArrayWithALineSeparator() throws Exception {
        Path file = Files.writeString(directory.resolve("app.json"), "[{\"message\":\"a\u2028b\"}]\n");

        assertThat(runSeqstore("ingest", urlOption, "--index=array", file.toString())
                        .requireStatus(1))
                .contains("JSON array");
    }

    @Test
    void verifyReportsCopiesThatItCannotCompare() throws Exception {
        client.put("/incomplete", Map.of("settings", Map.of("number_of_replicas", 3)))
                .requireSuccess();
        CommandResult result = runSeqstore("verify", urlOption, "incomplete");
        client.delete("/incomplete").requireSuccess();

        assertThat(result.requireStatus(1)).contains("NOT COMPARED");
    }

    @Test
    void followPrintsEachNewDocumentOnce() throws Exception {
        Consumer<String> addDocument = second -> client.post(
                        "/followed/_doc?refresh=true", Map.of("@timestamp", "2020-01-01T00:00:" + second + "Z"))
                .requireSuccess();
        client.post(
                        "/followed/_doc?refresh=true",
                        Map.of("@timestamp", List.of("2019-01-01T00:00:00Z", "2020-01-01T00:00:09Z")))
                .requireSuccess();
        addDocument.accept("10");
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        CommandResult.createSeqstoreCommand("search", urlOption, "--index=followed", "--follow"))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            for (String second : List.of("10", "20", "15")) {
                if (!second.equals("10")) {
                    addDocument.accept(second);
                }
                Polling.waitUntil(
                        "second " + second + " is printed",
                        Duration.ofMinutes(2),
                        () -> contentOf(output.toFile()).contains(second + "Z"));
            }
            assertThat(Files.readAllLines(output)).hasSize(4);
        } finally {
            process.destroy();
        }
    }

    @Test
    void operatorCommandsRefuseWhatIsUnsafe() throws Exception {
        client.put("/operated", Map.of("settings", Map.of("number_of_shards", 1)))
                .requireSuccess();
        cluster.waitForGreen();
        runSeqstore("safe-to-stop", urlOption, "--rack=<b>node-1</b>").requireStatus(0);
        assertThat(runSeqstore("safe-to-stop", urlOption, "--nodes=node-1,node-2")
                        .requireStatus(1))
                .contains("NOT safe");
        assertThat(runSeqstore("promote-stale", urlOption, "--index=operated", "--shard=0", "--node=node-1")
                        .requireStatus(1))
                .contains("nothing was changed");
        assertThat(runSeqstore("drain", urlOption, "node-3").requireStatus(1)).contains("no other node can take");
        runSeqstore("drain", urlOption, "node-3", "--cancel").requireStatus(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest", "overwrite", "put", "update", "get"})
    void benchFindsNoWrongAnswer(String workload) throws Exception {
        // bench waits for the backlog of whole nodes, where other tests' documents would stay for indexing.max_delay.
        client.post("/_flush").requireSuccess();
        String output = runSeqstore(
                        "bench",
                        urlOption,
                        "--json",
                        "--workload=" + workload,
                        "--shards=2",
                        "--writers=4",
                        "--bulk-size=200",
                        "--rate=2000",
                        "--keys=2000",
                        "--warmup=0",
                        "--duration=3",
                        "--searches-per-second=6")
                .requireStatus(0);
        assertThat(output).contains("\"wrong_answers\":0", "\"failed_documents\":0");
    }

    @Test
    void metricsIncludeEverySeriesOfTheAlertRules() throws Exception {
        List<String> seriesNames = AlertRules.listSeriesPrefixes(/* isPerPolicy= */ false).stream()
                // It has a series only while a node is absent, which HealthReportingIT covers.
                .filter(name -> !name.endsWith("_absent_node"))
                // Only a secured node has it, and CertificateRenewalIT evaluates its alerts.
                .filter(name -> !name.endsWith("_certificate_remaining_seconds"))
                .toList();
        assertThat(client.get("/metrics").text()).contains(seriesNames);
        assertThat(client.get("/_health/ready").text()).isEqualTo("ready\n");
    }
}
