package io.seqstore.node.snapshot.blob;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FileLookups;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.LocalDisk;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shared directory. Its locks are file locks, which end only with their process. */
record DirectoryBlobStore(Path root) implements BlobStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryBlobStore.class);
    private static final Disk DISK = new LocalDisk();
    private static final int BUFFER_BYTES = 1 << 20;

    private record FileLock(DirectoryLock lock) implements Lock {
        @Override
        public boolean canExpire() {
            return false;
        }

        @Override
        public void confirmOwnership() {}

        @Override
        public void close() throws IOException {
            lock.close();
        }
    }

    @Override
    public String getLocation() {
        return root.toString();
    }

    @Override
    public boolean hasDirectory(String directory) throws IOException {
        return FileLookups.exists(root.resolve(directory));
    }

    @Override
    public void createDirectory(String directory) throws IOException {
        DISK.createDirectories(root.resolve(directory));
    }

    @Override
    public List<String> listNames(String directory) throws IOException {
        return DISK.listNames(root.resolve(directory));
    }

    @Override
    public SortedMap<String, Long> listSizes(String directory, String suffix) throws IOException {
        SortedMap<String, Long> sizes = new TreeMap<>();
        for (String name : listNames(directory)) {
            if (name.endsWith(suffix)) {
                sizes.put(name, findSize(directory + "/" + name));
            }
        }
        return sizes;
    }

    @Override
    public long findSize(String key) throws IOException {
        BasicFileAttributes attributes = FileLookups.findAttributes(root.resolve(key));
        return attributes == null ? -1 : attributes.size();
    }

    @Override
    public byte[] readBlob(String key) throws IOException {
        return readRange(key, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte[] readRange(String key, long offset, int length) throws IOException {
        try (DiskFile file = DISK.openForRead(root.resolve(key))) {
            return file.readBytes(offset, Math.clamp(file.getSize() - offset, 0, length));
        }
    }

    @Override
    public void createBlob(String key, IOConsumer<OutputStream> contentWriter) throws IOException {
        Path path = root.resolve(key);
        Path directory = requireNonNull(path.getParent());
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
            contentWriter.accept(output);
            output.flush();
            channel.force(false);
        } catch (FileSystemException failure) {
            requireWriteAccess(directory);
            throw failure;
        }
        DISK.syncDirectory(directory);
    }

    /** A read-only mount and a full disk fail a write with the same class, but only the former fails this check. */
    private static void requireWriteAccess(Path directory) throws IOException {
        try {
            directory.getFileSystem().provider().checkAccess(directory, AccessMode.WRITE);
        } catch (FileSystemException failure) {
            throw failure instanceof NoSuchFileException
                    ? failure
                    : new AccessDeniedException(directory.toString(), null, failure.getReason());
        }
    }

    @Override
    public boolean hasConditionalWrites() {
        return false;
    }

    @Override
    public void updateBlob(String key, IOFunction<byte @Nullable [], byte[]> updater) throws IOException {
        DISK.writeAtomically(root.resolve(key), updater.apply(findSize(key) < 0 ? null : readBlob(key)));
    }

    @Override
    public void deleteBlobs(String directory, List<String> names) throws IOException {
        for (String name : names) {
            Files.deleteIfExists(root.resolve(directory).resolve(name));
        }
        DISK.syncDirectory(root.resolve(directory));
    }

    @Override
    public void deleteDirectory(String directory) throws IOException {
        Files.deleteIfExists(root.resolve(directory));
    }

    @Override
    public @Nullable Lock tryLock() throws IOException {
        DirectoryLock lock = DirectoryLock.tryAcquire(root, DirectoryLock.LOCK_NAME);
        return lock == null ? null : new FileLock(lock);
    }

    @Override
    public boolean isLockedByThisProcess() throws IOException {
        return DirectoryLock.isHeldByThisProcess(root);
    }

    /** Does nothing if the file exists or the mount is read-only. */
    @Override
    public void createSharedLock(String key) throws IOException {
        try {
            Files.createFile(root.resolve(key));
        } catch (FileSystemException failure) {
            LOGGER.debug("the lock file [{}] was not created", key, failure);
        }
    }

    @Override
    public @Nullable Closeable tryLockKey(String key, boolean isShared) throws IOException {
        return SharedFileLocks.tryAcquire(root.resolve(key), isShared);
    }
}
