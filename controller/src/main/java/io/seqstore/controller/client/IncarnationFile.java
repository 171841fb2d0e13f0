package io.seqstore.controller.client;

import io.seqstore.common.CorruptDataException;
import io.seqstore.controller.protocol.StateFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Records on a disk the node's oldest trusted incarnation, which tells the disk from those that it replaced. */
public final class IncarnationFile {
    private final Path path;
    private final long recordedIncarnation;

    public IncarnationFile(Path dataDirectory) throws IOException {
        path = dataDirectory.resolve("node.incarnation");
        recordedIncarnation = readIncarnation(path);
    }

    /** Returns the value at process start. */
    public long getIncarnation() {
        return recordedIncarnation;
    }

    /** Must return before the process appends to its log. */
    public void recordIncarnation(long incarnation) {
        try {
            if (incarnation != recordedIncarnation) {
                StateFile.writeFile(path, writer -> writer.writeLong(incarnation));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long readIncarnation(Path path) throws IOException {
        try {
            return StateFile.readFile(path).readLong();
        } catch (NoSuchFileException e) {
            return Long.MAX_VALUE; // No process has joined a cluster from this disk, so it has no copy to distrust.
        } catch (CorruptDataException e) {
            return 0;
        }
    }
}
