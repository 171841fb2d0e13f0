package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.ControllerSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three nodes with three primaries each, of which some are paused for 0.9 s of each second. */
class SlowNodeScenarioTest extends Scenario {
    private static final long REBALANCE_DELAY_MILLIS = 10_000;

    private List<ShardId> writtenShards;
    private long pauseMillis = 900;
    private boolean pausing = true;

    @Override
    ClusterSpec getSpec() {
        long unlimitedMillis = ClusterSpec.UNLIMITED_MILLIS;
        return new ClusterSpec(3, 9, 2, 2, unlimitedMillis, unlimitedMillis, 60_000, ClusterSpec.DEFAULT.limits());
    }

    @Override
    ControllerSpec getControllerSpec() {
        return new ControllerSpec(0, 0, REBALANCE_DELAY_MILLIS);
    }

    @BeforeEach
    void startWrites() {
        cluster.startHealthMonitors();
        writtenShards = cluster.getShardIds();
        writePeriodically(() -> writtenShards);
        scheduler.runFor(REBALANCE_DELAY_MILLIS);
        assertThat(listPrimaries(primary)).hasSize(3);
    }

    @Test
    void primariesLeaveOnceAndReturnOnlyAfterTheNodeHasBeenHealthy() {
        pauseRepeatedly(primary, 0);
        assertThat(measureEvacuationMillis()).isLessThan(6_500);
        scheduler.runFor(4 * REBALANCE_DELAY_MILLIS);
        assertThat(countTermChanges()).isEqualTo(3);

        pausing = false;
        scheduler.runFor(REBALANCE_DELAY_MILLIS);
        assertThat(countTermChanges()).isEqualTo(3);
        scheduler.runFor(2 * REBALANCE_DELAY_MILLIS);
        assertThat(listPrimaries(primary)).isNotEmpty();
    }

    @Test
    void primariesLeaveANodeWhoseReplicasAreIdle() {
        writtenShards = listPrimaries(primary);
        scheduler.runFor(2_000);
        pauseRepeatedly(primary, 0);
        assertThat(measureEvacuationMillis()).isLessThan(7_500);
    }

    @Test
    void noPrimaryMovesIfAllNodesArePausedTogether() {
        cluster.getNodes().forEach(node -> pauseRepeatedly(node, 0));
        scheduler.runFor(40_000);
        assertThat(countTermChanges()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"600, 333", "700, 250", "800, 400", "900, 333"})
    void noPrimaryMovesIfAllNodesArePausedAtDifferentTimes(long durationMillis, long offsetMillis) {
        pauseMillis = durationMillis;
        cluster.getNodes()
                .forEach(node ->
                        pauseRepeatedly(node, offsetMillis * cluster.getNodes().indexOf(node)));
        scheduler.runFor(40_000);
        assertThat(countTermChanges()).isZero();
    }

    /** A pause above the node timeout makes the node absent for a moment. */
    @Test
    void mostlyPausedNodeIsNotAdmittedAgainAfterABriefAbsence() {
        pauseRepeatedly(primary, 0);
        measureEvacuationMillis();
        scheduler.runFor(5_000);
        long admissionCount = cluster.getCoverage().getEventCount(Coverage.State.ADMISSION);
        for (int round = 0; round < 5; round++) {
            cutOffFromController(primary);
            waitUntilAbsent(primary);
            scheduler.runFor(500);
            network.unblockAllLinks();
            scheduler.runFor(8_000);
        }
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.ADMISSION))
                .isEqualTo(admissionCount);
    }

    @Test
    void oneBrokenLinkMovesNoPrimary() {
        network.blockLink(primary.getName(), replicaA.getName());
        network.blockLink(replicaA.getName(), primary.getName());
        scheduler.runFor(30_000);
        assertThat(isInSyncSet(replicaA)).isFalse();
        assertThat(countTermChanges()).isZero();
    }

    private long measureEvacuationMillis() {
        return measureMillis(() -> cluster.runUntil(
                "the primaries have left", () -> listPrimaries(primary).isEmpty()));
    }

    private void pauseRepeatedly(SimulatedNode node, long delayMillis) {
        scheduler.scheduleEvent(delayMillis, () -> {
            if (pausing) {
                node.getProcess().setPaused(true);
                scheduler.scheduleEvent(pauseMillis, () -> node.getProcess().setPaused(false));
                pauseRepeatedly(node, 1_000);
            }
        });
    }

    private List<ShardId> listPrimaries(SimulatedNode node) {
        return controller.getMetadata().getShards().stream()
                .filter(shard -> node.getName().equals(shard.primaryNode()))
                .map(ShardMetadata::shardId)
                .toList();
    }
}
