package io.seqstore.controller.client;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the last incarnation that ran on a disk, which distinguishes the disk from images of earlier runs. */
public final class IncarnationFile {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationFile.class);

    private final Disk disk;
    private final Path path;
    private final long recordedIncarnation;

    public IncarnationFile(Disk disk, Path dataDirectory) throws IOException {
        this.disk = disk;
        path = dataDirectory.resolve("node.incarnation");
        recordedIncarnation = readIncarnation();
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
                FileFormat.CLUSTER_STATE.writeFile(disk, path, encoder);
            } catch (IOException e) {
                // A node must be able to join with a full disk, or it could never learn that its files may be deleted.
                LOG.warn("cannot replace [{}], so it is overwritten: {}", path, e.toString());
                try (DiskFile file = disk.openForWrite(path)) {
                    file.write(0, ByteBuffer.wrap(FileFormat.CLUSTER_STATE.encodeContent(encoder)));
                    file.sync();
                }
                // The failed attempt may have renamed the file.
                disk.syncDirectory(requireNonNull(path.toAbsolutePath().getParent()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long readIncarnation() throws IOException {
        try {
            return FileFormat.CLUSTER_STATE.readFileAtStart(disk, path).readLong();
        } catch (NoSuchFileException e) {
            return Long.MAX_VALUE; // No process has joined a cluster from this disk, so it has no copy to distrust.
        } catch (CorruptDataException e) {
            return 0;
        }
    }
}
