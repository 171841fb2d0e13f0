package io.seqstore.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.SimulatedHealthMonitor;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults that only the health policy detects, with its pings and keep-alives on the simulated network. */
class HealthScenarioTest extends Scenario {
    @BeforeEach
    void startHealthMonitors() {
        cluster.startHealthMonitors();
        scheduler.runFor(2_500);
    }

    @Test
    void idlePrimaryThatIsCutOffResigns() {
        for (SimulatedNode replica : List.of(replicaA, replicaB)) {
            network.blockLink(primary.getName(), replica.getName());
            network.blockLink(replica.getName(), primary.getName());
        }
        scheduler.runFor(5_500);
        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsOnly(replicaA, replicaB);
    }

    @Test
    void primaryWithABlockedShardThreadIsReplaced() {
        primary.getProcess().blockShardThread(60_000);
        scheduler.runFor(4_500);
        assertThat(getShard().primaryNode()).isNotEqualTo(primary.getName());
    }

    @Test
    void replicaBehindASlowLinkLeavesUntilTheLinkIsFast() {
        for (int round = 0; round < 40; round++) {
            network.stallLink(replicaA.getName(), primary.getName(), 600);
            writeFor(600);
        }
        assertThat(isInSyncSet(replicaA)).isFalse();
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL)).isOne();
        writeFor(3_000);
        assertThat(isInSyncSet(replicaA)).isTrue();
    }

    @Test
    void replicaWhoseShardThreadIsBusyStaysInSyncButABlockedOneDoesNot() {
        writePeriodically(cluster::getShardIds);
        SimulatedHealthMonitor monitor = requireNonNull(replicaA.getProcess().findHealthMonitor());
        for (double runShare : new double[] {1, 0}) {
            monitor.setCpuShares(runShare, 0);
            replicaA.getProcess().blockShardThread(3_000);
            scheduler.runFor(2_900);
            assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL))
                    .isEqualTo(runShare == 1 ? 0 : 1);
            scheduler.runFor(1_000);
        }
    }

    private void writeFor(long durationMillis) {
        for (long endMillis = scheduler.getNowMillis() + durationMillis; scheduler.getNowMillis() < endMillis; ) {
            startWrite(WriteAction.INDEX, "a");
        }
    }
}
