package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadScenarioTest extends Scenario {
    /** After one read, every copy knows its witnesses. */
    @BeforeEach
    @Override
    void startCluster() {
        super.startCluster();
        indexDocument("a");
        assertSeqNoOnAllCopies("a", 0);
        scheduler.runFor(500);
    }

    @Test
    void witnessesReplaceTheRoundOfThePrimary() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.ConfirmTerm);
        for (SimulatedNode node : cluster.getNodes()) {
            assertThat(measureMillis(() -> assertThat(readSeqNo(node, "a")).isZero()))
                    .isLessThan(20);
        }
    }

    @Test
    void readsSurviveAPartitionBetweenReplicas() {
        blockBothLinks(replicaA, replicaB);
        assertThat(readSeqNo(replicaA, "a")).isZero();

        // Only the first read waits for the silent witness.
        assertThat(measureMillis(() -> {
                    for (int index = 0; index < 20; index++) {
                        assertThat(readSeqNo(replicaA, "a")).isZero();
                    }
                }))
                .isLessThan(300);
        assertThat(getShard().inSyncCopies()).hasSize(3);
    }

    @Test
    void primaryRemovesASilentWitness() {
        blockBothLinks(replicaB, primary);
        blockBothLinks(replicaB, replicaA);

        assertThat(readSeqNo(replicaA, "a")).isZero();
        assertThat(isInSyncSet(replicaB)).isFalse();
    }

    @Test
    void deposedPrimaryAndItsReplicaServeNoStaleRead() {
        List<SimulatedNode> staleNodes = List.of(primary, replicaA);
        for (SimulatedNode node : staleNodes) {
            cutOffFromController(node);
            blockBothLinks(node, replicaB);
        }
        promoteCopy(replicaB);
        cluster.runUntil("the successor has its term", () -> getStatus(replicaB).term() == 2);

        staleNodes.stream().map(node -> sendGet(node, "a")).toList().forEach(this::awaitFailure);
    }

    @Test
    void lateAnswerPassesNoLaterBarrier() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.BarrierPassed);
        cutOffFromController(replicaA);
        Reply<Optional<StoredOperation>> earlier = sendGet(replicaA, "a");
        scheduler.runFor(10);
        blockBothLinks(primary, replicaA);
        indexDocument("a");
        assertThat(isInSyncSet(replicaA)).isFalse();

        Reply<Optional<StoredOperation>> later = sendGet(replicaA, "a");
        scheduler.runFor(10);
        network.deliverHeldMessages();

        assertThat(awaitResult(earlier)).isPresent();
        awaitFailure(later);
    }

    private void blockBothLinks(SimulatedNode first, SimulatedNode second) {
        network.blockLink(first.getName(), second.getName());
        network.blockLink(second.getName(), first.getName());
    }
}
