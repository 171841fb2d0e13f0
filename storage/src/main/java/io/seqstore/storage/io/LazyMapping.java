package io.seqstore.storage.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file that is mapped on first use, so that a restart and a cold file cost nothing. Thread-safe. */
public final class LazyMapping implements CheckedFile {
    private final Disk disk;
    private final Path path;
    private final byte @Nullable [] content;
    private volatile @Nullable MappedFile mapping;

    /** A non-null {@code content} is used instead of a mapping. */
    public LazyMapping(Disk disk, Path path, byte @Nullable [] content) {
        this.disk = disk;
        this.path = path;
        this.content = content;
        mapping = content == null ? null : new MappedFile(MemorySegment.ofArray(content), () -> {});
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public boolean isGrowing() {
        return content != null;
    }

    @Override
    public LazyMapping openMapping() throws IOException {
        LazyMapping duplicate = new LazyMapping(disk, path, content);
        var _ = duplicate.mapFile();
        return duplicate;
    }

    @Override
    public byte[] readBytes(long offset, int length) throws IOException {
        MappedFile current = mapping;
        return (current != null ? current : mapFile()).readBytes(offset, length);
    }

    synchronized MappedFile mapFile() throws IOException {
        MappedFile current = mapping;
        if (current == null) {
            current = disk.mapFile(path);
            mapping = current;
        }
        return current;
    }

    @Override
    public synchronized void close() {
        MappedFile current = mapping;
        mapping = null;
        if (current != null) {
            current.close();
        }
    }
}
