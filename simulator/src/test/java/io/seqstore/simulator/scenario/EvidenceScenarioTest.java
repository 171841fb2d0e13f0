package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a restarted copy is promoted alone, and when it waits for the others. */
class EvidenceScenarioTest extends Scenario {
    @Test
    void recentImageWaitsForTheOtherCopies() {
        long seqNo = rebootWithImageOnReplicaA();
        replicaA.startProcess();
        assertNoPromotion();

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void twoImagesWaitForTheThirdCandidateAlsoIfItIsUnreadable() {
        Runnable restoreImages = captureRecentImages(replicaA, replicaB);
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        restoreImages.run();
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);
        assertNoPromotion();
        reportUnreadableCopy(primary);
        assertNoPromotion();

        primary.startProcess();
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void twoImagesWaitForAnEligibleCopy() {
        Runnable restoreImages = captureRecentImages(primary, replicaA);
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        ShardMetadata shard = getShard();
        List<InSyncCopy> replicas = Stream.of(replicaA, replicaB)
                .map(node -> shard.findInSyncCopy(node.getName()))
                .toList();
        controller.commitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId,
                shard.primaryTerm(),
                shard.inSyncVersion(),
                List.of(shard.findPrimary()),
                replicas,
                null,
                null)));
        restoreImages.run();
        List.of(replicaA, primary).forEach(SimulatedNode::startProcess);
        assertNoPromotion();

        replicaB.startProcess();
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void imageThatIsTheOnlyCandidateLeftIsNotPromoted() {
        rebootWithImageOnReplicaA();
        List.of(primary, replicaB).forEach(SimulatedNode::eraseDisk);
        cluster.getNodes().forEach(SimulatedNode::startProcess);

        assertNoPromotion();
    }

    @Test
    void imageIsNotPromotedWhenTheOtherNodesAreDeclaredLost() {
        rebootWithImageOnReplicaA();
        replicaA.startProcess();
        waitUntilAbsent(primary, replicaB);
        scheduler.runFor(1_000);
        List.of(primary, replicaB).forEach(node -> cluster.removeNode(node.getName()));

        assertNoPromotion();
    }

    @Test
    void operatorPromotesTheLastRebootedCopyWithAllItsWrites() {
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        List.of(primary, replicaB).forEach(SimulatedNode::eraseDisk);
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertNoPromotion();

        acceptUnprovenCopy(replicaA);

        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void imageFromATimeWithoutAQuorumWaitsForTheOtherCopies() {
        controller.setQuorum(false);
        Runnable restoreImage = replicaA.captureDiskImage();
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(20_000);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        restoreImage.run();
        controller.setQuorum(true);
        replicaA.startProcess();
        assertNoPromotion();

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void recordInMemoryLetsAKilledCopyBePromotedAlone() {
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        replicaA.startProcess();
        cluster.runUntil(
                "the copy is promoted",
                () -> getStatus(replicaA) != null && getStatus(replicaA).primary());

        assertThat(readSeqNo(replicaA, "a")).isEqualTo(seqNo);
    }

    @Test
    void copyThatIsKilledAgainDuringItsRegistrationIsPromotedAlone() {
        indexDocument("a");
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        long incarnation = controller.getIncarnation(replicaA.getName());
        replicaA.startProcess();
        cluster.runUntil(
                "the registration is committed", () -> controller.getIncarnation(replicaA.getName()) > incarnation);
        replicaA.killProcess();
        replicaA.startProcess();
        scheduler.runFor(20_000);

        assertThat(controller.getMetadata().hasStartedPrimary(getShard())).isTrue();
    }

    /** The result equals that of three separate log entries. */
    @Test
    void formerPrimaryIsRemovedInTheLogEntryOfItsResignation() {
        long seqNo = indexDocument("a").getSeqNo(0);
        ShardMetadata shard = getShard();
        primary.cutPower();
        controller.setBatchMillis(1_000);
        controller.submitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId,
                shard.primaryTerm(),
                shard.inSyncVersion(),
                shard.inSyncCopies().stream()
                        .filter(copy -> !copy.equals(shard.findPrimary()))
                        .toList(),
                List.of(shard.findPrimary()),
                replicaA.getName(),
                null)));
        controller.submitCommand(
                new Command.SetNodeState(primary.getName(), shard.findPrimary().incarnation(), NodeState.ABSENT));
        cluster.removeNode(primary.getName());
        controller.repairControllers();

        assertThat(controller.getMetadata().findNode(primary.getName())).isNull();
        indexDocument("b");
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(seqNo);
    }

    @Test
    void recordInMemoryRevealsARecentImage() {
        replicaA.setWithholdingLogPositions(true);
        Runnable restoreImage = replicaA.captureDiskImage();
        indexDocument("a");
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        restoreImage.run();
        List.of(primary, replicaB).forEach(SimulatedNode::eraseDisk);
        cluster.getNodes().forEach(SimulatedNode::startProcess);

        assertNoPromotion();
    }

    @Test
    void shutdownPositionLetsARebootedCopyBePromotedAlone() {
        long seqNo = indexDocument("a").getSeqNo(0);
        stopInTurn(replicaA, replicaB, primary);
        primary.cutPower();
        primary.startProcess();
        cluster.runUntil("the copy is promoted", () -> getShard().primaryTerm() > 1);

        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
    }

    @Test
    void evidenceOfALaterRunDoesNotProveTheDiskThatItStartedWith() {
        rebootWithImageOnReplicaA();
        replicaA.startProcess();
        scheduler.runFor(1_000);
        replicaA.killProcess();
        replicaA.startProcess();

        assertNoPromotion();
    }

    @Test
    void delayedFinalPositionOfAnEarlierRunIsNoEvidence() {
        Command earlierPosition = replicaA.findMemoryRecord();
        stopAndAwaitRemoval(replicaA);
        replicaA.startProcess();
        cluster.runUntilConverged();
        rebootWithImageOnReplicaA();
        controller.commitCommand(earlierPosition);
        replicaA.startProcess();

        assertNoPromotion();
    }

    @Test
    void recentImageWaitsForACopyWhoseDiskFailed() {
        long seqNo = rebootWithImageOnReplicaA();
        replicaB.startProcess();
        scheduler.runFor(1_000);
        replicaB.getProcess().expectFailures();
        replicaB.getProcess().runOnHost(host -> host.onLogFailure(new IOException("injected failure")));
        network.blockLink(replicaB.getName(), replicaA.getName()); // The image cannot fetch what it lacks.
        primary.eraseDisk();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertNoPromotion();
        reportUnreadableCopy(replicaB);
        assertNoPromotion();
        network.unblockAllLinks();

        replicaB.killProcess();
        replicaB.startProcess();
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebootedCopiesDoNotWaitForTheRepairOfAFailedDisk(boolean hasExtraOperation) {
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(1_000);
        if (hasExtraOperation) {
            network.holdMessages(envelope ->
                    envelope.message().term() == 1 && envelope.message().payload() instanceof ToReplica.Replicate);
            startWrite(WriteAction.INDEX, "unacknowledged");
        }
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        primary.startProcess();
        scheduler.runFor(1_000);
        primary.getProcess().expectFailures();
        primary.getProcess().runOnHost(host -> host.onLogFailure(new IOException("No space left on device")));

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(5_000);

        assertThat(controller.getMetadata().hasStartedPrimary(getShard())).isTrue();
        indexDocument("b");
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(seqNo);
    }

    @Test
    void processThatIsResumedFromASnapshotIsNotPromotedAndExits() {
        indexDocument("a");
        scheduler.runFor(1_000);
        NodeProcess resumed = replicaA.getProcess();
        resumed.setPaused(true);
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        waitUntilAbsent(primary, replicaA, replicaB);
        long term = getShard().primaryTerm();

        resumed.rewindLogPosition();
        resumed.setPaused(false);
        assertThat(scheduler.runUntil(() -> !resumed.equals(replicaA.findProcess()), 5_000))
                .as("the process exits")
                .isTrue();

        assertThat(getShard().primaryTerm()).isEqualTo(term);
    }

    @Test
    void recentImageWaitsForACopyWithAReadError() {
        replicaA.setWithholdingLogPositions(true);
        Runnable restoreImage = replicaA.captureDiskImage();
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(1_000);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        restoreImage.run();
        replicaB.startProcess();
        scheduler.runFor(1_000);
        replicaB.failRead(shardId);
        primary.eraseDisk();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertNoPromotion();

        replicaB.killProcess();
        replicaB.startProcess();
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void recentImageWaitsForAnEligibleCopy() {
        primary.setWithholdingLogPositions(true);
        Runnable restoreImage = primary.captureDiskImage();
        long seqNo = indexDocument("a").getSeqNo(0);
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        primary.cutPower();
        restoreImage.run();
        primary.startProcess();
        assertNoPromotion();

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void operatorEndsTheWaitByDeclaringTheAbsentNodeLost() {
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);
        assertNoPromotion();

        controller.commitCommand(new Command.RemoveNode(primary.getName()));
        indexDocument("b");
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(seqNo);
        assertThat(getShard().historyId()).isOne();
    }

    @Test
    void runningCopiesWaitForEveryAssignedCopyAfterALossOfMetadata() {
        long seqNo = indexDocument("a").getSeqNo(0);
        stopAndAwaitRemoval(replicaA);
        controller.commitCommand(new Command.AcceptMetadataLoss(1));
        assertNoPromotion();

        replicaA.startProcess();
        cluster.runUntil("a copy is promoted", () -> getShard().primaryNode() != null);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void shardWhoseOnlyCompleteCopyIsCorruptWaitsForAnOperator() {
        stopAndAwaitRemoval(replicaA);
        indexDocument("a");
        replicaB.eraseDisk();
        primary.getProcess().reportCorruption(shardId);
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);
        scheduler.runFor(30_000);

        assertThat(controller.getMetadata().hasStartedPrimary(getShard())).isFalse();
    }

    /** Returns the sequence number of an acknowledged write that the image lacks. */
    private long rebootWithImageOnReplicaA() {
        replicaA.setWithholdingLogPositions(true);
        Runnable restoreImage = replicaA.captureDiskImage();
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        restoreImage.run();
        return seqNo;
    }

    /** A copy that cannot be opened reports no content, which is no evidence. */
    private void reportUnreadableCopy(SimulatedNode node) {
        controller.commitCommand(new Command.ReportCopy(new CopyReport(
                shardId,
                node.getName(),
                controller.getIncarnation(node.getName()),
                getShard().inSyncVersion(),
                1_000_000,
                CopyReport.Condition.FAILED,
                0,
                CopyContent.EMPTY)));
    }

    private void assertNoPromotion() {
        scheduler.runFor(20_000);
        assertThat(controller.getMetadata().hasStartedPrimary(getShard())).isFalse();
    }
}
