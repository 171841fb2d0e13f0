package io.seqstore.common;

import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes computations cancellable whose cost is a product of user inputs, such as patterns times names. They report their work,
 * and the request that runs them supplies the check. An instance belongs to one thread.
 */
public final class Cancellation {
    private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();
    private static final Cancellation NONE = new Cancellation(() -> {});

    /** Some milliseconds of work, which an ordinary request does not reach. */
    private static final long CHARACTERS_BEFORE_FIRST_CHECK = 1 << 24;

    private static final long CHARACTERS_PER_CHECK = 1 << 20;

    /** A longer time between two checks includes a wait. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int CARRIER_COUNT = Runtime.getRuntime().availableProcessors();

    /** The time at which half of the carriers would have finished the long computations so far. */
    private static final AtomicLong RESUME_NANOS = new AtomicLong(System.nanoTime());

    /** The cost of a step apart from its characters. */
    private static final int STEP_OVERHEAD_CHARACTERS = 32;

    private final Runnable check;
    private long charactersUntilCheck = CHARACTERS_BEFORE_FIRST_CHECK;
    private long intervalStartNanos = System.nanoTime();

    private Cancellation(Runnable check) {
        this.check = check;
    }

    /** Returns a scope for the calling thread, in which {@code check} cancels a computation by throwing. */
    public static ScopedValue.Carrier createScope(Runnable check) {
        return ScopedValue.where(CURRENT, new Cancellation(check));
    }

    /** Returns an executor that runs each task on a new virtual thread, in a scope of {@code check}. */
    public static Executor createExecutor(Runnable check) {
        return task -> Thread.startVirtualThread(() -> createScope(check).run(task));
    }

    /** Reports a step that examines about {@code characterCount} characters. Does nothing outside a scope. */
    public static void recordWork(long characterCount) {
        Cancellation current = CURRENT.orElse(NONE);
        if (current.equals(NONE)) {
            return;
        }
        current.charactersUntilCheck -= STEP_OVERHEAD_CHARACTERS + characterCount;
        if (current.charactersUntilCheck <= 0) {
            try {
                current.check.run();
            } catch (StoreException cancellation) {
                // Callers catch a StoreException for a value or name that does not fit, and continue without it.
                throw new CompletionException(cancellation);
            }
            current.charactersUntilCheck = CHARACTERS_PER_CHECK;
            if (Thread.currentThread().isVirtual()) {
                current.throttleThread();
            }
        }
    }

    /** Leaves half of the carriers' time to others. Virtual threads are not preempted, and {@link Thread#yield} is not fair. */
    private void throttleThread() {
        long nowNanos = System.nanoTime();
        long intervalNanos = Math.min(nowNanos - intervalStartNanos, MAX_INTERVAL_NANOS);
        long resumeNanos = RESUME_NANOS.updateAndGet(
                previous -> Math.max(previous, nowNanos - intervalNanos) + 2 * intervalNanos / CARRIER_COUNT);
        LockSupport.parkNanos(resumeNanos - nowNanos);
        intervalStartNanos = System.nanoTime();
    }
}
