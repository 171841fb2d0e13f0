package io.seqstore.controller.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The file in {@code path.data} through which a controller asks an operator to accept a loss of metadata. The operator
 * accepts by renaming it. HTTP cannot serve here, because the users and their privileges are part of the metadata.
 */
public final class MetadataLossReport {
    private final Disk disk;
    private final Path path;
    private final Path acceptedPath;

    public MetadataLossReport(Path dataDirectory) {
        this(new LocalDisk(), dataDirectory);
    }

    public MetadataLossReport(Disk disk, Path dataDirectory) {
        this.disk = disk;
        path = dataDirectory.resolve("metadata-loss.txt");
        acceptedPath = dataDirectory.resolve("metadata-loss.accepted");
    }

    public void writeReport(String text) throws IOException {
        disk.writeAtomically(path, text.getBytes(UTF_8));
    }

    /** Returns null if the controller asks for nothing. */
    public @Nullable String readReport() throws IOException {
        try (DiskFile file = disk.openForRead(path)) {
            return new String(file.readBytes(0, Math.toIntExact(file.getSize())), UTF_8);
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    public void acceptLoss() throws IOException {
        disk.rename(path, acceptedPath);
    }

    /** Returns whether there is an acceptance that the controller has not yet acted on. */
    public boolean isAccepted() throws IOException {
        return disk.exists(acceptedPath);
    }

    public void deleteFiles() throws IOException {
        disk.deleteRecursively(path);
        disk.deleteRecursively(acceptedPath);
    }
}
