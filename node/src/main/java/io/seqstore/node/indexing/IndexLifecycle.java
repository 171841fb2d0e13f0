package io.seqstore.node.indexing;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.storage.HistoryLease;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes the search index of one copy, and retains the history that the next opening needs. Thread-safe, because
 * the shard's thread must stop all changes to the files before they are deleted. The monitor is not held during I/O.
 */
final class IndexLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexLifecycle.class);

    private final Path directory;
    private final HistorySource source;
    private final Executor unmapExecutor;

    /** Keeps every operation above the last commit, so that a restart finds the deletions that it must repeat. */
    private HistoryLease lease;

    private volatile @Nullable OpenIndex opened;
    private volatile boolean stopped;
    private boolean corrupt;

    IndexLifecycle(Path directory, HistorySource source, Executor unmapExecutor) {
        this.directory = directory;
        this.source = source;
        this.unmapExecutor = unmapExecutor;
        lease = source.history().acquireLease(-1);
    }

    static StoreException createClosedError() {
        return StoreException.ofUnavailableShard("search index is unavailable: its copy was closed");
    }

    @Nullable
    OpenIndex findOpenIndex() {
        return opened;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Reads the last commit. The caller passes the result to {@link #installIndex}. */
    OpenIndex loadIndex(IndexingPool pool, IndexResources resources) throws IOException {
        // Opening replaces the files in which release 0.1.0 recorded the shard's fields.
        source.fieldTypes().requireUpgradedFields(source.indexId());
        // A closed predecessor's opening, which deletes files, must not overlap with this one.
        synchronized (pool.getDirectoryLock(directory)) {
            return OpenIndex.open(directory, source, resources, prepareOpening());
        }
    }

    synchronized void installIndex(OpenIndex loaded) {
        if (stopped) {
            IOUtils.closeWhileHandlingException(() -> loaded.index().close(unmapExecutor));
            return;
        }
        opened = loaded;
        corrupt = false;
        releaseHistory(loaded.index());
    }

    /** Lets compaction proceed to the last commit. A commit that ends after its index was closed releases nothing. */
    synchronized void releaseHistory(ShardIndex index) {
        if (!stopped && opened != null && index.equals(opened.index())) {
            lease.advanceTo(index.getCommittedSeqNo());
        }
    }

    /** Closes the index. The next opening discards its files unless {@code failure} is an I/O error. */
    void closeFailedIndex(Throwable failure) {
        synchronized (this) {
            corrupt |= !(failure instanceof IOException);
            LOGGER.warn(
                    "search index {} failed and will be {}", directory, corrupt ? "rebuilt" : "opened again", failure);
        }
        closeIndex();
    }

    /** Closes the index, releases the history and refuses later openings. */
    void stop() {
        synchronized (this) {
            stopped = true;
            lease.close();
        }
        closeIndex();
    }

    /** The index stays reachable until it is closed, so that {@link #stop} never returns before that. */
    private void closeIndex() {
        OpenIndex closing = opened;
        if (closing != null) {
            IOUtils.closeWhileHandlingException(() -> closing.index().close(unmapExecutor));
            opened = null;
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
}
