package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The same documents and requests give equal results on one shard and on several, on every copy, before and after a merge.
 * {@code -Ddifferential.seed} and {@code -Ddifferential.requests} select other documents and requests.
 */
class ShardCountIndependenceIT {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int REQUEST_COUNT = Integer.getInteger("differential.requests", 600);
    private static final int ID_COUNT = 2000;
    private static final List<String> TARGETS = List.of(
            "coercible", "arbitrary", "sparse", "sparse,unmapped", "coercible,wider", "arbitrary,wider,unmapped");
    private static final List<Function<RandomQueries, String>> GENERATORS = List.of(
            RandomRequests::createFilterRequest,
            RandomRequests::createAggregationRequest,
            RandomRequests::createAggregationRequest,
            RandomRequests::createBucketDetailsRequest,
            RandomRequests::createSortRequest,
            RandomRequests::createPipelineRequest,
            RandomRequests::createAutoHistogramRequest,
            RandomRequests::createGroupingRequest,
            ShardCountIndependenceIT::createApproximationRequest);

    private record Request(String target, String body) {}

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(3);
        fillIndices("coercible", "{}", DocumentShape.COERCIBLE, 0);
        fillIndices("arbitrary", "{}", DocumentShape.ARBITRARY, 10_000);
        fillIndices("sparse", "{}", DocumentShape.SPARSE, 20_000);
        fillIndices("wider", RandomDocuments.WIDER_MAPPING, DocumentShape.COERCIBLE, 30_000);
        fillIndices(
                "unmapped",
                "{\"dynamic\":false,\"properties\":{\"uid\":{\"type\":\"long\"}}}",
                DocumentShape.SPARSE,
                40_000);
        cluster.waitForGreen();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static void fillIndices(String name, String mapping, DocumentShape shape, int firstUid) {
        RandomValues values = new RandomValues(SEED + firstUid);
        List<String> bulks = new RandomDocuments(values, shape, firstUid).createBulks(ID_COUNT);
        Map.of("/one-" + name, 1, "/many-" + name, 2 + values.nextInt(8)).forEach((index, shardCount) -> {
            cluster.getClient()
                    .put(
                            index,
                            "{\"settings\":{\"number_of_shards\":%d,\"number_of_replicas\":2},\"mappings\":%s}"
                                    .formatted(shardCount, mapping))
                    .requireSuccess();
            for (String bulk : bulks) {
                assertThat(cluster.getClient()
                                .post(index + "/_bulk?refresh=true", bulk)
                                .requireSuccess()
                                .path("errors")
                                .asBoolean(true))
                        .isFalse();
            }
        });
    }

    private static String createApproximationRequest(RandomQueries queries) {
        return "{\"size\":0,\"aggs\":{\"a\":{\"%s\":{\"field\":\"%s\"}}}%s}"
                .formatted(
                        queries.values().selectOne("percentiles", "cardinality"),
                        queries.values().selectOne("uid", "time", "precise", "count", "ratio"),
                        queries.values().nextOption("query", queries.createQuery(1)));
    }

    @Test
    void givesEqualResultsOnEveryCopyBeforeAndAfterAMerge() {
        RandomQueries queries = new RandomQueries(new RandomValues(SEED), true);
        Map<Request, JsonNode> expectedResults = new LinkedHashMap<>();
        while (expectedResults.size() < REQUEST_COUNT) {
            Request request = new Request(
                    TARGETS.get(queries.values().nextInt(TARGETS.size())),
                    GENERATORS.get(queries.values().nextInt(GENERATORS.size())).apply(queries));
            expectedResults.put(request, executeSearch(request, "one-", "node-1", ""));
        }
        assertThat(expectedResults.values().stream().filter(JsonNode::isObject).count())
                .as("successful requests")
                .isGreaterThan(REQUEST_COUNT * 9L / 10);
        assertSameResults(expectedResults, "before the merge");
        cluster.getClient().post("/one-*,many-*/_forcemerge?max_num_segments=1").requireSuccess();
        assertSameResults(expectedResults, "after the merge");
    }

    @Test
    void listsKeysWithoutDocumentsInEveryParentBucket() {
        Request request = new Request("sparse", """
        {"size":0,"aggs":{"a":{"terms":{"field":"ok"},"aggs":{"b":{"terms":{"field":"load","min_doc_count":0}}}}}}""");
        assertSameResults(Map.of(request, executeSearch(request, "one-", "node-1", "")), "in nested terms");
    }

    @Test
    void warnsOfValuesThatAnAggregationCannotRead() {
        String body = "{\"size\":0,\"aggs\":{\"a\":{\"terms\":{\"field\":\"count\"}}}}";
        assertThat(executeSearch(new Request("arbitrary", body), "many-", "node-1", "")
                        .at("/warnings/0")
                        .asText())
                .startsWith("field [count] also has values");
        assertThat(executeSearch(new Request("coercible", body), "many-", "node-1", "")
                        .has("warnings"))
                .isFalse();
    }

    @Test
    void continuesAfterEveryPage() {
        for (String target : TARGETS) {
            List<Integer> expected =
                    RandomRequests.readAllPages(cluster.getClient(), prefixNames("one-", target), "uid");
            assertThat(expected)
                    .hasSize(cluster.getClient()
                            .get("/" + prefixNames("one-", target) + "/_count")
                            .requireSuccess()
                            .path("count")
                            .asInt());
            assertThat(RandomRequests.readAllPages(cluster.getClient(), prefixNames("many-", target), "uid"))
                    .as(target)
                    .isEqualTo(expected);
            assertThat(RandomRequests.readAllPages(cluster.getClient(), prefixNames("many-", target), "_doc").stream()
                            .sorted()
                            .toList())
                    .as(target)
                    .isEqualTo(expected.stream().sorted().toList());
        }
    }

    /** Reads the primaries, which are on several nodes, and then the copies of each node. */
    private static void assertSameResults(Map<Request, JsonNode> expectedResults, String stage) {
        List<String> differences = expectedResults.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        4,
                        entry -> Stream.concat(
                                        Stream.of(""),
                                        cluster.getDataNodeNames().stream().map("&preference=_only_nodes:"::concat))
                                .map(preference -> JsonComparison.findDifference(
                                        entry.getKey() + preference + "\n    ",
                                        entry.getValue(),
                                        executeSearch(entry.getKey(), "many-", "node-2", preference)))
                                .filter(Objects::nonNull)
                                .findFirst()))
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingInt(String::length))
                .toList();
        assertThat(differences.size())
                .as(
                        "differences %s with seed=%d, shortest first:\n%s\n",
                        stage, SEED, differences.stream().limit(25).collect(Collectors.joining("\n")))
                .isZero();
    }

    private static String prefixNames(String prefix, String target) {
        return prefix + target.replace(",", "," + prefix);
    }

    /** Returns the parts of a response that may not depend on the shards, or the status of a refusal. */
    private static JsonNode executeSearch(Request request, String prefix, String nodeName, String parameters) {
        JsonResponse response = cluster.getClient(nodeName)
                .post(
                        "/" + prefixNames(prefix, request.target) + "/_search?typed_keys=true" + parameters,
                        request.body);
        assertThat(response.status())
                .as("%s returned %s", request, response.text())
                .isIn(200, 400);
        if (!response.isSuccessful()) {
            return IntNode.valueOf(response.status());
        }
        ObjectNode result = ((ObjectNode) response.getJson()).without(List.of("took", "_shards"));
        result.findParents("_index")
                .forEach(hit -> ((ObjectNode) hit)
                        .put("_index", hit.get("_index").asText().substring(prefix.length())));
        return result;
    }
}
