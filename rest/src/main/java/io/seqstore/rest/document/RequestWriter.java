package io.seqstore.rest.document;

import io.seqstore.common.Release;
import io.seqstore.common.RequestTrace;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.column.SplitSources;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.SlowLog;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.ingest.GeoIpDatabases;
import io.seqstore.node.read.GetService;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.node.write.WriteService;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.indices.IndexParameters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves the targets of one request's items, writes the items, and refreshes their shards if the request asks for it. */
final class RequestWriter {
    /** Far longer than a failover, because some shippers discard whatever fails. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private static final long MIN_RESEND_DELAY_MILLIS = 50;
    private static final long MAX_RESEND_DELAY_MILLIS = 1000;

    private final Services services;
    private final RestRequest request;
    private final boolean isBulk;
    private final Duration sliceTimeout;

    /** What the writes before a redirect have left of {@link #sliceTimeout}. */
    private Duration timeout;

    /** Null without the parameter {@code timeout}, since a bulk that creates many indices can need more than the default. */
    private @Nullable Duration resolutionTimeout;

    /** When {@link #timeout} ends. Each write sets it, since the resolution before it need not count. */
    private long deadlineNanos;

    /** Later slices do not wait for these again. */
    private final Map<WriteTarget.Name, StoreException> timeoutFailures = new HashMap<>();

    /** The backing indices after whose write block the request has fetched confirmed metadata. Their further refusals are final. */
    private final Set<Long> blockedIndexIds = ConcurrentHashMap.newKeySet();

    private final String refresh;
    private final int minimumCopies;
    private final @Nullable PinnedIndex pinnedIndex;
    private final @Nullable PinRedirects pinRedirects;
    private final @Nullable PinVerifier pinVerifier;
    private final BulkWrite.FailedShards failedShards = new BulkWrite.FailedShards();

    /** For how long the items that were certainly not applied are resent. Zero for a client that resends them itself. */
    private Duration holdTimeout = Duration.ZERO;

    /** Null if the request is not held. */
    private @Nullable ClientType heldClientType;

    private long holdStartNanos;

    /** The part of the reservation that the next bulk replaces with its compressed size. */
    private long estimatedBytes;

    /** The failure of a redirect's request for the metadata, for which later slices must not wait again. */
    private volatile @Nullable StoreException metadataFailure;

    /** Null until an item has a pipeline. */
    private @Nullable PipelineRunner pipelineRunner;

    /** @param refresher makes the acknowledged writes of some shards visible to searches */
    record Services(
            Catalog catalog,
            WriteService writeService,
            GetService getService,
            Function<Collection<ShardId>, CompletableFuture<?>> refresher,
            Executor workers,
            Executor pipelineWorkers,
            GeoIpDatabases geoIpDatabases) {}

    RequestWriter(Services services, RestRequest request, boolean isBulk) {
        this.services = services;
        this.request = request;
        this.isBulk = isBulk;
        sliceTimeout = request.getRemainingTimeout(DEFAULT_TIMEOUT);
        timeout = sliceTimeout;
        resolutionTimeout = computeResolutionTimeout();
        refresh = request.getChoiceParameter("refresh", "false", "true", "wait_for", "");
        minimumCopies = IndexParameters.getMinimumActiveCopies(request);
        pinnedIndex = PinnedIndex.parseParameters(request);
        pinRedirects = pinnedIndex == null ? null : new PinRedirects(pinnedIndex);
        pinVerifier = pinnedIndex == null
                ? null
                : new PinVerifier(pinnedIndex.isResend(), services.getService, request, resolutionTimeout);
        request.getChoiceParameter("_source", "false");
    }

    private @Nullable Duration computeResolutionTimeout() {
        return request.getParameter("timeout") == null
                ? null
                : Duration.ofMillis(Math.max(timeout.toMillis(), WriteService.MIN_TIMEOUT_MILLIS));
    }

    private void setTimeout(Duration value) {
        timeout = value.isNegative() ? Duration.ZERO : value;
        resolutionTimeout = computeResolutionTimeout();
    }

    /** Precedes {@link #writeItems}. A client that pins its index resends by itself, and must learn of a refusal to follow a rollover. */
    void holdRequestFor(ClientType clientType) {
        if (clientType != ClientType.STANDARD && pinnedIndex == null) {
            holdTimeout = clientType.getHoldTimeout(request);
            heldClientType = clientType;
            holdStartNanos = System.nanoTime();
            request.setInterimStatus(clientType.getInterimStatus());
        }
    }

    /** Reserves the memory of the shard requests, which at worst are as large as the body. Throws a 429 if it does not fit. */
    void reserveShardRequests(boolean isSliced) {
        request.getBody().reserveOverhead(request.getBody().getLength());
        estimatedBytes = isSliced ? 0 : request.getBody().getLength();
    }

    /** The result completes on a shard's thread, so its dependents must not block. */
    CompletableFuture<WriteResponse> writeItems(WriteItems items) {
        setTimeout(sliceTimeout);
        if (pipelineRunner != null) {
            pipelineRunner.failAfterRefusal(items);
        }
        return resolveAndWrite(items, services.catalog.getMetadataAccess().getMetadata())
                .thenCompose(results -> redirectRefusedItems(items, results))
                .thenCompose(
                        results -> resendUnappliedItems(items, results, items.getItemCount(), MIN_RESEND_DELAY_MILLIS))
                .thenCompose(results -> pinVerifier == null
                        ? CompletableFuture.completedFuture(results)
                        : pinVerifier.verifyRefusals(items, results))
                .thenApply(results -> {
                    if (pipelineRunner != null) {
                        pipelineRunner.finishSlice(items, results);
                    }
                    deferRedirects(results);
                    return new WriteResponse(
                            items,
                            results,
                            request.getParameter("filter_path", ""),
                            refresh.isEmpty() || refresh.equals("true"),
                            pipelineRunner == null ? null : pipelineRunner.getProcessingDuration());
                });
    }

    private void deferRedirects(BulkResults results) {
        if (pinRedirects == null || !results.hasFailures()) {
            return;
        }
        int[] deferredItems = pinRedirects.selectDeferredItems(
                results.getItemCount(),
                index -> results.getOutcome(index) == WriteOutcome.FAILED ? results.getFailure(index) : null);
        if (deferredItems.length > 0) {
            results.failItems(deferredItems, pinRedirects.createDeferral());
        }
    }

    /** A failure becomes a 503 whatever its cause, because a 4xx would claim that the write was not applied. */
    <T> CompletableFuture<T> refreshShards(Supplier<Set<ShardId>> shardIds, T result) {
        if (refresh.equals("false")) {
            return CompletableFuture.completedFuture(result);
        }
        return services.refresher.apply(shardIds.get()).handle((ignored, failure) -> {
            if (failure != null) {
                throw StoreException.ofUnavailableShard("the write is stored, but its refresh failed: "
                        + StoreException.from(failure).getReason());
            }
            return result;
        });
    }

    /**
     * Writes the items again that a primary refused because an alias had moved, or because of the write block of a backing index, whose
     * data stream may have rolled over. Each round needs another move or another blocked index.
     */
    private CompletableFuture<BulkResults> redirectRefusedItems(WriteItems items, BulkResults results) {
        if (!results.hasFailures()) {
            return CompletableFuture.completedFuture(results);
        }
        int[] blockedItemIndices = results.findBlockRefusals()
                .filter(items::isRepeatable)
                .filter(index -> {
                    WriteTarget target = items.getHeader(index).target();
                    return target.isDataStream()
                            && !blockedIndexIds.contains(target.getIndex().indexId());
                })
                .toArray();
        int[] itemIndices = IntStream.concat(
                        Arrays.stream(results.findAliasRefusals()), Arrays.stream(blockedItemIndices))
                .filter(index -> !items.getHeader(index).target().isFormerIndex())
                .sorted()
                .toArray();
        StoreException earlierFailure = metadataFailure;
        if (itemIndices.length == 0 || earlierFailure != null) {
            if (earlierFailure != null) {
                results.failItems(itemIndices, earlierFailure);
            }
            convertBlockRefusals(items, results);
            return CompletableFuture.completedFuture(results);
        }
        // A hold has its own deadline.
        if (heldClientType == null) {
            setTimeout(Duration.ofNanos(deadlineNanos - System.nanoTime()));
        }
        return rewriteItems(
                items, results, itemIndices, fetchMetadataWithinTimeout().whenComplete((_, failure) -> {
                    metadataFailure = failure == null ? null : StoreException.from(failure);
                    if (failure == null) {
                        for (int index : blockedItemIndices) {
                            blockedIndexIds.add(
                                    items.getHeader(index).target().getIndex().indexId());
                        }
                    }
                }));
    }

    /** The {@link PinVerifier} decides on a resend to another index than the write index. */
    private static void convertBlockRefusals(WriteItems items, BulkResults results) {
        results.findBlockRefusals()
                .filter(items::isRepeatable)
                .filter(index -> items.getHeader(index).target().findRedirect() == null)
                .boxed()
                .collect(Collectors.groupingBy(index -> items.getHeader(index).target()))
                .forEach((target, indices) -> results.failItems(
                        indices.stream().mapToInt(Integer::intValue).toArray(),
                        RejectionPolicy.convertBlockRefusal(results.getFailure(indices.getFirst()), target)));
    }

    /** Each round resolves the targets and selects the shards again. The body stays charged to the request's memory budget. */
    private CompletableFuture<BulkResults> resendUnappliedItems(
            WriteItems items, BulkResults results, int lastItemCount, long delayMillis) {
        if (heldClientType != null) {
            RejectionPolicy.rejectPartialDeferrals(items, results, heldClientType);
            // After a partial write, a refusal makes this client store duplicates. A late answer does so only if it
            // times out.
            if (heldClientType.hasFixedTimeout()
                    && IntStream.range(0, results.getItemCount())
                            .anyMatch(index -> results.getOutcome(index) != WriteOutcome.FAILED)) {
                holdTimeout = ClientType.getFullShortHoldTimeout(request);
            }
        }
        if (holdTimeout.isZero()
                || request.isDisconnected()
                || getRemainingHoldTimeout().toMillis() < delayMillis) {
            return CompletableFuture.completedFuture(results);
        }
        int[] itemIndices = Arrays.stream(results.findUnappliedItems())
                .filter(index -> !results.getFailure(index).getType().equals(WriteItems.OVERTAKEN_TYPE))
                .toArray();
        if (itemIndices.length == 0) {
            return CompletableFuture.completedFuture(results);
        }
        if (pipelineRunner != null) {
            pipelineRunner.releaseFinishedOutputs(items, results, itemIndices);
        }
        boolean lacksOnlyMemory = Arrays.stream(itemIndices)
                .allMatch(index -> results.getFailure(index).getType().equals(PipelineRunner.OVERSIZED_TYPE));
        if (lacksOnlyMemory
                ? itemIndices.length == lastItemCount
                : !request.getBody().tryHoldMemory()) {
            return CompletableFuture.completedFuture(results);
        }
        failedShards.clearUnappliedFailures();
        timeoutFailures.clear();
        metadataFailure = null;
        CompletableFuture<ClusterMetadata> metadata = CompletableFuture.runAsync(
                        request::checkConnected,
                        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, services.workers))
                .thenCompose(_ -> request.renewAuthorization())
                .thenApply(_ -> services.catalog.getMetadataAccess().getMetadata());
        return rewriteItems(items, results, itemIndices, metadata)
                .thenCompose(merged -> resendUnappliedItems(
                        items, merged, itemIndices.length, Math.min(2 * delayMillis, MAX_RESEND_DELAY_MILLIS)));
    }

    /** Writes the items at {@code itemIndices} to the indices that their names have in {@code metadata}, and replaces their results. */
    private CompletableFuture<BulkResults> rewriteItems(
            WriteItems items, BulkResults results, int[] itemIndices, CompletableFuture<ClusterMetadata> metadata) {
        return metadata.thenComposeAsync(
                        current -> resolveAndWrite(items.renewTargets(itemIndices), current), services.workers)
                .handle((repeated, failure) -> {
                    if (failure != null) {
                        results.failItems(itemIndices, StoreException.from(failure));
                    } else {
                        results.replaceResults(itemIndices, repeated);
                    }
                    return results;
                })
                .thenCompose(merged -> redirectRefusedItems(items, merged));
    }

    /** A shard request that may have executed can only be retried under its own id, so it gets the rest of the hold. */
    private Duration getHeldShardTimeout() {
        // Only requests with equal timeouts are merged.
        long remainingSeconds = Math.ceilDiv(getRemainingHoldTimeout().toMillis(), 1000);
        return Duration.ofSeconds(Math.max(remainingSeconds, resolutionTimeout == null ? timeout.toSeconds() : 0));
    }

    /** Each round gets a new timeout, because the earlier waits of a held request can have used up that of the request. */
    private Duration getHeldRoundTimeout() {
        return Duration.ofMillis(Math.clamp(
                getRemainingHoldTimeout().toMillis(), WriteService.MIN_TIMEOUT_MILLIS, DEFAULT_TIMEOUT.toMillis()));
    }

    private Duration getRemainingHoldTimeout() {
        return holdTimeout.minusNanos(System.nanoTime() - holdStartNanos);
    }

    private CompletableFuture<ClusterMetadata> fetchMetadataWithinTimeout() {
        CompletableFuture<ClusterMetadata> metadata =
                services.catalog.getMetadataAccess().fetchConfirmedMetadata();
        if (resolutionTimeout == null) {
            return metadata;
        }
        return metadata.copy()
                .orTimeout(resolutionTimeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException
                                ? WriteTarget.createTimeoutError("a moved alias or a blocked data stream")
                                : failure));
    }

    private CompletableFuture<BulkResults> resolveAndWrite(WriteItems items, ClusterMetadata metadata) {
        return resolveAndWrite(items, items.getTargets(), metadata, System.nanoTime());
    }

    private CompletableFuture<BulkResults> resolveAndWrite(
            WriteItems items, Collection<WriteTarget> unresolvedTargets, ClusterMetadata metadata, long startNanos) {
        List<CompletableFuture<?>> pendingTargets = new ArrayList<>();
        for (WriteTarget target : unresolvedTargets) {
            StoreException timeoutFailure = timeoutFailures.get(target.getName());
            if (timeoutFailure != null) {
                target.markTimedOut(timeoutFailure);
                continue;
            }
            CompletableFuture<?> resolution = target.resolveIndex(
                    services.catalog, metadata, request.getAuthorizer(), pinnedIndex, resolutionTimeout);
            if (minimumCopies > 1) {
                resolution = resolution.thenRunAsync(
                        () -> target.waitForActiveShards(
                                services.catalog, request, minimumCopies, getRemainingTimeout(startNanos)),
                        Thread::startVirtualThread);
            }
            if (!resolution.isDone()) {
                pendingTargets.add(resolution);
            }
        }
        if (pendingTargets.isEmpty()) {
            return processAndWrite(items, timeout, startNanos);
        }
        return CompletableFuture.allOf(pendingTargets.toArray(CompletableFuture[]::new))
                .thenComposeAsync(
                        _ -> {
                            for (WriteTarget target : unresolvedTargets) {
                                StoreException timeoutFailure = target.findTimeoutFailure();
                                if (timeoutFailure != null) {
                                    timeoutFailures.put(target.getName(), timeoutFailure);
                                }
                            }
                            return processAndWrite(items, getRemainingTimeout(startNanos), startNanos);
                        },
                        services.workers);
    }

    /** A target that a pipeline chooses is resolved and authorized like any other. Its final pipeline can choose no third one. */
    private CompletableFuture<BulkResults> processAndWrite(
            WriteItems items, Duration remainingTimeout, long startNanos) {
        if (!items.hasPipeline()) {
            return executeBulk(items, remainingTimeout);
        }
        if (pipelineRunner == null) {
            pipelineRunner = new PipelineRunner(
                    services.catalog.getMetadataAccess(),
                    services.geoIpDatabases,
                    services.pipelineWorkers,
                    request,
                    isBulk,
                    pinnedIndex != null);
        }
        // The shards need the other half. A hold never shortens it, because the processed part is written in any case.
        Duration roundTimeout = heldClientType == null ? Duration.ZERO : getHeldRoundTimeout();
        Duration pipelineTimeout =
                (roundTimeout.compareTo(remainingTimeout) > 0 ? roundTimeout : remainingTimeout).dividedBy(2);
        return pipelineRunner
                .processItems(items, pipelineTimeout, roundTimeout.equals(DEFAULT_TIMEOUT))
                .thenCompose(chosenTargets -> chosenTargets.isEmpty()
                        ? executeBulk(items, getRemainingTimeout(startNanos))
                        : resolveAndWrite(
                                items,
                                chosenTargets,
                                services.catalog.getMetadataAccess().getMetadata(),
                                startNanos));
    }

    private Duration getRemainingTimeout(long resolutionStartNanos) {
        Duration remaining =
                timeout.minusNanos(resolutionTimeout == null ? 0 : System.nanoTime() - resolutionStartNanos);
        return remaining.isNegative() ? Duration.ZERO : remaining;
    }

    private CompletableFuture<BulkResults> executeBulk(WriteItems items, Duration shardTimeout) {
        if (pipelineRunner != null) {
            pipelineRunner.deferLaterWrites(items);
        }
        boolean isHeld = heldClientType != null;
        deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(shardTimeout);
        RequestTrace trace = request.getTrace();
        long startNanos = trace.getElapsedNanos();
        if (trace.getSpanNanos("prepare") == 0) {
            trace.recordSpan("prepare", startNanos - trace.getSpanNanos("receive"));
        }
        BulkWrite bulk = items.toBulkWrite(
                failedShards,
                mayHaveExecuted ->
                        request.isDisconnected() || (isHeld && shouldEndHeldRequest(mayHaveExecuted, startNanos)),
                isBulk);
        SplitSources splitSources = items.takeSplitSources();
        if (FeatureLevels.hasLevel(services.catalog.getMetadataAccess().getMetadata(), Release.FEATURE_LEVEL_0_4_0)) {
            bulk.enableColumns(splitSources);
        }
        CompletableFuture<BulkResults> results =
                services.writeService.executeBulk(bulk, isHeld ? getHeldShardTimeout() : shardTimeout);
        request.getBody().reserveOverhead(Math.min(0, bulk.getShardRequestBytes() - estimatedBytes));
        estimatedBytes = 0;
        return results.thenApply(completed -> {
            recordWrite(items, completed, trace.getElapsedNanos() - startNanos);
            return completed;
        });
    }

    /**
     * A held shard request that is certainly not applied returns early, to be resent. Any other one outlasts the request's timeout only
     * within the memory of held bulks. Earlier waits do not count, or a bulk that had waited would be stalled at once.
     */
    private boolean shouldEndHeldRequest(boolean mayHaveExecuted, long startNanos) {
        Duration elapsed = Duration.ofNanos(request.getTrace().getElapsedNanos() - startNanos);
        boolean isStalled = elapsed.compareTo(DEFAULT_TIMEOUT) >= 0
                || elapsed.compareTo(request.getDurationParameter("timeout", DEFAULT_TIMEOUT)) >= 0;
        return !mayHaveExecuted || (isStalled && !request.getBody().tryHoldMemory());
    }

    private void recordWrite(WriteItems items, BulkResults results, long durationNanos) {
        RequestTrace trace = request.getTrace();
        trace.recordSpan("write", durationNanos);
        results.recordSpans(trace);
        for (WriteTarget target : items.getTargets()) {
            IndexMetadata index = target.findIndex();
            if (index != null) {
                SlowLog.INDEXING.logIfSlow(
                        List.of(index),
                        durationNanos,
                        () -> "items=[" + items.getItemCount() + "] caller=["
                                + request.getAuthorizer().describeCaller() + "] trace=[" + trace.formatSpans() + "]");
            }
        }
    }
}
