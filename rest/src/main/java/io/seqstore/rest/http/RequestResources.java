package io.seqstore.rest.http;

import io.netty.channel.Channel;
import java.util.concurrent.Semaphore;

/**
 * The memory and threads of one class of requests.
 *
 * @param workers runs CPU-heavy request processing off the event loops; {@code budget} bounds its queue
 * @param handlerKibibytes one permit per KiB that running handlers retain apart from {@code budget}. The connection limit does not bound
 *     that, because a handler can outlive its connection.
 */
public record RequestResources(
        MemoryBudget budget,
        FairWorkers workers,
        Semaphore handlerKibibytes,
        UnsentResponses<Channel> unsentResponses) {
    public static RequestResources createForWrites(HttpLimits limits, int threadCount) {
        return new RequestResources(
                new MemoryBudget(HttpLimits.MAX_IN_FLIGHT_BYTES.key(), limits.maxInFlightBytes()),
                new FairWorkers("http-write-", threadCount),
                createHandlerLimit(limits),
                new UnsentResponses<>(limits.maxInFlightBytes() / 4));
    }

    public static RequestResources createForReads(HttpLimits limits, int threadCount) {
        return new RequestResources(
                new MemoryBudget(HttpLimits.MAX_IN_FLIGHT_READ_BYTES.key(), limits.maxInFlightReadBytes()),
                new FairWorkers("http-read-", threadCount),
                createHandlerLimit(limits),
                new UnsentResponses<>(limits.maxInFlightReadBytes() / 2));
    }

    /** A sixteenth of the heap, and at least an ordinary request on every connection. */
    private static Semaphore createHandlerLimit(HttpLimits limits) {
        long kibibytes = Math.max(Runtime.getRuntime().maxMemory() / 16 / 1024, 8L * limits.maxConnections());
        return new Semaphore((int) Math.min(kibibytes, Integer.MAX_VALUE));
    }
}
