package io.seqstore.controller.protocol;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/**
 * The file in {@code path.data} through which a controller asks an operator to accept a loss of metadata. The operator
 * accepts by renaming it. HTTP cannot serve here, because the users and their privileges are part of the metadata.
 */
public final class MetadataLossReport {
    private final Path path;
    private final Path acceptedPath;

    public MetadataLossReport(Path dataDirectory) {
        path = dataDirectory.resolve("metadata-loss.txt");
        acceptedPath = dataDirectory.resolve("metadata-loss.accepted");
    }

    public void writeReport(String text) throws IOException {
        Path temporaryPath = Files.writeString(Path.of(path + ".tmp"), text);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns null if the controller asks for nothing. */
    public @Nullable String readReport() throws IOException {
        try {
            return Files.readString(path);
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    public void acceptLoss() throws IOException {
        Files.move(path, acceptedPath, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns whether there is an acceptance that the controller has not yet acted on. */
    public boolean isAccepted() {
        return Files.exists(acceptedPath);
    }

    public void deleteFiles() throws IOException {
        Files.deleteIfExists(path);
        Files.deleteIfExists(acceptedPath);
    }
}
