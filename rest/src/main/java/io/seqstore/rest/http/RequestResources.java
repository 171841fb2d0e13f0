package io.seqstore.rest.http;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The memory and threads of one class of requests.
 *
 * @param workers runs CPU-heavy request processing off the event loops; {@code budget} bounds its queue
 */
public record RequestResources(MemoryBudget budget, ExecutorService workers) {
    public static RequestResources createForWrites(HttpLimits limits, int threadCount) {
        return new RequestResources(
                new MemoryBudget(HttpLimits.MAX_IN_FLIGHT_BYTES.key(), limits.maxInFlightBytes()),
                createWorkers("http-write-", threadCount));
    }

    public static RequestResources createForReads(HttpLimits limits, int threadCount) {
        return new RequestResources(
                new MemoryBudget(HttpLimits.MAX_IN_FLIGHT_READ_BYTES.key(), limits.maxInFlightReadBytes()),
                createWorkers("http-read-", threadCount));
    }

    private static ExecutorService createWorkers(String namePrefix, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    }
}
