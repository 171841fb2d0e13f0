package io.seqstore.node.shard.health;

import io.seqstore.node.shard.ShardLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs actions whose deadline has passed, without a shard loop. Nearly all are cancelled within milliseconds, so one
 * periodic check replaces a timer for each, which would wake the timer's thread twice. Thread-safe.
 */
public final class StallWatchdog {
    static final long CHECK_INTERVAL_MILLIS = 250;

    private final Executor delayedExecutor;
    private final LongSupplier clock;
    private final Queue<Watch> watches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean checkScheduled = new AtomicBoolean();

    public static final class Watch {
        private final long deadlineMillis;
        private volatile @Nullable Runnable action;

        private Watch(long deadlineMillis, Runnable action) {
            this.deadlineMillis = deadlineMillis;
            this.action = action;
        }

        /** Releases the action, which can still run if it is already due. */
        public void cancel() {
            action = null;
        }
    }

    public StallWatchdog() {
        this(
                CompletableFuture.delayedExecutor(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run),
                ShardLoop::getMonotonicMillis);
    }

    /** @param delayedExecutor runs each task after {@link #CHECK_INTERVAL_MILLIS} */
    StallWatchdog(Executor delayedExecutor, LongSupplier clock) {
        this.delayedExecutor = delayedExecutor;
        this.clock = clock;
    }

    public Watch startWatch(long timeoutMillis, Runnable action) {
        long nowMillis = clock.getAsLong();
        Watch watch = new Watch(nowMillis + Math.min(timeoutMillis, Long.MAX_VALUE / 2), action);
        watches.add(watch);
        scheduleCheck();
        return watch;
    }

    /** As {@link CompletableFuture#orTimeout}, but up to one check interval later. */
    public <T> CompletableFuture<T> applyTimeout(CompletableFuture<T> future, Duration timeout) {
        Watch watch = startWatch(timeout.toMillis(), () -> future.completeExceptionally(new TimeoutException()));
        future.whenComplete((_, _) -> watch.cancel());
        return future;
    }

    private void scheduleCheck() {
        if (!checkScheduled.get() && checkScheduled.compareAndSet(false, true)) {
            delayedExecutor.execute(this::runDueActions);
        }
    }

    private void runDueActions() {
        long nowMillis = clock.getAsLong();
        try {
            for (var iterator = watches.iterator(); iterator.hasNext(); ) {
                Watch watch = iterator.next();
                Runnable action = watch.action;
                if (action == null) {
                    iterator.remove();
                } else if (nowMillis >= watch.deadlineMillis) {
                    iterator.remove();
                    action.run();
                }
            }
        } finally {
            checkScheduled.set(false);
            if (!watches.isEmpty()) {
                scheduleCheck();
            }
        }
    }
}
