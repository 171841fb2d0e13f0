package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.node.search.PointInTime;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Paging with a tiebreaker returns each document once, with and without a point in time. */
class PointInTimeIT {
    private static final int DOCUMENT_COUNT = 6000;

    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(3)
                .withSetting("search.max_open_scroll_context", "4")
                .start();
        client = cluster.getClient();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static JsonResponse sendRequest(JsonClient target, String method, String path, String body) {
        return target.send(method, path, body.replace('\'', '"'));
    }

    /** All documents have one timestamp. */
    private static void fillIndex(String index, int shardCount, int documentCount) {
        sendRequest(client, "PUT", "/" + index, "{'settings':{'number_of_shards':" + shardCount + "}}")
                .requireSuccess();
        sendRequest(
                        client,
                        "POST",
                        "/" + index + "/_bulk?refresh=true",
                        "{'index':{}}\n{'time':'2027-01-01'}\n".repeat(documentCount))
                .requireSuccess();
    }

    private static String openPointInTime(String indices, String keepAlive) {
        return client.post("/" + indices + "/_pit?keep_alive=" + keepAlive)
                .requireSuccess()
                .required("id")
                .asText();
    }

    private static JsonResponse closePointInTime(String id) {
        return sendRequest(cluster.getClient("node-3"), "DELETE", "/_pit", "{'id':'" + id + "'}");
    }

    private static JsonResponse countHits(String id) {
        return sendRequest(client, "POST", "/_search", "{'size':0,'pit':{'id':'" + id + "'}}");
    }

    /** Requests each page from another node, and calls {@code interference} with the number of pages read. */
    private static List<String> readIds(String path, String members, IntConsumer interference) {
        List<String> ids = new ArrayList<>();
        String after = "null";
        for (int pageCount = 1; ids.size() <= 2 * DOCUMENT_COUNT; pageCount++) {
            JsonNode hits = sendRequest(
                            cluster.getClient("node-" + (1 + pageCount % 3)),
                            "POST",
                            path,
                            "{'size':251," + members + ",'search_after':" + after + "}")
                    .requireSuccess()
                    .at("/hits/hits");
            if (hits.isEmpty()) {
                break;
            }
            ids.addAll(hits.findValuesAsText("_id"));
            after = hits.get(hits.size() - 1).get("sort").toString();
            interference.accept(pageCount);
        }
        return ids;
    }

    @Test
    void findsAFieldThatGetsItsTypeThroughARaisedLimit() {
        String settings = "{'settings':{'index.mapping.total_fields.limit':%d}}";
        sendRequest(client, "PUT", "/raised", settings.formatted(1)).requireSuccess();
        sendRequest(client, "PUT", "/raised/_doc/1?refresh=true", "{'first':1,'code':7}")
                .requireSuccess();
        sendRequest(client, "PUT", "/raised/_settings", settings.formatted(10)).requireSuccess();

        String id = openPointInTime("raised", "1m");

        JsonResponse response =
                sendRequest(client, "POST", "/_search", "{'query':{'term':{'code':7}},'pit':{'id':'" + id + "'}}");
        closePointInTime(id).requireSuccess();
        assertThat(response.requireSuccess().at("/hits/hits")).hasSize(1);
    }

    @Test
    void returnsEachDocumentOnceWithEveryTiebreaker() {
        fillIndex("ties", 6, DOCUMENT_COUNT);
        for (String keys : List.of(
                "'time','_doc'",
                "'time',{'_doc':'desc'}",
                "'_doc','time'",
                "'time','_shard_doc'",
                "'time','_id'",
                "{'_id':'desc'}")) {
            assertThat(Set.copyOf(readIds("/ties/_search", "'sort':[" + keys + "]", _ -> {})))
                    .as(keys)
                    .hasSize(DOCUMENT_COUNT);
        }
        assertThat(readIds("/ties/_search", "'sort':'_id'", _ -> {}))
                .hasSize(DOCUMENT_COUNT)
                .isSorted();
    }

    @Test
    void continuesByDocumentWhileIndicesAreCreatedAndDeleted() {
        fillIndex("daily-2", 3, 1500);
        List<String> expectedIds = readIds("/daily-2/_search", "'sort':'_doc'", _ -> {});
        List<String> ids = readIds("/daily-*/_search", "'sort':['time','_doc']", pageCount -> {
            switch (pageCount) {
                case 1 -> fillIndex("daily-1", 2, 1500);
                case 3 -> fillIndex("daily-3", 5, 1500);
                case 5 -> client.delete("/daily-1").requireSuccess();
                default -> {}
            }
        });
        assertThat(ids.stream().filter(Set.copyOf(expectedIds)::contains).toList())
                .hasSize(1500)
                .containsExactlyElementsOf(expectedIds);
    }

    @Test
    void readsOneSnapshotThroughDeletesAndMerges() {
        fillIndex("frozen-1", 4, DOCUMENT_COUNT / 2);
        fillIndex("frozen-2", 3, DOCUMENT_COUNT / 2);
        String id = openPointInTime("frozen-*", "1m");
        List<String> ids =
                readIds("/_search", "'sort':'time','pit':{'id':'" + id + "','keep_alive':'1m'}", pageCount -> {
                    if (pageCount == 2) {
                        sendRequest(
                                        client,
                                        "POST",
                                        "/frozen-1/_delete_by_query?refresh=true",
                                        "{'query':{'match_all':{}}}")
                                .requireSuccess();
                        fillIndex("frozen-3", 1, 10);
                        client.post("/frozen-*/_forcemerge").requireSuccess();
                    }
                });
        assertThat(ids).hasSize(DOCUMENT_COUNT);
        assertThat(Set.copyOf(ids)).hasSize(DOCUMENT_COUNT);
        assertThat(IntStream.range(0, 16)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                8,
                                _ -> countHits(id)
                                        .requireSuccess()
                                        .at("/hits/total/value")
                                        .asInt())))
                .containsOnly(DOCUMENT_COUNT);
        assertThat(closePointInTime(id).requireSuccess().path("num_freed").asInt())
                .isEqualTo(7);
        assertThat(countHits(id).status()).isEqualTo(404);
        assertThat(closePointInTime(id).status()).isEqualTo(404);
    }

    @Test
    void limitsOpenPointsInTimeUntilTheyExpire() {
        fillIndex("limited", 1, 1);
        List<String> ids =
                Stream.generate(() -> openPointInTime("limited", "5m")).limit(4).toList();
        assertThat(client.post("/limited/_pit?keep_alive=1m").status()).isEqualTo(429);
        sendRequest(client, "POST", "/_search", "{'pit':{'id':'" + ids.getFirst() + "','keep_alive':'1ms'}}")
                .requireSuccess();
        closePointInTime(Polling.retryUntilSuccess(
                        "a point in time has expired", () -> openPointInTime("limited", "1m")))
                .requireSuccess();
        assertThat(countHits(ids.getFirst()).status()).isEqualTo(404);
        ids.forEach(PointInTimeIT::closePointInTime);
    }

    /** Privileges are checked for the indices that an id names, so its contexts must not serve others. */
    @Test
    void refusesAnIdThatNamesOtherIndicesThanItsViews() {
        fillIndex("allowed", 1, 1);
        fillIndex("private", 1, 1);
        String allowedId = openPointInTime("allowed", "1m");
        String privateId = openPointInTime("private", "1m");
        String mixedId = new PointInTime(
                        PointInTime.parseId(allowedId).shards(),
                        PointInTime.parseId(privateId).contexts())
                .encodeId();
        assertThat(countHits(mixedId).status()).isEqualTo(404);
        assertThat(closePointInTime(mixedId).status()).isEqualTo(404);
        assertThat(countHits("AAAA" + allowedId.substring(0, 3) + "!").status()).isEqualTo(400);
        assertThat(sendRequest(client, "POST", "/allowed/_search", "{'pit':{'id':'" + allowedId + "'}}")
                        .status())
                .isEqualTo(400);
        client.delete("/allowed").requireSuccess();
        assertThat(countHits(allowedId).status()).isEqualTo(404);
        closePointInTime(allowedId);
        closePointInTime(privateId).requireSuccess();
    }
}
