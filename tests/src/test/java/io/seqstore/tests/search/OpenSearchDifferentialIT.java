package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Sends the same documents and random requests to OpenSearch, with one shard, and to a seqstore cluster, with several
 * on three nodes, and compares the response of each node. {@code -Ddifferential.seed} and {@code -Ddifferential.requests} select other requests.
 */
@Tag("external")
class OpenSearchDifferentialIT {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int REQUEST_COUNT = Integer.getInteger("differential.requests", 600);
    private static final int ID_COUNT = 2000;
    /** Of several ways to match a sloppy phrase, the two systems can highlight different ones. */
    private static final String SLOP_OPTION = ",\"slop\":\\d+";

    private static final String NO_TOTAL_OPTION = ",\"track_total_hits\":false";
    private static final String PARAMETERS = "?typed_keys=true&request_cache=false";

    /** The last target has indices whose mappings differ. */
    private static final List<String> TARGETS =
            List.of("explicit", "dynamic", "coercible", "sparse", "coercible,sparse,mapped");

    private static OpenSearchServer openSearch;
    private static TestCluster cluster;

    @BeforeAll
    static void startServers() throws Exception {
        openSearch = OpenSearchServer.start();
        cluster = TestCluster.start(3);
        RandomDocuments documents = new RandomDocuments(new RandomValues(SEED));
        for (String index : List.of("explicit", "dynamic")) {
            createIndex(index, 3, index.equals("explicit") ? RandomDocuments.EXPLICIT_MAPPING : "{}");
            documents.createBulks(ID_COUNT).forEach(bulk -> sendBulk(index, bulk));
        }
        // Only a mapping makes seqstore truncate the fractions of a field whose first value is an integer.
        fillIndex(
                "coercible",
                7,
                "{\"dynamic_templates\":[{\"count\":{\"match\":\"count\",\"mapping\":{\"type\":\"long\"}}}]}",
                DocumentShape.COERCIBLE,
                0);
        fillIndex("sparse", 7, "{}", DocumentShape.SPARSE, 10_000);
        fillIndex(
                "mapped",
                4,
                "{\"properties\":{\"count\":{\"type\":\"long\"},\"client.port\":{\"type\":\"long\"},\"time\":{\"type\":\"date\"},\"title\":{\"type\":\"keyword\"}}}",
                DocumentShape.COERCIBLE,
                20_000);
    }

    private static void fillIndex(String index, int shardCount, String mapping, DocumentShape shape, int firstUid) {
        createIndex(index, shardCount, mapping);
        new RandomDocuments(new RandomValues(SEED + firstUid), shape, firstUid)
                .createBulks(ID_COUNT)
                .forEach(bulk -> sendBulk(index, bulk));
    }

    @AfterAll
    static void stopServers() throws IOException {
        try (var _ = openSearch;
                var _ = cluster) {
            // Closes whichever has started.
        }
    }

    private static void createIndex(String index, int shardCount, String mapping) {
        // The dynamic floats of seqstore have the precision of doubles.
        ObjectNode referenceMapping = (ObjectNode) assertDoesNotThrow(() -> Json.MAPPER.readTree(mapping));
        referenceMapping
                .withArrayProperty("dynamic_templates")
                .addPOJO(
                        Map.of("doubles", Map.of("match_mapping_type", "double", "mapping", Map.of("type", "double"))));
        // Without periodic refreshes, the segments of OpenSearch do not depend on the speed of the machine.
        openSearch
                .getClient()
                .put("/" + index, "{\"settings\":{\"refresh_interval\":-1},\"mappings\":" + referenceMapping + "}")
                .requireSuccess();
        cluster.getClient()
                .put(
                        "/" + index,
                        "{\"settings\":{\"number_of_shards\":" + shardCount + "},\"mappings\":" + mapping + "}")
                .requireSuccess();
    }

    private static void sendBulk(String index, String bulk) {
        for (JsonClient client : List.of(openSearch.getClient(), cluster.getClient())) {
            assertThat(client.post("/" + index + "/_bulk?refresh=true", bulk)
                            .requireSuccess()
                            .path("errors")
                            .asBoolean(true))
                    .isFalse();
        }
    }

    @Test
    void matchesSameDocuments() {
        compareRandomRequests(RandomRequests::createFilterRequest);
    }

    @Test
    void computesSameAggregations() {
        compareRandomRequests(RandomRequests::createAggregationRequest);
    }

    @Test
    void computesSameCompositeBucketsAndBucketDetails() {
        compareRandomRequests(REQUEST_COUNT / 3, RandomRequests::createBucketDetailsRequest);
    }

    @Test
    void sortsAndRendersSameHits() {
        compareRandomRequests(RandomRequests::createSortRequest);
    }

    @Test
    void choosesSameHistogramIntervals() {
        compareRandomRequests(REQUEST_COUNT / 10, RandomRequests::createAutoHistogramRequest);
    }

    @Test
    void computesSamePipelines() {
        compareRandomRequests(REQUEST_COUNT / 6, RandomRequests::createPipelineRequest);
    }

    @Test
    void groupsAndCompletesAlike() {
        compareRandomRequests(REQUEST_COUNT / 6, RandomRequests::createGroupingRequest);
    }

    @Test
    void answersEdgeCasesAlike() {
        assertNoDifferences(Stream.of(
                        "{'size':0,'aggs':{'a':{'terms':{'field':'precise','format':'date_time','shard_size':5000}}}}",
                        "{'size':0,'query':{'range':{'uid':{'lt':300}}},'aggs':{'a':{'cardinality':{'field':'precise'}}}}",
                        "{'sort':[{'time':{'missing':2000}},'uid']}",
                        "{'sort':[{'precise':{'missing':5}},'uid']}",
                        "{'sort':[{'ok':{'missing':0}},'uid']}",
                        "{'sort':'uid','query':{'range':{'ratio':{'gt':-0.0}}}}")
                .map(body -> compareResponses("explicit", body.replace('\'', '"'))));
    }

    @Test
    void bucketsTimesOfEveryNumericTypeAlike() {
        RandomValues values = new RandomValues(SEED);
        List<String> types = List.of("long", "unsigned_long", "double", "date", "date_nanos");
        createIndex(
                "times",
                3,
                types.stream()
                        .map(type -> "\"%s\":{\"type\":\"%1$s\"}".formatted(type))
                        .collect(Collectors.joining(",", "{\"properties\":{", "}}")));
        sendBulk(
                "times",
                Stream.generate(() -> values.nextInstant().toEpochMilli())
                        .limit(ID_COUNT / 4)
                        .map(millis -> types.stream()
                                .map(type -> "\"" + type + "\":" + millis)
                                .collect(Collectors.joining(",", "{\"index\":{}}\n{", "}\n")))
                        .collect(Collectors.joining()));
        assertNoDifferences(Stream.generate(() -> {
                    String type = values.selectOne(types.toArray(String[]::new));
                    // OpenSearch takes no time zone for numbers, and prints only unsigned ones without a format.
                    String source = "'field':'%s','calendar_interval':'%s'%s"
                            .formatted(
                                    type,
                                    values.selectOne("day", "week", "month"),
                                    type.startsWith("date") ? values.nextTimeZone() : "");
                    return values.isOneIn(2)
                            ? "{'composite':{'size':100,'sources':[{'time':{'date_histogram':{" + source + "}}}]}}"
                            : "{'date_histogram':{" + source + ",'min_doc_count':1"
                                    + (type.startsWith("date") ? "" : ",'format':'0'") + "}}";
                })
                .limit(REQUEST_COUNT / 10)
                .map(aggregation ->
                        compareResponses("times", ("{'size':0,'aggs':{'a':" + aggregation + "}}").replace('\'', '"'))));
    }

    @Test
    void resolvesUnusualPipelinesAlike() {
        assertNoDifferences(Stream.of("""
                        'a':{'terms':{'field':'level','size':50},'aggs':{
                         'having':{'bucket_selector':{'buckets_path':'copy','script':'params._value % 2 == 0'}},
                         'page':{'bucket_sort':{'size':2}},
                         'copy':{'bucket_script':{'buckets_path':'_count','script':'params._value'}}}}""", """
                        'a':{'terms':{'field':'level','size':50},'aggs':{'http.bytes':{'sum':{'field':'count'}}}},
                        'b':{'sum_bucket':{'buckets_path':'a>http.bytes.value'}}""", """
                        'a':{'range':{'field':'count','keyed':true,'ranges':[{'key':'a','to':7},{'key':'b','from':7}]},
                         'aggs':{'page':{'bucket_sort':{'sort':{'_key':'desc'},'size':1}}}}""", """
                        'a':{'filters':{'filters':[{'term':{'ok':true}},{'match_all':{}}]}},
                        'b':{'max_bucket':{'buckets_path':'a>_count'}}""", """
                        'a':{'histogram':{'field':'time','interval':1e12}},'b':{'max_bucket':{'buckets_path':'a>_count'}}""", """
                        'a':{'terms':{'field':'level','size':50},'aggs':{
                         'b':{'bucket_script':{'buckets_path':'_count','script':'params._value * 100 / 60 + 1.0 / 2'}}}}""")
                .map(members ->
                        compareResponses("explicit", ("{'size':0,'aggs':{" + members + "}}").replace('\'', '"'))));
    }

    @Test
    void highlightsSameTerms() {
        compareRandomRequests(queries ->
                "{\"sort\":\"uid\",\"query\":" + queries.createTextQuery().replaceAll(SLOP_OPTION, "")
                        + ",\"highlight\":{\"number_of_fragments\":0,\"fields\":{\"*\":{}}}}");
    }

    @Test
    void highlightsNoProhibitedTerms() {
        compareRandomRequests(queries -> {
            RandomValues values = queries.values();
            String text = values.joinValues(
                    3,
                    " OR ",
                    () -> values.selectOne("%s", "%s", "(NOT %s)")
                            .formatted(values.selectOne(
                                    values.nextWord(),
                                    "err*",
                                    "d?sk",
                                    "/time.*/",
                                    RandomValues.quoteText(values.nextText(2)))));
            return "{\"sort\":\"uid\",\"query\":{\"query_string\":{\"default_field\":\"title\",\"query\":"
                    + RandomValues.quoteText(text)
                    + "}},\"highlight\":{\"number_of_fragments\":0,\"fields\":{\"title\":{}}"
                    + values.nextOption("encoder", "\"html\"") + "}}";
        });
    }

    @Test
    void scrollsSamePages() {
        RandomQueries queries = new RandomQueries(new RandomValues(SEED), false);
        assertNoDifferences(Stream.generate(() -> "{\"size\":%d,\"sort\":[{\"%s\":\"%s\"},\"uid\"],\"query\":%s}"
                        .formatted(
                                100 + queries.values().nextInt(400),
                                queries.selectValueField().name(),
                                queries.values().selectOne("asc", "desc"),
                                queries.createQuery(1)))
                .limit(REQUEST_COUNT / 20)
                .map(body -> JsonComparison.findDifference(
                        body, readPages(openSearch.getClient(), body), readPages(cluster.getClient(), body))));
    }

    private static JsonNode readPages(JsonClient client, String body) {
        ArrayNode pages = JsonNodeFactory.instance.arrayNode();
        JsonNode page = client.post("/explicit/_search?scroll=1m", body).requireSuccess();
        while (!page.at("/hits/hits").isEmpty()) {
            pages.add(page.get("hits"));
            page = client.post("/_search/scroll?scroll=1m", Map.of("scroll_id", page.get("_scroll_id")))
                    .requireSuccess();
        }
        return pages;
    }

    @Test
    void returnsEachDocumentOnceWithEveryTiebreaker() {
        for (String target : TARGETS) {
            List<Integer> expected = RandomRequests.readAllPages(openSearch.getClient(), target, "uid");
            for (String tiebreaker : List.of("_doc", "_id")) {
                // Ids are unique only within an index.
                if (tiebreaker.equals("_doc") || !target.contains(",")) {
                    assertThat(RandomRequests.readAllPages(cluster.getClient(), target, tiebreaker).stream()
                                    .sorted()
                                    .toList())
                            .as("%s by %s", target, tiebreaker)
                            .isEqualTo(expected.stream().sorted().toList());
                }
            }
        }
        assertNoDifferences(Stream.of("'_id'", "{'_id':'desc'}", "'ok','_id'", "'level',{'_id':'desc'}")
                .map(keys -> compareResponses("explicit", ("{'size':200,'sort':[" + keys + "]}").replace('\'', '"'))));
    }

    /** Each field name is tried on indices that map it differently. */
    @Test
    void reportsFailuresForSameFields() {
        SoftAssertions softly = new SoftAssertions();
        for (String field : List.of("level", "level.keyword", "title", "client.ip", "count", "time", "absent")) {
            for (String type : List.of("terms", "cardinality", "value_count", "max")) {
                String body = "{\"size\":0,\"aggs\":{\"a\":{\"%s\":{\"field\":\"%s\"}}}}".formatted(type, field);
                for (String allowsPartial : List.of("true", "false")) {
                    Function<JsonClient, List<Object>> request = client -> {
                        JsonResponse response = client.post(
                                "/explicit,coercible,mapped/_search?allow_partial_search_results=" + allowsPartial,
                                body);
                        return List.of(
                                response.isSuccessful(),
                                response.getJson().at("/_shards/failed").asInt() > 0,
                                response.getJson().at("/hits/total"));
                    };
                    softly.assertThat(request.apply(cluster.getClient()))
                            .as("%s with allow_partial_search_results=%s", body, allowsPartial)
                            .isEqualTo(request.apply(openSearch.getClient()));
                }
            }
        }
        softly.assertAll();
    }

    @Test
    void findsSameDocumentsAmongManyFlattenedKeys() {
        RandomValues values = new RandomValues(SEED);
        createIndex("labeled", 2, "{\"properties\":{\"labels\":{\"type\":\"flat_object\"}}}");
        sendBulk(
                "labeled",
                IntStream.range(0, 3 * ID_COUNT)
                        .mapToObj(uid ->
                                "{\"index\":{\"_id\":\"%d\"}}\n{\"uid\":%d,\"labels\":{\"key%d\":\"v%d\"},\"field%d\":1}\n"
                                        .formatted(uid, uid, uid, uid % 2, uid / 100))
                        .collect(Collectors.joining()));
        assertNoDifferences(Stream.generate(() -> values.isOneIn(2)
                        ? "{\"labels.key%d\":\"v0\"}".formatted(values.nextInt(3 * ID_COUNT))
                        : "{\"field%d\":1}".formatted(values.nextInt(3 * ID_COUNT / 100)))
                .limit(REQUEST_COUNT / 10)
                .map(term -> compareResponses("labeled", "{\"sort\":\"uid\",\"query\":{\"term\":" + term + "}}")));
    }

    /** The buckets have many sizes, so nodes merge exact and approximate results in many combinations. */
    @Test
    void computesPercentilesOfManyValues() {
        RandomValues values = new RandomValues(SEED);
        createIndex("latencies", 9, "{}");
        sendBulk(
                "latencies",
                IntStream.range(0, 6 * ID_COUNT)
                        .mapToObj(uid ->
                                "{\"index\":{}}\n{\"uid\":%d,\"millis\":%d}\n".formatted(uid, values.nextInt(100_000)))
                        .collect(Collectors.joining()));
        for (int repetition = 0; repetition < REQUEST_COUNT / 20; repetition++) {
            String ranges = Stream.generate(() -> "{\"to\":%d}".formatted(2 * ID_COUNT + values.nextInt(2 * ID_COUNT)))
                    .limit(40)
                    .collect(Collectors.joining(","));
            assertClosePercentiles(
                    "latencies",
                    "{\"size\":0,\"aggs\":{\"a\":{\"range\":{\"field\":\"uid\",\"ranges\":[" + ranges
                            + "]},\"aggs\":{\"b\":{\"percentiles\":{\"field\":\"millis\"}}}}}}",
                    1000);
        }
    }

    private static void assertClosePercentiles(String index, String body, double tolerance) {
        JsonNode expected =
                openSearch.getClient().post("/" + index + "/_search", body).requireSuccess();
        JsonNode actual =
                cluster.getClient().post("/" + index + "/_search", body).requireSuccess();
        Function<JsonNode, double[]> listValues = response -> response.findValues("values").stream()
                .flatMap(JsonNode::valueStream)
                .mapToDouble(JsonNode::asDouble)
                .toArray();
        assertThat(listValues.apply(actual))
                .as(body)
                .isNotEmpty()
                .containsExactly(listValues.apply(expected), within(tolerance));
    }

    /** The oracle is OpenSearch's list of matching values, since its own estimate can be off by over 1%. */
    @Test
    void computesExactPercentilesOfFewValues() {
        RandomQueries queries = new RandomQueries(new RandomValues(SEED), false);
        for (int comparedCount = 0; comparedCount < REQUEST_COUNT / 20; ) {
            String query = queries.createQuery(1);
            double[] values = openSearch
                    .getClient()
                    .post("/explicit/_search?sort=uid&_source=false&size=" + ID_COUNT, "{\"query\":" + query + "}")
                    .requireSuccess()
                    .findValues("sort")
                    .stream()
                    .mapToDouble(sortValues -> sortValues.get(0).asDouble())
                    .toArray();
            if (values.length >= ID_COUNT / 4) {
                String body = "{\"size\":0,\"aggs\":{\"result\":{\"percentiles\":{\"field\":\"uid\"}}},\"query\":"
                        + query + "}";
                JsonNode actual =
                        cluster.getClient().post("/explicit/_search", body).requireSuccess();
                assertThat(actual.at("/aggregations/result/values").properties())
                        .as(body)
                        .hasSize(7)
                        .allSatisfy(percentile -> {
                            double rank = Double.parseDouble(percentile.getKey()) / 100 * (values.length - 1);
                            double lower = values[(int) rank];
                            double expected = lower + (rank % 1) * (values[(int) Math.ceil(rank)] - lower);
                            assertThat(percentile.getValue().asDouble()).isCloseTo(expected, within(1e-6));
                        });
                comparedCount++;
            }
        }
    }

    /** Scores depend on a shard's term statistics, so they are comparable only on one shard without deletes. */
    @Test
    void computesSameScoresOnOneShard() {
        RandomQueries queries = new RandomQueries(new RandomValues(SEED), false);
        RandomDocuments documents = new RandomDocuments(queries.values());
        createIndex("scored", 1, RandomDocuments.EXPLICIT_MAPPING);
        sendBulk(
                "scored",
                IntStream.range(0, ID_COUNT)
                        .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n" + documents.createDocument(id) + "\n")
                        .collect(Collectors.joining()));
        assertNoDifferences(Stream.generate(() -> "{\"sort\":[\"_score\",\"uid\"],\"query\":{\"%s\":{\"message\":%s}}}"
                        .formatted(
                                queries.values().selectOne("match", "match_phrase"),
                                RandomValues.quoteText(queries.values().nextText(2))))
                .limit(REQUEST_COUNT / 4)
                .flatMap(body -> Stream.of(
                        body, body.replaceFirst("\"sort\":[^]]*]", "\"size\":0,\"aggs\":{\"best\":{\"top_hits\":{}}}")))
                .map(body -> compareResponses("scored", body)));
    }

    private static void compareRandomRequests(Function<RandomQueries, String> generator) {
        compareRandomRequests(REQUEST_COUNT, generator);
    }

    private static void compareRandomRequests(int requestCount, Function<RandomQueries, String> generator) {
        assertNoDifferences(TARGETS.stream().flatMap(index -> {
            RandomQueries queries =
                    new RandomQueries(new RandomValues(SEED + index.hashCode()), !index.equals("explicit"));
            return Stream.generate(() -> generator.apply(queries))
                    // In OpenSearch, the keys without documents of a nested terms aggregation depend on the shards.
                    .map(body -> index.contains(",") ? body.replace(",\"min_doc_count\":0", "") : body)
                    .limit(TARGETS.indexOf(index) < 2 ? requestCount : requestCount / 3)
                    .gather(Gatherers.mapConcurrent(4, body -> compareResponses(index, body)));
        }));
    }

    private static void assertNoDifferences(Stream<String> outcomes) {
        List<String> differences = outcomes.filter(Objects::nonNull)
                .sorted(Comparator.comparingInt(String::length))
                .toList();
        assertThat(differences.size())
                .as(
                        "differences with seed=%d, shortest first:\n%s\n",
                        SEED, differences.stream().limit(25).collect(Collectors.joining("\n")))
                .isZero();
    }

    private static String compareResponses(String index, String body) {
        String path = "/" + index + "/_search" + PARAMETERS;
        // With search_after, OpenSearch omits some documents that lack the sort field, unless it counts the hits.
        boolean addsTotal = body.contains("search_after") && body.contains(NO_TOTAL_OPTION);
        JsonResponse expected = openSearch.getClient().post(path, addsTotal ? body.replace(NO_TOTAL_OPTION, "") : body);
        String difference = cluster.getDataNodeNames().stream()
                .map(name -> cluster.getClient(name).post(path, body))
                .map(actual -> expected.isSuccessful() && actual.isSuccessful()
                        ? JsonComparison.findDifference(
                                "", selectResults(expected, addsTotal), selectResults(actual, false))
                        : "expected %.200s but was %.200s".formatted(expected.text(), actual.text()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return difference == null ? null : index + " " + body + "\n    " + difference;
    }

    private static JsonNode selectResults(JsonResponse response, boolean removesTotal) {
        ObjectNode json = (ObjectNode) response.getJson();
        if (removesTotal) {
            json.withObjectProperty("hits").remove("total");
        }
        // OpenSearch adds an empty "meta" to a filter that it has rewritten.
        while (json.findParent("meta") != null) {
            json.findParent("meta").remove("meta");
        }
        return json.retain("timed_out", "hits", "aggregations");
    }
}
