package io.seqstore.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SealingIT {
    @Test
    void replicasAdoptTheRangesOfThePrimaryAndAnEmptyCopyReplaysThem() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            TestIndex index = new TestIndex(cluster, "logs", Map.of("number_of_shards", 1));
            index.appendDocuments(5000);
            index.overwriteDocuments(500);
            index.overwriteDocuments(100);

            cluster.getClient().post("/logs/_flush").requireSuccess();
            Polling.waitUntil("sealing is idle", () -> sumStatistic(cluster, "pending_copies") == 0);

            assertThat(sumStatistic(cluster, "encoded_ranges")).isPositive();
            assertThat(sumStatistic(cluster, "adopted_ranges")).isPositive();
            assertThat(sumStatistic(cluster, "failed_ranges")).isZero();
            index.assertAllCopiesComplete();
            JsonNode hit = cluster.getClient()
                    .get("/logs/_search?q=value:4321")
                    .requireSuccess()
                    .at("/hits/hits/0/_source");
            assertThat(hit).hasToString("{\"message\":\"request served\",\"value\":4321}");

            cluster.killNodes("node-3");
            cluster.eraseDisk("node-3");
            cluster.startNodes("node-3");
            cluster.waitForGreen();

            index.assertAllCopiesComplete();
        }
    }

    private static long sumStatistic(TestCluster cluster, String name) {
        return cluster.getClient()
                .get("/_nodes/stats/indices")
                .requireSuccess()
                .get("nodes")
                .valueStream()
                .mapToLong(node -> node.requiredAt("/indices/sealing/" + name).asLong())
                .sum();
    }
}
