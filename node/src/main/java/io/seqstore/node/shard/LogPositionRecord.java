package io.seqstore.node.shard;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.controller.state.Command;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log position through which this process may have acknowledged operations, in a mapped file of {@code path.runtime}. It
 * outlives the process, no restore of a disk rolls it back, and an update is one store instruction. A record that is absent
 * or names an earlier incarnation proves nothing, so a failure to write one costs only time.
 */
final class LogPositionRecord {
    private static final Logger LOG = LoggerFactory.getLogger(LogPositionRecord.class);

    /** The position, the incarnation and the disk id. */
    private static final int RECORD_BYTES = 3 * Long.BYTES;

    private final Path directory;
    private final Path path;
    private final String nodeName;
    private volatile ByteBuffer mapping = ByteBuffer.allocate(RECORD_BYTES);

    LogPositionRecord(Path runtimeDirectory, String nodeName, Path dataDirectory) {
        directory = runtimeDirectory;
        path = RuntimeFile.resolvePath(runtimeDirectory, nodeName, dataDirectory.resolve("log.position"));
        this.nodeName = nodeName;
    }

    /** Returns what the previous process left, if anything. The caller holds the lock of the data directory. */
    Command.@Nullable RecordFinalPosition readFinalPosition() {
        try {
            byte[] bytes = Files.readAllBytes(path);
            if (bytes.length != RECORD_BYTES) {
                return null;
            }
            WireReader reader = new WireReader(bytes);
            long position = reader.readLong();
            return new Command.RecordFinalPosition(
                    nodeName, reader.readLong(), Long.toHexString(reader.readLong()), position);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            LOG.warn("cannot read [{}], so this start counts as one after a reboot: {}", path, e.toString());
            return null;
        }
    }

    /** Must return before {@code incarnation} appends to the log. */
    void beginIncarnation(long incarnation, long diskId, long position) {
        try {
            RuntimeFile.createPrivateDirectory(directory);
            Path newPath = path.resolveSibling(path.getFileName() + ".new");
            Files.write(
                    newPath,
                    new WireWriter()
                            .writeLong(position)
                            .writeLong(incarnation)
                            .writeLong(diskId)
                            .toByteArray());
            try (FileChannel channel = FileChannel.open(newPath, READ, WRITE)) {
                mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, RECORD_BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN);
            }
            // The record gets its name only once every later position reaches it.
            Files.move(newPath, path, ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn(
                    "cannot write [{}], so after a crash this node's copies wait for the others: {}",
                    path,
                    e.toString());
        }
    }

    /** Must precede each announcement of a durable position to a shard. */
    void updatePosition(long position) {
        mapping.putLong(0, position);
    }
}
