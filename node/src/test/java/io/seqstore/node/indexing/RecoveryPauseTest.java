package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.node.indexing.IndexingPool.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecoveryPauseTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void pausesOnlyRecoveryIndexingWhileACopyCatchesUp() {
        try (IndexingPool pool = new IndexingPool(1, 0)) {
            pool.setCatchingUp(true);
            CompletableFuture<Void> recovery = submitTask(pool, Priority.RECOVERY);
            // The only thread runs tasks in order, so a recovery task that was not held back would finish first.
            for (Priority priority :
                    List.of(Priority.REFRESH, Priority.BACKGROUND, Priority.MERGE, Priority.REQUESTED_RECOVERY)) {
                assertThat(submitTask(pool, priority)).succeedsWithin(TIMEOUT);
            }
            assertThat(recovery).isNotDone();
            pool.setCatchingUp(false);
            assertThat(recovery).succeedsWithin(TIMEOUT);
        }
    }

    private static CompletableFuture<Void> submitTask(IndexingPool pool, Priority priority) {
        return CompletableFuture.runAsync(() -> {}, pool.getExecutor(priority));
    }
}
