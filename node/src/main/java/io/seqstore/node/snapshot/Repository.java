package io.seqstore.node.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.restore.RestorePlan;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots in a {@link BlobStore}: {@code snapshots/NAME} describes one, and {@code increments/} holds the data. Blocks.
 *
 * <p>A stalled node can lose the lock of an S3 store unknowingly, and still no successful snapshot lacks a file. A snapshot is
 * marked as in progress before its lock is confirmed, and succeeds only by replacing that mark. A deletion lists its files,
 * replaces every such mark by a failure, and confirms its lock before it deletes them. It ends by a conditional write of a tombstone, because
 * the delayed deletion of a key would remove a later snapshot of that name, and a deleted key does not refuse a delayed write on every server.
 */
public final class Repository {
    static final String DELETION_REASON = "its deletion is incomplete; if that was interrupted, repeat it";

    private static final Logger LOGGER = LoggerFactory.getLogger(Repository.class);
    private static final Pattern VALID_NAME = Pattern.compile("[a-z0-9][a-z0-9_.+-]{0,199}");
    private static final String SNAPSHOT_DIRECTORY = "snapshots";
    private static final String SNAPSHOT_SUFFIX = ".snapshot";
    private static final String LOCK_SUFFIX = ".lock";
    private static final String INCREMENT_DIRECTORY = "increments";
    private static final String INCREMENT_SUFFIX = ".batches";
    private static final String ID_FILE_NAME = "repository.id";

    /** In a bucket, a line for each snapshot, so that no listing decides which increments are unused. Release 0.4.0 adds no line. */
    private static final String NAMES_KEY = "snapshots.names";

    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(30);

    private static final Map<String, Monitors> MONITORS = new ConcurrentHashMap<>();

    /** Per location, so that a hung mount blocks no other. Its listings together hold one description. */
    private record Monitors(Object listings, Object lockAttempts) {}

    private final BlobStore store;
    private final Monitors monitors;

    Repository(BlobStore store) {
        this.store = store;
        monitors = MONITORS.computeIfAbsent(store.getLocation(), _ -> new Monitors(new Object(), new Object()));
    }

    /** Creates the directories. Returns false if they exist, in which case the location may be read-only. */
    boolean createDirectories() throws IOException {
        return callBlocking(() -> {
            boolean isNew = !store.hasDirectory(SNAPSHOT_DIRECTORY);
            if (isNew) {
                store.createDirectory(SNAPSHOT_DIRECTORY);
            }
            return isNew;
        });
    }

    /** Returns the random id that tells this store from another at the same location, and creates it if there is none. */
    String initializeId() throws IOException {
        return callBlocking(() -> {
            if (findId() == null) {
                try (var _ = acquireLock()) {
                    store.updateBlob(
                            ID_FILE_NAME,
                            id -> id != null ? id : UUID.randomUUID().toString().getBytes(UTF_8));
                }
            }
            return Objects.requireNonNull(findId());
        });
    }

    /** Fails unless the repository exists and has {@code expectedId}, if that is known: a mount point without its share has neither. */
    void verifyId(@Nullable String expectedId) throws IOException {
        if (!RepositoryThreads.callAction(
                getLocation(),
                VERIFICATION_TIMEOUT,
                () -> store.hasDirectory(SNAPSHOT_DIRECTORY) && (expectedId == null || expectedId.equals(findId())))) {
            throw new StoreException(
                    500,
                    "repository_verification_exception",
                    "location [" + getLocation()
                            + "] is not the registered repository; mount it or configure its S3 server on every node, or unregister the repository and register it again");
        }
    }

    boolean hasId() throws IOException {
        return callBlocking(() -> findId() != null);
    }

    @Nullable
    String findId() throws IOException {
        return store.findSize(ID_FILE_NAME) < 0 ? null : new String(store.readBlob(ID_FILE_NAME), UTF_8);
    }

    boolean isLockedByThisProcess() throws IOException {
        return callBlocking(store::isLockedByThisProcess);
    }

    <T> T callBlocking(Callable<T> action) throws IOException {
        return RepositoryThreads.callAction(getLocation(), ShardTasks.TASK_TIMEOUT, action);
    }

    void runBlocking(IORunnable action) throws IOException {
        callBlocking(() -> {
            action.run();
            return true;
        });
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
        for (String name : listAllNames()) {
            try {
                if (nameFilter.test(name)) {
                    synchronized (monitors.listings) {
                        Snapshot snapshot = readListedSnapshot(name);
                        boolean needsLock = isInProgress(snapshot) && !ArchiveKeys.isArchiveName(name);
                        consumer.accept(needsLock ? callBlocking(() -> checkCoordinator(snapshot)) : snapshot);
                    }
                }
            } catch (NoSuchFileException deleted) {
                LOGGER.debug("snapshot [{}] was deleted during a listing", name);
            }
        }
    }

    /** Returns the names of the snapshots, and then those of the archives. */
    public List<String> listAllNames() throws IOException {
        List<String> names = new ArrayList<>(listSnapshotNames());
        if (callBlocking(() -> store.hasDirectory(ArchiveKeys.ROOT_DIRECTORY))) {
            names.addAll(listDescriptions(ArchiveKeys.ROOT_DIRECTORY));
        }
        return names;
    }

    /** Returns the names in alphabetical order, without the archives, which share no file or lock with other snapshots. */
    List<String> listSnapshotNames() throws IOException {
        return listDescriptions(SNAPSHOT_DIRECTORY);
    }

    private List<String> listDescriptions(String directory) throws IOException {
        return callBlocking(() -> store.listSizes(directory, SNAPSHOT_SUFFIX)).entrySet().stream()
                .filter(file -> file.getValue() != SnapshotFile.TOMBSTONE_BYTES)
                .map(Map.Entry::getKey)
                .map(fileName -> fileName.substring(0, fileName.length() - SNAPSHOT_SUFFIX.length()))
                .toList();
    }

    private Snapshot checkCoordinator(Snapshot inProgress) throws IOException {

        synchronized (monitors.lockAttempts) {
            try (BlobStore.Lock lock = store.tryLock()) {
                return lock == null ? inProgress : readEndedSnapshot(inProgress.name(), lock);
            } catch (FileSystemException failure) {
                // A repository that is mounted read-only can still be listed.
                LOGGER.debug("cannot check the coordinator of snapshot [{}]", inProgress.name(), failure);
                return inProgress;
            }
        }
    }

    /**
     * Deletes the increments that no other snapshot needs, then the snapshot. Each of the others must be readable.
     *
     * @param ignoresOtherClusters whether it proceeds despite the {@link RestorePins} of other clusters
     * @param lockVerifier throws if the lock does not exclude other nodes
     */
    void deleteSnapshot(
            String name,
            Supplier<ClusterMetadata> confirmedMetadata,
            boolean ignoresOtherClusters,
            IOConsumer<Repository> lockVerifier)
            throws IOException {
        runBlocking(() -> {
            try (BlobStore.Lock lock = acquireLock();
                    var snapshotLock = store.tryLockKey(getLockKey(name), /* isShared= */ false)) {
                ClusterMetadata metadata = confirmedMetadata.get();
                Set<String> otherNames = recordSnapshotNames(null, lock);
                if (!otherNames.remove(validateName(name))) {
                    throw createMissingError(name);
                }
                requireNoRestore(name, snapshotLock, metadata, ignoresOtherClusters);
                verifyLock(lock, lockVerifier);
                boolean wasSuccessful =
                        lock.canExpire() && excludeRestores(name, lock, confirmedMetadata, ignoresOtherClusters);
                boolean isKeyFinal = recordDeletion(name, wasSuccessful, lock);
                deleteUnusedIncrements(otherNames, lock);
                new RestorePins(this, name).deletePins();
                if (!isKeyFinal && usesTombstones(metadata)) {
                    replaceDescription(name, SnapshotFile.createTombstone(), lock);
                } else {
                    lock.confirmOwnership();
                    deleteDescription(name);
                }
            }
        });
    }

    /** @param snapshotLock null if a restore holds that lock */
    private void requireNoRestore(
            String name, @Nullable Closeable snapshotLock, ClusterMetadata metadata, boolean ignoresOtherClusters)
            throws IOException {
        Set<String> restoredUuids = RestorePlan.listRequiredUuids(metadata);
        if (snapshotLock == null
                || (!restoredUuids.isEmpty()
                        && restoredUuids.contains(readSnapshot(name).uuid()))) {
            throw createRestoreConflict(name);
        }
        if (!ignoresOtherClusters) {
            new RestorePins(this, name).requireNoOtherCluster(metadata.getClusterUuid());
        }
    }

    /**
     * For a store in which the lock of a deletion keeps no restore from starting. A restore takes its lock and then reads the description,
     * and this marks the description and then looks for restores, so one sees the other. The mark lists the increments, which
     * therefore stay for as long as it can be undone. Returns whether the snapshot was successful.
     */
    private boolean excludeRestores(
            String name, BlobStore.Lock lock, Supplier<ClusterMetadata> confirmedMetadata, boolean ignoresOtherClusters)
            throws IOException {
        Snapshot snapshot = readListedSnapshot(name);
        if (snapshot.outcome().state() != Snapshot.State.SUCCESS) {
            return false;
        }
        replaceDescription(name, SnapshotFile.encodeSnapshot(snapshot.withFailure(DELETION_REASON)), lock);
        try (var snapshotLock = store.tryLockKey(getLockKey(name), /* isShared= */ false)) {
            requireNoRestore(name, snapshotLock, confirmedMetadata.get(), ignoresOtherClusters);
            return true;
        } catch (IOException | RuntimeException failure) {
            replaceDescription(name, SnapshotFile.encodeSnapshot(snapshot), lock);
            throw failure;
        }
    }

    /** One listing can omit a snapshot, whose increments would then pass for unused. */
    Set<String> listSnapshotNamesTwice() throws IOException {
        Set<String> names = new TreeSet<>(listSnapshotNames());
        names.addAll(listSnapshotNames());
        return names;
    }

    /**
     * Returns {@link #listKnownNames}, and stores them in {@link #NAMES_KEY}. The lock is confirmed as in
     * {@link #replaceDescription}, so the write removes no name that a later holder has added.
     *
     * @param newName is stored too, before its description exists
     */
    private Set<String> recordSnapshotNames(@Nullable String newName, BlobStore.Lock lock) throws IOException {
        if (!store.hasConditionalWrites()) {
            return listSnapshotNamesTwice();
        }
        Set<String> names = new TreeSet<>();
        store.updateBlob(NAMES_KEY, content -> {
            names.addAll(listKnownNames(content));
            lock.confirmOwnership();
            return Stream.concat(names.stream(), Stream.ofNullable(newName))
                    .collect(Collectors.joining("\n"))
                    .getBytes(UTF_8);
        });
        return names;
    }

    /** @param recordedNames the content of {@link #NAMES_KEY}, which can have deleted snapshots */
    private Set<String> listKnownNames(byte @Nullable [] recordedNames) throws IOException {
        Set<String> names = listSnapshotNamesTwice();
        String text = recordedNames == null ? "" : new String(recordedNames, UTF_8);
        for (String name : text.lines().toList()) {
            if (!names.contains(name) && VALID_NAME.matcher(name).matches()) {
                long size = store.findSize(getSnapshotKey(name));
                if (size >= 0 && size != SnapshotFile.TOMBSTONE_BYTES) {
                    names.add(name);
                }
            }
        }
        return names;
    }

    boolean usesTombstones(ClusterMetadata metadata) {
        return store.hasConditionalWrites() && FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0);
    }

    void deleteDescription(String name) throws IOException {
        store.deleteBlobs(getDescriptionDirectory(name), List.of(name + SNAPSHOT_SUFFIX, name + LOCK_SUFFIX));
    }

    /** The lock is confirmed after the condition of the write is read, so the write replaces nothing of a later holder. */
    private void replaceDescription(String name, byte[] content, BlobStore.Lock lock) throws IOException {
        store.updateBlob(getSnapshotKey(name), _ -> {
            lock.confirmOwnership();
            return content;
        });
    }

    /** The safety of a lock that can expire does not rest on exclusion. */
    private void verifyLock(BlobStore.Lock lock, IOConsumer<Repository> lockVerifier) throws IOException {
        if (!lock.canExpire()) {
            lockVerifier.accept(this);
        }
    }

    /**
     * Makes the snapshot unrestorable but keeps it listed, so that an interrupted deletion can be repeated. Returns whether its key
     * gets no later write, because it has succeeded and has the random name of a policy.
     */
    private boolean recordDeletion(String name, boolean wasSuccessful, BlobStore.Lock lock) throws IOException {
        try {
            Snapshot snapshot = readListedSnapshot(name);
            replaceDescription(
                    name, SnapshotFile.encodeSnapshot(snapshot.withoutContent().withFailure(DELETION_REASON)), lock);
            return snapshot.policyRun() != null && wasSuccessful;
        } catch (IOException failure) {
            if (lock.canExpire()) {
                throw failure;
            }
            // A deletion must also work in a full directory.
            LOGGER.warn("cannot record the deletion of snapshot [{}]: {}", name, failure.toString());
            store.deleteBlobs(SNAPSHOT_DIRECTORY, List.of(name + SNAPSHOT_SUFFIX));
            return false;
        }
    }

    /** Keeps {@code snapshot} from being deleted, by any cluster, until the result is closed or the process ends. */
    public Closeable acquireRestoreLock(Snapshot snapshot) throws IOException {
        return callBlocking(() -> {
            // Snapshots of releases before 0.3.0 have no lock yet.
            store.createSharedLock(getLockKey(snapshot.name()));
            Closeable lock = store.tryLockKey(getLockKey(snapshot.name()), /* isShared= */ true);
            if (lock == null) {
                throw new StoreException(
                        503,
                        "concurrent_snapshot_execution_exception",
                        "snapshot [" + snapshot.name() + "] is being deleted");
            }
            try {
                requireSuccess(snapshot);
                return lock;
            } catch (IOException | RuntimeException failure) {
                lock.close();
                throw failure;
            }
        });
    }

    /** Throws status 404 once a deletion has marked {@code snapshot}. */
    public void requireSuccess(Snapshot snapshot) throws IOException {
        Snapshot current = readSnapshot(snapshot.name());
        if (!current.uuid().equals(snapshot.uuid()) || current.outcome().state() != Snapshot.State.SUCCESS) {
            throw createMissingError(snapshot.name());
        }
    }

    public boolean canLocksExpire() {
        return store.hasConditionalWrites();
    }

    /** Marks {@code snapshot} as in progress. The increments that the caller found under {@code lock} then stay until it ends. */
    void beginSnapshot(Snapshot snapshot, BlobStore.Lock lock) throws IOException {
        runBlocking(() -> {
            store.createSharedLock(getLockKey(snapshot.name()));
            if (store.hasConditionalWrites()) {
                recordSnapshotNames(snapshot.name(), lock);
            }
            // Without a condition on the write, one false look-up would overwrite a snapshot.
            boolean isListed =
                    !store.hasConditionalWrites() && listSnapshotNames().contains(snapshot.name());
            store.updateBlob(getSnapshotKey(snapshot.name()), content -> {
                if (isListed || (content != null && !SnapshotFile.isTombstone(content))) {
                    throw new StoreException(
                            400,
                            "snapshot_name_already_in_use_exception",
                            "snapshot [" + snapshot.name() + "] already exists");
                }
                return SnapshotFile.encodeSnapshot(snapshot);
            });
            lock.confirmOwnership();
        });
    }

    /** Replaces the mark of {@link #beginSnapshot}, unless another node has. */
    void endSnapshot(Snapshot ended, BlobStore.Lock lock) throws IOException {
        runBlocking(() -> store.updateBlob(getSnapshotKey(ended.name()), content -> {
            requireMark(ended, content);
            lock.confirmOwnership();
            return SnapshotFile.encodeSnapshot(ended);
        }));
    }

    /** Throws unless {@code content} marks {@code snapshot} as in progress. */
    void requireMark(Snapshot snapshot, byte @Nullable [] content) throws IOException {
        Snapshot current = decodeDescription(snapshot.name(), content);
        if (current == null || !isInProgress(current) || !current.uuid().equals(snapshot.uuid())) {
            throw new IOException("another node has ended or deleted snapshot [" + snapshot.name() + "]");
        }
    }

    /** Returns null if {@code content} is null or a tombstone. */
    @Nullable
    Snapshot decodeDescription(String name, byte @Nullable [] content) throws IOException {
        return content == null || SnapshotFile.isTombstone(content)
                ? null
                : SnapshotFile.decodeSnapshot(content, describeKey(getSnapshotKey(name)));
    }

    /** Marks {@code snapshot} as failed, after freeing its space: a full repository could not store the description. */
    void recordFailure(Snapshot snapshot, String reason, BlobStore.Lock lock, IOConsumer<Repository> lockVerifier)
            throws IOException {
        Set<String> otherNames = callBlocking(() -> listKnownNames(
                store.hasConditionalWrites() && store.findSize(NAMES_KEY) >= 0 ? store.readBlob(NAMES_KEY) : null));
        if (otherNames.remove(snapshot.name())) {
            try {
                runBlocking(() -> {
                    verifyLock(lock, lockVerifier);
                    deleteUnusedIncrements(otherNames, lock);
                });
            } finally {
                endSnapshot(snapshot.withFailure(reason), lock);
            }
        }
    }

    /** Deletes nothing if one of {@code snapshotNames} has a corrupt description. */
    private void deleteUnusedIncrements(Set<String> snapshotNames, BlobStore.Lock lock) throws IOException {
        Set<String> unusedNames = new HashSet<>(store.listNames(INCREMENT_DIRECTORY));
        unusedNames.removeIf(name -> !name.endsWith(INCREMENT_SUFFIX));
        try {
            for (String name : snapshotNames) {
                endAbandonedSnapshot(readSnapshotFile(name), lock)
                        .listIncrements()
                        .forEach(increment -> unusedNames.remove(increment.fileId() + INCREMENT_SUFFIX));
            }
        } catch (CorruptDataException failure) {
            LOGGER.warn("no data file of {} is deleted: {}", getLocation(), failure.getReason());
            return;
        }
        lock.confirmOwnership();
        store.deleteBlobs(INCREMENT_DIRECTORY, List.copyOf(unusedNames));
    }

    /** Excludes other snapshots and deletions, on any node. The lock ends with its process, or soon after. */
    BlobStore.Lock acquireLock() throws IOException {
        return callBlocking(() -> {
            verifyId(null);
            store.createDirectory(INCREMENT_DIRECTORY);
            synchronized (monitors.lockAttempts) {
                BlobStore.Lock lock = store.tryLock();
                if (lock == null) {
                    throw new StoreException(
                            503,
                            "concurrent_snapshot_execution_exception",
                            "a snapshot or a deletion is running in " + getLocation());
                }
                return lock;
            }
        });
    }

    /** As {@link #acquireLock}, but returns null if the lock is held or the store is read-only. */
    BlobStore.@Nullable Lock tryAcquireLock() throws IOException {
        return callBlocking(() -> {
                    synchronized (monitors.lockAttempts) {
                        try {
                            return Optional.ofNullable(store.tryLock());
                        } catch (FileSystemException _) {
                            return Optional.<BlobStore.Lock>empty();
                        }
                    }
                })
                .orElse(null);
    }

    Snapshot readEndedSnapshot(String name, BlobStore.Lock lock) throws IOException {
        return endAbandonedSnapshot(readListedSnapshot(name), lock);
    }

    /** The caller holds {@code lock}, so a snapshot that is still marked as in progress has failed. */
    private Snapshot endAbandonedSnapshot(Snapshot snapshot, BlobStore.Lock lock) throws IOException {
        if (!isInProgress(snapshot)) {
            return snapshot;
        }
        Snapshot failed = snapshot.withFailure("the coordinating node stopped");
        try {
            endSnapshot(failed, lock);
        } catch (IOException failure) {
            if (lock.canExpire()) {
                // Its coordinator may only be stalled, and succeed while the mark is there.
                throw failure;
            }
            // The next reader draws the same conclusion.
            LOGGER.warn("cannot mark snapshot [{}] as failed: {}", snapshot.name(), failure.toString());
        }
        return failed;
    }

    /** Reports a corrupt description as a failed snapshot, so that the others stay usable. */
    Snapshot readListedSnapshot(String name) throws IOException {
        try {
            return readSnapshotFile(name);
        } catch (CorruptDataException failure) {
            return describeFailure(name, failure.getReason());
        }
    }

    static Snapshot describeFailure(String name, String reason) {
        return new Snapshot(
                name,
                "",
                "",
                0,
                new Snapshot.Outcome(Snapshot.State.FAILED, 0, 0, reason),
                List.of(),
                Map.of(),
                Map.of(),
                /* hasMappingHistory= */ true,
                null);
    }

    public Snapshot readSnapshot(String name) throws IOException {
        try {
            return readSnapshotFile(name);
        } catch (NoSuchFileException absent) {
            throw createMissingError(name);
        }
    }

    private Snapshot readSnapshotFile(String name) throws IOException {
        String key = getSnapshotKey(name);
        Snapshot snapshot = decodeDescription(name, callBlocking(() -> store.readBlob(key)));
        if (snapshot == null) {
            throw new NoSuchFileException(describeKey(key).toString());
        }
        return snapshot;
    }

    /** Returns whether this node sees every file of {@code shard} at its full size.  */
    boolean containsFiles(Snapshot.Shard shard) throws IOException {
        return callBlocking(() -> {
            for (Snapshot.Increment increment : shard.increments()) {
                if (store.findSize(getIncrementKey(increment.fileId())) != increment.sizeBytes()) {
                    return false;
                }
            }
            return true;
        });
    }

    public String getLocation() {
        return store.getLocation();
    }

    /** For the threads of {@link ShardTasks}. */
    BlobStore getStore() {
        return store;
    }

    static String getIncrementKey(UUID fileId) {
        return INCREMENT_DIRECTORY + "/" + fileId + INCREMENT_SUFFIX;
    }

    /** Returns the name of a blob for an error message. */
    Path describeKey(String key) {
        return Path.of(getLocation(), key);
    }

    static StoreException createRestoreConflict(String name) {
        return new StoreException(
                503,
                "concurrent_snapshot_execution_exception",
                "snapshot [" + name + "] is being restored; complete the restore, or delete its indices");
    }

    public static StoreException createMissingError(String name) {
        return new StoreException(404, "snapshot_missing_exception", "snapshot [" + name + "] is missing");
    }

    static boolean isInProgress(Snapshot snapshot) {
        return snapshot.outcome().state() == Snapshot.State.IN_PROGRESS;
    }

    private static String getDescriptionDirectory(String name) {
        return ArchiveKeys.isArchiveName(name) ? ArchiveKeys.ROOT_DIRECTORY : SNAPSHOT_DIRECTORY;
    }

    static String getSnapshotKey(String name) {
        return getDescriptionDirectory(name) + "/" + validateName(name) + SNAPSHOT_SUFFIX;
    }

    static String getLockKey(String name) {
        return getDescriptionDirectory(name) + "/" + validateName(name) + LOCK_SUFFIX;
    }
}
