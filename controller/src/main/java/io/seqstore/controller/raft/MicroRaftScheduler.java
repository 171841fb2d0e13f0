package io.seqstore.controller.raft;

import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * MicroRaft's executor and clock. Time advances only by ticks, so a member never takes its own pause or fsync for the
 * silence of another. Not thread-safe.
 */
final class MicroRaftScheduler implements RaftNodeExecutor {
    static final long TICK_MILLIS = 25;

    /** MicroRaft takes whole seconds, so its clock runs this much faster: one second lasts 125 ms. */
    private static final int TIME_SCALE = 8;

    static final long HEARTBEAT_SECONDS = 1;
    static final long TIMEOUT_SECONDS = 4;

    /** MicroRaft's own random delay is too short to separate two candidates. */
    private static final double MAX_JITTER_FACTOR = 1.6;

    private record Timer(long dueMillis, Runnable task) {}

    private final RandomGenerator random;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Timer> timers = new ArrayList<>();
    private long timerMillis;
    /** MicroRaft takes time 0 for the last heartbeat of a leader, which must have expired at the start. */
    private long clockMillis = TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS);

    private int timeoutMultiplier = 1;

    MicroRaftScheduler(RandomGenerator random) {
        this.random = random;
    }

    Clock createClock() {
        InstantSource source = () -> Instant.ofEpochMilli(clockMillis);
        return source.withZone(ZoneOffset.UTC);
    }

    /** Slows all timeouts by {@code multiplier}, but not the heartbeats. */
    void advanceTick(int multiplier) {
        timeoutMultiplier = multiplier;
        timerMillis += TICK_MILLIS * TIME_SCALE;
        clockMillis += TICK_MILLIS * TIME_SCALE / multiplier;
    }

    /** Returns the number of ticks after which the first timer is due, or 1 if there is no timer. */
    int countTicksUntilDue() {
        long dueMillis = timers.isEmpty() ? timerMillis : Long.MAX_VALUE;
        for (Timer timer : timers) {
            dueMillis = Math.min(dueMillis, timer.dueMillis);
        }
        return (int) Math.max(1, Math.ceilDiv(dueMillis - timerMillis, TICK_MILLIS * TIME_SCALE));
    }

    /** Advances the clock as if nothing had been heard for a timeout. */
    void expireClock() {
        clockMillis += TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS);
    }

    /** Queues the timers that are due, or all of them. */
    void fireTimers(boolean early) {
        timers.removeIf(timer -> (early || timer.dueMillis <= timerMillis) && tasks.add(timer.task));
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long delayMillis = unit.toMillis(delay);
        int multiplier = delayMillis == TimeUnit.SECONDS.toMillis(HEARTBEAT_SECONDS) ? 1 : timeoutMultiplier;
        timers.add(new Timer(
                timerMillis + (long) (delayMillis * multiplier * random.nextDouble(1, MAX_JITTER_FACTOR)), task));
    }
}
