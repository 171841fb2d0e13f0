package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void retriedUpsertIsNotReportedAsAnUpdateAfterTheDeleteBeforeItIsRolledBack() {
        WriteResults results = retryAfterRolledBackDelete(WriteAction.UPDATE);

        assertThat(results.getOutcome(0)).isEqualTo(WriteOutcome.FAILED);
        assertThat(results.getFailure(0).getReason()).contains("outcome unknown");
    }

    /** The open bug known-57. */
    @Test
    void retriedUpsertHasNoDefiniteOutcomeAfterTheDeleteBeforeItIsRolledBack() {
        WriteResults results = retryAfterRolledBackDelete(WriteAction.UPDATE);
        assertThatThrownBy(() -> assertThat(results.hasFailures()).isFalse()).isInstanceOf(AssertionError.class);
    }

    @Test
    void retryDoesNotExecuteAgainAfterItsRequestIdHasExpired() {
        WriteRequest request = new WriteRequest.Builder()
                .addItem(WriteItem.of(WriteAction.INDEX, "a", null), new byte[1])
                .build(RequestId.generate(0, scheduler.getRandom(), 0, 1));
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
