package io.seqstore.node.search;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.search.scheduling.SearchAdmission;
import io.seqstore.node.search.scheduling.SearchScheduler;
import io.seqstore.node.search.view.PendingBarriers;
import io.seqstore.node.search.view.ViewRenewer;
import io.seqstore.replication.health.HealthPolicy;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.task.SearchTask;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link NodeRequest} on this node's copies: each shard on a search thread, as soon as its view is recent enough. */
record ShardRunner(
        String nodeName,
        LocalViews views,
        ViewRenewer renewer,
        PendingBarriers barriers,
        SearchContexts contexts,
        SearchScheduler scheduler,
        SearchAdmission admission,
        BooleanSupplier isPausedAlone,
        BooleanSupplier isIdle) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRunner.class);
    private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(HealthPolicy.SAMPLE_INTERVAL_MILLIS);

    /** The work of one request. Shards are processed concurrently. */
    interface ShardOperation {
        /** Runs on a search thread, and may continue on others through {@code executor}. */
        CompletableFuture<?> processShard(int shardIndex, ShardView shard, SliceExecutor executor);

        /** Appends the result. The context is removed afterwards unless it is retained or has a pending fetch. */
        CompletableFuture<WireWriter> completeResponse(
                WireWriter response, SearchContext context, RequestProgress progress);

        /** Processes an archived shard without its store, or returns null if the result depends on its content. */
        default @Nullable CompletableFuture<?> tryProcessExcludedShard(ShardTarget target, SliceExecutor executor) {
            return null;
        }

        /** Returns whether the views serve later queries, which may need the fields that are being indexed again. */
        default boolean awaitsReindexing() {
            return false;
        }
    }

    interface OperationFactory {
        ShardOperation createOperation(WireReader payload, SearchTask task);
    }

    void handleRequest(InboundMessage message, OperationFactory factory) {
        WireReader payload = message.getPayload();
        NodeRequest request = NodeRequest.readFrom(payload);
        if (request.requiresIdleNode() && !isIdle.getAsBoolean()) {
            throw SearchContexts.createFullQueueError();
        }
        String shareKey = ShardTarget.getShareKey(views.metadata().get(), request.targets());
        SearchTask task = contexts.createTask(request.timeout());
        SearchContexts.Reservation queuePosition = contexts.reserveQueuePosition(shareKey);
        SearchContext context;
        try {
            context = request.reusesViews()
                    ? contexts.acquireContext(request.contextId(), task)
                    : contexts.createContext(request, shareKey, message.getSender(), task);
        } catch (RuntimeException e) {
            queuePosition.close();
            throw e;
        }
        RequestProgress progress = startQuery(scheduler, context, task);
        Supplier<CompletableFuture<WireWriter>> execution = () -> CompletableFuture.completedFuture(payload)
                .thenApplyAsync(
                        _ -> {
                            task.checkNotCancelled();
                            return factory.createOperation(payload, task);
                        },
                        progress.createExecutor(
                                request.targets().getFirst().shardId().indexId()))
                .thenCompose(operation -> runShards(request, context, operation, progress));
        // A scroll that has been admitted continues.
        CompletableFuture<WireWriter> response =
                message.getMessageType() == MessageTypes.QUERY && !request.reusesViews()
                        ? executeIfAdmitted(shareKey, progress, execution)
                        : execution.get();
        respondAndRelease(
                message, request.contextId(), context, response.whenComplete((_, _) -> queuePosition.close()));
    }

    private CompletableFuture<WireWriter> executeIfAdmitted(
            String shareKey, RequestProgress progress, Supplier<CompletableFuture<WireWriter>> execution) {
        return CompletableFuture.completedFuture(shareKey)
                .thenApply(_ -> admission.admitRequest(shareKey, progress, System.nanoTime()))
                .thenCompose(permit -> execution.get().whenComplete((_, _) -> admission.releasePermit(permit)));
    }

    static RequestProgress startQuery(SearchScheduler scheduler, SearchContext context, SearchTask task) {
        context.queryArrivalNanos = System.nanoTime();
        return startPhase(scheduler, context, task);
    }

    /** Starts a phase of the latest query of {@code context}. */
    static RequestProgress startPhase(SearchScheduler scheduler, SearchContext context, SearchTask task) {
        return new RequestProgress(scheduler.createRequest(context.shareKey, context.queryArrivalNanos, task), task);
    }

    private CompletableFuture<WireWriter> runShards(
            NodeRequest request, SearchContext context, ShardOperation operation, RequestProgress progress) {
        return Futures.collectResults(
                        request.targets(), target -> runShard(request, target, context, operation, progress))
                .thenCompose(outcomes -> operation.completeResponse(
                        new WireWriter()
                                .writeCollection(
                                        outcomes.stream()
                                                .flatMap(Optional::stream)
                                                .toList(),
                                        ShardFailure::writeTo),
                        context,
                        progress));
    }

    void respondAndRelease(
            InboundMessage message, long contextId, SearchContext context, CompletableFuture<WireWriter> response) {
        message.respondWhenComplete(response.whenComplete((_, failure) -> {
            if (failure != null) {
                logIfUnexpected(StoreException.from(failure));
            }
            if (!context.hasPendingFetch() && !context.isRetained) {
                contexts.removeContext(contextId);
            }
            context.releaseReference();
        }));
    }

    private CompletableFuture<Optional<ShardFailure>> runShard(
            NodeRequest request,
            ShardTarget target,
            SearchContext context,
            ShardOperation operation,
            RequestProgress progress) {
        ShardView openView = context.viewsByShardIndex.get(target.shardIndex());
        if (openView != null ? openView.findArchive() != null : views.archives().isArchived(target.shardId())) {
            return runArchivedShard(target, openView, context, operation, progress);
        }
        CompletableFuture<Long> seqNo = request.readsOpenViews()
                ? CompletableFuture.completedFuture(-1L)
                : renewer.awaitRecentView(target.shardId());
        if (operation.awaitsReindexing() || request.awaitsReindexing()) {
            seqNo = seqNo.thenCompose(covered ->
                    views.indexing().awaitReindexing(target.shardId(), covered).thenApply(_ -> covered));
        }
        Duration viewTimeout = Collections.min(List.of(request.viewTimeout(), request.timeout()));
        CompletableFuture<Long> view = seqNo;
        CompletableFuture<?> barrier = barriers.awaitBarrier(target.shardId());
        if (!view.isDone()) {
            Duration maxWait = Collections.min(List.of(ShardFanOut.LONG_VIEW_TIMEOUT, request.timeout()));
            view = awaitWhileProgressing(
                    progress.getTask().failIfCancelled(seqNo),
                    viewTimeout,
                    maxWait,
                    () -> barrier.isDone() && views.indexing().isIndexingProgressing(target.shardId(), viewTimeout));
            progress.trackView(view, barrier);
        }
        if (!request.readsOpenViews() && request.viewTimeout().equals(ShardFanOut.SHORT_VIEW_TIMEOUT)) {
            view = failIfDetected(view, PAUSE_POLL_INTERVAL, this::findPauseError);
        }
        CompletableFuture<Long> finalView = view;
        SliceExecutor executor = progress.createExecutor(target.shardId().indexId());
        // A failure also continues on a search thread, because the last shard completes the response.
        return view.handleAsync(
                        (coveredSeqNo, failure) -> {
                            if (failure != null) {
                                throw hasTimedOut(finalView)
                                        ? createViewTimeoutError(request, viewTimeout)
                                        : StoreException.from(failure);
                            }
                            progress.getTask().checkNotCancelled();
                            ShardView shard = context.viewsByShardIndex.computeIfAbsent(
                                    target.shardIndex(), _ -> views.openView(target.shardId(), coveredSeqNo));
                            return operation.processShard(target.shardIndex(), shard, executor);
                        },
                        executor)
                .thenCompose(completion -> completion)
                .handle((_, failure) -> Optional.ofNullable(failure)
                        .map(cause -> createFailure(target, cause, hasTimedOut(finalView) && !barrier.isDone())));
    }

    private static boolean hasTimedOut(CompletableFuture<?> future) {
        return future.isCompletedExceptionally() && future.exceptionNow() instanceof TimeoutException;
    }

    /**
     * Fails with a {@link TimeoutException} after each {@code timeout} without progress, or after {@code maxWait}. Leaving a copy that
     * is only busy would make another copy index the same operations.
     */
    static <T> CompletableFuture<T> awaitWhileProgressing(
            CompletableFuture<T> future, Duration timeout, Duration maxWait, BooleanSupplier isProgressing) {
        Duration remainder = maxWait.minus(timeout);
        return future.copy()
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> failure instanceof TimeoutException
                                && timeout.isPositive()
                                && remainder.compareTo(timeout) >= 0
                                && isProgressing.getAsBoolean()
                        ? awaitWhileProgressing(future, timeout, remainder, isProgressing)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Completes as {@code future} does, unless {@code findError} returns an error now or after an {@code interval} before that. */
    static <T> CompletableFuture<T> failIfDetected(
            CompletableFuture<T> future, Duration interval, Supplier<Optional<StoreException>> findError) {
        Optional<StoreException> error = findError.get();
        if (error.isPresent()) {
            return CompletableFuture.failedFuture(error.get());
        }
        return future.isDone()
                ? future
                : future.copy()
                        .orTimeout(interval.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionallyCompose(_ -> failIfDetected(future, interval, findError));
    }

    /** A process that keeps being paused makes progress too, but far less than a copy that the coordinator has not tried. */
    private Optional<StoreException> findPauseError() {
        return isPausedAlone.getAsBoolean()
                ? Optional.of(new StoreException(
                        503,
                        ViewRenewer.NOT_READY_ERROR_TYPE,
                        "the process of node [" + nodeName + "] keeps being paused"))
                : Optional.empty();
    }

    /** @param openView null if the request opens the view */
    private CompletableFuture<Optional<ShardFailure>> runArchivedShard(
            ShardTarget target,
            @Nullable ShardView openView,
            SearchContext context,
            ShardOperation operation,
            RequestProgress progress) {
        SliceExecutor executor = progress.createArchiveExecutor(
                views.archiveScheduler(), target.shardId().indexId());
        CompletableFuture<?> barrier = openView != null
                ? CompletableFuture.completedFuture(true)
                : views.archives().passReadBarrier();
        return barrier.handleAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                throw StoreException.from(failure);
                            }
                            progress.getTask().checkNotCancelled();
                            CompletableFuture<?> excluded =
                                    openView == null ? operation.tryProcessExcludedShard(target, executor) : null;
                            if (excluded != null) {
                                return excluded;
                            }
                            // Opening waits for the store, so it must not hold a lock of the map.
                            ShardView shard = openView != null ? openView : views.openArchivedView(target.shardId());
                            context.viewsByShardIndex.put(target.shardIndex(), shard);
                            return operation.processShard(target.shardIndex(), shard, executor);
                        },
                        executor)
                .thenCompose(completion -> completion)
                .handle((_, failure) -> Optional.ofNullable(failure)
                        .map(cause -> createFailure(target, cause, /* awaitsBarrier= */ false)));
    }

    private StoreException createViewTimeoutError(NodeRequest request, Duration viewTimeout) {
        return viewTimeout.equals(request.timeout())
                ? SearchTask.createTimeoutError(viewTimeout)
                : new StoreException(
                        503,
                        ViewRenewer.NOT_READY_ERROR_TYPE,
                        "node [" + nodeName + "] had no recent view within [" + viewTimeout.toMillis() + "ms]");
    }

    private ShardFailure createFailure(ShardTarget target, Throwable failure, boolean awaitsBarrier) {
        StoreException cause = StoreException.from(failure);
        StoreException error =
                cause instanceof CorruptDataException corruption ? corruption.toUnavailableCopy() : cause;
        logIfUnexpected(error);
        return new ShardFailure(target, nodeName, error, awaitsBarrier);
    }

    private static void logIfUnexpected(StoreException error) {
        if (error.getStatus() == 500) {
            LOGGER.warn("A search failed", error);
        }
    }
}
