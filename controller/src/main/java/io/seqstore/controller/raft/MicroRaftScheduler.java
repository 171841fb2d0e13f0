package io.seqstore.controller.raft;

import io.microraft.executor.RaftNodeExecutor;
import io.seqstore.controller.port.EventLoop;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * MicroRaft's executor and clock. The clock stands still until {@link #expireClock}, so only {@link RaftHeartbeats} decides
 * that a peer is silent. Not thread-safe.
 */
final class MicroRaftScheduler implements RaftNodeExecutor {
    /** MicroRaft's retry delays are divided by this, so that it repeats a lost request after 125 ms instead of a second. */
    private static final int TIME_SCALE = 8;

    static final long HEARTBEAT_SECONDS = 1;
    static final long TIMEOUT_SECONDS = 4;

    /** MicroRaft's own random delay is too short to separate two candidates. */
    private static final double MAX_JITTER_FACTOR = 1.6;

    private record Timer(long dueMillis, Runnable task) {}

    private final RaftPorts ports;
    private final EventLoop loop;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Timer> timers = new ArrayList<>();

    /** MicroRaft takes time 0 for the last heartbeat of a leader, which must have expired at the start. */
    private long clockSeconds = TIMEOUT_SECONDS;

    private int timeoutMultiplier = 1;
    private boolean transferring;

    /** Each task of {@code loop} must be followed by {@link #fireTimers} and {@link #runTasks}. */
    MicroRaftScheduler(RaftPorts ports, EventLoop loop) {
        this.ports = ports;
        this.loop = loop;
    }

    Clock createClock() {
        InstantSource source = () -> Instant.ofEpochSecond(clockSeconds);
        return source.withZone(ZoneOffset.UTC);
    }

    void setTimeoutMultiplier(int multiplier) {
        timeoutMultiplier = multiplier;
    }

    /** A transfer of the leadership is retried at the period of the heartbeats, which is then as short as other retries. */
    void setTransferring(boolean newTransferring) {
        transferring = newTransferring;
    }

    /** Advances the clock as if nothing had been heard for a timeout. */
    void expireClock() {
        clockSeconds += TIMEOUT_SECONDS;
    }

    /** Queues the timers that are due, or all of them. */
    void fireTimers(boolean early) {
        long nowMillis = ports.monotonicMillis().getAsLong();
        timers.removeIf(timer -> (early || timer.dueMillis <= nowMillis) && tasks.add(timer.task));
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

    /** MicroRaft gives its periods in seconds, and its timeouts in milliseconds. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        double factor = unit == TimeUnit.SECONDS && !transferring
                ? 1
                : timeoutMultiplier * ports.random().nextDouble(1, MAX_JITTER_FACTOR) / TIME_SCALE;
        long delayMillis = (long) (unit.toMillis(delay) * factor);
        timers.add(new Timer(ports.monotonicMillis().getAsLong() + delayMillis, task));
        loop.schedule(delayMillis, () -> {});
    }
}
