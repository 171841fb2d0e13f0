package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.state.Command;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardRequestBatcherTest {
    private record SentBatch(List<Command> commands, CompletableFuture<String> response) {}

    private final Queue<SentBatch> sentBatches = new ArrayDeque<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final ShardRequestBatcher batcher = new ShardRequestBatcher(this::recordBatch, new EventLoop() {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {
            tasks.add(task);
        }
    });

    @Test
    void requestOfAnotherShardDoesNotWaitForACommit() {
        Command first = submitRequest(0, 1);
        assertThat(takeBatch().commands).containsExactly(first);
        Command second = submitRequest(1, 1);
        assertThat(takeBatch().commands).containsExactly(second);
    }

    @Test
    void newestRequestOfAShardFollowsTheOneInFlightAndIsRepeatedUntilCommitted() {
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
    void gathersRequestsWhileTheLimitOfBatchesIsInFlight() {
        submitRequest(0, 1);
        SentBatch first = takeBatch();
        for (int shardNumber = 1; shardNumber < ShardRequestBatcher.MAX_BATCHES_IN_FLIGHT; shardNumber++) {
            submitRequest(shardNumber, 1);
            takeBatch();
        }
        List<Command> waiting = List.of(submitRequest(100, 1), submitRequest(101, 1));
        runTasks();
        assertThat(sentBatches).isEmpty();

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

    private SentBatch takeBatch() {
        runTasks();
        return sentBatches.remove();
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
