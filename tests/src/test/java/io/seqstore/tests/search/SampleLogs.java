package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.time.Instant;

/** Log documents whose every field follows from their number. */
final class SampleLogs {
    private SampleLogs() {}

    /** Creates an index with the documents from {@code start} to {@code end}, exclusive, one second apart. */
    static void createIndex(TestCluster cluster, String index, String settings, int start, int end) {
        cluster.getClient().put("/" + index, "{\"settings\":" + settings + "}").requireSuccess();
        cluster.waitForGreen();
        StringBuilder bulk = new StringBuilder();
        for (int number = start; number < end; number++) {
            ObjectNode document = Json.MAPPER
                    .createObjectNode()
                    .put("number", number)
                    .put(
                            "@timestamp",
                            Instant.ofEpochSecond(1_700_000_000L + number).toString())
                    .put("level", number % 5 == 0 ? null : number % 5 == 1 ? "ERROR" : "INFO")
                    .put("message", number % 2 == 0 ? "Disk is full" : "User logged in");
            bulk.append("{\"index\":{\"_id\":\"")
                    .append(number)
                    .append("\"}}\n")
                    .append(document)
                    .append('\n');
        }
        assertThat(cluster.getClient()
                        .post("/" + index + "/_bulk?refresh=true", bulk.toString())
                        .requireSuccess()
                        .path("errors")
                        .asBoolean(true))
                .isFalse();
    }

    static long countDocuments(JsonClient client, String path) {
        return client.get(path).requireSuccess().path("count").asLong();
    }
}
