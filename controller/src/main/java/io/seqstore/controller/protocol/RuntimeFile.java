package io.seqstore.controller.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.FileLookups;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.RuntimeRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record of fixed length in {@code path.runtime}, which no restore of a disk rolls back. It is not synced: on a memory
 * file system it survives the process, and after a reboot it is absent instead of stale. Not thread-safe.
 */
public final class RuntimeFile implements RuntimeRecord {
    private static final Logger LOG = LoggerFactory.getLogger(RuntimeFile.class);

    private final Path directory;
    private final Path path;
    private byte[] lastRecord = new byte[0];
    private boolean failed;

    public RuntimeFile(Path directory, String nodeName, Path subject) {
        this.directory = directory;
        path = resolvePath(directory, nodeName, subject);
    }

    /** Returns a path in the shared {@code directory} that is unique to {@code nodeName} and the data path {@code subject}. */
    public static Path resolvePath(Path directory, String nodeName, Path subject) {
        String key = nodeName + subject.toAbsolutePath().normalize();
        return directory.resolve(subject.getFileName() + "-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
    }

    /** Fails for a directory that another user created. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        Files.setPosixFilePermissions(Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
    }

    /** Returns null if there is no record. */
    @Override
    public @Nullable WireReader readRecord() throws IOException {
        byte[] record = hasRecordFile() ? Files.readAllBytes(path) : new byte[0];
        return record.length > 0 ? new WireReader(record) : null;
    }

    /** Deletes the record if it cannot be written, and throws if that fails too. */
    @Override
    public void writeRecord(WireWriter writer) {
        byte[] record = writer.toByteArray();
        if (failed || Arrays.equals(record, lastRecord)) {
            return;
        }
        try {
            if (lastRecord.length == 0) {
                createPrivateDirectory(directory);
            }
            // An interrupt would abort a write to a FileChannel.
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                file.write(record);
            }
            lastRecord = record;
        } catch (IOException e) {
            LOG.warn("cannot write [{}], so the next start counts as one after a reboot: {}", path, e.toString());
            deleteRecord();
            failed = true;
        }
    }

    private void deleteRecord() {
        try {
            if (hasRecordFile()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean hasRecordFile() throws IOException {
        try {
            return FileLookups.isDirectory(directory) && FileLookups.exists(path);
        } catch (AccessDeniedException _) {
            return false; // The directory is another user's, so this node has never written to it.
        }
    }
}
