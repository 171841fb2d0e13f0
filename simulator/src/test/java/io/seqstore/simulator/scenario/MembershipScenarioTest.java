package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipScenarioTest extends Scenario {
    private final Map<String, Map<String, Long>> roundTripsByNode = new HashMap<>();
    private final Map<SimulatedNode, Set<String>> impairedPeersByNode = new LinkedHashMap<>();

    @Test
    void closedConnectionRemovesAReplicaAtOnce() {
        cutOffFromController(replicaA);
        replicaA.killProcess();
        assertThat(measureMillis(() -> indexDocument("a"))).isLessThan(50);
        assertThat(isInSyncSet(replicaA)).isFalse();
    }

    @Test
    void removedCopyRefusesReadsAlthoughItsMetadataIsStale() {
        network.blockLink(SimulatedController.ADDRESS, replicaA.getName());
        network.holdMessages(matchSlot(replicaA, 0));
        assertThat(measureMillis(() -> indexDocument("a"))).isBetween(1_500L, 2_500L);
        scheduler.runFor(500);
        assertThat(getStatus(replicaA).inSync()).isTrue();
        assertThat(awaitFailure(sendGet(replicaA, "a")).getReason()).contains("not in sync");
    }

    @Test
    void servesReadsAndWritesWithoutAControllerQuorum() {
        controller.setQuorum(false);
        scheduler.runFor(60_000);

        assertSeqNoOnAllCopies("a", indexDocument("a").getSeqNo(0));
    }

    @Test
    void copyStaysRequiredUntilItsRemovalIsCommitted() {
        controller.setQuorum(false);
        assertThat(readSeqNo(replicaB, "a")).isEqualTo(-1);
        indexDocument("a");
        replicaA.killProcess();
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(2_500);
        assertThat(reply.isDone()).isFalse();

        controller.setQuorum(true);
        assertThat(awaitResult(reply).getVersion(0)).isEqualTo(2);
    }

    @Test
    void copyStaysRequiredWhileItsAdmissionMayCommit() {
        stopAndAwaitRemoval(replicaA);
        network.blockLink(primary.getName(), SimulatedController.ADDRESS);
        replicaA.startProcess();
        scheduler.runFor(300);
        network.holdMessages(matchSlot(replicaA, 0));
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        controller.commitCommand(
                new Command.Transaction(2, List.of(new MetadataChange.PutEntry("unrelated", "entry", "{}", 0))));
        scheduler.runFor(300);
        assertThat(isInSyncSet(replicaA)).isFalse();
        assertThat(reply.isDone()).isFalse();

        network.unblockAllLinks();
        network.stopHolding();
        assertSeqNoOnAllCopies("a", 0);
    }

    @Test
    void slowReplicaIsRemovedAndRejoinsByReplay() {
        replicaA.setSyncMillis(250);
        for (int number = 0; number < 25; number++) {
            indexDocument("a");
        }
        assertThat(isInSyncSet(replicaA)).isFalse();
        replicaA.setSyncMillis(600);
        for (int number = 0; number < 200; number++) {
            assertThat(measureMillis(() -> indexDocument("b"))).isLessThan(50);
            scheduler.runFor(100);
        }

        replicaA.setSyncMillis(1);
        assertSeqNoOnAllCopies("a", 24);
        assertThat(getStatus(replicaA).recovery().mode()).isEqualTo(RecoveryStatus.Mode.OPERATIONS);
    }

    @Test
    void replicaIsRemovedWithinFourSlowFsyncs() {
        replicaA.setSyncMillis(400);
        writeContinuously(1_500);
        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsOnly(primary, replicaB);
    }

    @Test
    void primaryResignsWithinFourSlowFsyncs() {
        primary.setSyncMillis(400);
        writeContinuously(1_500);
        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsOnly(replicaA, replicaB);
    }

    @Test
    void isolatedSlowFsyncsRemoveNoCopy() {
        long inSyncVersion = getShard().inSyncVersion();
        for (int round = 0; round < 10; round++) {
            replicaA.setSyncMillis(900);
            writeContinuously(200);
            replicaA.setSyncMillis(1);
            writeContinuously(1_300);
        }
        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion);
    }

    @Test
    void disksThatAreSlowTogetherRemoveNoCopy() {
        long inSyncVersion = getShard().inSyncVersion();
        replicaA.setSyncMillis(450);
        for (int otherSyncMillis : new int[] {200, 100}) {
            primary.setSyncMillis(otherSyncMillis);
            replicaB.setSyncMillis(otherSyncMillis);
            writeContinuously(10_000);
        }
        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion);
    }

    @Test
    void progressDeadlineGrowsWithTheFsyncTimeOfTheOtherCopies() {
        long inSyncVersion = getShard().inSyncVersion();
        for (var slowestNode : cluster.getNodes()) {
            cluster.getNodes().forEach(node -> node.setSyncMillis(600));
            writeContinuously(6_000);
            slowestNode.setSyncMillis(3_000);
            writeContinuously(3_000);
        }
        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion);
    }

    @Test
    void queueingInFrontOfAHealthyDiskRemovesNoCopy() {
        long inSyncVersion = getShard().inSyncVersion();
        writeWithDelayedDelivery(500, 30);
        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion);
    }

    @Test
    void excessiveLagRemovesACopyWithAHealthyDisk() {
        writeWithDelayedDelivery(1_400, 5);
        assertThat(isInSyncSet(replicaA)).isFalse();
    }

    @Test
    void returningCopyThatLagsDelaysNoWriteAtFirstButIsAdmittedInBoundedTime() {
        stopAndAwaitRemoval(replicaA);
        indexDocument("a");
        network.holdMessages(envelope -> envelope.receiver().equals(replicaA.getName()));
        replicaA.startProcess();

        writeWithDelayedDelivery(300, 7);
        assertThat(isInSyncSet(replicaA)).isFalse();
        assertThat(getStatus(replicaA).localCheckpoint()).isPositive();
        assertThat(getStatus(primary).globalCheckpoint())
                .isEqualTo(getStatus(primary).maxSeqNo());

        writeWithDelayedDelivery(300, 7);
        assertThat(isInSyncSet(replicaA)).isTrue();
    }

    @Test
    void overloadThatSaturatesOneDiskRemovesNoCopy() {
        long inSyncVersion = getShard().inSyncVersion();
        setHealthVerdict(primary, HealthVerdict.NORMAL.withOverload());
        for (SimulatedNode saturatedNode : List.of(replicaA, primary)) {
            for (int syncMillis : new int[] {2_500, 600, 1}) {
                saturatedNode.setSyncMillis(syncMillis);
                writeContinuously(3_000);
            }
        }
        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion);
    }

    @Test
    void overloadOnlyDelaysTheRemovalOfASlowDisk() {
        setHealthVerdict(primary, HealthVerdict.NORMAL.withOverload());
        replicaA.setSyncMillis(400);
        writeContinuously(21_000);
        assertThat(isInSyncSet(replicaA)).isFalse();
    }

    @Test
    void replicaWithAnImpairedLinkStaysOutOfSyncUntilTheLinkRecovers() {
        writeContinuously(600);
        assertThat(drainLaggingNodes()).isEmpty();
        writeWithDelayedDelivery(300, 2);
        // The other replica's link is measured for the comparison.
        assertThat(drainLaggingNodes()).containsOnly(replicaA.getName(), replicaB.getName());

        long inSyncVersion = getShard().inSyncVersion();
        impairLinks(primary, replicaA);
        scheduler.runFor(20_000);
        assertThat(isInSyncSet(replicaA)).isFalse();
        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion + 1);

        setHealthVerdict(primary, HealthVerdict.NORMAL);
        scheduler.runFor(2_000);
        assertThat(isInSyncSet(replicaA)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "190, 150, true",
        "240, 81, true",
        "240, 80, false",
        "1500, 175, false",
        "1500, 176, true",
        "1500, , true"
    })
    void replicaWithAnImpairedLinkLeavesOnlyIfAnotherLinkIsMeasuredAsMuchFaster(
            long roundTripMillis, Long otherRoundTripMillis, boolean expectedInSync) {
        Map<String, Long> roundTripsMillis = otherRoundTripMillis == null
                ? Map.of(replicaA.getName(), roundTripMillis)
                : Map.of(replicaA.getName(), roundTripMillis, replicaB.getName(), otherRoundTripMillis);
        setHealthVerdict(primary, HealthVerdict.NORMAL.withLinks(roundTripsMillis, Set.of(replicaA.getName())));
        writeContinuously(3_000);
        assertThat(isInSyncSet(replicaA)).isEqualTo(expectedInSync);
    }

    @Test
    void primaryWithImpairedLinksIsReplacedAndRemoved() {
        impairLinks(primary, replicaA, replicaB);
        impairLinks(replicaA, primary);
        impairLinks(replicaB, primary);
        scheduler.runFor(3_000);
        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsOnly(replicaA, replicaB);
    }

    @Test
    void primaryThatDetectsItsImpairedLinksOneByOneIsReplacedAndRemoved() {
        impairLinks(replicaA, primary);
        impairLinks(replicaB, primary);
        impairLinks(primary, replicaA);
        scheduler.runFor(3_000);
        assertThat(isInSyncSet(replicaA)).isFalse();

        impairLinks(primary, replicaA, replicaB);
        scheduler.runFor(10_000);

        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsOnly(replicaA, replicaB);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
    void slowNodeIsRemovedOnceTheOtherLinkHasRecovered(int healthyIndex, int recoveringIndex) {
        SimulatedNode healthy = cluster.getNodes().get(healthyIndex);
        SimulatedNode recovering = cluster.getNodes().get(recoveringIndex);
        SimulatedNode slow = cluster.getNodes().get(3 - healthyIndex - recoveringIndex);
        if (!healthy.equals(primary)) {
            promoteCopy(healthy);
            cluster.runUntilConverged();
        }
        impairLinks(healthy, recovering);
        scheduler.runFor(3_000);
        impairLinks(healthy, recovering, slow);
        scheduler.runFor(5_000);
        impairLinks(slow, healthy, recovering);
        impairLinks(recovering, healthy, slow);
        scheduler.runFor(10_000);

        impairLinks(healthy, slow);
        impairLinks(recovering, slow);
        scheduler.runFor(10_000);

        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsOnly(healthy, recovering);
    }

    @Test
    void uniformlySlowNetworkRemovesNoCopyAndKeepsAStablePrimary() {
        setHealthVerdict(
                primary,
                HealthVerdict.NORMAL.withLinks(
                        Map.of(replicaA.getName(), 250L, replicaB.getName(), 250L), Set.of(replicaA.getName())));
        writeContinuously(1_000);
        impairLinks(primary, replicaA, replicaB);
        impairLinks(replicaA, primary, replicaB);
        impairLinks(replicaB, primary, replicaA);
        scheduler.runFor(60_000);
        assertThat(getShard().primaryTerm()).isOne();
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL)).isZero();
    }

    private Set<String> drainLaggingNodes() {
        Set<String> laggingNodes = new HashSet<>();
        primary.getProcess().runOnHost(host -> laggingNodes.addAll(host.drainLaggingNodes()));
        scheduler.runFor(50);
        return laggingNodes;
    }

    private void impairLinks(SimulatedNode node, SimulatedNode... peers) {
        Set<String> peerNames = Stream.of(peers).map(SimulatedNode::getName).collect(Collectors.toSet());
        Map<String, Long> roundTripsMillis = cluster.getNodes().stream()
                .filter(peer -> !peer.equals(node))
                .map(SimulatedNode::getName)
                .collect(Collectors.toMap(name -> name, name -> peerNames.contains(name) ? 250L : 1L));
        roundTripsByNode.put(node.getName(), roundTripsMillis);
        impairedPeersByNode.put(node, peerNames);
        impairedPeersByNode.forEach((reporter, impairedPeers) -> setHealthVerdict(
                reporter,
                HealthVerdict.NORMAL.withLinks(
                        roundTripsByNode.get(reporter.getName()), impairedPeers, Map.copyOf(roundTripsByNode))));
    }

    private void setHealthVerdict(SimulatedNode node, HealthVerdict verdict) {
        node.getProcess().runOnHost(host -> host.setHealthVerdict(verdict));
        scheduler.runFor(1);
    }

    private void writeWithDelayedDelivery(long delayMillis, int deliveryCount) {
        for (int delivery = 0; delivery < deliveryCount; delivery++) {
            network.holdMessages(envelope -> envelope.receiver().equals(replicaA.getName()));
            writeContinuously(delayMillis);
            network.stopHolding();
            network.deliverHeldMessages();
        }
    }

    private void writeContinuously(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; ) {
            elapsedMillis += measureMillis(() -> startWrite(WriteAction.INDEX, "a"));
        }
    }

    @Test
    void loadNeverTakesTheShardBelowItsMinimum() {
        long inSyncVersion = getShard().inSyncVersion();
        replicaA.setSyncMillis(2_500);
        replicaB.setSyncMillis(2_600);
        indexDocument("a");
        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion);
    }

    @Test
    void pauseOfThePrimaryIsNoEvidenceAgainstItsReplicas() {
        controller.setQuorum(false);
        network.holdMessages(matchSlot(replicaA, 0));
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(100);
        primary.getProcess().setPaused(true);
        network.stopHolding();
        scheduler.runFor(2_500);
        primary.getProcess().setPaused(false);
        // A new leader would otherwise act on the silence that it has observed.
        scheduler.runFor(10);
        controller.setQuorum(true);
        awaitResult(reply);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL)).isZero();
    }

    @Test
    void primaryWithAStalledDiskIsReplaced() {
        primary.setSyncMillis(60_000);
        assertThat(measureMillis(() -> indexDocument("a"))).isLessThan(2_500);
        assertThat(isInSyncSet(primary)).isFalse();
    }

    @Test
    void primaryWithASlowDiskIsReplaced() {
        primary.setSyncMillis(250);
        for (int number = 0; number < 25; number++) {
            indexDocument("a");
        }
        assertThat(getShard().primaryNode()).isNotEqualTo(primary.getName());
    }

    @Test
    void primaryCutOffFromItsReplicasIsReplaced() {
        network.blockLink(primary.getName(), replicaA.getName());
        network.blockLink(primary.getName(), replicaB.getName());
        assertThat(measureMillis(() -> indexDocument("a"))).isLessThan(2_500);
        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsExactly(replicaA, replicaB);
    }

    @Test
    void refusesWritesButServesReadsBelowTheMinimum() {
        indexDocument("a");
        stopAndAwaitRemoval(replicaA);
        stopAndAwaitRemoval(replicaB);
        scheduler.runFor(10);

        assertThat(awaitFailure(startWrite(WriteAction.INDEX, "a")).getReason())
                .contains("not applied", "index.min_in_sync_copies=2");
        assertThat(readSeqNo(primary, "a")).isZero();
    }
}
