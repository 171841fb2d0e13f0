package io.seqstore.client.bench;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a request ended, as written to the request and search logs. */
enum RequestOutcome {
    OK,
    FAILED,
    /** Its node became unreachable. It says nothing about the latency of the cluster, and is reported separately. */
    UNREACHABLE;

    private static final long MIN_TRACED_MICROS = 25_000;

    static RequestOutcome fromFailure(@Nullable Throwable failure) {
        return failure instanceof LoadBalancer.NodeUnreachableException ? UNREACHABLE : FAILED;
    }

    /** Returns the last columns of a log row. Only a slow request gets its trace, which keeps the logs small. */
    String formatColumns(String nodeAddress, long latencyMicros, String trace) {
        return name().toLowerCase(Locale.ROOT) + "," + nodeAddress + ","
                + (latencyMicros < MIN_TRACED_MICROS ? "" : '"' + trace.replace("\"", "\"\"") + '"');
    }
}
