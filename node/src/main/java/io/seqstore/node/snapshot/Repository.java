package io.seqstore.node.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.seqstore.common.CorruptDataException;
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
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory that every node can reach: {@code snapshots/NAME} describes a snapshot, and {@code increments/} holds the data. Blocks. */
public final class Repository {
    private static final Logger LOGGER = LoggerFactory.getLogger(Repository.class);
    private static final Pattern VALID_NAME = Pattern.compile("[a-z0-9][a-z0-9_.+-]{0,199}");
    private static final String SNAPSHOT_SUFFIX = ".snapshot";
    private static final String ID_FILE_NAME = "repository.id";
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(30);
    private static final Disk DISK = new LocalDisk();

    private static final Map<Path, Monitors> MONITORS = new ConcurrentHashMap<>();

    /** Per directory, so that a hung mount blocks no other. Its listings together hold one description. */
    private record Monitors(Object listings, Object lockAttempts) {}

    private final Path directory;
    private final Monitors monitors;

    private Repository(Path directory) {
        this.directory = directory;
        monitors = MONITORS.computeIfAbsent(directory, _ -> new Monitors(new Object(), new Object()));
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

    /** Creates the directories. Returns false if they exist, in which case the location may be read-only. */
    boolean createDirectories() throws IOException {
        return callBlocking(() -> {
            boolean isNew = !FileLookups.exists(getSnapshotDirectory());
            if (isNew) {
                DISK.createDirectories(getSnapshotDirectory());
            }
            return isNew;
        });
    }

    /** Returns the random id that tells this directory from another at the same path, and creates it if there is none. */
    String initializeId() throws IOException {
        return callBlocking(() -> {
            if (findId() == null) {
                try (var _ = acquireLock()) {
                    String id = Objects.requireNonNullElse(
                            findId(), UUID.randomUUID().toString());
                    DISK.writeAtomically(directory.resolve(ID_FILE_NAME), id.getBytes(UTF_8));
                }
            }
            return Objects.requireNonNull(findId());
        });
    }

    /** Fails unless the repository exists and has {@code expectedId}, if that is known: a mount point without its share has neither. */
    void verifyId(@Nullable String expectedId) throws IOException {
        if (!RepositoryThreads.callAction(
                directory,
                VERIFICATION_TIMEOUT,
                () -> FileLookups.exists(getSnapshotDirectory())
                        && (expectedId == null || expectedId.equals(findId())))) {
            throw new StoreException(
                    500,
                    "repository_verification_exception",
                    "location [" + directory
                            + "] is not the registered repository; mount it on every node, or unregister the repository and register it again");
        }
    }

    boolean hasId() throws IOException {
        return callBlocking(() -> findId() != null);
    }

    @Nullable
    String findId() throws IOException {
        Path file = directory.resolve(ID_FILE_NAME);
        return FileLookups.exists(file) ? Files.readString(file) : null;
    }

    boolean isLockedByThisProcess() throws IOException {
        return callBlocking(() -> DirectoryLock.isHeldByThisProcess(directory));
    }

    private <T> T callBlocking(Callable<T> action) throws IOException {
        return RepositoryThreads.callAction(directory, ShardTasks.TASK_TIMEOUT, action);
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
                    synchronized (monitors.listings) {
                        Snapshot snapshot = readListedSnapshot(name);
                        consumer.accept(
                                isInProgress(snapshot) ? callBlocking(() -> checkCoordinator(snapshot)) : snapshot);
                    }
                }
            } catch (NoSuchFileException deleted) {
                LOGGER.debug("snapshot [{}] was deleted during a listing", name);
            }
        }
    }

    /** Returns the names in alphabetical order. */
    public List<String> listSnapshotNames() throws IOException {
        return callBlocking(() -> DISK.listNames(getSnapshotDirectory())).stream()
                .filter(fileName -> fileName.endsWith(SNAPSHOT_SUFFIX))
                .map(fileName -> fileName.substring(0, fileName.length() - SNAPSHOT_SUFFIX.length()))
                .toList();
    }

    private Snapshot checkCoordinator(Snapshot inProgress) throws IOException {

        synchronized (monitors.lockAttempts) {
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
     * Deletes the increments that no other snapshot needs, then the snapshot. The others come from a listing that shows this
     * snapshot too, and each must be readable, so a failed look-up never passes for an empty repository.
     *
     * @param restoredUuidsSupplier gives the snapshots whose restore in this cluster is incomplete
     * @param lockVerifier throws if the lock does not exclude other nodes
     */
    void deleteSnapshot(String name, Supplier<Set<String>> restoredUuidsSupplier, IOConsumer<Repository> lockVerifier)
            throws IOException {
        callBlocking(() -> {
            try (var _ = acquireLock();
                    var snapshotLock = SnapshotLocks.tryAcquire(resolveSnapshotLock(name), false)) {
                Set<String> restoredUuids = restoredUuidsSupplier.get();
                List<String> otherNames = new ArrayList<>(listSnapshotNames());
                if (!otherNames.remove(validateName(name))) {
                    throw createMissingError(name);
                }
                if (snapshotLock == null
                        || (!restoredUuids.isEmpty()
                                && restoredUuids.contains(readSnapshot(name).uuid()))) {
                    throw new StoreException(
                            503,
                            "concurrent_snapshot_execution_exception",
                            "snapshot [" + name + "] is being restored; complete the restore, or delete its indices");
                }
                lockVerifier.accept(this);
                recordDeletion(name);
                deleteUnusedIncrements(otherNames);
                Files.deleteIfExists(resolveSnapshot(name));
                Files.deleteIfExists(resolveSnapshotLock(name));
                DISK.syncDirectory(getSnapshotDirectory());
                return name;
            }
        });
    }

    /** Makes the snapshot unrestorable but keeps it listed, so that an interrupted deletion can be repeated. */
    private void recordDeletion(String name) throws IOException {
        try {
            writeSnapshot(describeFailure(name, "its deletion is incomplete; if that was interrupted, repeat it"));
        } catch (IOException failure) {
            // A deletion must also work in a full repository.
            LOGGER.warn("cannot record the deletion of snapshot [{}]: {}", name, failure.toString());
            Files.delete(resolveSnapshot(name));
            DISK.syncDirectory(getSnapshotDirectory());
        }
    }

    /** Keeps {@code snapshot} from being deleted, by any cluster, until the result is closed or the process ends. */
    Closeable acquireRestoreLock(Snapshot snapshot) throws IOException {
        return callBlocking(() -> {
            createSnapshotLock(snapshot.name());
            Closeable lock = SnapshotLocks.tryAcquire(resolveSnapshotLock(snapshot.name()), true);
            if (lock == null) {
                throw new StoreException(
                        503,
                        "concurrent_snapshot_execution_exception",
                        "snapshot [" + snapshot.name() + "] is being deleted");
            }
            try {
                if (!readSnapshot(snapshot.name()).uuid().equals(snapshot.uuid())) {
                    throw createMissingError(snapshot.name());
                }
                return lock;
            } catch (IOException | RuntimeException failure) {
                lock.close();
                throw failure;
            }
        });
    }

    /** Does nothing if the file exists or the repository is read-only. Snapshots of releases before 0.3.0 have none. */
    private void createSnapshotLock(String name) throws IOException {
        try {
            Files.createFile(resolveSnapshotLock(name));
        } catch (FileSystemException failure) {
            LOGGER.debug("the lock file of snapshot [{}] was not created", name, failure);
        }
    }

    /** Marks {@code snapshot} as failed, after freeing its space: a full repository could not store the description. The caller holds the lock. */
    void recordFailure(Snapshot snapshot, String reason, IOConsumer<Repository> lockVerifier) throws IOException {
        List<String> otherNames = new ArrayList<>(listSnapshotNames());
        if (otherNames.remove(snapshot.name())) {
            try {
                callBlocking(() -> {
                    lockVerifier.accept(this);
                    return deleteUnusedIncrements(otherNames);
                });
            } finally {
                writeSnapshot(snapshot.withFailure(reason));
            }
        }
    }

    /** Returns false, and deletes nothing, if one of {@code snapshotNames} has a corrupt description. */
    private boolean deleteUnusedIncrements(List<String> snapshotNames) throws IOException {
        Set<Path> neededFiles = new HashSet<>();
        try {
            for (String name : snapshotNames) {
                readSnapshotFile(name)
                        .listIncrements()
                        .forEach(increment -> neededFiles.add(resolveIncrement(increment.fileId())));
            }
        } catch (CorruptDataException failure) {
            LOGGER.warn("no data file of {} is deleted: {}", directory, failure.getReason());
            return false;
        }
        for (String fileName : DISK.listNames(getIncrementDirectory())) {
            Path file = getIncrementDirectory().resolve(fileName);
            if (fileName.endsWith(IncrementFile.SUFFIX) && !neededFiles.contains(file)) {
                Files.deleteIfExists(file);
            }
        }
        DISK.syncDirectory(getIncrementDirectory());
        return true;
    }

    /** Excludes other snapshots and deletions, on any node. The lock ends with its process. */
    DirectoryLock acquireLock() throws IOException {
        return callBlocking(() -> {
            verifyId(null);
            DISK.createDirectories(getIncrementDirectory());
            synchronized (monitors.lockAttempts) {
                DirectoryLock lock = DirectoryLock.tryAcquire(directory);
                if (lock == null) {
                    throw new StoreException(
                            503,
                            "concurrent_snapshot_execution_exception",
                            "a snapshot or a deletion is running in " + directory);
                }
                return lock;
            }
        });
    }

    /** As {@link #acquireLock}, but returns null if the lock is held or the mount is read-only. */
    @Nullable
    DirectoryLock tryAcquireLock() throws IOException {
        return callBlocking(() -> {
                    synchronized (monitors.lockAttempts) {
                        try {
                            return Optional.ofNullable(DirectoryLock.tryAcquire(directory));
                        } catch (FileSystemException _) {
                            return Optional.<DirectoryLock>empty();
                        }
                    }
                })
                .orElse(null);
    }

    /** The caller holds the lock, so a snapshot that is still marked as in progress has failed. */
    Snapshot readEndedSnapshot(String name) throws IOException {
        Snapshot snapshot = readListedSnapshot(name);
        if (isInProgress(snapshot)) {
            snapshot = snapshot.withFailure("the coordinating node stopped");
            try {
                writeSnapshot(snapshot);
            } catch (IOException failure) {
                // The next reader draws the same conclusion.
                LOGGER.warn("cannot mark snapshot [{}] as failed: {}", name, failure.toString());
            }
        }
        return snapshot;
    }

    /** Reports a corrupt description as a failed snapshot, so that the others stay usable. */
    private Snapshot readListedSnapshot(String name) throws IOException {
        try {
            return readSnapshotFile(name);
        } catch (CorruptDataException failure) {
            return describeFailure(name, failure.getReason());
        }
    }

    private static Snapshot describeFailure(String name, String reason) {
        return new Snapshot(
                name,
                "",
                "",
                0,
                new Snapshot.Outcome(Snapshot.State.FAILED, 0, 0, reason),
                List.of(),
                Map.of(),
                Map.of(),
                /* hasMappingHistory= */ true);
    }

    public Snapshot readSnapshot(String name) throws IOException {
        try {
            return readSnapshotFile(name);
        } catch (NoSuchFileException absent) {
            throw createMissingError(name);
        }
    }

    private Snapshot readSnapshotFile(String name) throws IOException {
        WireReader reader = callBlocking(() -> FileFormat.SNAPSHOT.readFile(DISK, resolveSnapshot(name)));
        byte[] uncompressedJson = reader.readByteArray();
        Snapshot snapshot = reader.hasRemaining()
                ? decompressJson(reader.readByteArray(), Snapshot.class)
                : Json.MAPPER.readValue(uncompressedJson, Snapshot.class);
        return reader.hasRemaining()
                ? snapshot.withEarlierMappings(decompressJson(reader.readByteArray(), Snapshot.EarlierMappings[].class))
                : snapshot;
    }

    private static <T> T decompressJson(byte[] compressed, Class<T> type) throws IOException {
        try (InputStream json = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(compressed))) {
            return Json.MAPPER.readValue(json, type);
        }
    }

    private static byte[] compressJson(Object value) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream json = new ZstdOutputStreamNoFinalizer(compressed)) {
            Json.MAPPER.writeValue(json, value);
        }
        return compressed.toByteArray();
    }

    /**
     * The JSON repeats the mapping of every index, so it exists only in compressed form. Version 1 had it in the first field.
     * The earlier mappings are a third field, because release 0.2.0 skips that but refuses unknown JSON keys.
     */
    void writeSnapshot(Snapshot snapshot) throws IOException {
        byte[] description = compressJson(snapshot.withEarlierMappings());
        byte[] earlierMappings = compressJson(snapshot.listEarlierMappings());
        callBlocking(() -> {
            createSnapshotLock(snapshot.name());
            FileFormat.SNAPSHOT.writeFile(
                    DISK,
                    resolveSnapshot(snapshot.name()),
                    writer -> writer.writeByteArray(new byte[0])
                            .writeByteArray(description)
                            .writeByteArray(earlierMappings));
            return snapshot;
        });
    }

    /** Returns whether this node sees every file of {@code shard} at its full size.  */
    boolean containsFiles(Snapshot.Shard shard) throws IOException {
        return callBlocking(() -> {
            for (Snapshot.Increment increment : shard.increments()) {
                BasicFileAttributes attributes = FileLookups.findAttributes(resolveIncrement(increment.fileId()));
                if (attributes == null || attributes.size() != increment.sizeBytes()) {
                    return false;
                }
            }
            return true;
        });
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

    private Path resolveSnapshotLock(String name) {
        return getSnapshotDirectory().resolve(validateName(name) + ".lock");
    }

    private Path getSnapshotDirectory() {
        return directory.resolve("snapshots");
    }

    private Path getIncrementDirectory() {
        return directory.resolve("increments");
    }
}
