package io.seqstore.tests.recovery;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.cli.CommandResult.runSeqstore;
import static io.seqstore.tests.recovery.DataFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Files that no longer belong to a copy stay in {@code path.data/detached}, from where an operator can export them. */
class DetachedCopyIT {
    private static final String DESCRIPTORS = "detached/.*/detached";

    @Test
    void exportsTheWritesThatAForcedPromotionDiscarded() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(2).withDedicatedControllers().start()) {
            TestIndex index = new TestIndex(cluster, "logs", Map.of("number_of_replicas", 1));
            JsonClient client = cluster.getClient("node-1");
            index.appendDocuments(100);
            cluster.stopNodes("node-1");
            index.appendDocuments(50);
            cluster.killNodes("node-2");
            cluster.startNodes("node-1");
            waitUntil("the node has joined", () -> client.get("/_health/ready").status() == 200);
            promoteStaleCopy(client, "node-1");
            cluster.startAllNodes();
            cluster.waitForGreen();
            assertThat(countDocuments(client)).isEqualTo(100);

            importDetachedCopy(cluster, "node-2", "logs");

            assertThat(countDocuments(client)).isEqualTo(150);
        }
    }

    @Test
    void repairsACorruptLastCopyWithAStaleOne() throws Exception {
        try (TestCluster cluster =
                TestCluster.builder(2).withDedicatedControllers().start()) {
            TestIndex index = new TestIndex(cluster, "logs", Map.of("number_of_replicas", 1));
            JsonClient client = cluster.getClient("node-1");
            index.overwriteDocuments(2_000);
            client.post("/logs/_flush").requireSuccess();
            cluster.stopNodes("node-1");
            index.overwriteDocuments(10);
            index.appendDocuments(50);
            cluster.stopNodes("node-2");
            Path segment = listFiles(cluster, "node-2", "copies/.*\\.seg").getFirst();
            byte[] bytes = Files.readAllBytes(segment);
            bytes[bytes.length / 2] ^= 1;
            Files.write(segment, bytes);

            cluster.startNodes("node-1");
            waitUntil("the node has joined", () -> client.get("/_health/ready").status() == 200);
            long checkpoint = retryUntilSuccess(
                    "the stale copy is listed",
                    () -> client.get("/_cat/shards/logs?format=json&h=node,seq_no.global_checkpoint")
                            .requireSuccess()
                            .valueStream()
                            .filter(row -> row.get("node").asText().equals("node-1")
                                    && row.hasNonNull("seq_no.global_checkpoint"))
                            .findFirst()
                            .orElseThrow(IllegalStateException::new)
                            .get("seq_no.global_checkpoint")
                            .asLong());
            promoteStaleCopy(client, "node-1");
            importCopy(cluster, segment.getParent(), "logs", checkpoint + 1);

            cluster.startAllNodes();
            cluster.waitForGreen();
            index.assertAllCopiesComplete();
        }
    }

    @Test
    void keepsUnassignedFilesAcrossARestartUntilTheIndexIsDeleted() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            JsonClient client = cluster.getClient("node-1");
            new TestIndex(cluster, "logs", Map.of()).appendDocuments(100);
            client.put("/logs/_settings", Map.of("number_of_replicas", 0)).requireSuccess();
            waitUntil(
                    "two copies are detached",
                    () -> listNodesWithFiles(cluster, DESCRIPTORS).size() == 2);
            String nodeName = listNodesWithFiles(cluster, DESCRIPTORS).getLast();
            cluster.killNodes(nodeName);
            cluster.startAllNodes();

            importDetachedCopy(cluster, nodeName, "imported");
            assertThat(client.get("/imported/_count")
                            .requireSuccess()
                            .get("count")
                            .asInt())
                    .isEqualTo(100);

            cluster.killNodes(nodeName);
            waitUntil(
                    "the indices are deleted",
                    () -> client.delete("/logs,imported?ignore_unavailable=true")
                            .isSuccessful());
            cluster.startAllNodes();
            waitUntil(
                    "all files are deleted",
                    () -> listNodesWithFiles(cluster, "(copies|detached)/.*").isEmpty());
        }
    }

    /** The node keeps running. */
    private static void importDetachedCopy(TestCluster cluster, String nodeName, String indexName) throws Exception {
        List<Path> descriptors = listFiles(cluster, nodeName, DESCRIPTORS);
        assertThat(descriptors).hasSize(1);
        importCopy(cluster, descriptors.getFirst().getParent(), indexName, 0);
    }

    private static void promoteStaleCopy(JsonClient client, String nodeName) throws Exception {
        runSeqstore(
                        "promote-stale",
                        "--url=" + client.getBaseUrl(),
                        "--index=logs",
                        "--shard=0",
                        "--node=" + nodeName,
                        "--accept-data-loss")
                .requireStatus(0);
    }

    private static void importCopy(TestCluster cluster, Path copyPath, String indexName, long fromSeqNo)
            throws Exception {
        Path outputDirectory = cluster.getDirectory().resolve("salvaged");
        runSeqstore("salvage", copyPath.toString(), "--output-dir=" + outputDirectory, "--from-seq-no=" + fromSeqNo)
                .requireStatus(0);
        for (File file :
                Arrays.stream(outputDirectory.toFile().listFiles()).sorted().toList()) {
            assertThat(cluster.getClient()
                            .post("/" + indexName + "/_bulk?refresh", Files.readAllBytes(file.toPath()))
                            .requireSuccess()
                            .get("errors")
                            .asBoolean())
                    .isFalse();
        }
    }

    private static List<String> listNodesWithFiles(TestCluster cluster, String pattern) {
        return cluster.getDataNodeNames().stream()
                .filter(nodeName -> !listFiles(cluster, nodeName, pattern).isEmpty())
                .toList();
    }

    private static int countDocuments(JsonClient client) {
        return client.get("/logs/_count").requireSuccess().get("count").asInt();
    }
}
