package io.seqstore.node.snapshot;

import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A directory that every node can reach: {@code snapshots/NAME} describes a snapshot, and {@code increments/} holds the data. Blocks. */
public final class Repository {
    private static final Pattern VALID_NAME = Pattern.compile("[a-z0-9][a-z0-9_.+-]{0,199}");
    private static final String SNAPSHOT_SUFFIX = ".snapshot";
    private static final Disk DISK = new LocalDisk();

    private final Path directory;

    private Repository(Path directory) {
        this.directory = directory;
    }

    /** Opens {@code location}, which must lie within one of {@code allowedRoots}. A relative location starts at the first. */
    static Repository open(List<Path> allowedRoots, String location) {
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

    /** Returns all snapshots, oldest first. One whose coordinator died is reported as failed. */
    public List<Snapshot> listSnapshots() throws IOException {
        List<Snapshot> snapshots = readSnapshots();
        if (snapshots.stream().anyMatch(Repository::isInProgress) && Files.isWritable(directory)) {
            synchronized (Repository.class) {
                try (DirectoryLock lock = DirectoryLock.tryAcquire(directory)) {
                    return lock == null ? snapshots : failAbandonedSnapshots();
                }
            }
        }
        return snapshots;
    }

    /** Deletes a snapshot, then the increments that no other snapshot needs. */
    public void deleteSnapshot(String name) throws IOException {
        try (var _ = acquireLock()) {
            Files.delete(resolveExistingSnapshot(name));
            DISK.syncDirectory(getSnapshotDirectory());
            Set<Path> neededFiles = readSnapshots().stream()
                    .flatMap(snapshot -> snapshot.listIncrements().stream())
                    .map(increment -> resolveIncrement(increment.fileId()))
                    .collect(Collectors.toSet());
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

    /** Returns all snapshots. The caller holds the lock, so none of them is really in progress. */
    List<Snapshot> failAbandonedSnapshots() throws IOException {
        for (Snapshot snapshot : readSnapshots()) {
            if (isInProgress(snapshot)) {
                writeSnapshot(snapshot.withFailure("the coordinating node stopped"));
            }
        }
        return readSnapshots();
    }

    public Snapshot readSnapshot(String name) throws IOException {
        return Json.MAPPER.readValue(
                FileFormat.SNAPSHOT
                        .readFile(DISK, resolveExistingSnapshot(name))
                        .readByteArray(),
                Snapshot.class);
    }

    void writeSnapshot(Snapshot snapshot) throws IOException {
        byte[] json = Json.MAPPER.writeValueAsBytes(snapshot);
        FileFormat.SNAPSHOT.writeFile(DISK, resolveSnapshot(snapshot.name()), writer -> writer.writeByteArray(json));
    }

    /** Returns whether this node sees every file of {@code shard} at its full size. */
    boolean containsFiles(Snapshot.Shard shard) {
        return shard.increments().stream()
                .allMatch(increment ->
                        resolveIncrement(increment.fileId()).toFile().length() == increment.sizeBytes());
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

    private List<Snapshot> readSnapshots() throws IOException {
        List<Snapshot> snapshots = new ArrayList<>();
        for (String fileName :
                DISK.exists(getSnapshotDirectory()) ? DISK.listNames(getSnapshotDirectory()) : List.<String>of()) {
            if (fileName.endsWith(SNAPSHOT_SUFFIX)) {
                snapshots.add(readSnapshot(fileName.substring(0, fileName.length() - SNAPSHOT_SUFFIX.length())));
            }
        }
        snapshots.sort(Comparator.comparingLong(Snapshot::startMillis));
        return snapshots;
    }

    private static boolean isInProgress(Snapshot snapshot) {
        return snapshot.outcome().state() == Snapshot.State.IN_PROGRESS;
    }

    private Path resolveExistingSnapshot(String name) throws IOException {
        if (!DISK.exists(resolveSnapshot(name))) {
            throw createMissingError(name);
        }
        return resolveSnapshot(name);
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
