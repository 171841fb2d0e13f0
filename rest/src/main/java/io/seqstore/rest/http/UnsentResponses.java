package io.seqstore.rest.http;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import io.seqstore.common.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the responses that wait for their clients to read, apart from the memory of requests, so that slow readers displace only
 * each other. A response that is registered here releases all memory of its request. Thread-safe. See journal/slow-readers.md.
 *
 * @param <C> identifies a connection
 */
public final class UnsentResponses<C> {
    /** For this long, a response that does not fit stays charged to its request, and no response is evicted. */
    static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

    private static final int GRACE_STEP_COUNT = 8;

    private final long limitBytes;
    private final Map<C, Long> byteCounts = new HashMap<>();
    private final Set<C> slowConnections = new HashSet<>();
    private long totalBytes;

    UnsentResponses(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Runs {@code action} unless the result is cancelled first. The period is counted in steps, so that a pause of the process or of
     * {@code executor}, in which the client could not be sent anything, takes only one of them.
     */
    static Future<?> runAfterGracePeriod(EventExecutor executor, Runnable action) {
        Promise<Void> end = executor.newPromise();
        AtomicInteger stepCount = new AtomicInteger();
        Future<?> steps = PeriodicTasks.scheduleTask(executor, GRACE_PERIOD.dividedBy(GRACE_STEP_COUNT), () -> {
            if (stepCount.incrementAndGet() == GRACE_STEP_COUNT && end.trySuccess(null)) {
                action.run();
            }
        });
        return end.addListener(_ -> steps.cancel(false));
    }

    /** Registers the response if it fits. */
    synchronized boolean tryAddResponse(C connection, long byteCount) {
        if (totalBytes + byteCount > limitBytes) {
            return false;
        }
        putResponse(connection, byteCount);
        return true;
    }

    /**
     * Registers a response whose grace period has ended. Evicts the largest such responses until the others fit or one remains, and
     * returns their connections, which the caller must close.
     */
    synchronized List<C> addSlowResponse(C connection, long byteCount) {
        putResponse(connection, byteCount);
        slowConnections.add(connection);
        List<C> evicted = new ArrayList<>();
        while (totalBytes > limitBytes && slowConnections.size() > 1) {
            evicted.add(Collections.max(
                    slowConnections, Comparator.comparingLong(slow -> byteCounts.getOrDefault(slow, 0L))));
            removeResponse(evicted.getLast());
        }
        return evicted;
    }

    synchronized void removeResponse(C connection) {
        totalBytes -= byteCounts.getOrDefault(connection, 0L);
        byteCounts.remove(connection);
        slowConnections.remove(connection);
    }

    private void putResponse(C connection, long byteCount) {
        removeResponse(connection);
        byteCounts.put(connection, byteCount);
        totalBytes += byteCount;
    }
}
