package io.seqstore.node.indexing;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.indexing.IndexingPool.Priority;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.search.index.ExportedSegments;
import io.seqstore.search.index.IndexMerger;
import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.MergedSegment;
import io.seqstore.search.index.RangeRequest;
import io.seqstore.search.index.RemoteBuilder;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.storage.DerivedData;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryLease;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the search index of one copy is opened, extended, merged and committed. Operations accumulate until they
 * fill a batch, a caller needs them, or {@code indexing.max_delay} passes. Thread-safe; the monitor is not held during I/O.
 */
final class CopyIndexer implements DerivedData {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyIndexer.class);
    private static final long METADATA_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long FAILURE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_BACKOFF_EXPONENT = 7;

    /** Small enough to become one segment. Each idle thread takes one more batch. */
    private static final double MAX_BATCHES_PER_TASK = 1.4;

    /** A replica indexes fewer operations sooner than it can fetch them. */
    private static final int MIN_SHARED_OPERATIONS = 1000;

    private static final Duration SEARCH_OFFER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration FLUSH_OFFER_TIMEOUT = Duration.ofSeconds(4);

    /** One task of each kind runs at a time. */
    private enum TaskKind {
        OPEN,
        INDEX,
        MERGE,
        COMMIT
    }

    private final Path directory;
    private final HistorySource source;
    private final History history;
    private final IndexingSettings settings;
    private final IndexingPool pool;
    private final CopySharing sharing;
    private final BacklogGauge gauge = new BacklogGauge();
    private final IndexWaiters viewWaiters = new IndexWaiters();
    private final IndexWaiters commitWaiters = new IndexWaiters();
    private final IndexWaiters mergeWaiters = new IndexWaiters();
    private final Set<TaskKind> runningTasks = EnumSet.noneOf(TaskKind.class);

    /** Keeps every operation above the last commit, so that a restart finds the deletions that it must repeat. */
    private HistoryLease lease;

    /** Includes the dynamic fields of all operations up to the lease. */
    private volatile List<DynamicField> releasedFields = List.of();

    private volatile @Nullable OpenIndex opened;

    private long lastCleanNanos = System.nanoTime();
    private long retryNanos = System.nanoTime();
    private int failureCount;

    /** Whether the latest segments were imported, so that the primary will need the same merges. */
    private volatile boolean followingPrimary;

    private boolean corrupt;
    private boolean closed;

    CopyIndexer(
            Path directory, HistorySource source, IndexingSettings settings, IndexingPool pool, CopySharing sharing) {
        this.sharing = sharing;
        this.directory = directory;
        this.source = source;
        this.settings = settings;
        this.pool = pool;
        history = source.history();
        lease = history.acquireLease(-1);
    }

    CompletableFuture<SearchView> acquireView(long minimumSeqNo) {
        gauge.recordSearch();
        requestOffer(minimumSeqNo, MIN_SHARED_OPERATIONS, SEARCH_OFFER_TIMEOUT);
        return waitForVisibility(minimumSeqNo).thenApply(ShardIndex::acquireView);
    }

    synchronized CompletableFuture<Void> flushIndex() {
        requestOffer(history.getStableCheckpoint(), 1, FLUSH_OFFER_TIMEOUT);
        boolean clean = getBacklog() == 0
                && runningTasks.isEmpty()
                && (opened == null || !opened.index().hasUncommittedChanges());
        return clean
                ? CompletableFuture.allOf()
                : addWaiter(commitWaiters, history.getStableCheckpoint()).thenAccept(_ -> {});
    }

    /** Indexes and offers the operations up to {@code seqNo}, for which a replica waits. */
    void offerOperations(long seqNo) {
        waitForVisibility(seqNo).thenRun(() -> {
            OpenIndex current = opened;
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
        // A merge that is due counts too, so that zero means idle.
        boolean merging = runningTasks.contains(TaskKind.MERGE)
                || (opened != null && opened.index().getMerger().needsMerge());
        return new DerivedIndices.Statistics(
                opened == null ? 0 : opened.index().getSizeBytes(), getBacklog(), merging ? 1 : 0);
    }

    boolean isSearched() {
        return gauge.isSearched();
    }

    boolean isDegraded() {
        OpenIndex current = opened;
        return current != null && sharing.isDegraded(current.index().getIndexedSeqNo());
    }

    boolean isInSync() {
        return sharing.isInSync();
    }

    /** Runs the timed decisions, and returns the nanoseconds that the overdue operations will take. */
    synchronized double handleTick() {
        long stableSeqNo = history.getStableCheckpoint();
        sharing.updateRole(stableSeqNo);
        scheduleWork();
        if (opened == null) {
            return 0;
        }
        long indexedSeqNo = opened.index().getIndexedSeqNo();
        gauge.exemptOperations(stableSeqNo - sharing.getLastRequiredSeqNo(indexedSeqNo, stableSeqNo));
        if (!gauge.isSearched() && !viewWaiters.hasWaiterUpTo(stableSeqNo)) {
            // One batch is being indexed while the next one fills.
            gauge.exemptOperations(2L * opened.index().getBatchOperationCount());
        }
        return gauge.estimateOverdueNanos(Math.max(0, stableSeqNo - indexedSeqNo));
    }

    /** Builds segments for the primary, and blocks meanwhile. Throws a status 503 error if this copy lacks the operations. */
    ExportedSegments<IndexedRange> buildRange(long historyId, RangeRequest range) {
        OpenIndex current = opened;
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
        if (closed || System.nanoTime() - retryNanos < 0) {
            return;
        }
        long stableSeqNo = history.getStableCheckpoint();
        if (opened != null) {
            scheduleTasks(opened, stableSeqNo);
        } else if (runningTasks.isEmpty()
                && (stableSeqNo >= 0 || viewWaiters.hasWaiterUpTo(-1) || commitWaiters.hasWaiterUpTo(-1))) {
            submitTask(TaskKind.OPEN, pool.getFileExecutor(), this::openIndex);
        }
    }

    @Override
    public byte[] encodeSummary(long seqNo) {
        return DynamicField.writeList(DynamicField.selectUpTo(releasedFields, seqNo), new WireWriter())
                .toByteArray();
    }

    @Override
    public void scrubFiles(LongConsumer progressListener) {
        OpenIndex current = opened;
        try {
            if (current != null) {
                current.index().scrubFiles(progressListener);
            }
        } catch (IOException | CorruptDataException | InternalError e) {
            if (Objects.equals(current, opened)) {
                handleFailure(e);
            }
        }
    }

    void close() {
        synchronized (this) {
            closed = true;
            history.setDerivedData(null);
            lease.close();
        }
        closeIndex(createClosedError());
    }

    private void requestOffer(long seqNo, int minOperationCount, Duration timeout) {
        OpenIndex current = opened;
        if (current != null && seqNo - current.index().getIndexedSeqNo() >= minOperationCount) {
            sharing.updateRole(history.getStableCheckpoint());
            sharing.requestOffer(current.index().getIndexedSeqNo(), seqNo, timeout);
        }
    }

    private synchronized CompletableFuture<ShardIndex> waitForVisibility(long seqNo) {
        return opened != null
                        && opened.index().getIndexedSeqNo() >= seqNo
                        && opened.isVisible(history.getStableCheckpoint())
                ? CompletableFuture.completedFuture(opened.index())
                : addWaiter(viewWaiters, seqNo);
    }

    private synchronized CompletableFuture<ShardIndex> addWaiter(IndexWaiters waiters, long seqNo) {
        CompletableFuture<ShardIndex> future =
                closed ? CompletableFuture.failedFuture(createClosedError()) : waiters.addWaiter(seqNo);
        scheduleWork();
        return future;
    }

    private long getBacklog() {
        return Math.max(
                0,
                history.getStableCheckpoint()
                        - (opened == null ? -1 : opened.index().getIndexedSeqNo()));
    }

    private void scheduleTasks(OpenIndex current, long stableSeqNo) {
        ShardIndex index = current.index();
        long indexedSeqNo = index.getIndexedSeqNo();
        long backlog = stableSeqNo - indexedSeqNo;
        if (backlog <= 0 && !index.hasUncommittedChanges()) {
            lastCleanNanos = System.nanoTime();
        }
        boolean late = System.nanoTime() - lastCleanNanos > settings.maxDelay().toNanos();
        scheduleIndexing(current, stableSeqNo, late);
        scheduleMerge(current, indexedSeqNo);
        if (commitWaiters.hasWaiterUpTo(indexedSeqNo)
                || (late && index.hasUncommittedChanges())
                || indexedSeqNo - index.getCommittedSeqNo() >= index.getBatchOperationCount()) {
            submitTask(TaskKind.COMMIT, pool.getFileExecutor(), () -> commitIndex(current));
        }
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
            submitBacklog(current, Priority.REFRESH, limitSeqNo);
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
        if (offer != null
                && indexedSeqNo >= Math.max(offer.description().minimumSeqNo(), current.minimumVisibleSeqNo())) {
            submitTask(
                    TaskKind.MERGE,
                    pool.getTransferExecutor(),
                    () -> sharing.merges.importOffer(offer, files -> merger.importMerge(offer.description(), files)));
        } else if (mergeWaiters.hasWaiterUpTo(indexedSeqNo)
                || (due && !(followingPrimary && sharing.isWaitingForMerge()))) {
            submitTask(TaskKind.MERGE, pool.getExecutor(Priority.MERGE), () -> mergeSegments(current));
        }
    }

    private void submitIndexing(OpenIndex current, Executor executor, IORunnable extension) {
        submitTask(TaskKind.INDEX, executor, () -> extendIndex(current, extension));
    }

    private void submitTask(TaskKind kind, Executor executor, IORunnable task) {
        if (runningTasks.add(kind)) {
            executor.execute(() -> runTask(kind, task));
        }
    }

    private void runTask(TaskKind kind, IORunnable task) {
        try {
            task.run();
        } catch (IOException | RuntimeException | InternalError e) { // A mapped read fails with InternalError.
            handleFailure(e);
        }
        synchronized (this) {
            runningTasks.remove(kind);
            scheduleWork();
        }
    }

    private void openIndex() throws IOException {
        // A closed predecessor's opening, which deletes files, must not overlap with this one.
        synchronized (pool.getDirectoryLock(directory)) {
            IndexResources resources = new IndexResources(settings.bufferBytes(), pool.getExecutor(Priority.REFRESH));
            installIndex(OpenIndex.open(directory, source, resources, prepareOpening()));
        }
    }

    /** Stops compaction, and returns whether the existing files must be discarded. */
    private synchronized boolean prepareOpening() {
        if (closed) {
            throw createClosedError();
        }
        try (HistoryLease _ = lease) {
            lease = history.acquireLease(-1);
        }
        return corrupt;
    }

    private synchronized void installIndex(OpenIndex index) throws IOException {
        if (closed) {
            index.index().close();
            return;
        }
        opened = index;
        corrupt = false;
        gauge.exemptOperations(getBacklog());
        lastCleanNanos = System.nanoTime();
        releaseHistory(index.index());
    }

    /** Lets compaction proceed to the last commit. A commit that ends after its index was closed releases nothing. */
    private synchronized void releaseHistory(ShardIndex index) {
        if (opened != null && index.equals(opened.index())) {
            releasedFields = index.getDynamicFields();
            lease.advanceTo(index.getCommittedSeqNo());
        }
    }

    private void importRange(ShardIndex index, SegmentOffer<IndexedRange> offer) throws IOException {
        followingPrimary = true;
        sharing.ranges.importOffer(offer, files -> index.importRange(offer.description(), files));
    }

    private void submitBacklog(OpenIndex current, Priority priority, long limitSeqNo) {
        submitIndexing(current, pool.getExecutor(priority), () -> indexBacklog(current, priority, limitSeqNo));
    }

    private void indexBacklog(OpenIndex current, Priority priority, long limitSeqNo) throws IOException {

        ShardIndex index = current.index();
        sharing.updateRole(history.getStableCheckpoint());
        List<RemoteBuilder> remotes = sharing.getRemoteBuilders(current);
        // A primary also replicates and merges, so it leaves most of the building to idle replicas.
        int threadCount = priority == Priority.RECOVERY || !remotes.isEmpty() ? 1 : 1 + pool.getIdleThreadCount();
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
                failureCount = 0;
                releaseHistory(index);
            }
            committed.complete(index);
        } catch (IOException | RuntimeException e) {
            committed.completeExceptionally(createFailureError(e));
            throw e;
        }
    }

    private void handleFailure(Throwable failure) {
        synchronized (this) {
            // Metadata that has not arrived, or a history that is about to be closed, leaves the index intact.
            if (closed || (failure instanceof StoreException error && error.getStatus() != 500)) {
                retryNanos = Math.max(retryNanos, System.nanoTime() + METADATA_RETRY_NANOS);
                return;
            }
            retryNanos = System.nanoTime() + (FAILURE_RETRY_NANOS << Math.min(failureCount++, MAX_BACKOFF_EXPONENT));
            corrupt |= !(failure instanceof IOException);
            LOGGER.warn(
                    "search index {} failed and will be {}", directory, corrupt ? "rebuilt" : "opened again", failure);
        }
        closeIndex(createFailureError(failure));
    }

    private void closeIndex(StoreException error) {
        OpenIndex closing;
        synchronized (this) {
            closing = opened;
            opened = null;
        }
        if (closing != null) {
            IOUtils.closeWhileHandlingException(closing.index());
        }
        viewWaiters.failAll(error);
        commitWaiters.failAll(error);
        mergeWaiters.failAll(error);
    }

    private static StoreException createClosedError() {
        return StoreException.ofUnavailableShard("search index is unavailable: its copy was closed");
    }

    private static StoreException createFailureError(Throwable failure) {
        return StoreException.ofUnavailableShard("search index is unavailable: " + failure);
    }
}
