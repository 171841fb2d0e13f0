package io.seqstore.controller.recovery;

import io.seqstore.common.CorruptDataException;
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
    private final Path path;

    AcceptedLossFile(Disk disk, Path dataDirectory) {
        this.disk = disk;
        path = dataDirectory.resolve("metadata-loss.pending");
    }

    /** A corrupt file gives another id, with which the recovery is at worst repeated. */
    @Nullable
    AcceptMetadataLoss readLoss(RandomGenerator random) throws IOException {
        try {
            return disk.exists(path)
                    ? new AcceptMetadataLoss(
                            FileFormat.CLUSTER_STATE.readFileAtStart(disk, path).readLong())
                    : null;
        } catch (CorruptDataException e) {
            return new AcceptMetadataLoss(random.nextLong());
        }
    }

    void writeLoss(@Nullable AcceptMetadataLoss loss) {
        try {
            if (loss == null) {
                disk.deleteRecursively(path);
            } else {
                FileFormat.CLUSTER_STATE.writeFile(disk, path, writer -> writer.writeLong(loss.acceptanceId()));
            }
        } catch (IOException e) {
            LOG.warn("cannot update [{}]: {}", path, e.toString());
        }
    }
}
