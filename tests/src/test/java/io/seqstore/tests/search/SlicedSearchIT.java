package io.seqstore.tests.search;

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
        }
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
