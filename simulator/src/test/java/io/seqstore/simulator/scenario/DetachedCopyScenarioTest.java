package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No copy is destroyed at once, and metadata alone empties no shard. */
class DetachedCopyScenarioTest extends Scenario {
    private static final long RETENTION_MILLIS = 30_000;

    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT.withRetentionMillis(RETENTION_MILLIS);
    }

    @Test
    void unassignedFilesAreKeptForTheRetentionWindow() {
        SimulatedNode node = unassignReplica();
        node.cutPower();
        node.startProcess();
        node.setClockOffsetMillis(ClusterSpec.UNLIMITED_MILLIS);

        assertDetachedCountAfter(RETENTION_MILLIS - 2_000, node, 1);
        assertDetachedCountAfter(5_000, node, 0);
    }

    @Test
    void filesOfAnUnavailableShardOutliveTheRetentionWindow() {
        SimulatedNode node = unassignReplica();
        List<SimulatedNode> others =
                cluster.getNodes().stream().filter(this::isInSyncSet).toList();
        others.forEach(SimulatedNode::cutPower);

        assertDetachedCountAfter(2 * RETENTION_MILLIS, node, 1);
    }

    @Test
    void filesOfAShardWithTooFewCopiesOutliveTheRetentionWindow() {
        indexDocument("a");
        replicaA.getProcess().reportCorruption(shardId);
        assertDetachedCountAfter(3_000, replicaA, 1);
        List.of(replicaB, primary).forEach(this::stopAndAwaitRemoval);

        assertDetachedCountAfter(2 * RETENTION_MILLIS, replicaA, 1);
    }

    @Test
    void unconfirmedMetadataDeletesNoDetachedFiles() {
        SimulatedNode node = unassignReplica();
        controller.setQuorum(false);

        assertDetachedCountAfter(2 * RETENTION_MILLIS, node, 1);

        controller.setQuorum(true);
        assertDetachedCountAfter(3_000, node, 0);
    }

    @Test
    void returningQuorumThatHasNotNoticedTheLossOfTheOtherCopiesDeletesNoFiles() {
        SimulatedNode node = unassignReplica();
        loseAssignedCopiesDuringOutage(2 * RETENTION_MILLIS);

        assertDetachedCountAfter(4 * RETENTION_MILLIS, node, 1);
    }

    @Test
    void diskThatFilledDuringAnOutageKeepsTheLastFiles() {
        SimulatedNode node = unassignReplica();
        loseAssignedCopiesDuringOutage(10_000);
        node.setDiskState(DiskState.ABOVE_LOW_WATERMARK);

        assertDetachedCountAfter(4 * RETENTION_MILLIS, node, 1);
    }

    @Test
    void primaryWhoseReplicaIsLostPermitsNoDeletion() {
        SimulatedNode node = unassignReplica();
        network.blockLink(primary.getName(), SimulatedController.ADDRESS);
        (node.equals(replicaA) ? replicaB : replicaA).cutPower();
        node.setDiskState(DiskState.ABOVE_LOW_WATERMARK);

        assertDetachedCountAfter(4 * RETENTION_MILLIS, node, 1);
    }

    @Test
    void fullDiskKeepsUnassignedFilesIfTheOtherCopiesHaveJustFailed() {
        indexDocument("a");
        cluster.setReplicaCount(1);
        cluster.runUntil(
                "a copy is unassigned", () -> getShard().assignedCopies().size() == 2);
        SimulatedNode node = isInSyncSet(replicaA) ? replicaB : replicaA;
        node.setDiskState(DiskState.ABOVE_LOW_WATERMARK);
        node.killProcess();
        loseAssignedCopiesDuringOutage(10_000);
        assertThat(node.hasCopyFiles()).isTrue();

        node.startProcess();
        cluster.runUntil("the files are released", () -> !node.hasCopyFiles());

        assertThat(controller.getMetadata().hasStartedPrimary(getShard())).isTrue();
        assertThat(controller.getMetadata().getNode(node.getName()).diskState())
                .isEqualTo(DiskState.ABOVE_LOW_WATERMARK);
        assertDetachedCountAfter(4 * RETENTION_MILLIS, node, 1);
    }

    @Test
    void diskThatNeedsSpaceDeletesFilesOnlyOfAGreenShard() {
        indexDocument("a");
        replicaA.getProcess().reportCorruption(shardId);
        assertDetachedCountAfter(3_000, replicaA, 1);
        cluster.runUntilConverged();
        stopAndAwaitRemoval(replicaB);

        replicaA.setDiskState(DiskState.ABOVE_LOW_WATERMARK);
        assertDetachedCountAfter(3_000, replicaA, 1);
        replicaB.startProcess();

        assertDetachedCountAfter(3_000, replicaA, 0);
    }

    @Test
    void newHistoryKeepsTheFilesThatItReplaces() {
        forcePromoteStaleReplica();
        assertThat(replicaB.getProcess().listDetachedCopies())
                .extracting(DetachedCopy::historyId)
                .containsExactly(1L);
    }

    @Test
    void diskThatNeedsSpaceKeepsAReplacedHistoryForTheRetentionWindow() {
        forcePromoteStaleReplica();
        replicaB.setDiskState(DiskState.ABOVE_LOW_WATERMARK);

        assertDetachedCountAfter(RETENTION_MILLIS / 2, replicaB, 1);
        assertDetachedCountAfter(RETENTION_MILLIS, replicaB, 0);
    }

    @Test
    void deletionOfTheIndexDeletesAllFilesAlsoOnANodeThatWasAbsent() {
        SimulatedNode detachedNode = unassignReplica();
        primary.killProcess();

        controller.commitCommand(
                new Command.Transaction(2, List.of(new MetadataChange.DeleteIndex(shardId.indexId()))));
        primary.startProcess();

        assertDetachedCountAfter(2_000, detachedNode, 0);
        assertThat(primary.getProcess().listDetachedCopies()).isEmpty();
        assertThat(cluster.getNodes()).noneMatch(SimulatedNode::hasCopyFiles);
    }

    @Test
    void indexThatIsMerelyAbsentFromTheMetadataKeepsItsFiles() {
        indexDocument("a");

        applyFalseMetadata(replicaA, List.of(shardId.indexId()), List.of());

        assertDetachedCountAfter(2 * RETENTION_MILLIS, replicaA, 1);
    }

    @Test
    void metadataOfANewShardDoesNotEmptyAShardThatHadData() {
        indexDocument("a");
        ShardMetadata newShard =
                ShardMetadata.createUnassigned(shardId).withAssignedCopy(AssignedCopy.of(100, replicaA.getName()));

        applyFalseMetadata(replicaA, List.of(), List.of(newShard));

        assertDetachedCountAfter(2_000, replicaA, 1);
        assertThat(getStatus(replicaA)).isNull();
    }

    @Test
    void nodeWithoutFilesDoesNotBecomeThePrimaryOfAnExistingHistory() {
        SimulatedNode node = unassignReplica();
        InSyncCopy member = new InSyncCopy(100, node.getName(), controller.getIncarnation(node.getName()));
        ShardMetadata movedShard = getShard()
                .withAssignedCopies(List.of(AssignedCopy.of(100, node.getName())))
                .withInSyncCopies(List.of(member))
                .withPrimary(node.getName());

        applyFalseMetadata(node, List.of(), List.of(movedShard));

        scheduler.runFor(2_000);
        assertThat(getStatus(node)).isNull();
    }

    /** Gives the node metadata that no correct controller would commit, and no other from then on. */
    private void applyFalseMetadata(SimulatedNode node, List<Long> deletedIndexIds, List<ShardMetadata> shards) {
        cutOffFromController(node);
        cluster.runUntil("the copy is removed", () -> !isInSyncSet(node));
        ClusterMetadata metadata = controller.getMetadata();
        ClusterMetadata falseMetadata = metadata.applyDelta(new MetadataDelta(
                metadata.getVersion(),
                metadata.getVersion() + 1,
                metadata.getClusterUuid(),
                List.of(),
                List.of(),
                List.of(),
                deletedIndexIds,
                shards,
                List.of(),
                List.of()));
        node.getProcess().runOnHost(host -> host.applyMetadata(falseMetadata));
    }

    /** The nodes stop without closing their connections, so the controller lists their copies as started when it returns. */
    private void loseAssignedCopiesDuringOutage(long outageMillis) {
        controller.setQuorum(false);
        scheduler.runFor(outageMillis);
        cluster.getNodes().stream()
                .filter(this::isInSyncSet)
                .forEach(node -> node.getProcess().setPaused(true));
        controller.setQuorum(true);
        assertThat(controller.getMetadata().hasStartedPrimary(getShard())).isTrue();
    }

    private void forcePromoteStaleReplica() {
        indexDocument("a");
        stopAndAwaitRemoval(replicaA);
        indexDocument("b");
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.startProcess();
        waitUntilAbsent(primary, replicaB);
        controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaA.getName()));
        List.of(primary, replicaB).forEach(SimulatedNode::startProcess);

        assertSeqNoOnAllCopies("b", -1);
    }

    private SimulatedNode unassignReplica() {
        indexDocument("a");
        cluster.setReplicaCount(1);
        cluster.runUntil(
                "a copy is unassigned", () -> getShard().assignedCopies().size() == 2);
        SimulatedNode node = isInSyncSet(replicaA) ? replicaB : replicaA;
        assertDetachedCountAfter(500, node, 1);
        assertThat(node.hasCopyFiles()).isFalse();
        return node;
    }

    private void assertDetachedCountAfter(long delayMillis, SimulatedNode node, int expectedCount) {
        scheduler.runFor(delayMillis);
        assertThat(node.getProcess().listDetachedCopies()).hasSize(expectedCount);
    }
}
