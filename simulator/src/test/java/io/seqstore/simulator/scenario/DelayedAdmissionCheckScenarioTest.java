package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.check.InvariantViolation;
import io.seqstore.simulator.cluster.SimulatedController;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The check of promotions, for one log entry that admits and promotes a copy whose disk has just been replaced. */
class DelayedAdmissionCheckScenarioTest extends Scenario {
    private Runnable restoreImages;

    @BeforeEach
    void leavePrimaryAsOnlyIntactCandidate() {
        restoreImages = captureRecentImages(primary, replicaA);
        indexDocument("a");
        List.of(replicaB, replicaA).forEach(this::stopAndAwaitRemoval);
        replicaA.eraseDisk();
        waitForMetadata(primary);
        scheduler.runFor(500);
    }

    @Test
    void admissionThatThePrimaryRequestedPassesAndKeepsTheModel() {
        AtomicBoolean requested = new AtomicBoolean();
        cluster.setStageListener((stage, _, _, _) -> {
            if (stage.equals("IN_SYNC_REQUEST") && getStatus(replicaA) != null) {
                network.blockLink(primary.getName(), SimulatedController.ADDRESS);
                requested.set(true);
            }
        });
        replicaA.startProcess();
        cluster.runUntil("the primary requests the admission", requested::get);

        commitAdmissionAndPromotion();

        assertThat(getShard().primaryNode()).isEqualTo(replicaA.getName());
        assertThat(cluster.getModel(shardId).isAbandoned()).isFalse();
    }

    @Test
    void admissionThatNoPrimaryRequestedViolatesTheCheck() {
        network.blockLink(primary.getName(), replicaA.getName());
        long incarnation = controller.getIncarnation(replicaA.getName());
        replicaA.startProcess();
        cluster.runUntil("the node registers", () -> controller.getIncarnation(replicaA.getName()) > incarnation);

        assertThatThrownBy(this::commitAdmissionAndPromotion)
                .isInstanceOf(InvariantViolation.class)
                .hasMessageContaining("an old image was promoted without a comparison");
    }

    private void commitAdmissionAndPromotion() {
        ShardMetadata shard = getShard();
        InSyncCopy admitted = new InSyncCopy(
                shard.findAssignedCopy(replicaA.getName()).copyId(),
                replicaA.getName(),
                controller.getIncarnation(replicaA.getName()));
        restoreImages.run();
        controller.setBatchMillis(1_000);
        controller.submitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId, shard.primaryTerm(), shard.inSyncVersion(), List.of(shard.findPrimary(), admitted), null)));
        controller.commitCommand(new Command.SetNodeState(
                primary.getName(), controller.getIncarnation(primary.getName()), NodeState.ABSENT));
    }
}
