package io.seqstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CarrierWatchdogTest {
    private static final CountDownLatch INITIALIZATION_STARTED = new CountDownLatch(1);
    private static final CompletableFuture<Boolean> RELEASE = new CompletableFuture<>();

    private static final class BlockedInitializer {
        static {
            INITIALIZATION_STARTED.countDown();
            RELEASE.join();
        }

        static void initializeClass() {}
    }

    @Test
    @Timeout(120)
    void addsNoCarrierWhileTheExistingOnesCompute() throws Exception {
        var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        int parallelism = scheduler.getParallelism();
        CarrierWatchdog watchdog = new CarrierWatchdog();
        CountDownLatch mounted = new CountDownLatch(1);
        AtomicBoolean stopped = new AtomicBoolean();
        AtomicInteger maxParallelism = new AtomicInteger();
        scheduler.setParallelism(1);
        try {
            Thread.startVirtualThread(() -> {
                mounted.countDown();
                while (!stopped.get()) {
                    maxParallelism.accumulateAndGet(scheduler.getParallelism(), Math::max);
                }
            });
            mounted.await();
            watchdog.waitForFreeCarrier();
            assertThat(maxParallelism).hasValue(1);
        } finally {
            stopped.set(true);
            scheduler.setParallelism(parallelism);
        }
    }

    @Test
    @Timeout(120)
    void endsADeadlockOfPinnedCarriersAndRestoresTheParallelism() throws Exception {
        var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        int parallelism = scheduler.getParallelism();
        CountDownLatch mounted = new CountDownLatch(parallelism);
        // The queued threads pin the first carriers that are added.
        for (int index = 0; index < 4 * parallelism; index++) {
            Thread.startVirtualThread(() -> {
                mounted.countDown();
                BlockedInitializer.initializeClass();
            });
        }
        mounted.await();
        INITIALIZATION_STARTED.await();
        Thread releasingThread = Thread.startVirtualThread(() -> RELEASE.complete(true));
        assertThat(releasingThread.join(Duration.ofMillis(500))).isFalse();

        Thread watchdog = CarrierWatchdog.start();
        try {
            assertThat(releasingThread.join(Duration.ofSeconds(60))).isTrue();
            while (scheduler.getParallelism() != parallelism) {
                Thread.sleep(10);
            }
        } finally {
            RELEASE.complete(true);
            watchdog.interrupt();
        }
    }
}
