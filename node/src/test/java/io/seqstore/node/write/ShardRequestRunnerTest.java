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
import io.seqstore.node.write.ArchivedWrites.Evidence;
import io.seqstore.replication.primary.WriteBlock;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.OperationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardRequestRunnerTest {
    private record SentAttempt(ShardId shardId, RequestId requestId, Consumer<AttemptResult> onResult) {}

    private ClusterMetadata metadata = TestClusters.createMetadata(2, 2);
    private final ShardSelector selector = new ShardSelector(
            new ShardSelector.Environment("coordinator", _ -> false, () -> BusyNodes.NONE, _ -> 0, new Random(1)),
            metadata.getIndex("logs"));
    private final List<SentAttempt> attempts = new ArrayList<>();
    private final List<ShardResponse> responses = new ArrayList<>();
    private final List<CompletableFuture<Evidence>> archiveReads = new ArrayList<>();
    private final ShardRequestRunner runner = new ShardRequestRunner(
            Runnable::run,
            () -> metadata,
            (_, shardId, request, _, _, onResult) -> {
                attempts.add(new SentAttempt(shardId, request.getRequestId(), onResult));
                return () -> {};
            },
            new ArchivedWrites((_, _) -> {
                archiveReads.add(new CompletableFuture<>());
                return archiveReads.getLast();
            }),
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

    @Test
    void refusesAnUnappliedRequestOnceItsIndexIsArchived() {
        startRequest(WriteItem.of(WriteAction.INDEX, "id", null));
        metadata = TestClusters.archiveIndex(metadata);

        attempts.getLast().onResult().accept(new AttemptResult.Rejected(createFailure()));

        assertThat(archiveReads).isEmpty();
        assertThat(responses)
                .singleElement()
                .matches(response -> WriteBlock.isRefusal(response.results().getFailure(0)));
    }

    @ParameterizedTest
    @CsvSource({",false,false,403", ",true,true,201", ",true,false,503", "id,false,false,403", "id,true,true,503"})
    void answersAnUncertainRequestFromTheArchive(
            @Nullable String id, boolean mayHaveExecuted, boolean hasOperation, int expectedStatus) {
        startRequest(WriteItem.of(WriteAction.CREATE, id, null));
        metadata = TestClusters.archiveIndex(metadata);
        runner.advanceRetries();
        runner.advanceRetries();
        assertThat(responses).isEmpty();

        assertThat(archiveReads).hasSize(1);
        archiveReads.getFirst().complete(new Evidence(mayHaveExecuted, hasOperation ? new OperationId(1, 7) : null));
        attempts.getLast().onResult().accept(new AttemptResult.Uncertain(createFailure()));

        assertThat(responses).hasSize(1);
        WriteResults results = responses.getFirst().results();
        assertThat(results.hasFailures() ? results.getFailure(0).getStatus() : 201)
                .isEqualTo(expectedStatus);
        assertThat(selector.getLoad(0).getPendingRequestCount()).isZero();
    }

    @Test
    void keepsAnUncertainRequestWhileTheArchiveCannotBeRead() {
        startRequest(WriteItem.GENERATED);
        metadata = TestClusters.archiveIndex(metadata);
        runner.advanceRetries();

        archiveReads.getFirst().completeExceptionally(createFailure());
        while (archiveReads.size() == 1 && responses.isEmpty()) {
            runner.advanceRetries();
        }

        assertThat(responses).isEmpty();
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
