package io.seqstore.storage;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.storage.history.FileReclaimer;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the file operations of one copy with its files pinned. The first error fails the copy permanently. Thread-safe. */
final class CopyGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyGuard.class);

    @FunctionalInterface
    interface IoSupplier<T extends @Nullable Object> {
        T get() throws IOException;
    }

    @FunctionalInterface
    interface IoAction {
        void run() throws IOException;
    }

    private final ShardId shardId;
    private final CopyDirectory directory;
    private final StorageContext context;
    private final FileReclaimer reclaimer;
    private volatile @Nullable StoreException failure;
    private volatile boolean closed;
    private volatile boolean markedCorrupt;

    CopyGuard(ShardId shardId, CopyDirectory directory, StorageContext context) {
        this.shardId = shardId;
        this.directory = directory;
        this.context = context;
        reclaimer = new FileReclaimer(directory);
    }

    FileReclaimer getReclaimer() {
        return reclaimer;
    }

    boolean isUsable() {
        return !closed && failure == null;
    }

    boolean hasFailed() {
        return failure != null;
    }

    boolean hasIoFailure() {
        StoreException cause = failure;
        return cause != null && !isPermanentCorruption(cause) && cause.getCause() instanceof IOException;
    }

    /** Returns whether recovery will omit the copy. */
    boolean isMarkedCorrupt() {
        return markedCorrupt;
    }

    void checkUsable() {
        if (!isUsable()) {
            StoreException cause = failure;
            // Replication rebuilds the copy only if it finds corruption among the causes.
            throw new StoreException(
                    503,
                    "unavailable_shards_exception",
                    "the local copy of shard " + shardId
                            + (cause == null ? " is closed" : " failed: " + cause.getReason()),
                    cause);
        }
    }

    /** Throws to abandon a long rewrite. */
    void checkNotCancelled() {
        if (context.stopping || !isUsable()) {
            throw new CancellationException(directory.path() + " is closing");
        }
    }

    <T extends @Nullable Object> T callGuarded(IoSupplier<T> supplier) {
        return callGuarded(supplier, /* pinsFiles= */ true);
    }

    private <T extends @Nullable Object> T callGuarded(IoSupplier<T> supplier, boolean pinsFiles) {
        T result;
        try (var _ = pinsFiles ? reclaimer.pinEpoch() : null) {
            checkUsable();
            result = supplier.get();
        } catch (UncheckedIOException e) {
            throw failCopy(requireNonNull(e.getCause()));
        } catch (IOException | CorruptDataException e) {
            throw failCopy(e);
        } catch (InternalError e) {
            // The JVM's form of SIGBUS: a mapped page is unreadable, or its file was truncated.
            throw failCopy(new UnreadableFileException("cannot read a mapped file: " + e.getMessage(), e));
        }
        // Closing empties the history, so a result that overlaps it may be wrong.
        checkUsable();
        return result;
    }

    /** Runs an action that changes the copy. Any exception may leave the change incomplete, and so fails the copy. */
    void runMutation(IoAction action) {
        runMutation(action, /* pinsFiles= */ true);
    }

    /** @param pinsFiles false for an action that pins the files itself if it reads one */
    void runMutation(IoAction action, boolean pinsFiles) {
        try {
            var _ = callGuarded(
                    () -> {
                        action.run();
                        return true;
                    },
                    pinsFiles);
        } catch (CancellationException e) {
            throw e;
        } catch (RuntimeException e) {
            throw recordFailure(StoreException.from(e));
        }
    }

    StoreException failCopy(Exception cause) {
        checkUsable();
        return switch (cause) {
            case ClosedByInterruptException _ ->
                StoreException.ofUnavailableShard("I/O on shard " + shardId + " was interrupted");
            case CorruptDataException _, EOFException _, NoSuchFileException _, UnreadableFileException _ ->
                recordFailure(new CorruptDataException(directory.path() + " is corrupt: " + cause, cause));
            default ->
                recordFailure(new StoreException(
                        503, "i_o_exception", "I/O failed in " + directory.path() + ": " + cause, cause));
        };
    }

    synchronized void markClosed() {
        closed = true;
    }

    /** A primary rebuilds an unreadable copy like a corrupt one, but a restart opens it again. */
    private static boolean isPermanentCorruption(StoreException failure) {
        return failure instanceof CorruptDataException && !(failure.getCause() instanceof UnreadableFileException);
    }

    private StoreException recordFailure(StoreException cause) {
        synchronized (this) {
            if (!isUsable()) {
                return cause;
            }
            failure = cause;
            LOGGER.error("the local copy of shard {} failed", shardId, cause);
            if (isPermanentCorruption(cause)) {
                try {
                    CopyDirectories.markCorrupt(directory, cause.getReason());
                    markedCorrupt = true;
                } catch (IOException e) {
                    cause.addSuppressed(e);
                }
            }
        }
        context.failureListener.accept(shardId, cause);
        return cause;
    }
}
