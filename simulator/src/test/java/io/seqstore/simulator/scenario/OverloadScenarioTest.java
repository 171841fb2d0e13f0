package io.seqstore.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Eight nodes with finite processor time, of which their hosts withhold up to 40%. */
class OverloadScenarioTest extends Scenario {
    private static final double[] WITHHELD_SHARES = {0.4, 0.3, 0.2, 0.1, 0.1, 0, 0, 0};
    private static final long OVERLOAD_MILLIS = 60_000;
    private static final long MAX_UNLOADED_WAIT_MILLIS = 4_000;

    private final List<ProcessorModel> processors = new ArrayList<>();
    private int absentTickCount;

    @Override
    ClusterSpec getSpec() {
        long unlimitedMillis = ClusterSpec.UNLIMITED_MILLIS;
        return new ClusterSpec(
                WITHHELD_SHARES.length,
                16,
                2,
                2,
                unlimitedMillis,
                unlimitedMillis,
                60_000,
                ClusterSpec.DEFAULT.limits());
    }

    @BeforeEach
    void startWrites() {
        cluster.startHealthMonitors();
        writePeriodically(cluster::getShardIds);
        scheduler.scheduleRepeatedly(10, () -> {
            absentTickCount += controller.getMetadata().getNodes().stream().allMatch(NodeMetadata::isLive) ? 0 : 1;
            return true;
        });
        scheduler.runFor(2_500);
    }

    /** At the lowest rate, only the nodes with the most withheld time are overloaded. */
    @ParameterizedTest
    @CsvSource({"0.75, 1", "1, 2", "2, 3"})
    void overloadChangesNoNodeStateCopyOrPrimary(double offeredShare, long seed) {
        startProcessors(offeredShare, seed);
        scheduler.runFor(OVERLOAD_MILLIS);
        double capacityMillis = 0;
        for (double withheldShare : WITHHELD_SHARES) {
            capacityMillis += OVERLOAD_MILLIS * Math.min(offeredShare, 1 - withheldShare);
        }
        assertThat(sumAcceptedMillis()).isGreaterThan(0.95 * capacityMillis);

        processors.forEach(processor -> processor.setOfferedShare(0.3));
        scheduler.runFor(15_000);
        assertThat(absentTickCount).isZero();
        assertThat(countRemovals()).isZero();
        assertThat(countTermChanges()).isZero();
    }

    /** The control: the model has the feedback, if the policy takes the delays for faults. */
    @Test
    void overloadThatThePolicyCannotSeeRemovesCopiesAndMovesPrimaries() {
        startProcessors(1, 2);
        processors.forEach(ProcessorModel::hideWaitingThreads);
        scheduler.runFor(OVERLOAD_MILLIS);
        assertThat(countRemovals()).isGreaterThan(10);
        assertThat(countTermChanges()).isPositive();
    }

    @Test
    void pausedNodeLeavesAsSoonAsWithoutLoadIfHeartbeatsWerePunctual() {
        saturateWithoutDelays();
        primary.getProcess().setPaused(true);
        assertThat(measureRemovalMillis(primary)).isLessThan(2_000);
    }

    @Test
    void cutOffReplicaLeavesWithinFourSecondsIfPingsWerePunctual() {
        saturateWithoutDelays();
        network.blockLink(primary.getName(), getReplica().getName());
        assertThat(measureRemovalMillis(getReplica())).isLessThan(4_000);
    }

    @Test
    void replicaOnABlockedDiskLeavesAlthoughItsNodeIsLoaded() {
        saturateWithoutDelays();
        getReplica().setSyncMillis(3_600_000);
        assertThat(measureRemovalMillis(getReplica())).isLessThan(9_000);
    }

    @Test
    void deadNodeLeavesWithinFourNodeTimeoutsAmidLongDelays() {
        startProcessors(2, 4);
        scheduler.runFor(20_000);
        processors.get(cluster.getNodes().indexOf(primary)).stopModel();
        primary.cutPower();
        assertThat(measureRemovalMillis(primary)).isLessThan(7_000);
    }

    @Test
    void copyWaitsItsTurnWhileItsNodeSyncsOthersButNotForEver() {
        saturateWithoutDelays();
        SimulatedNode replica = findReplicaOfSeveralShards();
        network.holdMessages(envelope -> envelope.receiver().equals(replica.getName())
                && envelope.message().shardId().equals(shardId));
        assertThat(measureRemovalMillis(replica)).isBetween(29_000L, 32_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void faultyReplicaDelaysAWriteNoLongerThanWithoutLoad(boolean isDiskBlocked) {
        SimulatedNode replica = findReplicaOfSeveralShards();
        assertThat(measureFaultMillis(replica, isDiskBlocked)).isLessThan(MAX_UNLOADED_WAIT_MILLIS);
        saturateWithoutDelays();
        assertThat(isInSyncSet(replica)).isTrue();

        long waitMillis = measureFaultMillis(replica, isDiskBlocked);

        expectFailure("open-35", () -> assertThat(waitMillis).isLessThan(MAX_UNLOADED_WAIT_MILLIS));
    }

    @Test
    void starvedShardThreadWithholdsNoHeartbeat() {
        saturateWithoutDelays();
        requireNonNull(primary.getProcess().findHealthMonitor()).setCpuShares(0.05, 0.9);
        primary.getProcess().blockShardThread(12_000);
        scheduler.runFor(15_000);
        assertThat(absentTickCount).isZero();
    }

    private void startProcessors(double offeredShare, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < WITHHELD_SHARES.length; index++) {
            var processor =
                    new ProcessorModel(cluster, cluster.getNodes().get(index), WITHHELD_SHARES[index], random.split());
            processor.setOfferedShare(offeredShare);
            processors.add(processor);
        }
    }

    private void saturateWithoutDelays() {
        for (SimulatedNode node : cluster.getNodes()) {
            requireNonNull(node.getProcess().findHealthMonitor()).setWaitingThreadsPerProcessor(3);
        }
        scheduler.runFor(10_000);
        assertThat(requireNonNull(primary.getProcess().findHealthMonitor())
                        .getVerdict()
                        .overloaded())
                .isTrue();
    }

    private SimulatedNode getReplica() {
        return cluster.getNodes().stream()
                .filter(node -> !node.equals(primary) && getShard().findAssignedCopy(node.getName()) != null)
                .findFirst()
                .orElseThrow();
    }

    /** Returns a replica of the first shard whose node has the replica of another shard of the same primary. */
    private SimulatedNode findReplicaOfSeveralShards() {
        return cluster.getNodes().stream()
                .filter(node -> !node.equals(primary) && isInSyncSet(node))
                .filter(node -> controller.getMetadata().getShardsOfNode(node.getName()).stream()
                                .filter(shard -> primary.getName().equals(shard.primaryNode()))
                                .count()
                        > 1)
                .findFirst()
                .orElseThrow();
    }

    /** Returns how long writes wait for the removal of {@code replica}. Its fault ends afterwards. */
    private long measureFaultMillis(SimulatedNode replica, boolean isDiskBlocked) {
        if (isDiskBlocked) {
            replica.setSyncMillis(20_000);
        } else {
            network.holdMessages(envelope -> envelope.receiver().equals(replica.getName())
                    && envelope.message().shardId().equals(shardId));
        }
        long waitMillis = measureRemovalMillis(replica);
        replica.setSyncMillis(1);
        network.stopHolding();
        network.discardHeldMessages();
        scheduler.runFor(60_000);
        return waitMillis;
    }

    private long measureRemovalMillis(SimulatedNode node) {
        return measureMillis(() -> cluster.runUntil("the copy is removed", () -> !isInSyncSet(node)));
    }

    private double sumAcceptedMillis() {
        return processors.stream()
                .mapToDouble(ProcessorModel::getAcceptedMillis)
                .sum();
    }

    private long countRemovals() {
        return cluster.getCoverage().getEventCount(Coverage.State.REMOVAL);
    }
}
