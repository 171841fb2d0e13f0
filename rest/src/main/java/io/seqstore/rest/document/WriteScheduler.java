package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.write.WriteService;
import io.seqstore.rest.http.FairWorkers;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Decides when and on which thread a write request is parsed, and refuses it unparsed if it has queued for too long. Thread-safe. */
final class WriteScheduler {
    /** Up to this size, parsing and compressing on the event loop costs less than changing threads. */
    private static final int MAX_INLINE_BYTES = 16 * 1024;

    /** What a request costs besides its body. */
    private static final int REQUEST_COST_BYTES = 4096;

    private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(1);

    /** For a request that is admitted and waits for a parser thread, counted from the same start. */
    private static final Duration MAX_PARSER_QUEUE_TIME = Duration.ofMillis(1500);

    /** A longer wait for a parser thread shows that this node is loaded, for {@link #LOAD_HOLD_MILLIS}. */
    private static final long LOADED_PARSER_WAIT_MILLIS = 100;

    private static final long LOAD_HOLD_MILLIS = 2_000;
    private static final long CHECK_INTERVAL_MILLIS = 250;

    private final FairWorkers workers;
    private final AdmissionQueue queue;
    private final Runnable refusalListener;
    private volatile long parserLoadEndMillis = Long.MIN_VALUE;

    WriteScheduler(FairWorkers workers, BooleanSupplier isClusterLoaded, Runnable refusalListener) {
        this.workers = workers;
        this.refusalListener = refusalListener;
        queue = new AdmissionQueue(
                ShardLoop::getMonotonicMillis,
                () -> ShardLoop.getMonotonicMillis() < parserLoadEndMillis || isClusterLoaded.getAsBoolean());
    }

    /**
     * @param clientType one that would discard a refused request waits for as long as it is held
     * @param writer parses and writes the request
     */
    CompletableFuture<RestResponse> scheduleWrite(
            RestRequest request, ClientType clientType, Supplier<CompletableFuture<RestResponse>> writer) {
        QueuedRequest queued = new QueuedRequest(request, clientType);
        CompletableFuture<Boolean> admission = new CompletableFuture<>();
        AdmissionQueue.Ticket ticket = queue.submitRequest(
                FairWorkers.findTenant(request),
                REQUEST_COST_BYTES + (long) request.getBody().getLength(),
                () -> admission.complete(true));
        boolean isWaiting = !admission.isDone();
        if (isWaiting) {
            request.setInterimStatus(clientType.getInterimStatus());
            queued.scheduleCheck(ticket, admission);
        }
        Executor parser = request.getBody().getLength() > MAX_INLINE_BYTES
                ? queued::executeOnWorker
                : isWaiting ? request.getEventLoop() : Runnable::run;
        // The time of a refresh says nothing about the load.
        boolean isSample = request.getParameter("refresh", "false").equals("false");
        // The credential can have been revoked during the wait.
        return admission.thenCompose(_ -> (isWaiting
                        ? CompletableFuture.completedFuture(request)
                                .thenComposeAsync(RestRequest::renewAuthorization, request.getEventLoop())
                        : CompletableFuture.completedFuture(writer))
                .thenComposeAsync(
                        _ -> {
                            queued.endWait(isWaiting);
                            return writer.get();
                        },
                        parser)
                .whenComplete((_, failure) -> queue.finishRequest(ticket, isSample && failure == null)));
    }

    private final class QueuedRequest {
        private final RestRequest request;
        private final boolean hasFixedTimeout;
        private final Duration holdTimeout;
        private final long startNanos = System.nanoTime();

        QueuedRequest(RestRequest request, ClientType clientType) {
            this.request = request;
            hasFixedTimeout = clientType.hasFixedTimeout();
            // The write needs the other half. One that ends after the client's timeout is sent, and stored, again.
            holdTimeout = clientType.getHoldTimeout(request).dividedBy(hasFixedTimeout ? 2 : 1);
        }

        void scheduleCheck(AdmissionQueue.Ticket ticket, CompletableFuture<Boolean> admission) {
            CompletableFuture.delayedExecutor(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, request.getEventLoop())
                    .execute(() -> {
                        queue.admitWaitingRequests(ticket);
                        if ((isAbandoned() || isExpired(MAX_QUEUE_TIME)) && queue.tryWithdrawRequest(ticket)) {
                            admission.completeExceptionally(createRefusal());
                        } else if (!admission.isDone()) {
                            scheduleCheck(ticket, admission);
                        }
                    });
        }

        void executeOnWorker(Runnable task) {
            long submitMillis = ShardLoop.getMonotonicMillis();
            workers.createExecutor(request).execute(() -> {
                long nowMillis = ShardLoop.getMonotonicMillis();
                if (nowMillis - submitMillis > LOADED_PARSER_WAIT_MILLIS) {
                    parserLoadEndMillis = nowMillis + LOAD_HOLD_MILLIS;
                }
                task.run();
            });
        }

        /** A request that a pause of the process has delayed is refused only if many others wait behind it. */
        void endWait(boolean hasWaitedForAdmission) {
            if (isAbandoned() || (isExpired(MAX_PARSER_QUEUE_TIME) && (hasFixedTimeout || workers.hasLongQueue()))) {
                throw createRefusal();
            }
            if (hasWaitedForAdmission) {
                request.addWaitTime(getWaitTime());
            }
        }

        /** A client may close its connection right after its request, which is still written unless it has queued. */
        private boolean isAbandoned() {
            return request.isDisconnected() && getWaitTime().toMillis() >= WriteService.MIN_TIMEOUT_MILLIS;
        }

        private boolean isExpired(Duration maxQueueTime) {
            Duration waitTime = getWaitTime();
            return waitTime.compareTo(maxQueueTime) >= 0 && waitTime.compareTo(holdTimeout) >= 0;
        }

        private Duration getWaitTime() {
            return Duration.ofNanos(System.nanoTime() - startNanos);
        }

        private StoreException createRefusal() {
            refusalListener.run();
            return StoreException.ofOverload("the cluster is overloaded, and the write has queued for "
                    + getWaitTime().toMillis() + " ms; retry later");
        }
    }
}
