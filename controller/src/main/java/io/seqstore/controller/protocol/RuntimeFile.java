package io.seqstore.controller.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.FileLookups;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.RuntimeRecord;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record of fixed length in {@code path.runtime}, which no restore of a disk rolls back. It is not synced: on a memory
 * file system it survives the process, and after a reboot it is absent instead of stale. Not thread-safe.
 */
public final class RuntimeFile implements RuntimeRecord {
    private static final Logger LOG = LoggerFactory.getLogger(RuntimeFile.class);

    private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");
    private static final String BOOT_PREFIX = "seqstore-boot.";
    private static final String IDENTITY_NAME = "seqstore-identity";
    private static final Pattern RECORD_NAME =
            Pattern.compile("[a-z.]+-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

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

    /** Must precede each use of {@code directory}, in case it is a copy, or on a disk, where a power loss leaves stale records. */
    public static void deleteRecordsOfOtherBoots(Path directory) throws IOException {
        if (FileLookups.exists(BOOT_ID_PATH)) {
            deleteRecordsOfOtherBoots(directory, Files.readString(BOOT_ID_PATH).strip());
        }
    }

    /** Nodes that share {@code directory} can delete each other's new records, which costs only time. */
    static void deleteRecordsOfOtherBoots(Path directory, String bootId) throws IOException {
        Path marker = directory.resolve(BOOT_PREFIX + bootId);
        try {
            createPrivateDirectory(directory);
            marker = directory.resolve(BOOT_PREFIX + bootId + "." + readDirectoryId(directory));
            Files.write(marker, new byte[0]);
            new LocalDisk().syncDirectory(directory);
        } catch (IOException e) {
            LOG.warn("cannot write [{}]: {}", marker, e.toString());
        }
        deleteRecordsOfOtherMarkers(directory, marker);
    }

    /** Returns an id that no copy of the files keeps. The directory's own creation time can be that of its last change. */
    private static UUID readDirectoryId(Path directory) throws IOException {
        Path path = Files.write(directory.resolve(IDENTITY_NAME), new byte[0], StandardOpenOption.CREATE);
        return UUID.nameUUIDFromBytes(new TreeMap<>(Files.readAttributes(path, "unix:dev,ino,creationTime"))
                .toString()
                .getBytes(UTF_8));
    }

    private static void deleteRecordsOfOtherMarkers(Path directory, Path marker) throws IOException {
        List<Path> paths;
        try {
            paths = new LocalDisk()
                    .listNames(directory).stream().map(directory::resolve).toList();
        } catch (FileSystemException _) {
            return; // No record can be read there either.
        }
        List<Path> otherMarkers = paths.stream()
                .filter(path -> path.getFileName().toString().startsWith(BOOT_PREFIX) && !path.equals(marker))
                .toList();
        if (!otherMarkers.isEmpty()) {
            // The markers go last, so that an interrupted call is repeated.
            for (Path path : Stream.concat(
                            paths.stream()
                                    .filter(path -> RECORD_NAME
                                            .matcher(path.getFileName().toString())
                                            .matches()),
                            otherMarkers.stream())
                    .toList()) {
                Files.deleteIfExists(path);
            }
        }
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
