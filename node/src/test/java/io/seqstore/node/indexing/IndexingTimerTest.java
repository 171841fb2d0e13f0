package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IndexingTimerTest {
    private final Semaphore ticks = new Semaphore(0);

    @Test
    void continuesWithTheLongIntervalWhenIdle() throws InterruptedException {
        try (IndexingTimer timer = new IndexingTimer(Duration.ofMillis(5), this::countTick)) {
            for (int round = 0; round < 2; round++) {
                long startNanos = System.nanoTime();
                timer.recordActivity();
                ticks.drainPermits();

                assertThat(ticks.tryAcquire(20, 30, TimeUnit.SECONDS)).isTrue();
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(300));
            }
        }
    }

    @Test
    void ignoresActivityAfterClosing() {
        IndexingTimer timer = new IndexingTimer(Duration.ofMillis(5), this::countTick);
        timer.close();
        timer.recordActivity();

        assertThat(ticks.availablePermits()).isZero();
    }

    private boolean countTick() {
        ticks.release();
        return false;
    }
}
