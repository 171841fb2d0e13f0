package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node returns with many copies, each of whose batches exceeds its share of the node's catch-up budget. */
class SharedWindowScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 48;
    private static final int BUDGET_BYTES = 480;
    private static final int PRIMARY_NODE_COUNT = 2;

    private final List<SimulatedNetwork.Envelope> heldChunks = new ArrayList<>();

    @Override
    ClusterSpec getSpec() {
        ReplicationLimits limits =
                new ReplicationLimits(ReplicationLimits.WINDOW, 1 << 20, BUDGET_BYTES, 1 << 19, 1 << 20, 1024);
        return new ClusterSpec(
                3, SHARD_COUNT, 2, 2, ClusterSpec.UNLIMITED_MILLIS, ClusterSpec.UNLIMITED_MILLIS, 60_000, limits);
    }

    @BeforeEach
    void restartReplicaWithChunksHeld() {
        replicaA.killProcess();
        for (ShardId id : cluster.getShardIds()) {
            shardId = id;
            for (int number = 0; number < 5; number++) {
                indexDocument("document-" + number);
            }
        }
        network.holdMessages(envelope -> envelope.receiver().equals(replicaA.getName())
                && envelope.message().payload() instanceof ToReplica.Replicate
                && heldChunks.add(envelope));
        replicaA.startProcess();
        cluster.runUntil("the replay starts", () -> !heldChunks.isEmpty());
        scheduler.runFor(40);
    }

    /** A message counts at least 64 bytes, and each primary's node may exceed its part by one message. */
    @Test
    void unacknowledgedChunksStayWithinTheBudget() {
        assertThat(heldChunks).hasSizeLessThanOrEqualTo(BUDGET_BYTES / 64 + PRIMARY_NODE_COUNT);
        network.stopHolding();
        network.deliverHeldMessages();
        assertThat(measureMillis(cluster::runUntilConverged)).isLessThan(3_000);
    }

    @Test
    void lostChunksDoNotBlockTheOtherCopies() {
        network.stopHolding();
        network.discardHeldMessages();
        assertThat(measureMillis(cluster::runUntilConverged)).isLessThan(3_000);
    }
}
