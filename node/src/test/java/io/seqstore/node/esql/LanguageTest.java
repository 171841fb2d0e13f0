package io.seqstore.node.esql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.node.search.SearchResult;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LanguageTest {
    private static final long MEMORY_LIMIT_BYTES = 64 << 20;

    private static ResultTable runQuery(String text) throws Exception {
        return runQuery(text, Duration.ofMinutes(1));
    }

    private static ResultTable runQuery(String text, Duration timeout) throws Exception {
        return runQuery(text, timeout, Release.FEATURE_LEVEL_0_5_0);
    }

    private static ResultTable runQuery(String text, Duration timeout, int featureLevel) throws Exception {
        try (SearchTask task = new SearchTask(new SearchTask.Budget(MEMORY_LIMIT_BYTES), timeout)) {
            return new EsqlQuery(new JsonFields(
                            "esql", Json.MAPPER.createObjectNode().put("query", text)))
                    .execute(new EmptyTarget(featureLevel), task);
        }
    }

    private record EmptyTarget(int featureLevel) implements EsqlQuery.Target {
        @Override
        public List<EsqlQuery.IndexFields> listLocalFields() {
            return List.of();
        }

        @Override
        public List<EsqlQuery.IndexFields> collectFields() {
            return List.of();
        }

        @Override
        public SearchResult executeSearch(ObjectNode body) {
            throw new UnsupportedOperationException("the target has no index");
        }

        @Override
        public boolean hasFeatureLevel(int level) {
            return level <= featureLevel;
        }
    }

    @Test
    void countsYearsAsRelease040BelowFeatureLevel4() throws Exception {
        ResultTable table = runQuery(
                "ROW a = DATE_TRUNC(5 years, \"2027-01-10\")", Duration.ofMinutes(1), Release.FEATURE_LEVEL_0_4_0);

        assertThat(table.rows().getFirst()).containsExactly("2025-01-01T00:00:00.000Z");
    }

    static List<String> listCases() throws IOException {
        try (InputStream input = LanguageTest.class.getResourceAsStream("cases.txt")) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void returnsTheExpectedTable(String line) throws Exception {
        String[] parts = line.split(" => | ~ ");
        if (parts[1].startsWith("! ")) {
            assertError(parts[0], 400, parts[1].substring(2));
            return;
        }
        ResultTable table = runQuery(parts[0]);
        assertThat(table.headers().stream()
                                .map(header -> header.name() + ":" + header.type() + " ")
                                .collect(Collectors.joining())
                        + Json.MAPPER.writeValueAsString(table.rows()))
                .as(parts[0])
                .isEqualTo(parts[1]);
        List<String> warnings = table.warnings().stream()
                .filter(warning -> !warning.startsWith("No limit"))
                .toList();
        if (parts.length > 2) {
            assertThat(warnings).as(parts[0]).anyMatch(warning -> warning.contains(parts[2]));
        } else {
            assertThat(warnings).as(parts[0]).isEmpty();
        }
    }

    private static void assertError(String query, int expectedStatus, String expectedReason) {
        assertThatThrownBy(() -> runQuery(query)).isInstanceOfSatisfying(StoreException.class, error -> {
            assertThat(error.getReason()).contains(expectedReason);
            assertThat(error.getStatus()).isEqualTo(expectedStatus);
        });
    }

    @Test
    void refusesQueriesPastTheLimits() {
        assertError("ROW a = " + "(".repeat(100_000), 400, "[64] levels of nesting");
        assertError("ROW a = " + "[".repeat(100_000), 400, "[64] levels of nesting");
        assertError("ROW a = 1" + "+1".repeat(100_000), 400, "[32768] tokens");
        assertError("ROW a = 1" + " ".repeat(300_000), 400, "[262144]");
        assertError("ROW a = 1" + "| LIMIT 1".repeat(300), 400, "[200] commands");
        assertError("ROW a = 1 | MV_EXPAND a | EVAL b = a" + "+1".repeat(10_000), 400, "[300] levels");
        assertError("ROW a = true | MV_EXPAND a | WHERE " + "NOT ".repeat(10_000) + "a", 400, "[300] levels");
        assertError("ROW a = 1 | MV_EXPAND a | EVAL b = 1" + ", a = a + a".repeat(2000), 400, "[300] levels");
    }

    @Test
    void boundsTheHeapOfPatterns() throws Exception {
        String row = "ROW a = REPEAT(\"a\", 1000000) ";

        assertThat(runQuery(row + "| EVAL a = REPLACE(a, \"" + "(".repeat(700) + ".*" + ")".repeat(700) + "\", \"\")")
                        .rows()
                        .getFirst())
                .containsExactly("");
        assertError(row + "| GROK a \"" + "(?=(?<g>.*))".repeat(700) + "\"", 429, "");
        assertError(row + "| GROK a \"" + "(?<g>".repeat(300) + ".*" + ")".repeat(300) + "\"", 429, "");
        ResultTable dissected = runQuery("ROW a = REPEAT(\"a \", 2000) | DISSECT a \"" + "%{+b} ".repeat(2000)
                + "\" APPEND_SEPARATOR=\"" + "x".repeat(245_000) + "\" | KEEP b");
        assertThat(dissected.rows().getFirst()).containsOnlyNulls();
        assertThat(dissected.warnings()).anyMatch(warning -> warning.contains("[1048576] characters"));
    }

    @Test
    void evaluatesQueriesAtTheLimits() throws Exception {
        String expansions = "| MV_EXPAND a | WHERE a > 0 ".repeat(95);
        assertThat(runQuery("ROW a = 1 " + expansions + "| EVAL b = " + "ABS(".repeat(63) + "a" + "+1".repeat(200)
                                + ")".repeat(63))
                        .rows()
                        .getFirst())
                .containsExactly(1L, 201L);
        assertThat(runQuery("ROW a = 1 | MV_EXPAND a | EVAL a = a * 1" + ", a = a + a - a".repeat(90))
                        .rows()
                        .getFirst())
                .containsExactly(1L);
    }

    @Test
    void chargesGrowingValuesAndGroupsToTheBudget() {
        assertError("ROW a = [1, 2]" + "| EVAL a = MV_APPEND(a, a)".repeat(40), 429, "search.memory_limit");
        String numbers = IntStream.range(0, 2000).boxed().toList().toString();
        assertError("ROW a = " + numbers + " | STATS COUNT(*) BY a, b = a, c = a", 429, "search.memory_limit");
    }

    @Test
    void endsAnUnboundedExpansionAtTheLimitOrTimeout() throws Exception {
        String expansion =
                "ROW v = SPLIT(REPEAT(\",\", 100), \",\")" + "| EVAL a = v | MV_EXPAND a".repeat(8) + "| DROP v";
        assertThat(runQuery(expansion).rows()).hasSize(1000);
        assertThatThrownBy(() -> runQuery(expansion + "| STATS COUNT(*)", Duration.ofMillis(200)))
                .hasMessageContaining("exceeded its timeout");
    }
}
