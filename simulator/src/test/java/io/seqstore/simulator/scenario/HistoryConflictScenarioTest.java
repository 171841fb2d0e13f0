package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.metadata.HistorySummary;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every candidate's disk is an undetected old image, so only a copy that is out of sync can reveal the loss. */
class HistoryConflictScenarioTest extends Scenario {
    @Test
    void shardStopsAnsweringWhenACopyHasStableOperationsThatThePrimaryVoided() {
        indexDocument("a");
        saveUndetectableImage();
        long seqNo = indexDocument("a").getSeqNo(0);
        promoteImageWithoutReplicaB();

        assertConflictStopsShard("a", seqNo);
    }

    @Test
    void shardStopsAnsweringIfBothHistoriesFilledTheSameSlotsAfterAFailover() {
        indexDocument("a");
        saveUndetectableImage();
        promoteCopy(replicaA);
        long seqNo = indexDocument("lost").getSeqNo(0);
        promoteImageWithoutReplicaB();
        assertThat(indexDocument("other").getSeqNo(0)).isEqualTo(seqNo);

        assertConflictStopsShard("lost", seqNo);
    }

    @Test
    void shardStopsAnsweringWhenACopyHoldsAnUnstableOperationInAReusedSlot() {
        long seqNo = loseWriteThatIsUnstableOnReplicaB();
        assertThat(indexDocument("other").getSeqNo(0)).isEqualTo(seqNo);
        promoteCopy(primary);
        promoteCopy(replicaA);

        assertConflictStopsShard("lost", seqNo);
    }

    @Test
    void shardStopsAnsweringWhenACopyHoldsAnUnstableOperationInASlotThatWouldBeReused() {
        long seqNo = loseWriteThatIsUnstableOnReplicaB();
        replicaB.startProcess();
        scheduler.runFor(5_000);

        assertThat(getShard().conflictNode()).isEqualTo(replicaB.getName());
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaB.getName()));
        assertSeqNoOnAllCopies("lost", seqNo);
    }

    @Test
    void shardStopsAnsweringWhenACopyHasStableVoidsBeyondThePrimary() {
        long seqNo = indexDocument("a").getSeqNo(0);
        saveUndetectableImage();
        for (SimulatedNode successor : List.of(replicaA, primary)) {
            promoteCopy(successor);
            cluster.runUntilConverged();
        }
        promoteImageWithoutReplicaB();

        assertConflictStopsShard("a", seqNo);
    }

    @Test
    void conflictStopsASuccessorThatCannotReachTheConflictingCopy() {
        indexDocument("a");
        saveUndetectableImage();
        indexDocument("a");
        promoteImageWithoutReplicaB();
        network.blockLink(primary.getName(), replicaB.getName());
        Runnable unblockController = network.blockLink(replicaA.getName(), SimulatedController.ADDRESS);
        replicaB.startProcess();
        cluster.runUntil(
                "the replica is promoted",
                () -> primary.getName().equals(getShard().primaryNode()));
        scheduler.runFor(1_000);
        unblockController.run();
        scheduler.runFor(5_000);

        assertThat(getShard().conflictNode()).isEqualTo(replicaB.getName());
    }

    @Test
    void imageIsNotPromotedIfARunningCopyHasAHigherCheckpoint() {
        indexDocument("a");
        saveUndetectableImage();
        long seqNo = indexDocument("a").getSeqNo(0);
        loseEveryCandidate();
        replicaB.startProcess();
        scheduler.runFor(1_000);
        long term = getShard().primaryTerm();
        List.of(primary, replicaA).forEach(SimulatedNode::startProcess);
        scheduler.runFor(5_000);

        assertThat(getShard().conflictNode()).isEqualTo(replicaB.getName());
        assertThat(getShard().primaryTerm()).isEqualTo(term);
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaB.getName()));
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void forcedPromotionRevivesNoRolledBackWrite() {
        network.holdMessages(envelope ->
                envelope.message().term() == 1 && envelope.message().payload() instanceof ToReplica.Replicate);
        startWrite(WriteAction.INDEX, "a");
        blockClients();
        stopAndAwaitRemoval(primary);
        scheduler.runFor(70_000);
        network.unblockAllLinks();
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
        List.of(replicaA, replicaB).forEach(SimulatedNode::eraseDisk);
        primary.startProcess();
        scheduler.runFor(10_000);

        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, primary.getName()));
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        cluster.runUntilConverged();

        assertThat(readSeqNo(primary, "a")).isEqualTo(-1);
    }

    @Test
    void rollbackIsNotStableUntilTheControllersHaveRecordedIt() {
        network.holdMessages(matchSlot(replicaA, 0));
        startWrite(WriteAction.INDEX, "a");
        blockClients();
        stopAndAwaitRemoval(replicaB);
        List<Runnable> repairs = Stream.of(primary, replicaA)
                .map(node -> network.blockLink(node.getName(), SimulatedController.ADDRESS))
                .toList();
        promoteCopy(replicaA);
        scheduler.runFor(1_000);
        assertThat(getStatus(replicaA).localCheckpoint())
                .as("the voids are durable")
                .isPositive();
        assertThat(getStatus(replicaA).globalCheckpoint()).isEqualTo(-1);

        repairs.forEach(Runnable::run);
        cluster.runUntil("the void is stable", () -> getStatus(replicaA).globalCheckpoint() > 0);
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
        List.of(primary, replicaA).forEach(SimulatedNode::eraseDisk);
        scheduler.runFor(70_000);
        network.unblockAllLinks();
        replicaB.startProcess();
        scheduler.runFor(10_000);
        assertThat(getStatus(replicaB).heldSlots().containsRange(0, 0)).isTrue();

        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaB.getName()));
        cluster.getNodes().forEach(SimulatedNode::startProcess);

        assertSeqNoOnAllCopies("a", -1);
    }

    @Test
    void voidsThatAnAbortedTermRecordedDropNoAcknowledgedWrite() {
        ShardMetadata shard = getShard();
        long window = getSpec().limits().window();
        // The resignation of a primary whose voids reached no other copy.
        controller.commitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId,
                shard.primaryTerm(),
                shard.inSyncVersion(),
                shard.inSyncCopies(),
                List.of(),
                replicaA.getName(),
                null,
                List.of(),
                new HistorySummary(1, RangeSet.of(0, 2 * window), HistorySummary.UNKNOWN_CHECKPOINT))));
        cluster.runUntilConverged();
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        List.of(primary, replicaA).forEach(SimulatedNode::eraseDisk);
        cluster.getNodes().forEach(SimulatedNode::startProcess);

        acceptUnprovenCopy(replicaB);

        assertSeqNoOnAllCopies("a", seqNo);
    }

    /** Returns the sequence number of an acknowledged write that only {@code replicaB} holds, above its global checkpoint. */
    private long loseWriteThatIsUnstableOnReplicaB() {
        indexDocument("a");
        saveUndetectableImage();
        promoteCopy(replicaA);
        cluster.runUntilConverged();
        long seqNo = indexDocument("lost").getSeqNo(0);
        replicaB.cutPower();
        promoteImageWithoutReplicaB();
        return seqNo;
    }

    private void saveUndetectableImage() {
        for (SimulatedNode node : List.of(primary, replicaA)) {
            node.saveDiskImage();
            node.setWithholdingLogPositions(true);
        }
    }

    private void loseEveryCandidate() {
        scheduler.runFor(1_000);
        stopAndAwaitRemoval(replicaB);
        cluster.getModel(shardId).abandonHistory();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        replicaA.restoreDiskImage(false);
        primary.restoreDiskImage(false);
        waitUntilAbsent(primary, replicaA);
    }

    private void promoteImageWithoutReplicaB() {
        loseEveryCandidate();
        List.of(primary, replicaA).forEach(SimulatedNode::startProcess);
        scheduler.runFor(5_000);
        if (getStatus(primary).primary()) {
            // The images are equal, and the scenarios call the promoted one replicaA.
            SimulatedNode promoted = primary;
            primary = replicaA;
            replicaA = promoted;
        }
        assertThat(getStatus(replicaA).primary()).isTrue();
    }

    private void assertConflictStopsShard(String id, long seqNo) {
        network.blockLink(replicaA.getName(), SimulatedController.ADDRESS);
        network.blockLink(primary.getName(), replicaB.getName());
        replicaB.startProcess();
        scheduler.runFor(500);
        assertThat(awaitFailure(sendGet(replicaA, id)).getStatus()).isEqualTo(503);
        assertThat(awaitFailure(startWrite(WriteAction.INDEX, "b")).getStatus()).isEqualTo(503);
        network.unblockAllLinks();
        scheduler.runFor(5_000);
        assertThat(getShard().conflictNode()).isEqualTo(replicaB.getName());

        cluster.getNodes().forEach(SimulatedNode::killProcess);
        List.of(primary, replicaA).forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);
        assertThat(getShard().primaryNode()).isNull();

        replicaB.startProcess();
        scheduler.runFor(500);
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaB.getName()));
        assertSeqNoOnAllCopies(id, seqNo);
    }
}
