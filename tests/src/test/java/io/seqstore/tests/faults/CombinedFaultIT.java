package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.injection.Fault;
import io.seqstore.tests.workload.WorkloadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Overlapping faults drawn from {@code -Dfaults.seed}, which also selects the node and replica counts. */
class CombinedFaultIT {
    private final Random random = new Random(FaultScenario.SEED);
    private final List<String> pausedNodes = new ArrayList<>();

    @Test
    void survivesRandomOverlappingFaults() throws Exception {
        WorkloadOptions options = new WorkloadOptions();
        options.shardCount = 3;
        options.replicaCount = List.of(2, 2, 1, 4).get(Math.floorMod(FaultScenario.SEED, 4));
        options.clientGroupCount = 5;
        options.bulkWriterCount = 5;
        options.maxBulkSize = 40;
        try (FaultScenario scenario = FaultScenario.start(
                TestCluster.builder(FaultScenario.SEED % 2 == 0 ? 3 : 5).withSetting("storage.wal.size", "1mb"),
                options)) {
            for (int round = 0; round < 4 * ROUND_COUNT; round++) {
                for (int faultCount = 2 + random.nextInt(3); faultCount > 0; faultCount--) {
                    injectRandomFault(scenario);
                    scenario.runWorkload(random.nextBoolean() ? random.nextInt(200) : random.nextInt(3_500));
                }
                repairFaults(scenario);
                if (random.nextBoolean()) {
                    scenario.waitForWrites();
                } else {
                    scenario.runWorkload(random.nextInt(2_000));
                }
            }
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    private void injectRandomFault(FaultScenario scenario) throws Exception {
        String node = selectNode(scenario.getDataNodesExcept());
        String peer = selectNode(scenario.getDataNodesExcept(node));
        int choice = random.nextInt(11);
        if (pausedNodes.remove(node)) {
            scenario.resumeNode(node);
        } else if (!scenario.cluster.isRunning(node)) {
            scenario.launchNodes(node);
        } else {
            switch (choice) {
                case 0 -> scenario.killNodes(node);
                case 1 -> scenario.cutPower(node);
                case 2 -> scenario.stopNode(node);
                case 3 -> scenario.isolateNode(node);
                case 4 -> scenario.blockBothWays(node, peer);
                case 5 -> scenario.blockOneWay(node, peer);
                case 6 -> scenario.injectFault(new Fault.SlowDisk(1_500), node);
                case 7 -> scenario.injectFault(new Fault.MessageLoss(0.1, Integer.MAX_VALUE), node);
                case 8 -> scenario.requestCompaction(node);
                case 9 -> scenario.injectFault(new Fault.ClockJump(random.nextLong(-3_600_000, 3_600_000)), node);
                default -> {
                    scenario.pauseNode(node);
                    pausedNodes.add(node);
                }
            }
        }
    }

    private void repairFaults(FaultScenario scenario) throws Exception {
        while (!pausedNodes.isEmpty()) {
            scenario.resumeNode(pausedNodes.removeLast());
        }
        scenario.healNetwork();
        scenario.cluster.startNodes(scenario.getDataNodesExcept());
        scenario.injectFault(new Fault.None(), scenario.getDataNodesExcept());
    }

    private String selectNode(String[] names) {
        return names[random.nextInt(names.length)];
    }
}
