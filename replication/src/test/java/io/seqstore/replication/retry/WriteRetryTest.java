package io.seqstore.replication.retry;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteRetryTest implements WriteRetry.Driver {
    private static final ShardId SHARD_ID = new ShardId(1, 0);
    private static final ShardMetadata FIRST_TERM =
            ShardMetadata.createUnassigned(SHARD_ID).withPrimary("node-1");
    private static final ShardMetadata SECOND_TERM = FIRST_TERM.withPrimary("node-2");
    private static final AttemptResult OVERLOADED =
            new AttemptResult.Rejected(StoreException.ofOverload("queue is full"));
    private static final AttemptResult NOT_PRIMARY =
            new AttemptResult.Rejected(StoreException.ofUnavailableShard("not primary"));

    private final List<WriteAttempt> attempts = new ArrayList<>();
    private final List<String> answers = new ArrayList<>();
    private final List<StoreException> failures = new ArrayList<>();
    private final WriteRetry retry = new WriteRetry(SHARD_ID, 1_000, OperationId.NONE, this);

    @Test
    void rejectedAttemptIsRepeatedAfterABackoffAndStaysCertain() {
        retry.advance(FIRST_TERM, 0);
        retry.onResult(attempts.getLast(), NOT_PRIMARY, 1);
        retry.advance(FIRST_TERM, 2);
        assertThat(attempts).hasSize(1);
        retry.advance(FIRST_TERM, 100);
        assertThat(attempts.getLast()).isEqualTo(new WriteAttempt(1, 1, WriteAttempt.NO_TERM, OperationId.NONE));

        retry.onResult(attempts.getLast(), OVERLOADED, 101);
        assertThat(answers).containsExactly("429 queue is full");
    }

    @Test
    void backoffStartsAgainWithANewPrimary() {
        for (long nowMillis = 0; nowMillis < 900; nowMillis += 100) {
            retry.advance(FIRST_TERM, nowMillis);
            retry.onResult(attempts.getLast(), NOT_PRIMARY, nowMillis);
        }
        retry.advance(SECOND_TERM, 801);
        retry.onResult(attempts.getLast(), NOT_PRIMARY, 801);
        retry.advance(SECOND_TERM, 806);
        assertThat(attempts).filteredOn(attempt -> attempt.term() == 2).hasSize(2);
    }

    @Test
    void newTermAbandonsTheAttemptInFlight() {
        retry.advance(FIRST_TERM, 0);
        retry.advance(SECOND_TERM, 1);
        assertThat(attempts.getLast()).isEqualTo(new WriteAttempt(2, 1, 1, OperationId.NONE));

        attempts.forEach(attempt ->
                retry.onResult(attempt, new AttemptResult.Completed(WriteResults.ofCreated(1, attempt.term(), 0)), 2));
        assertThat(answers).containsExactly("term 2");
    }

    @Test
    void overloadAfterAnUncertainAttemptIsNotReportedAsNotApplied() {
        retry.advance(FIRST_TERM, 0);
        retry.advance(SECOND_TERM, 1);
        retry.onResult(attempts.getLast(), OVERLOADED, 2);
        retry.advance(SECOND_TERM, 1_000);
        assertThat(answers).singleElement().asString().startsWith("503").contains("outcome unknown");
    }

    @Test
    void timeoutIsUnappliedAfterOnlyRejections() {
        retry.advance(FIRST_TERM, 0);
        retry.onResult(attempts.getLast(), NOT_PRIMARY, 1);
        retry.advance(FIRST_TERM, 1_000);
        assertThat(failures).singleElement().matches(UnappliedWriteException::isUnapplied);
    }

    @Test
    void timeoutIsNotUnappliedWithAnAttemptInFlight() {
        retry.advance(FIRST_TERM, 0);
        retry.advance(FIRST_TERM, 1_000);
        assertThat(failures).hasSize(1).noneMatch(UnappliedWriteException::isUnapplied);
    }

    @Test
    void deletionOfTheIndexIsNotUnappliedAfterAnUncertainAttempt() {
        retry.advance(FIRST_TERM, 0);
        retry.advance(SECOND_TERM, 1);
        retry.onResult(attempts.getLast(), NOT_PRIMARY, 2);
        retry.advance(null, 3);
        assertThat(failures).hasSize(1).noneMatch(UnappliedWriteException::isUnapplied);
    }

    @Override
    public void sendAttempt(String nodeName, WriteAttempt attempt) {
        attempts.add(attempt);
    }

    @Override
    public void complete(WriteResults results) {
        answers.add("term " + results.getTerm(0));
    }

    @Override
    public void fail(StoreException failure) {
        failures.add(failure);
        answers.add(failure.getStatus() + " " + failure.getReason());
    }
}
