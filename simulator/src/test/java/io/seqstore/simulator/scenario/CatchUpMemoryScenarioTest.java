package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import org.junit.jupiter.api.Test;

/** Writes do not wait for a copy that is out of sync, so only its window limits what it holds in the heap. */
class CatchUpMemoryScenarioTest extends Scenario {
    private static final int BUDGET_BYTES = 1_000;

    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT.withLimits(
                new ReplicationLimits(ReplicationLimits.WINDOW, 1 << 20, BUDGET_BYTES, 200, 1 << 20, 16_384));
    }

    @Test
    void copyThatReplaysUnderIngestHoldsABoundedTail() {
        stopAndAwaitRemoval(replicaA);
        for (int number = 0; number < 1_000; number++) {
            indexDocument("missed-" + number);
        }
        replicaA.setSyncMillis(50);
        replicaA.startProcess();
        cluster.runUntil(
                "the replay begins",
                () -> getStatus(replicaA) != null && getStatus(replicaA).localCheckpoint() >= 0);

        assertTailStaysBoundedUnderIngest();
    }

    @Test
    void copyThatWasRemovedForASlowDiskHoldsABoundedTail() {
        replicaA.setSyncMillis(800);
        while (isInSyncSet(replicaA)) {
            indexDocument("a");
        }
        scheduler.runFor(200);

        assertTailStaysBoundedUnderIngest();
    }

    private void assertTailStaysBoundedUnderIngest() {
        long maxTailBytes = 0;
        for (int number = 0; number < 1_000; number++) {
            indexDocument("live-" + number);
            long tailBytes = replicaA.getProcess().findStore(shardId).getTailBatches().stream()
                    .mapToLong(Batch::getEncodedLength)
                    .sum();
            maxTailBytes = Math.max(maxTailBytes, tailBytes);
        }
        assertThat(maxTailBytes).isBetween(1L, 8L * BUDGET_BYTES);

        replicaA.setSyncMillis(1);
        cluster.runUntilConverged();
        assertThat(getStatus(replicaA).recovery().mode()).isEqualTo(RecoveryStatus.Mode.OPERATIONS);
    }
}
