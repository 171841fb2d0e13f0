package io.seqstore.node.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.replication.retry.AttemptResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ShardRequestRunnerTest {
    private record SentAttempt(ShardId shardId, RequestId requestId, Consumer<AttemptResult> onResult) {}

    private final ClusterMetadata metadata = TestClusters.createMetadata(2, 2);
    private final ShardSelector selector = new ShardSelector(
            new ShardSelector.Environment("coordinator", _ -> false, _ -> 0, new Random(1)), metadata.getIndex("logs"));
    private final List<SentAttempt> attempts = new ArrayList<>();
    private final List<ShardResponse> responses = new ArrayList<>();
    private final ShardRequestRunner runner = new ShardRequestRunner(
            Runnable::run,
            () -> metadata,
            (_, shardId, request, _, _, onResult) -> {
                attempts.add(new SentAttempt(shardId, request.getRequestId(), onResult));
                return () -> {};
            },
            new WriteMetrics(new PrometheusRegistry()));

    @Test
    void movesRejectedGeneratedIdsToAnotherShard() {
        startRequest(WriteItem.GENERATED);
        attempts.getLast().onResult().accept(new AttemptResult.Rejected(createFailure()));

        SentAttempt moved = attempts.getLast();
        assertThat(moved.shardId().shardNumber()).isEqualTo(1);
        assertThat(moved.requestId().getShardNumber(2)).isEqualTo(1);
        moved.onResult().accept(new AttemptResult.Completed(WriteResults.ofCreated(1, 1, 0)));
        assertThat(responses).singleElement().satisfies(response -> {
            assertThat(response.shardId()).isEqualTo(moved.shardId());
            assertThat(response.requestId()).isEqualTo(moved.requestId());
        });
        assertThat(selector.getLoad(0).getPendingRequestCount()).isZero();
        assertThat(selector.getLoad(1).getPendingRequestCount()).isZero();
    }

    @Test
    void keepsARequestThatMayHaveExecutedOnItsShard() {
        startRequest(WriteItem.GENERATED);
        answerAndWaitForRetry(new AttemptResult.Uncertain(createFailure()));
        answerAndWaitForRetry(new AttemptResult.Rejected(createFailure()));

        assertThat(attempts)
                .extracting(SentAttempt::requestId)
                .containsOnly(attempts.getFirst().requestId());
    }

    @Test
    void keepsClientIdsOnTheirShard() {
        startRequest(WriteItem.of(WriteAction.INDEX, "id", null));
        answerAndWaitForRetry(new AttemptResult.Rejected(createFailure()));

        assertThat(attempts.getLast().shardId().shardNumber()).isZero();
    }

    @Test
    void keepsRoutedGeneratedIdsOnTheirShard() {
        startRequest(WriteItem.of(WriteAction.CREATE, null, "tenant"));
        answerAndWaitForRetry(new AttemptResult.Rejected(createFailure()));

        assertThat(attempts.getLast().shardId().shardNumber()).isZero();
    }

    private static StoreException createFailure() {
        return StoreException.ofUnavailableShard("not the primary");
    }

    private void startRequest(WriteItem item) {
        WriteRequest request = new WriteRequest.Builder()
                .addItem(item, "{}".getBytes(UTF_8))
                .build(ShardWriter.generateRequestId(0, 2));
        runner.startRequest(
                new ShardId(1, 0),
                selector,
                request,
                ShardLoop.getMonotonicMillis() + 600_000,
                RetryCancellation.NEVER,
                responses::add);
    }

    private void answerAndWaitForRetry(AttemptResult result) {
        int attemptCount = attempts.size();
        attempts.getLast().onResult().accept(result);
        while (attempts.size() == attemptCount && responses.isEmpty()) {
            runner.advanceRetries();
        }
        assertThat(responses).isEmpty();
    }
}
