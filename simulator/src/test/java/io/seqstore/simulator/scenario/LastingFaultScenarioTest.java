package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LastingFaultScenarioTest extends Scenario {
    @Test
    void catchUpAcceptsRangesThatWereSecondsInTransit() {
        stopAndAwaitRemoval(replicaA);
        long seqNo = indexDocument("a").getSeqNo(0);
        replicaA.startProcess();
        Set<Long> sessionIds = new HashSet<>();
        network.holdMessages(envelope -> {
            if (envelope.message().payload() instanceof ToReplica.Replicate
                    && envelope.message().isRecoveryTraffic()) {
                sessionIds.add(envelope.message().sessionId());
            }
            return envelope.message().isRecoveryTraffic();
        });
        scheduler.runFor(30_000);
        assertThat(sessionIds).hasSize(1);

        network.stopHolding();
        network.deliverHeldMessages();
        assertSeqNoOnAllCopies("a", seqNo);
    }

    @Test
    void copyThatFailsDuringItsAdmissionWithoutAQuorumBlocksNoWrite() {
        stopAndAwaitRemoval(replicaA);
        indexDocument("a");
        network.blockLink(primary.getName(), replicaA.getName());
        replicaA.startProcess();
        scheduler.runFor(1_000);
        controller.setQuorum(false);
        network.unblockAllLinks();
        scheduler.runFor(3_000);
        replicaA.killProcess();

        Reply<?> reply = startWrite(WriteAction.INDEX, "b");
        scheduler.runFor(30_000);
        assertThat(reply.isDone()).isTrue();
        assertThat(reply.getFailure()).isNull();
    }

    @Test
    void brokenLinkBetweenTheLastTwoCopiesBecomesVisibleInTheMetadata() {
        stopAndAwaitRemoval(replicaA);
        network.blockLink(primary.getName(), replicaB.getName());
        network.blockLink(replicaB.getName(), primary.getName());
        startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(30_000);

        assertThat(getShard().permitsWrites(2)).isFalse();
        assertThat(getShard().primaryTerm()).isEqualTo(2);
        assertThat(getShard().findEligibleCopy(primary.getName())).isNotNull();
        assertThat(readSeqNo(replicaB, "absent")).isEqualTo(-1);

        network.unblockAllLinks();
        indexAfterRecovery();
    }

    @Test
    void blockedDiskOfOneOfTheLastTwoCopiesBecomesVisibleInTheMetadata() {
        stopAndAwaitRemoval(replicaA);
        replicaB.setSyncMillis(60_000);
        startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(30_000);

        assertThat(getShard().permitsWrites(2)).isFalse();
    }

    @Test
    void primariesThatReachNoOtherCopyStopResigning() {
        for (SimulatedNode node : cluster.getNodes()) {
            cluster.getNodes().forEach(peer -> network.blockLink(node.getName(), peer.getName()));
            node.getProcess().runOnHost(host -> host.setHealthVerdict(HealthVerdict.NORMAL.withIsolated(true)));
        }
        startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(30_000);

        assertThat(getShard().permitsWrites(2)).isFalse();
        assertThat(getShard().primaryTerm()).isLessThanOrEqualTo(4);
    }

    private void indexAfterRecovery() {
        replicaA.startProcess();
        cluster.runUntilConverged();
        assertSeqNoOnAllCopies("b", indexDocument("b").getSeqNo(0));
    }
}
