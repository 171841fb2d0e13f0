package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.query.SearchTask;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The outstanding requests of one coordinator thread. A request to a node that the controller declares absent fails then,
 * not at its timeout.
 *
 * @param <T> identifies a request, by reference
 */
final class PendingResponses<T> {
    /** Waking the thread costs more than merging a small response, so it gets several at once. */
    private static final int MAX_UNSIGNALLED_COUNT = 8;

    /** A request, and its outcome once {@link #pollResponse} has returned it. */
    static final class Exchange<T> {
        private final String nodeName;
        private final T request;
        private final long sentNanos = System.nanoTime();
        private final CompletableFuture<WireReader> response;
        private long completedNanos;

        private Exchange(String nodeName, T request, CompletableFuture<WireReader> response) {
            this.nodeName = nodeName;
            this.request = request;
            this.response = response;
        }

        String nodeName() {
            return nodeName;
        }

        T request() {
            return request;
        }

        CompletableFuture<WireReader> response() {
            return response;
        }

        long getCompletedNanos() {
            return completedNanos;
        }

        long getRoundTripNanos() {
            return completedNanos - sentNanos;
        }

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
    private final IdentityHashMap<T, Exchange<T>> outstanding = new IdentityHashMap<>();
    private final Queue<Exchange<T>> completed = new ConcurrentLinkedQueue<>();
    private final AtomicInteger incompleteCount = new AtomicInteger();
    private final AtomicInteger unsignalledCount = new AtomicInteger();
    private final Semaphore wakeUps = new Semaphore(0);
    /** Set at the first tick, after which a response may be a hedge's, or may need a retry. */
    private volatile boolean signalsEachResponse;

    private long nextTickNanos = System.nanoTime() + HedgePolicy.TICK_NANOS;

    PendingResponses(Peers peers, SearchTask task) {
        this.peers = peers;
        this.task = task;
    }

    void sendRequest(String nodeName, T request, SearchMessage message, WireWriter payload, Duration timeout) {
        incompleteCount.incrementAndGet();
        Exchange<T> exchange = new Exchange<>(
                nodeName,
                request,
                message.sendRequest(peers, nodeName, payload, timeout).thenApply(reader -> {
                    task.reserveBytes(reader.getRemainingBytes());
                    return reader;
                }));
        outstanding.put(request, exchange);
        exchange.response.whenComplete((_, failure) -> {
            exchange.completedNanos = System.nanoTime();
            completed.add(exchange);
            if (incompleteCount.decrementAndGet() == 0
                    || failure != null
                    || signalsEachResponse
                    || unsignalledCount.incrementAndGet() % MAX_UNSIGNALLED_COUNT == 0) {
                wakeUps.release();
            }
        });
    }

    /** Stops waiting for {@code request}, whose response is then dropped. */
    void discardRequest(T request) {
        outstanding.remove(request);
    }

    boolean isEmpty() {
        return outstanding.isEmpty();
    }

    /**
     * Returns the next completed request. If there is none, it returns null once per {@link HedgePolicy#TICK_NANOS}. Throws if
     * the task is cancelled or expired.
     */
    @Nullable
    Exchange<T> pollResponse() throws InterruptedException {
        task.checkActive();
        do {
            wakeUps.drainPermits();
            for (Exchange<T> exchange = completed.poll(); exchange != null; exchange = completed.poll()) {
                if (outstanding.remove(exchange.request, exchange)) {
                    return exchange;
                }
            }
        } while (wakeUps.tryAcquire(nextTickNanos - System.nanoTime(), TimeUnit.NANOSECONDS) || !completed.isEmpty());
        signalsEachResponse = true;
        nextTickNanos = System.nanoTime() + HedgePolicy.TICK_NANOS;
        for (Exchange<T> waiting : outstanding.values()) {
            if (!peers.isReachable(waiting.nodeName)) {
                waiting.response.completeExceptionally(
                        StoreException.ofUnavailableShard("node [" + waiting.nodeName + "] is not reachable"));
            }
        }
        return null;
    }
}
