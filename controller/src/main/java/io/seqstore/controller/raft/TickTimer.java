package io.seqstore.controller.raft;

import static io.seqstore.controller.raft.MicroRaftScheduler.TICK_MILLIS;

import io.seqstore.controller.port.EventLoop;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Runs a member's ticks, but wakes its event loop only for a tick at which something is due. The ticks before that one
 * run when the next task starts. A long task counts as one tick, and a pause of the process ends at the due tick, so
 * neither is taken for the silence of a peer. Confined to the event loop.
 */
final class TickTimer {
    private static final int UNSCHEDULED = Integer.MAX_VALUE;

    private final EventLoop loop;
    private final LongSupplier monotonicMillis;
    private final Runnable tickAction;
    private final IntSupplier ticksUntilDue;
    /** The ticks up to and including that of the scheduled wake-up. */
    private int remainingTickCount = UNSCHEDULED;
    /** Elapsed time for which no tick has run yet. */
    private long pendingMillis;

    private long lastClockMillis;
    private long wakeUpId;

    /**
     * @param loop must enclose each task in {@link #beginTask} and {@link #endTask}
     * @param ticksUntilDue returns at least 1
     */
    TickTimer(EventLoop loop, LongSupplier monotonicMillis, Runnable tickAction, IntSupplier ticksUntilDue) {
        this.loop = loop;
        this.monotonicMillis = monotonicMillis;
        this.tickAction = tickAction;
        this.ticksUntilDue = ticksUntilDue;
    }

    void beginTask() {
        pendingMillis += measureElapsedMillis();
        while (remainingTickCount != UNSCHEDULED && remainingTickCount > 1 && pendingMillis >= TICK_MILLIS) {
            remainingTickCount--;
            pendingMillis -= TICK_MILLIS;
            tickAction.run();
        }
    }

    void endTask() {
        long taskMillis = measureElapsedMillis();
        pendingMillis = remainingTickCount == UNSCHEDULED ? 0 : Math.min(pendingMillis + taskMillis, TICK_MILLIS);
        int dueTickCount = ticksUntilDue.getAsInt();
        if (dueTickCount < remainingTickCount) {
            remainingTickCount = dueTickCount;
            long scheduledId = ++wakeUpId;
            loop.schedule(dueTickCount * TICK_MILLIS - pendingMillis, () -> {
                if (scheduledId == wakeUpId) {
                    remainingTickCount = UNSCHEDULED;
                    tickAction.run();
                }
            });
        }
    }

    private long measureElapsedMillis() {
        long previousMillis = lastClockMillis;
        lastClockMillis = monotonicMillis.getAsLong();
        return lastClockMillis - previousMillis;
    }
}
