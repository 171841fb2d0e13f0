package io.seqstore.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** An index of a test cluster, with the documents that it has acknowledged. */
final class TestIndex {
    private final TestCluster cluster;
    private final String name;
    private final Map<String, Integer> expectedValues = new LinkedHashMap<>();
    private int nextValue;

    /** Creates the index and waits until every copy is in sync. */
    TestIndex(TestCluster cluster, String name, Map<String, Object> settings) {
        this.cluster = cluster;
        this.name = name;
        cluster.getClient().put("/" + name, Map.of("settings", settings)).requireSuccess();
        cluster.waitForGreen();
    }

    void appendDocuments(int documentCount) {
        writeDocuments(documentCount, index -> "{\"create\":{}}");
    }

    /** Writes the ids {@code key-0} and up, replacing earlier versions. */
    void overwriteDocuments(int documentCount) {
        writeDocuments(documentCount, index -> "{\"index\":{\"_id\":\"key-" + index + "\"}}");
    }

    /** Reads every acknowledged document from every copy, and compares the copies' histories. */
    void assertAllCopiesComplete() {
        List<String> ids = List.copyOf(expectedValues.keySet());
        for (String nodeName : cluster.getDataNodeNames()) {
            Map<String, Integer> actualValues = new HashMap<>();
            for (int start = 0; start < ids.size(); start += 1000) {
                JsonNode response = cluster.getClient(nodeName)
                        .post(
                                "/" + name + "/_mget?preference=_only_nodes:" + nodeName,
                                Map.of("ids", ids.subList(start, Math.min(ids.size(), start + 1000))))
                        .requireSuccess();
                for (JsonNode document : response.get("docs")) {
                    assertThat(document.path("found").asBoolean())
                            .as("%s on %s", document, nodeName)
                            .isTrue();
                    actualValues.put(
                            document.get("_id").asText(),
                            document.at("/_source/value").asInt());
                }
            }
            assertThat(actualValues).as("documents on %s", nodeName).isEqualTo(expectedValues);
        }
        JsonNode verification =
                cluster.getClient().post("/" + name + "/_verify").requireSuccess();
        assertThat(verification.get("consistent").asBoolean())
                .as(verification.toString())
                .isTrue();
    }

    /** Returns the {@code _cat/recovery} rows of the copies on {@code nodeName}. */
    List<JsonNode> getRecoveries(String nodeName) {
        return cluster.getClient()
                .get("/_cat/recovery/" + name
                        + "?format=json&bytes=b&h=shard,target_node,mode,translog_ops_recovered,bytes_recovered")
                .requireSuccess()
                .valueStream()
                .filter(row -> row.get("target_node").asText().equals(nodeName))
                .toList();
    }

    private void writeDocuments(int documentCount, IntFunction<String> actionLine) {
        for (int start = 0; start < documentCount; start += 500) {
            int firstValue = nextValue;
            StringBuilder body = new StringBuilder();
            for (int index = start; index < Math.min(documentCount, start + 500); index++) {
                body.append(actionLine.apply(index))
                        .append("\n{\"message\":\"request served\",\"value\":")
                        .append(nextValue++)
                        .append("}\n");
            }
            JsonNode items = cluster.getClient()
                    .post("/" + name + "/_bulk", body.toString())
                    .requireSuccess()
                    .get("items");
            assertThat(items).hasSize(nextValue - firstValue);
            for (int index = 0; index < items.size(); index++) {
                JsonNode item = items.get(index).elements().next();
                assertThat(item.get("status").asInt()).as(item::toString).isIn(200, 201);
                expectedValues.put(item.get("_id").asText(), firstValue + index);
            }
        }
    }
}
