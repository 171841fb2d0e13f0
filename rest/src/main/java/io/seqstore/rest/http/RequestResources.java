package io.seqstore.rest.http;

/**
 * The memory and threads of one class of requests.
 *
 * @param workers runs CPU-heavy request processing off the event loops; {@code budget} bounds its queue
 */
public record RequestResources(MemoryBudget budget, FairWorkers workers) {
    public static RequestResources createForWrites(HttpLimits limits, int threadCount) {
        return new RequestResources(
                new MemoryBudget(HttpLimits.MAX_IN_FLIGHT_BYTES.key(), limits.maxInFlightBytes()),
                new FairWorkers("http-write-", threadCount));
    }

    public static RequestResources createForReads(HttpLimits limits, int threadCount) {
        return new RequestResources(
                new MemoryBudget(HttpLimits.MAX_IN_FLIGHT_READ_BYTES.key(), limits.maxInFlightReadBytes()),
                new FairWorkers("http-read-", threadCount));
    }
}
