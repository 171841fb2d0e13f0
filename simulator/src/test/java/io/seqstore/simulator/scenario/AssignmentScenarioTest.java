package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AssignmentScenarioTest extends Scenario {
    @Test
    void lateAcknowledgmentOfAReplacedCopyDoesNotAdmitItsSuccessor() {
        SimulatedNode node = retireReplica();
        long oldCopyId = getStatus(node).copyId();
        Runnable restoreMetadata = network.blockLink(SimulatedController.ADDRESS, node.getName());
        cluster.runUntil("the copy is unassigned", () -> getShard().findAssignedCopy(node.getName()) == null);
        network.holdMessages(envelope -> envelope.sender().equals(node.getName())
                && envelope.message().payload() instanceof ToPrimary.Acknowledgment);
        cluster.setReplicaCount(2);
        scheduler.runFor(100);
        restoreMetadata.run();
        cluster.runUntil(
                "the new copy joins the session",
                () -> getStatus(node) != null
                        && getStatus(node).copyId() != oldCopyId
                        && getStatus(node).recovery() != null);
        network.blockLink(primary.getName(), node.getName());
        scheduler.runFor(20);

        network.stopHolding();
        network.deliverHeldMessages();
        scheduler.runFor(100);

        assertThat(isInSyncSet(node)).isFalse();
        network.unblockAllLinks();
        assertSeqNoOnAllCopies("a", 0);
    }

    @Test
    void copyReplaysAfterItsRetirementIsCancelled() {
        SimulatedNode retiring = retireReplica();
        // Without a started primary, the controller does not unassign the copy when it leaves the in-sync set.
        cluster.getNodes().forEach(node -> network.blockLink(node.getName(), SimulatedController.ADDRESS));
        scheduler.runFor(3_000); // The failure detector would mark a node with a recent heartbeat as live again.
        controller.setBatchMillis(10);
        for (SimulatedNode node : cluster.getNodes()) {
            controller.submitCommand(new Command.SetNodeState(
                    node.getName(), controller.getIncarnation(node.getName()), NodeState.ABSENT));
        }
        List<InSyncCopy> members = new ArrayList<>(getShard().inSyncCopies());
        members.remove(getShard().findInSyncCopy(retiring.getName()));
        controller.commitCommand(new Command.ChangeInSyncSet(
                new InSyncRequest(shardId, 1, getShard().inSyncVersion(), members, null)));
        waitForMetadata(primary);
        indexDocument("a");
        indexDocument("a");
        // The primary logs a new retention floor after up to two probe intervals and two lazy writes (1,200 ms).
        scheduler.runFor(3_000);
        primary.getProcess().compactCopy(shardId);
        assertThat(getShard().findAssignedCopy(retiring.getName()).retiring()).isTrue();

        cluster.setReplicaCount(2);
        controller.setNodeState(primary.getName(), NodeState.LIVE);
        network.unblockAllLinks();

        assertSeqNoOnAllCopies("a", 2);
        assertThat(getStatus(retiring).recovery().receivedOperationCount()).isEqualTo(2);
    }

    @Test
    void forcedPromotionSucceedsOnANodeThatIsDeletingItsCopy() {
        SimulatedNode target = retireReplica();
        network.blockLink(SimulatedController.ADDRESS, target.getName());
        cluster.runUntil("the copy is unassigned", () -> getShard().findAssignedCopy(target.getName()) == null);
        for (InSyncCopy member : getShard().inSyncCopies()) {
            cluster.getNode(member.nodeName()).killProcess();
        }
        scheduler.runFor(100);

        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, target.getName()));
        network.unblockAllLinks();
        waitForMetadata(target);
        scheduler.runFor(1_000);

        assertThat(getShard().primaryNode()).isEqualTo(target.getName());
        assertThat(readSeqNo(target, "a")).isEqualTo(-1);
    }

    @Test
    void corruptOnlyCopyOfANewShardIsReplacedWithoutARestart() {
        ClusterSpec spec = new ClusterSpec(
                1,
                1,
                0,
                1,
                ClusterSpec.UNLIMITED_MILLIS,
                ClusterSpec.UNLIMITED_MILLIS,
                0,
                ClusterSpec.DEFAULT.limits());
        cluster = SimulatedCluster.start(spec, scheduler);
        SimulatedNode node = cluster.getNodes().getFirst();
        // The report of the failure replaces that of the new copy before it is sent.
        cluster.runUntil("the copy is created", () -> node.getProcess().findStore(shardId) != null);
        node.getProcess().reportCorruption(shardId);
        scheduler.runFor(100);

        assertThat(getShard().primaryNode()).isEqualTo(node.getName());
        assertSeqNoOnAllCopies("a", indexDocument("a").getSeqNo(0));
    }

    @Test
    void forcedPromotionRebuildsACorruptCopyWithoutARestart() {
        indexDocument("a");
        primary.cutPower();
        replicaB.cutPower();
        replicaA.getProcess().reportCorruption(shardId);
        scheduler.runFor(20_000);
        assertThat(getStatus(replicaA).failure()).isNotNull();

        cluster.forcePromotion(shardId, replicaA.getName());
        scheduler.runFor(1_000);
        assertThat(getShard().primaryNode()).isEqualTo(replicaA.getName());
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(-1);
    }

    @Test
    void corruptCopyDoesNotMistakeItsStaleMetadataForAForcedPromotion() {
        indexDocument("a");
        stopAndAwaitRemoval(replicaA);
        stopAndAwaitRemoval(replicaB);
        cutOffFromController(primary);
        controller.setNodeState(primary.getName(), NodeState.ABSENT);
        replicaA.startProcess();
        scheduler.runFor(100);
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaA.getName()));
        network.unblockAllLinks();
        network.blockLink(SimulatedController.ADDRESS, primary.getName());
        cluster.runUntil("the old primary joins the new history", () -> isInSyncSet(primary));

        replicaA.cutPower();
        primary.getProcess().reportCorruption(shardId);
        scheduler.runFor(1_000);
        assertThat(getStatus(primary).globalCheckpoint()).isPositive();
    }

    @Test
    void forcedPromotionKeepsOnlyTheRetryOfARolledBackWrite() {
        network.holdMessages(matchSlot(replicaB, 0));
        Reply<WriteResults> reply = sendWrite(List.of(WriteItem.GENERATED));
        scheduler.runFor(15);
        replicaA.cutPower();
        promoteCopy(replicaB);
        blockClients();
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(replicaA));
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Replicate replicate
                && replicate.delivery() == ToReplica.Delivery.CATCH_UP);
        replicaA.startProcess();
        scheduler.runFor(1_000);
        network.unblockAllLinks();
        long retrySeqNo = awaitResult(reply).getSeqNo(0);
        scheduler.runFor(15);
        assertThat(replicaA.getProcess().findStore(shardId).getTailSeqNosAbove(-1))
                .containsExactly(0L, retrySeqNo);

        primary.cutPower();
        replicaB.cutPower();
        // As below feature level 2, the controllers have no record of the void.
        controller.commitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId,
                getShard().primaryTerm(),
                getShard().inSyncVersion(),
                getShard().inSyncCopies(),
                null)));
        waitUntilAbsent(primary, replicaB);
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaA.getName()));
        scheduler.runFor(1_000);
        assertThat(replicaA.getProcess().findStore(shardId).readBatches(0, retrySeqNo, Integer.MAX_VALUE))
                .extracting(Batch::getFirstSeqNo)
                .containsExactly(retrySeqNo);
    }

    /** Writes one document and lowers the replica count. Returns the node whose copy is to leave. */
    private SimulatedNode retireReplica() {
        indexDocument("a");
        scheduler.runFor(1_000);
        cluster.setReplicaCount(1);
        return cluster.getNode(getShard().assignedCopies().stream()
                .filter(AssignedCopy::retiring)
                .findFirst()
                .orElseThrow()
                .nodeName());
    }
}
