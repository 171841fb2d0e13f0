package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FailoverScenarioTest extends Scenario {
    @Test
    void reconcilesDifferentHolesAndRejectsLateMessages() {
        network.holdMessages(matchSlot(replicaA, 0).or(matchSlot(replicaB, 1)));
        startWrite(WriteAction.INDEX, "only-on-b");
        startWrite(WriteAction.INDEX, "only-on-a");
        indexDocument("acknowledged");
        blockClients();
        promoteCopy(replicaA);
        stopAndAwaitRemoval(primary);
        cluster.runUntil(
                "both survivors have the new term", () -> getStatus(replicaB).term() == 2);
        assertThat(network.deliverHeldMessages()).isGreaterThanOrEqualTo(2);
        scheduler.runFor(7_000);

        RecoveryStatus resync = getStatus(replicaB).recovery();
        assertThat(List.of(
                        resync.keptOperationCount(),
                        resync.rolledBackOperationCount(),
                        resync.receivedOperationCount()))
                .containsExactly(1L, 1L, 1L);
        network.unblockAllLinks();
        assertThat(indexDocument("next").getSeqNo(0)).isEqualTo(3 + ReplicationLimits.WINDOW);
        primary.startProcess();
        assertSeqNoOnAllCopies("only-on-b", -1);
        assertSeqNoOnAllCopies("only-on-a", 1);
        assertSeqNoOnAllCopies("acknowledged", 2);
    }

    @Test
    void rollbackMakesThePreviousVersionCurrentAgain() {
        indexDocument("a");
        network.holdMessages(matchSlot(replicaA, 1));
        startWrite(WriteAction.DELETE, "a");
        Reply<Optional<StoredOperation>> get = sendGet(replicaB, "a");
        scheduler.runFor(20);
        blockClients();
        promoteCopy(replicaA);

        assertThat(awaitResult(get)).isPresent();
        assertSeqNoOnAllCopies("a", 0);
    }

    @Test
    void operationReplacesTheVoidOfAnAbortedTerm() {
        network.holdMessages(matchSlot(replicaB, 0)
                .or(envelope -> envelope.receiver().equals(replicaB.getName())
                        && envelope.message().term() == 2));
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        promoteCopy(replicaA);
        cluster.runUntil("the voids arrive", () -> getStatus(primary).localCheckpoint() == ReplicationLimits.WINDOW);
        promoteCopy(replicaB);

        assertThat(awaitResult(reply).getSeqNo(0)).isEqualTo(ReplicationLimits.WINDOW);
        assertSeqNoOnAllCopies("a", ReplicationLimits.WINDOW);
    }

    @Test
    void newPrimaryAcceptsNoWriteUntilEveryCopyIsReconciled() {
        network.holdMessages(envelope -> envelope.receiver().equals(replicaB.getName()));
        promoteCopy(replicaA);
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(500);
        assertThat(getStatus(replicaA).maxSeqNo()).isEqualTo(ReplicationLimits.WINDOW - 1);

        network.stopHolding();
        assertThat(awaitResult(reply).getTerm(0)).isEqualTo(2);
    }

    @Test
    void duplicateIsAcknowledgedOnlyOnceTheOriginalIsFsynced() {
        replicaB.setSyncMillis(150);
        network.holdMessages(matchSlot(replicaB, 0));
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(200);
        network.stopHolding();
        assertThat(network.deliverHeldMessages()).isGreaterThan(1);
        assertThat(measureMillis(() -> awaitResult(reply))).isGreaterThanOrEqualTo(150);
    }

    @Test
    void deposedPrimaryAnswersNothing() {
        indexDocument("a");
        cutOffFromController(primary);
        controller.setNodeState(primary.getName(), NodeState.ABSENT);
        network.holdMessages(envelope -> envelope.receiver().equals(primary.getName())
                && envelope.message().term() > 1);
        indexDocument("a");

        assertThat(getStatus(primary).primary()).isTrue();
        assertThat(awaitFailure(sendGet(primary, "a")).getStatus()).isEqualTo(503);
    }

    @Test
    void retryReturnsTheResultsOfTheSurvivingBatch() {
        network.blockLink(primary.getName(), SimulatedClient.ADDRESS);
        Reply<WriteResults> reply =
                sendWrite(List.of(WriteItem.GENERATED, WriteItem.of(WriteAction.CREATE, "a", null)));
        scheduler.runFor(20);
        primary.killProcess();

        WriteResults results = awaitResult(reply);
        assertThat(results.getOutcome(1)).isEqualTo(WriteOutcome.CREATED);
        assertThat(results.getTerm(1)).isEqualTo(1);
        assertThat(cluster.getModel(shardId).getCommittedOperationCount()).isEqualTo(2);
    }

    @Test
    void retryHasAnUnknownOutcomeIfAnotherWriteBuiltOnTheRolledBackOriginal() {
        indexDocument("a");
        network.holdMessages(matchSlot(replicaA, 1));
        Reply<WriteResults> original = startWrite(WriteAction.INDEX, "a");
        assertThat(indexDocument("a").getVersion(0)).isEqualTo(3);
        promoteCopy(replicaA);

        StoreException failure = awaitResult(original).getFailure(0);
        assertThat(failure.getStatus()).isEqualTo(503);
        assertThat(failure.getReason()).contains("outcome unknown");
        assertSeqNoOnAllCopies("a", 2);
    }

    @Test
    void updateLimitDoesNotHideAnUnknownOutcome() {
        WriteRequest.Builder large =
                new WriteRequest.Builder().addItem(WriteItem.of(WriteAction.INDEX, "large", null), new byte[8 << 20]);
        awaitResult(cluster.getClient()
                .sendWrite(
                        shardId,
                        large.build(RequestId.generate(scheduler.getWallClockMillis(), scheduler.getRandom(), 0, 1))));
        network.holdMessages(matchSlot(replicaA, 1));
        Reply<WriteResults> original = sendWrite(List.of(
                WriteItem.of(WriteAction.UPDATE, "large", null),
                WriteItem.of(WriteAction.INDEX, "a", null),
                WriteItem.of(WriteAction.INDEX, "b", null)));
        scheduler.runFor(15);
        indexDocument("a");
        promoteCopy(replicaA);

        assertThat(awaitResult(original).getFailure(1).getStatus()).isEqualTo(503);
        assertThat(awaitResult(original).getFailure(2).getStatus()).isEqualTo(429);
    }

    @Test
    void conflictWithARolledBackOperationIsNeverReported() {
        network.holdMessages(matchSlot(replicaA, 0));
        List<Reply<WriteResults>> replies =
                List.of(startWrite(WriteAction.CREATE, "a"), startWrite(WriteAction.CREATE, "a"));
        scheduler.runFor(200);
        assertThat(replies).noneMatch(Reply::isDone);
        promoteCopy(replicaA);

        assertThat(replies.stream().map(reply -> awaitResult(reply).getOutcome(0)))
                .containsExactlyInAnyOrder(WriteOutcome.CREATED, WriteOutcome.FAILED);
    }

    @Test
    void handoffFailsNoWriteAndStallsNoneForLong() {
        List<Long> latenciesMillis = new ArrayList<>();
        for (int number = 0; number < 200; number++) {
            long startMillis = scheduler.getNowMillis();
            sendWrite(List.of(WriteItem.of(WriteAction.INDEX, "hot", null))).addSuccessListener(results -> {
                assertThat(results.hasFailures()).isFalse();
                latenciesMillis.add(scheduler.getNowMillis() - startMillis);
            });
            if (number == 50) {
                primary.stopGracefully();
            }
            scheduler.runFor(1);
        }
        scheduler.runFor(250);

        assertThat(primary.findProcess()).isNull();
        assertThat(latenciesMillis).hasSize(200).allMatch(millis -> millis < 250);
    }
}
