package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.injection.FaultAgent;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Real shippers that discard refused items, each with its default options and an index of its name, send to {@code node-1}. */
@Tag("external")
@EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
class ShipperOutageIT {
    private static final String TOOLS = System.getenv("SEQSTORE_TEST_TOOLS");
    private static final List<String> SHIPPER_NAMES =
            List.of("pino", "winston", "java", "syslog-ng", "documented-syslog-ng");
    private static final Pattern LINE_NUMBER = Pattern.compile("line-(\\d+) ");

    /** pino sends a bulk once it has this many bytes. */
    private static final int SHORT_LINE_BYTES = 1000;

    /** @param inputThread writes the lines, since a shipper stops reading while its bulks are held */
    private record Shipper(Process process, PrintWriter input, ExecutorService inputThread) {}

    private final List<Shipper> shippers = new ArrayList<>();
    private TestCluster cluster;
    private JsonClient client;
    private int lineCount;

    @TempDir
    Path directory;

    @BeforeEach
    void startCluster() throws Exception {
        FaultAgent.writeJar(directory.resolve("agent.jar"));
        // Every disk is above this watermark, so no copy moves off a full one.
        cluster = TestCluster.builder(3)
                .withSetting("cluster.disk.high_watermark_percent", "0")
                .withJvmOption("-javaagent:" + directory.resolve("agent.jar") + "=" + directory.resolve("{node}.fault"))
                .start();
        client = cluster.getClient("node-1");
        // Until then, every new shard would go to a node whose disk still counts as normal.
        waitUntil(
                "the controllers know every disk",
                () -> client.get("/_cluster/overview")
                        .getJson()
                        .findValuesAsText("disk")
                        .equals(Collections.nCopies(3, "above_high_watermark")));
    }

    @AfterEach
    void stopPrograms() {
        for (Shipper shipper : shippers) {
            shipper.process.destroyForcibly().onExit().join();
            shipper.inputThread.shutdownNow();
        }
        cluster.close();
    }

    @Test
    void storesEachLineOnceThroughFullDisksAndALostQuorum() throws Exception {
        startShippers(2);

        injectFault(new Fault.NearlyFullDisk(), "node-2", "node-3");
        waitUntil(
                "writes are refused",
                () -> client.get("/_cluster/health").text().contains("\"red\""));
        // Longer than the retries of pino and winston, and than the read timeout of the Java client.
        sendLinesFor(Duration.ofSeconds(35));
        injectFault(new Fault.None(), "node-2", "node-3");
        checkEachLineIsStoredOnce();

        // The writes in flight now have an unknown outcome, for longer than the timeout that winston requests.
        cluster.pauseNode("node-2");
        cluster.killNodes("node-3");
        sendLinesFor(Duration.ofSeconds(5));
        cluster.resumeNode("node-2");
        sendLinesFor(Duration.ofSeconds(1));

        // syslog-ng resends a batch after 10 s, which a slow machine can reach here.
        checkEachLineIsStoredOnce("pino", "winston", "java", "documented-syslog-ng");
        waitUntil(
                "every line of syslog-ng",
                () -> listLineNumbers("syslog-ng").stream().distinct().count() == lineCount);
    }

    @Test
    void storesEachLineOnceThroughANodeThatHasNotJoined() throws Exception {
        createIndices(2);
        cluster.stopNodes("node-1", "node-2", "node-3");
        cluster.startNodes("node-1");
        startPrograms();

        // Longer than the four attempts of pino, each of which waits 3 s for the node to join.
        sendLinesFor(Duration.ofSeconds(20));
        cluster.startAllNodes();

        checkEachLineIsStoredOnce("pino", "java", "documented-syslog-ng", "winston");
    }

    /** A bulk above 1 MiB goes to several shards. */
    @Test
    void storesEachLineOnceWhileOneShardRefusesWrites() throws Exception {
        startShippers(0);
        injectFault(new Fault.NearlyFullDisk(), "node-2");
        waitUntil("a shard is red", () -> client.get("/_cluster/health").text().contains("\"red\""));

        for (int count = 0; count < 400; count++) {
            sendLine(30_000);
        }

        checkEachLineIsStoredOnce();
        assertThat(client.get("/_cluster/health/syslog-ng").text()).contains("\"red\"");
    }

    /** The reason for the documented timeout. */
    @Test
    void onlyDefaultSyslogNgDuplicatesAWriteThatOutlastsItsTimeout() throws Exception {
        startShippers(0);
        injectFault(new Fault.SlowDisk(12_000), "node-1", "node-2", "node-3");

        sendLine(SHORT_LINE_BYTES);
        Path log = cluster.getOutputDirectory().resolve("syslog-ng.log");
        waitUntil("syslog-ng times out", () -> contentOf(log.toFile()).contains("Timeout was reached"));
        injectFault(new Fault.None(), "node-1", "node-2", "node-3");

        checkEachLineIsStoredOnce("pino", "winston", "java", "documented-syslog-ng");
        waitUntil("the duplicate", () -> Collections.frequency(listLineNumbers("syslog-ng"), 1) > 1);
    }

    /** syslog-ng takes status 200 for the success of every item. */
    @Test
    void failsTheBulkOfSyslogNgIfAnItemRemainsRefused() throws Exception {
        client.put("/writable?wait_for_active_shards=all", null).requireSuccess();
        client.put("/refusing?wait_for_active_shards=all", Map.of("settings", Map.of("min_in_sync_copies", 3)))
                .requireSuccess();
        injectFault(new Fault.NearlyFullDisk(), "node-2");
        waitUntil("a shard is red", () -> client.get("/_cluster/health").text().contains("\"red\""));
        client.post("/writable/_doc", Map.of()).requireSuccess();

        JsonResponse response = client.withHeader("User-Agent", "syslog-ng 3.38.1/libcurl 7.88.1")
                .post(
                        "/_bulk",
                        "{\"index\":{\"_index\":\"writable\"}}\n{}\n{\"index\":{\"_index\":\"refusing\"}}\n{}\n");

        assertThat(response.status()).isEqualTo(503);
        assertThat(response.text()).contains("only a part of the bulk is stored");
    }

    private void injectFault(Fault fault, String... nodeNames) throws IOException {
        for (String name : nodeNames) {
            FaultAgent.writeFault(directory.resolve(name + ".fault"), fault);
        }
        for (String name : nodeNames) {
            waitUntil(name + " applies " + fault, () -> !Files.exists(directory.resolve(name + ".fault")));
        }
    }

    private void startShippers(int replicaCount) throws IOException {
        createIndices(replicaCount);
        startPrograms();
        sendLine(SHORT_LINE_BYTES);
        checkEachLineIsStoredOnce();
    }

    private void createIndices(int replicaCount) {
        for (String name : SHIPPER_NAMES) {
            Map<String, Integer> settings = Map.of("number_of_shards", 3, "number_of_replicas", replicaCount);
            client.put("/" + name + "?wait_for_active_shards=all", Map.of("settings", settings))
                    .requireSuccess();
        }
    }

    private void startPrograms() throws IOException {
        for (String name : SHIPPER_NAMES) {
            Process process = new ProcessBuilder(createCommand(name))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            cluster.getOutputDirectory().resolve(name + ".log").toFile())
                    .start();
            shippers.add(new Shipper(
                    process, new PrintWriter(process.outputWriter(), true), Executors.newSingleThreadExecutor()));
        }
    }

    private List<String> createCommand(String name) throws IOException {
        return switch (name) {
            case "java" ->
                List.of(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx128m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        JavaShipper.class.getName(),
                        client.getBaseUrl(),
                        name);
            case "syslog-ng" -> createSyslogNgCommand(name, "");
            case "documented-syslog-ng" -> createSyslogNgCommand(name, readDocumentedSyslogNgOptions());
            default ->
                List.of(
                        "env",
                        "NODE_PATH=" + TOOLS + "/log-transports/node_modules",
                        "node",
                        "src/test/resources/clients/" + name + "-shipper.cjs",
                        client.getBaseUrl(),
                        name);
        };
    }

    private static String readDocumentedSyslogNgOptions() throws IOException {
        String manual = Files.readString(Path.of(System.getProperty("seqstore.home"), "docs/clients.md"));
        return Pattern.compile("type\\(\"\"\\)(.*)\\);")
                .matcher(manual)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    /** {@code time-reopen} only shortens the run: the default is 60 s. */
    private List<String> createSyslogNgCommand(String index, String options) throws IOException {
        Path prefix = Path.of(TOOLS, "syslog-ng");
        Path configuration = Files.writeString(
                directory.resolve(index + ".conf"), """
                @version: 3.38
                @include "%s/usr/share/syslog-ng/include/scl/elasticsearch/elastic-http.conf"
                options { time-reopen(1); };
                log {
                  source { stdin(flags(no-parse)); };
                  destination { elasticsearch-http(url("%s/_bulk") index("%s") type("") %s); };
                };
                """.formatted(prefix, client.getBaseUrl(), index, options));
        String libraryPath;
        try (Stream<Path> files = Files.walk(prefix)) {
            libraryPath = files.filter(file -> file.getFileName().toString().contains(".so"))
                    .map(file -> file.getParent().toString())
                    .distinct()
                    .collect(Collectors.joining(":"));
        }
        return List.of(
                "env",
                "LD_LIBRARY_PATH=" + libraryPath,
                prefix + "/usr/sbin/syslog-ng",
                "--foreground",
                "--stderr",
                "--no-caps",
                "--cfgfile=" + configuration,
                "--module-path=" + prefix + "/usr/lib/syslog-ng/3.38",
                "--persist-file=" + directory.resolve(index + ".persist"),
                "--pidfile=" + directory.resolve(index + ".pid"),
                "--control=" + directory.resolve(index + ".ctl"));
    }

    private void sendLinesFor(Duration duration) {
        for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += 25) {
            sendLine(SHORT_LINE_BYTES);
            Polling.sleepMillis(25);
        }
    }

    private void sendLine(int paddingBytes) {
        String line = "line-" + lineCount++ + " " + "x".repeat(paddingBytes);
        shippers.forEach(shipper -> shipper.inputThread.execute(() -> shipper.input.println(line)));
    }

    private void checkEachLineIsStoredOnce() {
        checkEachLineIsStoredOnce(SHIPPER_NAMES.toArray(String[]::new));
    }

    private void checkEachLineIsStoredOnce(String... indexNames) {
        List<Integer> expectedNumbers = IntStream.range(0, lineCount).boxed().toList();
        for (String index : indexNames) {
            waitUntil(
                    "every line of " + index,
                    () -> client.get("/" + index + "/_count")
                                    .getJson()
                                    .path("count")
                                    .asInt()
                            >= lineCount);
            assertThat(listLineNumbers(index)).as(index).isEqualTo(expectedNumbers);
        }
    }

    private List<Integer> listLineNumbers(String index) {
        return Polling.retryUntilSuccess("a search of " + index, () -> {
            client.post("/" + index + "/_refresh").requireSuccess();
            String hits = client.get("/" + index + "/_search?size=10000")
                    .requireSuccess()
                    .toString();
            return LINE_NUMBER
                    .matcher(hits)
                    .results()
                    .map(match -> Integer.valueOf(match.group(1)))
                    .sorted()
                    .toList();
        });
    }
}
