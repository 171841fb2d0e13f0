package io.seqstore.storage.io;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;

/** Bounds the number of files that a node keeps open for reading. Thread-safe. */
public final class OpenFileCache {
    private static final int MAX_OPEN_FILE_COUNT = 256;

    private final Disk disk;
    private final Cache<Handle, DiskFile> openFiles = Caffeine.newBuilder()
            .maximumSize(MAX_OPEN_FILE_COUNT)
            .executor(Runnable::run)
            .<Handle, DiskFile>removalListener((handle, file, cause) -> closeFile(requireNonNull(file)))
            .build();

    public OpenFileCache(Disk disk) {
        this.disk = disk;
    }

    public Handle createHandle(Path path) {
        return new Handle(path);
    }

    private static void closeFile(DiskFile file) {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A file that is opened on demand. */
    public final class Handle implements ReadableFile {
        private final Path path;

        private Handle(Path path) {
            this.path = path;
        }

        @Override
        public LazyMapping openMapping() throws IOException {
            return createLazyMapping().openMapping();
        }

        LazyMapping createLazyMapping() {
            return new LazyMapping(disk, path, null);
        }

        @Override
        public byte[] readBytes(long offset, int length) throws IOException {
            while (true) {
                DiskFile file = openFile();
                try {
                    return file.readBytes(offset, length);
                } catch (ClosedChannelException e) {
                    // An eviction, or an interrupt of any reader, closes the shared channel.
                    openFiles.asMap().remove(this, file);
                    if (e instanceof ClosedByInterruptException) {
                        throw e;
                    }
                } catch (EOFException e) {
                    throw e;
                } catch (IOException e) {
                    throw new UnreadableFileException("cannot read offset=" + offset + " of " + path + ": " + e, e);
                }
            }
        }

        private DiskFile openFile() throws IOException {
            DiskFile file = openFiles.getIfPresent(this);
            if (file == null) {
                file = disk.openForRead(path);
                openFiles.put(this, file);
            }
            return file;
        }

        @Override
        public void close() {
            openFiles.invalidate(this);
        }
    }
}
