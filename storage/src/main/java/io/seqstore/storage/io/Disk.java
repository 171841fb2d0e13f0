package io.seqstore.storage.io;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.MappingBudget;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A thread-safe file system. Creating, renaming or deleting an entry is durable after {@link #syncDirectory}. */
public interface Disk {
    /** Opens {@code path} for reading and writing, creating it if absent. */
    DiskFile openForWrite(Path path) throws IOException;

    DiskFile openForRead(Path path) throws IOException;

    /** Maps a file that no longer changes. */
    MappedFile mapFile(Path path) throws IOException;

    /** Returns the budget that counts the results of {@link #mapFile}, or null if they are no mappings of the kernel. */
    default @Nullable MappingBudget findMappingBudget() {
        return null;
    }

    /** Returns false only if the entry is absent. A failed look-up throws. */
    boolean exists(Path path) throws IOException;

    /** Returns the sorted names of the entries in {@code directory}. */
    List<String> listNames(Path directory) throws IOException;

    /** Creates one directory, whose parent exists. */
    void createDirectory(Path directory) throws IOException;

    /** Atomically renames {@code source} within its directory, replacing a file at {@code target}. */
    void rename(Path source, Path target) throws IOException;

    /** Creates a hard link to the file {@code existing}. */
    void createLink(Path link, Path existing) throws IOException;

    /** Deletes a file, or a directory with its contents, if it exists. */
    void deleteRecursively(Path path) throws IOException;

    void syncDirectory(Path directory) throws IOException;

    /** Returns the free space of the file system that holds {@code directory}. */
    long getUsableBytes(Path directory) throws IOException;

    /** Durably creates {@code directory} and its missing parents. */
    default void createDirectories(Path directory) throws IOException {
        if (!exists(directory)) {
            Path parent = getParent(directory);
            createDirectories(parent);
            createDirectory(directory);
            syncDirectory(parent);
        }
    }

    /** Durably replaces {@code path}. After a crash it has either the old or the new content. */
    default void writeAtomically(Path path, byte[] content) throws IOException {
        streamAtomically(path, output -> output.write(content));
    }

    /** As {@link #writeAtomically}, for content that is not in one array. Returns the size of the file. */
    default long streamAtomically(Path path, ContentWriter content) throws IOException {
        long size;
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        deleteRecursively(temporaryPath);
        try (DiskFile file = openForWrite(temporaryPath)) {
            var output = new BufferedOutputStream(new DiskFileOutputStream(file), 64 << 10);
            content.writeContent(output);
            output.flush();
            size = file.getSize();
            file.sync();
        }
        rename(temporaryPath, path);
        syncDirectory(getParent(path));
        return size;
    }

    @FunctionalInterface
    interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

    private static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
