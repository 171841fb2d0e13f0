package io.seqstore.tests.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Every copy reads the numbers that its search index omits, however it has encoded its history since. */
class SourceNumbersIT {
    private static final int DOCUMENT_COUNT = 24_000;
    private static final int BULK_SIZE = 1_000;
    private static final long THRESHOLD = 1L << 35;
    private static final String SEARCH = """
            "size": 1, "sort": [{"size": "desc"}],
            "aggs": {"sum": {"sum": {"field": "size"}}, "large": {"filter": {"range": {"size": {"gte": %d}}}}}""".formatted(THRESHOLD);

    private final Random random = new Random(1);

    /** They have 36 bits, so that a double holds their sum exactly. */
    private final long[] sizes = new long[DOCUMENT_COUNT];

    @Test
    void answersAfterSealingCompactionAndARestart() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", "{\"settings\":{\"number_of_shards\":1}}").requireSuccess();
            cluster.waitForGreen();
            writeDocuments(client, 1);
            client.post("/logs/_flush").requireSuccess();
            assertAnswersOfAllCopies(cluster);

            client.post("/logs/_forcemerge").requireSuccess();
            // The primary has merged when this returns, and the replicas fetch its segment.
            Polling.waitUntil(
                    "the three search indices take less than a byte per document",
                    () -> client.get("/logs/_stats")
                                    .requireSuccess()
                                    .at("/_all/total/store/search_index_size_in_bytes")
                                    .asLong()
                            < 3 * DOCUMENT_COUNT);
            String id = client.post("/logs/_pit?keep_alive=5m")
                    .requireSuccess()
                    .get("id")
                    .asText();
            long[] earlierSizes = sizes.clone();

            writeDocuments(client, 7);
            client.post("/logs/_forcemerge").requireSuccess();
            assertAnswers(
                    client.post("/_search", "{\"pit\":{\"id\":\"" + id + "\"}," + SEARCH + "}")
                            .requireSuccess(),
                    earlierSizes);
            client.send("DELETE", "/_pit", Map.of("id", id)).requireSuccess();
            client.post("/logs/_forcemerge").requireSuccess();
            assertAnswersOfAllCopies(cluster);

            String primary = cluster.findPrimaryNode("logs", 0);
            cluster.killNodes(primary);
            cluster.startNodes(primary);
            cluster.waitForGreen();
            assertAnswersOfAllCopies(cluster);
        }
    }

    /** Writes a new size to every {@code step}th document. */
    private void writeDocuments(JsonClient client, int step) {
        for (int start = 0; start < DOCUMENT_COUNT; start += BULK_SIZE * step) {
            StringBuilder body = new StringBuilder();
            for (int id = start; id < Math.min(DOCUMENT_COUNT, start + BULK_SIZE * step); id += step) {
                sizes[id] = random.nextLong(2 * THRESHOLD);
                body.append("{\"index\":{\"_id\":\"%d\"}}\n{\"size\":%d}\n".formatted(id, sizes[id]));
            }
            assertThat(client.post("/logs/_bulk", body.toString())
                            .requireSuccess()
                            .get("errors")
                            .asBoolean())
                    .isFalse();
        }
    }

    private void assertAnswersOfAllCopies(TestCluster cluster) {
        JsonClient client = cluster.getClient();
        client.post("/logs/_refresh").requireSuccess();
        for (String node : cluster.getDataNodeNames()) {
            assertAnswers(
                    client.post("/logs/_search?preference=_only_nodes:" + node, "{" + SEARCH + "}")
                            .requireSuccess(),
                    sizes);
        }
    }

    private static void assertAnswers(JsonNode response, long[] expectedSizes) {
        assertThat(response.at("/aggregations/sum/value").asDouble())
                .isEqualTo((double) Arrays.stream(expectedSizes).sum());
        assertThat(response.at("/aggregations/large/doc_count").asLong())
                .isEqualTo(Arrays.stream(expectedSizes)
                        .filter(size -> size >= THRESHOLD)
                        .count());
        assertThat(response.at("/hits/hits/0/sort/0").asLong())
                .isEqualTo(Arrays.stream(expectedSizes).max().orElseThrow());
    }
}
