package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SealingIT {
    /** With client ids, the limit on metadata closes a sealed batch after fewer operations than this. */
    private static final int DOCUMENT_COUNT = 40_000;

    @Test
    void replicasAdoptSealedBatchesAndAReturningCopyReceivesOnlyWhatItMissed() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            TestIndex index = new TestIndex(cluster, "logs", Map.of("number_of_shards", 1, "number_of_replicas", 2));
            String primary = cluster.findPrimaryNode("logs", 0);
            List<String> replicas = cluster.getDataNodeNames().stream()
                    .filter(name -> !name.equals(primary))
                    .toList();
            index.appendDocuments(1000);
            cluster.stopNodes(replicas.getFirst());

            index.overwriteDocuments(DOCUMENT_COUNT);
            waitUntil("the other replica adopts", () -> readCounter(cluster, replicas.getLast(), "adopted") > 0);
            assertThat(readCounter(cluster, primary, "encoded")).isPositive();
            cluster.startNodes(replicas.getFirst());
            cluster.waitForGreen();

            JsonNode recovery = index.getRecoveries(replicas.getFirst()).getFirst();
            assertThat(recovery.get("translog_ops_recovered").asInt()).isEqualTo(DOCUMENT_COUNT);
            assertThat(recovery.get("bytes_recovered").asInt()).isZero();
            cluster.getClient().post("/logs/_forcemerge").requireSuccess();
            index.assertAllCopiesComplete();
            assertThat(cluster.getClient()
                            .get("/logs/_search?q=value:4321")
                            .requireSuccess()
                            .at("/hits/hits/0/_source"))
                    .hasToString("{\"message\":\"request served\",\"value\":4321}");
        }
    }

    private static double readCounter(TestCluster cluster, String nodeName, String kind) {
        String prefix = "seqstore_sealing_" + kind + "_operations_total ";
        return cluster.getClient(nodeName)
                .get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }
}
