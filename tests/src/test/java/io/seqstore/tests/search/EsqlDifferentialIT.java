package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.tests.harness.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Random queries give the same rows through the index as on the coordinator, and the same as the equal {@code _search}.
 * {@code -Ddifferential.seed} and {@code -Ddifferential.requests} select other documents and queries.
 */
class EsqlDifferentialIT {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int QUERY_COUNT = Integer.getInteger("differential.requests", 150);
    private static final int BULK_SIZE = 500;
    private static final long FIRST_MILLIS = 1_798_761_600_000L;
    private static final String MAPPING = """
            {"properties":{"uid":{"type":"long"},"@timestamp":{"type":"date"},"nanos":{"type":"date_nanos"},"level":{"type":"keyword"},
             "tag":{"type":"keyword","ignore_above":8},"trace":{"type":"keyword"},"small":{"type":"integer"},"ratio":{"type":"double"},"ok":{"type":"boolean"},
             "address":{"type":"ip"},"message":{"type":"text"},"note":{"type":"text","fields":{"raw":{"type":"keyword","ignore_above":8}}}}}""";
    private static final List<String> WORDS =
            List.of("", "a", "ab", "b*", "error", "Error", "é😀", "a rather long value");
    private static final List<String> COLUMN_FIELDS =
            List.of("@timestamp", "nanos", "level", "tag", "small", "ratio", "ok", "address", "dynamic");

    private static final Random RANDOM = new Random(SEED);
    private static TestCluster cluster;

    /** A condition, and the queries for the documents without multiple values in which it is true and false. */
    private record Condition(String text, Object trueQuery, Object falseQuery) {}

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(3);
        for (String index : List.of("single-1", "single-2", "multi")) {
            cluster.getClient()
                    .put(
                            "/" + index,
                            "{\"settings\":{\"number_of_shards\":%d,\"number_of_replicas\":1},\"mappings\":%s}"
                                    .formatted(1 + RANDOM.nextInt(3), MAPPING))
                    .requireSuccess();
        }
        for (int round = 0; round < 9; round++) {
            String index = List.of("single-1", "single-2", "multi").get(round % 3);
            StringBuilder bulk = new StringBuilder();
            for (int uid = round * BULK_SIZE; uid < (round + 1) * BULK_SIZE; uid++) {
                bulk.append("{\"index\":{\"_id\":\"%d\"}}\n%s\n"
                        .formatted(uid, Json.MAPPER.writeValueAsString(createDocument(uid, index.equals("multi")))));
                bulk.append(uid % 97 == 0 && round < 3 ? "{\"delete\":{\"_id\":\"%d\"}}\n".formatted(uid) : "");
            }
            assertThat(cluster.getClient()
                            .post("/" + index + "/_bulk?refresh=true", bulk.toString())
                            .requireSuccess()
                            .path("errors")
                            .asBoolean(true))
                    .isFalse();
            if (round < 6) {
                cluster.getClient().post("/" + index + "/_flush").requireSuccess();
            }
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static <T> T selectOne(List<T> choices) {
        return choices.get(RANDOM.nextInt(choices.size()));
    }

    private static Object createValue(String field) {
        return switch (field) {
            case "@timestamp" ->
                Instant.ofEpochMilli(FIRST_MILLIS + 250L * RANDOM.nextInt(1000))
                        .toString()
                        .replaceFirst("(:\\d\\d)Z", "$1.000Z");
            case "nanos" ->
                Instant.ofEpochMilli(FIRST_MILLIS)
                        .plusNanos(1 + 333_333_330L * RANDOM.nextInt(30))
                        .toString();
            case "small", "dynamic" -> RANDOM.nextInt(20) - 5;
            case "ratio" -> RANDOM.nextInt(20) / 4.0 - 1;
            case "ok" -> RANDOM.nextBoolean();
            case "address" -> selectOne(List.of("10.0.0.", "10.1.0.", "2001:db8::")) + (1 + RANDOM.nextInt(3));
            default -> selectOne(WORDS);
        };
    }

    private static Map<String, Object> createDocument(int uid, boolean hasArrays) {
        Map<String, Object> document = new LinkedHashMap<>();
        document.put("uid", uid);
        document.put("trace", "%016x%016x".formatted(RANDOM.nextLong(), RANDOM.nextLong()));
        for (String field : Stream.concat(COLUMN_FIELDS.stream(), Stream.of("message", "note"))
                .toList()) {
            int shape =
                    field.equals("level") || field.equals("@timestamp") ? 2 + RANDOM.nextInt(8) : RANDOM.nextInt(10);
            if (shape > 0) {
                document.put(
                        field,
                        shape == 1
                                ? null
                                : shape > 7 && hasArrays
                                        ? List.of(createValue(field), createValue(field))
                                        : createValue(field));
            }
        }
        return document;
    }

    private static Object combineQueries(String occurrence, Object... clauses) {
        return Map.of("bool", Map.of(occurrence, List.of(clauses)));
    }

    private static String formatValue(Object value) {
        return Json.MAPPER.valueToTree(value).toString();
    }

    /** @param hasEqualQuery whether to avoid conditions on the whole value of a text, which no query has */
    private static Condition createCondition(int depth, boolean hasEqualQuery) {
        int kind = depth == 0 ? 3 : RANDOM.nextInt(5);
        if (kind >= 3) {
            return createLeaf(
                    selectOne(hasEqualQuery || RANDOM.nextInt(3) > 0 ? COLUMN_FIELDS : List.of("message", "note")));
        }
        Condition left = createCondition(depth - 1, hasEqualQuery);
        if (kind == 0) {
            return new Condition(
                    "NOT (" + left.text + ")", /* trueQuery= */ left.falseQuery, /* falseQuery= */ left.trueQuery);
        }
        Condition right = createCondition(depth - 1, hasEqualQuery);
        return new Condition(
                "(" + left.text + (kind == 1 ? " AND " : " OR ") + right.text + ")",
                combineQueries(kind == 1 ? "filter" : "should", left.trueQuery, right.trueQuery),
                combineQueries(kind == 1 ? "should" : "filter", left.falseQuery, right.falseQuery));
    }

    private static Condition createLeaf(String field) {
        Object value = createValue(field);
        Object other = createValue(field);
        Object exists = Map.of("exists", Map.of("field", field));
        Object match = Map.of("match", Map.of("message", "error long"));
        BiFunction<String, Object, Condition> comparison = (text, query) ->
                new Condition(text, query, combineQueries("filter", exists, combineQueries("must_not", query)));
        boolean isString = WORDS.contains(value);
        int kind = RANDOM.nextInt(8);
        if (kind == 0) {
            return new Condition(field + " IS NOT NULL", exists, combineQueries("must_not", exists));
        } else if (kind == 1) {
            return new Condition(
                    selectOne(List.of(
                            "MATCH(message, \"error long\")",
                            "QSTR(\"message:(error long)\")",
                            "message : \"error long\"")),
                    match,
                    combineQueries("must_not", match));
        } else if (kind == 2) {
            return comparison.apply(
                    field + " IN (" + formatValue(value) + ", " + formatValue(other) + ")",
                    Map.of("terms", Map.of(field, List.of(value, other))));
        } else if (kind == 3 && isString) {
            String pattern = selectOne(List.of("a*", "*r", "?*o*", "b\\*", "é?"));
            return comparison.apply(
                    field + " LIKE " + formatValue(pattern), Map.of("wildcard", Map.of(field, pattern)));
        } else if (kind == 4 && isString) {
            return comparison.apply(field + " RLIKE \"[aeE].+\"", Map.of("regexp", Map.of(field, "[aeE].+")));
        } else if (kind == 3 && field.equals("address")) {
            return comparison.apply(
                    "CIDR_MATCH(address, \"10.0.0.0/16\")", Map.of("term", Map.of(field, "10.0.0.0/16")));
        } else if (kind == 5) {
            return comparison.apply(formatValue(value) + " == " + field, Map.of("term", Map.of(field, value)));
        }
        Map.Entry<String, String> operator = selectOne(
                List.of(Map.entry("<", "lt"), Map.entry("<=", "lte"), Map.entry(">", "gt"), Map.entry(">=", "gte")));
        return comparison.apply(
                field + " " + operator.getKey() + " " + formatValue(value),
                Map.of("range", Map.of(field, Map.of(operator.getValue(), value))));
    }

    private static JsonNode sendRequest(String path, Object body) {
        return cluster.getClient("node-" + (1 + RANDOM.nextInt(3)))
                .post(path, Json.MAPPER.valueToTree(body).toString())
                .requireSuccess();
    }

    private static JsonNode queryRows(String query) {
        return sendRequest("/_query", Map.of("query", query)).get("values");
    }

    @Test
    void givesTheSameRowsOnShardsAsOnTheCoordinator() {
        int rowCount = 0;
        for (int count = 0; count < QUERY_COUNT; count++) {
            String field = selectOne(COLUMN_FIELDS);
            String key = selectOne(List.of(field, field, "note", "BUCKET(@timestamp, 10s)", "BUCKET(nanos, 1s)"));
            String order = selectOne(List.of("", " DESC")) + selectOne(List.of("", " NULLS FIRST", " NULLS LAST"));
            String commands = "| WHERE " + (RANDOM.nextInt(5) == 0 ? "true" : createCondition(2, false).text)
                    + selectOne(List.of(
                            "| STATS COUNT(*)",
                            "| STATS MIN(" + field + "), MAX(small)",
                            "| SORT " + key + order + ", uid | LIMIT " + (1 + RANDOM.nextInt(40)),
                            "| MV_EXPAND " + field + " | SORT " + field + order + ", uid | LIMIT 30",
                            "| STATS n = COUNT(*) BY k = " + key + " | SORT k | LIMIT 2000",
                            "| STATS COUNT_DISTINCT(tag), COUNT_DISTINCT(trace) WHERE uid < 2000, MAX(message), MIN("
                                    + field + "), COUNT(note)",
                            "| STATS SUM(ratio), AVG(small), MEDIAN(small), VALUES(note), COUNT_DISTINCT(address), TOP(trace, 2) BY k = "
                                    + key + ", tag | SORT k, tag | LIMIT 2000"));
            String source =
                    "FROM " + selectOne(List.of("multi", "single-1", "multi, single-2")) + " METADATA _id, _index ";
            JsonNode actual = queryRows(source + commands);
            assertThat(actual)
                    .as("seed %d: %s", SEED, source + commands)
                    .isEqualTo(queryRows(source + "| LIMIT 20000 " + commands));
            rowCount += actual.size();
        }
        assertThat(rowCount).isGreaterThan(5 * QUERY_COUNT);
    }

    @Test
    void sortsAndFiltersLikeASearch() {
        int rowCount = 0;
        for (int count = 0; count < QUERY_COUNT; count++) {
            Condition condition = createCondition(2, true);
            String field = selectOne(COLUMN_FIELDS);
            String order = selectOne(List.of("asc", "desc"));
            // A computed key is sorted on the shards' rows, and a field by the index.
            String query = "FROM single-* | WHERE %s | SORT %s %s NULLS LAST, uid%s | LIMIT 50 | KEEP uid"
                    .formatted(condition.text, field, order, selectOne(List.of("", " + 1")));
            JsonNode hits = sendRequest(
                    "/single-*/_search",
                    Map.of("size", 50, "query", condition.trueQuery, "sort", List.of(Map.of(field, order), "uid")));
            assertThat(queryRows(query).valueStream().map(row -> row.get(0)).toList())
                    .as("seed %d: %s", SEED, query)
                    .isEqualTo(hits.findValues("uid"));
            rowCount += hits.at("/hits/hits").size();
        }
        assertThat(rowCount).isGreaterThan(25 * QUERY_COUNT);
    }

    @Test
    void aggregatesLikeASearch() {
        int groupCount = 0;
        for (int count = 0; count < QUERY_COUNT; count++) {
            Condition condition = createCondition(1, true);
            String field = selectOne(List.of("level", "tag", "small", "address", "@timestamp"));
            String number = selectOne(List.of("small", "ratio", "dynamic"));
            boolean isDate = field.equals("@timestamp");
            boolean hasMetrics = RANDOM.nextBoolean();
            Map<String, Object> metrics = Map.of(
                    "stats",
                    Map.of("stats", Map.of("field", number)),
                    "distinct",
                    Map.of("cardinality", Map.of("field", "tag")),
                    "p",
                    Map.of("percentiles", Map.of("field", number, "percents", List.of(90))));
            Object grouping = isDate
                    ? Map.of(
                            "date_histogram",
                            Map.of("field", field, "fixed_interval", "7s", "min_doc_count", 1),
                            "aggs",
                            metrics)
                    : Map.of(
                            "terms",
                            Map.of("field", field, "size", 100, "order", Map.of("_key", "asc")),
                            "aggs",
                            metrics);
            JsonNode buckets = sendRequest(
                            "/single-*/_search",
                            Map.of("size", 0, "query", condition.trueQuery, "aggs", Map.of("groups", grouping)))
                    .at("/aggregations/groups/buckets");
            String query = "FROM single-* | WHERE %s | STATS COUNT(*)%s BY k = %s | WHERE k IS NOT NULL | SORT k"
                    .formatted(
                            condition.text,
                            hasMetrics
                                    ? ", COUNT(#), MIN(#), MAX(#), AVG(#), COUNT_DISTINCT(tag), PERCENTILE(#, 90)"
                                            .replace("#", number)
                                    : "",
                            isDate ? "BUCKET(@timestamp, 7 seconds)" : field);
            List<String> paths = new ArrayList<>(
                    hasMetrics
                            ? List.of(
                                    "/doc_count",
                                    "/stats/count",
                                    "/stats/min",
                                    "/stats/max",
                                    "/stats/avg",
                                    "/distinct/value",
                                    "/p/values/90.0")
                            : List.of("/doc_count"));
            paths.add(isDate ? "/key_as_string" : "/key");
            assertThat(queryRows(query)
                            .valueStream()
                            .map(row -> row.valueStream()
                                    .map(EsqlDifferentialIT::normalizeCell)
                                    .toList())
                            .toList())
                    .as("seed %d: %s", SEED, query)
                    .isEqualTo(buckets.valueStream()
                            .map(bucket -> paths.stream()
                                    .map(path -> normalizeCell(bucket.at(path)))
                                    .toList())
                            .toList());
            groupCount += buckets.size();
        }
        assertThat(groupCount).isGreaterThan(5 * QUERY_COUNT);
    }

    private static Object normalizeCell(JsonNode cell) {
        return cell.isNumber() ? (Object) cell.asDouble() : cell;
    }
}
