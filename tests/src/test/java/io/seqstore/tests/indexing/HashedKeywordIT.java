package io.seqstore.tests.indexing;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A unique id, whose keyword and tokens the search index reads from the history, is searchable in rows, sealed and compacted. */
class HashedKeywordIT {
    private static final int DOCUMENT_COUNT = 70_000;

    private final Random random = new Random(1);
    private final Map<Integer, String> tracesById = new HashMap<>();

    @Test
    void answersFromEveryFormOfTheHistory() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", "{\"settings\":{\"number_of_shards\":1}}").requireSuccess();
            cluster.waitForGreen();
            writeDocuments(client, DOCUMENT_COUNT);
            assertSearchResults(client);

            client.post("/logs/_forcemerge", "").requireSuccess();
            assertSearchResults(client);

            writeDocuments(client, DOCUMENT_COUNT / 10);
            client.post("/logs/_forcemerge", "").requireSuccess();
            assertSearchResults(client);

            String primary = cluster.findPrimaryNode("logs", 0);
            cluster.killNodes(primary);
            cluster.startNodes(primary);
            cluster.waitForGreen();
            assertSearchResults(cluster.getClient());
        }
    }

    @Test
    void answersInAPointInTimeAfterItsCopyHasMoved() throws Exception {
        try (TestCluster cluster = TestCluster.builder(2).start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0}}")
                    .requireSuccess();
            cluster.waitForGreen();
            writeDocuments(client, DOCUMENT_COUNT);
            client.post("/logs/_forcemerge", "").requireSuccess();
            client.post("/logs/_refresh").requireSuccess();
            String id = client.post("/logs/_pit?keep_alive=5m")
                    .requireSuccess()
                    .get("id")
                    .asText();

            String source = cluster.findPrimaryNode("logs", 0);
            client.put("/_cluster/drain/" + source, null).requireSuccess();
            Polling.waitUntil(
                    "the copy has left its node",
                    () -> !client.get("/_cat/shards/logs?format=json")
                            .requireSuccess()
                            .findValuesAsText("node")
                            .contains(source));

            assertAnswers(body -> searchPointInTime(client, id, body));
        }
    }

    @Test
    void answersInAPointInTimeAfterItsCopyHasFailed() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", "{\"settings\":{\"number_of_shards\":1}}").requireSuccess();
            cluster.waitForGreen();
            writeDocuments(client, DOCUMENT_COUNT);
            client.post("/logs/_forcemerge", "").requireSuccess();
            client.post("/logs/_flush").requireSuccess();
            client.post("/logs/_refresh").requireSuccess();
            String id = client.post("/logs/_pit?keep_alive=5m&preference=_only_nodes:node-1")
                    .requireSuccess()
                    .get("id")
                    .asText();
            corruptSegments(cluster, "node-1");
            assertAnswers(body -> searchPointInTime(client, id, body));
            cluster.waitForGreen();
            assertAnswers(body -> searchPointInTime(client, id, body));
        }
    }

    @Test
    void pointInTimeFailsOnceNoCopyHasItsSources() throws Exception {
        try (TestCluster cluster = TestCluster.builder(2).start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":1}}")
                    .requireSuccess();
            cluster.waitForGreen();
            writeDocuments(client, DOCUMENT_COUNT);
            client.post("/logs/_forcemerge", "").requireSuccess();
            client.post("/logs/_flush").requireSuccess();
            client.post("/logs/_refresh").requireSuccess();
            String primary = cluster.findPrimaryNode("logs", 0);
            String replica = primary.equals("node-1") ? "node-2" : "node-1";
            String id = client.post("/logs/_pit?keep_alive=5m&preference=_only_nodes:" + replica)
                    .requireSuccess()
                    .get("id")
                    .asText();
            writeDocuments(client, DOCUMENT_COUNT / 2);
            Polling.waitUntil("the primary has compacted the overwritten versions", () -> {
                client.post("/logs/_refresh").requireSuccess();
                client.post("/logs/_forcemerge").requireSuccess();
                return client.get("/logs/_operations?shard=0&from_seq_no=0&preference=_only_nodes:" + primary)
                                .status()
                        == 410;
            });
            corruptSegments(cluster, replica);

            JsonResponse response = client.post(
                    "/_search",
                    "{'pit':{'id':'%s'},'size':0,'query':{'wildcard':{'trace.id.keyword':'*ab-*'}}}"
                            .formatted(id)
                            .replace('\'', '"'));

            assertThat(response.status()).as(response.text()).isEqualTo(503);
            assertThat(response.text()).contains("no other has the sources of its view");
            cluster.waitForGreen();
            assertSearchResults(client);
        }
    }

    /**
     * Of the copies, the first has the point in time and fails, the second has compacted up to that view, and the third beyond it.
     * The failed copy itself had compacted nothing when the view was opened.
     */
    @Test
    void pointInTimeOfAFailedCopyFindsTheCopyThatHasItsSources() throws Exception {
        try (TestCluster cluster = TestCluster.builder(3).start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":2}}")
                    .requireSuccess();
            cluster.waitForGreen();
            writeDocuments(client, DOCUMENT_COUNT);
            String earlierId = openPointInTime(client, "node-1");
            writeDocuments(client, DOCUMENT_COUNT / 2);
            waitForCompaction(client, "node-2", 0);
            String id = openPointInTime(client, "node-1");
            var _ = openPointInTime(client, "node-2");
            Map<Integer, String> expectedTraces = Map.copyOf(tracesById);
            writeDocuments(client, DOCUMENT_COUNT);
            waitForCompaction(client, "node-3", DOCUMENT_COUNT);
            tracesById.putAll(expectedTraces);

            corruptSegments(cluster, "node-1");
            client.send("DELETE", "/_pit", Map.of("id", earlierId)).requireSuccess();

            assertAnswers(body -> searchPointInTime(client, id, body));
        }
    }

    @Test
    void pointInTimeOfAFailedCopySurvivesTheCompactionOfAllOthers() throws Exception {
        try (TestCluster cluster = TestCluster.builder(2).start()) {
            JsonClient client = cluster.getClient();
            client.put("/logs", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":1}}")
                    .requireSuccess();
            cluster.waitForGreen();
            writeDocuments(client, DOCUMENT_COUNT);
            String id = openPointInTime(client, "node-1");
            Map<Integer, String> expectedTraces = Map.copyOf(tracesById);
            writeDocuments(client, DOCUMENT_COUNT);
            waitForCompaction(client, "node-2", 0);
            tracesById.putAll(expectedTraces);
            assertAnswers(body -> searchPointInTime(client, id, body));

            corruptSegments(cluster, "node-1");

            int status = client.post("/_search", Map.of("pit", Map.of("id", id), "from", 9000))
                    .status();
            assertThat(status).isIn(200, 404, 503);
            expectFailure("open-48", () -> assertThat(status).isEqualTo(200));
        }
    }

    private static String openPointInTime(JsonClient client, String nodeName) {
        client.post("/logs/_flush").requireSuccess();
        client.post("/logs/_refresh").requireSuccess();
        return client.post("/logs/_pit?keep_alive=5m&preference=_only_nodes:" + nodeName)
                .requireSuccess()
                .get("id")
                .asText();
    }

    private static void waitForCompaction(JsonClient client, String nodeName, long seqNo) {
        Polling.waitUntil(nodeName + " has compacted seqNo=" + seqNo, () -> {
            client.post("/logs/_refresh").requireSuccess();
            client.post("/logs/_forcemerge").requireSuccess();
            return client.get("/logs/_operations?shard=0&from_seq_no=" + seqNo + "&preference=_only_nodes:" + nodeName)
                            .status()
                    == 410;
        });
    }

    private static void corruptSegments(TestCluster cluster, String nodeName) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.getNode(nodeName).getDataDirectory())) {
            List<Path> segments =
                    files.filter(file -> file.toString().endsWith(".seg")).toList();
            assertThat(segments).isNotEmpty();
            for (Path segment : segments) {
                Files.write(segment, new byte[(int) Files.size(segment)], StandardOpenOption.WRITE);
            }
        }
    }

    private static JsonNode searchPointInTime(JsonClient client, String id, String body) {
        return client.post("/_search", ("{'pit':{'id':'" + id + "'}," + body.substring(1)).replace('\'', '"'))
                .requireSuccess()
                .get("hits");
    }

    private void writeDocuments(JsonClient client, int count) {
        StringBuilder body = new StringBuilder();
        for (int id = 0; id < count; id++) {
            tracesById.put(id, new UUID(random.nextLong(), random.nextLong()).toString());
            body.append(
                    "{\"index\":{\"_id\":\"%d\"}}\n{\"trace\":{\"id\":\"%s\"}}\n".formatted(id, tracesById.get(id)));
        }
        assertThat(client.post("/logs/_bulk", body.toString())
                        .requireSuccess()
                        .get("errors")
                        .asBoolean())
                .isFalse();
    }

    private void assertSearchResults(JsonClient client) {
        client.post("/logs/_flush").requireSuccess();
        client.post("/logs/_refresh").requireSuccess();
        assertAnswers(body -> search(client, body));
    }

    private void assertAnswers(Function<String, JsonNode> search) {
        for (int id : new int[] {5, DOCUMENT_COUNT - 5}) {
            JsonNode hits = search.apply("{'query':{'term':{'trace.id.keyword':'" + tracesById.get(id) + "'}}}");
            assertThat(hits.findValuesAsText("_id")).containsExactly(String.valueOf(id));
            hits = search.apply("{'highlight':{'fields':{'trace.id':{}}},'query':{'match_phrase':{'trace.id':'"
                    + tracesById.get(id) + "'}}}");
            assertThat(hits.at("/hits/0/highlight/trace.id/0").asText())
                    .startsWith("<em>" + tracesById.get(id).substring(0, 8));
            assertThat(hits.findValuesAsText("_id")).containsExactly(String.valueOf(id));
        }
        assertThat(search.apply("{'size':0,'query':{'wildcard':{'trace.id.keyword':'*ab-*'}}}")
                        .at("/total/value")
                        .asLong())
                .isEqualTo(tracesById.values().stream()
                        .filter(trace -> trace.contains("ab-"))
                        .count());
        assertThat(search.apply("{'size':0,'query':{'wildcard':{'trace.id':'*7ab*'}}}")
                        .at("/total/value")
                        .asLong())
                .isEqualTo(tracesById.values().stream()
                        .filter(trace -> trace.contains("7ab"))
                        .count());
        assertThat(search.apply("{'size':1,'sort':['trace.id.keyword']}")
                        .at("/hits/0/sort/0")
                        .asText())
                .isEqualTo(Collections.min(tracesById.values()));
    }

    private static JsonNode search(JsonClient client, String body) {
        return client.post("/logs/_search", body.replace('\'', '"'))
                .requireSuccess()
                .get("hits");
    }
}
