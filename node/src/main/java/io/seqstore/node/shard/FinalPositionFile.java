package io.seqstore.node.shard;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.state.Command;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The final position of the last process that shut down on this disk, which may have had no controller quorum to send it to. The
 * controllers ignore it once a later incarnation has registered, so it is never deleted and is harmless in an image. A failure to
 * read or write it costs only time.
 */
final class FinalPositionFile {
    private static final Logger LOG = LoggerFactory.getLogger(FinalPositionFile.class);

    private final Disk disk;
    private final Path path;

    FinalPositionFile(Disk disk, Path dataDirectory) {
        this.disk = disk;
        path = dataDirectory.resolve("node.final_position");
    }

    /** The incarnation must acknowledge nothing after this call. */
    void writePosition(Command.RecordFinalPosition position) {
        try {
            FileFormat.CLUSTER_STATE.writeFile(
                    disk,
                    path,
                    writer -> writer.writeLong(position.incarnation())
                            .writeString(position.diskId())
                            .writeLong(position.logPosition()));
        } catch (IOException e) {
            LOG.warn("cannot write [{}], so a reboot may count as a power loss: {}", path, e.toString());
        }
    }

    Command.@Nullable RecordFinalPosition readPosition(String nodeName) {
        try {
            WireReader reader = FileFormat.CLUSTER_STATE.readFile(disk, path);
            return new Command.RecordFinalPosition(nodeName, reader.readLong(), reader.readString(), reader.readLong());
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException | CorruptDataException e) {
            LOG.warn("cannot read [{}], so this start may count as one after a power loss: {}", path, e.toString());
            return null;
        }
    }
}
