package io.seqstore.node.indexing;

import io.seqstore.common.StoreException;
import io.seqstore.node.indexing.IndexingPool.Priority;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryLease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the search index of one copy is opened, extended and committed. Operations accumulate until they fill a
 * batch, a caller needs them, or {@code indexing.max_delay} passes. Thread-safe; the monitor is never held during I/O.
 */
final class CopyIndexer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyIndexer.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A caller that waits until {@code seqNo} is searchable or, if {@code commit} is set, committed. */
    private record Waiter(long seqNo, boolean commit, CompletableFuture<ShardIndex> result) {}

    private final Path directory;
    private final HistorySource source;
    private final History history;
    private final IndexingSettings settings;
    private final IndexingPool pool;
    private final List<Waiter> waiters = new ArrayList<>();

    /** Keeps every operation above the last commit, so that a restart finds the deletions that it must repeat. */
    private HistoryLease lease;

    private @Nullable ShardIndex index;
    private long committedSeqNo = -1;

    /** Below this number, compacted history does not describe a state that the shard had. */
    private long minimumVisibleSeqNo;

    /** The backlog of a start or a rebuild. Slowing writes for it would turn a recovery into an outage. */
    private long exemptBacklog;

    private long lastCleanNanos = System.nanoTime();
    private long retryNanos = System.nanoTime();
    private boolean running;
    private boolean corrupt;
    private boolean closed;

    /** The siblings of {@code directory} are indices of other histories, and are deleted. */
    CopyIndexer(Path directory, HistorySource source, IndexingSettings settings, IndexingPool pool) {
        this.directory = directory;
        this.source = source;
        this.settings = settings;
        this.pool = pool;
        history = source.history();
        lease = history.acquireLease(-1);
        exemptBacklog = history.getStableCheckpoint() + 1;
    }

    CompletableFuture<SearchView> acquireView(long minimumSeqNo) {
        return addWaiter(minimumSeqNo, false).thenApply(ShardIndex::acquireView);
    }

    CompletableFuture<Void> flushIndex() {
        return addWaiter(history.getStableCheckpoint(), true).thenAccept(_ -> {});
    }

    CompletableFuture<Void> forceMergeIndex() {
        return flushIndex();
    }

    synchronized DerivedIndices.Statistics getStatistics() {
        return new DerivedIndices.Statistics(index == null ? 0 : index.getSizeBytes(), getBacklog(), running ? 1 : 0);
    }

    /** Returns the unindexed operations beyond those that wait on purpose. */
    synchronized long getOverdueOperationCount() {
        exemptBacklog = Math.min(exemptBacklog, getBacklog());
        return index == null ? 0 : Math.max(0, getBacklog() - exemptBacklog - 2L * index.getBatchOperationCount());
    }

    /** Submits the next step if one is due. */
    synchronized void scheduleWork() {
        long nowNanos = System.nanoTime();
        long stableSeqNo = history.getStableCheckpoint();
        if (committedSeqNo >= stableSeqNo) {
            lastCleanNanos = nowNanos;
        }
        if (closed || running || nowNanos - retryNanos < 0) {
            return;
        }
        long indexedSeqNo = getIndexedSeqNo();
        boolean awaited = waiters.stream()
                .anyMatch(waiter -> waiter.commit || Math.max(waiter.seqNo, indexedSeqNo) <= stableSeqNo);
        if (awaited || isDelayExceeded() || getBacklog() >= (index == null ? 1 : index.getBatchOperationCount())) {
            running = true;
            pool.submitTask(awaited ? Priority.REFRESH : Priority.BACKGROUND, this::runStep);
        }
    }

    void close() {
        synchronized (this) {
            closed = true;
            lease.close();
        }
        closeIndex("its copy was closed");
    }

    private synchronized CompletableFuture<ShardIndex> addWaiter(long seqNo, boolean commit) {
        Waiter waiter = new Waiter(seqNo, commit, new CompletableFuture<>());
        if (closed) {
            waiter.result.completeExceptionally(createUnavailableError("its copy was closed"));
        } else if (index != null && isSatisfied(waiter)) {
            waiter.result.complete(index);
        } else {
            waiters.add(waiter);
            scheduleWork();
        }
        return waiter.result;
    }

    private boolean isSatisfied(Waiter waiter) {
        if (waiter.commit) {
            return committedSeqNo >= waiter.seqNo;
        }
        // After a restart the index can be ahead of the lazily persisted checkpoint, and its hits could not be fetched.
        long indexedSeqNo = getIndexedSeqNo();
        return indexedSeqNo >= Math.max(waiter.seqNo, minimumVisibleSeqNo)
                && indexedSeqNo <= history.getStableCheckpoint();
    }

    private long getIndexedSeqNo() {
        return index == null ? committedSeqNo : index.getIndexedSeqNo();
    }

    private long getBacklog() {
        return Math.max(0, history.getStableCheckpoint() - getIndexedSeqNo());
    }

    private boolean isDelayExceeded() {
        return System.nanoTime() - lastCleanNanos > settings.maxDelay().toNanos();
    }

    private void runStep() {
        try {
            ShardIndex openIndex = getOrOpenIndex();
            long targetSeqNo = Math.min(
                    history.getStableCheckpoint(),
                    openIndex.getIndexedSeqNo() + 2L * openIndex.getBatchOperationCount());
            if (targetSeqNo > openIndex.getIndexedSeqNo()) {
                openIndex.indexOperations(targetSeqNo);
            }
            completeWaiters(openIndex);
            if (isCommitDue()) {
                openIndex.commit();
                recordCommit(openIndex.getIndexedSeqNo());
                completeWaiters(openIndex);
            }
        } catch (IOException | RuntimeException e) {
            handleFailure(e);
        } finally {
            synchronized (this) {
                running = false;
                scheduleWork();
            }
        }
    }

    private synchronized boolean isCommitDue() {
        return isDelayExceeded()
                || waiters.stream().anyMatch(waiter -> waiter.commit && waiter.seqNo <= getIndexedSeqNo());
    }

    private synchronized void recordCommit(long seqNo) {
        committedSeqNo = seqNo;
        lastCleanNanos = System.nanoTime();
        lease.advanceTo(seqNo);
    }

    private ShardIndex getOrOpenIndex() throws IOException {
        boolean discard;
        synchronized (this) {
            if (closed) {
                throw createUnavailableError("its copy was closed");
            }
            if (index != null) {
                return index;
            }
            discard = corrupt;
            corrupt = false;
            HistoryLease previousLease = lease;
            lease = history.acquireLease(-1);
            previousLease.close();
        }
        ShardIndex opened = openIndex(discard || !Files.exists(directory));
        if (opened.getIndexedSeqNo() >= 0 && opened.getIndexedSeqNo() < history.getCompactedSeqNo()) {
            LOGGER.info(
                    "rebuilding search index {}: indexedSeqNo={} is below compactedSeqNo={}",
                    directory,
                    opened.getIndexedSeqNo(),
                    history.getCompactedSeqNo());
            opened.close();
            opened = openIndex(true);
        }
        synchronized (this) {
            index = opened;
            if (closed) {
                throw createUnavailableError("its copy was closed");
            }
            minimumVisibleSeqNo = history.getCompactedSeqNo();
            recordCommit(opened.getIndexedSeqNo());
            exemptBacklog = getBacklog();
        }
        return opened;
    }

    private ShardIndex openIndex(boolean discard) throws IOException {
        if (discard) {
            IOUtils.rm(directory.getParent());
        }
        return new ShardIndex(directory, source, settings.bufferBytes());
    }

    private void handleFailure(Exception failure) {
        synchronized (this) {
            // Missing metadata, or a history that is about to be closed, leaves the index intact.
            boolean temporary = failure instanceof StoreException error && error.getStatus() != 500;
            retryNanos = System.nanoTime() + (temporary ? RETRY_DELAY_NANOS / 100 : RETRY_DELAY_NANOS);
            corrupt = !temporary;
            if (!closed && !temporary) {
                LOGGER.warn("search index {} failed and will be rebuilt", directory, failure);
            }
        }
        closeIndex(failure.toString());
    }

    private void closeIndex(String reason) {
        ShardIndex closingIndex;
        synchronized (this) {
            closingIndex = index;
            index = null;
        }
        IOUtils.closeWhileHandlingException(closingIndex);
        removeWaiters(_ -> true).forEach(waiter -> waiter.result.completeExceptionally(createUnavailableError(reason)));
    }

    private void completeWaiters(ShardIndex openIndex) {
        removeWaiters(this::isSatisfied).forEach(waiter -> waiter.result.complete(openIndex));
    }

    private synchronized List<Waiter> removeWaiters(Predicate<Waiter> condition) {
        List<Waiter> removed = new ArrayList<>();
        waiters.removeIf(waiter -> condition.test(waiter) && removed.add(waiter));
        return removed;
    }

    private static StoreException createUnavailableError(String reason) {
        return StoreException.ofUnavailableShard("search index is unavailable: " + reason);
    }
}
