package io.seqstore.node.indexing;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.node.fields.FieldCatalogs;
import io.seqstore.node.indexing.IndexingPool.Priority;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.search.index.ExportedSegments;
import io.seqstore.search.index.FieldScanner;
import io.seqstore.search.index.IndexMerger;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.MergedSegment;
import io.seqstore.search.index.RangeRequest;
import io.seqstore.search.index.RemoteBuilder;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.storage.DerivedData;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryLease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the search index of one copy is opened, extended, merged and committed. Operations accumulate until they
 * fill a batch, a caller needs them, or {@code indexing.max_delay} passes. Thread-safe; the monitor is not held during I/O.
 */
final class CopyIndexer implements DerivedData {
    /** Small enough to become one segment. Each idle thread takes one more batch. */
    private static final double MAX_BATCHES_PER_TASK = 1.4;

    /** A replica indexes fewer operations sooner than it can fetch them. */
    private static final int MIN_SHARED_OPERATIONS = 1000;

    private static final Duration SEARCH_OFFER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration FLUSH_OFFER_TIMEOUT = Duration.ofSeconds(4);

    /** A commit that is due waits this long for the merge of its small segments. Replicas wait longer for its offer. */
    private static final Duration TAIL_MERGE_TIMEOUT = Duration.ofSeconds(5);

    /** Where releases 0.1.0 and 0.2.0 kept the index. */
    private final Path legacyDirectory;

    private final IndexLifecycle lifecycle;
    private final FieldScanner scanner;
    private final HistorySource source;
    private final History history;
    private final IndexingSettings settings;
    private final IndexingPool pool;
    private final CopySharing sharing;
    private final BacklogGauge gauge = new BacklogGauge();
    private final IndexWaiters viewWaiters = new IndexWaiters();
    private final IndexWaiters commitWaiters = new IndexWaiters();
    private final IndexWaiters mergeWaiters = new IndexWaiters();
    private final IndexWaiters reindexWaiters = new IndexWaiters();
    private final CopyTasks tasks = new CopyTasks(this::handleFailure, this::scheduleWork);

    private long lastCleanNanos = System.nanoTime();

    /** Completes when the stable operations of an earlier {@link #advanceCatchUp} are searchable. */
    private @Nullable CompletableFuture<?> catchUpRequest;

    /** Whether the latest segments were imported, so that the primary will need the same merges. */
    private volatile boolean followingPrimary;

    CopyIndexer(
            Path directory, HistorySource source, IndexingSettings settings, IndexingPool pool, CopySharing sharing) {
        this.sharing = sharing;
        this.source = source;
        this.settings = settings;
        this.pool = pool;
        legacyDirectory = directory;
        history = source.history();
        scanner = new FieldScanner(source);
        // Each release deletes the sibling of another format and rebuilds the index, so none opens files that it cannot
        // read.
        lifecycle = new IndexLifecycle(
                directory.resolveSibling(directory.getFileName() + "-v" + SegmentData.FORMAT_VERSION), source);
    }

    CompletableFuture<SearchView> acquireView(long minimumSeqNo) {
        gauge.recordSearch();
        requestOffer(minimumSeqNo, MIN_SHARED_OPERATIONS, SEARCH_OFFER_TIMEOUT);
        return waitForVisibility(minimumSeqNo).thenApply(index -> {
            try {
                return index.acquireView();
            } catch (CorruptDataException e) {
                scheduleWork();
                throw createFailureError(e);
            }
        });
    }

    /**
     * Returns the backlog of a copy that has joined its in-sync set, or 0 once a search would hardly wait for it. The operations
     * that it missed keep their low priority. Then the rest is requested, since nothing else indexes less than a batch soon.
     */
    synchronized long advanceCatchUp() {
        long stableSeqNo = history.getStableCheckpoint();
        long backlog = getBacklog();
        OpenIndex current = lifecycle.findOpenIndex();
        if (current == null) {
            return backlog;
        }
        int batchOperationCount = current.index().getBatchOperationCount();
        if (catchUpRequest == null || catchUpRequest.isDone()) {
            boolean wasFulfilled = catchUpRequest != null && !catchUpRequest.isCompletedExceptionally();
            catchUpRequest = null;
            // One batch is being indexed while the next one fills, as on every other copy.
            if (wasFulfilled && backlog <= 2L * batchOperationCount) {
                return 0;
            }
            sharing.updateRole(stableSeqNo);
            if (backlog < batchOperationCount
                    || !sharing.isRecovering(current.index().getIndexedSeqNo())) {
                requestOffer(stableSeqNo, MIN_SHARED_OPERATIONS, SEARCH_OFFER_TIMEOUT);
                catchUpRequest = waitForVisibility(stableSeqNo);
            }
        }
        return Math.max(1, backlog);
    }

    /** Completes once no segment awaits reindexing, or the reindexing waits for a controller quorum. */
    CompletableFuture<?> awaitReindexing(long minimumSeqNo) {
        // A view compares the segments with the latest catalog.
        return acquireView(minimumSeqNo).thenAccept(SearchView::close).thenCompose(_ -> addWaiter(reindexWaiters, -1));
    }

    synchronized CompletableFuture<Void> flushIndex() {
        requestOffer(history.getStableCheckpoint(), 1, FLUSH_OFFER_TIMEOUT);
        OpenIndex current = lifecycle.findOpenIndex();
        boolean clean = getBacklog() == 0
                && tasks.isIdle()
                && (current == null || !current.index().hasUncommittedChanges());
        return clean
                ? CompletableFuture.allOf()
                : addWaiter(commitWaiters, history.getStableCheckpoint()).thenAccept(_ -> {});
    }

    /** Indexes and offers the operations up to {@code seqNo}, for which a replica waits. */
    void offerOperations(long seqNo) {
        waitForVisibility(seqNo).thenRun(() -> {
            OpenIndex current = lifecycle.findOpenIndex();
            if (current != null) {
                sharing.sealRange(current);
            }
        });
    }

    CompletableFuture<Void> forceMergeIndex() {
        return waitForVisibility(history.getStableCheckpoint())
                .thenCompose(index -> addWaiter(mergeWaiters, index.getIndexedSeqNo()))
                .thenCompose(_ -> flushIndex());
    }

    synchronized DerivedIndices.Statistics getStatistics() {
        OpenIndex current = lifecycle.findOpenIndex();
        // A merge that is due counts too, so that zero means idle.
        boolean merging = tasks.isMerging()
                || (current != null && current.index().getMerger().needsMerge());
        return new DerivedIndices.Statistics(
                current == null ? 0 : current.index().getSizeBytes(),
                getBacklog(),
                merging ? 1 : 0,
                tasks.getCompletedWork());
    }

    boolean isSearched() {
        return gauge.isSearched();
    }

    boolean isDegraded() {
        OpenIndex current = lifecycle.findOpenIndex();
        return current != null && sharing.isDegraded(current.index().getIndexedSeqNo());
    }

    boolean isInSync() {
        return sharing.isInSync();
    }

    /** Runs the timed decisions, and returns the nanoseconds that the overdue operations will take. */
    synchronized double handleTick() {
        long stableSeqNo = history.getStableCheckpoint();
        sharing.updateRole(stableSeqNo);
        scheduleWork(stableSeqNo);
        OpenIndex current = lifecycle.findOpenIndex();
        if (current == null) {
            return 0;
        }
        long indexedSeqNo = current.index().getIndexedSeqNo();
        gauge.exemptOperations(stableSeqNo - sharing.getLastRequiredSeqNo(indexedSeqNo, stableSeqNo));
        if (!gauge.isSearched() && !viewWaiters.hasWaiterUpTo(stableSeqNo)) {
            // One batch is being indexed while the next one fills.
            gauge.exemptOperations(2L * current.index().getBatchOperationCount());
        }
        return gauge.estimateOverdueNanos(Math.max(0, stableSeqNo - indexedSeqNo));
    }

    /** Builds segments for the primary, and blocks meanwhile. Throws a status 503 error if this copy lacks the operations. */
    ExportedSegments<IndexedRange> buildRange(long historyId, RangeRequest range) {
        OpenIndex current = lifecycle.findOpenIndex();
        try (HistoryLease _ = history.acquireLease(range.firstSeqNo() - 1)) {
            if (current == null
                    || !sharing.isInSyncWith(historyId)
                    || sharing.isRecovering(current.index().getIndexedSeqNo())
                    || !source.waitForOperations(range)) {
                throw StoreException.ofUnavailableShard(
                        "this copy is recovering or lacks the operations up to seqNo=" + range.lastSeqNo());
            }
            return CompletableFuture.supplyAsync(() -> current.buildRange(range), pool.getExecutor(Priority.REFRESH))
                    .join();
        }
    }

    CopySharing getSharing() {
        return sharing;
    }

    /** Submits the tasks that are due. */
    synchronized void scheduleWork() {
        scheduleWork(history.getStableCheckpoint());
    }

    private void scheduleWork(long stableSeqNo) {
        gauge.recordCheckpoint(stableSeqNo);
        if (!lifecycle.acceptsTasks()) {
            return;
        }
        OpenIndex current = lifecycle.findOpenIndex();
        if (current != null) {
            scheduleTasks(current, stableSeqNo);
            return;
        }
        tasks.cancelReplaceableTask();
        if (tasks.isIdle() && (stableSeqNo >= 0 || viewWaiters.hasWaiterUpTo(-1) || commitWaiters.hasWaiterUpTo(-1))) {
            tasks.submitTask(CopyTasks.Kind.OPEN, pool.getFileExecutor(), this::openIndex);
        }
    }

    /** Returns the proposals of the stable operations that are not indexed, or not under a type. Blocks. */
    List<FieldProposal> scanFields() {
        OpenIndex current = lifecycle.findOpenIndex();
        try (SearchView view = current == null ? null : current.index().acquireView()) {
            return scanner.scanOperations(view, history.getStableCheckpoint());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the fields that release 0.1.0 gave to the operations up to at least {@code seqNo}. Blocks. */
    List<FieldProposal> readRecordedFields(long seqNo) {
        if (history.getStableCheckpoint() < seqNo) {
            throw StoreException.ofUnavailableShard("this copy has no stable operations up to seqNo=" + seqNo);
        }
        return scanner.readRecordedFields(
                legacyDirectory,
                history.getDerivedSummary(),
                history.getCompactedSeqNo(),
                history.getStableCheckpoint());
    }

    @Override
    public void scrubFiles(LongConsumer progressListener) {
        OpenIndex current = lifecycle.findOpenIndex();
        try {
            if (current != null) {
                current.index().scrubFiles(progressListener);
            }
        } catch (IOException | CorruptDataException | InternalError e) {
            if (Objects.equals(current, lifecycle.findOpenIndex())) {
                handleFailure(e);
            }
        }
    }

    void close() {
        synchronized (this) {
            history.setDerivedData(null);
            lifecycle.stop();
        }
        closeIndex(IndexLifecycle.createClosedError());
    }

    private void requestOffer(long seqNo, int minOperationCount, Duration timeout) {
        OpenIndex current = lifecycle.findOpenIndex();
        if (current != null && seqNo - current.index().getIndexedSeqNo() >= minOperationCount) {
            sharing.updateRole(history.getStableCheckpoint());
            sharing.requestOffer(current.index().getIndexedSeqNo(), seqNo, timeout);
        }
    }

    private synchronized CompletableFuture<ShardIndex> waitForVisibility(long seqNo) {
        OpenIndex current = lifecycle.findOpenIndex();
        return current != null
                        && current.index().getIndexedSeqNo() >= seqNo
                        && current.isVisible(history.getStableCheckpoint())
                ? CompletableFuture.completedFuture(current.index())
                : addWaiter(viewWaiters, seqNo);
    }

    private synchronized CompletableFuture<ShardIndex> addWaiter(IndexWaiters waiters, long seqNo) {
        CompletableFuture<ShardIndex> future = lifecycle.isStopped()
                ? CompletableFuture.failedFuture(IndexLifecycle.createClosedError())
                : waiters.addWaiter(seqNo);
        scheduleWork();
        return future;
    }

    private long getBacklog() {
        OpenIndex current = lifecycle.findOpenIndex();
        return Math.max(
                0,
                history.getStableCheckpoint()
                        - (current == null ? -1 : current.index().getIndexedSeqNo()));
    }

    private void scheduleTasks(OpenIndex current, long stableSeqNo) {
        ShardIndex index = current.index();
        long indexedSeqNo = index.getIndexedSeqNo();
        long backlog = stableSeqNo - indexedSeqNo;
        if (backlog <= 0 && !index.hasUncommittedChanges()) {
            lastCleanNanos = System.nanoTime();
        }
        long overdueNanos =
                System.nanoTime() - lastCleanNanos - settings.maxDelay().toNanos();
        scheduleIndexing(current, stableSeqNo, overdueNanos > 0);
        scheduleMerge(current, indexedSeqNo);
        scheduleCommit(current, indexedSeqNo, overdueNanos);
    }

    private void scheduleCommit(OpenIndex current, long indexedSeqNo, long overdueNanos) {
        ShardIndex index = current.index();
        boolean urgent = commitWaiters.hasWaiterUpTo(indexedSeqNo)
                || indexedSeqNo - index.getCommittedSeqNo() >= index.getBatchOperationCount();
        if (!urgent && (overdueNanos <= 0 || !index.hasUncommittedChanges())) {
            return;
        }
        if (urgent
                || followingPrimary
                || overdueNanos > TAIL_MERGE_TIMEOUT.toNanos()
                || !index.getMerger().hasSmallTail()) {
            submitCommit(current);
        } else {
            tasks.submitTask(CopyTasks.Kind.MERGE, pool.getExecutor(Priority.MERGE), () -> {
                index.getMerger().mergeSmallTail();
                submitCommit(current);
            });
        }
    }

    private void submitCommit(OpenIndex current) {
        tasks.submitTask(CopyTasks.Kind.COMMIT, pool.getFileExecutor(), () -> commitIndex(current));
    }

    private void scheduleIndexing(OpenIndex current, long stableSeqNo, boolean late) {
        ShardIndex index = current.index();
        long indexedSeqNo = index.getIndexedSeqNo();
        long backlog = stableSeqNo - indexedSeqNo;
        boolean due = backlog >= index.getBatchOperationCount() || (late && indexedSeqNo == index.getCommittedSeqNo());
        if (!due) {
            sharing.ranges.restartTimeout();
        }
        sharing.ranges.removeOffers(offer -> offer.description().lastSeqNo() <= indexedSeqNo);
        SegmentOffer<IndexedRange> offer = sharing.ranges.peekOffer();
        long limitSeqNo = offer == null ? Long.MAX_VALUE : sharing.findResumeSeqNo(current, offer.description());
        boolean gapBeforeOffer = offer != null && limitSeqNo > indexedSeqNo;
        limitSeqNo = gapBeforeOffer ? limitSeqNo : Long.MAX_VALUE;
        boolean offerExpected = sharing.isWaitingForRequestedOffer(indexedSeqNo) && !gapBeforeOffer;
        boolean flushing = commitWaiters.hasWaiterUpTo(stableSeqNo)
                && !commitWaiters.hasWaiterUpTo(indexedSeqNo)
                && !offerExpected;
        if (offer != null && !gapBeforeOffer && offer.description().lastSeqNo() <= stableSeqNo) {
            submitIndexing(current, pool.getTransferExecutor(), () -> importRange(index, offer));
        } else if (index.getCorruption() != null
                || (backlog >= 0 && !offerExpected && viewWaiters.hasWaiterUpTo(stableSeqNo))) {
            submitBacklog(
                    current,
                    sharing.isRecovering(indexedSeqNo) ? Priority.REQUESTED_RECOVERY : Priority.REFRESH,
                    limitSeqNo);
        } else if (backlog > 0 && (gapBeforeOffer || flushing || (due && !sharing.isWaitingForRange(indexedSeqNo)))) {
            submitBacklog(
                    current,
                    sharing.isRecovering(indexedSeqNo) && !flushing ? Priority.RECOVERY : Priority.BACKGROUND,
                    limitSeqNo);
        }
    }

    private void scheduleMerge(OpenIndex current, long indexedSeqNo) {
        IndexMerger merger = current.index().getMerger();
        boolean due = merger.needsMerge();
        if (!due) {
            sharing.merges.restartTimeout();
        }
        SegmentOffer<MergedSegment> offer = sharing.merges.peekOffer();
        if (merger.needsReindexing()) {
            tasks.submitTask(CopyTasks.Kind.MERGE, pool.getExecutor(Priority.MERGE), merger::reindexSegment);
            return;
        }
        if (reindexWaiters.hasWaiterUpTo(-1)) {
            CompletableFuture<ShardIndex> reindexed = reindexWaiters.detachUpTo(-1);
            // The waiters must not run under this monitor.
            Thread.startVirtualThread(() -> reindexed.complete(current.index()));
        }
        if (offer != null
                && indexedSeqNo >= Math.max(offer.description().minimumSeqNo(), current.minimumVisibleSeqNo())) {
            tasks.submitTask(
                    CopyTasks.Kind.MERGE,
                    pool.getTransferExecutor(),
                    () -> sharing.merges.importOffer(offer, files -> merger.importMerge(offer.description(), files)));
        } else if (mergeWaiters.hasWaiterUpTo(indexedSeqNo)
                || (due && !(followingPrimary && sharing.isWaitingForMerge()))) {
            tasks.submitTask(CopyTasks.Kind.MERGE, pool.getExecutor(Priority.MERGE), () -> mergeSegments(current));
        }
    }

    private void submitIndexing(OpenIndex current, Executor executor, IORunnable extension) {
        tasks.submitTask(CopyTasks.Kind.INDEX, executor, () -> extendIndex(current, extension));
    }

    private void openIndex() throws IOException {
        OpenIndex loaded = lifecycle.loadIndex(pool, settings.bufferBytes());
        synchronized (this) {
            lifecycle.installIndex(loaded);
            gauge.exemptOperations(getBacklog());
            lastCleanNanos = System.nanoTime();
        }
    }

    private void importRange(ShardIndex index, SegmentOffer<IndexedRange> offer) throws IOException {
        followingPrimary = true;
        sharing.ranges.importOffer(offer, files -> index.importRange(offer.description(), files));
    }

    private void submitBacklog(OpenIndex current, Priority priority, long limitSeqNo) {
        IORunnable extension = () -> indexBacklog(current, priority, limitSeqNo);
        if (priority == Priority.RECOVERY) {
            tasks.submitReplaceableTask(pool.getExecutor(priority), () -> extendIndex(current, extension));
        } else {
            submitIndexing(current, pool.getExecutor(priority), extension);
        }
    }

    private void indexBacklog(OpenIndex current, Priority priority, long limitSeqNo) throws IOException {
        ShardIndex index = current.index();
        sharing.updateRole(history.getStableCheckpoint());
        List<RemoteBuilder> remotes = sharing.getRemoteBuilders(current);
        // A primary also replicates and merges, so it leaves most of the building to idle replicas.
        int threadCount = priority == Priority.RECOVERY || priority == Priority.REQUESTED_RECOVERY || !remotes.isEmpty()
                ? 1
                : 1 + pool.getIdleThreadCount();
        double maxBatchCount = MAX_BATCHES_PER_TASK + threadCount + remotes.size() - 1;
        long maxSeqNo = index.getIndexedSeqNo() + (long) (maxBatchCount * index.getBatchOperationCount());
        long toSeqNo = Math.min(history.getStableCheckpoint(), Math.min(limitSeqNo, maxSeqNo));
        followingPrimary = false;
        boolean urgent = priority == Priority.REFRESH || gauge.isSearched();
        boolean backlogged = toSeqNo - index.getIndexedSeqNo() > MAX_BATCHES_PER_TASK * index.getBatchOperationCount();
        index.indexOperations(toSeqNo, urgent ? threadCount : 1, urgent || backlogged ? remotes : List.of());
    }

    private void extendIndex(OpenIndex current, IORunnable extension) throws IOException {
        ShardIndex index = current.index();
        CorruptDataException corruption = index.getCorruption();
        if (corruption != null) {
            throw corruption;
        }
        FaultPoints.hit("index.before_extension");
        long startNanos = System.nanoTime();
        long startSeqNo = index.getIndexedSeqNo();
        extension.run();
        gauge.recordTask(index.getIndexedSeqNo() - startSeqNo, System.nanoTime() - startNanos);
        if (index.getUnsealedOperationCount() >= index.getBatchOperationCount()) {
            sharing.sealRange(current);
        }
        if (current.isVisible(history.getStableCheckpoint())) {
            viewWaiters.completeUpTo(index.getIndexedSeqNo(), index);
        }
    }

    private void mergeSegments(OpenIndex current) throws IOException {
        ShardIndex index = current.index();
        long indexedSeqNo = index.getIndexedSeqNo();
        if (mergeWaiters.hasWaiterUpTo(indexedSeqNo)) {
            index.getMerger().forceMerge();
            mergeWaiters.completeUpTo(indexedSeqNo, index);
        } else {
            sharing.mergeSegments(current);
        }
    }

    private void commitIndex(OpenIndex current) throws IOException {
        ShardIndex index = current.index();
        sharing.sealRange(current);
        // A caller that arrives during the commit may wait for a merge that the commit lacks.
        CompletableFuture<ShardIndex> committed = commitWaiters.detachUpTo(index.getIndexedSeqNo());
        try {
            index.commit();
            synchronized (this) {
                lastCleanNanos = System.nanoTime();
                lifecycle.recordCommit(index);
            }
            committed.complete(index);
        } catch (IOException | RuntimeException e) {
            committed.completeExceptionally(createFailureError(e));
            throw e;
        }
    }

    private void handleFailure(Throwable failure) {
        if (lifecycle.recordFailure(failure)) {
            closeIndex(createFailureError(failure));
        } else if (failure instanceof StoreException error
                && error.getType().equals(FieldCatalogs.LOST_MAPPING_ERROR_TYPE)) {
            viewWaiters.failAll(error);
        }
    }

    private void closeIndex(StoreException error) {
        lifecycle.closeIndex();
        viewWaiters.failAll(error);
        commitWaiters.failAll(error);
        mergeWaiters.failAll(error);
        reindexWaiters.failAll(error);
    }

    private static StoreException createFailureError(Throwable failure) {
        return StoreException.ofUnavailableShard("search index is unavailable: " + failure);
    }
}
