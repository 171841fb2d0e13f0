package io.seqstore.node.search;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.Futures;
import io.seqstore.search.query.SearchTask;
import io.seqstore.transport.InboundMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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
        Executor executor) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRunner.class);

    /** The work of one request. Shards are processed concurrently. */
    interface ShardOperation {
        void processShard(int shardIndex, ShardView shard) throws IOException;

        /** Appends the result. The context is removed afterwards unless it is retained or has a pending fetch. */
        CompletableFuture<WireWriter> completeResponse(
                WireWriter response, SearchContext context, RequestProgress progress);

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
        SearchTask task = contexts.createTask(request.timeout());
        RequestProgress progress = new RequestProgress(executor);
        SearchContext context = request.reusesViews()
                ? contexts.acquireContext(request.contextId(), task)
                : contexts.createContext(request, task);
        respondAndRelease(
                message,
                request.contextId(),
                context,
                CompletableFuture.supplyAsync(() -> factory.createOperation(payload, task), progress)
                        .thenCompose(operation -> Futures.collectResults(
                                        request.targets(),
                                        target -> runShard(request, target, context, operation, progress))
                                .thenCompose(outcomes -> operation.completeResponse(
                                        new WireWriter()
                                                .writeCollection(
                                                        outcomes.stream()
                                                                .flatMap(Optional::stream)
                                                                .toList(),
                                                        ShardFailure::writeTo),
                                        context,
                                        progress))));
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
        CompletableFuture<Long> seqNo = request.readsOpenViews()
                ? CompletableFuture.completedFuture(-1L)
                : renewer.awaitRecentView(target.shardId());
        if (operation.awaitsReindexing() || request.awaitsReindexing()) {
            seqNo = seqNo.thenCompose(covered ->
                    views.indexing().awaitReindexing(target.shardId(), covered).thenApply(_ -> covered));
        }
        Duration viewTimeout = Collections.min(List.of(request.viewTimeout(), request.timeout()));
        CompletableFuture<Long> view = seqNo.orTimeout(viewTimeout.toMillis(), TimeUnit.MILLISECONDS);
        if (!view.isDone()) {
            progress.trackView(view, barriers.awaitBarrier(target.shardId()));
        }
        return view.handleAsync(
                (coveredSeqNo, failure) -> {
                    StoreException error;
                    if (failure instanceof TimeoutException) {
                        error = viewTimeout.equals(request.timeout())
                                ? SearchTask.createTimeoutError(viewTimeout)
                                : new StoreException(
                                        503,
                                        ViewRenewer.NOT_READY_ERROR_TYPE,
                                        "node [" + nodeName + "] had no recent view within [" + viewTimeout.toMillis()
                                                + "ms]");
                    } else {
                        error = failure != null
                                ? StoreException.from(failure)
                                : processShard(target, coveredSeqNo, context, operation);
                    }
                    return Optional.ofNullable(error).map(cause -> new ShardFailure(target, nodeName, cause));
                },
                progress);
    }

    private @Nullable StoreException processShard(
            ShardTarget target, long seqNo, SearchContext context, ShardOperation operation) {
        try {
            operation.processShard(
                    target.shardIndex(),
                    context.viewsByShardIndex.computeIfAbsent(
                            target.shardIndex(), _ -> views.openView(target.shardId(), seqNo)));
            return null;
        } catch (CorruptDataException e) {
            return e.toUnavailableCopy();
        } catch (IOException | RuntimeException e) {
            StoreException error = StoreException.from(e);
            logIfUnexpected(error);
            return error;
        }
    }

    private static void logIfUnexpected(StoreException error) {
        if (error.getStatus() == 500) {
            LOGGER.warn("A search failed", error);
        }
    }
}
