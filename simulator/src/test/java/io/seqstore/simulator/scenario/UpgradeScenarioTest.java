package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.cluster.InstalledRelease;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

class UpgradeScenarioTest extends Scenario {
    private static final int NEXT_LEVEL = InstalledRelease.NEXT.maxFeatureLevel();

    @Test
    void nodeGoesBackUntilTheUpgradeIsFinalized() {
        upgradeNodes();
        restartOn(replicaA, Release.CURRENT);
        cluster.runUntilConverged();
        assertThat(controller.commitCommand(new Command.FinalizeFeatureLevel(NEXT_LEVEL)))
                .isEmpty();

        upgradeNodes();
        assertThat(controller.commitCommand(new Command.FinalizeFeatureLevel(NEXT_LEVEL)))
                .isPresent();
        scheduler.runFor(100);
        restartOn(replicaA, Release.CURRENT);
        assertThat(replicaA.findProcess()).isNull();
    }

    /** Its directory and the controller's handshake are still at the old level, so only the metadata can stop it. */
    @Test
    void nodeThatWasRolledBackDuringTheFinalizationExitsAndKeepsItsFiles() {
        indexDocument("a");
        upgradeNodes();
        long incarnation = controller.getIncarnation(replicaA.getName());
        Runnable unblock = network.blockLink(SimulatedController.ADDRESS, replicaA.getName());
        restartOn(replicaA, Release.CURRENT);
        var rolledBack = replicaA.getProcess();
        controller.commitCommand(new Command.FinalizeFeatureLevel(NEXT_LEVEL));
        assertThat(FeatureLevels.getClusterLevel(controller.getMetadata())).isEqualTo(NEXT_LEVEL);
        unblock.run();
        scheduler.runFor(10_000);
        assertThat(replicaA.findProcess()).isNotSameAs(rolledBack);
        assertThat(controller.getIncarnation(replicaA.getName())).isEqualTo(incarnation);
        assertThat(replicaA.hasCopyFiles()).isTrue();

        restartOn(replicaA, InstalledRelease.NEXT);
        cluster.runUntilConverged();
    }

    /** The registration was under way when the level rose. */
    @Test
    void unsupportedReleaseIsNotRegistered() {
        upgradeNodes();
        controller.commitCommand(new Command.FinalizeFeatureLevel(NEXT_LEVEL));
        var endpoint = new Endpoint("late.invalid", 1);
        var descriptor = new NodeDescriptor("late", "rack", "host", endpoint, endpoint, false, true, Release.CURRENT);
        assertThat(controller.commitCommand(new Command.RegisterNode(descriptor, 0, 1, "disk", 0, 0)))
                .isEmpty();
    }

    private void upgradeNodes() {
        for (SimulatedNode node : cluster.getNodes()) {
            restartOn(node, InstalledRelease.NEXT);
            cluster.runUntilConverged();
        }
    }

    private static void restartOn(SimulatedNode node, Release release) {
        node.getInstalledRelease().setRelease(release);
        node.killProcess();
        node.startProcess();
    }
}
