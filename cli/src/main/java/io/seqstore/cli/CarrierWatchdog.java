package io.seqstore.cli;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds carrier threads while no virtual thread can start, although no carrier runs. In JDK 25, virtual threads that wait for the loading of a class pin their
 * carriers. If the loading thread waits for a monitor whose next owner is an unmounted virtual thread, the process deadlocks
 * (journal/790-pinned-carrier-threads.md).
 */
final class CarrierWatchdog {
    private static final Logger LOG = LoggerFactory.getLogger(CarrierWatchdog.class);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration CPU_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MIN_CARRIER_CPU_TIME = Duration.ofMillis(5);
    private static final String CARRIER_CLASS_NAME = "jdk.internal.misc.CarrierThread";
    private static final int RAISED_PARALLELISM = 1024;

    /** The initial capacity of the scheduler's submission queues. */
    private static final int MIN_PROBE_COUNT = 512;

    private static final int MAX_PROBE_COUNT = 1 << 14;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final int normalParallelism = scheduler.getParallelism();

    CarrierWatchdog() {}

    /** Starts a daemon thread that runs until it is interrupted. */
    static Thread start() {
        return Thread.ofPlatform().name("carrier-watchdog").daemon().start(new CarrierWatchdog()::monitorCarriers);
    }

    private void monitorCarriers() {
        try {
            while (true) {
                waitForFreeCarrier();
                Thread.sleep(PROBE_INTERVAL);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Until a probe has run, this must not log or load a class from the class path, whose locks may be in the deadlock. */
    void waitForFreeCarrier() throws InterruptedException {
        if (runProbes(1) || areCarriersRunning()) {
            return;
        }
        scheduler.setParallelism(Math.max(normalParallelism, RAISED_PARALLELISM));
        // The scheduler adds a carrier only when a task arrives in an empty queue or fills one, which doubles its
        // capacity.
        int probeCount = MIN_PROBE_COUNT;
        while (!runProbes(probeCount)) {
            probeCount = Math.min(2 * probeCount, MAX_PROBE_COUNT);
        }
        // The probes can overtake the thread that the others wait for.
        Thread.sleep(PROBE_INTERVAL);
        scheduler.setParallelism(normalParallelism);
        LOG.warn(
                "no virtual thread could start for {} s with parallelism={}, so carrier threads were added temporarily",
                PROBE_INTERVAL.toSeconds(),
                normalParallelism);
    }

    /** Carriers that work off a long queue need no help, and more of them would starve every other thread. */
    private boolean areCarriersRunning() throws InterruptedException {
        long startNanos = sumCarrierCpuNanos();
        Thread.sleep(CPU_INTERVAL);
        return sumCarrierCpuNanos() - startNanos >= MIN_CARRIER_CPU_TIME.toNanos();
    }

    private long sumCarrierCpuNanos() {
        long cpuNanos = 0;
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getClass().getName().equals(CARRIER_CLASS_NAME)) {
                cpuNanos += Math.max(0, threads.getThreadCpuTime(thread.threadId()));
            }
        }
        return cpuNanos;
    }

    /** Starts {@code probeCount} empty virtual threads, and returns whether the last has run within one interval. */
    private static boolean runProbes(int probeCount) throws InterruptedException {
        Runnable noOperation = () -> {};
        for (int index = 1; index < probeCount; index++) {
            Thread.startVirtualThread(noOperation);
        }
        return Thread.startVirtualThread(noOperation).join(PROBE_INTERVAL);
    }
}
