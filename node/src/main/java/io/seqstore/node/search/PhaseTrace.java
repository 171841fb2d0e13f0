package io.seqstore.node.search;

import io.seqstore.common.RequestTrace;
import io.seqstore.common.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds one phase of a search to a trace when it is closed, with the parts of its slowest request. Not thread-safe. */
final class PhaseTrace implements AutoCloseable {
    private final RequestTrace trace;
    private final String name;
    private final String prefix;
    private final long startNanos = System.nanoTime();
    private final Map<RemoteContext, Long> unansweredSendNanos = new HashMap<>();
    private int requestCount;
    private long longestNanos = -1;
    private String slowestNodeName = "";
    private @Nullable NodeTiming slowestTiming;

    /** @param prefix starts the names of the spans of the slowest request */
    PhaseTrace(RequestTrace trace, String name, String prefix) {
        this.trace = trace;
        this.name = name;
        this.prefix = prefix;
    }

    void recordRequest(RemoteContext context) {
        requestCount++;
        unansweredSendNanos.put(context, System.nanoTime());
    }

    /** @param response is at its rendered hits, if it has any */
    void recordResponse(RemoteContext context, long arrivalNanos, WireReader response) {
        Long sendNanos = unansweredSendNanos.remove(context);
        if (sendNanos != null && arrivalNanos - sendNanos > longestNanos) {
            longestNanos = arrivalNanos - sendNanos;
            slowestNodeName = context.nodeName();
            slowestTiming = NodeTiming.findAfterHits(response);
        }
    }

    @Override
    public void close() {
        StringBuilder description = new StringBuilder("requests=").append(requestCount);
        unansweredSendNanos.keySet().stream()
                .map(RemoteContext::nodeName)
                .findAny()
                .ifPresent(nodeName -> description.append(" failed=").append(nodeName));
        trace.recordSpan(name, System.nanoTime() - startNanos, description.toString());
        if (longestNanos >= 0) {
            trace.recordSpan(prefix + "node", longestNanos, slowestNodeName);
        }
        if (slowestTiming != null) {
            slowestTiming.recordSpans(trace, prefix, longestNanos);
        }
    }
}
