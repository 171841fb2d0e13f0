package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideMappingIT {
    @Test
    void searchesAllFieldsOfAMappingWithMoreFieldsThanClauses() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            JsonClient client = cluster.getClient();
            Map<String, Object> properties = IntStream.range(0, 5000)
                    .boxed()
                    .collect(Collectors.toMap(
                            number -> "f" + number, number -> Map.of("type", number % 2 == 0 ? "keyword" : "text")));
            client.put(
                            "/wide",
                            Map.of(
                                    "settings",
                                    Map.of("number_of_replicas", 0),
                                    "mappings",
                                    Map.of("properties", properties)))
                    .requireSuccess();
            client.put("/wide/_doc/segment", Map.of("f4001", "disk full", "f4002", "web"))
                    .requireSuccess();
            client.post("/wide/_flush").requireSuccess();
            client.put("/wide/_doc/tail?refresh=true", Map.of("f3001", "disk ok", "f3002", "web"))
                    .requireSuccess();

            assertThat(findIds(client, "disk AND web")).containsExactlyInAnyOrder("segment", "tail");
            assertThat(findIds(client, "web AND NOT full")).containsExactly("tail");
            assertThat(findIds(client, "web AND \"#\"")).isEmpty();
        }
    }

    private static List<String> findIds(JsonClient client, String query) {
        return client.post("/wide/_search", Map.of("query", Map.of("query_string", Map.of("query", query))))
                .requireSuccess()
                .findValuesAsText("_id");
    }
}
