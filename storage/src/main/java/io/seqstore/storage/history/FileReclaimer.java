package io.seqstore.storage.history;

import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes and deletes replaced files once their readers have finished. A reader pins the current epoch before it obtains
 * a {@link FileSet}; a writer retires files after it has published a set without them. Thread-safe.
 */
public final class FileReclaimer {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileReclaimer.class);

    private record RetiredFile(DataFile file, boolean obsolete) {}

    private final CopyDirectory directory;
    /** The epochs with retired files, oldest first. */
    private final Deque<Epoch> endedEpochs = new ArrayDeque<>();

    private Epoch currentEpoch = new Epoch();
    private final Object deletionLock = new Object();
    private boolean deletionStopped;

    /** Each {@link #pinEpoch} is matched by one {@link #close}. */
    public final class Epoch implements AutoCloseable {
        private final List<RetiredFile> retiredFiles = new ArrayList<>();
        private int readerCount;

        @Override
        public void close() {
            synchronized (FileReclaimer.this) {
                if (--readerCount > 0 || equals(currentEpoch)) {
                    return;
                }
            }
            reclaimFiles();
        }
    }

    public FileReclaimer(CopyDirectory directory) {
        this.directory = directory;
    }

    public synchronized Epoch pinEpoch() {
        currentEpoch.readerCount++;
        return currentEpoch;
    }

    /** Schedules {@code files} to be closed, and also deleted if they are {@code obsolete}: in no durable manifest. */
    public void retireFiles(List<? extends DataFile> files, boolean obsolete) {
        if (files.isEmpty()) {
            return;
        }
        synchronized (this) {
            files.forEach(file -> currentEpoch.retiredFiles.add(new RetiredFile(file, obsolete)));
            endedEpochs.addLast(currentEpoch);
            currentEpoch = new Epoch();
        }
        reclaimFiles();
    }

    /** Prevents further deletions, because a new copy may reuse the directory and its file names. */
    public void stopDeletion() {
        synchronized (deletionLock) {
            deletionStopped = true;
        }
    }

    private void reclaimFiles() {
        List<RetiredFile> unusedFiles = new ArrayList<>();
        synchronized (this) {
            while (!endedEpochs.isEmpty() && endedEpochs.getFirst().readerCount == 0) {
                unusedFiles.addAll(endedEpochs.removeFirst().retiredFiles);
            }
        }
        for (RetiredFile retired : unusedFiles) {
            retired.file.close();
            if (retired.obsolete) {
                retired.file
                        .getParts()
                        .forEach(part ->
                                deleteFile(directory.resolveDataFile(retired.file.getFileNumber(), part.extension())));
            }
        }
    }

    private void deleteFile(Path path) {
        synchronized (deletionLock) {
            try {
                if (!deletionStopped) {
                    directory.disk().deleteRecursively(path);
                }
            } catch (IOException e) {
                LOGGER.warn("cannot delete obsolete file {}; the next start deletes it", path, e);
            }
        }
    }
}
