package io.seqstore.controller.raft;

import static io.seqstore.controller.raft.MicroRaftScheduler.TICK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.controller.port.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TickTimerTest implements EventLoop {
    private record Event(long dueMillis, Runnable task) {}

    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::dueMillis));
    private long nowMillis;
    private int periodTicks = 8;
    private int tickCount;
    private int wakeUpCount;
    private final TickTimer timer =
            new TickTimer(this, () -> nowMillis, () -> tickCount++, () -> periodTicks - tickCount % periodTicks);

    @BeforeEach
    void startTimer() {
        execute(() -> {});
    }

    @Test
    void wakesOnlyForDueTicks() {
        runUntil(80 * TICK_MILLIS);
        assertThat(tickCount).isEqualTo(80);
        assertThat(wakeUpCount).isEqualTo(10);
    }

    @Test
    void taskSeesTheElapsedTicks() {
        runUntil(3 * TICK_MILLIS + 1);
        execute(() -> assertThat(tickCount).isEqualTo(3));
        runUntil(8 * TICK_MILLIS);
        assertThat(tickCount).isEqualTo(8);
    }

    @Test
    void earlierDeadlineReplacesTheScheduledWakeUp() {
        runUntil(TICK_MILLIS + 10);
        execute(() -> periodTicks = 1);
        for (int expectedCount = 2; expectedCount < 20; expectedCount++) {
            runUntil(expectedCount * TICK_MILLIS);
            assertThat(tickCount).isEqualTo(expectedCount);
        }
    }

    @Test
    void pauseEndsAtTheDueTick() {
        nowMillis += 60_000;
        execute(() -> assertThat(tickCount).isEqualTo(7));
        runUntil(nowMillis);
        assertThat(tickCount).isEqualTo(8);
    }

    @Test
    void slowTaskCountsAsOneTickBesidesTheOverdueWakeUp() {
        execute(() -> nowMillis += 60_000);
        runUntil(nowMillis);
        assertThat(tickCount).isEqualTo(2);
    }

    @Override
    public void execute(Runnable task) {
        timer.beginTask();
        task.run();
        timer.endTask();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        events.add(new Event(nowMillis + delayMillis, task));
    }

    private void runUntil(long endMillis) {
        while (events.element().dueMillis <= endMillis) {
            Event event = events.remove();
            nowMillis = Math.max(nowMillis, event.dueMillis);
            wakeUpCount++;
            execute(event.task);
        }
        nowMillis = endMillis;
    }
}
