package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.snapshot.blob.BlobStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One archive in a repository: its description, its blobs, and a pin for each index that has mounted it. Blocks.
 *
 * <p>It takes no lock of the repository, so any number of archives are written at once. An attempt marks its snapshot as in progress, confirms
 * that the metadata still has the attempt, and succeeds only by replacing that mark. An {@link ArchiveDeletion} follows the removal of the attempt,
 * and replaces the mark before it deletes a blob. So no successful archive lacks a blob.
 *
 * <p>A mount commits its index, writes its pin, and then checks for the marker of a deletion. A deletion writes its marker, and then checks for
 * indices and pins. So at most one of them proceeds.
 */
public record ArchiveSnapshot(Repository repository, String name) {
    static final String PIN_SUFFIX = ".mount";
    static final String MARKER_SUFFIX = ".deletion";

    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveSnapshot.class);

    /** Returns null unless the snapshot is complete. */
    @Nullable
    Snapshot findDescription() throws IOException {
        Snapshot snapshot = findDescriptionInAnyState();
        return snapshot != null && snapshot.outcome().state() == Snapshot.State.SUCCESS ? snapshot : null;
    }

    /** Returns null if two look-ups find none. */
    @Nullable
    Snapshot findDescriptionInAnyState() throws IOException {
        for (int count = 0; count < 2; count++) {
            try {
                return repository.readListedSnapshot(name);
            } catch (NoSuchFileException _) {
                // One such answer can be false.
            }
        }
        return null;
    }

    void createDirectory() throws IOException {
        repository.runBlocking(() -> getStore().createDirectory(getDirectory()));
    }

    /** Returns those of {@code shards} whose blobs have their full size. It lists them again before it omits one. */
    List<IndexArchive.Shard> selectStoredShards(List<IndexArchive.Shard> shards) throws IOException {
        List<IndexArchive.Shard> stored = List.of();
        for (int count = 0; count < 2 && stored.size() < shards.size(); count++) {
            Map<String, Long> sizes = listSizes();
            List<IndexArchive.Shard> earlier = stored;
            stored = shards.stream()
                    .filter(shard -> earlier.contains(shard) || isStored(shard, sizes))
                    .toList();
        }
        return stored;
    }

    boolean containsShards(List<IndexArchive.Shard> shards) throws IOException {
        return selectStoredShards(shards).size() == shards.size();
    }

    private static boolean isStored(IndexArchive.Shard shard, Map<String, Long> sizes) {
        List<String> blobNames = ArchiveKeys.listBlobNames(shard);
        return sizes.keySet().containsAll(blobNames)
                && blobNames.stream()
                                .mapToLong(blobName -> sizes.getOrDefault(blobName, 0L))
                                .sum()
                        == shard.sizeBytes();
    }

    private Map<String, Long> listSizes() throws IOException {
        try {
            return repository.callBlocking(() -> getStore().listSizes(getDirectory(), ""));
        } catch (NoSuchFileException _) {
            return Map.of();
        }
    }

    /** Deletes the blobs of failed uploads. The caller must know that no description names them. */
    void deleteOtherBlobs(List<IndexArchive.Shard> uploaded) throws IOException {
        Set<String> usedNames = uploaded.stream()
                .flatMap(shard -> ArchiveKeys.listBlobNames(shard).stream())
                .collect(Collectors.toSet());
        deleteBlobs(listSizes().keySet().stream()
                .filter(blobName -> ArchiveKeys.isBlobName(blobName) && !usedNames.contains(blobName))
                .toList());
    }

    /** Pins the snapshot for its index, and marks it as in progress. That fences the completion of an earlier mark. */
    void markSnapshot(Snapshot started) throws IOException {
        createEmptyBlob(
                getPinName(started.clusterUuid(), started.indices().getFirst().indexId()));
        updateDescription(content -> {
            Snapshot current = repository.decodeDescription(name, content);
            if (content != null && (current == null || !Repository.isInProgress(current))) {
                throw new IOException("snapshot [" + name + "] has already ended");
            }
            return SnapshotFile.encodeSnapshot(started);
        });
    }

    /** Replaces the mark of {@link #markSnapshot}, unless another node has, and reads the description back. */
    void completeSnapshot(Snapshot snapshot) throws IOException {
        updateDescription(content -> {
            repository.requireMark(snapshot, content);
            return SnapshotFile.encodeSnapshot(snapshot);
        });
        Snapshot stored = findDescription();
        if (stored == null || !stored.uuid().equals(snapshot.uuid())) {
            throw new IOException("the description of snapshot [" + name + "] cannot be read back");
        }
    }

    private void updateDescription(IOFunction<byte @Nullable [], byte[]> updater) throws IOException {
        repository.runBlocking(() -> {
            try (var _ = getStore().hasConditionalWrites() ? null : acquireExclusiveLock()) {
                getStore().updateBlob(Repository.getSnapshotKey(name), updater);
            }
        });
    }

    /** Excludes restores, and in a directory other writers of the description. Throws status 503 if one holds the lock. */
    Closeable acquireExclusiveLock() throws IOException {
        getStore().createSharedLock(Repository.getLockKey(name));
        Closeable lock = getStore().tryLockKey(Repository.getLockKey(name), /* isShared= */ false);
        if (lock == null) {
            throw Repository.createRestoreConflict(name);
        }
        return lock;
    }

    /** Call it once the index is in the metadata. Throws status 404 if a deletion has begun, or a blob is missing. */
    public void pinSnapshot(String clusterUuid, long indexId) throws IOException {
        if (!tryCreatePin(clusterUuid, indexId)) {
            LOGGER.warn("other clusters can delete snapshot [{}] for as long as the store refuses its pin", name);
        }
        boolean hasMarker = listNames().stream().anyMatch(blobName -> blobName.endsWith(MARKER_SUFFIX));
        Snapshot snapshot = hasMarker ? null : findDescription();
        if (snapshot == null) {
            throw new StoreException(
                    404,
                    "snapshot_missing_exception",
                    "snapshot [" + name + "] is being deleted; if that was interrupted, repeat it");
        }
        if (!containsShards(snapshot.indices().getFirst().listArchivedShards())) {
            throw new StoreException(
                    404,
                    "snapshot_missing_exception",
                    "location [" + repository.getLocation() + "] lacks blobs of snapshot [" + name + "]");
        }
    }

    /** Returns false if the access to the store is read-only. */
    boolean tryCreatePin(String clusterUuid, long indexId) throws IOException {
        return tryCreateEmptyBlob(getPinName(clusterUuid, indexId));
    }

    /** Writes nothing if there is no such pin, so it also works in a read-only store. */
    void deletePin(String clusterUuid, long indexId) throws IOException {
        deleteBlobs(listNames().stream()
                .filter(getPinName(clusterUuid, indexId)::equals)
                .toList());
    }

    void createEmptyBlob(String blobName) throws IOException {
        if (!tryCreateEmptyBlob(blobName)) {
            throw new IOException(
                    "location [" + repository.getLocation() + "] denies writes to [" + getDirectory() + "]");
        }
    }

    private boolean tryCreateEmptyBlob(String blobName) throws IOException {
        return repository.callBlocking(() -> getStore().tryCreateEmptyBlob(getDirectory() + "/" + blobName));
    }

    void deleteBlobs(List<String> blobNames) throws IOException {
        if (!blobNames.isEmpty()) {
            repository.runBlocking(() -> getStore().deleteBlobs(getDirectory(), blobNames));
        }
    }

    List<String> listNames() throws IOException {
        return List.copyOf(repository.callBlocking(() -> getStore().listNamesTwice(getDirectory())));
    }

    private static String getPinName(String clusterUuid, long indexId) {
        return clusterUuid + "." + indexId + PIN_SUFFIX;
    }

    String getDirectory() {
        return ArchiveKeys.getDirectory(name);
    }

    private BlobStore getStore() {
        return repository.getStore();
    }
}
