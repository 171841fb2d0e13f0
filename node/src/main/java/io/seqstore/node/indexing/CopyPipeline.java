package io.seqstore.node.indexing;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.FatalErrors;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.MappingBudget;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.indexing.SegmentExchange.Peer;
import io.seqstore.node.indexing.plan.BacklogGauge;
import io.seqstore.node.indexing.plan.IndexingPlan;
import io.seqstore.node.indexing.plan.IndexingPlanner;
import io.seqstore.node.indexing.plan.ListingRequest;
import io.seqstore.node.indexing.plan.Observation;
import io.seqstore.node.indexing.plan.Observation.Demand;
import io.seqstore.node.indexing.plan.Observation.FieldTypes;
import io.seqstore.node.indexing.plan.Observation.Role;
import io.seqstore.node.indexing.plan.Priority;
import io.seqstore.node.indexing.plan.Task;
import io.seqstore.node.indexing.plan.VoidRange;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.search.index.ImportPlan;
import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.SegmentListing;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.storage.DerivedData;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects the planner of one copy to its index, its callers and its peers. The methods that are not private may be
 * called on any thread, and do not block. They pass an event to the pipeline's thread, which owns all other state.
 */
final class CopyPipeline implements DerivedData {
    private static final long SEARCH_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** No event reports that disk space has returned. */
    private static final long DEFERRED_MERGE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The result of the latest plan, for other threads. */
    record Status(Role role, boolean searchReady, boolean merging, VoidRange voids) {}

    private record Listing(Peer peer, SegmentListing segments) {}

    private final ShardId shardId;
    private final IndexLocation location;
    private final HistorySource source;
    private final IndexingPipeline pipeline;
    private final IndexLifecycle lifecycle;
    private final AnalysisIsolation isolation;
    private final CopyWorker worker;
    private final TaskCounters counters = new TaskCounters();
    private final AtomicBoolean planRequested = new AtomicBoolean();
    private volatile long wakeSeqNo = Long.MAX_VALUE;
    private volatile long lastSearchNanos = System.nanoTime() - SEARCH_IDLE_NANOS;
    private volatile Status status = new Status(Role.OUT_OF_SYNC, false, false, VoidRange.NONE);

    private final IndexingPlanner planner;
    private final BacklogGauge gauge = new BacklogGauge();
    private final IndexWaiters viewWaiters = new IndexWaiters();
    private final IndexWaiters commitWaiters = new IndexWaiters();
    private final IndexWaiters mergeWaiters = new IndexWaiters();
    private final IndexWaiters reindexWaiters = new IndexWaiters();
    private final PendingListings pendingListings = new PendingListings();
    private CopyRole copyRole = CopyRole.OUT_OF_SYNC;
    private @Nullable Listing listing;
    private @Nullable Future<?> timer;
    private long timerNanos;

    CopyPipeline(ShardId shardId, IndexLocation location, HistorySource source, IndexingPipeline pipeline) {
        this.shardId = shardId;
        this.source = source;
        this.pipeline = pipeline;
        this.location = location;
        lifecycle = new IndexLifecycle(location.getDirectory(), source, pipeline.pool.getUnmapExecutor());
        isolation = new AnalysisIsolation(
                () -> lifecycle.findOpenIndex() == null,
                pipeline.pool.getIsolatedThreads()::yieldProcessor,
                System::nanoTime);
        worker = new CopyWorker(
                location.getLegacyDirectory(), source, lifecycle, pipeline.pool, pipeline.exchange, isolation);
        long maxDelayNanos = pipeline.settings.maxDelay().toNanos();
        long firstDelayNanos = (long) (ThreadLocalRandom.current().nextDouble(0.5, 1) * (double) maxDelayNanos);
        planner = new IndexingPlanner(maxDelayNanos, firstDelayNanos);
    }

    ShardId getShardId() {
        return shardId;
    }

    CopyWorker getWorker() {
        return worker;
    }

    Status getStatus() {
        return status;
    }

    DerivedIndices.Statistics getStatistics() {
        OpenIndex opened = lifecycle.findOpenIndex();
        return new DerivedIndices.Statistics(
                opened == null ? 0 : opened.index().getSizeBytes(),
                getBacklog(),
                status.merging ? 1 : 0,
                counters.getCompletedWork());
    }

    /** Returns the number of stable operations that are not indexed. */
    long getBacklog() {
        OpenIndex opened = lifecycle.findOpenIndex();
        long indexedSeqNo = opened == null ? -1 : opened.index().getIndexedSeqNo();
        return status.voids.countOperations(indexedSeqNo, source.history().getStableCheckpoint());
    }

    /** Returns whether the copy has been searched recently, and a successor would have many operations to index. */
    boolean hasSearchedTail() {
        OpenIndex opened = lifecycle.findOpenIndex();
        return opened != null
                && System.nanoTime() - lastSearchNanos < SEARCH_IDLE_NANOS
                && opened.index().getIndexedSeqNo() - opened.index().getSealedSeqNo()
                        > IndexingPlanner.MIN_PULLED_OPERATIONS;
    }

    void recordSearch() {
        lastSearchNanos = System.nanoTime();
    }

    /** Acquires the view on the calling thread if one covers {@code seqNo} now. That may read from the disk. */
    CompletableFuture<SearchView> acquireView(long seqNo) {
        OpenIndex opened = lifecycle.findOpenIndex();
        if (opened == null || opened.getVisibleSeqNo(source) < seqNo) {
            return addWaiter(viewWaiters, seqNo)
                    .thenComposeAsync(_ -> acquireView(seqNo), pipeline.pool.getViewExecutor());
        }
        try {
            SearchView view = opened.index().acquireView();
            if (opened.index().hasUnsettledDocuments()) {
                requestPlan();
            }
            return CompletableFuture.completedFuture(view);
        } catch (CorruptDataException e) {
            postEvent(() -> closeFailedIndex(opened, e));
            return CompletableFuture.failedFuture(createFailureError(e));
        }
    }

    /** Completes once no document awaits reindexing, or the reindexing waits for a controller quorum. */
    CompletableFuture<Void> awaitReindexing() {
        return addWaiter(reindexWaiters, -1);
    }

    /** Completes once the stable operations, and every finished merge, are committed. */
    CompletableFuture<Void> flushIndex() {
        long stableSeqNo = source.history().getStableCheckpoint();
        return stableSeqNo < 0 ? CompletableFuture.completedFuture(null) : addWaiter(commitWaiters, stableSeqNo);
    }

    CompletableFuture<Void> forceMergeIndex() {
        CompletableFuture<Void> flushed = flushIndex();
        pipeline.diskBudget.beginTemporaryFiles();
        // The second commit deletes the inputs.
        CompletableFuture<Void> merged =
                flushed.thenCompose(_ -> addWaiter(mergeWaiters, -1)).thenCompose(_ -> flushIndex());
        var _ = merged.whenComplete((_, _) -> pipeline.diskBudget.endTemporaryFiles());
        return merged;
    }

    CompletableFuture<WireWriter> listSegments(
            String nodeName, long historyId, ListingRequest request, Set<String> knownFileNames) {
        CompletableFuture<WireWriter> response = new CompletableFuture<>();
        postEvent(() -> pendingListings.addRequest(
                nodeName, new PendingListings.Entry(historyId, request, knownFileNames, response)));
        return response;
    }

    /** Costs one comparison unless the checkpoint has reached a number that the plan depends on. */
    void observeCheckpoint(long stableSeqNo) {
        if (stableSeqNo >= wakeSeqNo) {
            requestPlan();
        }
    }

    void observeMetadata() {
        postEvent(() -> copyRole = pipeline.findRole(shardId));
    }

    void requestPlan() {
        if (planRequested.compareAndSet(false, true)) {
            postEvent(() -> planRequested.set(false));
        }
    }

    @Override
    public void scrubFiles(LongConsumer progressListener) {
        OpenIndex opened = lifecycle.findOpenIndex();
        try {
            if (opened != null) {
                opened.index().scrubFiles(progressListener);
            }
        } catch (IOException | CorruptDataException | InternalError e) {
            postEvent(() -> closeFailedIndex(opened, e));
        }
    }

    /** Once it returns, no task changes a file. */
    void close() {
        source.history().setDerivedData(null);
        lifecycle.stop();
        postEvent(() -> {});
    }

    /** Only the pipeline's thread calls this. */
    void runPlan() {
        if (lifecycle.isStopped()) {
            failCallers(IndexLifecycle.createClosedError());
            pipeline.removeCopy(this);
            return;
        }
        OpenIndex opened = lifecycle.findOpenIndex();
        CorruptDataException corruption = opened == null ? null : opened.index().getCorruption();
        if (corruption != null) {
            closeFailedIndex(opened, corruption);
            opened = null;
        }
        answerCallers(opened);
        Observation observed = observeState(opened);
        IndexingPlan plan = planner.createPlan(observed);
        for (Task task : plan.getTasks()) {
            startTask(task, opened);
        }
        IndexingPlan.Pull pull = plan.getPull();
        if (pull != null) {
            startPull(pull, Objects.requireNonNull(opened).index());
        }
        if (plan.getRefusedNode() != null) {
            pendingListings.refuseRequest(plan.getRefusedNode());
        }
        pipeline.slots.setBlockedPriorities(this, plan.getBlockedPriorities());
        plan.getWakeNanos().ifPresent(this::scheduleTimer);
        publishStatus(observed);
        if (opened != null && opened.index().getMerger().pollMergeDeferral()) {
            scheduleTimer(observed.nowNanos() + DEFERRED_MERGE_RETRY_NANOS);
        }
        wakeSeqNo = plan.getWakeSeqNo();
        // The checkpoint may have advanced before the shard's thread could see the new number.
        observeCheckpoint(source.history().getStableCheckpoint());
    }

    private CompletableFuture<Void> addWaiter(IndexWaiters waiters, long seqNo) {
        CompletableFuture<Void> future = new CompletableFuture<>();
        postEvent(() -> waiters.addWaiter(seqNo, future));
        if (lifecycle.isStopped()) {
            // The pipeline's thread may have ended.
            future.completeExceptionally(IndexLifecycle.createClosedError());
        }
        return future;
    }

    private void postEvent(Runnable event) {
        pipeline.postEvent(this, event);
    }

    private void answerCallers(@Nullable OpenIndex opened) {
        pendingListings.answerRequests(copyRole.role(), opened);
        if (opened != null) {
            viewWaiters.completeUpTo(opened.getVisibleSeqNo(source));
            if (!opened.index().hasUnsettledDocuments() || !source.canDecideFields()) {
                reindexWaiters.completeUpTo(-1);
            }
            if (!opened.index().hasUncommittedChanges()) {
                lifecycle.releaseHistory(opened.index());
                commitWaiters.completeUpTo(opened.index().getCommittedSeqNo());
            }
        }
    }

    private void failCallers(StoreException error) {
        List.of(viewWaiters, commitWaiters, mergeWaiters, reindexWaiters).forEach(waiters -> waiters.failAll(error));
        pendingListings.failAll(error);
    }

    private Observation observeState(@Nullable OpenIndex opened) {
        Observation.Index index = opened == null ? null : observeIndex(opened);
        long sealedSeqNo = index == null ? -1 : index.sealedSeqNo();
        long nowNanos = System.nanoTime();
        Demand demand = new Demand(
                viewWaiters.getFirstSeqNo(),
                Math.min(commitWaiters.getFirstSeqNoAbove(sealedSeqNo), pendingListings.getRequiredSeqNo(sealedSeqNo)),
                mergeWaiters.getFirstSeqNo() != Demand.NONE,
                nowNanos - lastSearchNanos < SEARCH_IDLE_NANOS);
        return new Observation(
                nowNanos,
                source.history().getStableCheckpoint(),
                copyRole.role(),
                index,
                demand,
                pipeline.slots::hasThread);
    }

    private Observation.Index observeIndex(OpenIndex opened) {
        ShardIndex index = opened.index();
        FieldTypes unsettledTypes = source.canDecideFields() ? FieldTypes.DECIDABLE : FieldTypes.UNDECIDED;
        return new Observation.Index(
                index.getSealedSeqNo(),
                index.getIndexedSeqNo(),
                opened.minimumVisibleSeqNo(),
                index.getBatchOperationCount(),
                index.hasUncommittedChanges(),
                index.getMerger()::needsMerge,
                index.hasUnsettledDocuments() ? unsettledTypes : FieldTypes.SETTLED,
                !pipeline.tails.recordTail(this, index.getTailBytes()));
    }

    private void publishStatus(Observation observed) {
        Observation.Index index = observed.index();
        status = new Status(
                copyRole.role(),
                planner.isSearchReady(observed),
                index != null && planner.isMerging(index),
                planner.getVoids());
        long overdueNanos = gauge.estimateOverdueNanos(observed, planner);
        if (overdueNanos > 0 && observed.demand().searched()) {
            scheduleTimer(lastSearchNanos + SEARCH_IDLE_NANOS);
        }
        pipeline.recordLoad(
                this,
                new IndexingPipeline.CopyLoad(
                        overdueNanos,
                        observed.demand().searched(),
                        copyRole.role().inSync(),
                        !copyRole.fullyReplicated() || !status.searchReady));
    }

    /** An earlier timer is kept. It causes at most one needless plan. */
    private void scheduleTimer(long nanos) {
        if (timer == null || nanos - timerNanos < 0) {
            if (timer != null) {
                timer.cancel(false);
            }
            timerNanos = nanos;
            timer = pipeline.scheduleEvent(this, () -> timer = null, nanos);
        }
    }

    private void startPull(IndexingPlan.Pull pull, ShardIndex index) {
        Peer peer = new Peer(pull.nodeName(), shardId, copyRole.role().historyId());
        pipeline.exchange
                .requestListing(
                        peer, pull.request(), index.getSharing().getFileNames(), Duration.ofNanos(pull.timeoutNanos()))
                .whenComplete((segments, failure) -> postEvent(() -> {
                    if (failure != null) {
                        planner.recordListingFailure(pull.id(), System.nanoTime());
                    } else if (planner.recordListing(
                            pull.id(), segments.maxSeqNo(), segments.version(), segments.mergePending())) {
                        listing = new Listing(peer, segments);
                    }
                }));
    }

    private void startTask(Task task, @Nullable OpenIndex opened) {
        IOSupplier<Runnable> work = opened == null ? this::loadIndex : prepareWork(task, opened.index());
        if (!task.analyzesDocuments()) {
            submitTask(task, opened, work, pipeline.pool.getExecutor(task), task.getPriority());
        } else if (isolation.isActive()) {
            // It takes none of the slots of merges and recoveries.
            submitTask(
                    task,
                    opened,
                    isolation.prepareIsolatedWork(work),
                    pipeline.pool.getIsolatedThreads().getExecutor(shardId.indexId()),
                    Priority.BACKGROUND);
        } else {
            submitTask(
                    task,
                    opened,
                    () -> isolation.callOnSharedThread(work),
                    pipeline.pool.getExecutor(task),
                    task.getPriority());
        }
    }

    private void submitTask(
            Task task, @Nullable OpenIndex opened, IOSupplier<Runnable> work, Executor executor, Priority priority) {
        pipeline.slots.acquireThread(priority);
        executor.execute(() -> {
            Runnable event = runWork(task, opened, work);
            postEvent(() -> {
                pipeline.slots.releaseThread(priority);
                if (opened != null) {
                    pipeline.metrics.recordWork(
                            opened.index().pollWork(), copyRole.role().sourceNode() != null);
                }
                event.run();
            });
        });
    }

    /** Returns the blocking part of a task, which returns the event that reports its result. */
    private IOSupplier<Runnable> prepareWork(Task task, ShardIndex index) {
        List<Peer> replicas = status.searchReady && !isolation.isActive() ? copyRole.replicas() : List.of();
        return switch (task) {
            case Task.Open _ -> throw new IllegalStateException("the index of shard " + shardId + " is open");
            case Task.Append append ->
                withEvent(
                        () -> index.appendOperations(
                                append.selectLastSeqNo(source.history().getStableCheckpoint()),
                                bytes -> pipeline.tails.mayPublishTail(this, bytes)),
                        () -> {});
            case Task.Seal seal -> withEvent(() -> worker.sealOperations(index, seal, replicas), () -> {});
            case Task.SealTail _ ->
                withEvent(() -> index.sealTail(source.history().getStableCheckpoint()), () -> {});
            case Task.Merge merge -> withEvent(() -> index.getMerger().mergeSegments(merge.limitSeqNo()), () -> {});
            case Task.Reindex _ -> withEvent(index::reindexDocuments, () -> {});
            case Task.ForceMerge _ -> withWaiters(index.getMerger()::forceMerge, mergeWaiters.removeUpTo(-1));
            // A caller that arrives during the commit may wait for a merge that the commit lacks.
            case Task.Commit _ ->
                withWaiters(
                        () -> {
                            location.markDirectory(index, status.role);
                            index.commit();
                            lifecycle.releaseHistory(index);
                        },
                        commitWaiters.removeUpTo(index.getSealedSeqNo()));
            case Task.Import _ -> {
                Listing imported = Objects.requireNonNull(listing);
                listing = null;
                yield () -> importSegments(index, imported);
            }
        };
    }

    private static IOSupplier<Runnable> withEvent(IORunnable work, Runnable event) {
        return () -> {
            work.run();
            return event;
        };
    }

    private static IOSupplier<Runnable> withWaiters(IORunnable work, List<CompletableFuture<Void>> waiters) {
        return () -> {
            try {
                work.run();
                return () -> waiters.forEach(waiter -> waiter.complete(null));
            } catch (IOException | RuntimeException | Error e) {
                waiters.forEach(waiter -> waiter.completeExceptionally(createFailureError(e)));
                throw e;
            }
        };
    }

    private Runnable loadIndex() throws IOException {
        OpenIndex loaded = lifecycle.loadIndex(
                pipeline.pool,
                new IndexResources(
                        pipeline.settings.bufferBytes(),
                        isolation.createHelperExecutor(pipeline.pool.getExecutor(Priority.REQUESTED)),
                        pipeline.tails::addRetainedBytes,
                        pipeline.buildMemory,
                        pipeline.diskBudget,
                        MappingBudget.PROCESS,
                        pipeline.settings.dataDirectory()));
        return () -> {
            lifecycle.installIndex(loaded);
            long stableSeqNo = source.history().getStableCheckpoint();
            gauge.exemptOperations(stableSeqNo - loaded.index().getIndexedSeqNo());
            if (loaded.lost()) {
                planner.recordLostIndex(stableSeqNo);
            }
        };
    }

    private Runnable importSegments(ShardIndex index, Listing imported) throws IOException {
        try {
            ImportPlan result = worker.importSegments(index, imported.peer, imported.segments);
            return () -> planner.recordImport(result.resumeSeqNo(), result.privateSeqNo());
        } catch (StoreException e) {
            if (!isUnavailability(e) || e.getType().equals(MappedFieldsReader.LOST_MAPPING_ERROR_TYPE)) {
                throw e;
            }
            boolean sourceFailed = !e.getType().equals(SegmentExchange.REPLACED_ERROR_TYPE);
            return () -> planner.recordImportFailure(sourceFailed, System.nanoTime());
        }
    }

    /** Runs on a thread of the pool, and returns the event that reports the outcome. */
    private Runnable runWork(Task task, @Nullable OpenIndex opened, IOSupplier<Runnable> work) {
        long startNanos = System.nanoTime();
        long startSeqNo = opened == null ? 0 : opened.index().getIndexedSeqNo();
        try {
            boolean extending = task.getSlot() == Task.Slot.EXTEND || task instanceof Task.Import;
            if (extending || task instanceof Task.SealTail) {
                FaultPoints.hit("index.before_extension");
            }
            Runnable event = work.get();
            long durationNanos = System.nanoTime() - startNanos;
            counters.recordTask(task, durationNanos);
            long operationCount = opened == null ? 0 : opened.index().getIndexedSeqNo() - startSeqNo;
            return () -> {
                event.run();
                planner.recordCompletion(task);
                if (extending) {
                    gauge.recordTask(operationCount, durationNanos);
                }
                if (extending && operationCount > 0) {
                    pipeline.lastExtensionNanos = startNanos + durationNanos;
                }
            };
        } catch (IOException | RuntimeException | Error e) { // A mapped read fails with InternalError.
            FatalErrors.reportIfFatal(e);
            return () -> {
                planner.recordFailure(task, System.nanoTime());
                if (!isUnavailability(e)) {
                    closeFailedIndex(opened, e);
                } else if (e instanceof StoreException error
                        && error.getType().equals(MappedFieldsReader.LOST_MAPPING_ERROR_TYPE)) {
                    viewWaiters.failAll(error);
                }
            };
        }
    }

    /** Does nothing if {@code failed} has been closed since. */
    private void closeFailedIndex(@Nullable OpenIndex failed, Throwable failure) {
        if (!lifecycle.isStopped() && Objects.equals(failed, lifecycle.findOpenIndex())) {
            lifecycle.closeFailedIndex(failure);
            var _ = pipeline.tails.recordTail(this, 0);
            planner.recordIndexFailure(System.nanoTime());
            failCallers(createFailureError(failure));
        }
    }

    /** Metadata that has not arrived, a peer that does not answer and a history that is closing leave the index intact. */
    private static boolean isUnavailability(Throwable failure) {
        return failure instanceof StoreException error && error.getStatus() != 500;
    }

    private static StoreException createFailureError(Throwable failure) {
        return StoreException.ofUnavailableShard("search index is unavailable: " + failure);
    }
}
