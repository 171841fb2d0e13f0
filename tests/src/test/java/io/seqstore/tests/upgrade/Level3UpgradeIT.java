package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The real build of 0.4.0 and this one exchange sealed batches, search segments, tail cursors and async searches. */
@Tag("external")
class Level3UpgradeIT {
    private static final List<String> NODES = List.of("node-1", "node-2", "node-3");

    /** Enough for a segment of this build that keeps rare tokens and unique keywords as hashes. */
    private static final int BULK_SIZE = 20_000;

    private TestCluster cluster;
    private int documentCount;
    private int tailedCount;
    private String tailCursor;

    @Test
    void everyNodeAnswersAtEachStepOfAnUpgradeAndARollback() throws Exception {
        String oldBuild = ReleaseBuild.getClassPath("0.4.0");
        try (TestCluster started = TestCluster.builder(NODES.size())
                .withHeap("1g")
                .withClassPath(oldBuild)
                .start()) {
            cluster = started;
            cluster.getClient().put("/logs", """
                    {"settings": {"number_of_shards": 1, "number_of_replicas": 2}, "mappings": {"properties":
                     {"trace": {"type": "keyword"}, "level": {"type": "keyword"}, "message": {"type": "text"}}}}""").requireSuccess();
            cluster.waitForGreen();
            tailCursor = cluster.getClient()
                    .post("/logs/_tail", "{}")
                    .requireSuccess()
                    .required("cursor")
                    .asText();
            writeAndVerify();

            for (String build : List.of(ReleaseBuild.CURRENT_CLASS_PATH, oldBuild, ReleaseBuild.CURRENT_CLASS_PATH)) {
                for (String nodeName : NODES) {
                    cluster.stopNodes(nodeName);
                    cluster.setClassPath(nodeName, build);
                    cluster.startNodes(nodeName);
                    cluster.waitForGreen();
                    writeAndVerify();
                }
            }
            cluster.getClient()
                    .put("/_cluster/feature_level/" + Release.FEATURE_LEVEL_0_5_0, null)
                    .requireSuccess();
            writeAndVerify();

            for (String nodeName : NODES) {
                assertThat(cluster.readLog(nodeName))
                        .doesNotContain("is corrupt", "failed and will be", "formatVersion=", "CorruptDataException");
            }
        }
    }

    private void writeAndVerify() {
        String bulk = IntStream.range(documentCount, documentCount + BULK_SIZE)
                .mapToObj(number -> """
                        {"create":{}}
                        {"number":%d,"trace":"%032x","level":"level-%d","message":"request req_%d was served"}
                        """.formatted(number, number, number % 1000, number))
                .collect(Collectors.joining());
        JsonClient client = cluster.getClient();
        assertThat(client.post("/logs/_bulk?refresh=true&filter_path=errors", bulk)
                        .requireSuccess()
                        .required("errors")
                        .asBoolean())
                .isFalse();
        documentCount += BULK_SIZE;
        // The replicas fetch the sealed batch and the segment of the primary, and each build merges the other's.
        client.post("/logs/_flush").requireSuccess();
        client.post("/logs/_forcemerge").requireSuccess();

        for (String coordinator : NODES) {
            for (String copyNode : NODES) {
                verifyCopy(coordinator, copyNode);
                verifyAsyncSearch(coordinator, copyNode);
            }
            readTailPage(coordinator);
        }
    }

    private void verifyCopy(String coordinator, String copyNode) {
        assertThat(countDocuments(coordinator, copyNode, "level:level-7")).isEqualTo(documentCount / 1000);
        for (int number = 7; number < documentCount; number += BULK_SIZE - 1) {
            String query = "message:req_%d+AND+trace:%032x".formatted(number, number);
            assertThat(countDocuments(coordinator, copyNode, query)).as(query).isOne();
        }
    }

    /** A copy may refuse searches while it catches up, but its first answer must be right. */
    private int countDocuments(String coordinator, String copyNode, String query) {
        return Polling.retryUntilSuccess(
                        "a count on " + copyNode,
                        () -> cluster.getClient(coordinator)
                                .get("/logs/_count?preference=_only_nodes:" + copyNode + "&q=" + query)
                                .requireSuccess())
                .required("count")
                .asInt();
    }

    private void verifyAsyncSearch(String fetchingNode, String searchingNode) {
        String id = cluster.getClient(searchingNode)
                .post("/logs/_async_search?keep_on_completion=true", Map.of("size", 0, "track_total_hits", true))
                .requireSuccess()
                .required("id")
                .asText();
        assertThat(cluster.getClient(fetchingNode)
                        .get("/_async_search/" + id + "?wait_for_completion_timeout=1m")
                        .requireSuccess()
                        .at("/response/hits/total/value")
                        .asInt())
                .isEqualTo(documentCount);
    }

    /** Each page is full, and continues that of another node. */
    private void readTailPage(String coordinator) {
        JsonNode page = cluster.getClient(coordinator)
                .post("/logs/_tail", Map.of("cursor", tailCursor, "size", 5))
                .requireSuccess();
        assertThat(page.findValues("number"))
                .map(JsonNode::asInt)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(tailedCount, tailedCount + 5).boxed().toList());
        tailedCount += 5;
        tailCursor = page.required("cursor").asText();
    }
}
