package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node concludes from its own metadata while it reaches no controller leader. */
class StaleMetadataIT {
    private static final String[] CONTROLLERS = {"controller-1", "controller-2", "controller-3"};

    @Test
    void listsNothingIfAControllerHasNewerMetadata() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            JsonClient stale = scenario.cluster.getClient("node-1");
            JsonClient current = scenario.cluster.getClient("controller-3");
            stale.put("/deleted", null).requireSuccess();
            // It can then never be the leader.
            current.delete("/_cluster/controllers/controller-3").requireSuccess();
            for (String name : scenario.getDataNodesExcept()) {
                scenario.blockBothWays(name, "controller-1", "controller-2");
            }
            current.delete("/deleted?accept_data_loss=true").requireSuccess();

            assertThat(Stream.of("/_cat/indices", "/_cat/indices/deleted", "/_cat/shards/deleted", "/_cat/templates")
                            .gather(Gatherers.mapConcurrent(4, stale::get)))
                    .extracting(JsonResponse::status)
                    .containsOnly(503);
        }
    }

    @Test
    void listsNothingIfARestartedNodeHasSeenNewerMetadata() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            scenario.blockBothWays("node-1", CONTROLLERS);
            scenario.blockBothWays("node-2", CONTROLLERS);
            scenario.cluster
                    .getClient("node-3")
                    .put("/created?wait_for_active_shards=0", null)
                    .requireSuccess();
            scenario.blockBothWays("node-3", CONTROLLERS);
            scenario.killNodes("node-3");
            scenario.launchNodes("node-3");
            scenario.waitUntilListeningOrExited("node-3");

            assertThat(scenario.cluster.getClient("node-1").get("/_cat/indices").status())
                    .isEqualTo(503);
        }
    }

    @Test
    void deletesNoSnapshotOfAnUnregisteredRepository(@TempDir Path repository) throws Exception {
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(3).withDedicatedControllers().withSetting("path.repo", repository.toString()),
                new WorkloadOptions())) {
            scenario.stopWorkload();
            JsonClient stale = scenario.cluster.getClient("node-1");
            stale.put("/_snapshot/backups", Map.of("type", "fs", "settings", Map.of("location", repository.toString())))
                    .requireSuccess();
            stale.put("/_snapshot/backups/daily?wait_for_completion=true", null).requireSuccess();
            for (String name : scenario.getDataNodesExcept()) {
                scenario.blockBothWays(name, CONTROLLERS);
            }
            scenario.cluster
                    .getClient("controller-1")
                    .delete("/_snapshot/backups")
                    .requireSuccess();

            assertThat(stale.delete("/_snapshot/backups/daily").status()).isEqualTo(503);
        }
    }

    @Test
    void acceptsAPinnedBulkForAShardThatOnlyOldMetadataCallsRed() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            scenario.cluster
                    .getClient()
                    .put("/single", Map.of("settings", Map.of("number_of_replicas", 0)))
                    .requireSuccess();
            String holder = scenario.cluster.findPrimaryNode("single", 0);
            String coordinator = scenario.getDataNodesExcept(holder)[0];
            JsonClient stale = scenario.cluster.getClient(coordinator);
            stale.put("/single/_doc/1", "{}").requireSuccess();
            scenario.blockBothWays(holder, CONTROLLERS);
            waitUntil(
                    "the shard is red",
                    () -> stale.get("/_cluster/health/single").text().contains("\"red\""));
            scenario.blockBothWays(coordinator, CONTROLLERS);
            stale.put("/single/_doc/2", "{}").requireSuccess();

            assertThat(stale.post("/single/_bulk?write_index=single", "{\"create\":{}}\n{}\n")
                            .requireSuccess()
                            .at("/items/0/create/status")
                            .asInt())
                    .isEqualTo(201);
            waitUntil("a bulk with a timeout of 1 s does not wait 3 s for the quorum", () -> {
                long startNanos = System.nanoTime();
                return stale.post("/single/_bulk?write_index=single&timeout=1s", "{\"create\":{}}\n{}\n")
                                .isSuccessful()
                        && System.nanoTime() - startNanos
                                < Duration.ofSeconds(3).toNanos();
            });
        }
    }

    /** A node whose connections are refused does not delay the deletion as a silent one does. */
    @Test
    void searchesNoDeletedIndexUnderAnEarlierBarrier() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopWorkload();
            JsonClient stale = scenario.cluster.getClient("node-1");
            JsonClient current = scenario.cluster.getClient("node-2");
            String countPath = "/deleted/_count?preference=_only_nodes:node-1";
            current.put("/deleted?wait_for_active_shards=all", null).requireSuccess();
            current.put("/deleted/_doc/1", "{}").requireSuccess();
            waitUntil("node-1 serves its copy", () -> stale.get(countPath).isSuccessful());
            current.post("/deleted/_refresh").requireSuccess();
            stale.get(countPath).requireSuccess();

            scenario.refuseConnections("node-1");
            current.delete("/deleted").requireSuccess();

            assertThat(stale.get(countPath).status()).isEqualTo(503);
        }
    }
}
