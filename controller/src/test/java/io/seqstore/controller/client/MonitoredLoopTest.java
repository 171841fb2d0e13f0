package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.controller.port.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonitoredLoopTest implements EventLoop {
    private long nowMillis;
    private final MonitoredLoop loop = new MonitoredLoop(this, () -> nowMillis);

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        task.run();
    }

    @Test
    void taskIsAStallAfterEightSecondsOrFourteenUnderLoadUntilItEnds() {
        List<List<Boolean>> stalls = new ArrayList<>();
        loop.execute(() -> {
            for (long millis : List.of(8_000L, 8_001L, 14_001L)) {
                nowMillis = millis;
                stalls.add(List.of(loop.isStalled(false), loop.isStalled(true)));
            }
        });

        assertThat(stalls).containsExactly(List.of(false, false), List.of(true, false), List.of(true, true));
        assertThat(loop.isStalled(false)).isFalse();
    }

    @Test
    void longSeriesOfShortTasksIsNoStall() {
        for (int taskNumber = 0; taskNumber < 10; taskNumber++) {
            loop.execute(() -> {
                nowMillis += 7_000;
                assertThat(loop.isStalled(false)).isFalse();
            });
        }
    }
}
