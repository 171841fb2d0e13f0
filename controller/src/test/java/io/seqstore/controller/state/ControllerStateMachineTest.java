package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.server.RebalanceScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerStateMachineTest {
    private static final long DELAYED_TIMEOUT_MILLIS = 600_000;

    private final ModelCluster cluster = new ModelCluster(6, 3);
    private String primary;
    private List<String> replicas;
    private List<String> holders;

    @BeforeEach
    void createShard() {
        cluster.createIndex("logs", 1);
        cluster.settleShards();
        primary = getShard().primaryNode();
        holders = getAssignedNodes();
        replicas = holders.stream().filter(name -> !name.equals(primary)).toList();
    }

    @Test
    void newShardStartsInTermOneOnDistinctRacks() {
        assertThat(getShard().primaryTerm()).isEqualTo(1);
        assertThat(getShard().inSyncCopies())
                .extracting(
                        copy -> cluster.getMetadata().getNode(copy.nodeName()).rack())
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void promotionKeepsTheInSyncSetAndFencesTheOldPrimary() {
        ShardMetadata before = getShard();
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        requestInSyncSet(
                before.primaryTerm(),
                getShard().inSyncVersion(),
                List.of(getShard().findPrimary()));
        requestInSyncSet(2, before.inSyncVersion(), List.of(getShard().findPrimary()));
        assertThat(getShard().primaryNode()).isIn(replicas);
        assertThat(getShard().primaryTerm()).isEqualTo(2);
        assertThat(getShard().inSyncCopies()).isEqualTo(before.inSyncCopies());
    }

    @Test
    void matchingRequestIsCommittedEvenIfItChangesNothing() {
        ShardMetadata before = getShard();
        requestInSyncSet(1, before.inSyncVersion(), before.inSyncCopies());
        assertThat(getShard().inSyncVersion()).isGreaterThan(before.inSyncVersion());
    }

    @Test
    void restartedPrimaryYieldsToACopyThatHasNotRestarted() {
        cluster.restartNode(replicas.getFirst(), "disk", 0);
        cluster.restartNode(primary, "disk", 0);
        assertThat(getShard().primaryNode()).isEqualTo(replicas.getLast());
    }

    @Test
    void mostAdvancedCopyWinsAfterAllHaveRestarted() {
        cluster.setNodeState(NodeState.ABSENT, holders);
        holders.forEach(name -> cluster.restartNode(name, "disk", 0));
        reportCopy(primary, true, 10);
        reportCopy(replicas.getFirst(), true, 30);
        assertThat(getShard().primaryNode()).isNull();
        reportCopy(replicas.getLast(), true, 20);
        assertThat(getShard().primaryNode()).isEqualTo(replicas.getFirst());
        assertThat(cluster.getMetadata().hasStartedPrimary(getShard())).isTrue();
    }

    @Test
    void oldAndErasedDisksAreNeverCandidatesEvenAfterAnotherRestart() {
        cluster.applyCommand(new Command.RecordLogPosition(
                primary, cluster.getMetadata().getNode(primary).incarnation(), 500));
        cluster.setNodeState(NodeState.ABSENT, holders);
        cluster.restartNode(primary, "disk", 499);
        cluster.restartNode(primary, "disk", 900);
        cluster.restartNode(replicas.getFirst(), "new-disk", 0);
        cluster.settleShards();
        cluster.advanceTime(DELAYED_TIMEOUT_MILLIS);
        assertThat(getShard().primaryNode()).isNull();
        assertThatThrownBy(() -> cluster.applyCommand(new Command.RemoveNode(replicas.getLast())))
                .hasMessageContaining("last copy");
        cluster.recordFinalPosition(replicas.getLast(), 0);
        cluster.restartNode(replicas.getLast(), "disk", 0);
        cluster.settleShards();
        assertThat(getShard().primaryNode()).isEqualTo(replicas.getLast());
    }

    @Test
    void diskMustRecordOnlyTheIncarnationsThatReportedOrWereAdmitted() {
        long first = cluster.getMetadata().getNode(primary).incarnation();
        cluster.setNodeState(NodeState.ABSENT, holders);
        // Each of these processes stops before it has recorded its incarnation.
        assertThat(registerPrimaryFromDisk(first).oldestTrustedIncarnation()).isEqualTo(first);
        NodeMetadata reporting = registerPrimaryFromDisk(first);
        assertThat(reporting.oldestTrustedIncarnation()).isEqualTo(first);
        cluster.applyCommand(new Command.RecordLogPosition(primary, reporting.incarnation(), 0));
        assertThat(registerPrimaryFromDisk(first).oldestTrustedIncarnation()).isGreaterThan(reporting.incarnation());
    }

    @Test
    void diskFromBeforeAPromotionIsOldWithoutAnyRecordedPosition() {
        long first = cluster.getMetadata().getNode(primary).incarnation();
        cluster.setNodeState(NodeState.ABSENT, holders);
        cluster.recordFinalPosition(primary, 0);
        long promoted = registerPrimaryFromDisk(first).incarnation();
        reportCopy(primary, true, 5);
        assertThat(getShard().isPrimary(primary, promoted)).isTrue();
        assertThat(registerPrimaryFromDisk(first).oldestTrustedIncarnation()).isGreaterThan(promoted);
    }

    @Test
    void forcedPromotionAfterAMetadataLossSkipsTheLostTermsAndVersions() {
        cluster.setNodeState(NodeState.ABSENT, holders);
        cluster.restartNode(primary, "new-disk", 0);
        cluster.applyCommand(new Command.AcceptMetadataLoss(1));
        cluster.applyCommand(new Command.PromoteStaleCopy(getShard().shardId(), 1, primary));
        assertThat(List.of(getShard().primaryTerm(), getShard().inSyncVersion()))
                .allMatch(number -> number > Command.AcceptMetadataLoss.SKIPPED_COUNT);

        cluster.restartNode(primary, "new-disk", 0);
        reportCopy(primary, true, 5);
        assertThat(getShard().primaryNode()).isEqualTo(primary);
        assertThat(getShard().historyId()).isEqualTo(1 + Command.AcceptMetadataLoss.SKIPPED_COUNT);
    }

    private NodeMetadata registerPrimaryFromDisk(long diskIncarnation) {
        NodeMetadata node = cluster.getMetadata().getNode(primary);
        cluster.applyCommand(new Command.RegisterNode(
                node.descriptor(), node.incarnation(), -node.incarnation(), "disk", diskIncarnation, 0));
        return cluster.getMetadata().getNode(primary);
    }

    @Test
    void failedCopyIsNoCandidateUntilItsNodeRestarts() {
        reportCopy(replicas.getFirst(), false, -1);
        reportCopy(primary, false, -1);
        assertThat(getShard().primaryNode()).isEqualTo(replicas.getLast());
        reportCopy(replicas.getLast(), false, -1);
        assertThat(getShard().primaryNode()).isNull();
        replicas.forEach(name -> reportCopy(name, false, -1));
        cluster.recordFinalPosition(primary, 0);
        cluster.restartNode(primary, "disk", 0);
        reportCopy(primary, true, 5);
        assertThat(getShard().primaryNode()).isEqualTo(primary);
    }

    @Test
    void registrationIsIdempotentAndRejectsADelayedProcess() {
        Command delayed = cluster.createRegistration("n0", "rack-0", "disk", 0);
        Command current = cluster.createRegistration("n0", "rack-0", "disk", 0);
        long incarnation = cluster.applyCommand(current);
        assertThatThrownBy(() -> cluster.applyCommand(delayed)).hasMessageContaining("incarnation");
        assertThat(cluster.applyCommand(current)).isEqualTo(incarnation);
    }

    @Test
    void handoffIsForcedAfterATimeout() {
        cluster.setNodeState(NodeState.STOPPING, List.of(primary));
        String successor = getShard().handoffNode();
        assertThat(getShard().primaryNode()).isEqualTo(primary);
        cluster.advanceTime(PrimarySelector.HANDOFF_TIMEOUT_MILLIS);
        assertThat(getShard().primaryNode()).isEqualTo(successor).isIn(replicas);
    }

    @Test
    void returningCopyCancelsADelayedRebuild() {
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.settleShards();
        cluster.advanceTime(DELAYED_TIMEOUT_MILLIS - 1);
        assertThat(getAssignedNodes()).isEqualTo(holders);
        cluster.advanceTime(1);
        assertThat(getAssignedNodes()).hasSize(4);
        cluster.restartNode(primary, "disk", 0);
        List<InSyncCopy> members = new ArrayList<>(getShard().inSyncCopies());
        members.add(PrimarySelector.createInSyncCopy(
                getShard(), primary, cluster.getMetadata().getNode(primary).incarnation()));
        requestInSyncSet(2, getShard().inSyncVersion(), members);
        assertThat(getAssignedNodes()).isEqualTo(holders);
    }

    @Test
    void unwritableShardRebuildsOnlyWhatItNeedsWithoutTheDelay() {
        cluster.setNodeState(NodeState.ABSENT, replicas);
        cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        cluster.settleShards();
        assertThat(getShard().inSyncCopies()).hasSize(2);
        assertThat(getAssignedNodes()).hasSize(4).containsAll(holders);
    }

    @Test
    void explanationTellsAStaleCopyFromOneThatMayBeEmpty() {
        cluster.setNodeState(NodeState.ABSENT, replicas);
        cluster.settleShards();
        cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        String rebuildTarget = getAssignedNodes().getLast();
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.restartNode(replicas.getFirst(), "disk", 0);
        cluster.restartNode(replicas.getLast(), "new-disk", 0);

        assertThat(explainCopy(replicas.getFirst())).startsWith("out of sync since");
        assertThat(explainCopy(replicas.getLast())).contains("may be empty");
        assertThat(explainCopy(rebuildTarget)).contains("may be empty");

        cluster.setNodeState(NodeState.ABSENT, List.of(rebuildTarget));
        cluster.restartNode(primary, "disk", 0);
        cluster.settleShards();
        cluster.setNodeState(NodeState.ABSENT, List.of(replicas.getLast()));
        cluster.settleShards();
        assertThat(explainCopy(replicas.getLast())).startsWith("out of sync since");
    }

    @Test
    void absentCopyKeepsItsAssignmentForTheRetentionPeriod() {
        long copyId = getShard().findAssignedCopy(primary).copyId();
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.settleShards();
        cluster.advanceTime(Duration.ofHours(11).toMillis());
        cluster.settleShards();
        assertThat(getShard().inSyncCopies()).hasSize(3);
        assertThat(getAssignedNodes()).contains(primary);

        cluster.restartNode(primary, "disk", 0);
        cluster.advanceTime(Duration.ofHours(2).toMillis());
        cluster.settleShards();
        assertThat(getAssignedNodes()).isEqualTo(holders);
        assertThat(getShard().findInSyncCopy(primary).copyId()).isEqualTo(copyId);

        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.advanceTime(Duration.ofHours(12).toMillis());
        cluster.settleShards();
        assertThat(getAssignedNodes()).hasSize(3).doesNotContain(primary);
    }

    @Test
    void absentExtraCopyKeepsItsAssignmentUntilTheCopyThatItReplacesReturns() {
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.settleShards();
        cluster.advanceTime(Duration.ofHours(1).toMillis());
        cluster.settleShards();
        String extraNode = getAssignedNodes().stream()
                .filter(name -> !holders.contains(name))
                .findFirst()
                .orElseThrow();

        cluster.setNodeState(NodeState.ABSENT, List.of(extraNode));
        cluster.settleShards();
        cluster.advanceTime(Duration.ofHours(1).toMillis());
        cluster.settleShards();

        assertThat(getShard().inSyncCopies()).hasSize(3);
        assertThat(getAssignedNodes()).contains(extraNode);
        cluster.restartNode(extraNode, "disk", 0);
        cluster.settleShards();
        assertThat(getAssignedNodes())
                .containsExactlyInAnyOrder(primary, replicas.getFirst(), replicas.getLast(), extraNode);
        cluster.restartNode(primary, "disk", 0);
        cluster.settleShards();
        assertThat(getAssignedNodes()).isEqualTo(holders);
    }

    @Test
    void jumpOfTheClockDoesNotShortenTheRetentionPeriod() {
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.settleShards();
        cluster.advanceTime(Duration.ofHours(6).toMillis());
        cluster.settleShards();

        cluster.moveClock(Duration.ofDays(2).toMillis());
        cluster.advanceTime(Duration.ofHours(5).toMillis());

        assertThat(getAssignedNodes()).contains(primary);
        assertThat(getShard().findAssignedCopy(primary).outOfSyncSinceMillis())
                .isEqualTo(cluster.getMetadata().getNode(primary).stateSinceMillis());
        cluster.advanceTime(Duration.ofHours(1).toMillis());
        assertThat(getAssignedNodes()).doesNotContain(primary);
    }

    @Test
    void shardThatRefusesWritesGetsAnExtraCopyBesideOneOnAFailedDisk() {
        failDisk(replicas.getFirst());
        cluster.setNodeState(NodeState.ABSENT, List.of(replicas.getLast()));
        cluster.settleShards();

        cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        cluster.settleShards();

        assertThat(ClusterHealth.refusesWrites(cluster.getMetadata(), getShard()))
                .isFalse();
        cluster.advanceTime(Duration.ofMinutes(10).toMillis());
        cluster.settleShards();
        assertThat(getShard().inSyncCopies()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newShardStartsAlthoughItsOnlyNodeFailedToCreateIt(boolean repaired) {
        cluster.executeTransaction(new MetadataChange.CreateIndex(
                "single", Map.of("number_of_shards", "1", "number_of_replicas", "0"), "{}"));
        ShardMetadata shard = cluster.getMetadata()
                .getShards(cluster.getMetadata().getIndex("single"))
                .iterator()
                .next();
        String name = shard.assignedCopies().getFirst().nodeName();
        cluster.failDisk(name);
        cluster.applyCommand(new Command.ReportCopy(new CopyReport(
                shard.shardId(),
                name,
                cluster.getMetadata().getNode(name).incarnation(),
                shard.inSyncVersion(),
                0,
                CopyReport.Condition.FAILED,
                0,
                CopyContent.EMPTY)));
        if (repaired) {
            cluster.applyCommand(cluster.createReport(shard, name, true, 0));
        }

        cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        cluster.settleShards();

        ShardMetadata started = cluster.getMetadata().getShard(shard.shardId());
        assertThat(cluster.getMetadata().hasStartedPrimary(started)).isTrue();
        assertThat(name.equals(started.primaryNode())).isEqualTo(repaired);
    }

    /** The link is attributed to the primary's node. Its other end holds a former replica, or the copy that replaces one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyBehindABrokenLinkOfThePrimaryGetsOneExtraCopy(boolean isNewCopy) {
        requestInSyncSet(1, getShard().inSyncVersion(), List.of(getShard().findPrimary()));
        cluster.setNodeState(NodeState.ABSENT, isNewCopy ? replicas : List.of(replicas.getLast()));
        cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        int copyCount = getAssignedNodes().size();
        assertThat(copyCount).isEqualTo(isNewCopy ? 4 : 3);

        cluster.applyCommand(new Command.SetLinksImpaired(primary, true));
        for (int round = 0; round < 4; round++) {
            cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        }

        assertThat(getAssignedNodes()).hasSize(copyCount + 1).containsAll(holders);
    }

    @Test
    void extraCopyBehindASecondBrokenLinkOfThePrimaryGetsAnother() {
        requestInSyncSet(1, getShard().inSyncVersion(), List.of(getShard().findPrimary()));
        cluster.setNodeState(NodeState.ABSENT, List.of(replicas.getLast()));
        cluster.applyCommand(new Command.SetLinksImpaired(primary, true));
        cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        assertThat(getAssignedNodes()).hasSize(4);
        var usage = new NodeUsage(
                0,
                false,
                Map.of(),
                Set.of(replicas.getFirst(), getAssignedNodes().getLast()));
        var scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));

        for (int round = 0; round < 6; round++) {
            scheduler.recordUsage(primary, usage);
            scheduler.planRound(cluster.getMetadata(), 0).forEach(cluster::applyCommand);
            cluster.advanceTime(CopyPlanner.UNWRITABLE_DELAY_MILLIS);
        }

        assertThat(getAssignedNodes()).hasSize(5).containsAll(holders);
    }

    @Test
    void drainLeavesATargetBehindALinkThatIsAttributedToThePrimary() {
        String drained = replicas.getFirst();
        cluster.getMetadata().getNodes().stream()
                .filter(node -> getShard().findAssignedCopy(node.name()) == null)
                .forEach(node -> cluster.applyCommand(new Command.SetDraining(node.name(), true)));
        cluster.applyCommand(cluster.createRegistration("cut-off", "new", "disk", 0));
        cluster.applyCommand(new Command.SetDraining(drained, true));
        var scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        scheduler.planRound(cluster.getMetadata(), 0).forEach(cluster::applyCommand);
        assertThat(getAssignedNodes()).contains("cut-off");
        cluster.applyCommand(cluster.createRegistration("healthy", "new", "disk", 0));

        for (int round = 0; round < 20; round++) {
            scheduler.recordUsage(primary, new NodeUsage(0, false, Map.of(), Set.of("cut-off")));
            scheduler.planRound(cluster.getMetadata(), 0).forEach(cluster::applyCommand);
        }

        assertThat(getAssignedNodes()).contains("healthy").containsAll(holders).doesNotContain("cut-off");
    }

    @Test
    void drainLeavesTwoTargetsThatThePrimaryCannotReach() {
        cluster.getMetadata().getNodes().stream()
                .filter(node -> getShard().findAssignedCopy(node.name()) == null)
                .forEach(node -> cluster.applyCommand(new Command.SetDraining(node.name(), true)));
        // Its rack makes the reachable target the least preferred one.
        String primaryRack = cluster.getMetadata().getNode(primary).rack();
        cluster.applyCommand(cluster.createRegistration("healthy", primaryRack, "disk", 0));
        Set<String> unreachableNodes = Set.of("cut-off-1", "cut-off-2");
        unreachableNodes.stream()
                .sorted()
                .forEach(name -> cluster.applyCommand(cluster.createRegistration(name, "new", "disk", 0)));
        cluster.applyCommand(new Command.SetDraining(replicas.getFirst(), true));
        var scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        List<String> targets = new ArrayList<>();

        for (int round = 0; round < 20; round++) {
            scheduler.recordUsage(primary, new NodeUsage(0, false, Map.of(), unreachableNodes));
            scheduler.planRound(cluster.getMetadata(), 0).forEach(cluster::applyCommand);
            getAssignedNodes().stream().filter(name -> !holders.contains(name)).forEach(targets::add);
        }

        assertThat(targets).containsAnyElementsOf(unreachableNodes);
        assertThat(targets.getLast()).isEqualTo("healthy");
    }

    @Test
    void drainContinuesOnAUniformlySlowNetwork() {
        var scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        Set<String> nodeNames = cluster.getMetadata().getNodes().stream()
                .map(NodeMetadata::name)
                .collect(Collectors.toSet());
        for (int reportNumber = 0; reportNumber < 2; reportNumber++) {
            nodeNames.forEach(name -> scheduler.recordUsage(name, new NodeUsage(0, false, Map.of(), nodeNames)));
        }
        cluster.applyCommand(new Command.SetDraining(replicas.getFirst(), true));

        assertThat(scheduler.planRound(cluster.getMetadata(), 0))
                .singleElement()
                .isInstanceOf(Command.MoveCopy.class);
    }

    @Test
    void retriedDrainOrCancellationDoesNotUndoALaterOne() {
        Command drain = createRequest(new Command.SetDraining(primary, true), -1);
        Command cancellation = createRequest(new Command.SetDraining(primary, false), -2);

        List.of(drain, cancellation, drain).forEach(cluster::applyCommand);
        assertThat(cluster.getMetadata().getNode(primary).draining()).isFalse();

        List.of(createRequest(new Command.SetDraining(primary, true), -3), cancellation)
                .forEach(cluster::applyCommand);
        assertThat(cluster.getMetadata().getNode(primary).draining()).isTrue();
    }

    @Test
    void retriedMoveDoesNotUndoItsReversal() {
        String source = replicas.getFirst();
        cluster.applyCommand(cluster.createRegistration("target", "new", "disk", 0));
        Command move = createRequest(new Command.MoveCopy(getShard().shardId(), source, "target"), -1);
        for (Command command : List.of(move, new Command.MoveCopy(getShard().shardId(), "target", source))) {
            cluster.applyCommand(command);
            cluster.settleShards();
        }
        assertThat(getAssignedNodes()).hasSameElementsAs(holders);

        cluster.applyCommand(move);
        cluster.settleShards();

        assertThat(getAssignedNodes()).hasSameElementsAs(holders);
    }

    @Test
    void retriedRemovalKeepsANodeThatRegisteredAgain() {
        Command removal = createRequest(new Command.RemoveNode(primary), -1);
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.settleShards();
        cluster.applyCommand(removal);
        cluster.applyCommand(cluster.createRegistration(primary, "new", "new-disk", 0));
        // The removal of a live node is refused.
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));

        cluster.applyCommand(removal);

        assertThat(cluster.getMetadata().findNode(primary)).isNotNull();
    }

    @Test
    void drainKeepsItsRequestIdInTheEncodingOfRelease030() {
        WireWriter releaseDrain = new WireWriter()
                .writeRecord(envelope -> EntryConditions.NONE
                        .writeTo(envelope.writeByte(30))
                        .writeRecord(fields -> fields.writeByte(8)
                                .writeString(primary)
                                .writeBoolean(true)
                                .writeLong(-1)));
        Command drain = Command.readFrom(releaseDrain.toReader());
        List.of(drain, createRequest(new Command.SetDraining(primary, false), -2), drain)
                .forEach(cluster::applyCommand);
        assertThat(cluster.getMetadata().getNode(primary).draining()).isFalse();

        WireWriter expectedPrefix = EntryConditions.NONE
                .writeTo(new WireWriter().writeByte(30))
                .writeRecord(fields -> fields.writeByte(8)
                        .writeString(primary)
                        .writeBoolean(true)
                        .writeLong(-1));
        WireWriter encoded = new WireWriter();
        new Command.OperatorRequest(EntryConditions.NONE, new Command.SetDraining(primary, true), -1)
                .writeFields(encoded);
        assertThat(encoded.toByteArray()).startsWith(expectedPrefix.toByteArray());
    }

    @Test
    void drainLeavesATargetThatItsCopyHasFilled() {
        String drained = replicas.getFirst();
        cluster.getMetadata().getNodes().stream()
                .filter(node -> getShard().findAssignedCopy(node.name()) == null)
                .forEach(node -> cluster.applyCommand(new Command.SetDraining(node.name(), true)));
        cluster.applyCommand(cluster.createRegistration("small", "small", "disk", 0));
        cluster.applyCommand(new Command.SetDraining(drained, true));
        var scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        LongConsumer runRound = nowMillis ->
                scheduler.planRound(cluster.getMetadata(), nowMillis).forEach(cluster::applyCommand);
        runRound.accept(0);
        assertThat(getShard().findAssignedCopy("small")).isNotNull();

        scheduler.recordUsage("small", new NodeUsage(0.99, true, Map.of(), Set.of()));
        runRound.accept(1_000);
        assertThat(getShard().findAssignedCopy("small")).isNull();

        // The deletion of the partial copy frees the disk.
        scheduler.recordUsage("small", new NodeUsage(0.1, false, Map.of(), Set.of()));
        LongStream.range(2, 20).forEach(second -> runRound.accept(second * 1_000));
        assertThat(getShard().findAssignedCopy("small")).isNull();

        LongStream.range(601, 620).forEach(second -> runRound.accept(second * 1_000));
        cluster.settleShards();
        assertThat(getShard().findAssignedCopy(drained)).isNull();
    }

    @Test
    void drainEndsAlthoughItsFirstTargetCannotCreateTheCopy() {
        cluster.applyCommand(cluster.createRegistration("spare", "spare", "disk", 0));
        cluster.applyCommand(new Command.SetDraining(replicas.getFirst(), true));
        cluster.applyCommand(new Command.MoveCopy(getShard().shardId(), replicas.getFirst(), "spare"));
        cluster.failDisk("spare");
        cluster.applyCommand(new Command.ReportCopy(new CopyReport(
                getShard().shardId(),
                "spare",
                cluster.getMetadata().getNode("spare").incarnation(),
                getShard().inSyncVersion(),
                1,
                CopyReport.Condition.FAILED,
                0,
                CopyContent.EMPTY)));
        // The assignment keeps the next move off that node.
        assertThat(getShard().findAssignedCopy("spare")).isNotNull().matches(AssignedCopy::failed);

        cluster.rebalanceShards(Map.of());

        assertThat(getShard().findAssignedCopy(replicas.getFirst())).isNull();
        assertThat(getShard().inSyncCopies()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void drainEndsAndNewIndexStartsBesideAFailedDisk(boolean drainsFailedNode) {
        failDisk(replicas.getFirst());
        String drained = drainsFailedNode ? replicas.getFirst() : replicas.getLast();

        cluster.applyCommand(new Command.SetDraining(drained, true));
        cluster.settleShards();
        cluster.rebalanceShards(Map.of());
        cluster.advanceTime(Duration.ofMinutes(10).toMillis());
        cluster.settleShards();
        cluster.rebalanceShards(Map.of());
        cluster.createIndex("created-later", 12);
        cluster.settleShards();

        assertThat(getAssignedNodes()).doesNotContain(drained);
        assertThat(ClusterHealth.ofCluster(cluster.getMetadata()).status()).isEqualTo(ClusterHealth.Status.GREEN);
    }

    @Test
    void drainDuringARestartKeepsTheCopiesOfOtherNodes() {
        cluster.setNodeState(NodeState.ABSENT, List.of(replicas.getFirst()));
        cluster.settleShards();
        cluster.applyCommand(new Command.SetDraining(replicas.getLast(), true));
        cluster.rebalanceShards(Map.of());
        List<String> targets = getAssignedNodes().stream()
                .filter(name -> !holders.contains(name))
                .toList();
        // Without a mark, the copy on the node with the most copies is the surplus one.
        targets.forEach(name -> cluster.applyCommand(new Command.SetLinksImpaired(name, true)));
        cluster.createIndex("created-later", 12);
        targets.forEach(name -> cluster.applyCommand(new Command.SetLinksImpaired(name, false)));

        cluster.restartNode(replicas.getFirst(), "disk", 0);
        cluster.settleShards();

        assertThat(getAssignedNodes()).containsExactlyInAnyOrder(primary, replicas.getFirst(), targets.getFirst());
    }

    @Test
    void moveDuringARestartDropsTheCopyThatItNames() {
        String target = IntStream.range(0, 6)
                .mapToObj(number -> "n" + number)
                .filter(name -> !holders.contains(name))
                .findFirst()
                .orElseThrow();
        cluster.setNodeState(NodeState.ABSENT, List.of(replicas.getFirst()));
        cluster.applyCommand(new Command.MoveCopy(getShard().shardId(), primary, target));
        cluster.settleShards();
        cluster.restartNode(replicas.getFirst(), "disk", 0);
        cluster.settleShards();

        assertThat(getAssignedNodes()).containsExactlyInAnyOrder(replicas.getFirst(), replicas.getLast(), target);
    }

    @Test
    void removedNodeIsReplacedAtOnce() {
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.settleShards();
        cluster.applyCommand(new Command.RemoveNode(primary));
        assertThat(getAssignedNodes()).hasSize(3).doesNotContain(primary);
    }

    @Test
    void staleCopyIsPromotedOnlyByAnOperatorAndStartsANewHistory() {
        String stale = replicas.getFirst();
        for (String replica : replicas) {
            cluster.setNodeState(NodeState.ABSENT, List.of(replica));
            cluster.settleShards();
        }
        assertThat(replicas)
                .extracting(name -> getShard().findAssignedCopy(name).mayHaveMissedWrites())
                .containsExactly(true, false);
        Command promotion = new Command.PromoteStaleCopy(getShard().shardId(), 1, stale);
        assertThatThrownBy(() -> cluster.applyCommand(promotion)).hasMessageContaining("running node");
        cluster.setNodeState(NodeState.ABSENT, List.of(primary));
        cluster.restartNode(stale, "disk", 0);
        cluster.advanceTime(DELAYED_TIMEOUT_MILLIS);
        cluster.settleShards();
        assertThat(cluster.getMetadata().hasStartedPrimary(getShard())).isFalse();
        cluster.applyCommand(promotion);
        cluster.applyCommand(promotion);
        assertThat(getShard().historyId()).isEqualTo(2);
        assertThat(getShard().inSyncCopies()).extracting(InSyncCopy::nodeName).containsExactly(stale);
    }

    @Test
    void replicaCountIsDynamic() {
        for (int replicaCount : new int[] {4, 0}) {
            cluster.executeTransaction(new MetadataChange.UpdateSettings(
                    getShard().shardId().indexId(),
                    Map.of("number_of_replicas", String.valueOf(replicaCount)),
                    List.of()));
            cluster.settleShards();
            assertThat(getAssignedNodes()).hasSize(replicaCount + 1).contains(primary);
        }
    }

    @Test
    void transactionIsAtomicAndAppliedOnce() {
        var delete = new MetadataChange.DeleteIndex(getShard().shardId().indexId());
        assertThatThrownBy(() -> cluster.executeTransaction(delete, new MetadataChange.PutEntry("alias", "a", "{}", 7)))
                .hasMessageContaining("expectedVersion=7");
        assertThat(getAssignedNodes()).isEqualTo(holders);
        Command recreate =
                new Command.Transaction(-1, List.of(delete, new MetadataChange.CreateIndex("logs", Map.of(), "{}")));
        cluster.applyCommand(recreate);
        cluster.applyCommand(recreate);
        assertThat(cluster.getMetadata().getIndex("logs").indexId()).isEqualTo(delete.indexId() + 1);
    }

    @Test
    void invalidIndexSettingsAreNamed() {
        Map.of(
                        "number_of_shard",
                        "1",
                        "number_of_shards",
                        "0",
                        "min_in_sync_copies",
                        "4",
                        "default_pipeline",
                        "",
                        "refresh_interval",
                        "soon")
                .forEach((key, value) -> assertThatThrownBy(() -> cluster.executeTransaction(
                                new MetadataChange.CreateIndex("other", Map.of(key, value), "{}")))
                        .hasMessageContaining("index." + key));
    }

    private ShardMetadata getShard() {
        return cluster.getMetadata().getShards().iterator().next();
    }

    private String explainCopy(String nodeName) {
        return AllocationExplainer.explainCopy(
                cluster.getMetadata(), getShard(), getShard().findAssignedCopy(nodeName));
    }

    private List<String> getAssignedNodes() {
        return getShard().assignedCopies().stream().map(AssignedCopy::nodeName).toList();
    }

    private void reportCopy(String nodeName, boolean usable, long maxSeqNo) {
        cluster.applyCommand(cluster.createReport(getShard(), nodeName, usable, maxSeqNo));
    }

    private void requestInSyncSet(long term, long inSyncVersion, List<InSyncCopy> members) {
        cluster.applyCommand(new Command.ChangeInSyncSet(
                new InSyncRequest(getShard().shardId(), term, inSyncVersion, members, null)));
    }

    private void failDisk(String nodeName) {
        cluster.failDisk(nodeName);
        var scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        scheduler.recordUsage(
                nodeName,
                NodeUsage.readFrom(new NodeUsage(0, false, Map.of(), Set.of(), true, Set.of(), false)
                        .encode()
                        .toReader()));
        cluster.applyCommands(scheduler.planRound(cluster.getMetadata(), 0));
        cluster.applyCommand(cluster.createReport(getShard(), nodeName, false, -1));
        cluster.settleShards();
    }

    /** Returns the request as the leader decodes it. */
    private static Command createRequest(Command command, long requestId) {
        WireWriter writer = new WireWriter();
        new Command.OperatorRequest(EntryConditions.NONE, command, requestId).writeTo(writer);
        return Command.readFrom(writer.toReader());
    }
}
