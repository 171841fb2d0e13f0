package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.SimulatedClient;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        // With this window, one promotion makes a request id old enough to expire.
        return ClusterSpec.DEFAULT.withLimits(new ReplicationLimits(1 << 20, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1));
    }

    @Test
    void delayedAttemptIsRejectedAfterTheRecordOfItsRetryIsEvicted() {
        indexDocument("a");
        for (int count = 0; count < 2; count++) {
            network.holdNextMessage(SimulatedClient.ADDRESS, primary.getName());
            assertThat(awaitResult(startWrite(WriteAction.CREATE, "a"))
                            .getFailure(0)
                            .getStatus())
                    .isEqualTo(409);
        }
        awaitResult(startWrite(WriteAction.DELETE, "a"));

        assertThat(network.deliverHeldMessages()).isEqualTo(2);
        scheduler.runFor(100);

        assertSeqNoOnAllCopies("a", -1);
        assertThat(measureMillis(() -> indexDocument("b"))).isLessThan(20);
    }

    @Test
    void retriedCreateKeepsItsOutcomeAfterTheDeleteBeforeItIsRolledBack() {
        assertThat(retryAfterRolledBackDelete(WriteAction.CREATE).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
    }

    @Test
    void retriedUpsertHasAnUnknownOutcomeAfterTheDeleteBeforeItIsRolledBack() {
        WriteResults results = retryAfterRolledBackDelete(WriteAction.UPDATE);

        assertThat(results.getOutcome(0)).isEqualTo(WriteOutcome.FAILED);
        assertThat(results.getFailure(0).getStatus()).isEqualTo(503);
        assertThat(results.getFailure(0).getReason()).contains("outcome unknown");
    }

    @Test
    void retriedUpdateKeepsItsOutcomeAfterAWriteToAnotherDocumentIsRolledBack() {
        indexDocument("a");
        network.holdMessages(matchSlot(replicaA, 1));
        network.blockLink(primary.getName(), SimulatedClient.ADDRESS);
        startWrite(WriteAction.INDEX, "b");
        Reply<WriteResults> update = startWrite(WriteAction.UPDATE, "a");
        Reply<WriteResults> upsert = startWrite(WriteAction.UPDATE, "c");
        promoteCopy(replicaA);

        assertThat(awaitResult(update).getOutcome(0)).isEqualTo(WriteOutcome.UPDATED);
        assertThat(awaitResult(update).getSeqNo(0)).isEqualTo(2);
        assertThat(awaitResult(upsert).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
    }

    @Test
    void retryDoesNotExecuteAgainAfterItsRequestIdHasExpired() {
        assertExpiredRequestIsRefused(() -> {});
    }

    @Test
    void retryDoesNotExecuteAgainIfItsRequestIdExpiredBeforeARestart() {
        assertExpiredRequestIsRefused(() -> {
            restartReplicaAAsAReplica();
            promoteCopy(replicaA);
        });
    }

    private void assertExpiredRequestIsRefused(Runnable afterExpiry) {
        WriteRequest request = createRequestWithTimestampZero();
        List<Runnable> repairs = cluster.getNodes().stream()
                .map(node -> network.blockLink(node.getName(), SimulatedClient.ADDRESS))
                .toList();
        startWrite(WriteAction.INDEX, "a");
        Reply<WriteResults> reply = cluster.getClient().sendWrite(shardId, request);
        scheduler.runFor(50);
        promoteCopy(replicaA);
        scheduler.runFor(1_000);
        replicaA.getProcess().compactCopy(shardId);
        assertThat(replicaA.getProcess().findStore(shardId).findRequest(request.getRequestId()))
                .isNegative();
        afterExpiry.run();

        repairs.forEach(Runnable::run);

        assertThat(awaitResult(reply).getFailure(0).getReason()).contains("outcome unknown");
        assertSeqNoOnAllCopies("a", 1);
    }

    @Test
    void retryReadsFewBatchesOfOtherRequests() {
        Runnable repair = network.blockLink(primary.getName(), SimulatedClient.ADDRESS);
        Reply<WriteResults> reply = sendWrite(Collections.nCopies(50, WriteItem.of(WriteAction.CREATE, "a", null)));
        for (int number = 0; number < 50; number++) {
            startWrite(WriteAction.INDEX, "other-" + number);
        }
        long previousCount = primary.getProcess().findStore(shardId).getReadBatchCount();

        repair.run();
        assertThat(awaitResult(reply).getOutcome(0)).isEqualTo(WriteOutcome.CREATED);
        assertThat(primary.getProcess().findStore(shardId).getReadBatchCount() - previousCount)
                .isBetween(1L, 5L);
    }

    @Test
    void primaryStampsNothingMoreWhileATimedOutWriteIsUnstable() {
        controller.setQuorum(false);
        replicaA.getProcess().setPaused(true);
        startWrite(WriteAction.INDEX, "a");
        scheduler.runFor(11_000);

        awaitFailure(startWrite(WriteAction.INDEX, "b"));
        assertThat(getStatus(primary).maxSeqNo()).isZero();

        replicaA.getProcess().setPaused(false);
        assertThat(indexDocument("c").hasFailures()).isFalse();
        assertThat(readSeqNo(replicaA, "a")).isZero();
    }

    @Test
    void itemThatStoredNothingAndWouldNowSucceedIsLeftForANewRequest() {
        indexDocument("a");
        WriteResults results = retryAfterLostAnswer(
                () -> startWrite(WriteAction.DELETE, "a"),
                WriteItem.of(WriteAction.CREATE, "a", null),
                WriteItem.of(WriteAction.INDEX, "b", null));

        assertThat(results.getFailure(0).getStatus()).isEqualTo(429);
        assertThat(results.getOutcome(1)).isEqualTo(WriteOutcome.CREATED);
    }

    @Test
    void itemThatStoredNothingKeepsItsResultAlthoughALaterItemWroteTheDocument() {
        indexDocument("a");
        WriteResults results = retryAfterLostAnswer(
                () -> {},
                WriteItem.of(WriteAction.CREATE, "a", null),
                WriteItem.of(WriteAction.DELETE, "a", null),
                WriteItem.of(WriteAction.DELETE, "a", null),
                WriteItem.of(WriteAction.INDEX, "a", null));

        assertThat(results.getFailure(0).getStatus()).isEqualTo(409);
        assertThat(results.getOutcome(2)).isEqualTo(WriteOutcome.NOT_FOUND);
        assertThat(results.getVersion(2)).isEqualTo(3);
    }

    @Test
    void retryAcrossTwoFailoversExecutesIfNoOperationSurvivedAboveAHole() {
        indexDocument("b");
        indexDocument("a");
        blockClients();
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        for (SimulatedNode successor : List.of(replicaA, replicaB)) {
            promoteCopy(successor);
            scheduler.runFor(500);
        }
        network.unblockAllLinks();

        assertThat(awaitResult(reply).getOutcome(0)).isEqualTo(WriteOutcome.UPDATED);
    }

    @Test
    void rolledBackWriteExecutesAgainIfOnlyTheNewPrimaryHasWrittenTheDocument() {
        indexDocument("a");
        network.holdMessages(matchSlot(replicaA, 1));
        Reply<WriteResults> reply = startWrite(WriteAction.INDEX, "a");
        indexDocument("b");
        network.holdNextMessage(SimulatedClient.ADDRESS, replicaA.getName());
        promoteCopy(replicaA);
        scheduler.runFor(300);
        indexDocument("a");
        assertThat(reply.isDone()).isFalse();

        assertThat(awaitResult(reply).getOutcome(0)).isEqualTo(WriteOutcome.UPDATED);
    }

    @Test
    void retryWithAnExpiredTimestampExecutesIfItsCoordinatorHasWrittenRecently() {
        expireRequestId();
        indexDocument("b");

        assertThat(retryWithExpiredTimestamp().getOutcome(0)).isEqualTo(WriteOutcome.UPDATED);
    }

    @Test
    void retryWithAnExpiredTimestampExecutesAlthoughItsCoordinatorWasIdle() {
        expireRequestId();
        restartReplicaAAsAReplica();
        promoteCopy(replicaA);
        scheduler.runFor(1_000);

        assertThat(retryWithExpiredTimestamp().getOutcome(0)).isEqualTo(WriteOutcome.UPDATED);
    }

    @Test
    void retryOfAnIdleCoordinatorIsRefusedIfThisProcessHasExpiredItsTimestamp() {
        expireRequestId();

        assertThat(retryWithExpiredTimestamp().getFailure(0).getReason()).contains("outcome unknown");
    }

    @Test
    void retryWithAnExpiredTimestampIsRefusedIfItsTermPrecedesTheRestart() {
        expireRequestId();
        restartReplicaAAsAReplica();
        network.holdNextMessage(SimulatedClient.ADDRESS, replicaB.getName());
        Reply<WriteResults> reply = cluster.getClient().sendWrite(shardId, createRequestWithTimestampZero());
        scheduler.runFor(10);
        promoteCopy(replicaA);

        WriteResults results = awaitResult(reply);

        assertThat(results.getFailure(0).getReason()).contains("outcome unknown");
    }

    /** Leaves the primary with a {@code forgottenRequestMillis} of 0, and without an operation in its last 2^20 slots. */
    private void expireRequestId() {
        indexDocument("a");
        awaitResult(cluster.getClient().sendWrite(shardId, createRequestWithTimestampZero()));
        for (SimulatedNode successor : List.of(replicaB, replicaA)) {
            promoteCopy(successor);
            scheduler.runFor(1_000);
        }
        replicaA.getProcess().compactCopy(shardId);
        assertThat(replicaA.getProcess().findStore(shardId).getForgottenRequestMillis())
                .isZero();
    }

    private void restartReplicaAAsAReplica() {
        promoteCopy(replicaB);
        scheduler.runFor(1_000);
        stopAndAwaitRemoval(replicaA);
        replicaA.startProcess();
        cluster.runUntil("the copy is admitted", () -> isInSyncSet(replicaA));
        assertThat(replicaA.getProcess().findStore(shardId).getForgottenRequestMillis())
                .isZero();
    }

    private WriteResults retryWithExpiredTimestamp() {
        network.holdNextMessage(SimulatedClient.ADDRESS, replicaA.getName());
        return awaitResult(cluster.getClient().sendWrite(shardId, createRequestWithTimestampZero()));
    }

    private WriteRequest createRequestWithTimestampZero() {
        return new WriteRequest.Builder()
                .addItem(WriteItem.of(WriteAction.INDEX, "a", null), new byte[1])
                .build(RequestId.generate(0, scheduler.getRandom(), 0, 1));
    }

    private WriteResults retryAfterLostAnswer(Runnable beforeRetry, WriteItem... items) {
        Runnable repair = network.blockLink(primary.getName(), SimulatedClient.ADDRESS);
        Reply<WriteResults> reply = sendWrite(List.of(items));
        scheduler.runFor(50);
        beforeRetry.run();
        repair.run();
        return awaitResult(reply);
    }

    private WriteResults retryAfterRolledBackDelete(WriteAction action) {
        indexDocument("a");
        network.holdMessages(matchSlot(replicaA, 1));
        network.blockLink(primary.getName(), SimulatedClient.ADDRESS);
        startWrite(WriteAction.DELETE, "a");
        Reply<WriteResults> reply = startWrite(action, "a");
        promoteCopy(replicaA);
        return awaitResult(reply);
    }
}
