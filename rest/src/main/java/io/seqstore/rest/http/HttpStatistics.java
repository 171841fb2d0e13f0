package io.seqstore.rest.http;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Live counters of one HTTP server. */
public final class HttpStatistics {
    public final AtomicInteger openConnections = new AtomicInteger();
    public final LongAdder acceptedConnections = new LongAdder();
    /** Requests whose handler has not completed. */
    public final LongAdder activeRequests = new LongAdder();

    public final LongAdder responses = new LongAdder();
    /** Responses with status 429. */
    public final LongAdder rejections = new LongAdder();
    /** Responses with status 500 or higher. */
    public final LongAdder serverErrors = new LongAdder();

    void recordResponse(int status) {
        responses.increment();
        if (status == 429) {
            rejections.increment();
        } else if (status >= 500) {
            serverErrors.increment();
        }
    }
}
