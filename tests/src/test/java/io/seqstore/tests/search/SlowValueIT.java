package io.seqstore.tests.search;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.rest.RestChecker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Single values and expressions that take minutes, on a node with two indexing threads. */
class SlowValueIT {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(6);
    private static final String SLOW_PATTERN = "(a*)".repeat(190) + "b|a";

    private static TestCluster cluster;
    private static RestChecker rest;
    private static JsonClient timedClient;

    @BeforeAll
    static void startNode() throws Exception {
        cluster =
                TestCluster.builder(1).withSetting("search.max_duration", "2s").start();
        rest = new RestChecker(cluster.getClient());
        timedClient = cluster.getClient().withTimeout(RESPONSE_TIMEOUT);
        rest.sendRequest("POST /one/_doc?refresh=true {'n':1}");
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    static Stream<Arguments> listSlowQueries() {
        String lowercase = "ROW length = LENGTH(TO_LOWER(REPEAT(\"%s\", 1000000)))";
        String uppercase = lowercase.replace("TO_LOWER", "TO_UPPER");
        return Stream.of(
                Arguments.argumentSet("shared conditions", formatConditions(25), formatConditions(3)),
                Arguments.argumentSet("final sigma", lowercase.formatted("Σ"), lowercase.formatted("Δ")),
                Arguments.argumentSet("expanding letter", uppercase.formatted("ŉ"), uppercase.formatted("δ")));
    }

    @ParameterizedTest
    @MethodSource("listSlowQueries")
    void endsAnEsqlQueryAtItsTimeLimit(String query, String control) {
        Polling.retryUntilSuccess(
                "the control query ends in time",
                () -> rest.client().post("/_query", Map.of("query", control)).requireSuccess());

        assertThat(timedClient.post("/_query", Map.of("query", query)).status()).isIn(200, 504);
    }

    @Test
    void endsTheAnalysisOfAQueryAtItsTimeLimit() {
        createSlowIndex(rest, "queried");
        rest.sendRequest("POST /queried/_doc?refresh=true {'message':'xy'}");
        Map<String, Object> query = Map.of("query", Map.of("match", Map.of("message", "a".repeat(500_000))));

        assertThat(timedClient.post("/queried/_search", query).status()).isEqualTo(504);
    }

    /** No request is repeated. The node has the default time limit of searches. */
    @Test
    void searchesAnIndexBesideSlowAnalyzers() throws Exception {
        try (TestCluster ownCluster = TestCluster.start(1)) {
            RestChecker ownRest = new RestChecker(ownCluster.getClient());
            JsonClient client = ownCluster.getClient().withTimeout(RESPONSE_TIMEOUT);
            ownRest.sendRequest("POST /other/_doc?refresh=true {'message':'disk full'}");
            ownRest.checkResponse("GET /other/_count?q=message:disk", 200, "{'count':1}");
            for (String index : List.of("slow-1", "slow-2")) {
                createSlowIndex(ownRest, index);
                ownRest.sendRequest("POST /" + index + "/_doc {'message':'" + "a".repeat(1_000_000) + "'}");
            }
            var _ = CompletableFuture.runAsync(
                    () -> ownRest.exchangeRequest("GET /slow-*/_count?q=message:a"), Thread::startVirtualThread);

            // The analysis starts at an unknown time within this loop.
            for (int lineCount = 2; lineCount <= 301; lineCount++) {
                client.post("/other/_doc?refresh=true", Map.of("message", "disk full"))
                        .requireSuccess();
                new RestChecker(client)
                        .checkResponse("GET /other/_count?q=message:disk", 200, "{'count':" + lineCount + "}");
                Polling.sleepMillis(100);
            }
        }
    }

    /** The other index needs the only buffer, or the lock for large documents, again and again. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 3000000"})
    void indexesASlowDocumentBesideContinuousIngest(int processorCount, int paddingLength) throws Exception {
        try (TestCluster ownCluster = TestCluster.builder(1)
                .withSetting("node.processors", Integer.toString(processorCount))
                .start()) {
            RestChecker ownRest = new RestChecker(ownCluster.getClient());
            String padding = ".".repeat(paddingLength);
            createSlowIndex(ownRest, "slow");
            ownRest.sendRequest("POST /slow/_doc {'message':'" + "a".repeat(5_000) + "','trace':'" + padding + "'}");
            var flush = CompletableFuture.supplyAsync(
                    () -> ownRest.sendRequest("POST /slow/_flush"), Thread::startVirtualThread);

            Polling.waitUntil("the slow document is committed", () -> {
                ownRest.sendRequest("POST /other/_doc {'trace':'" + padding + "'}");
                ownRest.sendRequest("POST /other/_flush");
                return flush.isDone();
            });

            assertThat(flush.join().at("/_shards/successful").asInt()).isEqualTo(1);
        }
    }

    /** A node indexes only one document of 3 MB at a time on its shared threads. */
    @Test
    void indexesOtherShardsBesideEndlessAnalysis() {
        List<Integer> lengths = List.of(3_000_000, 1_000_000, 1_000_000);
        for (int number = 0; number < lengths.size(); number++) {
            startSlowAnalysis("slow-" + number, lengths.get(number));
        }

        timedClient
                .post("/other/_doc?refresh=true", Map.of("message", "disk full"))
                .requireSuccess();
        rest.client()
                .post("/other/_doc?refresh=true", Map.of("message", "disk full", "trace", ".".repeat(3_000_000)))
                .requireSuccess();
        rest.sendRequest("POST /other/_flush");
        Polling.retryUntilSuccess(
                "both lines are found",
                () -> rest.checkResponse("GET /other/_count?q=message:disk", 200, "{'count':2}"));
        checkFiniteAnalysis("finite-1");

        // All four isolated threads are occupied, so one becomes free only if the deletion cancels the tasks.
        startSlowAnalysis("slow-3", 1_000_000);
        rest.sendRequest("DELETE /slow-0,slow-1,slow-2,slow-3");
        checkFiniteAnalysis("finite-2");
    }

    /** Four indices occupy all isolated threads. A fifth waits ahead, in case one of them has not started yet. */
    @Test
    void indexesASlowLineBesideManyEndlessAnalyses() {
        List<String> indices = List.of("endless-0", "endless-1", "endless-2", "endless-3", "endless-4");
        String count = "GET /waiting/_count?q=message:*found";
        BooleanSupplier isSearchable = () -> rest.exchangeRequest(count).isSuccessful();
        try {
            indices.forEach(index -> startSlowAnalysis(index, 1_000_000));
            createSlowIndex(rest, "waiting");
            rest.sendRequest("POST /waiting/_doc {'message':'" + "a".repeat(3_000) + " found'}");
            expectFailure(
                    "third-4",
                    () -> Polling.waitUntil("the shard is searchable", Duration.ofSeconds(15), isSearchable));
        } finally {
            rest.sendRequest("DELETE /" + String.join(",", indices));
        }
        Polling.waitUntil("the shard is searchable", isSearchable);
        rest.checkResponse(count, 200, "{'count':1}");
    }

    private static void startSlowAnalysis(String index, int valueLength) {
        createSlowIndex(rest, index);
        rest.sendRequest("POST /" + index + "/_doc {'message':'" + "a".repeat(valueLength) + "'}");
        // The search starts the analysis, and reaches its time limit.
        assertThat(rest.exchangeRequest("GET /" + index + "/_count?q=message:x").status())
                .isIn(503, 504);
    }

    /** The analysis takes seconds, so it needs an isolated thread. */
    private static void checkFiniteAnalysis(String index) {
        createSlowIndex(rest, index);
        rest.sendRequest("POST /" + index + "/_doc {'message':'" + "a".repeat(3_000) + " found'}");
        Polling.waitUntil(
                "the slow line is found",
                () -> rest.exchangeRequest("GET /" + index + "/_count?q=message:*found")
                                .getJson()
                                .path("count")
                                .asInt()
                        == 1);
    }

    private static String formatConditions(int depth) {
        return "FROM one | EVAL a = n > 0" + " | EVAL a = a AND a AND a AND a".repeat(depth)
                + " | WHERE a | STATS COUNT(*)";
    }

    private static void createSlowIndex(RestChecker checker, String index) {
        checker.sendRequest("""
                PUT /%s {'mappings':{'properties':{'message':{'type':'text','analyzer':'slow'}}},
                 'settings':{'analysis':{'analyzer':{'slow':{'type':'pattern','pattern':'%s'}}}}}""".formatted(index, SLOW_PATTERN));
    }
}
