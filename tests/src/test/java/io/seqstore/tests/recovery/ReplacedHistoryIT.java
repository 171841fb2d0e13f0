package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplacedHistoryIT {
    @Test
    void pointInTimeKeepsItsDocumentsAfterAFileCopy() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(3).withDedicatedControllers().start()) {
            TestIndex index = new TestIndex(cluster, "logs", Map.of("history.retention_period", "0s"));
            index.overwriteDocuments(1_000);
            String primary = cluster.findPrimaryNode("logs", 0);
            String replica = cluster.getDataNodeNames().stream()
                    .filter(name -> !name.equals(primary))
                    .findFirst()
                    .orElseThrow();
            JsonClient client = cluster.getClient(primary);
            cluster.waitForGreen();
            String id = client.post("/logs/_pit?keep_alive=10m&preference=_only_nodes:" + replica)
                    .requireSuccess()
                    .required("id")
                    .asText();
            Map<String, Object> search = Map.of(
                    "pit",
                    Map.of("id", id),
                    "seq_no_primary_term",
                    true,
                    "query",
                    Map.of("ids", Map.of("values", List.of("key-7"))));
            JsonNode expectedHits =
                    client.post("/_search", search).requireSuccess().at("/hits/hits");
            assertThat(expectedHits).hasSize(1);

            cluster.pauseNode(replica);
            waitUntil("compaction drops operations that the replica lacks", () -> {
                index.overwriteDocuments(1_000);
                client.post("/logs/_forcemerge");
                return client.get("/logs/_operations?shard=0&from_seq_no=10000").status() == 410;
            });
            cluster.resumeNode(replica);
            cluster.waitForGreen();
            assertThat(index.getRecoveries(replica)
                            .getFirst()
                            .get("bytes_recovered")
                            .asLong())
                    .isPositive();

            assertThat(client.post("/_search", search).requireSuccess().at("/hits/hits"))
                    .isEqualTo(expectedHits);
        }
    }
}
