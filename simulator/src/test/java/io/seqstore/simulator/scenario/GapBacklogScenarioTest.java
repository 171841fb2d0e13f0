package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GapBacklogScenarioTest extends Scenario {
    private static final int LIMIT_BYTES = 1_000;

    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT.withLimits(
                new ReplicationLimits(ReplicationLimits.WINDOW, 1 << 20, 1 << 20, 200, 1 << 20, 16_384, LIMIT_BYTES));
    }

    @Test
    void replicaDiscardsBatchesAboveAGapAndReceivesThemAgain() {
        // The second round shows that the first has released its bytes.
        for (int round = 0; round < 2; round++) {
            network.holdMessages(matchSlot(replicaA, getStatus(primary).maxSeqNo() + 1));
            var replies = IntStream.range(0, 40)
                    .mapToObj(number -> startWrite(WriteAction.INDEX, "id-" + number))
                    .toList();

            List<Batch> tail = replicaA.getProcess().findStore(shardId).getTailBatches();
            assertThat(tail.stream().mapToInt(Batch::getEncodedLength).sum()).isBetween(LIMIT_BYTES, 2 * LIMIT_BYTES);

            network.stopHolding();
            network.discardHeldMessages();
            assertThat(replies).allMatch(reply -> awaitResult(reply).getOutcome(0) != WriteOutcome.FAILED);
            assertThat(isInSyncSet(replicaA)).isTrue();
            cluster.runUntilConverged();
        }
    }
}
