package io.seqstore.tests.faults;

import io.seqstore.tests.injection.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Overlapping process, network, clock and disk speed faults, none of which destroys synced data. */
final class RandomFaults {
    private final FaultScenario scenario;
    private final Random random;
    private final List<String> pausedNodes = new ArrayList<>();

    RandomFaults(FaultScenario scenario, Random random) {
        this.scenario = scenario;
        this.random = random;
    }

    /** Injects two to four faults and repairs them. The cluster may still be recovering on return. */
    void runRound() throws Exception {
        for (int faultCount = 2 + random.nextInt(3); faultCount > 0; faultCount--) {
            injectRandomFault();
            scenario.runWorkload(random.nextBoolean() ? random.nextInt(200) : random.nextInt(3_500));
        }
        repairFaults();
        if (random.nextBoolean()) {
            scenario.waitForWrites();
        } else {
            scenario.runWorkload(random.nextInt(2_000));
        }
    }

    private void injectRandomFault() throws Exception {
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

    private void repairFaults() throws Exception {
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
