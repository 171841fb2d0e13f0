package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.workload.WorkloadOptions;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every client of the workload under {@link SoakFaults}, which interrupt the recovery from a larger outage.
 * {@code -Dfaults.seed} also selects the cluster's layout and settings.
 */
class SoakIT {
    private final SplittableRandom random = new SplittableRandom(FaultScenario.SEED);

    @Test
    void keepsEveryPromiseUnderOverlappingFaults(@TempDir Path repositoryRoot) throws Exception {
        int nodeCount = random.nextInt(3, 6);
        WorkloadOptions options = new WorkloadOptions();
        options.shardCount = random.nextInt(1, 5);
        options.replicaCount = random.nextInt(4) == 0 ? 1 : 2;
        options.retentionPeriod = random.nextBoolean() ? "2s" : "12h";
        options.clientGroupCount = nodeCount;
        options.bulkWriterCount = nodeCount;
        options.maxBulkSize = 30;
        options.modelClientCount = 2;
        options.volumeClientCount = Integer.getInteger("faults.volumeClients", 0);
        options.snapshotLocation = "snapshots";
        TestCluster.Builder builder = TestCluster.builder(nodeCount)
                .withHeap(random.nextBoolean() ? "256m" : "384m")
                .withSetting("node.processors", random.nextBoolean() ? "2" : "4")
                .withSetting("storage.wal.size", random.nextInt(3) == 0 ? "16mb" : "1mb")
                .withSetting("storage.scrub.interval", "1s")
                .withSetting("cluster.rebalance.delay", FaultScenario.SEED % 2 == 0 ? "1s" : "60s")
                .withSetting("indices.lifecycle.poll_interval", "1s")
                .withSetting("path.repo", repositoryRoot.toString());
        if (random.nextInt(4) == 0) {
            builder.withDedicatedControllers();
        }
        try (FaultScenario scenario = FaultScenario.start(builder, options)) {
            SoakFaults faults = new SoakFaults(scenario, random, options.shardCount);
            for (int round = 0; round < 3 * FaultScenario.ROUND_COUNT; round++) {
                startOutage(scenario, faults);
                scenario.runWorkload(random.nextInt(3_000));
                faults.runRound();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    /** Every copy is in sync, so the loss of one disk loses no data. */
    private void startOutage(FaultScenario scenario, SoakFaults faults) throws Exception {
        String node = faults.selectNode();
        String[] allNodes = faults.getNodesExcept();
        switch (random.nextInt(7)) {
            case 0 -> {
                scenario.rebootHosts(node);
                scenario.eraseDisk(node);
            }
            case 1 -> {
                Path image = scenario.takeImage(node);
                faults.runRound();
                scenario.runWorkload(FaultScenario.POSITION_REPORT_WAIT_MILLIS);
                scenario.cluster.waitForGreen();
                scenario.rebootHosts(node);
                scenario.restoreImage(node, image);
            }
            case 2 -> {
                scenario.logStep("stop all nodes");
                scenario.cluster.stopNodes(allNodes);
            }
            case 3 -> scenario.rebootHosts(allNodes);
            case 4 -> stopNextNodeWhenSafe(scenario, node, faults.selectNode());
            default -> {}
        }
        scenario.launchNodes(allNodes);
    }

    /** A rolling restart that waits only for {@code safe_to_stop} must keep every shard writable. */
    private static void stopNextNodeWhenSafe(FaultScenario scenario, String first, String next) throws Exception {
        scenario.stopNode(first);
        scenario.launchNodes(first);
        String path = "/_cluster/safe_to_stop?nodes=" + next;
        JsonClient client = scenario.cluster.getClient(next);
        waitUntil(
                path + " is true",
                () -> client.get(path).requireSuccess().required("safe").asBoolean());
        scenario.stopNode(next);
        scenario.waitForWrites();
    }
}
