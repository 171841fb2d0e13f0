package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.cluster.Reply;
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
        scheduler.runFor(6_000);
        assertThrows(AssertionError.class, () -> assertThat(sessionIds).hasSize(1), "known bug core-4 no longer shows");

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
        assertThrows(
                AssertionError.class,
                () -> assertThat(reply.getFailure()).isNull(),
                "known bug leads-8 no longer shows");
    }

    @Test
    void brokenLinkBetweenTheLastTwoCopiesBecomesVisibleInTheMetadata() {
        stopAndAwaitRemoval(replicaA);
        network.blockLink(primary.getName(), replicaB.getName());
        network.blockLink(replicaB.getName(), primary.getName());
        startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(30_000);

        assertThrows(
                AssertionError.class,
                () -> assertThat(getShard().permitsWrites(2)).isFalse(),
                "known bug history-4 no longer shows");
    }
}
