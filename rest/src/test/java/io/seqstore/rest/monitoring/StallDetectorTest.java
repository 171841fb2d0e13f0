package io.seqstore.rest.monitoring;

import static io.seqstore.rest.monitoring.StallDetector.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowMillis;
    private final StallDetector detector = new StallDetector(() -> nowMillis);

    @BeforeEach
    void addExecutors() {
        detector.addExecutor(tasks::add);
        detector.addExecutor(Runnable::run);
    }

    @Test
    void findsOneBlockedExecutorUntilItRunsATask() {
        for (; nowMillis < TIMEOUT_MILLIS; nowMillis += 100) {
            assertThat(detector.detectStall()).isFalse();
        }
        for (; nowMillis < 10 * TIMEOUT_MILLIS; nowMillis += 100) {
            assertThat(detector.detectStall()).isTrue();
        }
        assertThat(tasks).hasSize(30);

        tasks.remove().run();
        assertThat(detector.detectStall()).isFalse();
    }

    @Test
    void growingQueueThatAdvancesIsNoStall() {
        for (; nowMillis < 20 * TIMEOUT_MILLIS; nowMillis += 5_000) {
            assertThat(detector.detectStall()).isFalse();
            if (nowMillis % 20_000 == 0) {
                tasks.remove().run();
            }
        }
    }

    @Test
    void pauseOfTheProcessIsNoStall() {
        assertThat(detector.detectStall()).isFalse();
        nowMillis += 10 * TIMEOUT_MILLIS;
        assertThat(detector.detectStall()).isFalse();
        assertThat(detector.detectStall()).isFalse();
    }
}
