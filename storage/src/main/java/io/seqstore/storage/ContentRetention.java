package io.seqstore.storage;

import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.io.DataFile;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the {@link RetainedHistory} readers of one content of a copy, which ends when the copy closes or a file copy replaces it.
 * Its files then stay mapped until the last of those readers has closed. Thread-safe.
 */
final class ContentRetention {
    private static final Logger LOGGER = LoggerFactory.getLogger(ContentRetention.class);

    private final CompletableFuture<@Nullable StableHistory> finalContent = new CompletableFuture<>();
    private int readerCount;
    private boolean isReleased;

    /** The history id that the content had when a file copy replaced it, or 0. It is set before the copy's own id changes. */
    volatile long replacedHistoryId;

    /** Returns false if the content has ended and is not retained. */
    synchronized boolean tryAddReader() {
        if (!isReleased) {
            readerCount++;
        }
        return !isReleased;
    }

    synchronized void removeReader() {
        readerCount--;
        releaseIfUnused();
    }

    /** Ends the content, before its files are closed. A null {@code history} retains nothing. Only the first call counts. */
    void endContent(@Nullable StableHistory history) {
        StableHistory duplicate = null;
        try {
            if (!releaseUnlessRead() && history != null && !finalContent.isDone()) {
                duplicate = history.duplicateContent();
            }
        } catch (IOException e) {
            LOGGER.warn("cannot retain the files of a copy for its open searches", e);
        } finally {
            completeContent(duplicate);
        }
    }

    /** Blocks until {@link #endContent}, and returns null if that retained nothing. The caller is a reader. */
    @Nullable
    StableHistory waitForFinalContent() {
        return finalContent.join();
    }

    private synchronized boolean releaseUnlessRead() {
        isReleased |= readerCount == 0;
        return isReleased;
    }

    private synchronized void completeContent(@Nullable StableHistory content) {
        if (finalContent.complete(content)) {
            releaseIfUnused();
        }
    }

    private void releaseIfUnused() {
        if (readerCount == 0 && finalContent.isDone()) {
            isReleased = true;
            StableHistory content = finalContent.join();
            if (content != null) {
                content.getFiles().getFiles().forEach(DataFile::close);
                finalContent.obtrudeValue(null);
            }
        }
    }
}
