package io.seqstore.rest.http;

import io.seqstore.transport.BusyPolling;
import java.util.concurrent.Executor;

/**
 * What all connections of one HTTP server share.
 *
 * @param workers runs CPU-heavy request processing off the event loops; {@code budget} bounds its queue
 */
public record HttpServices(
        Router router,
        RequestFilter filter,
        HttpLimits limits,
        MemoryBudget budget,
        Executor workers,
        HttpStatistics statistics,
        BusyPolling busyPolling) {}
