package io.seqstore.storage.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Excludes other processes from a data directory. The operating system releases it when the process ends. */
public final class DirectoryLock implements Closeable {
    /** Closing any descriptor of a file releases the process's lock, so a second attempt must not open the file. */
    private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

    public static final String LOCK_NAME = "node.lock";

    private final Path path;
    private final FileChannel channel;

    private DirectoryLock(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    /** Creates {@code directory} if absent and locks it, or throws if it is in use. */
    public static DirectoryLock acquire(Path directory) throws IOException {
        DirectoryLock lock = tryAcquire(directory);
        if (lock == null) {
            throw new IOException("path.data=" + directory + " is in use by another node");
        }
        return lock;
    }

    /** As {@link #acquire}, but returns null if the directory is in use. */
    public static @Nullable DirectoryLock tryAcquire(Path directory) throws IOException {
        new LocalDisk().createDirectories(directory);
        return tryAcquire(directory, LOCK_NAME);
    }

    public static boolean isHeldByThisProcess(Path directory) throws IOException {
        return LOCKED_PATHS.contains(directory.toRealPath().resolve(LOCK_NAME));
    }

    /** Locks only what {@code lockName} stands for in an existing, shared {@code directory}. Returns null if that is in use. */
    public static @Nullable DirectoryLock tryAcquire(Path directory, String lockName) throws IOException {
        Path path = directory.toRealPath().resolve(lockName);
        synchronized (DirectoryLock.class) {
            if (!LOCKED_PATHS.contains(path)) {
                FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                if (channel.tryLock() != null) {
                    LOCKED_PATHS.add(path);
                    return new DirectoryLock(path, channel);
                }
                channel.close();
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        channel.close();
        LOCKED_PATHS.remove(path);
    }
}
