package io.seqstore.node.ingest;

import io.seqstore.common.PeriodicTasks;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import org.joni.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts the search of one thread after its deadline. Joni reads the clock only after many instructions at one start position,
 * although there can be a million positions, and one instruction can read the whole text. One thread polls all instances, because a
 * timer would cost as much as a typical match.
 */
final class MatchWatchdog {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Queue<WeakReference<MatchWatchdog>> INSTANCES = new ConcurrentLinkedQueue<>();
    private static final ThreadLocal<MatchWatchdog> CURRENT = ThreadLocal.withInitial(() -> {
        MatchWatchdog watchdog = new MatchWatchdog();
        INSTANCES.add(new WeakReference<>(watchdog));
        return watchdog;
    });

    static {
        PeriodicTasks.scheduleTask(
                Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("match-watchdog").daemon().factory()),
                POLL_INTERVAL,
                MatchWatchdog::interruptExpiredSearches);
    }

    /** Written before {@link #matcher} and read after it, so a matcher is never judged by an earlier deadline. */
    private long deadlineNanos;

    private volatile @Nullable Matcher matcher;

    private MatchWatchdog() {}

    static MatchWatchdog getForCurrentThread() {
        return CURRENT.get();
    }

    void startWatching(Matcher started, long searchDeadlineNanos) {
        deadlineNanos = searchDeadlineNanos;
        matcher = started;
    }

    void stopWatching() {
        matcher = null;
    }

    private static void interruptExpiredSearches() {
        INSTANCES.removeIf(reference -> reference.refersTo(null));
        for (WeakReference<MatchWatchdog> reference : INSTANCES) {
            MatchWatchdog watchdog = reference.get();
            if (watchdog != null) {
                watchdog.interruptIfExpired();
            }
        }
    }

    private void interruptIfExpired() {
        Matcher running = matcher;
        if (running != null && System.nanoTime() - deadlineNanos > 0) {
            running.interrupt();
        }
    }
}
