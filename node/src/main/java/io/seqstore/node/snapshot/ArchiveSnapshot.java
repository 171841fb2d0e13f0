package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.ArchiveRelease;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.restore.RestorePlan;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One archive in a repository: its description, its blobs, and a pin for each index that has mounted it. Blocks.
 *
 * <p>It takes no lock of the repository, so any number of archives are written at once. A mount commits its index, writes its pin, and then checks for
 * the marker of a deletion. A deletion writes its marker, and then checks for indices and pins. So at most one of them proceeds.
 */
public record ArchiveSnapshot(Repository repository, String name) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveSnapshot.class);
    private static final String PIN_SUFFIX = ".mount";
    private static final String MARKER_SUFFIX = ".deletion";
    private static final String EXPIRY_NAME = "expired";
    private static final String IN_USE_ERROR_TYPE = "snapshot_in_use_deletion_exception";

    /** Returns null unless the snapshot is complete. */
    @Nullable
    Snapshot findDescription() throws IOException {
        try {
            Snapshot snapshot = repository.readListedSnapshot(name);
            return snapshot.outcome().state() == Snapshot.State.SUCCESS ? snapshot : null;
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Creates the directory, and deletes the blobs of failed uploads. Returns those of {@code uploaded} that still have both blobs. */
    List<IndexArchive.Shard> prepareDirectory(List<IndexArchive.Shard> uploaded) throws IOException {
        return repository.callBlocking(() -> {
            getStore().createDirectory(getDirectory());
            List<String> names = listNames();
            Set<String> usedNames = uploaded.stream()
                    .flatMap(shard -> ArchiveKeys.listBlobNames(shard).stream())
                    .collect(Collectors.toSet());
            getStore()
                    .deleteBlobs(
                            getDirectory(),
                            names.stream()
                                    .filter(blobName ->
                                            ArchiveKeys.isBlobName(blobName) && !usedNames.contains(blobName))
                                    .toList());
            Set<String> presentNames = Set.copyOf(names);
            return uploaded.stream()
                    .filter(shard -> presentNames.containsAll(ArchiveKeys.listBlobNames(shard)))
                    .toList();
        });
    }

    /** Pins the snapshot for its index, stores its description, and reads that back. */
    void completeSnapshot(Snapshot snapshot) throws IOException {
        repository.runBlocking(() -> {
            writeEmptyBlob(getPinName(
                    snapshot.clusterUuid(), snapshot.indices().getFirst().indexId()));
            getStore().createSharedLock(Repository.getLockKey(name));
            getStore().updateBlob(Repository.getSnapshotKey(name), _ -> SnapshotFile.encodeSnapshot(snapshot));
        });
        Snapshot stored = findDescription();
        if (stored == null || !stored.uuid().equals(snapshot.uuid())) {
            throw new IOException("the description of snapshot [" + name + "] cannot be read back");
        }
    }

    /** Call it once the index is in the metadata. Throws status 404 if a deletion has begun. */
    public void pinSnapshot(String clusterUuid, long indexId) throws IOException {
        repository.runBlocking(() -> {
            try {
                writeEmptyBlob(getPinName(clusterUuid, indexId));
            } catch (FileSystemException failure) {
                LOGGER.warn(
                        "other clusters can delete snapshot [{}], because its pin cannot be written: {}",
                        name,
                        failure.toString());
            }
            if (listNames().stream().anyMatch(blobName -> blobName.endsWith(MARKER_SUFFIX))
                    || findDescription() == null) {
                throw new StoreException(
                        404,
                        "snapshot_missing_exception",
                        "snapshot [" + name + "] is being deleted; if that was interrupted, repeat it");
            }
        });
    }

    /** Removes the pin of an index that no longer uses the snapshot, and deletes the snapshot as {@code release} says. It can be repeated. */
    void releaseSnapshot(ArchiveRelease release, Supplier<ClusterMetadata> confirmedMetadata) throws IOException {
        repository.runBlocking(() -> {
            String pinName = getPinName(confirmedMetadata.get().getClusterUuid(), release.indexId());
            if (listNames().contains(pinName)) {
                getStore().deleteBlobs(getDirectory(), List.of(pinName));
            }
            boolean isDescribed = getStore().findSize(Repository.getSnapshotKey(name)) >= 0;
            if (!isDescribed) {
                if (getStore().hasDirectory(getDirectory())) {
                    deleteContent(confirmedMetadata, /* ignoresOtherClusters= */ false);
                }
            } else if (release.deletesSnapshot() && (release.ownsSnapshot() || isExpired())) {
                expireSnapshot(confirmedMetadata);
            }
        });
    }

    /**
     * Deletes the snapshot, or leaves that to the policy that deletes its last mount. A retry would instead delete it right after
     * a client has deleted that mount in order to restore it.
     */
    private void expireSnapshot(Supplier<ClusterMetadata> confirmedMetadata) throws IOException {
        // Before the check for mounts, so that one which is released meanwhile finds it.
        getStore().createDirectory(getDirectory());
        writeEmptyBlob(EXPIRY_NAME);
        try {
            deleteContent(confirmedMetadata, /* ignoresOtherClusters= */ false);
        } catch (StoreException failure) {
            if (!failure.getType().equals(IN_USE_ERROR_TYPE)) {
                throw failure;
            }
            LOGGER.info("an expired archive is kept: {}", failure.getReason());
        }
    }

    /** An interrupted deletion can have emptied the directory. */
    private boolean isExpired() throws IOException {
        List<String> names = listNames();
        return names.isEmpty() || names.contains(EXPIRY_NAME);
    }

    /** Throws status 400 while an index needs the snapshot, and 503 while it is being restored. */
    void deleteSnapshot(Supplier<ClusterMetadata> confirmedMetadata, boolean ignoresOtherClusters) throws IOException {
        repository.runBlocking(() -> {
            if (getStore().findSize(Repository.getSnapshotKey(name)) < 0) {
                throw Repository.createMissingError(name);
            }
            deleteContent(confirmedMetadata, ignoresOtherClusters);
        });
    }

    private void deleteContent(Supplier<ClusterMetadata> confirmedMetadata, boolean ignoresOtherClusters)
            throws IOException {
        // The first check keeps a refused deletion from failing a mount.
        requireUnused(confirmedMetadata.get(), ignoresOtherClusters);
        try (Closeable restoreExclusion = getStore().tryLockKey(Repository.getLockKey(name), /* isShared= */ false)) {
            if (restoreExclusion == null) {
                throw Repository.createRestoreConflict(name);
            }
            String markerName = UUID.randomUUID() + MARKER_SUFFIX;
            getStore().createDirectory(getDirectory());
            writeEmptyBlob(markerName);
            try {
                requireUnused(confirmedMetadata.get(), ignoresOtherClusters);
            } catch (IOException | RuntimeException failure) {
                getStore().deleteBlobs(getDirectory(), List.of(markerName));
                throw failure;
            }
            if (findDescription() != null) {
                Snapshot deleted = repository.describeDeletion(name);
                getStore().updateBlob(Repository.getSnapshotKey(name), _ -> SnapshotFile.encodeSnapshot(deleted));
            }
            getStore().deleteBlobs(getDirectory(), listNames());
            getStore().deleteDirectory(getDirectory());
            repository.deleteDescription(name);
        }
    }

    /** The metadata decides for this cluster, whose pins can outlive their indices. */
    private void requireUnused(ClusterMetadata metadata, boolean ignoresOtherClusters) throws IOException {
        List<String> users = ArchivePlanner.listUsers(metadata, (_, snapshotName) -> snapshotName.equals(name));
        if (!users.isEmpty()) {
            throw createInUseError("index [" + users.getFirst() + "]; delete that first");
        }
        Set<String> restoredUuids = RestorePlan.listRestoredUuids(metadata);
        Snapshot snapshot = restoredUuids.isEmpty() ? null : findDescription();
        if (snapshot != null && restoredUuids.contains(snapshot.uuid())) {
            throw Repository.createRestoreConflict(name);
        }
        for (String blobName : ignoresOtherClusters ? List.<String>of() : listNames()) {
            if (blobName.endsWith(PIN_SUFFIX) && !blobName.startsWith(metadata.getClusterUuid() + ".")) {
                throw createInUseError(
                        "an index of the cluster with uuid [" + blobName.substring(0, blobName.indexOf('.'))
                                + "]; delete that first, or set accept_data_loss=true if the cluster no longer exists");
            }
        }
    }

    private StoreException createInUseError(String user) {
        return new StoreException(400, IN_USE_ERROR_TYPE, "snapshot [" + name + "] is mounted by " + user);
    }

    private void writeEmptyBlob(String blobName) throws IOException {
        if (getStore().findSize(getDirectory() + "/" + blobName) < 0) {
            getStore().createBlob(getDirectory() + "/" + blobName, _ -> {});
        }
    }

    private List<String> listNames() throws IOException {
        return getStore().hasDirectory(getDirectory()) ? getStore().listNames(getDirectory()) : List.of();
    }

    private static String getPinName(String clusterUuid, long indexId) {
        return clusterUuid + "." + indexId + PIN_SUFFIX;
    }

    private String getDirectory() {
        return ArchiveKeys.getDirectory(name);
    }

    private BlobStore getStore() {
        return repository.getStore();
    }
}
