package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.search.task.SearchTask;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The outstanding requests of one coordinator thread. A request to a node that the controller declares absent fails then,
 * not at its timeout.
 *
 * @param <T> what the caller remembers about a request
 */
final class PendingResponses<T> {
    private static final long POLL_INTERVAL_MILLIS = 50;

    /** @param roundTripNanos set when the response has arrived */
    record Exchange<T>(String nodeName, T request, CompletableFuture<WireReader> response, AtomicLong roundTripNanos) {
        /** Throws the {@link StoreException} of a failed request. */
        WireReader getPayload() {
            if (response.isCompletedExceptionally()) {
                throw StoreException.from(response.exceptionNow());
            }
            return response.resultNow();
        }
    }

    private final Peers peers;
    private final SearchTask task;
    private final Set<Exchange<T>> outstanding = Collections.newSetFromMap(new IdentityHashMap<>());
    private final BlockingQueue<Exchange<T>> completed = new LinkedBlockingQueue<>();

    PendingResponses(Peers peers, SearchTask task) {
        this.peers = peers;
        this.task = task;
    }

    void sendRequest(String nodeName, T request, SearchMessage message, WireWriter payload, Duration timeout) {
        sendRequest(nodeName, request, message, payload, timeout, () -> {});
    }

    /** @param completionListener runs on any thread, also if the caller no longer polls */
    void sendRequest(
            String nodeName,
            T request,
            SearchMessage message,
            WireWriter payload,
            Duration timeout,
            Runnable completionListener) {
        long sendNanos = System.nanoTime();
        Exchange<T> exchange = new Exchange<>(
                nodeName,
                request,
                message.sendRequest(peers, nodeName, payload, timeout).thenApply(reader -> {
                    task.reserveBytes(reader.getRemainingBytes());
                    return reader;
                }),
                new AtomicLong());
        outstanding.add(exchange);
        exchange.response.whenComplete((_, _) -> {
            exchange.roundTripNanos.set(System.nanoTime() - sendNanos);
            completionListener.run();
            completed.add(exchange);
        });
    }

    boolean isEmpty() {
        return outstanding.isEmpty();
    }

    /** Returns the next completed request, or null after a short wait. Throws if the task is cancelled or expired. */
    @Nullable
    Exchange<T> pollResponse() throws InterruptedException {
        task.checkActive();
        Exchange<T> exchange = completed.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (exchange != null) {
            outstanding.remove(exchange);
            return exchange;
        }
        for (Exchange<T> waiting : outstanding) {
            if (!peers.isReachable(waiting.nodeName)) {
                waiting.response.completeExceptionally(
                        StoreException.ofUnavailableShard("node [" + waiting.nodeName + "] is not reachable"));
            }
        }
        return null;
    }
}
