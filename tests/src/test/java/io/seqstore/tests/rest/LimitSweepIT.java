package io.seqstore.tests.rest;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.RouteCase;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends inputs at the limits of docs/api.md to every route of a node with 256 MB, alone and eight at once, and runs the background jobs
 * on what it has stored. The node may refuse, but must not end, hang, answer with status 500 or leak.
 */
class LimitSweepIT {
    private static final int HEAP_BYTES = 256 << 20;
    private static final int MAX_BODY_BYTES = HEAP_BYTES / 10;
    private static final int MAX_DOCUMENT_BYTES = HEAP_BYTES / 128;

    /** A JSON body is charged 17 times to the memory of reads, which equals the size of the largest body. */
    private static final int MAX_JSON_BYTES = MAX_BODY_BYTES / 17 - 1024;

    private static final int CLIENT_COUNT = 8;
    private static final String LONG_INDEX_NAME = "i".repeat(255);
    private static final String LONG_ID = "d".repeat(512);

    @TempDir
    Path repositoryDirectory;

    private TestCluster cluster;
    private RestChecker node;

    @BeforeEach
    void startNode() throws Exception {
        cluster = TestCluster.builder(1)
                .withHeap("256m")
                .withJvmOption("-XX:TieredStopAtLevel=4")
                .withSetting("path.repo", repositoryDirectory.toString())
                .withSetting("indices.lifecycle.poll_interval", "200ms")
                .start();
        node = new RestChecker(cluster.getClient().withTimeout(Duration.ofMinutes(5)));
    }

    @AfterEach
    void stopNode() {
        cluster.close();
    }

    @Test
    void survivesEveryRoute() throws IOException {
        listLimitDocuments().forEach(source -> sendUntilSuccess("POST /limits/_doc " + source));
        sendUntilSuccess("PUT /limits/_doc/" + LONG_ID + "?refresh=true "
                + listLimitDocuments().getFirst());
        Map<String, String> variables = Map.of(
                "index", "limits",
                "name", LONG_INDEX_NAME,
                "id", LONG_ID,
                "fields", "*",
                "metrics", "docs",
                "nodes", "_local",
                "block", "write");
        String largeJson = "{'a':[" + fillList(MAX_JSON_BYTES, _ -> "{}") + "]}";
        RestChecker longHeaders = new RestChecker(node.client().withHeader("X-Opaque-Id", "h".repeat(16_000)));
        Set<String> targetsWithLongLine = new HashSet<>();
        Set<String> targetsWithBody = new HashSet<>();
        List<RouteCase> routes = RouteCase.readCases().stream()
                .sorted(Comparator.comparingInt(LimitSweepIT::getDestructiveRank))
                .toList();

        for (RouteCase route : routes) {
            String request = route.formatRequest(variables);
            String[] parts = request.split(" ", 3);
            String methodAndTarget = parts[0] + " " + parts[1];
            String longLine = methodAndTarget + (parts[1].contains("?") ? "&" : "?") + "filter_path=-"
                    + "f".repeat(16_000 - methodAndTarget.length());
            sweepRequest(node, request);
            if (targetsWithLongLine.add(route.target())) {
                sweepRequest(longHeaders, longLine + request.substring(methodAndTarget.length()));
            }
            if (route.method().startsWith("P") && targetsWithBody.add(route.target())) {
                sweepRequest(node, methodAndTarget + " " + largeJson);
            }
        }

        checkWriteAndSearch();
    }

    @Test
    void survivesTheLargestRequestsAndTheirBackgroundJobs() {
        for (String source : listLimitDocuments()) {
            sendUntilSuccess("POST /limits/_doc " + source);
            sweepRequest(node, "POST /lines/_doc " + source);
        }
        sendUntilSuccess("PUT /limits/_doc/large " + listLimitDocuments().getFirst());
        sendUntilSuccess("PUT /" + LONG_INDEX_NAME + "/_doc/" + LONG_ID + "?routing=" + LONG_ID + " {}");
        String line = "{'message':'" + "word ".repeat(200) + "'}";
        String record = "{'body':{'stringValue':'" + "word ".repeat(200) + "'}}";
        List.of(
                        "POST /limits/_update/large {'doc':{'message':'" + "y".repeat(MAX_JSON_BYTES - 100) + "'}}",
                        "POST /lines/_bulk " + fillLines("{'index':{}}\n" + line + "\n", MAX_BODY_BYTES),
                        "POST /lines/_bulk " + fillLines("{'index':{" + " ".repeat(65_500) + "}}\n{}\n", 1 << 20),
                        "POST /v1/logs {'resourceLogs':[{'scopeLogs':[{'logRecords':["
                                + fillList(MAX_BODY_BYTES - 100, _ -> record) + "]}]}]}",
                        "POST /limits/_search " + " ".repeat(MAX_BODY_BYTES - 2) + "{}",
                        "POST /limits/_mget {'ids':[" + joinElements(100_000, _ -> "'large'") + "]}",
                        "POST /lines/_mget {'ids':[" + joinElements(100_000, number -> "'" + number + "'") + "]}",
                        "GET /limits/_operations?shard=0&size=100000",
                        "GET /lines/_operations?shard=0&size=100000",
                        "POST /_refresh",
                        "POST /limits,lines/_search?size=10000",
                        "POST /limits/_search {'fields':['*'],'highlight':{'fields':{'*':{}}},'query':{'match':{'message':'w1'}}}",
                        "POST /limits/_count {'query':{'terms':{'number':[" + joinElements(65_536, Integer::toString)
                                + "]}}}",
                        "POST /limits/_search {'size':0,'aggs':{'a':{'terms':{'field':'number','size':65000}}}}",
                        "POST /_query {'query':'FROM limits,lines | LIMIT 10000'}",
                        "PUT /formats {'mappings':{'properties':{'time':{'type':'date','format':'"
                                + ("yyyy" + "-".repeat(994) + "||").repeat(32) + "yyyy'}}}}",
                        "PUT /mappings {'mappings':{'properties':{"
                                + fillList(MAX_JSON_BYTES - 100, number -> "'f" + number + "':{'type':'long'}") + "}}}",
                        "PUT /settings {'settings':{"
                                + fillList(MAX_JSON_BYTES - 100, number -> "'" + "s".repeat(31_000) + number + "':1")
                                + "}}")
                .forEach(request -> sweepRequest(node, request));

        long documentCount = countDocuments("limits");
        sendUntilSuccess("PUT /_snapshot/backup {'type':'fs','settings':{'location':'" + repositoryDirectory + "'}}");
        sendUntilSuccess("PUT /_snapshot/backup/first?wait_for_completion=true");
        List.of(
                        "POST /_flush",
                        "POST /_forcemerge?max_num_segments=1",
                        "POST /_verify",
                        "POST /limits/_async_search?size=100&wait_for_completion_timeout=0s",
                        "PUT /_snapshot/backup/second?wait_for_completion=true",
                        "POST /_snapshot/backup/first/_restore?wait_for_completion=true {'indices':'limits','rename_pattern':'limits','rename_replacement':'restored'}",
                        "POST /_snapshot/backup/first/_mount?wait_for_completion=true {'index':'limits','renamed_index':'mounted'}",
                        "POST /restored,mounted/_search?q=message:w1&size=1")
                .forEach(request -> sweepRequest(node, request));
        assertThat(List.of("limits", "restored", "mounted"))
                .allSatisfy(index -> assertThat(countDocuments(index)).as(index).isEqualTo(documentCount));
        sweepRequest(node, "POST /limits/_delete_by_query?q=*:*&conflicts=proceed");
        sweepRequest(node, "POST /limits/_forcemerge?max_num_segments=1");
        sendUntilSuccess("PUT /_ilm/policy/expire {'policy':{'phases':{'delete':{'actions':{'delete':{}}}}}}");
        sendUntilSuccess("PUT /restored/_settings {'index.lifecycle.name':'expire'}");
        waitUntil(
                "the policy has deleted its index",
                () -> node.exchangeRequest("HEAD /restored").status() == 404);

        checkWriteAndSearch();
    }

    private static List<String> listLimitDocuments() {
        int valueBytes = MAX_DOCUMENT_BYTES - 32;
        return List.of(
                "{'message':'" + "x".repeat(valueBytes) + "'}",
                "{'message':'" + fillList(valueBytes, number -> "w" + number) + "'}",
                "{'number':[" + fillList(valueBytes, Integer::toString) + "]}",
                "{'objects':[" + fillList(valueBytes, _ -> "{'a':1}") + "]}",
                "{'n':".repeat(100) + "1" + "}".repeat(100),
                "{'" + "f".repeat(32_000) + "':1}",
                "{'digits':" + "1".repeat(1000) + "}",
                "{" + fillList(valueBytes, number -> "'f" + number + "':1") + "}");
    }

    /** Orders the routes so that the others find the documents. */
    private static int getDestructiveRank(RouteCase route) {
        if (route.target().contains("/_delete_by_query")) {
            return 1;
        }
        return route.method().equals("DELETE") || route.target().contains("/_block/") ? 2 : 0;
    }

    private static String joinElements(int count, IntFunction<String> createElement) {
        return IntStream.range(0, count).mapToObj(createElement).collect(Collectors.joining(","));
    }

    /** Returns as many comma-separated elements as fit in {@code maxBytes}. */
    private static String fillList(int maxBytes, IntFunction<String> createElement) {
        StringBuilder list = new StringBuilder(createElement.apply(0));
        for (int number = 1; ; number++) {
            String element = createElement.apply(number);
            if (list.length() + 1 + element.length() > maxBytes) {
                return list.toString();
            }
            list.append(',').append(element);
        }
    }

    private static String fillLines(String lines, int maxBytes) {
        return lines.repeat(maxBytes / lines.length());
    }

    /** @param request as for {@link RestChecker#sendRequest} */
    private void sweepRequest(RestChecker checker, String request) {
        String[] parts = request.split(" ", 3);
        byte[] body = parts.length == 3 ? parts[2].replace('\'', '"').getBytes(UTF_8) : null;
        Runnable sender = () -> checkAnswer(checker.client(), parts[0], parts[1], body);
        sender.run();
        Stream.generate(() -> CompletableFuture.runAsync(sender, Thread::startVirtualThread))
                .limit(CLIENT_COUNT)
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(cluster.isRunning("node-1"))
                .as("the node runs after %.200s", request)
                .isTrue();
    }

    private static void checkAnswer(JsonClient client, String method, String target, byte[] body) {
        try {
            JsonResponse response = client.send(method, target, body);
            assertThat(response.status())
                    .as("%s %.200s returned %.1000s", method, target, response.text())
                    .isNotEqualTo(500);
        } catch (UncheckedIOException failure) {
            // The node may close the connection of a body that it refuses, or of a large response that is read slowly.
            assertThat(failure.getCause()).as("%s %.200s", method, target).isNotInstanceOf(HttpTimeoutException.class);
        }
    }

    private void sendUntilSuccess(String request) {
        retryUntilSuccess("%.200s succeeds".formatted(request), () -> node.sendRequest(request));
    }

    private long countDocuments(String index) {
        return retryUntilSuccess(index + " can be counted", () -> node.countDocuments(index));
    }

    private void checkWriteAndSearch() {
        sendUntilSuccess("PUT /ordinary/_doc/1 {'message':'line'}");
        assertThat(countDocuments("ordinary")).isOne();
    }
}
