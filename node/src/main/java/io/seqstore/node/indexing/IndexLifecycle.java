package io.seqstore.node.indexing;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.storage.HistoryLease;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes the search index of one copy, also after failures, and retains the history that the next opening
 * needs. Thread-safe; the monitor is not held during I/O.
 */
final class IndexLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexLifecycle.class);
    private static final long METADATA_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long FAILURE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_BACKOFF_EXPONENT = 7;

    private final Path directory;
    private final HistorySource source;

    /** Keeps every operation above the last commit, so that a restart finds the deletions that it must repeat. */
    private HistoryLease lease;

    private volatile @Nullable OpenIndex opened;
    private long retryNanos = System.nanoTime();
    private int failureCount;
    private boolean corrupt;
    private boolean stopped;

    IndexLifecycle(Path directory, HistorySource source) {
        this.directory = directory;
        this.source = source;
        lease = source.history().acquireLease(-1);
    }

    static StoreException createClosedError() {
        return StoreException.ofUnavailableShard("search index is unavailable: its copy was closed");
    }

    @Nullable
    OpenIndex findOpenIndex() {
        return opened;
    }

    synchronized boolean isStopped() {
        return stopped;
    }

    /** Returns false after {@link #stop}, and during the backoff after a failure. */
    synchronized boolean acceptsTasks() {
        return !stopped && System.nanoTime() - retryNanos >= 0;
    }

    /** Reads the last commit. The caller passes the result to {@link #installIndex}. */
    OpenIndex loadIndex(IndexingPool pool, long bufferBytes) throws IOException {
        // Opening replaces the files in which release 0.1.0 recorded the shard's fields.
        source.fieldTypes().requireUpgradedFields(source.indexId());
        // A closed predecessor's opening, which deletes files, must not overlap with this one.
        synchronized (pool.getDirectoryLock(directory)) {
            IndexResources resources = new IndexResources(
                    bufferBytes, pool.getExecutor(IndexingPool.Priority.REFRESH), pool.getHeapBudget());
            return OpenIndex.open(directory, source, resources, prepareOpening());
        }
    }

    synchronized void installIndex(OpenIndex loaded) throws IOException {
        if (stopped) {
            loaded.index().close();
            return;
        }
        opened = loaded;
        corrupt = false;
        releaseHistory(loaded.index());
    }

    synchronized void recordCommit(ShardIndex index) {
        failureCount = 0;
        releaseHistory(index);
    }

    /** Starts a backoff, and returns whether the index must be closed. */
    synchronized boolean recordFailure(Throwable failure) {
        // Metadata that has not arrived, or a history that is about to be closed, leaves the index intact.
        if (stopped || (failure instanceof StoreException error && error.getStatus() != 500)) {
            retryNanos = Math.max(retryNanos, System.nanoTime() + METADATA_RETRY_NANOS);
            return false;
        }
        retryNanos = System.nanoTime() + (FAILURE_RETRY_NANOS << Math.min(failureCount++, MAX_BACKOFF_EXPONENT));
        corrupt |= !(failure instanceof IOException);
        LOGGER.warn("search index {} failed and will be {}", directory, corrupt ? "rebuilt" : "opened again", failure);
        return true;
    }

    /** Releases the history and refuses later openings. The caller then calls {@link #closeIndex}. */
    synchronized void stop() {
        stopped = true;
        lease.close();
    }

    void closeIndex() {
        OpenIndex closing;
        synchronized (this) {
            closing = opened;
            opened = null;
        }
        if (closing != null) {
            IOUtils.closeWhileHandlingException(closing.index());
        }
    }

    /** Stops compaction, and returns whether the existing files must be discarded. */
    private synchronized boolean prepareOpening() {
        if (stopped) {
            throw createClosedError();
        }
        try (HistoryLease _ = lease) {
            lease = source.history().acquireLease(-1);
        }
        return corrupt;
    }

    /** Lets compaction proceed to the last commit. A commit that ends after its index was closed releases nothing. */
    private void releaseHistory(ShardIndex index) {
        if (!stopped && opened != null && index.equals(opened.index())) {
            lease.advanceTo(index.getCommittedSeqNo());
        }
    }
}
