package io.seqstore.storage.io;

import io.seqstore.common.MappingBudget;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that is mapped on first use, so that a restart and a cold file cost nothing, and again after its {@link MappingBudget} has
 * evicted it. Thread-safe.
 */
public final class LazyMapping implements CheckedFile, MappingBudget.Evictable {
    private final Disk disk;
    private final Path path;
    private final byte @Nullable [] content;

    /** Null if the mapping must not be evicted. */
    private final @Nullable MappingBudget budget;

    private volatile @Nullable MappedFile mapping;

    /** Threads may race on it, which only changes the order of evictions. */
    private boolean used;

    /** A non-null {@code content} is used instead of a mapping. */
    public LazyMapping(Disk disk, Path path, byte @Nullable [] content) {
        this(disk, path, content, disk.findMappingBudget());
    }

    private LazyMapping(Disk disk, Path path, byte @Nullable [] content, @Nullable MappingBudget budget) {
        this.disk = disk;
        this.path = path;
        this.content = content;
        this.budget = budget;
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
        LazyMapping duplicate = new LazyMapping(disk, path, content, null);
        var _ = duplicate.mapFile();
        return duplicate;
    }

    @Override
    public byte[] readBytes(long offset, int length) throws IOException {
        byte[] bytes = readIfMapped(offset, length);
        if (bytes != null) {
            return bytes;
        }
        if (budget != null) {
            budget.evictExcess();
        }
        synchronized (this) {
            return mapFile().readBytes(offset, length);
        }
    }

    byte @Nullable [] readIfMapped(long offset, int length) {
        MappedFile current = mapping;
        if (current == null) {
            return null;
        }
        if (!used) { // A write on each read would move the cache line between processors.
            used = true;
        }
        try {
            return current.readBytes(offset, length);
        } catch (IllegalStateException _) {
            return null; // An eviction has closed the arena, which the JVM detects before any access.
        }
    }

    /** Maps the file, and returns whether no read needs the disk at present. */
    boolean checkResidency() throws IOException {
        if (budget != null) {
            budget.evictExcess();
        }
        synchronized (this) {
            return mapFile().isResident();
        }
    }

    private synchronized MappedFile mapFile() throws IOException {
        MappedFile current = mapping;
        if (current == null) {
            current = disk.mapFile(path);
            mapping = current;
            if (budget != null) {
                budget.addEvictable(this);
            }
        }
        return current;
    }

    @Override
    public boolean pollUse() {
        boolean wasUsed = used;
        used = false;
        return wasUsed;
    }

    @Override
    public void evictMapping() {
        close();
    }

    @Override
    public synchronized void close() {
        MappedFile current = mapping;
        mapping = null;
        if (current != null) {
            if (budget != null) {
                budget.removeEvictable(this);
            }
            current.close();
        }
    }
}
