package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.message.Payload;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedClient;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What a promotion keeps when every node has rebooted and one disk is an undetected old image. */
class MergeScenarioTest extends Scenario {
    /** Every batch travels in a message of its own. */
    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT.withLimits(
                new ReplicationLimits(ReplicationLimits.WINDOW, 1 << 20, 1, 1, 1 << 20, 16_384));
    }

    @Test
    void imageWithTheHighestSlotFetchesTheAcknowledgedWriteThatItLacks() {
        Runnable restoreImage = acknowledgeWriteMissingFromImage();
        rebootWithImage(restoreImage, primary);

        assertSeqNoOnAllCopies("only-a-0", 0);
        assertSeqNoOnAllCopies("acknowledged", 1);
        assertSeqNoOnAllCopies("only-a-2", 2);
    }

    @Test
    void successorIsPromotedOnlyOnceTheFetchedOperationsAreDurable() {
        Runnable restoreImage = acknowledgeWriteMissingFromImage();
        replicaA.setSyncMillis(100);
        rebootWithImage(restoreImage, primary);

        assertSeqNoOnAllCopies("acknowledged", 1);
    }

    @Test
    void successorThatCrashesDuringTheMergeIsNotPromotedAlone() {
        Runnable restoreImage = acknowledgeWriteMissingFromImage();
        rebootWithImage(restoreImage, primary);
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToPrimary.TailResponse);
        cluster.runUntil("the merge begins", () -> getShard().isMergeTarget(replicaA.getName()));
        List.of(replicaA, replicaB).forEach(SimulatedNode::killProcess);
        replicaA.startProcess();
        scheduler.runFor(20_000);
        assertThat(getShard().primaryNode()).isNull();

        network.stopHolding();
        replicaB.startProcess();
        assertSeqNoOnAllCopies("acknowledged", 1);
    }

    @Test
    void promotionVoidsFromTheHighestSlotThatAnyCopyReported() {
        List<ShardMessage> ranges = new ArrayList<>();
        network.holdMessages(envelope -> envelope.message().term() == 1
                ? envelope.message().payload() instanceof ToReplica.Checkpoint
                        || envelope.message().payload() instanceof ToReplica.Probe
                        || matchSlot(replicaA, 1).or(matchSlot(replicaB, 1)).test(envelope)
                : envelope.receiver().equals(primary.getName())
                        || (envelope.message().payload() instanceof ToReplica.Replicate
                                && ranges.add(envelope.message())));
        indexDocument("a");
        scheduler.runFor(500);
        startWrite(WriteAction.INDEX, "only-on-primary");
        blockClients();
        promoteCopy(replicaB);
        scheduler.runFor(50);
        // Of the aborted term, only this void reaches another copy, whose checkpoint is below the old primary's.
        long voidSeqNo = 100;
        deliverWithPayload(
                replicaB,
                replicaA,
                ranges.getFirst(),
                new ToReplica.Replicate(
                        ToReplica.Delivery.RESEND, -1, -1, voidSeqNo, voidSeqNo, new RangeSet(), List.of()));
        scheduler.runFor(20);
        rebootWithImage(() -> {}, replicaB);
        network.unblockAllLinks();

        assertSeqNoOnAllCopies("a", 0);
        assertThat(getShard().primaryNode()).isEqualTo(primary.getName());
        assertThat(indexDocument("b").getSeqNo(0)).isGreaterThan(voidSeqNo + ReplicationLimits.WINDOW);
    }

    @Test
    void imageDoesNotReviveAnOperationThatALaterTermVoided() {
        Runnable restoreImage = captureImageWithUnacknowledgedWrite();
        promoteCopy(replicaB);
        cluster.runUntil("the void is stable", () -> getStatus(replicaB).globalCheckpoint() > 0);
        rebootWithImage(restoreImage, primary);

        assertSeqNoOnAllCopies("unacknowledged", -1);
    }

    @Test
    void successorIgnoresOperationsFromAnEarlierReconciliation() {
        rebootWithImage(acknowledgeWriteMissingFromImage(), primary);
        List<ShardMessage> responses = new ArrayList<>();
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToPrimary.TailResponse response
                && !response.batches().isEmpty()
                && responses.add(envelope.message()));
        cluster.runUntil("a response is sent", () -> !responses.isEmpty());
        var response = (ToPrimary.TailResponse) responses.getFirst().payload();
        deliverWithPayload(
                replicaB,
                replicaA,
                responses.getFirst(),
                new ToPrimary.TailResponse(
                        response.historyId(), response.reconciledTerm() - 1, response.maxSeqNo(), response.batches()));
        scheduler.runFor(1_000);

        assertThat(getShard().primaryNode()).isNull();
    }

    @Test
    void imageWithTheVoidOfAnAbortedTermDoesNotRollBackAKeptOperation() {
        replicaA.setWithholdingLogPositions(true);
        network.holdMessages(
                matchSlot(replicaA, 0).or(envelope -> envelope.message().term() == 2));
        Reply<WriteResults> write = startWrite(WriteAction.INDEX, "kept");
        network.blockLink(SimulatedClient.ADDRESS, replicaA.getName());
        promoteCopy(replicaA);
        scheduler.runFor(50);
        Runnable restoreImage = replicaA.captureDiskImage();
        promoteCopy(replicaB);
        assertThat(awaitResult(write).getSeqNo(0)).isZero();
        rebootWithImage(restoreImage, replicaB);

        assertSeqNoOnAllCopies("kept", 0);
    }

    @Test
    void noVoidIsStableBeforeEveryCopyHasRecordedTheReconciliation() {
        Runnable restoreImage = captureImageWithUnacknowledgedWrite();
        network.unblockAllLinks();
        network.holdMessages(matchSlot(replicaB, 0)
                .or(envelope -> envelope.message().term() == 2
                        && envelope.message().payload() instanceof ToReplica.Replicate replicate
                        && replicate.toSeqNo() > 1));
        indexDocument("acknowledged");
        blockClients();
        promoteCopy(replicaB);
        cluster.runUntil(
                "the old primary rolls back",
                () -> getStatus(primary).term() == 2 && getStatus(primary).localCheckpoint() == 1);
        scheduler.runFor(20);
        assertThat(getStatus(replicaB).globalCheckpoint()).isEqualTo(-1);
        rebootWithImage(restoreImage, replicaB);

        assertSeqNoOnAllCopies("acknowledged", 1);
    }

    @Test
    void primaryWaitsForTheRecordOfAReconciliationBesidesItsVoids() {
        List<ShardMessage> acknowledgments = new ArrayList<>();
        network.holdMessages(envelope -> envelope.sender().equals(replicaA.getName())
                && envelope.message().payload() instanceof ToPrimary.Acknowledgment acknowledgment
                && acknowledgment.reconciled()
                && acknowledgments.add(envelope.message()));
        promoteCopy(replicaB);
        scheduler.runFor(50);
        ShardMessage last = acknowledgments.getLast();
        var complete = (ToPrimary.Acknowledgment) last.payload();
        var beforeRecord = new ToPrimary.Acknowledgment(
                complete.durableRanges(), -1, false, false, complete.windowBytes(), complete.load());
        deliverWithPayload(replicaA, replicaB, last, beforeRecord);
        scheduler.runFor(50);

        assertThat(getStatus(replicaB).globalCheckpoint()).isEqualTo(-1);
    }

    private void deliverWithPayload(
            SimulatedNode sender, SimulatedNode receiver, ShardMessage original, Payload payload) {
        var message = new ShardMessage(
                shardId, original.term(), original.replicaIncarnation(), original.sessionId(), payload);
        receiver.getProcess().runOnHost(host -> host.onMessage(sender.getName(), message));
    }

    /** The image of replica A holds the first and the third of three slots, and replica B only the second. */
    private Runnable acknowledgeWriteMissingFromImage() {
        replicaA.setWithholdingLogPositions(true);
        AtomicBoolean imageTaken = new AtomicBoolean();
        network.holdMessages(matchSlot(replicaB, 0)
                .or(matchSlot(replicaB, 2))
                .or(matchSlot(replicaA, 1).and(_ -> !imageTaken.get())));
        startWrite(WriteAction.INDEX, "only-a-0");
        Reply<WriteResults> write = startWrite(WriteAction.INDEX, "acknowledged");
        startWrite(WriteAction.INDEX, "only-a-2");
        Runnable restoreImage = replicaA.captureDiskImage();
        imageTaken.set(true);
        awaitResult(write);
        blockClients();
        return restoreImage;
    }

    /** The write reaches the primary and replica A only, and is not retried. */
    private Runnable captureImageWithUnacknowledgedWrite() {
        replicaA.setWithholdingLogPositions(true);
        network.holdMessages(matchSlot(replicaB, 0));
        startWrite(WriteAction.INDEX, "unacknowledged");
        blockClients();
        return replicaA.captureDiskImage();
    }

    private void rebootWithImage(Runnable restoreImage, SimulatedNode... erasedNodes) {
        blockClients();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        network.stopHolding();
        network.discardHeldMessages();
        restoreImage.run();
        List.of(erasedNodes).forEach(SimulatedNode::eraseDisk);
        cluster.getNodes().forEach(SimulatedNode::startProcess);
    }
}
