package io.seqstore.node.ingest;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/**
 * Limits the CPU time of a computation. Unlike elapsed time, it does not advance while the process is paused, collects garbage or waits
 * for a core. An instance belongs to the platform thread that creates it.
 */
public final class CpuBudget {
    private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();

    /** Reading the CPU clock is a system call, which a computation shorter than this does not make. */
    private static final long UNMEASURED_NANOS = Duration.ofMillis(10).toNanos();

    private static final long NOT_STARTED = -1;

    /** Four times the JVM's default. A {@link JavaRegex} backtracks on the stack, where its probes take up to half of the frames. */
    private static final long STACK_BYTES = 4 << 20;

    private static final Executor PLATFORM_THREADS = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(), createThreadFactory("cpu-budget-"));

    private final long limitNanos;
    private long nextCheckNanos = System.nanoTime() + UNMEASURED_NANOS;
    private long startCpuNanos = NOT_STARTED;

    public CpuBudget(Duration limit) {
        limitNanos = limit.toNanos();
    }

    /** Returns a factory of the threads that run pipelines. */
    public static ThreadFactory createThreadFactory(String namePrefix) {
        return Thread.ofPlatform()
                .name(namePrefix, 0)
                .stackSize(STACK_BYTES)
                .daemon()
                .factory();
    }

    public boolean isExhausted() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextCheckNanos < 0) {
            return false;
        }
        long cpuNanos = readCpuNanos();
        startCpuNanos = startCpuNanos == NOT_STARTED ? cpuNanos : startCpuNanos;
        long remainingNanos = limitNanos - (cpuNanos - startCpuNanos);
        // CPU time advances no faster than elapsed time.
        nextCheckNanos = nowNanos + remainingNanos;
        return remainingNanos <= 0;
    }

    static long readCpuNanos() {
        long cpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
        if (cpuNanos < 0) {
            throw new IllegalStateException(Thread.currentThread() + " has no CPU clock");
        }
        return cpuNanos;
    }

    /** A virtual thread has no CPU clock, so it waits while a platform thread runs {@code computation}. */
    public static <T> T callOnPlatformThread(Supplier<T> computation) {
        if (!Thread.currentThread().isVirtual()) {
            return computation.get();
        }
        try {
            return CompletableFuture.supplyAsync(computation, PLATFORM_THREADS).join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
