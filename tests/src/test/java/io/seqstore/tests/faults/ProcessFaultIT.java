package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;

import io.seqstore.tests.injection.Fault;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Signals and clock jumps under load. */
class ProcessFaultIT {
    @Test
    void survivesSigkillOfEachNodeInTurn() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (String node : scenario.cluster.getDataNodeNames()) {
                    scenario.killNodes(node);
                    scenario.waitForWrites();
                    scenario.recoverCluster();
                }
            }
            scenario.checkPromises();
        }
    }

    @Test
    void survivesARollingRestart() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (String node : scenario.cluster.getDataNodeNames()) {
                    scenario.stopNode(node);
                    scenario.waitForWrites();
                    scenario.recoverCluster();
                }
            }
            scenario.checkPromises();
        }
    }

    /** Requests wait in the paused node's sockets, so it reads them while it still believes it is the primary. */
    @Test
    void fencesPausedPrimariesAndControllers() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (String node : scenario.cluster.getDataNodeNames()) {
                    scenario.pauseNode(node);
                    scenario.waitForWrites();
                    scenario.sendExtraReads(node);
                    scenario.resumeNode(node);
                    scenario.recoverCluster();
                }
            }
            scenario.checkPromises();
        }
    }

    @Test
    void survivesClockJumpsAndAFailover() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            long dayMillis = Duration.ofDays(1).toMillis();
            for (int round = 0; round < 2 * ROUND_COUNT; round++) {
                String primary = scenario.findPrimaryNode();
                String[] replicas = scenario.getDataNodesExcept(primary);
                long offsetMillis = round % 2 == 0 ? dayMillis : -dayMillis;
                scenario.injectFault(new Fault.ClockJump(offsetMillis), primary, replicas[0]);
                scenario.injectFault(new Fault.ClockJump(-offsetMillis), replicas[1]);
                scenario.runWorkload(2_000);
                scenario.killNodes(primary);
                scenario.waitForWrites();
                scenario.recoverCluster();
            }
            // The wall clock measures the retention window, which a jump of one day ends.
            scenario.checkPromisesAllowingFileCopy();
        }
    }
}
