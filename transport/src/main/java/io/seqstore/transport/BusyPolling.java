package io.seqstore.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes event loops poll instead of sleep while latency-bound requests arrive at over 10,000 per second and loop. At that
 * rate a loop sleeps for less time than its wake-up takes. Thread-safe. See journal/171-get-throughput.md.
 */
public final class BusyPolling {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int REQUESTS_PER_INTERVAL_AND_LOOP = 50;

    /** With fewer, the polling loops would take the cores of the threads that they wait for. */
    private static final int MIN_PROCESSOR_COUNT = 3;

    private final boolean hasSpareProcessors;
    private final int requestsPerInterval;
    private final AtomicLong requestCount = new AtomicLong();
    private volatile long intervalStartNanos = System.nanoTime() - INTERVAL_NANOS;
    private volatile long pollingEndNanos = intervalStartNanos;

    public BusyPolling(int processorCount, int loopCount) {
        hasSpareProcessors = processorCount >= MIN_PROCESSOR_COUNT;
        requestsPerInterval = loopCount * REQUESTS_PER_INTERVAL_AND_LOOP;
    }

    public void recordRequest(long nowNanos) {
        if (hasSpareProcessors && requestCount.incrementAndGet() % requestsPerInterval == 0) {
            if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
                pollingEndNanos = nowNanos + INTERVAL_NANOS;
            }
            intervalStartNanos = nowNanos;
        }
    }

    public IoHandlerFactory createIoHandlerFactory() {
        SelectStrategy strategy = (selectNow, hasTasks) -> hasTasks ? selectNow.get() : selectWithoutTasks(selectNow);
        return NioIoHandler.newFactory(SelectorProvider.provider(), () -> strategy);
    }

    @SuppressWarnings("ThreadPriorityCheck") // The yield affects only latency.
    private int selectWithoutTasks(IntSupplier selectNow) throws Exception {
        if (!isPolling(System.nanoTime())) {
            return SelectStrategy.SELECT;
        }
        int readyCount = selectNow.get();
        if (readyCount == 0) {
            // A thread that wakes on this core, such as a disk reader, would otherwise wait for a whole time slice.
            Thread.yield();
        }
        return readyCount;
    }

    public boolean isPolling(long nowNanos) {
        return nowNanos - pollingEndNanos < 0;
    }
}
