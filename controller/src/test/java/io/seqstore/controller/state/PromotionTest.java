package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.controller.allocation.PromotionAdvisor;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The choice of a primary among copies that have restarted, and what an operator is told and allowed. */
class PromotionTest {
    private static final long DAY_MILLIS = 86_400_000;
    private static final List<String> NODES = List.of("n0", "n1", "n2");

    private final ModelCluster cluster = new ModelCluster(3, 3);
    private String primary;
    private String replicaA;
    private String replicaB;

    @BeforeEach
    void createShard() {
        cluster.createIndex("logs", 1);
        cluster.settleShards();
        primary = getShard().primaryNode();
        List<String> replicas =
                NODES.stream().filter(name -> !name.equals(primary)).toList();
        replicaA = replicas.getFirst();
        replicaB = replicas.getLast();
    }

    @Test
    void copyWithoutEvidenceWaitsWithoutATimeoutAndTheExplanationNamesTheAbsentNodes() {
        cluster.setNodeState(NodeState.ABSENT, NODES);
        restartAndReport(replicaA, 10);
        cluster.advanceTime(DAY_MILLIS);
        restartAndReport(replicaB, 10);
        cluster.advanceTime(DAY_MILLIS);

        assertThat(getShard().primaryNode()).isNull();
        assertThat(explainShard()).contains("waits for the nodes [" + primary + "]", "DELETE /_cluster/nodes/NAME");
    }

    @Test
    void provenCopyWaitsForASilentLiveNodeOnlyForABoundedTimeDespiteAClockJump() {
        cluster.setNodeState(NodeState.ABSENT, NODES);
        cluster.restartNode(replicaA, "disk", 0);
        cluster.recordFinalPosition(replicaB, 0);
        restartAndReport(replicaB, 10);
        cluster.advanceTime(-500_000);
        assertThat(getShard().primaryNode()).isNull();

        cluster.advanceTime(PrimarySelector.REPORT_TIMEOUT_MILLIS);
        assertThat(getShard().primaryNode()).isEqualTo(replicaB);
    }

    @ParameterizedTest
    @CsvSource({"100, 0, true", "99, 0, false", "100, -1, false", "100, 10, false"})
    void diskIsTrustedAgainAfterStartsOnEmptyDisksUnlessItIsAnImage(
            long logPosition, long incarnationOffset, boolean trusted) {
        long incarnation = cluster.getMetadata().getNode(replicaA).incarnation();
        cluster.applyCommand(new Command.RecordLogPosition(replicaA, incarnation, 100));
        cluster.setNodeState(NodeState.ABSENT, NODES);
        NODES.forEach(name -> cluster.restartNode(name, "empty", 0));
        cluster.restartNode(replicaA, "empty", 0);
        cluster.restartNode(replicaA, "other-empty", 0);

        // The first process ends before it has recorded its incarnation.
        restartOnFirstDisk(replicaA, incarnation + incarnationOffset, logPosition);
        restartOnFirstDisk(replicaA, incarnation + incarnationOffset, logPosition);
        NODES.forEach(name ->
                cluster.applyCommand(cluster.createReport(getShard(), name, true, name.equals(replicaA) ? 10 : -1)));

        assertThat(getShard().primaryNode()).isNull();
        assertThat(createAdvisor().isUnprovenLastCopy(replicaA)).isEqualTo(trusted);
        assertThat(getShard().historyId()).isOne();
        assertThat(getShard().findAssignedCopy(replicaA).mayHaveMissedWrites()).isEqualTo(!trusted);
    }

    @Test
    void returnedDiskIsNotTrustedForACopyThatWasAdmittedOnAnother() {
        long incarnation = cluster.getMetadata().getNode(replicaA).incarnation();
        cluster.executeTransaction(new MetadataChange.CreateIndex(
                "scratch", Map.of("number_of_shards", "3", "number_of_replicas", "0"), "{}"));
        cluster.settleShards();
        ShardId shardId = getShard().shardId();
        cluster.restartNode(replicaA, "empty", 0);
        assertThat(cluster.applyNodeResponses(shard -> shard.shardId().equals(shardId)))
                .isTrue();

        restartOnFirstDisk(replicaA, incarnation, 0);

        assertThat(cluster.getMetadata().getShards())
                .filteredOn(shard -> shard.findCandidate(replicaA) != null)
                .hasSize(2)
                .allSatisfy(shard -> assertThat(
                                cluster.getMetadata().isDiskTrusted(shard, shard.findAssignedCopy(replicaA)))
                        .isEqualTo(!shard.shardId().equals(shardId)));
    }

    @Test
    void copyThatFailedWithUnknownContentIsAwaited() {
        cluster.setNodeState(NodeState.ABSENT, NODES);
        NODES.forEach(name -> cluster.restartNode(name, "disk", 0));
        cluster.applyCommand(new Command.ReportCopy(new CopyReport(
                getShard().shardId(),
                primary,
                cluster.getMetadata().getNode(primary).incarnation(),
                getShard().inSyncVersion(),
                1,
                CopyReport.Condition.FAILED,
                1,
                CopyContent.EMPTY)));
        List.of(replicaA, replicaB).forEach(name -> reportCopy(name, 10));
        cluster.advanceTime(DAY_MILLIS);

        assertThat(getShard().primaryNode()).isNull();
    }

    @Test
    void newCopyDoesNotInheritTheReportOfAnUnassignedOne() {
        cluster.executeTransaction(new MetadataChange.CreateIndex(
                "scratch", Map.of("number_of_shards", "3", "number_of_replicas", "0"), "{}"));
        cluster.settleShards();
        cluster.createIndex("new", 1);
        Supplier<ShardMetadata> newShard = () -> cluster.getMetadata().getShards().stream()
                .filter(shard -> shard.primaryTerm() == 0)
                .findFirst()
                .orElseThrow();
        ShardId shardId = newShard.get().shardId();
        cluster.applyCommand(cluster.createReport(newShard.get(), replicaA, true, -1));
        cluster.setNodeState(NodeState.ABSENT, List.of(replicaA));
        cluster.applyCommand(new Command.RemoveNode(replicaA));
        cluster.setNodeState(NodeState.LIVE, List.of(replicaA));
        assertThat(newShard.get().findAssignedCopy(replicaA)).isNotNull();

        cluster.advanceTime(DAY_MILLIS);
        cluster.applyCommand(new Command.Tick());
        cluster.advanceTime(DAY_MILLIS);

        assertThat(cluster.getMetadata().getShard(shardId).inSyncCopies()).isEmpty();
    }

    @Test
    void delayedReportDoesNotReplaceALaterOne() {
        cluster.setNodeState(NodeState.ABSENT, NODES);
        restartAndReport(replicaA, 30);
        reportCopy(replicaA, 10);
        restartAndReport(replicaB, 20);
        restartAndReport(primary, 20);

        assertThat(getShard().primaryNode()).isEqualTo(replicaA);
    }

    @Test
    void copyThatTheSurvivingMetadataShowsAsRemovedCanBeTheMostAdvanced() {
        requestCandidates(List.of(primary, replicaB), List.of());
        cluster.applyCommand(new Command.AcceptMetadataLoss(1));
        reportCopy(primary, 10);
        reportCopy(replicaB, 10);
        cluster.advanceTime(DAY_MILLIS);
        assertThat(getShard().primaryNode()).isNull();

        reportCopy(replicaA, 20);
        assertThat(getShard().inSyncCopies()).extracting(InSyncCopy::nodeName).containsExactly(replicaA);
        assertThat(getShard().primaryTerm()).isGreaterThan(Command.AcceptMetadataLoss.SKIPPED_COUNT);
    }

    @Test
    void metadataLossKeepsTheHistoryOnlyIfEveryCopyWasCompared() {
        cluster.applyCommand(new Command.AcceptMetadataLoss(1));
        NODES.forEach(name -> reportCopy(name, name.equals(replicaB) ? 10 : 20));
        assertThat(getShard().historyId()).isOne();
        assertThat(getShard().inSyncCopies())
                .extracting(InSyncCopy::nodeName)
                .containsExactlyInAnyOrder(primary, replicaA);

        cluster.settleShards();
        cluster.setNodeState(NodeState.ABSENT, List.of(replicaB));
        cluster.applyCommand(new Command.AcceptMetadataLoss(2));
        List.of(primary, replicaA).forEach(name -> reportCopy(name, 20));
        assertThat(explainShard()).contains("waits for the nodes [" + replicaB + "]");
        cluster.applyCommand(new Command.RemoveNode(replicaB));
        assertThat(getShard().primaryNode()).isNotNull();
        assertThat(getShard().historyId()).isGreaterThan(Command.AcceptMetadataLoss.SKIPPED_COUNT);
    }

    @Test
    void forcedPromotionMustNotBypassAnEligibleCopy() {
        requestCandidates(List.of(primary, replicaB), List.of());
        requestCandidates(List.of(primary), List.of(replicaB));
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        assertThatThrownBy(() -> cluster.applyCommand(
                        new Command.PromoteStaleCopy(getShard().shardId(), 1, replicaA)))
                .hasMessageContaining("eligible copy on the running node [" + replicaB + "]");

        cluster.setNodeState(NodeState.ABSENT, List.of(replicaB));
        assertThat(createAdvisor().findBypassedNodes(replicaA, false)).containsExactly(replicaB);
        assertThat(createAdvisor().findBypassedNodes(replicaA, true)).containsExactlyInAnyOrder(primary, replicaB);
    }

    @Test
    void removedCopyThatMissedNoWriteIsRecommendedUnlessItsFilesAreGone() {
        requestCandidates(List.of(primary, replicaB), List.of());
        requestCandidates(List.of(primary), List.of());
        cluster.restartNode(primary, "new-disk", 0);
        reportCopy(replicaB, 10);
        assertThat(explainShard()).contains("nodes [" + replicaB + "], whose copies hold every acknowledged write");
        assertThat(createAdvisor().findBypassedNodes(replicaA, false)).containsExactly(replicaB);
        assertThat(createAdvisor().findBypassedNodes(replicaB, false)).isEmpty();

        restartAndReport(replicaB, -1);
        assertThat(createAdvisor().findBypassedNodes(replicaA, false)).isEmpty();
    }

    @Test
    void lostNodeReleasesAWaitingShardAlthoughItHoldsTheLastCopyOfAnother() {
        ShardId shardId = getShard().shardId();
        cluster.executeTransaction(new MetadataChange.CreateIndex(
                "scratch", Map.of("number_of_shards", "3", "number_of_replicas", "0"), "{}"));
        cluster.settleShards();
        cluster.setNodeState(NodeState.ABSENT, NODES);
        List.of(replicaA, replicaB).forEach(name -> cluster.restartNode(name, "disk", 0));
        cluster.settleShards();
        assertThat(cluster.getMetadata().getShard(shardId).primaryNode()).isNull();

        cluster.applyCommands(List.of(new Command.RemoveNode(primary)));
        cluster.settleShards();

        assertThat(cluster.getMetadata().getShard(shardId).primaryNode()).isIn(replicaA, replicaB);
        assertThat(cluster.getMetadata().getShards())
                .filteredOn(shard -> shard.findCandidate(primary) != null)
                .hasSize(1);
        assertThatThrownBy(() -> cluster.applyCommand(new Command.RemoveNode(primary)))
                .hasMessageContaining("last copy of shard [scratch]");
        cluster.restartNode(primary, "disk", 0);
        cluster.settleShards();
        assertThat(cluster.getMetadata().getShards()).allMatch(cluster.getMetadata()::hasStartedPrimary);
    }

    @Test
    void processOnACopiedDirectoryDoesNotReplaceTheRunningNode() {
        long incarnation = cluster.getMetadata().getNode(primary).incarnation();
        Endpoint endpoint = new Endpoint("clone", 9300);
        Command registration = new Command.RegisterNode(
                new NodeDescriptor(primary, "rack-0", "clone", endpoint, endpoint, false, true),
                incarnation,
                -1,
                "disk",
                incarnation,
                0);

        assertThatThrownBy(() -> cluster.applyCommand(registration)).hasMessageContaining("is in use");

        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        assertThat(cluster.applyCommand(registration)).isGreaterThan(incarnation);
    }

    @Test
    void diskIsTrustedAgainAfterAStartOnAnOldCopyOfIt() {
        long incarnation = cluster.getMetadata().getNode(primary).incarnation();
        cluster.applyCommand(new Command.RecordLogPosition(primary, incarnation, 100));
        restartOnFirstDisk(primary, incarnation, 50);
        assertThat(isDiskTrusted(primary)).isFalse();
        // The copy has run since, and has used the positions again.
        restartOnFirstDisk(primary, cluster.getMetadata().getNode(primary).incarnation(), 200);
        assertThat(isDiskTrusted(primary)).isFalse();

        restartOnFirstDisk(primary, incarnation, 100);

        assertThat(isDiskTrusted(primary)).isTrue();
    }

    /** The node was cut off and copied at position 100, and may have acknowledged more since. */
    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, false", "true, true, true"})
    void soleCandidateAtAnotherAddressNeedsAFinalPosition(boolean moved, boolean positionFinal, boolean promoted) {
        requestCandidates(List.of(primary), List.of());
        NodeMetadata node = cluster.getMetadata().getNode(primary);
        cluster.applyCommand(new Command.RecordLogPosition(primary, node.incarnation(), 100));
        if (positionFinal) {
            cluster.recordFinalPosition(primary, 100);
        }
        cluster.setNodeState(NodeState.ABSENT, NODES);
        Endpoint endpoint = moved ? new Endpoint("clone", 9300) : node.transportEndpoint();
        var descriptor = new NodeDescriptor(primary, "rack-0", "clone", endpoint, endpoint, false, true);

        cluster.applyCommand(
                new Command.RegisterNode(descriptor, node.incarnation(), -1, "disk", node.incarnation(), 100));
        // Neither a second start at that address nor one on an empty disk confirms the first.
        long incarnation = cluster.getMetadata().getNode(primary).incarnation();
        cluster.applyCommand(new Command.RegisterNode(descriptor, incarnation, -2, "empty", Long.MAX_VALUE, 0));
        restartOnFirstDisk(primary, incarnation, 100);
        reportCopy(primary, 10);

        assertThat(getShard().primaryNode()).isEqualTo(promoted ? primary : null);
        assertThat(createAdvisor().isUnprovenLastCopy(primary)).isEqualTo(!promoted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orderlyStopExcusesAnotherAddressButNoMissingCandidate(boolean isSoleCandidate) {
        if (isSoleCandidate) {
            requestCandidates(List.of(primary), List.of());
        }
        long incarnation = cluster.getMetadata().getNode(primary).incarnation();
        cluster.setNodeState(NodeState.ABSENT, NODES);
        Endpoint endpoint = new Endpoint("container", 9300);
        var descriptor = new NodeDescriptor(primary, "rack-0", "container", endpoint, endpoint, false, true);

        cluster.applyCommand(
                new Command.RegisterNode(descriptor, incarnation, -1, "disk", incarnation, 100, List.of(), true, true));
        reportCopy(primary, 10);

        assertThat(getShard().primaryNode()).isEqualTo(isSoleCandidate ? primary : null);
    }

    @Test
    void lastUnprovenCopyIsPromotedOnlyByAnOperatorWhoNamesTheLostNodes() {
        cluster.setNodeState(NodeState.ABSENT, NODES);
        restartAndReport(replicaA, 10);
        cluster.applyCommand(new Command.RemoveNode(primary));
        assertThatThrownBy(() -> cluster.applyCommand(new Command.RemoveNode(replicaB)))
                .hasMessageContaining("promote-stale");
        reportCopy(replicaA, 10);
        cluster.advanceTime(DAY_MILLIS);
        assertThat(explainShard()).contains("waits for the nodes [" + replicaB + "]", "promote-stale --all-shards");
        assertThat(createAdvisor().findBypassedNodes(replicaA, false)).containsExactly(replicaB);

        cluster.applyCommand(new Command.PromoteStaleCopy(getShard().shardId(), 1, replicaA));

        assertThat(getShard().primaryNode()).isEqualTo(replicaA);
        assertThat(getShard().historyId()).isEqualTo(2);
    }

    @Test
    void unprovenCopyIsNotForcedWhileAnotherCandidateRuns() {
        cluster.setNodeState(NodeState.ABSENT, NODES);
        List.of(replicaA, replicaB).forEach(name -> restartAndReport(name, 10));

        assertThatThrownBy(() -> cluster.applyCommand(
                        new Command.PromoteStaleCopy(getShard().shardId(), 1, replicaA)))
                .hasMessageContaining("on the running node");
    }

    private boolean isDiskTrusted(String nodeName) {
        return cluster.getMetadata().isDiskTrusted(getShard(), getShard().findAssignedCopy(nodeName));
    }

    private ShardMetadata getShard() {
        return cluster.getMetadata().getShards().iterator().next();
    }

    private PromotionAdvisor createAdvisor() {
        return new PromotionAdvisor(cluster.getMetadata(), getShard());
    }

    private String explainShard() {
        return AllocationExplainer.explainShard(cluster.getMetadata(), getShard());
    }

    private void restartAndReport(String nodeName, long maxSeqNo) {
        cluster.restartNode(nodeName, "disk", 0);
        reportCopy(nodeName, maxSeqNo);
    }

    private void reportCopy(String nodeName, long maxSeqNo) {
        cluster.applyCommand(cluster.createReport(getShard(), nodeName, true, maxSeqNo));
    }

    private void requestCandidates(List<String> inSyncNodes, List<String> eligibleNodes) {
        ShardMetadata shard = getShard();
        cluster.applyCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shard.shardId(),
                shard.primaryTerm(),
                shard.inSyncVersion(),
                inSyncNodes.stream().map(shard::findCandidate).toList(),
                eligibleNodes.stream().map(shard::findCandidate).toList(),
                null,
                null)));
    }

    private void restartOnFirstDisk(String name, long diskIncarnation, long logPosition) {
        NodeMetadata node = cluster.getMetadata().getNode(name);
        cluster.applyCommand(new Command.RegisterNode(
                node.descriptor(), node.incarnation(), -node.incarnation(), "disk", diskIncarnation, logPosition));
    }
}
