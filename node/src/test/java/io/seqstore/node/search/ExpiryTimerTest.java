package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ExpiryTimerTest {
    @Test
    @Timeout(60)
    void runsUntilNoStateIsLeftAndStartsAgain() throws InterruptedException {
        AtomicInteger entryCount = new AtomicInteger();
        try (ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1)) {
            ExpiryTimer timer = new ExpiryTimer(
                    executor, Duration.ofMillis(1), entryCount::decrementAndGet, () -> entryCount.get() > 0);
            for (int round = 0; round < 2; round++) {
                entryCount.set(3);
                timer.startTimer();
                while (entryCount.get() > 0) {
                    Thread.sleep(1);
                }
                Thread.sleep(50);
                assertThat(entryCount).hasValue(0);
            }
        }
    }
}
