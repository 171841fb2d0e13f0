package io.seqstore.node.search.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CoalescingTimerTest {
    private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    @Test
    void runsAnActionEarlyOnlyWithinItsSlack() throws InterruptedException {
        BlockingQueue<String> names = new LinkedBlockingQueue<>();
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        try {
            CoalescingTimer timer = new CoalescingTimer(executor);
            timer.scheduleAction(() -> names.add("outside its slack"), HOUR_NANOS, HOUR_NANOS / 2);
            timer.scheduleAction(() -> names.add("within its slack"), HOUR_NANOS, HOUR_NANOS);
            timer.scheduleAction(() -> names.add("due"), 0, 0);
            timer.scheduleAction(() -> names.add("later"), TimeUnit.MILLISECONDS.toNanos(50), 0);

            for (String expected : new String[] {"within its slack", "due", "later"}) {
                assertThat(names.poll(30, TimeUnit.SECONDS)).isEqualTo(expected);
            }
        } finally {
            executor.shutdownNow();
        }
    }
}
