package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.controller.allocation.PromotionAdvisor;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Forced promotions of a corrupt copy while a node of release 0.4.0 is registered, whose commands assign no new copy id. */
class MixedReleasePromotionScenarioTest extends Scenario {
    @Override
    List<NodeDescriptor> listExternalNodes() {
        return List.of(createEarlierNode("coordinator", /* hasControllerRole= */ false));
    }

    @Test
    void corruptCopyThatIsMarkedFailedStartsEmpty() {
        indexDocument("a");
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.getProcess().reportCorruption(shardId);
        scheduler.runFor(20_000);

        promoteWithoutConditions(replicaA);
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
    }

    @Test
    void corruptStaleCopyStartsEmptyOnlyAfterASecondCommand() {
        runCorruptStaleReplicaAlone();

        promoteWithoutConditions(replicaA);
        assertThat(getStatus(replicaA).failure()).isNotNull();
        promoteWithoutConditions(replicaA);
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
    }

    @Test
    void emptyPromotionOfACorruptStaleCopyIsRefusedOnlyWhileAnEarlierControllerCanLead() {
        runCorruptStaleReplicaAlone();
        NodeDescriptor earlierController = createEarlierNode("earlier", /* hasControllerRole= */ true);
        assertThat(controller.commitCommand(new Command.RegisterNode(earlierController, 0, 1, "earlier", 0, 0)))
                .isPresent();

        assertThatThrownBy(() -> cluster.forcePromotion(shardId, replicaA.getName()))
                .hasMessageContaining("upgrade the controllers [earlier]");
        assertThat(getShard().historyId()).isEqualTo(1);

        cluster.runUntil(
                "the earlier controller is absent",
                () -> !controller.getMetadata().getNode("earlier").isReachable());
        assertThat(cluster.forcePromotion(shardId, replicaA.getName())).isPresent();
        scheduler.runFor(2_000);
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
    }

    @Test
    void unprovenCopyThatIsMarkedFailedAfterTheCheckIsNotPromoted() {
        Command command = checkAndCorruptUnprovenCopy();

        assertThat(controller.commitCommand(command)).isEmpty();
        assertThat(getShard().historyId()).isEqualTo(1);
    }

    @Test
    void acceptedPromotionOfACorruptStaleCopyStartsItsShard() {
        runCorruptStaleReplicaAlone();

        boolean isAccepted = controller
                .commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaA.getName()))
                .isPresent();
        scheduler.runFor(20_000);

        boolean isStarted = controller.getMetadata().hasStartedPrimary(getShard());
        expectFailure("links-2", () -> assertThat(isStarted).isEqualTo(isAccepted));
    }

    /** The command is that of a leader of 0.4.0, which has dropped its conditions. */
    @Test
    void promotionOfACopyThatIsFoundCorruptAfterTheCheckStartsNoEmptyShard() {
        checkAndCorruptUnprovenCopy();

        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaA.getName()));
        scheduler.runFor(20_000);

        boolean isStartedEmpty = controller.getMetadata().hasStartedPrimary(getShard()) && readSeqNo(replicaA, "a") < 0;
        expectFailure("links-2", () -> assertThat(isStartedEmpty).isFalse());
    }

    private static NodeDescriptor createEarlierNode(String name, boolean hasControllerRole) {
        var endpoint = new Endpoint(name, 9300);
        var release = new Release("0.4.0", Release.FEATURE_LEVEL_0_3_0, Release.FEATURE_LEVEL_0_4_0);
        return new NodeDescriptor(name, "rack", "host", endpoint, endpoint, hasControllerRole, false, release);
    }

    /** Returns the command that was created before the copy was marked failed. */
    private Command checkAndCorruptUnprovenCopy() {
        indexDocument("a");
        List.of(primary, replicaA, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.startProcess();
        cluster.runUntil(
                "the copy awaits an operator",
                () -> new PromotionAdvisor(controller.getMetadata(), getShard())
                        .isUnprovenLastCopy(replicaA.getName()));
        waitUntilAbsent(primary, replicaB);
        waitForMetadata(replicaA);
        Command command = cluster.inspectCopies(shardId)
                .createCommand(replicaA.getName(), false, List.of(primary.getName(), replicaB.getName()));
        replicaA.getProcess().reportCorruption(shardId);
        cluster.runUntil(
                "the copy is marked failed",
                () -> getShard().findAssignedCopy(replicaA.getName()).failed());
        return command;
    }

    private void runCorruptStaleReplicaAlone() {
        indexDocument("a");
        stopAndAwaitRemoval(replicaA);
        indexDocument("b");
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.startProcess();
        waitUntilAbsent(primary, replicaB);
        waitForMetadata(replicaA);
        replicaA.getProcess().reportCorruption(shardId);
    }
}
