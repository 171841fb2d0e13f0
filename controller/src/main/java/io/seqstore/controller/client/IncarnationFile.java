package io.seqstore.controller.client;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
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

/** Records the last incarnation that ran on a disk, which distinguishes the disk from images of earlier runs, and its stop. */
public final class IncarnationFile {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationFile.class);

    private final Disk disk;
    private final Path path;
    private final Path stopPath;
    private final long recordedIncarnation;

    /** The final log position of {@link #recordedIncarnation}, or {@code Long.MAX_VALUE} unless it stopped in order. */
    private final long stopPosition;

    public IncarnationFile(Disk disk, Path dataDirectory) throws IOException {
        this.disk = disk;
        path = dataDirectory.resolve("node.incarnation");
        stopPath = dataDirectory.resolve("node.stop");
        recordedIncarnation = readIncarnation();
        stopPosition = readStopPosition();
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

    /** Returns whether the incarnation at process start stopped in order, at or before {@code logPosition}. */
    public boolean followsOrderlyStop(long logPosition) {
        return logPosition >= stopPosition;
    }

    /** {@code incarnation} must acknowledge nothing after this call. Without the record, the stop counts as a power loss. */
    public void recordStop(long incarnation, long logPosition) {
        try {
            FileFormat.CLUSTER_STATE.writeFile(
                    disk, stopPath, writer -> writer.writeLong(incarnation).writeLong(logPosition));
        } catch (IOException e) {
            LOG.warn("cannot write [{}]: {}", stopPath, e.toString());
        }
    }

    private long readStopPosition() {
        try {
            WireReader reader = FileFormat.CLUSTER_STATE.readFileAtStart(disk, stopPath);
            return reader.readLong() == recordedIncarnation ? reader.readLong() : Long.MAX_VALUE;
        } catch (IOException | CorruptDataException _) {
            return Long.MAX_VALUE;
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
