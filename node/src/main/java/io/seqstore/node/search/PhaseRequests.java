package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.query.SearchTask;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one phase of a search to the contexts of data nodes. It finds the late ones and traces the slowest. Owned
 * by the coordinator's thread.
 *
 * @param <T> identifies a request
 */
final class PhaseRequests<T> {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    /** Receives the outcomes of the requests. */
    interface Listener<T> {
        void handleResponse(T request, Response response);

        void handleFailure(T request, StoreException error);

        /** Called once per {@link HedgePolicy#TICK_NANOS} while no response is ready. */
        void handleTick(List<T> lateRequests);
    }

    /** {@code payload} is positioned after the timing. */
    record Response(String nodeName, long completedNanos, long roundTripNanos, NodeTiming timing, WireReader payload) {}

    private record ProbeResult<T>(T request, NodeTiming timing) {}

    private final Peers peers;
    private final SearchTask task;
    private final Function<T, RemoteContext> contextGetter;
    private final PendingResponses<T> pending;
    private final HedgePolicy<T> policy = new HedgePolicy<>();
    /** Filled by I/O threads. */
    private final Queue<ProbeResult<T>> probeResults = new ConcurrentLinkedQueue<>();

    private @Nullable Response lastUsedResponse;

    PhaseRequests(Peers peers, SearchTask task, Function<T, RemoteContext> contextGetter) {
        this.peers = peers;
        this.task = task;
        this.contextGetter = contextGetter;
        this.pending = new PendingResponses<>(peers, task);
    }

    void sendRequest(T request, boolean isHedge, SearchMessage message, WireWriter payload, Duration timeout) {
        policy.addRequest(request, isHedge, System.nanoTime());
        pending.sendRequest(contextGetter.apply(request).nodeName(), request, message, payload, timeout);
    }

    /** Stops the work of {@code request} on its node, releases its views, and drops its response. */
    void cancelRequest(T request) {
        policy.removeRequest(request);
        pending.discardRequest(request);
        contextGetter.apply(request).sendRelease(peers);
    }

    boolean isEmpty() {
        return pending.isEmpty();
    }

    /** Blocks until it can make one call to {@code listener}. Throws if the task is cancelled or expired. */
    void awaitEvent(Listener<T> listener) throws InterruptedException {
        PendingResponses.Exchange<T> exchange = pending.pollResponse();
        if (exchange == null) {
            listener.handleTick(findLateRequests());
        } else if (exchange.response().isCompletedExceptionally()) {
            policy.removeRequest(exchange.request());
            listener.handleFailure(
                    exchange.request(), StoreException.from(exchange.response().exceptionNow()));
        } else {
            policy.recordResponse(exchange.request(), exchange.getCompletedNanos());
            WireReader payload = exchange.getPayload();
            listener.handleResponse(
                    exchange.request(),
                    new Response(
                            exchange.nodeName(),
                            exchange.getCompletedNanos(),
                            exchange.getRoundTripNanos(),
                            NodeTiming.readHeader(payload),
                            payload));
        }
    }

    /** Notes that {@code response} is part of the result. */
    void recordUse(Response response) {
        if (lastUsedResponse == null || response.completedNanos - lastUsedResponse.completedNanos > 0) {
            lastUsedResponse = response;
        }
    }

    /** Traces the response for which the phase waited longest, in spans whose names start with {@code prefix}. */
    void recordSpans(String prefix) {
        Response last = lastUsedResponse;
        if (last != null) {
            last.timing.recordSpans(task.getTrace(), prefix, last.nodeName, last.roundTripNanos);
        }
    }

    private List<T> findLateRequests() {
        for (ProbeResult<T> result = probeResults.poll(); result != null; result = probeResults.poll()) {
            policy.recordProgress(result.request, result.timing);
        }
        HedgePolicy.Actions<T> actions = policy.decideActions(System.nanoTime());
        for (T request : actions.probes()) {
            RemoteContext context = contextGetter.apply(request);
            SearchMessage.PROBE_PROGRESS
                    .sendRequest(peers, context.nodeName(), context.encodeId(), PROBE_TIMEOUT)
                    .thenAccept(reader -> probeResults.add(new ProbeResult<>(request, NodeTiming.readHeader(reader))));
        }
        return actions.lateRequests();
    }
}
