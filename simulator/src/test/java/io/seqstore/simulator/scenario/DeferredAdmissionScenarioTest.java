package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node returns with one copy that missed a single write and one whose replay takes over 12 s. */
class DeferredAdmissionScenarioTest extends Scenario {
    private ShardId largeShardId;

    @Override
    ClusterSpec getSpec() {
        ReplicationLimits oneBatchInFlight =
                new ReplicationLimits(ReplicationLimits.WINDOW, 1 << 20, 1, 1, 1 << 20, 1024);
        return new ClusterSpec(
                3, 2, 2, 2, ClusterSpec.UNLIMITED_MILLIS, ClusterSpec.UNLIMITED_MILLIS, 60_000, oneBatchInFlight);
    }

    @BeforeEach
    void restartReplica() {
        stopAndAwaitRemoval(replicaA);
        largeShardId = shardId;
        for (int number = 0; number < 5_000; number++) {
            indexDocument("document-" + number);
        }
        shardId = cluster.getShardIds().getLast();
        indexDocument("a");
        replicaA.startProcess();
        replicaA.setSyncMillis(120);
        scheduler.runFor(800);
        assertThat(getStatus(replicaA).localCheckpoint())
                .isEqualTo(getStatus(replicaB).localCheckpoint());
        assertThat(isInSyncSet(replicaA)).isFalse();
    }

    @Test
    void writesDoNotWaitForTheNodeUntilItsLastReplayEnds() {
        assertThat(measureMillis(() -> indexDocument("b"))).isLessThan(50);
        replicaA.setSyncMillis(1);
        long lastSeqNo = cluster.findStatus(primary.getName(), largeShardId).localCheckpoint();
        cluster.runUntil(
                "the replay ends",
                () -> cluster.findStatus(replicaA.getName(), largeShardId).localCheckpoint() == lastSeqNo);
        assertThat(measureAdmissionMillis()).isBetween(1L, 100L);
    }

    @Test
    void deferralEndsAtItsDeadline() {
        assertThat(measureAdmissionMillis()).isBetween(1_700L, 3_200L);
        assertThat(cluster.findStatus(replicaA.getName(), largeShardId).inSync())
                .isFalse();
    }

    @Test
    void deferralEndsWhenTheReplayStalls() {
        network.holdMessages(envelope -> envelope.receiver().equals(replicaA.getName())
                && envelope.message().shardId().equals(largeShardId));
        assertThat(measureAdmissionMillis()).isLessThan(1_200);
    }

    @Test
    void deferralEndsWhenTheShardLacksItsMinimumOfCopies() {
        (primary.getName().equals(getShard().primaryNode()) ? replicaB : primary).killProcess();
        assertThat(measureAdmissionMillis()).isLessThan(500);
    }

    private long measureAdmissionMillis() {
        return measureMillis(() -> cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaA)));
    }
}
