package io.seqstore.tests.faults;

import static io.seqstore.tests.Polling.waitUntil;
import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.injection.Fault;
import org.junit.jupiter.api.Test;

/** Disks that fail, fill up or slow down while the node keeps sending heartbeats. */
class DiskFaultIT {
    @Test
    void failedLogFsyncFailsTheCopiesEvenThoughLaterCallsSucceed() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                String primary = scenario.findPrimaryNode();
                scenario.triggerFault(new Fault.FailedFsync(".*/wal/.*"), primary);
                scenario.waitUntilOutOfSync(primary, scenario.getDataNodesExcept(primary)[0]);
                restartNode(scenario, primary);
            }
            scenario.checkPromises();
        }
    }

    @Test
    void survivesAFailedSegmentFsync() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                String primary = scenario.findPrimaryNode();
                scenario.triggerFault(
                        new Fault.FailedFsync(".*\\.seg"), primary, () -> scenario.requestCompaction(primary));
                scenario.requestCompaction(primary);
                restartNode(scenario, primary);
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void failsOverAfterAFailedFsyncOfTheControllerLeadersLog() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                String leader = scenario.findControllerLeader("node-1");
                long previousCount = scenario.countTriggeredFaults(leader);
                scenario.injectFault(new Fault.FailedFsync(".*/data/raft/log"), leader);
                scenario.killNodes(scenario.findPrimaryNode());
                waitUntil("the fsync fails", () -> scenario.countTriggeredFaults(leader) > previousCount);
                restartNode(scenario, leader);
            }
            scenario.checkPromises();
        }
    }

    @Test
    void survivesAFullDisk() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                String node = scenario.findControllerLeader("node-1");
                scenario.triggerFault(new Fault.FullDisk(), node, () -> scenario.requestCompaction(node));
                restartNode(scenario, node);
            }
            scenario.checkPromises();
        }
    }

    /** A rebooted controller votes only once it has heard from all the others, also from one that cannot write. */
    @Test
    void regainsTheQuorumAfterARebootWhileAnotherDiskIsFull() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            scenario.triggerFault(new Fault.FullDisk(), "node-2", () -> scenario.requestCompaction("node-2"));
            scenario.waitUntilOutOfSync("node-2", "node-1");
            scenario.rebootHosts("node-1", "node-3");

            scenario.launchNodes("node-1", "node-3");
            scenario.waitForWrites();

            scenario.injectFault(new Fault.None(), "node-2");
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    /** The pause starts elections whose terms cannot be written. */
    @Test
    void keepsTheMetadataWhenAllDisksAreFullDuringAnElection() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String[] nodes = scenario.getDataNodesExcept();
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                String leader = scenario.findControllerLeader("node-1");
                scenario.injectFault(new Fault.FullDisk(), nodes);
                scenario.pauseNode(leader);
                scenario.runWorkload(2_500);
                scenario.resumeNode(leader);
                scenario.runWorkload(4_000);
                if (round % 2 == 0) {
                    scenario.rebootHosts(nodes);
                } else {
                    scenario.injectFault(new Fault.None(), nodes);
                }
                scenario.recoverCluster();
            }
            for (String node : nodes) {
                assertThat(scenario.cluster.readLog(node)).doesNotContain("truncating its log");
            }
            scenario.checkPromises();
        }
    }

    @Test
    void removesTheCopiesOnASlowDiskAndReadmitsThemByReplay() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < 4 * ROUND_COUNT; round++) {
                String leader = scenario.findControllerLeader("node-1");
                String node = round % 2 == 0 ? scenario.getDataNodesExcept(leader)[0] : leader;
                scenario.injectFault(new Fault.SlowDisk(round % 4 < 2 ? 10_000 : 400), node);
                scenario.waitUntilOutOfSync(node, scenario.getDataNodesExcept(node)[0]);
                scenario.waitForWrites();
                scenario.injectFault(new Fault.None(), node);
                scenario.cluster.waitForGreen();
            }
            scenario.checkPromises();
        }
    }

    @Test
    void exitsOnSigtermAlthoughTheDiskIsSlow() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            String node = scenario.findPrimaryNode();
            scenario.injectFault(new Fault.SlowDisk(10_000), node);
            scenario.stopNode(node);
            scenario.recoverCluster();
            scenario.checkPromises();
        }
    }

    private static void restartNode(FaultScenario scenario, String node) throws Exception {
        scenario.waitForWrites();
        scenario.killNodes(node);
        scenario.recoverCluster();
    }
}
