package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.DiskState;
import io.seqstore.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

class FloodStageScenarioTest extends Scenario {
    @Test
    void replicaLeavesAndReturnsWithSpace() {
        assertCopyLeavesAndReturns(replicaA);
    }

    @Test
    void primaryLeavesAndReturnsWithSpace() {
        assertCopyLeavesAndReturns(primary);
    }

    @Test
    void copyStaysWhereTheMinimumWouldNotRemain() {
        setDiskState(replicaA, DiskState.AT_FLOOD_STAGE);
        setDiskState(primary, DiskState.AT_FLOOD_STAGE);

        assertThat(isInSyncSet(primary)).isTrue();
        assertThat(getShard().inSyncCopies()).hasSize(2);
        assertThat(getShard().primaryTerm()).isOne();
    }

    @Test
    void restartOnAFullDiskDoesNotAdmitItsCopy() {
        setDiskState(replicaA, DiskState.AT_FLOOD_STAGE);
        long inSyncVersion = getShard().inSyncVersion();

        // The leader publishes disk states once per second.
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            replicaA.killProcess();
            replicaA.startProcess();
            setDiskState(replicaA, DiskState.AT_FLOOD_STAGE);
            scheduler.runFor(1_300);
        }

        assertThat(getShard().inSyncVersion()).isEqualTo(inSyncVersion);
        replicaA.killProcess();
        replicaA.startProcess();
        scheduler.runFor(3_000);
        assertThat(isInSyncSet(replicaA))
                .as("in sync after a restart with space")
                .isTrue();
    }

    private void assertCopyLeavesAndReturns(SimulatedNode node) {
        setDiskState(node, DiskState.AT_FLOOD_STAGE);
        assertThat(isInSyncSet(node)).isFalse();
        long seqNo = indexDocument("a").getSeqNo(0);
        scheduler.runFor(10_000);
        assertThat(getStatus(node).maxSeqNo()).isLessThan(seqNo);

        setDiskState(node, DiskState.NORMAL);

        assertSeqNoOnAllCopies("a", seqNo);
    }

    private void setDiskState(SimulatedNode node, DiskState state) {
        node.setDiskState(state);
        scheduler.runFor(1_000);
    }
}
