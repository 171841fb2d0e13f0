package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits leave credit for a few dozen writes. */
class CreditScenarioTest extends Scenario {
    private static final long ATTEMPT_TIMEOUT_MILLIS = 200;

    @Override
    ClusterSpec getSpec() {
        return ClusterSpec.DEFAULT.withLimits(
                new ReplicationLimits(ReplicationLimits.WINDOW, 8_000, 1 << 20, 1 << 20, 1 << 20, 16_384));
    }

    @Test
    void silentCopyStopsStampingAndItsRemovalReturnsTheCredit() {
        network.holdMessages(envelope -> envelope.receiver().equals(replicaA.getName()));
        List<Reply<WriteResults>> replies = startWrites(100);
        long maxSeqNo = getStatus(primary).maxSeqNo();
        assertThat(maxSeqNo).isBetween(10L, 80L);
        assertThat(awaitFailure(replies.getLast()).getStatus()).isEqualTo(429);

        assertThat(awaitResult(replies.get((int) maxSeqNo + 1)).getSeqNo(0)).isEqualTo(maxSeqNo + 1);
        assertThat(isInSyncSet(replicaA)).isFalse();
    }

    @Test
    void backlogOfAReplicaHoldsWritesBackUntilItsReportExpires() {
        replicaA.setBacklogPercent(150);
        scheduler.runFor(500);
        startWrites(60);
        long maxSeqNo = getStatus(primary).maxSeqNo();
        assertThat(maxSeqNo).isBetween(5L, 50L);
        assertThat(getStatus(primary).globalCheckpoint()).isEqualTo(maxSeqNo);

        replicaA.setBacklogPercent(0);
        scheduler.runFor(1_500);
        assertThat(getStatus(primary).globalCheckpoint()).isGreaterThan(maxSeqNo);
        assertThat(isInSyncSet(replicaA)).isTrue();
    }

    @Test
    void writeWithoutCreditIsRefusedAtItsDeadlineWhileARetryWaitsAndGoesFirst() {
        network.holdMessages(envelope -> envelope.receiver().equals(replicaA.getName()));
        for (int startedCount = 0; getStatus(primary).maxSeqNo() + 1 == startedCount; startedCount++) {
            startWrite(WriteAction.INDEX, "id-" + startedCount);
        }
        long maxSeqNo = getStatus(primary).maxSeqNo();
        List<AttemptResult> firstResults = submitAttempt("first", new WriteAttempt(1, 0, WriteAttempt.NO_TERM));
        List<AttemptResult> retryResults = submitAttempt("retry", new WriteAttempt(1, 1, 1));

        scheduler.runFor(ATTEMPT_TIMEOUT_MILLIS / 4);
        assertThat(firstResults).isEmpty();
        scheduler.runFor(ATTEMPT_TIMEOUT_MILLIS);
        assertThat(firstResults)
                .singleElement()
                .isInstanceOfSatisfying(
                        AttemptResult.Rejected.class,
                        rejected -> assertThat(rejected.cause().getStatus()).isEqualTo(429));
        assertThat(retryResults).isEmpty();

        network.stopHolding();
        assertSeqNoOnAllCopies("retry", maxSeqNo + 1);
        assertSeqNoOnAllCopies("first", -1);
    }

    /** Returns the list that receives the result. */
    private List<AttemptResult> submitAttempt(String id, WriteAttempt attempt) {
        List<AttemptResult> results = new ArrayList<>();
        WriteRequest request =
                cluster.getClient().createRequest(shardId, List.of(WriteItem.of(WriteAction.INDEX, id, null)));
        primary.getProcess()
                .runOnHost(host -> host.write(shardId, request, attempt, ATTEMPT_TIMEOUT_MILLIS, results::add));
        return results;
    }

    private List<Reply<WriteResults>> startWrites(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> startWrite(WriteAction.INDEX, "id-" + number))
                .toList();
    }
}
