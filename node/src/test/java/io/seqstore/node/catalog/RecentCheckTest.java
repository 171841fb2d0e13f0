package io.seqstore.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecentCheckTest {
    private final List<CompletableFuture<Void>> runs = new ArrayList<>();
    private long nowNanos;
    private final RecentCheck check = new RecentCheck(this::startRun, Duration.ofNanos(900), () -> nowNanos);

    private CompletableFuture<?> startRun() {
        runs.add(new CompletableFuture<>());
        return runs.getLast();
    }

    @Test
    void repeatsTheCheckWithoutDelayingCallers() {
        CompletableFuture<?> first = check.requireSuccess();
        assertThat(check.requireSuccess()).isNotDone();
        runs.getFirst().complete(null);
        assertThat(first).isCompleted();

        nowNanos = 300;
        assertThat(check.requireSuccess()).isCompleted();
        assertThat(runs).hasSize(2);
    }

    @Test
    void ignoresARunThatStartedBeforeAPause() {
        assertThat(check.requireSuccess()).isNotDone();
        nowNanos = 900;
        runs.getFirst().complete(null);

        CompletableFuture<?> afterPause = check.requireSuccess();
        runs.getLast().completeExceptionally(new IllegalStateException("stale"));
        assertThat(afterPause).isCompletedExceptionally();
    }
}
