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
        SearchScheduler scheduler) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRunner.class);

    /** The work of one request. Shards are processed concurrently. */
    interface ShardOperation {
        void processShard(int shardIndex, ShardView shard) throws IOException;

        /** Appends the result. The context is removed afterwards unless it is retained or has a pending fetch. */
        CompletableFuture<WireWriter> completeResponse(
                WireWriter response, SearchContext context, RequestProgress progress);
    }

    interface OperationFactory {
        ShardOperation createOperation(WireReader payload, SearchTask task);
    }

    void handleRequest(InboundMessage message, OperationFactory factory) {
        WireReader payload = message.getPayload();
        NodeRequest request = NodeRequest.readFrom(payload);
        if (request.isHedge()) {
            requireUsefulHedge(request);
        }
        SearchTask task = contexts.createTask(request.timeout());
        SearchContext context = request.reusesViews()
                ? contexts.acquireContext(request.contextId(), task)
                : contexts.createContext(request, task);
        RequestProgress progress = startProgress(context, task);
        respondAndRelease(
                message,
                request.contextId(),
                context,
                progress,
                CompletableFuture.completedFuture(payload)
                        .thenComposeAsync(
                                _ -> runShards(request, context, progress, factory.createOperation(payload, task)),
                                progress.getExecutor()));
    }

    private void requireUsefulHedge(NodeRequest request) {
        long queueNanos = scheduler.getQueueAgeNanos(request.getFirstIndexId())
                + views.indexing().getOverdueIndexingNanos();
        long unindexedCount = request.targets().stream()
                .mapToLong(target ->
                        views.indexing().getStatistics(target.shardId()).backlogOperationCount())
                .sum();
        if (!HedgePolicy.acceptsHedge(request.hedgedWait().toNanos(), queueNanos, unindexedCount)) {
            throw StoreException.ofOverload(
                    "node [" + nodeName + "] refuses a hedged search, because its searches wait for ["
                            + TimeUnit.NANOSECONDS.toMillis(queueNanos) + "ms] and it has to index [" + unindexedCount
                            + "] operations");
        }
    }

    RequestProgress startProgress(SearchContext context, SearchTask task) {
        RequestProgress progress = new RequestProgress(scheduler.createExecutor(context.indexId, task));
        context.progress = progress;
        return progress;
    }

    /** @param response must start with {@link NodeTiming#createResponse} */
    void respondAndRelease(
            InboundMessage message,
            long contextId,
            SearchContext context,
            RequestProgress progress,
            CompletableFuture<WireWriter> response) {
        message.respondWhenComplete(response.whenComplete((payload, failure) -> {
            if (failure != null) {
                logIfUnexpected(StoreException.from(failure));
            } else {
                progress.getTiming().writeHeader(payload);
            }
            if (!context.hasPendingFetch() && !context.isRetained) {
                contexts.removeContext(contextId);
            }
            context.releaseReference();
        }));
    }

    private CompletableFuture<WireWriter> runShards(
            NodeRequest request, SearchContext context, RequestProgress progress, ShardOperation operation) {
        progress.recordViewRequests();
        return Futures.collectResults(
                        request.targets(),
                        target -> awaitView(request, target, progress)
                                .handleAsync(
                                        (seqNo, failure) -> Optional.ofNullable(
                                                        failure != null
                                                                ? describeViewFailure(request, failure)
                                                                : processShard(target, seqNo, context, operation))
                                                .map(error -> new ShardFailure(target, nodeName, error)),
                                        progress.getExecutor()))
                .thenCompose(outcomes -> operation.completeResponse(
                        NodeTiming.createResponse()
                                .writeCollection(
                                        outcomes.stream()
                                                .flatMap(Optional::stream)
                                                .toList(),
                                        ShardFailure::writeTo),
                        context,
                        progress));
    }

    /** Completes with the sequence number that the shard's view must cover. */
    private CompletableFuture<Long> awaitView(NodeRequest request, ShardTarget target, RequestProgress progress) {
        CompletableFuture<Long> seqNo = request.readsOpenViews()
                ? CompletableFuture.completedFuture(-1L)
                : renewer.awaitRecentView(target.shardId());
        if (!seqNo.isDone()) {
            progress.trackView(seqNo.orTimeout(getViewTimeout(request).toMillis(), TimeUnit.MILLISECONDS));
            CompletableFuture<?> barrier = barriers.findBarrier(target.shardId());
            if (barrier != null) {
                progress.trackBarrier(barrier);
            }
        }
        return seqNo;
    }

    private static Duration getViewTimeout(NodeRequest request) {
        return Collections.min(List.of(request.viewTimeout(), request.timeout()));
    }

    private StoreException describeViewFailure(NodeRequest request, Throwable failure) {
        if (!(failure instanceof TimeoutException)) {
            return StoreException.from(failure);
        }
        Duration viewTimeout = getViewTimeout(request);
        return viewTimeout.equals(request.timeout())
                ? SearchTask.createTimeoutError(viewTimeout)
                : new StoreException(
                        503,
                        ViewRenewer.NOT_READY_ERROR_TYPE,
                        "node [" + nodeName + "] had no recent view within [" + viewTimeout.toMillis() + "ms]");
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
