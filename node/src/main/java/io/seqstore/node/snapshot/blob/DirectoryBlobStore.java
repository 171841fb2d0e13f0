package io.seqstore.node.snapshot.blob;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FileLookups;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.LocalDisk;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** A shared directory. Its lock is a file lock, which ends only with its process, so no other holder can overlap with it. */
record DirectoryBlobStore(Path root) implements BlobStore {
    private static final Disk DISK = new LocalDisk();
    private static final int BUFFER_BYTES = 1 << 20;

    private record FileLock(DirectoryLock lock) implements Lock {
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
    public List<String> listNames(String directory) throws IOException {
        try {
            return DISK.listNames(root.resolve(directory));
        } catch (NoSuchFileException absent) {
            return List.of();
        }
    }

    @Override
    public long findSize(String key) throws IOException {
        BasicFileAttributes attributes = FileLookups.findAttributes(root.resolve(key));
        return attributes == null ? -1 : attributes.size();
    }

    @Override
    public InputStream openBlob(String key) throws IOException {
        return Files.newInputStream(root.resolve(key));
    }

    @Override
    public void createBlob(String key, IOConsumer<OutputStream> contentWriter) throws IOException {
        Path directory = createParent(key);
        try (FileChannel channel =
                FileChannel.open(root.resolve(key), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
            contentWriter.accept(output);
            output.flush();
            channel.force(false);
        }
        DISK.syncDirectory(directory);
    }

    @Override
    public void updateBlob(String key, IOFunction<byte @Nullable [], byte[]> updater) throws IOException {
        createParent(key);
        Path path = root.resolve(key);
        DISK.writeAtomically(path, updater.apply(findSize(key) < 0 ? null : Files.readAllBytes(path)));
    }

    @Override
    public void deleteBlobs(String directory, List<String> names) throws IOException {
        for (String name : names) {
            Files.delete(root.resolve(directory).resolve(name));
        }
        if (!names.isEmpty()) {
            DISK.syncDirectory(root.resolve(directory));
        }
    }

    @Override
    public @Nullable Lock tryLock() throws IOException {
        DirectoryLock lock = DirectoryLock.tryAcquire(root);
        return lock == null ? null : new FileLock(lock);
    }

    private Path createParent(String key) throws IOException {
        Path directory = requireNonNull(root.resolve(key).getParent());
        DISK.createDirectories(directory);
        return directory;
    }
}
