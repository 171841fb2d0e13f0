package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.MODEL;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Updates, searches, scrolls, snapshots and lifecycle policies whose results are predicted exactly, while random faults
 * interrupt relocations and the rebuilding of copies. Nodes have the smallest supported heap.
 */
class ModelFaultIT {
    private static final int DISRUPTION_COUNT = 6;

    private final Random random = new Random(FaultScenario.SEED);

    @Test
    void answersAsTheModelPredictsUnderRandomFaults(@TempDir Path repositoryRoot) throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.retentionPeriod = "2s";
        options.clientGroupCount = 2;
        options.bulkWriterCount = 2;
        options.maxBulkSize = 20;
        options.modelClientCount = 3;
        options.modelGroupCount = 30 * ROUND_COUNT;
        options.volumeClientCount = Integer.getInteger("faults.volumeClients", 0);
        options.snapshotLocation = "snapshots";
        TestCluster.Builder builder = TestCluster.builder(4)
                .withHeap("256m")
                .withSetting("storage.wal.size", "1mb")
                .withSetting("indices.lifecycle.poll_interval", "1s")
                .withSetting("path.repo", repositoryRoot.toString());
        try (FaultScenario scenario = FaultScenario.start(builder, options)) {
            RandomFaults faults = new RandomFaults(scenario, random);
            for (int round = 0; round < 3 * ROUND_COUNT; round++) {
                String node = scenario.cluster.findPrimaryNode(MODEL, random.nextInt(options.shardCount));
                startDisruption(scenario, round % DISRUPTION_COUNT, node);
                scenario.runWorkload(random.nextInt(1_500));
                faults.runRound();
                scenario.recoverCluster();
                sendCommand(scenario, "DELETE", "/_cluster/drain/" + node, null);
                scenario.runWorkload(2_000);
            }
            scenario.waitForModelChecks(
                    "bulks",
                    "searches",
                    "scroll pages",
                    "multi-gets",
                    "deletes by query",
                    "field lists",
                    "restores",
                    "external versions",
                    "mapping updates",
                    "alias reads",
                    "pattern searches",
                    "deleted indices",
                    "rollover searches");
            assertThat(scenario.checkPromisesAllowingFileCopy())
                    .containsKeys("model final states", "model final copies");
        }
    }

    private void startDisruption(FaultScenario scenario, int kind, String node) throws Exception {
        String peer = scenario.getDataNodesExcept(node)[0];
        switch (kind) {
            case 0 -> {
                scenario.runWorkload(2_000);
                scenario.requestCompaction(peer);
                scenario.cluster.waitForGreen();
                scenario.killNodes(node);
                scenario.eraseDisk(node);
                scenario.cluster.startAllNodes();
            }
            case 1 -> sendCommand(scenario, "PUT", "/_cluster/drain/" + node, null);
            case 2 -> {
                scenario.cutPower(scenario.getDataNodesExcept());
                scenario.cluster.startAllNodes();
            }
            case 3 -> {
                scenario.cutPower(node);
                scenario.runWorkload(4_000);
                scenario.requestCompaction(peer);
                scenario.cluster.startAllNodes();
            }
            case 4 ->
                sendCommand(
                        scenario,
                        "PUT",
                        "/" + MODEL + "/_settings",
                        Map.of("index.number_of_replicas", 1 + random.nextInt(3)));
            default -> {
                scenario.triggerFault(
                        new Fault.PowerLossAtFsync("(?!.*/(wal|controller|snapshots)\\b).*", random.nextInt(30)),
                        node,
                        () -> scenario.requestCompaction(peer));
                scenario.waitForExit(node);
                scenario.cluster.startAllNodes();
            }
        }
    }

    private static void sendCommand(FaultScenario scenario, String method, String path, Object body)
            throws IOException {
        scenario.logStep(method + " " + path + " body=" + body);
        Polling.retryUntilSuccess(
                path + " succeeds",
                () -> scenario.cluster.getClient().send(method, path, body).requireSuccess());
    }
}
