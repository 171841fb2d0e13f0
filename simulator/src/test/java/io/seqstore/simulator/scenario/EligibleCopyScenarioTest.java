package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Copies whose removal left too few in sync. */
class EligibleCopyScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT.withRetentionMillis(1_000);
    }

    @Test
    void secondToLastCopyTakesOverFromAnErasedLastOne() {
        stopInTurn(replicaA);
        long seqNo = indexDocument("a").getSeqNo(0);
        stopInTurn(replicaB, primary);
        primary.eraseDisk();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(5_000);

        assertThat(getShard().primaryNode()).isEqualTo(replicaB.getName());
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void replicasTakeOverFromAPrimaryThatDiesJustAfterAClusterRestart() {
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        primary.startProcess();
        cluster.runUntil(
                "the replicas are removed", () -> getShard().inSyncCopies().size() == 1);
        primary.killProcess();
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);

        indexDocument("b");
        assertThat(readSeqNo(replicaA, "a")).isEqualTo(seqNo);
    }

    @Test
    void removedCopyIsEligibleIfTheRemainingReplicaIsDeadToo() {
        indexDocument("a");
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        scheduler.runFor(5_000);
        network.blockLink(primary.getName(), replicaA.getName());
        long term = getShard().primaryTerm();
        primary.startProcess();
        cluster.runUntil("the copy is promoted", () -> getShard().primaryTerm() > term);
        replicaA.startProcess();
        cluster.runUntil("the restarted copy is removed", () -> !isInSyncSet(replicaA));

        assertThat(isInSyncSet(replicaB)).isTrue();
        assertThat(getEligibleNodes()).containsExactly(replicaA.getName());
    }

    @Test
    void primaryAcknowledgesNothingUntilItHasGivenUpItsEligibleCopies() {
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        waitForMetadata(primary);
        scheduler.runFor(100);
        network.blockLink(primary.getName(), SimulatedController.ADDRESS);
        cluster.setReplicaCount(0);
        Reply<WriteResults> write = startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(500);
        assertThat(getStatus(primary).maxSeqNo()).isEqualTo(-1);

        network.unblockAllLinks();
        awaitResult(write);
        assertThat(getEligibleNodes()).isEmpty();
    }

    @Test
    void checkpointDoesNotPassWhatAnEligibleCopyLacks() {
        stopAndAwaitRemoval(replicaA);
        replicaB.cutPower();
        startWrite(WriteAction.INDEX, "unacknowledged");
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(replicaB));
        blockClients();
        scheduler.runFor(1_000);
        primary.eraseDisk();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(5_000);

        assertThat(cluster.getModel(shardId).getCommittedOperationCount()).isZero();
        acceptUnprovenCopy(replicaB);
        assertThat(getShard().primaryNode()).isEqualTo(replicaB.getName());
    }

    @Test
    void readsOfStableVersionsKeepTheCopyEligible() {
        long seqNo = indexDocument("a").getSeqNo(0);
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        for (int count = 0; count < 10; count++) {
            assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
            awaitResult(cluster.getClient().sendBarrier(primary, shardId));
            scheduler.runFor(1_000);
        }

        assertThat(getEligibleNodes()).containsExactly(replicaB.getName());
    }

    @Test
    void getSkipsAnUnacknowledgedVersionAndKeepsTheCopyEligible() {
        long seqNo = indexDocument("a").getSeqNo(0);
        stopAndAwaitRemoval(replicaA);
        replicaB.cutPower();
        startWrite(WriteAction.INDEX, "a");
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(replicaB));
        assertThat(getStatus(primary).maxSeqNo()).isGreaterThan(seqNo);

        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
        scheduler.runFor(5_000);
        assertThat(getEligibleNodes()).containsExactly(replicaB.getName());
    }

    @Test
    void getReturnsAnAcknowledgedVersionAboveTheCheckpoint() {
        long seqNo = acknowledgeAboveAGapAndStopTheReplicas();

        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
    }

    @Test
    void restartedLastCopyReturnsAnAcknowledgedVersionAboveTheCheckpoint() {
        long seqNo = acknowledgeAboveAGapAndStopTheReplicas();
        scheduler.runFor(500);
        primary.killProcess();
        primary.startProcess();
        cluster.runUntil("the copy is promoted", () -> getShard().primaryTerm() > 1);

        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
    }

    private long acknowledgeAboveAGapAndStopTheReplicas() {
        indexDocument("a");
        stopAndAwaitRemoval(replicaA);
        long gapSeqNo = getStatus(primary).maxSeqNo() + 1;
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Replicate replicate
                && replicate.fromSeqNo() == gapSeqNo);
        startWrite(WriteAction.INDEX, "gap");
        cluster.runUntil("the write is stamped", () -> getStatus(primary).maxSeqNo() == gapSeqNo);
        long seqNo = indexDocument("a").getSeqNo(0);
        stopAndAwaitRemoval(replicaB);
        assertThat(getStatus(primary).globalCheckpoint()).isLessThan(seqNo);
        return seqNo;
    }

    @Test
    void lastCopyGivesUpTheEligibleOneForAReadThatNeedsAHigherCheckpoint() {
        restartPrimaryAlone();
        scheduler.runFor(10_000);
        assertThat(getEligibleNodes()).containsExactly(replicaB.getName());

        Reply<Long> barrier = cluster.getClient().sendBarrier(primary, shardId);
        scheduler.runFor(4_000);
        assertThat(barrier.isDone()).isTrue();
        assertThat(barrier.getFailure()).isNull();
        assertThat(getEligibleNodes()).isEmpty();
    }

    @Test
    void searchOnARestartedLastCopyKeepsTheOtherEligible() {
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(1_000);
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        primary.killProcess();
        primary.startProcess();
        cluster.runUntil("the copy is promoted", () -> getShard().primaryTerm() > 1);

        assertThat(awaitResult(cluster.getClient().sendBarrier(primary, shardId)))
                .isEqualTo(seqNo);
        assertThat(getEligibleNodes()).containsExactly(replicaB.getName());

        primary.eraseDisk();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void checkpointAdvancesOnlyOnceTheEndOfEligibilityIsCommitted() {
        restartPrimaryAlone();
        long checkpoint = getStatus(primary).globalCheckpoint();
        Reply<Long> barrier = cluster.getClient().sendBarrier(primary, shardId);
        scheduler.runFor(500);
        cutOffFromController(primary);
        scheduler.runFor(10_000);

        assertThat(getStatus(primary).globalCheckpoint()).isEqualTo(checkpoint);
        assertThat(barrier.getFailure()).isNotNull();
    }

    @Test
    void cutOffPrimaryAnswersNoReadAfterAnEligibleCopyHasSucceededIt() {
        indexDocument("a");
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        scheduler.runFor(100);
        cutOffFromController(primary);
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);
        cluster.runUntil("the eligible copy is promoted", () -> getShard().primaryTerm() > 1);
        List.of(replicaA, replicaB).forEach(node -> network.blockLink(node.getName(), primary.getName()));
        indexDocument("a");

        assertThat(awaitFailure(sendGet(primary, "a")).getStatus()).isEqualTo(503);
    }

    @Test
    void corruptEligibleCopyKeepsItsFilesUntilItIsNoCandidate() {
        long seqNo = indexDocument("a").getSeqNo(0);
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        network.blockLink(primary.getName(), replicaB.getName());
        replicaB.startProcess();
        scheduler.runFor(500);
        replicaB.getProcess().reportCorruption(shardId);
        scheduler.runFor(500);
        controller.setQuorum(false);
        network.unblockAllLinks();
        scheduler.runFor(2_000);
        assertThat(getStatus(replicaB).maxSeqNo()).isEqualTo(seqNo);

        controller.setQuorum(true);
        replicaA.startProcess();
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void eligibleCopyTakesAFileCopyOnlyOnceItIsNoCandidate() {
        for (int count = 0; count < 20; count++) {
            indexDocument("a");
        }
        scheduler.runFor(1_000);
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        primary.getProcess().compactCopy(shardId);
        replicaB.eraseDisk();
        AtomicBoolean offeredWhileEligible = new AtomicBoolean();
        network.holdMessages(envelope -> {
            if (envelope.message().payload() instanceof ToReplica.FileCopyOffer
                    && !getEligibleNodes().isEmpty()) {
                offeredWhileEligible.set(true);
            }
            return false;
        });
        replicaB.startProcess();
        cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaB));

        assertThat(getStatus(replicaB).recovery().mode()).isEqualTo(RecoveryStatus.Mode.FILES);
        assertThat(offeredWhileEligible).isFalse();
    }

    @Test
    void stoppingPrimaryStaysACandidateAfterAHandoffToADeadReplica() {
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(1_000);
        List.of(replicaA, replicaB).forEach(SimulatedNode::cutPower);
        primary.stopGracefully();
        cluster.runUntil("the primary has resigned", () -> getShard().primaryTerm() > 1);

        assertThat(getShard().findCandidate(primary.getName())).isNotNull();
        cluster.runUntil("the node stops", () -> primary.findProcess() == null);
        primary.startProcess();
        scheduler.runFor(15_000);
        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
    }

    @Test
    void primaryThatResignsToASilentReplicaTakesOverAgain() {
        long seqNo = indexDocument("a").getSeqNo(0);
        List.of(replicaA, replicaB).forEach(SimulatedNode::cutPower);
        startWrite(WriteAction.INDEX, "unacknowledged");
        cluster.runUntil("the primary has resigned", () -> getShard().primaryTerm() > 1);

        assertThat(getEligibleNodes()).containsExactly(primary.getName());
        scheduler.runFor(15_000);
        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
    }

    @Test
    void searchOnALastCopyThatRestartedWithUnstableOperationsKeepsTheOtherEligible() {
        stopAndAwaitRemoval(replicaA);
        long seqNo = indexDocument("a").getSeqNo(0);
        replicaB.cutPower();
        startWrite(WriteAction.INDEX, "a");
        blockClients();
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(replicaB));
        scheduler.runFor(100);
        primary.killProcess();
        primary.startProcess();
        scheduler.runFor(70_000);
        network.unblockAllLinks();

        assertThat(awaitResult(cluster.getClient().sendBarrier(primary, shardId)))
                .isEqualTo(seqNo);
        assertThat(readSeqNo(primary, "a")).isEqualTo(seqNo);
        assertThat(getEligibleNodes()).containsExactly(replicaB.getName());

        primary.eraseDisk();
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        acceptUnprovenCopy(replicaB);
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void searchOnACopyThatFailedTogetherWithTheOthersEndsTheirEligibility() {
        indexDocument("a");
        cluster.getNodes().forEach(SimulatedNode::killProcess);
        primary.startProcess();
        cluster.runUntil("the replicas are eligible", () -> getEligibleNodes().size() == 2);

        awaitResult(cluster.getClient().sendBarrier(primary, shardId));

        assertThat(getEligibleNodes()).isEmpty();
    }

    private void restartPrimaryAlone() {
        indexDocument("a");
        List.of(replicaA, replicaB).forEach(this::stopAndAwaitRemoval);
        primary.killProcess();
        primary.startProcess();
        cluster.runUntil("the copy is promoted", () -> getShard().primaryTerm() > 1);
        scheduler.runFor(100);
    }

    private List<String> getEligibleNodes() {
        return getShard().eligibleCopies().stream().map(InSyncCopy::nodeName).toList();
    }
}
