package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.replication.copy.ReadQueue;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadScenarioTest extends Scenario {
    @Test
    void barrierAnswerDoesNotCoverALaterRead() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.BarrierPassed);
        assertHeldMessagesCompleteOnlyTheFirstRead(replicaA);
    }

    @Test
    void termConfirmationDoesNotCoverALaterRead() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToPrimary.TermConfirmed);
        assertHeldMessagesCompleteOnlyTheFirstRead(primary);
    }

    @Test
    void laterBarrierCoversReadsWhoseRequestWasLost() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToPrimary.BarrierRequest);
        Reply<?> first = startGet(replicaA);
        network.stopHolding();

        assertThat(startGet(replicaA).getResult()).isNotNull();
        assertThat(first.getResult()).isNotNull();
    }

    @Test
    void completesMoreReadsThanBarriersInFlightAfterAllConfirmationsWereLost() {
        network.holdMessages(envelope -> envelope.message().payload() instanceof ToReplica.ConfirmTerm);
        List<Reply<?>> replies = Stream.<Reply<?>>generate(() -> startGet(replicaA))
                .limit(2 * ReadQueue.MAX_BARRIERS_IN_FLIGHT)
                .toList();
        assertThat(replies).noneMatch(Reply::isDone);

        network.stopHolding();
        replies.forEach(reply -> assertThat(awaitResult(reply)).isNotNull());
    }

    private void assertHeldMessagesCompleteOnlyTheFirstRead(SimulatedNode node) {
        Reply<?> first = startGet(node);
        network.stopHolding();
        Runnable unblock = network.blockLink(primary.getName(), replicaB.getName());
        Reply<?> second = startGet(node);
        assertThat(first.isDone()).isFalse();

        network.deliverHeldMessages();
        scheduler.runFor(100);
        assertThat(first.getResult()).isNotNull();
        assertThat(second.isDone()).isFalse();

        unblock.run();
        assertThat(awaitResult(second)).isNotNull();
    }

    /** Sends a get and lets it run as far as the held messages allow. */
    private Reply<?> startGet(SimulatedNode node) {
        Reply<?> reply = sendGet(node, "id");
        scheduler.runFor(15);
        return reply;
    }
}
