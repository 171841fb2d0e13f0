package io.seqstore.node.snapshot;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.seqstore.common.FileLookups;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory that every node can reach: {@code snapshots/NAME} describes a snapshot, and {@code increments/} holds the data. Blocks. */
public final class Repository {
    private static final Logger LOGGER = LoggerFactory.getLogger(Repository.class);
    private static final Pattern VALID_NAME = Pattern.compile("[a-z0-9][a-z0-9_.+-]{0,199}");
    private static final String SNAPSHOT_SUFFIX = ".snapshot";
    private static final Disk DISK = new LocalDisk();

    /** All listings of a process together hold one description. */
    private static final Object LISTING_LOCK = new Object();

    private final Path directory;

    private Repository(Path directory) {
        this.directory = directory;
    }

    /** Opens {@code location}, which must lie within one of {@code allowedRoots}. A relative location starts at the first. */
    static Repository open(List<Path> allowedRoots, String location) {
        if (location.indexOf('\0') >= 0) {
            throw new StoreException(400, "repository_exception", "[location] must not contain a NUL character");
        }
        for (Path root : allowedRoots) {
            Path directory = root.resolve(location).normalize();
            if (directory.startsWith(root)) {
                return new Repository(directory);
            }
        }
        throw new StoreException(
                400, "repository_exception", "location [" + location + "] is not within path.repo=" + allowedRoots);
    }

    static String validateName(String name) {
        if (!VALID_NAME.matcher(name).matches()) {
            throw new StoreException(
                    400, "invalid_snapshot_name_exception", "name [" + name + "] must match " + VALID_NAME);
        }
        return name;
    }

    /**
     * Passes each snapshot that {@code nameFilter} accepts to {@code consumer}, one at a time because a description grows with
     * the cluster. One whose coordinator died is reported as failed.
     */
    public void visitSnapshots(Predicate<String> nameFilter, Consumer<Snapshot> consumer) throws IOException {
        for (String name : listSnapshotNames()) {
            try {
                if (nameFilter.test(name)) {
                    synchronized (LISTING_LOCK) {
                        Snapshot snapshot = readSnapshotFile(name);
                        consumer.accept(isInProgress(snapshot) ? checkCoordinator(snapshot) : snapshot);
                    }
                }
            } catch (NoSuchFileException deleted) {
                LOGGER.debug("snapshot [{}] was deleted during a listing", name);
            }
        }
    }

    /** Returns the names in alphabetical order. Only a directory that the file system reports as absent counts as empty. */
    public List<String> listSnapshotNames() throws IOException {
        try {
            return DISK.listNames(getSnapshotDirectory()).stream()
                    .filter(fileName -> fileName.endsWith(SNAPSHOT_SUFFIX))
                    .map(fileName -> fileName.substring(0, fileName.length() - SNAPSHOT_SUFFIX.length()))
                    .toList();
        } catch (NoSuchFileException absent) {
            return List.of();
        }
    }

    private Snapshot checkCoordinator(Snapshot inProgress) throws IOException {

        synchronized (Repository.class) {
            try (DirectoryLock lock = DirectoryLock.tryAcquire(directory)) {
                return lock == null ? inProgress : readEndedSnapshot(inProgress.name());
            } catch (FileSystemException failure) {
                // A repository that is mounted read-only can still be listed.
                LOGGER.debug("cannot check the coordinator of snapshot [{}]", inProgress.name(), failure);
                return inProgress;
            }
        }
    }

    /**
     * Deletes a snapshot, then the increments that no other snapshot needs. The others come from a listing that shows this
     * snapshot too, and each must be readable, so a failed look-up never passes for an empty repository.
     *
     * @param restoredUuids the snapshots that are being restored
     */
    void deleteSnapshot(String name, Set<String> restoredUuids) throws IOException {
        try (var _ = acquireLock()) {
            List<String> otherNames = new ArrayList<>(listSnapshotNames());
            if (!otherNames.remove(validateName(name))) {
                throw createMissingError(name);
            }
            if (!restoredUuids.isEmpty()
                    && restoredUuids.contains(readSnapshot(name).uuid())) {
                throw new StoreException(
                        503,
                        "concurrent_snapshot_execution_exception",
                        "snapshot [" + name + "] is being restored; complete the restore, or delete its indices");
            }
            Files.delete(resolveSnapshot(name));
            DISK.syncDirectory(getSnapshotDirectory());
            Set<Path> neededFiles = new HashSet<>();
            for (String otherName : otherNames) {
                readSnapshotFile(otherName)
                        .listIncrements()
                        .forEach(increment -> neededFiles.add(resolveIncrement(increment.fileId())));
            }
            for (String fileName : DISK.listNames(getIncrementDirectory())) {
                Path file = getIncrementDirectory().resolve(fileName);
                if (fileName.endsWith(IncrementFile.SUFFIX) && !neededFiles.contains(file)) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Excludes other snapshots and deletions, on any node. The lock ends with its process. */
    DirectoryLock acquireLock() throws IOException {
        DISK.createDirectories(getSnapshotDirectory());
        DISK.createDirectories(getIncrementDirectory());
        synchronized (Repository.class) {
            DirectoryLock lock = DirectoryLock.tryAcquire(directory);
            if (lock == null) {
                throw new StoreException(
                        503,
                        "concurrent_snapshot_execution_exception",
                        "a snapshot or a deletion is running in " + directory);
            }
            return lock;
        }
    }

    /** The caller holds the lock, so a snapshot that is still marked as in progress has failed. */
    Snapshot readEndedSnapshot(String name) throws IOException {
        Snapshot snapshot = readSnapshotFile(name);
        if (isInProgress(snapshot)) {
            snapshot = snapshot.withFailure("the coordinating node stopped");
            writeSnapshot(snapshot);
        }
        return snapshot;
    }

    public Snapshot readSnapshot(String name) throws IOException {
        try {
            return readSnapshotFile(name);
        } catch (NoSuchFileException absent) {
            throw createMissingError(name);
        }
    }

    private Snapshot readSnapshotFile(String name) throws IOException {
        WireReader reader = FileFormat.SNAPSHOT.readFile(DISK, resolveSnapshot(name));
        byte[] uncompressedJson = reader.readByteArray();
        try (InputStream json = reader.hasRemaining()
                ? new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(reader.readByteArray()))
                : new ByteArrayInputStream(uncompressedJson)) {
            return Json.MAPPER.readValue(json, Snapshot.class);
        }
    }

    /** The JSON repeats the mapping of every index, so it exists only in compressed form. Version 1 had it in the first field. */
    void writeSnapshot(Snapshot snapshot) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream json = new ZstdOutputStreamNoFinalizer(compressed)) {
            Json.MAPPER.writeValue(json, snapshot);
        }
        FileFormat.SNAPSHOT.writeFile(
                DISK,
                resolveSnapshot(snapshot.name()),
                writer -> writer.writeByteArray(new byte[0]).writeByteArray(compressed.toByteArray()));
    }

    /** Returns whether this node sees every file of {@code shard} at its full size.  */
    boolean containsFiles(Snapshot.Shard shard) throws IOException {
        for (Snapshot.Increment increment : shard.increments()) {
            BasicFileAttributes attributes = FileLookups.findAttributes(resolveIncrement(increment.fileId()));
            if (attributes == null || attributes.size() != increment.sizeBytes()) {
                return false;
            }
        }
        return true;
    }

    String getLocation() {
        return directory.toString();
    }

    Path resolveIncrement(UUID fileId) {
        return getIncrementDirectory().resolve(fileId + IncrementFile.SUFFIX);
    }

    public static StoreException createMissingError(String name) {
        return new StoreException(404, "snapshot_missing_exception", "snapshot [" + name + "] is missing");
    }

    private static boolean isInProgress(Snapshot snapshot) {
        return snapshot.outcome().state() == Snapshot.State.IN_PROGRESS;
    }

    private Path resolveSnapshot(String name) {
        return getSnapshotDirectory().resolve(validateName(name) + SNAPSHOT_SUFFIX);
    }

    private Path getSnapshotDirectory() {
        return directory.resolve("snapshots");
    }

    private Path getIncrementDirectory() {
        return directory.resolve("increments");
    }
}
