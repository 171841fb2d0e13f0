package io.seqstore.controller.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.controller.protocol.ControlThreads;
import io.seqstore.controller.state.Command;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShardRequestBatcherTest {
    private record SentBatch(List<Command> commands, CompletableFuture<String> response) {}

    private final BlockingQueue<SentBatch> sentBatches = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService executor = ControlThreads.createExecutor("batcher-test");
    private final ShardRequestBatcher batcher = new ShardRequestBatcher(this::recordBatch, executor);

    @AfterEach
    void stopExecutor() {
        executor.shutdownNow();
    }

    @Test
    void requestOfAnotherShardDoesNotWaitForACommit() throws Exception {
        Command first = submitRequest(0, 1);
        assertThat(takeBatch().commands).containsExactly(first);
        Command second = submitRequest(1, 1);
        assertThat(takeBatch().commands).containsExactly(second);
    }

    @Test
    void newestRequestOfAShardFollowsTheOneInFlightAndIsRepeatedUntilCommitted() throws Exception {
        submitRequest(0, 1);
        SentBatch inFlight = takeBatch();
        submitRequest(0, 2);
        Command newest = submitRequest(0, 3);
        Command otherShard = submitRequest(1, 1);
        assertThat(takeBatch().commands).containsExactly(otherShard);

        for (int attempt = 0; attempt < 2; attempt++) {
            inFlight.response.completeExceptionally(new IOException("no leader"));
            inFlight = takeBatch();
            assertThat(inFlight.commands).containsExactly(newest);
        }
        inFlight.response.complete("committed");
        Command next = submitRequest(2, 1);
        assertThat(takeBatch().commands).containsExactly(next);
    }

    @Test
    void gathersRequestsWhileTheLimitOfBatchesIsInFlight() throws Exception {
        submitRequest(0, 1);
        SentBatch first = takeBatch();
        for (int shardNumber = 1; shardNumber < ShardRequestBatcher.MAX_BATCHES_IN_FLIGHT; shardNumber++) {
            submitRequest(shardNumber, 1);
            takeBatch();
        }
        List<Command> waiting = List.of(submitRequest(100, 1), submitRequest(101, 1));
        assertThat(executor.submit(sentBatches::size).get()).isZero();

        first.response.complete("committed");
        assertThat(takeBatch().commands).containsExactlyInAnyOrderElementsOf(waiting);
    }

    private Command submitRequest(int shardNumber, long inSyncVersion) {
        ShardId shardId = new ShardId(1, shardNumber);
        Command command = new Command.ChangeInSyncSet(new InSyncRequest(shardId, 1, inSyncVersion, List.of(), null));
        batcher.submitCommand(shardId, command);
        return command;
    }

    private CompletableFuture<?> recordBatch(List<Command> commands) {
        SentBatch batch = new SentBatch(commands, new CompletableFuture<>());
        sentBatches.add(batch);
        return batch.response;
    }

    private SentBatch takeBatch() throws InterruptedException {
        return requireNonNull(sentBatches.poll(30, TimeUnit.SECONDS), "no batch was sent within 30 s");
    }
}
