package io.seqstore.node.search.view;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When one action is due, also runs those that may run early. Renewals that start together share their thread wake-ups
 * and barrier messages, and index with warm caches. Thread-safe.
 */
public final class CoalescingTimer implements ViewRenewer.Timer {
    private record Entry(Runnable action, long earliestNanos, long deadlineNanos) {}

    private final ScheduledExecutorService executor;
    private List<Entry> entries = new ArrayList<>();
    private @Nullable Future<?> wakeUp;
    private long wakeUpNanos;

    public CoalescingTimer(ScheduledExecutorService executor) {
        this.executor = executor;
    }

    @Override
    public synchronized void scheduleAction(Runnable action, long delayNanos, long slackNanos) {
        long deadlineNanos = System.nanoTime() + delayNanos;
        addEntry(new Entry(action, deadlineNanos - slackNanos, deadlineNanos));
    }

    private void addEntry(Entry entry) {
        entries.add(entry);
        if (wakeUp == null || entry.deadlineNanos - wakeUpNanos < 0) {
            if (wakeUp != null) {
                wakeUp.cancel(false);
            }
            wakeUpNanos = entry.deadlineNanos;
            wakeUp = executor.schedule(this::submitActions, wakeUpNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    /** Each action is a task of its own, so one that throws does not affect the others. */
    private synchronized void submitActions() {
        long nowNanos = System.nanoTime();
        List<Entry> previous = entries;
        entries = new ArrayList<>();
        wakeUp = null;
        for (Entry entry : previous) {
            if (entry.earliestNanos - nowNanos <= 0) {
                executor.execute(entry.action);
            } else {
                addEntry(entry);
            }
        }
    }
}
