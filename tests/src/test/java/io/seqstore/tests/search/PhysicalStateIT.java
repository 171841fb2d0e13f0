package io.seqstore.tests.search;

import static io.seqstore.tests.search.StateCorpus.INDICES;
import static io.seqstore.tests.search.StateCorpus.LARGE_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.injection.NodeFaultInjector;
import io.seqstore.tests.search.StateRequests.Request;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One corpus gives the same answers in every physical state, on a node with shortcuts and on one without. {@code -Ddifferential.seed} and
 * {@code -Ddifferential.requests} select other documents and requests.
 */
class PhysicalStateIT {
    static final long SEED = Long.getLong("differential.seed", 1);
    private static final int REQUEST_COUNT = Integer.getInteger("differential.requests", 300);
    private static final String SNAPSHOT = "/_snapshot/repository/corpus";
    private static final String WAIT = "?wait_for_completion=true";

    @TempDir
    Path directory;

    private final StateCorpus corpus = new StateCorpus(SEED);
    private final List<Request> requests = createRequests(corpus);

    @Test
    void givesTheSameAnswersInEveryStateWithAndWithoutShortcuts() throws Exception {
        NodeRun plain = new NodeRun(false);
        NodeRun optimized = new NodeRun(true);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<?> run :
                    List.of(executor.submit(plain::visitStates), executor.submit(optimized::visitStates))) {
                run.get();
            }
        }

        List<JsonNode> expected = plain.answersByState.get("tail");
        List<String> differences = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Map<String, List<String>> statesByDifference = new LinkedHashMap<>();
            for (NodeRun run : List.of(plain, optimized)) {
                for (Map.Entry<String, List<JsonNode>> state : run.answersByState.entrySet()) {
                    String difference = JsonComparison.findDifference(
                            "", expected.get(index), state.getValue().get(index));
                    if (difference != null) {
                        statesByDifference
                                .computeIfAbsent(difference, _ -> new ArrayList<>())
                                .add(run.name + " " + state.getKey());
                    }
                }
            }
            if (!statesByDifference.isEmpty()) {
                differences.add(requests.get(index) + "\n    " + statesByDifference);
            }
        }
        assertThat(differences.size())
                .as(
                        "differences from the plain tail with seed=%d:\n%s\n",
                        SEED, differences.stream().limit(40).collect(Collectors.joining("\n")))
                .isZero();
        assertThat(expected.stream().filter(JsonNode::isObject).count())
                .as("successful requests")
                .isGreaterThan(REQUEST_COUNT * 3L / 4);
        assertThat(optimized.mergedBytes).as("index bytes with hashes").isLessThan(plain.mergedBytes * 3 / 4);
    }

    static List<Request> createRequests(StateCorpus corpus) {
        return Stream.concat(
                        StateRequests.REGRESSIONS.stream(),
                        Stream.generate(new StateRequests(corpus, new RandomValues(SEED))::createRequest))
                .limit(REQUEST_COUNT)
                .toList();
    }

    /** Returns the response without what may depend on the state, or the status of a refusal. */
    static JsonNode fetchAnswer(JsonClient client, Request request) {
        JsonResponse response = client.post(request.path(), request.body());
        assertThat(response.status())
                .as("%s returned %s", request, response.text())
                .isIn(200, 400);
        // An index that a time range omits has no matches, so its warnings are not reported.
        List<String> ignoredKeys = request.body().contains("@timestamp")
                ? List.of("took", "_shards", "warnings")
                : List.of("took", "_shards");
        return response.isSuccessful()
                ? ((ObjectNode) response.getJson()).without(ignoredKeys)
                : IntNode.valueOf(response.status());
    }

    static void fillIndices(JsonClient client, StateCorpus corpus, String mapping) {
        corpus.bulksByIndex.forEach((index, bulks) -> {
            client.put(
                            "/" + index,
                            "{\"settings\":{\"number_of_shards\":%d,\"number_of_replicas\":0},\"mappings\":%s}"
                                    .formatted(index.equals(INDICES.getLast()) ? 2 : 1, mapping))
                    .requireSuccess();
            bulks.forEach(bulk -> writeBulk(client, index, bulk));
        });
    }

    private static void writeBulk(JsonClient client, String index, String bulk) {
        assertThat(client.post("/" + index + "/_bulk?refresh=true", bulk)
                        .requireSuccess()
                        .path("errors")
                        .asBoolean(true))
                .isFalse();
    }

    /** Takes the corpus through all states on a node of its own. */
    private final class NodeRun {
        final boolean allowsShortcuts;
        final String name;
        final Map<String, List<JsonNode>> answersByState = new LinkedHashMap<>();
        long mergedBytes;
        private TestCluster cluster;
        private JsonClient client;

        NodeRun(boolean allowsShortcuts) {
            this.allowsShortcuts = allowsShortcuts;
            name = allowsShortcuts ? "optimized" : "plain";
        }

        Void visitStates() throws Exception {
            try (TestCluster started = TestCluster.builder(1)
                    .withHeap("1g")
                    .withJvmOption("-D" + NodeFaultInjector.DISABLE_SHORTCUTS_PROPERTY + "=" + !allowsShortcuts)
                    .withSetting("path.repo", directory.toString())
                    .withSetting("indexing.memory_limit", "1gb")
                    .withSetting("indexing.max_delay", "1h")
                    .withSetting("indices.lifecycle.poll_interval", "200ms")
                    .start()) {
                cluster = started;
                client = cluster.getClient();
                fillIndices(client, corpus, StateCorpus.MAPPING);
                recordAnswers("tail");
                sealIndices();
                recordAnswers("sealed");
                overwriteDocuments(7, source -> source);
                client.post("/corpus-*/_flush").requireSuccess();
                recordAnswers("overwritten");
                compactBetweenPages();
                client.post("/corpus-*/_forcemerge?max_num_segments=1").requireSuccess();
                mergedBytes = listSegmentFiles().stream()
                        .mapToLong(File::length)
                        .max()
                        .orElseThrow();
                recordAnswers("merged");
                rebuildIndices();
                recordAnswers("rebuilt");
                restoreIndices();
                recordAnswers("restored");
                archiveIndices();
                recordAnswers("archived");
                return null;
            }
        }

        private void recordAnswers(String state) {
            answersByState.put(
                    state,
                    requests.stream()
                            .gather(Gatherers.mapConcurrent(2, request -> fetchAnswer(client, request)))
                            .toList());
        }

        /** Overwrites one in {@code divisor} documents. */
        private void overwriteDocuments(int divisor, UnaryOperator<String> change) {
            corpus.sourcesByIndex.forEach((index, sources) -> writeBulk(
                    client,
                    index,
                    sources.entrySet().stream()
                            .filter(entry -> entry.getKey().hashCode() % divisor == 0)
                            .map(entry ->
                                    StateCorpus.formatIndexOperation(entry.getKey(), change.apply(entry.getValue())))
                            .collect(Collectors.joining())));
        }

        private void sealIndices() {
            client.post("/corpus-*/_flush").requireSuccess();
            Polling.waitUntil(
                    "the history is sealed",
                    () -> client.get("/metrics")
                            .text()
                            .lines()
                            .anyMatch(line -> line.matches("seqstore_sealing_encoded_operations_total [1-9]\\d{4}.*")));
            waitForOmission();
        }

        /** Also shows that the plain node omits nothing. */
        private void waitForOmission() {
            Polling.waitUntil(
                    name + " omits indices=" + allowsShortcuts,
                    () -> allowsShortcuts
                            == client.post(
                                            "/corpus-*/_search",
                                            "{\"query\":{\"range\":{\"@timestamp\":{\"gte\":\"2025-01-04\"}}}}")
                                    .headers()
                                    .firstValue("Server-Timing")
                                    .orElse("")
                                    .matches(".*omitted=[1-9].*"));
        }

        /** A scroll and a point in time keep their hits and scores while their documents are replaced, merged and compacted. */
        private void compactBetweenPages() {
            String scrollBody = """
                    {"size":700,"sort":"uid","query":{"bool":{"should":[{"wildcard":{"line":"blk_1*"}},{"wildcard":{"trace.id":"*ab*"}}]}}}""";
            List<JsonNode> expectedHits = readScroll(
                    client.post("/corpus-*/_search?scroll=5m", scrollBody).requireSuccess());
            JsonNode firstPage =
                    client.post("/corpus-*/_search?scroll=5m", scrollBody).requireSuccess();
            String pointInTime = client.post("/corpus-*/_pit?keep_alive=5m")
                    .requireSuccess()
                    .path("id")
                    .asText();
            Request scoredSearch = new Request("/_search", """
                    {"pit":{"id":"%s"},"size":100,"sort":["_score","uid"],"query":{"match":{"line":%s}}}""".formatted(
                            pointInTime, RandomValues.quoteText(String.join(" ", corpus.lines.subList(0, 60)))));
            JsonNode expectedScores = fetchAnswer(client, scoredSearch).required("hits");

            overwriteDocuments(5, _ -> "{}");
            Polling.waitUntil("the history is compacted", () -> {
                client.post("/corpus-*/_forcemerge?max_num_segments=1").requireSuccess();
                return client.get("/" + LARGE_INDEX + "/_operations?shard=0&size=1&from_seq_no=0")
                                .status()
                        == 410;
            });

            assertThat(expectedHits).hasSizeGreaterThan(2100);
            assertThat(readScroll(firstPage).equals(expectedHits))
                    .as("the scroll of %s is unchanged", name)
                    .isTrue();
            assertThat(JsonComparison.findDifference(
                            name,
                            expectedScores,
                            fetchAnswer(client, scoredSearch).path("hits")))
                    .isNull();
            client.send("DELETE", "/_pit", Map.of("id", pointInTime)).requireSuccess();
            client.delete("/_search/scroll/_all");
            overwriteDocuments(5, source -> source);
        }

        private List<JsonNode> readScroll(JsonNode firstPage) {
            List<JsonNode> hits = new ArrayList<>();
            for (JsonNode page = firstPage; !page.at("/hits/hits").isEmpty(); ) {
                page.at("/hits/hits").forEach(hits::add);
                page = client.post(
                                "/_search/scroll",
                                Map.of(
                                        "scroll",
                                        "5m",
                                        "scroll_id",
                                        page.path("_scroll_id").asText()))
                        .requireSuccess();
            }
            return hits;
        }

        private void rebuildIndices() throws Exception {
            cluster.stopNodes("node-1");
            assertThat(listSegmentFiles()).isNotEmpty().allMatch(File::delete);
            cluster.startAllNodes();
            cluster.waitForGreen();
            Polling.retryUntilSuccess(
                    "the indices are rebuilt",
                    () -> client.get("/corpus-*/_count?q=line:first").requireSuccess());
            client.post("/corpus-*/_flush").requireSuccess();
        }

        private void restoreIndices() {
            client.put("/_snapshot/repository", Map.of("type", "fs", "settings", Map.of("location", name)))
                    .requireSuccess();
            client.put(SNAPSHOT + WAIT, Map.of("indices", "corpus-*")).requireSuccess();
            client.delete("/" + String.join(",", INDICES)).requireSuccess();
            client.post(SNAPSHOT + "/_restore" + WAIT, Map.of("indices", "corpus-*"))
                    .requireSuccess();
            cluster.waitForGreen();
            client.post("/corpus-*/_refresh").requireSuccess();
        }

        private void archiveIndices() {
            client.put("/_ilm/policy/archive", """
                    {"policy":{"phases":{"frozen":{"actions":{"searchable_snapshot":{"snapshot_repository":"repository"}}}}}}""").requireSuccess();
            client.put("/corpus-*/_settings", Map.of("index.lifecycle.name", "archive"))
                    .requireSuccess();
            Polling.waitUntil(
                    "the indices are archived",
                    () -> client.get("/corpus-*/_settings?flat_settings=true")
                                            .requireSuccess()
                                            .findValues("index.store.snapshot.snapshot_name")
                                            .size()
                                    == INDICES.size()
                            && listSegmentFiles().isEmpty());
        }

        private List<File> listSegmentFiles() {
            return listFiles(cluster.getNode("node-1")
                            .getDataDirectory()
                            .resolve("copies")
                            .toFile())
                    .filter(file -> file.getName().endsWith(".search"))
                    .toList();
        }
    }

    /** Unlike Files.walk, this tolerates files that are deleted meanwhile. */
    private static Stream<File> listFiles(File root) {
        File[] children = root.listFiles();
        return children == null ? Stream.of(root) : Stream.of(children).flatMap(PhysicalStateIT::listFiles);
    }
}
