package io.seqstore.node.shard.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class StallWatchdogTest {
    private final Queue<Runnable> checks = new ArrayDeque<>();
    private long nowMillis;
    private final StallWatchdog watchdog = new StallWatchdog(checks::add, () -> nowMillis);

    @Test
    void runsEachActionOnceUnlessItIsCancelledAndThenStopsChecking() {
        List<Long> runMillis = new ArrayList<>();
        watchdog.startWatch(1_100, () -> runMillis.add(nowMillis));
        watchdog.startWatch(500, () -> runMillis.add(nowMillis));
        watchdog.startWatch(700, () -> runMillis.add(nowMillis)).cancel();
        assertThat(checks).hasSize(1);

        while (!checks.isEmpty() && nowMillis < 10_000) {
            nowMillis += StallWatchdog.CHECK_INTERVAL_MILLIS;
            checks.remove().run();
        }

        assertThat(runMillis).containsExactly(500L, 1_250L);
        assertThat(nowMillis).isEqualTo(1_250);
    }

    @Test
    void failsOnlyTheFuturesThatOutlastTheirTimeout() {
        CompletableFuture<Integer> answered = watchdog.applyTimeout(new CompletableFuture<>(), Duration.ofMillis(100));
        CompletableFuture<Integer> stalled = watchdog.applyTimeout(new CompletableFuture<>(), Duration.ofMillis(100));
        CompletableFuture<Integer> pending = watchdog.applyTimeout(new CompletableFuture<>(), Duration.ofSeconds(1));
        answered.complete(7);

        nowMillis = StallWatchdog.CHECK_INTERVAL_MILLIS;
        checks.remove().run();

        assertThat(answered).isCompletedWithValue(7);
        assertThat(stalled.exceptionNow()).isInstanceOf(TimeoutException.class);
        assertThat(pending).isNotDone();
    }
}
