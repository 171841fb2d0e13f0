package io.seqstore.controller.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's durable term and last entry, kept outside its data directory. It is updated before another process
 * can learn of them, so a directory that reaches them is not an old image. It is not synced: on a memory file system
 * it survives the process, and after a reboot it is absent instead of stale. Not thread-safe.
 */
final class ProgressRecord {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressRecord.class);
    private static final int RECORD_BYTES = 3 * Long.BYTES;

    private final Path directory;
    private final Path path;
    private ByteBuffer lastRecord = ByteBuffer.allocate(0);
    private boolean failed;

    ProgressRecord(RaftOptions options) {
        directory = options.runtimeDirectory();
        String key = options.nodeName() + options.directory().toAbsolutePath().normalize();
        path = directory.resolve("controller-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
    }

    /** Classifies an intact directory whose term is {@code term} and whose log ends at {@code lastEntry}. */
    DirectoryState verifyProgress(long term, TermIndex lastEntry) throws IOException {
        if (!Files.isReadable(path) || Files.size(path) != RECORD_BYTES) {
            return DirectoryState.UNVERIFIED;
        }
        ByteBuffer record = ByteBuffer.wrap(Files.readAllBytes(path));
        return term >= record.getLong()
                        && lastEntry.compareTo(TermIndex.valueOf(record.getLong(), record.getLong())) >= 0
                ? DirectoryState.CURRENT
                : DirectoryState.REPLACED;
    }

    /** Deletes the record if it cannot be written, and throws if that fails too. */
    void recordProgress(long term, TermIndex lastEntry) {
        ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES)
                .putLong(term)
                .putLong(lastEntry.getTerm())
                .putLong(lastEntry.getIndex())
                .flip();
        if (failed || record.equals(lastRecord)) {
            return;
        }
        try {
            if (!lastRecord.hasRemaining()) {
                // This also fails for a directory that another user created.
                Files.setPosixFilePermissions(
                        Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
            }
            // Ratis interrupts its threads, which would abort a write to a FileChannel.
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                file.write(record.array());
            }
            lastRecord = record;
        } catch (IOException e) {
            LOG.warn("cannot write [{}], so the next start waits for the other controllers: {}", path, e.toString());
            deleteRecord();
            failed = true;
        }
    }

    void deleteRecord() {
        try {
            if (Files.exists(path)) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
