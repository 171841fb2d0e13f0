package io.seqstore.node.snapshot.blob;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.seqstore.common.FileLookups;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The file locks that the restores of a snapshot share and its deletion holds alone, in any cluster. A process opens each
 * file once, because closing any descriptor releases its lock. Thread-safe; blocks.
 */
final class SharedFileLocks {
    /** By device and inode, because links and mounts give one file several paths. */
    private static final Map<Object, SharedFileLocks> LOCKS = new ConcurrentHashMap<>();

    private @Nullable FileChannel channel;
    private boolean isShared;
    private int holderCount;

    private SharedFileLocks() {}

    /** Returns null if a conflicting lock is held. An absent {@code file} excludes nobody. */
    static @Nullable Closeable tryAcquire(Path file, boolean shared) throws IOException {
        BasicFileAttributes attributes = FileLookups.findAttributes(file);
        if (attributes == null) {
            return () -> {};
        }
        return LOCKS.computeIfAbsent(Objects.requireNonNullElse(attributes.fileKey(), file), _ -> new SharedFileLocks())
                .addHolder(file, shared);
    }

    private synchronized @Nullable Closeable addHolder(Path file, boolean shared) throws IOException {
        if (channel == null) {
            FileChannel opened;
            try {
                opened = FileChannel.open(file, shared ? READ : WRITE);
            } catch (NoSuchFileException _) {
                return () -> {};
            }
            try {
                channel = opened.tryLock(0, Long.MAX_VALUE, shared) == null ? null : opened;
            } finally {
                if (channel == null) {
                    opened.close();
                }
            }
            isShared = shared;
        } else if (!shared || !isShared) {
            return null;
        }
        if (channel == null) {
            return null;
        }
        holderCount++;
        return this::removeHolder;
    }

    private synchronized void removeHolder() throws IOException {
        FileChannel opened = channel;
        if (--holderCount == 0 && opened != null) {
            channel = null;
            opened.close();
        }
    }
}
