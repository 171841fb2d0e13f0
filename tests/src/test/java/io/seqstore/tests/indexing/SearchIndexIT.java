package io.seqstore.tests.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Every copy's search index gives the same answers, whether it was imported, built, or rebuilt after damage. */
class SearchIndexIT {
    private static final String LARGE_BATCHES = "large-batches";

    /** Other tests must detect damage without the scrub. */
    private static final String FREQUENT_SCRUB = "frequent-scrub";

    /** Each node has one primary, and gets one back after a restart. */
    private static final String BALANCING = "balancing";

    private final Random random = new Random(1);
    private final Map<Integer, Integer> valuesById = new HashMap<>();
    private final List<String> replicas = new ArrayList<>();
    private TestCluster cluster;
    private String primary;

    @BeforeEach
    void startCluster(TestInfo test) throws Exception {
        boolean largeBatches = test.getTags().contains(LARGE_BATCHES);
        boolean balancing = test.getTags().contains(BALANCING);
        cluster = TestCluster.builder(3)
                .withSetting("cluster.rebalance.delay", balancing ? "1s" : "-1")
                .withSetting("indexing.memory_limit", largeBatches ? "1gb" : "1mb")
                .withSetting("indexing.max_delay", largeBatches ? "1h" : "1s")
                .withSetting("storage.scrub.interval", test.getTags().contains(FREQUENT_SCRUB) ? "500ms" : "1h")
                .start();
        cluster.getClient()
                .put("/logs", Map.of("settings", Map.of("number_of_shards", balancing ? 3 : 1)))
                .requireSuccess();
        cluster.waitForGreen();
        primary = cluster.findPrimaryNode("logs", 0);
        replicas.addAll(cluster.getDataNodeNames());
        replicas.remove(primary);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void importedSegmentsSurviveTheLossOfThePrimary() throws Exception {
        Polling.waitUntil("both replicas hold a segment of the primary", () -> {
            writeDocuments(1);
            return replicasShareASegment();
        });
        writeDocuments(30);

        cluster.killNodes(primary);
        writeDocuments(10);
        replicas.forEach(this::assertSearchResult);

        cluster.startNodes(primary);
        writeDocuments(10);
        cluster.waitForGreen();
        cluster.getDataNodeNames().forEach(this::assertSearchResult);
    }

    @Test
    void rebuildsDamagedIndicesFromCompactedHistory() throws Exception {
        writeDocuments(10);
        waitForCompaction(replicas);
        cluster.killNodes(replicas.toArray(String[]::new));
        assertThat(listSegments(replicas.getFirst())).isNotEmpty().allMatch(File::delete);
        assertThat(listSegments(replicas.getLast())).isNotEmpty();
        for (File segment : listSegments(replicas.getLast())) {
            byte[] bytes = Files.readAllBytes(segment.toPath());
            Arrays.fill(bytes, 0, bytes.length / 2, (byte) 1);
            Files.write(segment.toPath(), bytes);
        }

        cluster.startNodes(replicas.toArray(String[]::new));
        cluster.waitForGreen();
        writeDocuments(3);

        cluster.getDataNodeNames().forEach(this::assertSearchResult);
        // A search verifies only the pages that it reads. This one reads every term of both fields, and so the damaged
        // half.
        String search = """
                {"size":0,"track_total_hits":true,"query":{"query_string":{"query":"message:*7* AND message.keyword:*7*"}}}""";
        for (String nodeName : cluster.getDataNodeNames()) {
            assertThat(searchNode(nodeName, search).at("/hits/total/value").asLong())
                    .isEqualTo(valuesById.keySet().stream()
                            .filter(id -> id.toString().contains("7"))
                            .count());
        }
        assertThat(replicas).allMatch(this::hasReportedDamage);
    }

    @Test
    void keepsDynamicFieldsThroughCompactionFileCopyAndALimitChange() throws Exception {
        JsonClient client = cluster.getClient();
        client.put("/logs/_settings", Map.of("index.mapping.total_fields.limit", 2))
                .requireSuccess();
        client.put("/logs/_doc/1", "{\"value\":1.5,\"obsolete\":1}").requireSuccess();
        client.put("/logs/_doc/2", "{\"value\":[2,2.5],\"late\":1}").requireSuccess();
        client.delete("/logs/_doc/1").requireSuccess();
        client.put("/logs/_settings", Map.of("index.mapping.total_fields.limit", 3))
                .requireSuccess();
        client.put("/logs/_doc/3", "{\"late\":10}").requireSuccess();
        waitForCompaction(cluster.getDataNodeNames());

        cluster.killNodes(replicas.getFirst());
        IOUtils.rm(cluster.getNode(replicas.getFirst()).getDataDirectory());
        cluster.startNodes(replicas.getFirst());
        cluster.waitForGreen();

        for (String nodeName : cluster.getDataNodeNames()) {
            JsonNode response = searchNode(nodeName, """
                    {"aggs":{"value":{"sum":{"field":"value"}},"late":{"sum":{"field":"late"}}}}""");
            assertThat(response.at("/aggregations/value/value").asDouble()).isEqualTo(4.5);
            assertThat(response.at("/aggregations/late/value").asDouble()).isEqualTo(11);
        }
    }

    @Test
    @Tag(FREQUENT_SCRUB)
    void scrubRebuildsAnIndexThatNoSearchReads() throws Exception {
        writeDocuments(1);
        cluster.getClient().post("/logs/_forcemerge").requireSuccess();
        try (RandomAccessFile segment =
                new RandomAccessFile(listSegments(primary).getFirst(), "rw")) {
            int firstByte = segment.read();
            segment.seek(0);
            segment.write(firstByte ^ 1);
        }

        Polling.waitUntil("the scrub reports the damage", () -> hasReportedDamage(primary));

        assertSearchResult(primary);
    }

    @Test
    @Tag(LARGE_BATCHES)
    void refreshSharesAnUnfinishedBatch() {
        // A replica stops waiting for a slow primary, so a busy machine can need several rounds. All fit in one batch.
        for (int round = 0; round < 8 && !replicasShareASegment(); round++) {
            writeDocuments(2);
            cluster.getClient().post("/logs/_refresh").requireSuccess();
        }

        assertThat(replicasShareASegment()).isTrue();
        replicas.forEach(this::assertSearchResult);
    }

    @Test
    @Tag(LARGE_BATCHES)
    @Tag(BALANCING)
    void aReturningPrimaryPullsTheTailOfItsPredecessor() throws Exception {
        JsonClient client = cluster.getClient(replicas.getFirst());
        cluster.killNodes(primary);
        writeDocuments(9);
        Polling.waitUntil("the new primaries have all documents in their tails", () -> {
            JsonNode response = client.get("/logs/_count").requireSuccess();
            return response.get("count").asInt() == valuesById.size();
        });

        cluster.startNodes(primary);

        // No search or delay makes a copy write a segment, and one that it built would have another name.
        Polling.waitUntil("the handoff has given all copies a segment", this::replicasShareASegment);
        assertThat(countParsedDocuments(primary)).isZero();
        assertThat(replicas.stream().mapToDouble(this::countParsedDocuments).sum())
                .isGreaterThanOrEqualTo(valuesById.size());
        cluster.getDataNodeNames().forEach(this::assertSearchResult);
    }

    @Test
    @Tag(LARGE_BATCHES)
    void aNewCopyReceivesTheFinishedSegments() throws Exception {
        writeDocuments(10);
        waitForCompaction(List.of(primary));
        List<String> expectedNames = listSegmentNames(primary);
        cluster.killNodes(replicas.getFirst());
        IOUtils.rm(cluster.getNode(replicas.getFirst()).getDataDirectory());
        writeDocuments(2);
        cluster.startNodes(replicas.getFirst());
        cluster.waitForGreen();

        // No search or delay makes the copy index, and a segment that it built would have another name.
        Polling.waitUntil(
                "the new copy has the segments",
                () -> listSegmentNames(replicas.getFirst()).containsAll(expectedNames));
        assertThat(expectedNames).isNotEmpty();
        assertSearchResult(replicas.getFirst());
    }

    @Test
    @Tag(LARGE_BATCHES)
    void searchesOfRecentWritesCreateNoFile() {
        for (int round = 0; round < 5; round++) {
            writeDocuments(1);
            cluster.getClient().put("/logs/_doc/marker?refresh=true", "{}").requireSuccess();
            for (String nodeName : cluster.getDataNodeNames()) {
                JsonNode response = cluster.getClient()
                        .get("/logs/_count?preference=_only_nodes:" + nodeName)
                        .requireSuccess();
                assertThat(response.get("count").asInt()).isEqualTo(valuesById.size() + 1);
            }
        }
        assertThat(cluster.getDataNodeNames())
                .allMatch(nodeName -> listSegments(nodeName).isEmpty());
    }

    @Test
    void scrollResolvesIdsAsOfItsView() {
        JsonClient client = cluster.getClient();
        Stream.of("a", "b", "c")
                .forEach(id ->
                        client.put("/logs/_doc/" + id + "?refresh=true", "{}").requireSuccess());
        String search = """
    {"size":1,"sort":"_doc","query":{"bool":{"must_not":{"ids":{"values":["b"]}}}}}""";
        String scrollId = client.post("/logs/_search?scroll=1m", search)
                .requireSuccess()
                .get("_scroll_id")
                .asText();

        client.delete("/logs/_doc/b").requireSuccess();
        client.put("/logs/_doc/b?refresh=true", "{}").requireSuccess();

        JsonNode page = client.post("/_search/scroll", Map.of("scroll", "1m", "scroll_id", scrollId))
                .requireSuccess();
        assertThat(page.findValuesAsText("_id")).containsExactly("c");
    }

    private void waitForCompaction(List<String> nodeNames) {
        Polling.waitUntil(nodeNames + " have compacted their history", () -> {
            cluster.getClient().post("/logs/_forcemerge").requireSuccess();
            return nodeNames.stream()
                    .allMatch(nodeName -> cluster.getClient()
                                    .get("/logs/_operations?shard=0&from_seq_no=0&preference=_only_nodes:" + nodeName)
                                    .status()
                            == 410);
        });
    }

    private JsonNode searchNode(String nodeName, String search) {
        return Polling.retryUntilSuccess("search on " + nodeName, () -> {
            cluster.getClient().post("/logs/_refresh").requireSuccess();
            return cluster.getClient()
                    .post("/logs/_search?allow_partial_search_results=false&preference=_only_nodes:" + nodeName, search)
                    .requireSuccess();
        });
    }

    private double countParsedDocuments(String nodeName) {
        return cluster.getClient(nodeName)
                .get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith("seqstore_indexing_parsed_documents_total"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    private boolean hasReportedDamage(String nodeName) {
        try {
            return cluster.readLog(nodeName).contains("failed and will be rebuilt");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A segment's name is random, so a common name proves an import. */
    private boolean replicasShareASegment() {
        return replicas.stream()
                .allMatch(replica -> listSegmentNames(replica).stream().anyMatch(listSegmentNames(primary)::contains));
    }

    private List<String> listSegmentNames(String nodeName) {
        return listSegments(nodeName).stream().map(File::getName).toList();
    }

    private List<File> listSegments(String nodeName) {
        return listFiles(cluster.getNode(nodeName).getDataDirectory().toFile())
                .filter(file -> file.getName().endsWith(".search"))
                .toList();
    }

    /** Unlike Files.walk, this tolerates files that are deleted meanwhile. */
    private static Stream<File> listFiles(File root) {
        File[] children = root.listFiles();
        return children == null ? Stream.of(root) : Stream.of(children).flatMap(SearchIndexIT::listFiles);
    }

    private void writeDocuments(int bulkCount) {
        for (int bulk = 0; bulk < bulkCount; bulk++) {
            StringBuilder body = new StringBuilder();
            for (int id : random.ints(1000, 0, 8000).toArray()) {
                if (random.nextInt(10) == 0 && valuesById.remove(id) != null) {
                    body.append("{\"delete\":{\"_id\":\"%d\"}}\n".formatted(id));
                } else {
                    valuesById.put(id, random.nextInt(1_000_000));
                    body.append("{\"index\":{\"_id\":\"%d\"}}\n{\"message\":\"request %d done\",\"value\":%d}\n"
                            .formatted(id, id, valuesById.get(id)));
                }
            }
            assertThat(cluster.getClient()
                            .post("/logs/_bulk", body.toString())
                            .requireSuccess()
                            .get("errors")
                            .asBoolean())
                    .isFalse();
        }
    }

    /** A copy may refuse searches while it is rebuilding, but its first answer must be right. */
    private void assertSearchResult(String nodeName) {
        String search = """
                {"size":0,"track_total_hits":true,"query":{"match":{"message":"done"}},"aggs":{"total":{"sum":{"field":"value"}}}}""";
        JsonNode response = searchNode(nodeName, search);
        assertThat(response.at("/hits/total/value").asInt()).isEqualTo(valuesById.size());
        assertThat(response.at("/aggregations/total/value").asLong())
                .isEqualTo(valuesById.values().stream()
                        .mapToLong(Integer::longValue)
                        .sum());
    }
}
