package io.seqstore.controller.recovery;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.client.IncarnationFile;
import io.seqstore.controller.state.Command.AcceptMetadataLoss;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an accepted loss until it is committed. A failed write is only logged, since such a disk takes no part in Raft. */
final class AcceptedLossFile {
    private static final Logger LOG = LoggerFactory.getLogger(AcceptedLossFile.class);

    private final Disk disk;
    private final Path dataDirectory;
    private final Path path;

    AcceptedLossFile(Disk disk, Path dataDirectory) {
        this.disk = disk;
        this.dataDirectory = dataDirectory;
        path = dataDirectory.resolve("metadata-loss.pending");
    }

    /**
     * Discards a loss after which the node has registered, as under release 0.2.0, because a leader has then served. A corrupt file
     * gives another id, with which the recovery is at worst repeated.
     */
    @Nullable
    AcceptMetadataLoss readLoss(RandomGenerator random) throws IOException {
        try {
            if (!disk.exists(path)) {
                return null;
            }
            WireReader reader = FileFormat.CLUSTER_STATE.readFileAtStart(disk, path);
            var loss = new AcceptMetadataLoss(reader.readLong());
            if (reader.hasRemaining() && reader.readLong() < readIncarnation()) {
                LOG.info("deleting [{}]: the cluster has served metadata since", path);
                writeLoss(null);
                return null;
            }
            return loss;
        } catch (CorruptDataException e) {
            return new AcceptMetadataLoss(random.nextLong());
        }
    }

    void writeLoss(@Nullable AcceptMetadataLoss loss) {
        try {
            if (loss == null) {
                disk.deleteRecursively(path);
            } else {
                long incarnation = readIncarnation();
                FileFormat.CLUSTER_STATE.writeFile(
                        disk,
                        path,
                        writer -> writer.writeLong(loss.acceptanceId()).writeLong(incarnation));
            }
        } catch (IOException e) {
            LOG.warn("cannot update [{}]: {}", path, e.toString());
        }
    }

    /** Returns 0 if none is recorded. */
    private long readIncarnation() throws IOException {
        long incarnation = new IncarnationFile(disk, dataDirectory).getIncarnation();
        return incarnation == Long.MAX_VALUE ? 0 : incarnation;
    }
}
