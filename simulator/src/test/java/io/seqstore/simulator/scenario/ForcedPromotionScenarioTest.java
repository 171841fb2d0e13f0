package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.controller.allocation.PromotionAdvisor;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What an operator is told about a shard without a primary, and what following that advice or forcing a copy does. */
class ForcedPromotionScenarioTest extends Scenario {
    /** The acknowledged ids that each node's copy holds. */
    private final Map<SimulatedNode, Set<String>> idsByNode = new HashMap<>();

    private final List<String> acknowledgedIds = new ArrayList<>();

    @Test
    void copyThatIsFoundCorruptAfterTheCheckLeavesTheShardWithoutAPrimary() {
        runStaleReplicaAlone();
        Command command = createCommand(replicaA);
        replicaA.getProcess().reportCorruption(shardId);
        assertThat(controller.commitCommand(command)).isPresent();
        List.of(primary, replicaB).forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        assertThat(controller.getMetadata().hasStartedPrimary(getShard())).isFalse();
        assertThat(controller.commitCommand(createCommand(primary))).isPresent();
        assertReadable(acknowledgedIds);
    }

    @Test
    void commandIsRefusedIfTheNodeHasRestartedSinceTheCheck() {
        runStaleReplicaAlone();
        Command command = createCommand(replicaA);
        replicaA.eraseDisk();
        replicaA.startProcess();
        scheduler.runFor(2_000);

        assertThat(controller.commitCommand(command)).isEmpty();
        assertThatThrownBy(() -> createCommand(replicaA)).hasMessageContaining("no readable copy");
    }

    @Test
    void recreatedCopyIsNotReadableWhileTheAbsentPrimaryKeepsItsRole() {
        writeDocument();
        stopAndAwaitRemoval(replicaA);
        writeDocument();
        removeLastReplica(replicaB);
        replicaA.flipRandomByte("manifest");
        primary.cutPower();
        replicaA.startProcess();
        scheduler.runFor(20_000);
        assertThat(getShard().primaryNode()).isEqualTo(primary.getName());
        assertThat(getShard().findAssignedCopy(replicaA.getName()).mayBeEmpty()).isFalse();
        assertThat(getStatus(replicaA).maxSeqNo()).isEqualTo(-1);

        assertThatThrownBy(() -> createCommand(replicaA)).hasMessageContaining("no readable copy");
        assertThat(cluster.forcePromotion(shardId, replicaA.getName())).isPresent();
    }

    @Test
    void corruptCopyThatIsMarkedFailedIsKeptWithoutAnEarlierRelease() {
        writeDocument();
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.getProcess().reportCorruption(shardId);
        scheduler.runFor(20_000);

        promoteWithoutConditions(replicaA);
        assertThat(getStatus(replicaA).failure()).isNotNull();
    }

    @Test
    void candidateOnAnImageOfAnEarlierHistoryCanBeForced() {
        runStaleReplicaAlone();
        Runnable restoreImage = captureRecentImages(replicaA);
        assertThat(controller.commitCommand(createCommand(replicaA))).isPresent();
        assertReadable(List.of("id-0"));
        restoreImage.run();
        replicaA.startProcess();

        assertFailedCandidateCanBeForced(replicaA, "id-0");
    }

    @Test
    void candidateThatWasBeingRebuiltWhenThePrimaryWasLostCanBeForced() {
        writeDocument();
        List.of(replicaB, replicaA).forEach(this::stopAndAwaitRemoval);
        replicaA.eraseDisk();
        replicaA.startProcess();
        cluster.runUntil(
                "the new copy holds the document",
                () -> getStatus(replicaA) != null && getStatus(replicaA).localCheckpoint() >= 0);
        primary.eraseDisk();
        primary.startProcess();

        assertFailedCandidateCanBeForced(replicaA, "id-0");
    }

    @Test
    void copyThatFailedWithoutCorruptionIsNotDiscarded() {
        writeDocument();
        replicaA.failFileOperation(0);
        writeDocument();
        assertThat(getStatus(replicaA).failure()).isNotNull();
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        waitUntilAbsent(primary, replicaB);

        assertThatThrownBy(() -> cluster.inspectCopies(shardId).createCommand(replicaA.getName(), true, List.of()))
                .hasMessageContaining("may be intact");
    }

    @Test
    void staleCopyDoesNotOverwriteARunningOneThatHoldsMore() {
        writeDocument();
        stopAndAwaitRemoval(replicaA);
        writeDocument();
        removeLastReplica(replicaB);
        primary.cutPower();
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        assertThatThrownBy(() -> createCommand(replicaA))
                .hasMessageContaining("[" + replicaB.getName() + "], which may hold");
        assertThat(controller.commitCommand(createCommand(replicaB))).isPresent();
        assertReadable(acknowledgedIds);
    }

    @Test
    void survivingInSyncSetProvesNothingAfterALossOfMetadata() {
        stopAndAwaitRemoval(replicaA);
        writeDocument();
        ShardMetadata survivingShard = getShard();
        replicaA.startProcess();
        cluster.runUntilConverged();
        stopAndAwaitRemoval(replicaB);
        writeDocument();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        loseChangesSince(survivingShard);
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        assertThat(AllocationExplainer.explainShard(controller.getMetadata(), getShard()))
                .contains("DELETE /_cluster/nodes/NAME")
                .doesNotContain("promote-stale");
        // The command of an earlier release has no conditions.
        assertThat(controller.commitCommand(new Command.PromoteStaleCopy(shardId, 1, replicaB.getName())))
                .isEmpty();
        cluster.removeNode(primary.getName());
        assertReadable(acknowledgedIds);
    }

    @Test
    void copyThatWasRebuiltDuringTheLostChangesIsComparedToo() {
        writeDocument();
        ShardMetadata survivingShard = getShard();
        replicaA.eraseDisk();
        replicaA.startProcess();
        scheduler.runFor(2_000);
        cluster.runUntilConverged();
        stopAndAwaitRemoval(replicaB);
        writeDocument();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        loseChangesSince(survivingShard);
        List.of(replicaA, replicaB).forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        cluster.removeNode(primary.getName());
        assertReadable(acknowledgedIds);
    }

    static IntStream streamSeeds() {
        return IntStream.range(0, 200);
    }

    /**
     * Replicas leave and rejoin, some with an empty disk, all nodes lose power, some never return, and the metadata may lose its last changes. An operator then
     * declares the absent nodes lost, and tries to force the copies in random order.
     */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void operatorLosesNoWriteThatARunningCopyHoldsOrThatTheAdvicePromises(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<ShardMetadata> versions = new ArrayList<>();
        for (int stepCount = 1 + random.nextInt(4); stepCount > 0; stepCount--) {
            for (SimulatedNode node : cluster.getNodes()) {
                if (node.findProcess() == null) {
                    if (random.nextInt(3) == 0) {
                        node.eraseDisk();
                    }
                    node.startProcess();
                }
            }
            cluster.runUntilConverged();
            cluster.getNodes().forEach(node -> idsByNode.put(node, new HashSet<>(acknowledgedIds)));
            if (random.nextInt(4) > 0) {
                stopAndAwaitRemoval(random.nextBoolean() ? replicaA : replicaB);
            }
            versions.add(getShard());
            writeDocument();
        }
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        if (random.nextBoolean()) {
            loseChangesSince(versions.get(random.nextInt(versions.size())));
        }
        List<SimulatedNode> runningNodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(runningNodes, random);
        List<SimulatedNode> lostNodes = new ArrayList<>();
        for (int lostCount = 1 + random.nextInt(2); lostCount > 0; lostCount--) {
            lostNodes.add(runningNodes.removeLast());
        }
        runningNodes.forEach(SimulatedNode::startProcess);
        scheduler.runFor(20_000);

        Set<String> expectedIds = new HashSet<>();
        runningNodes.forEach(node -> expectedIds.addAll(idsByNode.get(node)));
        PromotionAdvisor advisor = new PromotionAdvisor(controller.getMetadata(), getShard());
        String explanation = AllocationExplainer.explainShard(controller.getMetadata(), getShard());
        for (SimulatedNode node : runningNodes) {
            var copy = getShard().findAssignedCopy(node.getName());
            if (!advisor.mayLackAcknowledgedWrites(copy)
                    || advisor.isUnprovenLastCopy(node.getName())
                    || AllocationExplainer.explainCopy(controller.getMetadata(), getShard(), copy)
                            .contains("holds every")) {
                assertThat(idsByNode.get(node)).as(node.getName()).containsAll(acknowledgedIds);
            }
        }
        if (explanation.contains("loses no acknowledged write")
                || explanation.contains("hold every acknowledged write")) {
            expectedIds.addAll(acknowledgedIds);
        }
        runningNodes.forEach(node -> tryPromotion(node, lostNodes));
        lostNodes.forEach(node -> cluster.removeNode(node.getName()));
        assertReadable(expectedIds);
    }

    private void tryPromotion(SimulatedNode node, List<SimulatedNode> lostNodes) {
        try {
            controller.commitCommand(cluster.inspectCopies(shardId)
                    .createCommand(
                            node.getName(),
                            false,
                            lostNodes.stream().map(SimulatedNode::getName).toList()));
        } catch (StoreException refusal) {
            assertThat(refusal.getStatus()).isEqualTo(400);
            // A copy that never received a write counts as none.
            if (idsByNode.get(node).isEmpty() && refusal.getMessage().contains("no readable copy")) {
                cluster.forcePromotion(shardId, node.getName());
            }
        }
    }

    private void assertFailedCandidateCanBeForced(SimulatedNode node, String expectedId) {
        scheduler.runFor(20_000);
        assertThat(getShard().findCandidate(node.getName())).isNotNull();
        assertThat(getShard().findAssignedCopy(node.getName()).failed()).isTrue();

        assertThat(cluster.forcePromotion(shardId, node.getName())).isPresent();
        assertReadable(List.of(expectedId));
    }

    private Command createCommand(SimulatedNode node) {
        return cluster.inspectCopies(shardId).createCommand(node.getName(), false, List.of());
    }

    private void removeLastReplica(SimulatedNode replica) {
        stopAndAwaitRemoval(replica);
        // As with index.min_in_sync_copies=1, no copy is eligible.
        controller.commitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId,
                getShard().primaryTerm(),
                getShard().inSyncVersion(),
                getShard().inSyncCopies(),
                null)));
    }

    private void runStaleReplicaAlone() {
        writeDocument();
        stopAndAwaitRemoval(replicaA);
        writeDocument();
        List.of(primary, replicaB).forEach(SimulatedNode::cutPower);
        replicaA.startProcess();
        waitUntilAbsent(primary, replicaB);
        waitForMetadata(replicaA);
    }

    private void writeDocument() {
        String id = "id-" + acknowledgedIds.size();
        indexDocument(id);
        acknowledgedIds.add(id);
        cluster.getNodes().stream()
                .filter(this::isInSyncSet)
                .forEach(node ->
                        idsByNode.computeIfAbsent(node, _ -> new HashSet<>()).add(id));
    }

    /** Restores the candidates of {@code survivingShard}, whose primary is still the present one, while no node runs. */
    private void loseChangesSince(ShardMetadata survivingShard) {
        controller.commitCommand(new Command.ChangeInSyncSet(new InSyncRequest(
                shardId, getShard().primaryTerm(), getShard().inSyncVersion(), survivingShard.inSyncCopies(), null)));
        assertThat(getShard().inSyncCopies()).isEqualTo(survivingShard.inSyncCopies());
        controller.commitCommand(new Command.AcceptMetadataLoss(1));
    }

    /** A primary that has no replica answers gets. */
    private void assertReadable(Iterable<String> ids) {
        cluster.runUntil(
                "the shard has a primary", () -> controller.getMetadata().hasStartedPrimary(getShard()));
        scheduler.runFor(15_000);
        SimulatedNode node = cluster.getNode(getShard().primaryNode());
        ids.forEach(id -> assertThat(readSeqNo(node, id)).as(id).isNotNegative());
    }
}
