package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.simulator.cluster.ClusterSpec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shards with one replica, whose replication messages wait behind a packet that is too large, while pings and keep-alives pass. */
class BlockedDataLaneScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        long unlimitedMillis = ClusterSpec.UNLIMITED_MILLIS;
        return new ClusterSpec(3, 12, 1, 1, unlimitedMillis, unlimitedMillis, 60_000, ClusterSpec.DEFAULT.limits());
    }

    @BeforeEach
    void startWrites() {
        cluster.startHealthMonitors();
        writePeriodically(cluster::getShardIds);
        scheduler.runFor(2_500);
    }

    @Test
    void nodeThatReceivesNoReplicationLosesItsPrimariesAndReplicas() {
        network.holdMessages(envelope -> envelope.receiver().equals(primary.getName()));
        scheduler.runFor(10_000);
        assertThat(listShards()).allMatch(shard -> shard.findInSyncCopy(primary.getName()) == null);
    }

    @Test
    void oneBlockedLinkMovesNoPrimary() {
        network.holdMessages(envelope -> envelope.receiver().equals(primary.getName())
                && envelope.sender().equals(replicaA.getName()));
        scheduler.runFor(10_000);
        assertThat(countTermChanges()).isZero();
    }

    private List<ShardMetadata> listShards() {
        return List.copyOf(controller.getMetadata().getShards());
    }
}
