package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetentionScenarioTest extends Scenario {
    private static final long RETENTION_MILLIS = 30_000;
    private static final int MISSED_COUNT = 50;

    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT
                .withRetentionMillis(RETENTION_MILLIS)
                .withLimits(new ReplicationLimits(ReplicationLimits.WINDOW, 1 << 20, 1_000, 200, 5_000, 16_384));
    }

    @Test
    void returnWithinTheWindowReplaysOnlyTheMissedOperations() {
        overwriteWithoutReplicaA();
        // The floor has to survive a restart of every copy that knows it.
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        List.of(primary, replicaB).forEach(SimulatedNode::startProcess);
        compactAfter(RETENTION_MILLIS / 2);
        replicaA.startProcess();

        assertSeqNoOnAllCopies("a", MISSED_COUNT);
        RecoveryStatus recovery = getStatus(replicaA).recovery();
        assertThat(recovery.stage()).isEqualTo(RecoveryStatus.Stage.DONE);
        assertThat(recovery.receivedOperationCount()).isEqualTo(MISSED_COUNT);
        assertThat(recovery.receivedFileBytes()).isZero();
    }

    @Test
    void clockThatIsAheadWhenACopyOpensDoesNotEndTheWindow() {
        overwriteWithoutReplicaA();
        for (SimulatedNode node : List.of(primary, replicaB)) {
            node.cutPower();
            node.setClockOffsetMillis(10 * RETENTION_MILLIS);
            node.startProcess();
        }
        compactAfter(RETENTION_MILLIS / 2);
        replicaA.startProcess();
        assertSeqNoOnAllCopies("a", MISSED_COUNT);
        assertThat(getStatus(replicaA).recovery().mode()).isEqualTo(RecoveryStatus.Mode.OPERATIONS);
    }

    @Test
    void appendOnlyHistoryReplaysAfterTheWindow() {
        stopAndAwaitRemoval(replicaA);
        awaitResult(sendWrite(Collections.nCopies(MISSED_COUNT, WriteItem.GENERATED)));
        compactAfter(2 * RETENTION_MILLIS);
        replicaA.startProcess();

        cluster.runUntilConverged();
        assertThat(getStatus(replicaA).recovery().receivedOperationCount()).isEqualTo(MISSED_COUNT);
    }

    @Test
    void returnAfterHistoryIsGoneTakesAFileCopyThatSurvivesACrash() {
        overwriteWithoutReplicaA();
        compactAfter(2 * RETENTION_MILLIS);
        assertThat(getStatus(replicaB).retentionFloor()).isEqualTo(MISSED_COUNT);
        replicaA.startProcess();
        cluster.runUntil(
                "the file copy is under way",
                () -> getStatus(replicaA) != null
                        && getStatus(replicaA).recovery() != null
                        && getStatus(replicaA).recovery().receivedFileBytes() > 0);
        replicaA.cutPower();
        long seqNo = indexDocument("b").getSeqNo(0);
        replicaA.startProcess();

        assertSeqNoOnAllCopies("a", MISSED_COUNT);
        assertSeqNoOnAllCopies("b", seqNo);
        RecoveryStatus recovery = getStatus(replicaA).recovery();
        assertThat(recovery.mode()).isEqualTo(RecoveryStatus.Mode.FILES);
        assertThat(recovery.reason()).contains("globalCheckpoint=0 is below compacted history");
    }

    @Test
    void replayAfterAFileCopyUsesANewSession() {
        overwriteWithoutReplicaA();
        compactAfter(2 * RETENTION_MILLIS);
        Map<Class<?>, Long> sessionIdsByPayload = new HashMap<>();
        network.holdMessages(envelope -> {
            if (envelope.receiver().equals(replicaA.getName())) {
                sessionIdsByPayload.put(
                        envelope.message().payload().getClass(),
                        envelope.message().sessionId());
            }
            return false;
        });
        replicaA.startProcess();
        cluster.runUntilConverged();
        indexDocument("a");

        assertThat(sessionIdsByPayload.get(ToReplica.Replicate.class))
                .isGreaterThan(sessionIdsByPayload.get(ToReplica.FileCopyOffer.class));
    }

    @Test
    void fileCopyDoesNotStartWhileATaskOfTheSupersededOneIsPending() {
        overwriteWithoutReplicaA();
        compactAfter(2 * RETENTION_MILLIS);
        replicaA.startProcess();
        cluster.runUntil("the copy is open", () -> getStatus(replicaA) != null);
        Runnable releaseTask = replicaA.getProcess().holdNextTask();
        cluster.runUntil(
                "the first file copy begins",
                () -> getStatus(replicaA).recovery() != null
                        && getStatus(replicaA).recovery().stage() == RecoveryStatus.Stage.FILE_COPY);

        // The held task deletes every received file that is not part of the first snapshot.
        long seqNo = indexDocument("b").getSeqNo(0);
        promoteCopy(replicaB);
        scheduler.runUntil(() -> getStatus(replicaA).recovery().receivedFileBytes() > 0, 1_000);
        assertThat(getStatus(replicaA).recovery().sourceNode()).isEqualTo(replicaB.getName());
        assertThat(getStatus(replicaA).recovery().receivedFileBytes()).isZero();

        releaseTask.run();
        assertSeqNoOnAllCopies("b", seqNo);
        RecoveryStatus recovery = getStatus(replicaA).recovery();
        assertThat(recovery.receivedFileBytes()).isEqualTo(recovery.totalFileBytes());
    }

    @Test
    void compactedTombstoneRejectsOlderVersionsUntilItExpires() {
        WriteItem olderWrite = new WriteItem(WriteAction.INDEX, "a", null, -1, 0, VersionType.EXTERNAL, 3);
        writeItems(new WriteItem(WriteAction.DELETE, "a", null, -1, 0, VersionType.EXTERNAL, 5));
        compactAfter(55_000);
        assertThat(replicaB.getProcess().findStore(shardId).getUnreplayableSeqNo())
                .isZero();
        promoteCopy(replicaB);
        assertThat(writeItems(olderWrite).getOutcome(0)).isEqualTo(WriteOutcome.FAILED);

        scheduler.runFor(70_000);
        indexDocument("b");
        indexDocument("b");
        compactAfter(1_000);
        assertThat(writeItems(olderWrite).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
    }

    @Test
    void delayedMessageDoesNotLowerTheRetentionFloor() {
        network.holdNextMessage(primary.getName(), replicaA.getName());
        indexDocument("a");
        scheduler.runFor(1_000);

        assertThat(network.deliverHeldMessages()).isOne();
        scheduler.runFor(1_000);

        assertThat(getStatus(replicaA).retentionFloor()).isZero();
    }

    @Test
    void copyIsAdmittedOnlyAfterItsCheckpointIsPersisted() {
        overwriteWithoutReplicaA();
        // An fsync outlasts the admission, but the catch-up does not lag, which would delay the admission by itself.
        replicaA.setSyncMillis(40);
        replicaA.startProcess();
        cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaA));

        replicaA.cutPower();
        network.blockLink(primary.getName(), replicaA.getName());
        replicaA.startProcess();
        scheduler.runFor(100);

        assertThat(getStatus(replicaA).globalCheckpoint()).isEqualTo(MISSED_COUNT);
    }

    @Test
    void imageFromBeforeAFileCopyIsNotPromoted() {
        overwriteWithoutReplicaA();
        compactAfter(2 * RETENTION_MILLIS);
        replicaA.setSyncMillis(100);
        // An image from an earlier incarnation would be recognized without its log position.
        network.blockLink(primary.getName(), replicaA.getName());
        replicaA.startProcess();
        scheduler.runFor(1_000);
        replicaA.saveDiskImage();
        network.unblockAllLinks();
        cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaA));

        cluster.getNodes().forEach(SimulatedNode::killProcess);
        replicaA.restoreDiskImage(true);
        replicaA.startProcess();
        scheduler.runFor(20_000);

        assertThat(getStatus(replicaA).primary()).isFalse();
    }

    @Test
    void tombstoneOfANewHistoryDoesNotExpireByTheNumbersOfTheOldOne() {
        overwriteWithoutReplicaA();
        for (SimulatedNode successor : List.of(replicaB, primary)) {
            promoteCopy(successor);
            indexDocument("a");
        }
        scheduler.runFor(125_000);
        primary.cutPower();
        cutOffFromController(replicaB);
        waitUntilAbsent(primary, replicaB);
        replicaA.startProcess();
        scheduler.runFor(1_000);
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaA.getName()));
        network.unblockAllLinks();
        primary.startProcess();
        cluster.runUntilConverged();

        writeItems(new WriteItem(WriteAction.DELETE, "b", null, -1, 0, VersionType.EXTERNAL, 10));
        compactAfter(2_000);
        promoteCopy(replicaB);

        WriteItem olderWrite = new WriteItem(WriteAction.INDEX, "b", null, -1, 0, VersionType.EXTERNAL, 6);
        assertThat(writeItems(olderWrite).getOutcome(0)).isEqualTo(WriteOutcome.FAILED);
    }

    @Test
    void copyWithABlockedDiskRetainsHistoryOnlyForTheWindow() {
        replicaA.setSyncMillis(3_600_000);
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(RETENTION_MILLIS / 2);
        assertThat(getStatus(primary).retentionFloor()).isLessThan(seqNo);

        scheduler.runFor(RETENTION_MILLIS);
        assertThat(scheduler.runUntil(() -> getStatus(primary).retentionFloor() < seqNo, 20_000))
                .isFalse();
    }

    @Test
    void interruptedCatchUpStartsANewWindow() {
        overwriteWithoutReplicaA();
        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        replicaA.setSyncMillis(200);
        replicaA.startProcess();
        cluster.runUntil(
                "the replay begins",
                () -> getStatus(replicaA) != null && getStatus(replicaA).localCheckpoint() > 0);
        replicaA.killProcess();
        compactAfter(RETENTION_MILLIS * 2 / 3);

        replicaA.repairDisk();
        replicaA.startProcess();
        cluster.runUntilConverged();
        assertThat(getStatus(replicaA).recovery().mode()).isEqualTo(RecoveryStatus.Mode.OPERATIONS);
    }

    @Test
    void windowOfAnInterruptedCatchUpSurvivesAFailover() {
        overwriteWithoutReplicaA();
        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        replicaA.setSyncMillis(200);
        replicaA.startProcess();
        cluster.runUntil(
                "the replay begins",
                () -> getStatus(replicaA) != null && getStatus(replicaA).localCheckpoint() > 0);
        replicaA.killProcess();
        scheduler.runFor(100);
        promoteCopy(replicaB);
        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        assertThat(getStatus(replicaB).retentionFloor()).isLessThan(MISSED_COUNT);

        scheduler.runFor(RETENTION_MILLIS);
        assertThat(getStatus(replicaB).retentionFloor()).isGreaterThan(MISSED_COUNT);
    }

    @Test
    void copyAtTheFloodStageReleasesExpiredHistoryWithoutASession() {
        overwriteWithoutReplicaA();
        scheduler.runFor(500);
        replicaB.setDiskState(DiskState.AT_FLOOD_STAGE);
        replicaB.getProcess().setPaused(true);
        var _ = sendGet(primary, "a");
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(replicaB));
        replicaB.getProcess().setPaused(false);
        scheduler.runFor(100);
        assertThat(getStatus(replicaB).retentionFloor()).isLessThan(MISSED_COUNT);

        scheduler.runFor(2 * RETENTION_MILLIS);

        assertThat(isInSyncSet(replicaB)).isFalse();
        assertThat(getStatus(replicaB).retentionFloor()).isEqualTo(MISSED_COUNT);
    }

    @Test
    void fileCopyWithoutProgressReleasesTheHistory() {
        overwriteWithoutReplicaA();
        compactAfter(2 * RETENTION_MILLIS);
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.FileCopyChunk);
        replicaA.startProcess();
        scheduler.runFor(2_000);
        assertThat(getStatus(primary).retentionFloor()).isEqualTo(-1);

        scheduler.runFor(Math.max(RETENTION_MILLIS, Timeouts.SESSION_MILLIS));
        for (int second = 0; second < 60; second++) {
            scheduler.runFor(1_000);
            assertThat(getStatus(primary).retentionFloor()).isEqualTo(MISSED_COUNT);
        }

        network.stopHolding();
        assertSeqNoOnAllCopies("a", MISSED_COUNT);
    }

    @Test
    void fileCopyThatReachesTheFloodStageReleasesTheStaleFiles() {
        overwriteWithoutReplicaA();
        compactAfter(2 * RETENTION_MILLIS);
        network.holdMessages(envelope ->
                envelope.message().payload() instanceof ToReplica.FileCopyChunk chunk && chunk.offset() > 0);
        replicaA.startProcess();
        scheduler.runFor(2_000);
        assertThat(getStatus(replicaA).globalCheckpoint()).isZero();

        replicaA.setDiskState(DiskState.AT_FLOOD_STAGE);
        scheduler.runFor(2_000);
        assertThat(getStatus(replicaA).globalCheckpoint()).isEqualTo(-1);
        assertThat(replicaA.getProcess().listDetachedCopies()).isEmpty();

        network.stopHolding();
        replicaA.setDiskState(DiskState.NORMAL);
        assertSeqNoOnAllCopies("a", MISSED_COUNT);
    }

    @Test
    void fileCopyContinuesAtTheFloodStageIfTheStaleFilesMustBeKept() {
        beginFileCopyAtTheFloodStageBelowTheMinimum();

        network.stopHolding();
        scheduler.runFor(5_000);

        assertThat(getStatus(replicaA).globalCheckpoint()).isEqualTo(MISSED_COUNT);
        assertThat(isInSyncSet(replicaA)).isFalse();
        replicaA.setDiskState(DiskState.NORMAL);
        cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaA));
    }

    @Test
    void stalledFileCopyAtTheFloodStageReleasesTheReceivedFiles() {
        beginFileCopyAtTheFloodStageBelowTheMinimum();
        assertThat(replicaA.getProcess().listDetachedCopies()).isEmpty();

        scheduler.runFor(Timeouts.SESSION_MILLIS);

        assertThat(replicaA.getProcess().listDetachedCopies()).hasSize(1);
    }

    @Test
    void refusedFileCopyIsOfferedAtGrowingIntervalsBelowTheMinimum() {
        overwriteWithoutReplicaA();
        for (int number = 0; number < 50; number++) {
            indexDocument("new-" + number);
        }
        compactAfter(2 * RETENTION_MILLIS);
        stopAndAwaitRemoval(replicaB);
        Set<Long> sessionIds = new HashSet<>();
        network.holdMessages(envelope -> {
            if (envelope.message().payload() instanceof ToReplica.FileCopyOffer) {
                sessionIds.add(envelope.message().sessionId());
            }
            return false;
        });
        replicaA.startProcess();
        replicaA.getProcess().expectFailures();
        replicaA.setUsableBytes(100);

        scheduler.runFor(20_000);

        assertThat(sessionIds).hasSizeBetween(2, 10);
    }

    @Test
    void fileCopyThatCannotFitIsReportedAndWaitsForSpace() {
        overwriteWithoutReplicaA();
        for (int number = 0; number < 50; number++) {
            indexDocument("new-" + number);
        }
        compactAfter(2 * RETENTION_MILLIS);
        replicaA.startProcess();
        replicaA.getProcess().expectFailures();
        replicaA.setUsableBytes(100);
        scheduler.runFor(10_000);

        assertThat(getStatus(replicaA).globalCheckpoint()).isZero();
        assertThat(getShard().findAssignedCopy(replicaA.getName()).failed()).isTrue();

        replicaA.setUsableBytes(Long.MAX_VALUE);
        cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaA));
        assertSeqNoOnAllCopies("a", MISSED_COUNT);
        assertThat(getShard().findAssignedCopy(replicaA.getName()).failed()).isFalse();
    }

    @Test
    void windowOfACatchUpSurvivesTheFailureOfBothCopies() {
        overwriteWithoutReplicaA();
        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        replicaA.setSyncMillis(200);
        replicaA.startProcess();
        cluster.runUntil(
                "the replay begins",
                () -> getStatus(replicaA) != null && getStatus(replicaA).localCheckpoint() > 0);
        List.of(primary, replicaA).forEach(SimulatedNode::killProcess);
        primary.startProcess();
        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        assertThat(getStatus(replicaB).retentionFloor()).isLessThan(MISSED_COUNT);

        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        assertThat(getStatus(replicaB).retentionFloor()).isGreaterThan(MISSED_COUNT);
    }

    @Test
    void failoverDoesNotRestartTheWindowOfACopyThatStayedAway() {
        overwriteWithoutReplicaA();
        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        primary.killProcess();
        primary.startProcess();

        scheduler.runFor(RETENTION_MILLIS * 2 / 3);
        assertThat(getStatus(replicaB).retentionFloor()).isGreaterThan(MISSED_COUNT);
    }

    @Test
    void eligibleCopiesAtTheFloodStageDoNotRetainHistoryForEachOther() {
        List<SimulatedNode> replicas = List.of(replicaA, replicaB);
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.Probe);
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(300);
        replicas.forEach(node -> node.getProcess().setPaused(true));
        waitUntilAbsent(replicaA, replicaB);
        var _ = sendGet(primary, "a");
        cluster.runUntil(
                "the replicas are eligible", () -> getShard().eligibleCopies().size() == 2);
        replicas.forEach(node -> node.setDiskState(DiskState.AT_FLOOD_STAGE));
        replicas.forEach(node -> node.getProcess().setPaused(false));
        scheduler.runFor(100);
        assertThat(getStatus(replicaB).retentionFloor()).isLessThan(seqNo);

        scheduler.runFor(2 * RETENTION_MILLIS);

        assertThat(getShard().eligibleCopies()).hasSize(2);
        assertThat(getStatus(replicaB).retentionFloor()).isEqualTo(seqNo);
    }

    @Test
    void copyThatReachesTheFloodStageInACatchUpKeepsWhatOthersHaveNotPersisted() {
        overwriteWithoutReplicaA();
        scheduler.runFor(5_000);
        network.holdMessages(envelope -> envelope.sender().equals(replicaA.getName())
                && envelope.message().payload() instanceof ToPrimary.Acknowledgment acknowledgment
                && acknowledgment.persistedGlobalCheckpoint() >= MISSED_COUNT);
        replicaA.startProcess();
        cluster.runUntil(
                "the copy has replayed",
                () -> getStatus(replicaA) != null && getStatus(replicaA).globalCheckpoint() == MISSED_COUNT);
        long seqNo = indexDocument("a").getSeqNo(0);
        cluster.runUntil(
                "the copy has the checkpoint", () -> getStatus(replicaA).globalCheckpoint() == seqNo);
        replicaB.cutPower();
        replicaA.setDiskState(DiskState.AT_FLOOD_STAGE);
        scheduler.runFor(RETENTION_MILLIS / 2);

        assertThat(getStatus(replicaA).retentionFloor()).isLessThan(seqNo);
    }

    @Test
    void copyAtTheFloodStageReleasesNothingWithUnconfirmedMetadata() {
        overwriteWithoutReplicaA();
        scheduler.runFor(500);
        replicaB.setDiskState(DiskState.AT_FLOOD_STAGE);
        replicaB.getProcess().setPaused(true);
        var _ = sendGet(primary, "a");
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(replicaB));
        replicaB.getProcess().setPaused(false);
        scheduler.runFor(3_000);
        cutOffFromController(replicaB);

        scheduler.runFor(2 * RETENTION_MILLIS);

        assertThat(getStatus(replicaB).retentionFloor()).isLessThan(MISSED_COUNT);
    }

    private void beginFileCopyAtTheFloodStageBelowTheMinimum() {
        overwriteWithoutReplicaA();
        compactAfter(2 * RETENTION_MILLIS);
        stopAndAwaitRemoval(replicaB);
        network.holdMessages(envelope ->
                envelope.message().payload() instanceof ToReplica.FileCopyChunk chunk && chunk.offset() > 0);
        replicaA.startProcess();
        scheduler.runFor(2_000);
        replicaA.setDiskState(DiskState.AT_FLOOD_STAGE);
        scheduler.runFor(2_000);
    }

    private void overwriteWithoutReplicaA() {
        indexDocument("a");
        scheduler.runFor(1_000);
        stopAndAwaitRemoval(replicaA);
        for (int number = 0; number < MISSED_COUNT; number++) {
            indexDocument("a");
        }
    }

    private void compactAfter(long delayMillis) {
        scheduler.runFor(delayMillis);
        List.of(primary, replicaB).forEach(node -> node.getProcess().compactCopy(shardId));
    }
}
