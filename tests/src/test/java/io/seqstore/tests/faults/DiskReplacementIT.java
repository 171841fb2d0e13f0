package io.seqstore.tests.faults;

import static io.seqstore.tests.faults.FaultScenario.ROUND_COUNT;
import static io.seqstore.tests.faults.FaultScenario.selectVariants;

import io.seqstore.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that return with an empty disk or with an old image of their disk. */
class DiskReplacementIT {
    private static final long CONTROLLER_REJOIN_TIMEOUT_MILLIS = 5_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rebuildsFromAnyOneCopyAfterAllLosePowerAndTwoDisksAreErased(boolean dedicatedControllers) throws Exception {
        try (FaultScenario scenario =
                dedicatedControllers ? FaultScenario.startWithDedicatedControllers() : FaultScenario.start()) {
            for (String survivor : selectVariants(scenario.cluster.getDataNodeNames())) {
                String[] erasedNodes = scenario.getDataNodesExcept(survivor);
                scenario.requestCompaction(erasedNodes[0]);
                scenario.cluster.waitForGreen();
                cutPowerOfAllDataNodes(scenario);
                for (String node : erasedNodes) {
                    scenario.eraseDisk(node);
                }
                scenario.cluster.startNodes(erasedNodes);
                scenario.assertWritesRefused(FaultScenario.PROMOTION_WAIT_MILLIS);
                scenario.recoverCluster();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    @Test
    void rebuildsTheControllerAndCopiesOfEachErasedNode() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (String node : selectVariants(scenario.cluster.getDataNodeNames())) {
                scenario.killNodes(node);
                scenario.eraseDisk(node);
                scenario.waitForWrites();
                scenario.recoverCluster();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    /** The image is taken from the running incarnation, which is still in every in-sync set when all nodes stop. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void neverPromotesAnOldImageThatStartsFirst(boolean dedicatedControllers) throws Exception {
        try (FaultScenario scenario =
                dedicatedControllers ? FaultScenario.startWithDedicatedControllers() : FaultScenario.start()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                String restoredNode = scenario.findPrimaryNode();
                String erasedNode = scenario.getDataNodesExcept(restoredNode)[0];
                Path image = scenario.takeImage(restoredNode);
                scenario.runWorkload(FaultScenario.POSITION_REPORT_WAIT_MILLIS);
                scenario.cluster.waitForGreen();
                cutPowerOfAllDataNodes(scenario);
                scenario.restoreImage(restoredNode, image);
                scenario.eraseDisk(erasedNode);

                scenario.cluster.startNodes(restoredNode, erasedNode);
                scenario.assertWritesRefused(FaultScenario.PROMOTION_WAIT_MILLIS);
                scenario.recoverCluster();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    /** The outage follows the restart at once, before a heartbeat has reported the new log position. */
    @Test
    void neverPromotesAnImageFromBeforeTheLastRestart() throws Exception {
        try (FaultScenario scenario = FaultScenario.startWithDedicatedControllers()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                scenario.stopNode("node-3");
                Path image = scenario.copyDataDirectory("node-3");
                scenario.recoverCluster();
                scenario.waitForWrites();
                cutPowerOfAllDataNodes(scenario);
                scenario.restoreImage("node-3", image);

                scenario.cluster.startNodes("node-3");
                scenario.assertWritesRefused(FaultScenario.PROMOTION_WAIT_MILLIS);
                scenario.sendExtraReads("node-3");
                scenario.recoverCluster();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    /** Nodes 1 and 2 form a majority that has seen neither the latest metadata nor the latest writes. */
    @Test
    void controllerWithAnOldOrEmptyDiskCatchesUpBeforeItVotes() throws Exception {
        try (FaultScenario scenario = FaultScenario.start()) {
            for (boolean oldImage : selectVariants(List.of(true, false))) {
                Path image = oldImage
                        ? scenario.takeImage("node-1")
                        : Files.createTempDirectory(scenario.cluster.getDirectory(), "empty");
                scenario.recoverCluster();
                scenario.killNodes("node-2");
                scenario.waitForWrites();
                scenario.runWorkload(1_000);
                scenario.isolateNode("node-3");
                scenario.killNodes("node-1");
                scenario.restoreImage("node-1", image);

                scenario.cluster.startNodes("node-1", "node-2");
                scenario.assertWritesRefused(CONTROLLER_REJOIN_TIMEOUT_MILLIS + FaultScenario.PROMOTION_WAIT_MILLIS);
                scenario.recoverCluster();
            }
            scenario.checkPromisesAllowingFileCopy();
        }
    }

    private static void cutPowerOfAllDataNodes(FaultScenario scenario) throws IOException {
        // No node may notice another's earlier exit and remove its copy from the in-sync set.
        for (LocalNode node : scenario.cluster.getNodes()) {
            scenario.blockOneWay(node.name(), scenario.getDataNodesExcept(node.name()));
        }
        scenario.cutPower(scenario.getDataNodesExcept());
        scenario.healNetwork();
    }
}
