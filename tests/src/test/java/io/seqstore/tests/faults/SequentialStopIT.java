package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.PROMOTION_WAIT_MILLIS;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** The data nodes stop one after another under load, and the last one's disk does not return intact. */
class SequentialStopIT {
    /** Longer than a read waits before the primary gives up its eligible copies. */
    private static final long STOP_INTERVAL_MILLIS = 4_000;

    @Test
    void eligibleCopyTakesOverFromAnErasedLastOne() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            stopDataNodesInTurn(scenario);
            scenario.eraseDisk("node-3");

            scenario.recoverCluster();
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void neverPromotesOldCopiesBesideACurrentLog() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            scenario.stopNode("node-3");
            Path image = scenario.copyDataDirectory("node-3");
            scenario.recoverCluster();
            stopDataNodesInTurn(scenario);
            Path copies = scenario.cluster.getNode("node-3").getDataDirectory().resolve("copies");
            FileUtils.deleteDirectory(copies.toFile());
            Files.move(image.resolve("copies"), copies);

            scenario.launchNodes("node-3");
            scenario.runWorkload(PROMOTION_WAIT_MILLIS);
            scenario.recoverCluster();
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    private static void stopDataNodesInTurn(FaultScenario scenario) throws Exception {
        scenario.stopNode("node-1");
        scenario.waitForWrites();
        scenario.stopNode("node-2");
        scenario.runWorkload(STOP_INTERVAL_MILLIS);
        scenario.stopNode("node-3");
    }
}
