package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartScenarioTest extends Scenario {
    @Test
    void wholeClusterRestartsAfterPowerLoss() {
        network.holdMessages(matchSlot(replicaA, 0));
        startWrite(WriteAction.INDEX, "unacknowledged");
        indexDocument("a");
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::startProcess);

        assertSeqNoOnAllCopies("a", 1);
        assertThat(getShard().primaryTerm()).isGreaterThan(1);
    }

    @Test
    void oneSurvivingDiskRestoresTheShard() {
        indexDocument("a");
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        primary.eraseDisk();
        replicaA.eraseDisk();
        primary.startProcess();
        replicaA.startProcess();
        scheduler.runFor(20_000);
        assertThat(awaitFailure(sendGet(primary, "a")).getStatus()).isEqualTo(503);

        replicaB.startProcess();
        assertSeqNoOnAllCopies("a", 0);
    }

    @Test
    void oldDiskImageIsNeitherPromotedNorRead() {
        restartAloneFromOldImage();
        assertThat(getStatus(replicaA).primary()).isFalse();
        assertThat(awaitFailure(sendGet(replicaA, "a")).getStatus()).isEqualTo(503);

        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", 1);
    }

    @Test
    void longerImageOfAnAbandonedLogIsNotPromoted() {
        replicaA.saveDiskImage();
        for (int count = 0; count < 20; count++) {
            indexDocument("a");
            scheduler.runFor(1_000);
        }
        replicaA.saveDiskImage();
        cluster.getNodes().forEach(node -> node.getProcess().compactCopy(shardId));
        replicaA.restoreDiskImage(true);
        replicaA.startProcess();
        cluster.runUntilConverged();
        long seqNo = indexDocument("a").getSeqNo(0);

        cluster.getNodes().forEach(SimulatedNode::killProcess);
        replicaA.restoreDiskImage(true);
        replicaA.startProcess();
        scheduler.runFor(20_000);

        assertThat(getStatus(replicaA).primary()).isFalse();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void imageWithRecordsThatTheDiskLostIsNotPromoted() {
        replicaA.saveDiskImage();
        network.holdMessages(envelope -> envelope.sender().equals(replicaA.getName())
                || envelope.receiver().equals(replicaB.getName()));
        sendWrite(Collections.nCopies(100, WriteItem.GENERATED));
        scheduler.runFor(20);
        replicaA.saveDiskImage();
        blockClients();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        network.stopHolding();
        // The first image stands for a disk that lost the unacknowledged batch with its power.
        replicaA.restoreDiskImage(false);
        primary.eraseDisk();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);
        network.unblockAllLinks();
        long seqNo = indexDocument("a").getSeqNo(0);

        cluster.getNodes().forEach(SimulatedNode::killProcess);
        replicaA.restoreDiskImage(true);
        replicaA.startProcess();
        scheduler.runFor(20_000);
        assertThat(getStatus(replicaA).primary()).isFalse();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void filesRecreatedDuringAnAdmissionAreNotPromoted() {
        indexDocument("a");
        stopAndAwaitRemoval(replicaA);
        network.blockLink(primary.getName(), SimulatedController.ADDRESS);
        replicaA.startProcess();
        scheduler.runFor(200);
        List<InSyncCopy> members = new ArrayList<>(getShard().inSyncCopies());
        members.add(new InSyncCopy(
                getStatus(replicaA).copyId(),
                replicaA.getName(),
                controller.getMetadata().getNode(replicaA.getName()).incarnation()));
        InSyncRequest delayedAdmission =
                new InSyncRequest(shardId, 1, getShard().inSyncVersion(), members, null);

        cluster.getNodes().forEach(SimulatedNode::killProcess);
        replicaA.flipRandomByte("manifest");
        replicaA.startProcess();
        scheduler.runFor(200);
        controller.commitCommand(new Command.ChangeInSyncSet(delayedAdmission));
        scheduler.runFor(20_000);
        assertThat(isInSyncSet(replicaA)).isTrue();
        assertThat(getStatus(replicaA).maxSeqNo()).isEqualTo(-1);

        network.unblockAllLinks();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", 0);
    }

    @Test
    void corruptPrimaryIsReplacedAndRebuilt() {
        indexDocument("a");
        primary.getProcess().reportCorruption(shardId);
        long seqNo = indexDocument("b").getSeqNo(0);

        assertSeqNoOnAllCopies("b", seqNo);
        assertThat(getStatus(primary).recovery().receivedOperationCount()).isEqualTo(2);
    }

    @Test
    void forcedPromotionStartsANewHistory() {
        indexDocument("kept");
        stopAndAwaitRemoval(replicaA);
        indexDocument("lost");
        primary.cutPower();
        replicaB.cutPower();
        replicaA.startProcess();
        scheduler.runFor(20_000);
        assertThat(getStatus(replicaA).primary()).isFalse();

        cluster.getModel(shardId).abandonHistory();
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaA.getName()));
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("kept", 0);
        assertSeqNoOnAllCopies("lost", -1);
        assertThat(getStatus(primary).historyId()).isEqualTo(2);
        assertThat(getStatus(primary).recovery().mode()).isEqualTo(RecoveryStatus.Mode.FILES);
    }

    private void restartAloneFromOldImage() {
        indexDocument("a");
        replicaA.saveDiskImage();
        indexDocument("a");
        scheduler.runFor(1_000);
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        replicaA.restoreDiskImage(true);
        replicaA.startProcess();
        scheduler.runFor(20_000);
    }
}
