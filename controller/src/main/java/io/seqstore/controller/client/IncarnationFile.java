package io.seqstore.controller.client;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.StateFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the last incarnation that ran on a disk, which distinguishes the disk from images of earlier runs. */
public final class IncarnationFile {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationFile.class);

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
        Consumer<WireWriter> encoder = writer -> writer.writeLong(incarnation);
        try {
            try {
                StateFile.writeFile(path, encoder);
            } catch (IOException e) {
                // A node must be able to join with a full disk, or it could never learn that its files may be deleted.
                LOG.warn("cannot replace [{}], so it is overwritten: {}", path, e.toString());
                StateFile.overwriteFile(path, encoder);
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
