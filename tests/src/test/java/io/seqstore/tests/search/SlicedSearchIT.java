package io.seqstore.tests.search;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlicedSearchIT {
    private static final List<String> IDS =
            IntStream.range(0, 200).mapToObj(Integer::toString).toList();

    @Test
    void slicesReturnEachDocumentOnceWhileAllAreOverwritten() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient();
            client.put("/logs", Map.of("settings", Map.of("number_of_shards", 5)))
                    .requireSuccess();
            for (int sliceCount : new int[] {2, 7}) {
                writeDocuments(client);
                String pointInTime = client.post("/logs/_pit?keep_alive=1m")
                        .requireSuccess()
                        .get("id")
                        .asText();
                List<String> scrolledIds = new ArrayList<>();
                List<String> searchedIds = new ArrayList<>();
                for (int id = 0; id < sliceCount; id++) {
                    Map<String, Integer> slice = Map.of("id", id, "max", sliceCount);
                    JsonNode page = client.post("/logs/_search?scroll=1m", Map.of("slice", slice, "size", 15))
                            .requireSuccess();
                    writeDocuments(client);
                    while (scrolledIds.addAll(page.findValuesAsText("_id"))) {
                        page = client.post(
                                        "/_search/scroll",
                                        Map.of(
                                                "scroll",
                                                "1m",
                                                "scroll_id",
                                                page.get("_scroll_id").asText()))
                                .requireSuccess();
                    }
                    searchedIds.addAll(client.post(
                                    "/_search", Map.of("slice", slice, "size", 200, "pit", Map.of("id", pointInTime)))
                            .requireSuccess()
                            .findValuesAsText("_id"));
                }
                assertThat(scrolledIds).containsExactlyInAnyOrderElementsOf(IDS);
                assertThat(searchedIds).containsExactlyInAnyOrderElementsOf(IDS);
            }
            assertThat(client.post("/logs/_search", Map.of("slice", Map.of("id", 0, "max", 2)))
                            .status())
                    .isEqualTo(400);
            for (String slice : List.of("{'id':2,'max':2}", "{'max':2}", "{'id':0,'max':2,'field':'time'}", "7")) {
                assertThat(client.post("/logs/_search?scroll=1m", ("{'slice':" + slice + "}").replace('\'', '"'))
                                .status())
                        .as(slice)
                        .isEqualTo(400);
            }
            verifyRenewalOfOtherSlices(client);
        }
    }

    /** One slice of five reads one node. It shortens the keep-alive, which shows the renewal without a long wait. */
    private static void verifyRenewalOfOtherSlices(JsonClient client) {
        client.send("DELETE", "/_search/scroll/_all", null).requireSuccess();
        client.send("DELETE", "/_pit/_all", null).requireSuccess();
        String id = client.post("/logs/_pit?keep_alive=1h")
                .requireSuccess()
                .get("id")
                .asText();
        JsonNode page = client.post(
                        "/_search",
                        Map.of("slice", Map.of("id", 0, "max", 5), "pit", Map.of("id", id, "keep_alive", "1ms")))
                .requireSuccess();
        assertThat(page.at("/hits/total/value").asInt()).isBetween(1, IDS.size() / 2);
        waitUntil(
                "the point in time has expired on every node",
                () -> client.get("/_nodes/stats/indices")
                        .requireSuccess()
                        .findValuesAsText("open_contexts")
                        .equals(List.of("0", "0", "0")));
    }

    private static void writeDocuments(JsonClient client) {
        String body = IDS.stream()
                .map(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n{}\n")
                .collect(Collectors.joining());
        assertThat(client.post("/logs/_bulk?refresh=true", body)
                        .requireSuccess()
                        .get("errors")
                        .asBoolean())
                .isFalse();
    }
}
