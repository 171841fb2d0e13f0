package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.seqstore.tests.Polling;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.rest.RestChecker;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Open bugs that exhaust a node's heap or threads. Each test has its own cluster, and exceeds the resource by a wide margin. */
class KnownResourceBugsIT {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(6);

    /** Each scroll retains one bit per document, which is 15 MB in total. */
    @Test
    void boundsTheHeapOfScrollsOverOverwrittenDocuments() throws Exception {
        int documentCount = 400_000;
        try (TestCluster cluster =
                TestCluster.builder(1).withSetting("search.memory_limit", "2mb").start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            IntFunction<String> formatItem = id -> "{'index':{'_id':'" + id + "'}}\n{'state':1}\n";
            for (int start = 0; start < documentCount; start += 20_000) {
                sendBulk(rest, "jobs", IntStream.range(start, start + 20_000).mapToObj(formatItem));
            }
            rest.sendRequest("POST /jobs/_forcemerge");
            long initialBytes = measureLongArrayBytes(cluster);
            for (int number = 0; number < 300; number++) {
                sendBulk(
                        rest,
                        "jobs",
                        IntStream.iterate(number, id -> id < documentCount, id -> id + documentCount / 10)
                                .mapToObj(formatItem));
                rest.sendRequest("POST /jobs/_refresh");
                assertThat(rest.exchangeRequest("POST /jobs/_search?scroll=1h {'size':1,'sort':'_doc'}")
                                .status())
                        .isIn(200, 429);
            }
            long retainedBytes = measureLongArrayBytes(cluster) - initialBytes;
            expectFailure("segments-4", () -> assertThat(retainedBytes).isLessThan(4 << 20));
        }
    }

    /** Returns the size of the reachable {@code long[]} objects of {@code node-1}. */
    private static long measureLongArrayBytes(TestCluster cluster) throws IOException, InterruptedException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String histogram = CommandResult.runCommand(
                        List.of(jcmd, Long.toString(cluster.getProcessId("node-1")), "GC.class_histogram"))
                .requireStatus(0);
        Matcher matcher = Pattern.compile("(\\d+) +\\[J ").matcher(histogram);
        assertThat(matcher.find()).as(histogram).isTrue();
        return Long.parseLong(matcher.group(1));
    }

    /** The keywords have 300 MB. */
    @Test
    void boundsTheHeapOfAPointInTimeAfterItsCopyMoves() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).withHeap("256m").start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest(
                    "PUT /logs {'settings':{'number_of_replicas':0},'mappings':{'properties':{'url':{'type':'keyword'}}}}");
            Random random = new Random(1);
            byte[] signature = new byte[150];
            for (int bulkNumber = 0; bulkNumber < 300; bulkNumber++) {
                sendBulk(
                        rest,
                        "logs",
                        Stream.generate(() -> {
                                    random.nextBytes(signature);
                                    return "{'create':{}}\n{'url':'"
                                            + Base64.getUrlEncoder().encodeToString(signature) + "'}\n";
                                })
                                .limit(5000));
            }
            rest.sendRequest("POST /logs/_flush");
            String source = cluster.findPrimaryNode("logs", 0);
            String target = source.equals("node-2") ? "node-3" : "node-2";
            RestChecker targetRest = new RestChecker(cluster.getClient(target));
            String id = targetRest
                    .sendRequest("POST /logs/_pit?keep_alive=1h")
                    .required("id")
                    .asText();
            rest.sendRequest(
                    "POST /_cluster/reroute {'commands':[{'move':{'index':'logs','shard':0,'from_node':'%s','to_node':'%s'}}]}"
                            .formatted(source, target));
            File copies = cluster.getNode(source).getDataDirectory().toFile();
            Polling.waitUntil(
                    source + " has no search files",
                    () -> FileUtils.listFiles(copies, new String[] {"search"}, true)
                            .isEmpty());
            checkSurvival(
                    "segments-5",
                    cluster,
                    source,
                    () -> assertThat(targetRest
                                    .exchangeRequest("POST /_search {'pit':{'id':'" + id + "'},'sort':'url'}")
                                    .status())
                            .isIn(200, 404, 429, 503));
        }
    }

    static Stream<Arguments> listSlowQueries() {
        IntFunction<String> formatConditions = depth -> "FROM one | EVAL a = n > 0"
                + " | EVAL a = a AND a AND a AND a".repeat(depth) + " | WHERE a | STATS COUNT(*)";
        String lowercase = "ROW length = LENGTH(TO_LOWER(REPEAT(\"%s\", 1000000)))";
        return Stream.of(
                Arguments.argumentSet("shared conditions", formatConditions.apply(25), formatConditions.apply(3)),
                Arguments.argumentSet("final sigma", lowercase.formatted("Σ"), lowercase.formatted("Δ")));
    }

    @ParameterizedTest
    @MethodSource("listSlowQueries")
    void endsAnEsqlQueryAtItsTimeLimit(String query, String control) throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(1).withSetting("search.max_duration", "2s").start()) {
            JsonClient client = cluster.getClient();
            client.post("/one/_doc?refresh=true", Map.of("n", 1)).requireSuccess();
            Polling.retryUntilSuccess(
                    "the control query ends in time",
                    () -> client.post("/_query", Map.of("query", control)).requireSuccess());
            expectFailure(
                    "piped-2",
                    () -> assertThatCode(
                                    () -> client.withTimeout(RESPONSE_TIMEOUT).post("/_query", Map.of("query", query)))
                            .doesNotThrowAnyException());
        }
    }

    /** The node has two indexing threads, and each of two values takes minutes to analyze. */
    @Test
    void searchesAnIndexBesideSlowAnalyzers() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            RestChecker rest = new RestChecker(cluster.getClient());
            JsonClient timedClient = cluster.getClient().withTimeout(RESPONSE_TIMEOUT);
            rest.sendRequest("POST /other/_doc?refresh=true {'message':'disk full'}");
            rest.checkResponse("GET /other/_count?q=message:disk", 200, "{'count':1}");
            for (String index : List.of("slow-1", "slow-2")) {
                rest.exchangeRequest("""
                        PUT /%s {'mappings':{'properties':{'message':{'type':'text','analyzer':'slow'}}},
                         'settings':{'analysis':{'analyzer':{'slow':{'type':'pattern','pattern':'%s'}}}}}""".formatted(index, "(a*)".repeat(190) + "b|a"));
                rest.sendRequest("POST /" + index + "/_doc {'message':'" + "a".repeat(1_000_000) + "'}");
            }
            Thread.startVirtualThread(
                    () -> ignoreDisconnection(() -> rest.exchangeRequest("GET /slow-*/_count?q=message:a")));
            // The analysis starts at an unknown time within this loop.
            expectFailure(
                    "access-6",
                    () -> assertThatCode(() -> {
                                for (int count = 0; count < 300; count++) {
                                    timedClient
                                            .post("/other/_doc?refresh=true", Map.of("message", "disk full"))
                                            .requireSuccess();
                                    timedClient
                                            .get("/other/_count?q=message:disk")
                                            .requireSuccess();
                                    Polling.sleepMillis(100);
                                }
                            })
                            .doesNotThrowAnyException());
        }
    }

    /** One bulk makes all lines visible together, and a page of 1,000 exceeds {@code search.memory_limit}. */
    @Test
    void followsLinesThatExceedTheSearchMemory(@TempDir Path directory) throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(1).withSetting("search.memory_limit", "4mb").start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            String item = "{'create':{}}\n{'@timestamp':'2027-01-05','message':'%s'}\n";
            sendBulk(rest, "logs", Stream.of(item.formatted("first")));
            File output = directory.resolve("output").toFile();
            Process follower = new ProcessBuilder(CommandResult.createSeqstoreCommand(
                            "search", "--url", rest.client().getBaseUrl(), "--index", "logs", "--follow", "--json"))
                    .redirectErrorStream(true)
                    .redirectOutput(output)
                    .start();
            try {
                Polling.waitUntil(
                        "the first line is printed", () -> readOutput(output).contains("first"));
                sendBulk(
                        rest,
                        "logs",
                        Stream.generate(() -> item.formatted("frame ".repeat(1000)))
                                .limit(1000));
                sendBulk(rest, "logs", Stream.of(item.formatted("sentinel")));
                expectFailure(
                        "shippers-5",
                        () -> Polling.waitUntil(
                                "the last line is printed",
                                RESPONSE_TIMEOUT,
                                () -> readOutput(output).contains("sentinel")));
                Polling.waitUntil(
                        "the command reports the limit",
                        () -> readOutput(output).contains("search.memory_limit"));
            } finally {
                follower.destroyForcibly().waitFor();
            }
        }
    }

    private static String readOutput(File file) {
        return Files.contentOf(file, StandardCharsets.UTF_8);
    }

    private static void sendBulk(RestChecker rest, String index, Stream<String> items) {
        rest.checkResponse(
                "POST /" + index + "/_bulk?filter_path=errors " + items.collect(Collectors.joining()),
                200,
                "{'errors':false}");
    }

    private static void checkSurvival(String bugId, TestCluster cluster, String nodeName, Runnable requests)
            throws IOException {
        assertThat(cluster.readLog(nodeName)).doesNotContain("java.lang.OutOfMemoryError");
        ignoreDisconnection(requests);
        boolean hasExhaustedHeap = cluster.readLog(nodeName).contains("java.lang.OutOfMemoryError");
        expectFailure(
                bugId,
                () -> assertThat(hasExhaustedHeap)
                        .as("OutOfMemoryError in the log")
                        .isFalse());
    }

    private static void ignoreDisconnection(Runnable requests) {
        try {
            requests.run();
        } catch (UncheckedIOException exception) {
            System.out.println("the requests ended with " + exception.getMessage());
        }
    }
}
