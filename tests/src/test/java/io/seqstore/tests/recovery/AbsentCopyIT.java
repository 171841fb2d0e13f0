package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AbsentCopyIT {
    @Test
    void bothReplicasReplayAfterAnExtraCopyWasBuilt() throws Exception {
        try (TestCluster cluster = TestCluster.builder(4)
                .withDedicatedControllers()
                .withSetting("cluster.rebalance.delay", "-1")
                .start()) {
            TestIndex index = new TestIndex(cluster, "logs", Map.of());
            index.overwriteDocuments(1_000);
            index.overwriteDocuments(1_000);
            waitUntil("history is compacted", () -> {
                cluster.getClient().post("/logs/_forcemerge").requireSuccess();
                return cluster.getClient()
                                .get("/logs/_operations?shard=0&from_seq_no=0")
                                .status()
                        == 410;
            });
            List<String> originalNodes = listStartedNodes(cluster);
            String primary = cluster.findPrimaryNode("logs", 0);
            String[] replicas =
                    originalNodes.stream().filter(name -> !name.equals(primary)).toArray(String[]::new);

            cluster.killNodes(replicas);
            waitUntil("the spare node has a copy", () -> !originalNodes.containsAll(listStartedNodes(cluster)));
            index.overwriteDocuments(1_000);
            cluster.startNodes(replicas[0]);
            waitUntil(
                    "three copies are in sync", () -> listStartedNodes(cluster).size() == 3);
            index.overwriteDocuments(1_000);
            cluster.getClient().post("/logs/_forcemerge").requireSuccess();
            cluster.startNodes(replicas[1]);

            waitUntil(
                    "the extra copy is dropped", () -> listStartedNodes(cluster).equals(originalNodes));
            for (String replica : replicas) {
                assertThat(index.getRecoveries(replica)).singleElement().satisfies(recovery -> {
                    assertThat(recovery.get("mode").asText()).isEqualTo("operations");
                    assertThat(recovery.get("bytes_recovered").asLong()).isZero();
                });
            }
        }
    }

    private static List<String> listStartedNodes(TestCluster cluster) {
        return cluster.getClient()
                .get("/_cat/shards/logs?format=json&h=node,state")
                .requireSuccess()
                .valueStream()
                .filter(row -> row.get("state").asText().equals("STARTED"))
                .map(row -> row.get("node").asText())
                .sorted()
                .toList();
    }
}
