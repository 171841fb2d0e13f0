package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stated limits, which the journal explains. */
class KnownLimitScenarioTest extends Scenario {
    /** A stated limit: the same bytes would result from a power loss before the write, after which the shard must start. */
    @Test
    void twoImagesFromTheLastSecondArePromotedIfNoOtherCandidateIsLeft() {
        Runnable restoreImages = captureRecentImages(replicaA, replicaB);
        indexDocument("a");
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        restoreImages.run();
        primary.eraseDisk();

        cluster.getNodes().forEach(SimulatedNode::startProcess);

        assertSeqNoOnAllCopies("a", -1);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.EVERY_CANDIDATE_LOST))
                .isOne();
    }

    @Test
    void shardWithAnEligibleCopyRefusesReadsWithoutAQuorum() {
        indexDocument("a");
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        waitForMetadata(primary);
        controller.setQuorum(false);

        Reply<?> reply = sendGet(primary, "a");
        cluster.runUntil("the get is answered", reply::isDone);

        assertUnavailable(reply);
    }

    @Test
    void overloadDelaysTheRemovalOfACutOffReplicaByAtMostTwentySeconds() {
        primary.getProcess().runOnHost(host -> host.setHealthVerdict(HealthVerdict.NORMAL.withOverload()));
        network.blockLink(primary.getName(), replicaA.getName());

        startWrite(WriteAction.INDEX, "a");
        long durationMillis =
                measureMillis(() -> cluster.runUntil("the copy is removed", () -> !isInSyncSet(replicaA)));

        assertThat(durationMillis).isBetween(2_500L, 20_000L);
    }

    @Test
    void copyThatFailsAfterItsAdmissionWasRequestedBlocksWritesWithoutAQuorum() {
        stopAndAwaitRemoval(replicaA);
        indexDocument("a");
        network.blockLink(primary.getName(), replicaA.getName());
        replicaA.startProcess();
        scheduler.runFor(1_000);
        cluster.setStageListener((stage, _, _, _) -> {
            if (stage.equals("IN_SYNC_REQUEST")) {
                controller.setQuorum(false);
            }
        });
        network.unblockAllLinks();
        cluster.runUntil("the admission is requested", () -> !controller.hasQuorum());
        assertThat(isInSyncSet(replicaA)).isFalse();
        replicaA.killProcess();

        Reply<?> reply = startWrite(WriteAction.INDEX, "b");
        cluster.runUntil("the write is answered", reply::isDone);

        assertUnavailable(reply);
    }

    private static void assertUnavailable(Reply<?> reply) {
        assertThat(reply.getFailure()).extracting(StoreException::getStatus).isEqualTo(503);
    }
}
