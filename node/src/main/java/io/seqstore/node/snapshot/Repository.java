package io.seqstore.node.snapshot;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.storage.io.FileFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots in a store: {@code snapshots/NAME} describes one, and {@code increments/} holds the data. Blocks.
 *
 * <p>A stalled node can lose the lock unknowingly, and still no successful snapshot lacks a file. A snapshot is marked as in
 * progress before its lock is confirmed, and succeeds only by replacing that mark. A deletion replaces every such mark by a
 * failure, chooses its files, and confirms its lock before it deletes them.
 */
public final class Repository {
    private static final String BUSY_ERROR_TYPE = "concurrent_snapshot_execution_exception";
    private static final Logger LOGGER = LoggerFactory.getLogger(Repository.class);
    private static final Pattern VALID_NAME = Pattern.compile("[a-z0-9][a-z0-9_.+-]{0,199}");
    private static final String SNAPSHOT_DIRECTORY = "snapshots";
    private static final String SNAPSHOT_SUFFIX = ".snapshot";
    private static final String INCREMENT_DIRECTORY = "increments";
    private static final String INCREMENT_SUFFIX = ".batches";

    /** All listings of a process together hold one description. */
    private static final Object LISTING_LOCK = new Object();

    private final BlobStore store;

    Repository(BlobStore store) {
        this.store = store;
    }

    static String validateName(String name) {
        if (!VALID_NAME.matcher(name).matches()) {
            throw new StoreException(
                    400, "invalid_snapshot_name_exception", "name [" + name + "] must match " + VALID_NAME);
        }
        return name;
    }

    public static StoreException createMissingError(String name) {
        return new StoreException(404, "snapshot_missing_exception", "snapshot [" + name + "] is missing");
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

    /** Returns the names in alphabetical order. */
    public List<String> listSnapshotNames() throws IOException {
        return store.listNames(SNAPSHOT_DIRECTORY).stream()
                .filter(fileName -> fileName.endsWith(SNAPSHOT_SUFFIX))
                .map(fileName -> fileName.substring(0, fileName.length() - SNAPSHOT_SUFFIX.length()))
                .toList();
    }

    public Snapshot readSnapshot(String name) throws IOException {
        try {
            return readSnapshotFile(name);
        } catch (NoSuchFileException absent) {
            throw createMissingError(name);
        }
    }

    /**
     * Deletes snapshots, then the increments that no other snapshot needs. The others come from a listing that shows these
     * snapshots too, and each must be readable, so a failed look-up never passes for an empty repository.
     *
     * @param restoredUuids the snapshots that are being restored
     */
    void deleteSnapshots(List<String> names, Set<String> restoredUuids) throws IOException {
        try (BlobStore.Lock lock = acquireLock()) {
            List<String> otherNames = new ArrayList<>(listSnapshotNames());
            for (String name : names) {
                if (!otherNames.remove(validateName(name))) {
                    throw createMissingError(name);
                }
                if (!restoredUuids.isEmpty()
                        && restoredUuids.contains(readSnapshot(name).uuid())) {
                    throw new StoreException(
                            503,
                            BUSY_ERROR_TYPE,
                            "snapshot [" + name + "] is being restored; complete the restore, or delete its indices");
                }
            }
            store.deleteBlobs(
                    SNAPSHOT_DIRECTORY,
                    names.stream().map(name -> name + SNAPSHOT_SUFFIX).toList());
            Set<String> unusedNames = new TreeSet<>(store.listNames(INCREMENT_DIRECTORY));
            unusedNames.removeIf(fileName -> !fileName.endsWith(INCREMENT_SUFFIX));
            for (String otherName : otherNames) {
                readEndedSnapshot(otherName, lock)
                        .listIncrements()
                        .forEach(increment -> unusedNames.remove(increment.fileId() + INCREMENT_SUFFIX));
            }
            lock.confirmOwnership();
            store.deleteBlobs(INCREMENT_DIRECTORY, List.copyOf(unusedNames));
        }
    }

    /** Excludes other snapshots and deletions, on any node. */
    BlobStore.Lock acquireLock() throws IOException {
        synchronized (Repository.class) {
            BlobStore.Lock lock = store.tryLock();
            if (lock == null) {
                throw new StoreException(
                        503, BUSY_ERROR_TYPE, "a snapshot or a deletion is running in " + getLocation());
            }
            return lock;
        }
    }

    /** The caller holds {@code lock}, so a snapshot that is still marked as in progress has failed. */
    Snapshot readEndedSnapshot(String name, BlobStore.Lock lock) throws IOException {
        Snapshot snapshot = readSnapshotFile(name);
        if (isInProgress(snapshot)) {
            snapshot = snapshot.withFailure("the coordinating node stopped");
            endSnapshot(snapshot, lock);
        }
        return snapshot;
    }

    /** Marks a snapshot as in progress. The increments that the caller found under {@code lock} then stay until it ends. */
    void beginSnapshot(Snapshot started, BlobStore.Lock lock) throws IOException {
        store.updateBlob(getSnapshotKey(started.name()), content -> {
            if (content != null) {
                throw new StoreException(
                        400,
                        "snapshot_name_already_in_use_exception",
                        "snapshot [" + started.name() + "] already exists");
            }
            return encodeSnapshot(started);
        });
        lock.confirmOwnership();
    }

    /** Replaces the mark of {@link #beginSnapshot}. */
    void endSnapshot(Snapshot ended, BlobStore.Lock lock) throws IOException {
        String key = getSnapshotKey(ended.name());
        store.updateBlob(key, content -> {
            Snapshot current = content == null ? null : decodeSnapshot(content, key);
            if (current == null || !isInProgress(current) || !current.uuid().equals(ended.uuid())) {
                throw new IOException("another node has ended or deleted snapshot [" + ended.name() + "]");
            }
            lock.confirmOwnership();
            return encodeSnapshot(ended);
        });
    }

    /** Returns whether this node sees every file of {@code shard} at its full size. */
    boolean containsFiles(Snapshot.Shard shard) throws IOException {
        for (Snapshot.Increment increment : shard.increments()) {
            if (store.findSize(getIncrementKey(increment.fileId())) != increment.sizeBytes()) {
                return false;
            }
        }
        return true;
    }

    BlobStore getStore() {
        return store;
    }

    String getLocation() {
        return store.getLocation();
    }

    static String getIncrementKey(UUID fileId) {
        return INCREMENT_DIRECTORY + "/" + fileId + INCREMENT_SUFFIX;
    }

    private Snapshot checkCoordinator(Snapshot inProgress) {
        // The monitor keeps this brief use of the lock from refusing a snapshot that starts on the same node.
        synchronized (Repository.class) {
            try (BlobStore.Lock lock = store.tryLock()) {
                return lock == null ? inProgress : readEndedSnapshot(inProgress.name(), lock);
            } catch (IOException failure) {
                // A read-only repository can still be listed.
                LOGGER.debug("cannot check the coordinator of snapshot [{}]", inProgress.name(), failure);
                return inProgress;
            }
        }
    }

    private Snapshot readSnapshotFile(String name) throws IOException {
        String key = getSnapshotKey(name);
        try (InputStream content = store.openBlob(key)) {
            return decodeSnapshot(content.readAllBytes(), key);
        }
    }

    private static Snapshot decodeSnapshot(byte[] content, String key) throws IOException {
        WireReader reader = FileFormat.SNAPSHOT.decodeContent(content, Path.of(key));
        byte[] uncompressedJson = reader.readByteArray();
        try (InputStream json = reader.hasRemaining()
                ? new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(reader.readByteArray()))
                : new ByteArrayInputStream(uncompressedJson)) {
            return Json.MAPPER.readValue(json, Snapshot.class);
        }
    }

    /** The JSON repeats the mapping of every index, so it exists only in compressed form. Version 1 had it in the first field. */
    private static byte[] encodeSnapshot(Snapshot snapshot) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream json = new ZstdOutputStreamNoFinalizer(compressed)) {
            Json.MAPPER.writeValue(json, snapshot);
        }
        return FileFormat.SNAPSHOT.encodeContent(
                writer -> writer.writeByteArray(new byte[0]).writeByteArray(compressed.toByteArray()));
    }

    private static boolean isInProgress(Snapshot snapshot) {
        return snapshot.outcome().state() == Snapshot.State.IN_PROGRESS;
    }

    private static String getSnapshotKey(String name) {
        return SNAPSHOT_DIRECTORY + "/" + validateName(name) + SNAPSHOT_SUFFIX;
    }
}
