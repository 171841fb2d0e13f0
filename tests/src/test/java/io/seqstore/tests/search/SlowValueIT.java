package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.rest.RestChecker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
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
        createSlowIndex("queried");
        rest.sendRequest("POST /queried/_doc?refresh=true {'message':'xy'}");
        Map<String, Object> query = Map.of("query", Map.of("match", Map.of("message", "a".repeat(500_000))));

        assertThat(timedClient.post("/queried/_search", query).status()).isEqualTo(504);
    }

    /** A node indexes only one document of 3 MB at a time. */
    @Test
    void searchesAnIndexBesideSlowAnalyzers() {
        List<Integer> lengths = List.of(3_000_000, 1_000_000, 1_000_000);
        for (int number = 0; number < lengths.size(); number++) {
            String index = "slow-" + number;
            createSlowIndex(index);
            rest.sendRequest("POST /" + index + "/_doc {'message':'" + "a".repeat(lengths.get(number)) + "'}");
            // The search starts the analysis, and reaches its time limit.
            assertThat(rest.exchangeRequest("GET /" + index + "/_count?q=message:x")
                            .status())
                    .isIn(503, 504);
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

        // An index that takes seconds gets the isolated thread only if the deletion cancels the others.
        rest.sendRequest("DELETE /slow-0,slow-1,slow-2");
        createSlowIndex("finite");
        rest.sendRequest("POST /finite/_doc {'message':'" + "a".repeat(3_000) + " found'}");
        Polling.waitUntil(
                "the slow line is found",
                () -> rest.exchangeRequest("GET /finite/_count?q=message:*found")
                                .getJson()
                                .path("count")
                                .asInt()
                        == 1);
    }

    private static String formatConditions(int depth) {
        return "FROM one | EVAL a = n > 0" + " | EVAL a = a AND a AND a AND a".repeat(depth)
                + " | WHERE a | STATS COUNT(*)";
    }

    private static void createSlowIndex(String index) {
        rest.sendRequest("""
                PUT /%s {'mappings':{'properties':{'message':{'type':'text','analyzer':'slow'}}},
                 'settings':{'analysis':{'analyzer':{'slow':{'type':'pattern','pattern':'%s'}}}}}""".formatted(index, SLOW_PATTERN));
    }
}
