package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.injection.NodeFaults;
import io.seqstore.tests.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests through a node whose threads block, as on a blocked disk. */
class StalledThreadIT {
    @Test
    void forceMergeFailsWhileTheDeletionOfAFormerCopyIsUnfinished() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(3).withSetting("node.processors", "4"), new WorkloadOptions())) {
            scenario.stopWorkload();
            String nodeName = scenario.getDataNodesExcept()[0];
            JsonClient client = scenario.cluster.getClient(nodeName).withTimeout(Duration.ofSeconds(60));
            client.put("/erased/_doc/1", "{}").requireSuccess();
            client.put("/other/_doc/1", "{}").requireSuccess();
            scenario.cluster.waitForGreen();

            scenario.injectFault(new Fault.StallAtStage("copy.before_deletion"), nodeName);
            client.delete("/erased").requireSuccess();

            assertThat(client.post("/other/_forcemerge")
                            .requireSuccess()
                            .at("/_shards/failed")
                            .asInt())
                    .isPositive();
        }
    }

    @Test
    void indexIsRecreatedWhileTheFilesOfItsPredecessorAreStillMapped(@TempDir Path directory) throws Exception {
        NodeFaults faults = new NodeFaults(directory);
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("node.processors", "1")
                .withJvmOption(faults.installAgent())
                .start()) {
            JsonClient client = cluster.getClient();
            client.put("/events/_doc/old", "{}").requireSuccess();
            client.post("/events/_flush").requireSuccess();

            try (var _ = faults.stallAtStage("index.before_unmap", "node-1")) {
                client.delete("/events").requireSuccess();
                client.put("/events/_doc/new?refresh", "{}").requireSuccess();
                client.post("/events/_flush").requireSuccess();

                assertThat(client.get("/events/_search").requireSuccess().findValuesAsText("_id"))
                        .containsExactly("new");
            }
        }
    }

    @Test
    void searchWaitsWhileUntypedValuesAreIndexedAgain() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(3).withSetting("node.processors", "4"), new WorkloadOptions())) {
            scenario.stopWorkload();
            String[] nodes = scenario.getDataNodesExcept();
            JsonClient client = scenario.cluster.getClient(nodes[0]).withTimeout(Duration.ofSeconds(60));
            client.put("/limited", Map.of("settings", Map.of("mapping.total_fields.limit", 0)))
                    .requireSuccess();
            client.put("/limited/_doc/1?refresh", Map.of("code", 7)).requireSuccess();
            scenario.cluster.waitForGreen();
            client.post("/limited/_flush").requireSuccess();

            scenario.injectFault(new Fault.StallAtStage("index.before_reindexing"), nodes);
            client.put("/limited/_settings", Map.of("mapping.total_fields.limit", 10))
                    .requireSuccess();
            var count = CompletableFuture.supplyAsync(
                    () -> client.get("/limited/_count?q=code:7"), Thread::startVirtualThread);
            var mapping =
                    CompletableFuture.supplyAsync(() -> client.get("/limited/_mapping"), Thread::startVirtualThread);
            Thread.sleep(12_000); // Longer than the retry period, and than the first attempts on all copies.
            scenario.injectFault(new Fault.None(), nodes);

            assertThat(count.join().text()).contains("\"count\":1,");
            assertThat(mapping.join().text()).contains("\"long\"");
        }
    }

    @Test
    void getTriesAnotherCopyAndWritesTimeOut() throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(3).withSetting("node.processors", "4"), new WorkloadOptions())) {
            scenario.stopWorkload();
            String[] nodes = scenario.getDataNodesExcept();
            JsonClient other = scenario.cluster.getClient(nodes[1]);
            other.put("/events/_doc/1", "{}").requireSuccess();
            scenario.cluster.waitForGreen();
            other.post("/events/_flush").requireSuccess();
            // The restart empties the cache of operations.
            scenario.cluster.stopNodes(nodes[0]);
            scenario.cluster.startNodes(nodes[0]);
            scenario.cluster.waitForGreen();
            JsonClient client = scenario.cluster.getClient(nodes[0]).withTimeout(Duration.ofSeconds(30));

            scenario.injectFault(new Fault.StallAtStage("get.disk_read"), nodes[0]);
            assertThat(client.get("/events/_doc/1?preference=_only_nodes:" + nodes[0])
                            .text())
                    .contains("did not read its copy");
            assertThat(client.get("/events/_doc/1").status()).isEqualTo(200);

            scenario.injectFault(new Fault.StallAtStage("promotion.started"), nodes[0]);
            other.put("/promoted?wait_for_active_shards=0", "{\"settings\":{\"number_of_shards\":24}}");
            waitUntil(
                    "the node is not ready",
                    () -> client.get("/_health/ready").text().contains("stalled"));
            assertThat(client.put("/events/_doc/late?timeout=1s", "{}").status())
                    .isEqualTo(503);

            scenario.injectFault(new Fault.None(), nodes[0]);
            scenario.cluster.waitForGreen();
            client.put("/events/_doc/2", "{}").requireSuccess();
            assertThat(client.get("/events/_doc/late").status()).isEqualTo(404);
        }
    }
}
