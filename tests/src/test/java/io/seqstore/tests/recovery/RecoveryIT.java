package io.seqstore.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How copies return after their process was killed. */
class RecoveryIT {
    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        // A primary handback would replace the recovery that a test inspects.
        cluster = TestCluster.builder(3)
                .withSetting("cluster.rebalance.delay", "-1")
                .start();
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void replaysOnlyMissedOperationsInsideTheRetentionWindow() throws Exception {
        TestIndex index = new TestIndex(cluster, "logs", Map.of("number_of_shards", 3));
        index.appendDocuments(5000);
        index.overwriteDocuments(1000);

        cluster.killNodes("node-3");
        index.appendDocuments(3000);
        index.overwriteDocuments(1000);
        index.overwriteDocuments(1000);
        cluster.getClient().post("/logs/_flush").requireSuccess();
        cluster.getClient().post("/logs/_forcemerge").requireSuccess();
        cluster.startNodes("node-3");
        cluster.waitForGreen();

        List<JsonNode> recoveries = index.getRecoveries("node-3");
        assertThat(recoveries)
                .extracting(row -> row.get("mode").asText())
                .containsExactly("operations", "operations", "operations");
        assertThat(sumColumn(recoveries, "translog_ops_recovered")).isEqualTo(5000);
        assertThat(sumColumn(recoveries, "bytes_recovered")).isZero();
        index.assertAllCopiesComplete();
    }

    @Test
    void copiesFilesAfterHistoryIsGone() throws Exception {
        TestIndex index =
                new TestIndex(cluster, "logs", Map.of("number_of_shards", 1, "history.retention_period", "1s"));
        index.overwriteDocuments(1000);

        cluster.killNodes("node-3");
        index.overwriteDocuments(1000);
        long missedSeqNo = cluster.getClient()
                .get("/logs/_doc/key-0")
                .requireSuccess()
                .get("_seq_no")
                .asLong();
        index.overwriteDocuments(1000);
        Polling.waitUntil("compaction drops an operation that node-3 missed", () -> {
            cluster.getClient().post("/logs/_forcemerge").requireSuccess();
            return Stream.of("node-1", "node-2")
                    .allMatch(nodeName -> cluster.getClient()
                                    .get("/logs/_operations?shard=0&from_seq_no=" + missedSeqNo
                                            + "&preference=_only_nodes:" + nodeName)
                                    .status()
                            == 410);
        });
        index.appendDocuments(1000);
        cluster.startNodes("node-3");
        cluster.waitForGreen();

        List<JsonNode> recoveries = index.getRecoveries("node-3");
        assertThat(recoveries).extracting(row -> row.get("mode").asText()).containsExactly("files");
        assertThat(sumColumn(recoveries, "bytes_recovered")).isPositive();
        index.overwriteDocuments(500);
        index.assertAllCopiesComplete();
    }

    @Test
    void keepsEveryAcknowledgedWriteWhenAllNodesAreKilled() throws Exception {
        TestIndex index = new TestIndex(cluster, "logs", Map.of("number_of_shards", 3));
        for (int round = 0; round < 2; round++) {
            index.appendDocuments(3000);
            index.overwriteDocuments(1000);

            cluster.killNodes("node-1", "node-2", "node-3");
            cluster.startAllNodes();
            cluster.waitForGreen();

            index.assertAllCopiesComplete();
            for (String nodeName : cluster.getDataNodeNames()) {
                assertThat(sumColumn(index.getRecoveries(nodeName), "bytes_recovered"))
                        .isZero();
            }
        }
    }

    private static long sumColumn(List<JsonNode> rows, String column) {
        return rows.stream()
                .mapToLong(row -> Long.parseLong(row.get(column).asText()))
                .sum();
    }
}
