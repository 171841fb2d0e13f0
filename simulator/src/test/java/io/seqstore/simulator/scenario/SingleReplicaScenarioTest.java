package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Two copies cannot tell which of them is cut off, so the keep-alives of other nodes decide. */
class SingleReplicaScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        return new ClusterSpec(
                3,
                1,
                1,
                1,
                ClusterSpec.UNLIMITED_MILLIS,
                ClusterSpec.UNLIMITED_MILLIS,
                60_000,
                ClusterSpec.DEFAULT.limits());
    }

    @Test
    void isolatedPrimaryResignsToItsOnlyReplica() {
        SimulatedNode replica = cutOffReplica(true);

        assertThat(getShard().primaryNode()).isEqualTo(replica.getName());
        assertThat(isInSyncSet(primary)).isFalse();
        assertThat(readSeqNo(replica, "a")).isEqualTo(-1);
        indexDocument("a");
    }

    @Test
    void primaryThatOtherNodesReachRemovesItsOnlyReplica() {
        SimulatedNode replica = cutOffReplica(false);

        assertThat(getShard().primaryTerm()).isOne();
        assertThat(isInSyncSet(replica)).isFalse();
    }

    private SimulatedNode cutOffReplica(boolean primaryIsolated) {
        SimulatedNode replica = isInSyncSet(replicaA) ? replicaA : replicaB;
        network.blockLink(primary.getName(), replica.getName());
        network.blockLink(replica.getName(), primary.getName());
        primary.getProcess().runOnHost(host -> {
            host.setHealthVerdict(HealthVerdict.NORMAL.withIsolated(primaryIsolated));
            host.onPeerSilent(replica.getName());
        });
        scheduler.runFor(3_000);
        return replica;
    }
}
