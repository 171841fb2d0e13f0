package io.seqstore.node.shard;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.controller.state.Command;
import io.seqstore.storage.io.DirectoryLock;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log position through which this process may have acknowledged operations, in a mapped file of {@code path.runtime}. It
 * outlives the process, no restore of a disk rolls it back, and an update is one store instruction. A record that is absent
 * or names an earlier incarnation proves nothing, so a failure to write one costs only time.
 *
 * <p>A process can end after its registration is committed, but before it knows its incarnation. So until then, the file lists
 * the ids of the processes that have appended nothing. No such list has the length of a position record.
 *
 * <p>A clone of the node in another container can share the file, so a position is final only once its writer has released a lock.
 */
final class LogPositionRecord implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogPositionRecord.class);

    /** The position, the incarnation and the disk id. */
    private static final int RECORD_BYTES = 3 * Long.BYTES;

    /** The length of the list takes one byte. */
    private static final int MAX_PROCESS_COUNT = Byte.MAX_VALUE;

    private final Path directory;
    private final Path path;
    private final String nodeName;
    private volatile ByteBuffer mapping = ByteBuffer.allocate(RECORD_BYTES);
    private volatile boolean processListed;
    private volatile @Nullable DirectoryLock writerLock;

    LogPositionRecord(Path runtimeDirectory, String nodeName, Path dataDirectory) {
        directory = runtimeDirectory;
        path = RuntimeFile.resolvePath(runtimeDirectory, nodeName, dataDirectory.resolve("log.position"));
        this.nodeName = nodeName;
    }

    /** Returns what the previous process left, if anything. The caller holds the lock of the data directory. */
    Command.@Nullable RecordFinalPosition readFinalPosition() {
        byte[] bytes;
        try (var _ = acquireLock()) {
            bytes = readRecord();
        } catch (IOException e) {
            LOG.warn("cannot lock [{}], so this start counts as one after a reboot: {}", path, e.toString());
            return null;
        }
        if (bytes.length != RECORD_BYTES) {
            return null;
        }
        WireReader reader = new WireReader(bytes);
        long position = reader.readLong();
        return new Command.RecordFinalPosition(
                nodeName, reader.readLong(), Long.toHexString(reader.readLong()), position);
    }

    /** Adds {@code processId} to the processes that have appended nothing, and returns the earlier ones. */
    List<Long> beginRegistration(long processId) {
        byte[] bytes = readRecord();
        List<Long> earlierIds = bytes.length > 0 && bytes.length == 1 + bytes[0] * Long.BYTES
                ? new WireReader(bytes).readList(WireReader::readLong)
                : List.of();
        List<Long> ids = Stream.concat(Stream.of(processId), earlierIds.stream())
                .limit(MAX_PROCESS_COUNT)
                .toList();
        try (var _ = acquireLock()) {
            Files.move(
                    writeNewFile(new WireWriter().writeCollection(ids, (id, writer) -> writer.writeLong(id))),
                    path,
                    ATOMIC_MOVE);
            processListed = true;
        } catch (IOException e) {
            LOG.warn(
                    "cannot write [{}], so a crash during the registration counts as a reboot: {}", path, e.toString());
        }
        return earlierIds;
    }

    /** Must return before {@code incarnation} appends to the log. */
    void beginIncarnation(long incarnation, long diskId, long position) {
        try {
            writerLock = acquireLock();
            Path newPath = writeNewFile(
                    new WireWriter().writeLong(position).writeLong(incarnation).writeLong(diskId));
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
            if (processListed) {
                deleteProcessList();
            }
        }
    }

    /** Must precede each announcement of a durable position to a shard. */
    void updatePosition(long position) {
        mapping.putLong(0, position);
    }

    /** Must follow the last {@link #updatePosition}. */
    @Override
    public void close() throws IOException {
        DirectoryLock lock = writerLock;
        if (lock != null) {
            lock.close();
        }
    }

    private DirectoryLock acquireLock() throws IOException {
        RuntimeFile.createPrivateDirectory(directory);
        DirectoryLock lock = DirectoryLock.tryAcquire(directory, path.getFileName() + ".lock");
        if (lock == null) {
            throw new IOException("a process with the same node.name, path.data and path.runtime is running");
        }
        return lock;
    }

    private byte[] readRecord() {
        try {
            return Files.readAllBytes(path);
        } catch (NoSuchFileException _) {
            return new byte[0];
        } catch (IOException e) {
            LOG.warn("cannot read [{}], so this start counts as one after a reboot: {}", path, e.toString());
            return new byte[0];
        }
    }

    private Path writeNewFile(WireWriter content) throws IOException {
        RuntimeFile.createPrivateDirectory(directory);
        return Files.write(path.resolveSibling(path.getFileName() + ".new"), content.toByteArray());
    }

    /** Throws if it fails, because a process that is listed must not append. */
    private void deleteProcessList() {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot replace or delete [" + path + "] in path.runtime", e);
        }
    }
}
