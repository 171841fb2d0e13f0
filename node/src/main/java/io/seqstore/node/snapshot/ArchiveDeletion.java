package io.seqstore.node.snapshot;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.ArchiveRelease;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.restore.RestorePlan;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes an {@link ArchiveSnapshot}. A complete one goes only by a client's request, an {@link ArchiveRelease} that says so, or the blob in which
 * its owner has recorded its expiry. No absence in the store permits that. Each method can be repeated, and blocks.
 */
final class ArchiveDeletion {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveDeletion.class);
    private static final String EXPIRY_NAME = "expired";
    private static final String IN_USE_ERROR_TYPE = "snapshot_in_use_deletion_exception";
    private static final String ABANDONMENT_REASON = "its upload was abandoned";

    private final Repository repository;
    private final BlobStore store;
    private final String name;
    private final ArchiveSnapshot archive;
    private final Supplier<ClusterMetadata> confirmedMetadata;

    ArchiveDeletion(Repository repository, String name, Supplier<ClusterMetadata> confirmedMetadata) {
        this.repository = repository;
        this.name = name;
        this.confirmedMetadata = confirmedMetadata;
        store = repository.getStore();
        archive = new ArchiveSnapshot(repository, name);
    }

    /** Removes the pin of an index that no longer uses the snapshot, and deletes the snapshot as {@code release} says. */
    void releaseSnapshot(ArchiveRelease release) throws IOException {
        repository.runBlocking(() -> {
            archive.deletePin(confirmedMetadata.get().getClusterUuid(), release.indexId());
            if (release.deletesSnapshot()) {
                if (release.ownsSnapshot() || isExpired()) {
                    expireSnapshot();
                }
            } else if (release.ownsSnapshot() && !release.isArchived()) {
                releaseAttempt(release);
            }
        });
    }

    private void releaseAttempt(ArchiveRelease release) throws IOException {
        Snapshot complete = archive.findDescription();
        if (complete == null) {
            try (var _ = archive.acquireExclusiveLock()) {
                deleteContent(/* deletesComplete= */ false, /* isRequested= */ false);
            } catch (CorruptDataException failure) {
                LOGGER.warn("snapshot [{}] is kept, because it may be complete: {}", name, failure.getReason());
            }
        } else if (release.isRedundant(complete.indices().getFirst().listArchivedShards())) {
            expireSnapshot();
        }
    }

    /** A deletion removes the expiry with the other blobs, after it has recorded itself in the description. */
    private boolean isExpired() throws IOException {
        return archive.listNames().contains(EXPIRY_NAME) || isBeingDeleted(archive.findDescriptionInAnyState());
    }

    /**
     * Deletes the snapshot, or leaves that to the policy that deletes its last mount. A retry would instead delete it right after
     * a client has deleted that mount in order to restore it.
     */
    private void expireSnapshot() throws IOException {
        // Before the check for mounts, so that one which is released meanwhile finds it.
        archive.createDirectory();
        archive.createEmptyBlob(EXPIRY_NAME);
        try {
            deleteUnlessUsed(/* ignoresOtherClusters= */ false, /* isRequested= */ false);
        } catch (StoreException failure) {
            if (!failure.getType().equals(IN_USE_ERROR_TYPE)) {
                throw failure;
            }
            LOGGER.info("an expired archive is kept: {}", failure.getReason());
        }
    }

    /** Executes a client's request. Throws status 400 while an index needs the snapshot, and 503 while it is being restored. */
    void deleteSnapshot(boolean ignoresOtherClusters) throws IOException {
        repository.runBlocking(() -> {
            if (archive.findDescriptionInAnyState() == null) {
                throw Repository.createMissingError(name);
            }
            deleteUnlessUsed(ignoresOtherClusters, /* isRequested= */ true);
        });
    }

    private void deleteUnlessUsed(boolean ignoresOtherClusters, boolean isRequested) throws IOException {
        // The first check keeps a refused deletion from failing a mount.
        requireUnused(archive.listNames(), ignoresOtherClusters);
        try (var _ = archive.acquireExclusiveLock()) {
            String markerName = UUID.randomUUID() + ArchiveSnapshot.MARKER_SUFFIX;
            archive.createDirectory();
            try {
                archive.createEmptyBlob(markerName);
                List<String> blobNames = archive.listNames();
                if (!blobNames.contains(markerName)) {
                    throw new IOException("the listing of [" + archive.getDirectory() + "] lacks [" + markerName + "]");
                }
                requireUnused(blobNames, ignoresOtherClusters);
            } catch (IOException | RuntimeException failure) {
                archive.deleteBlobs(List.of(markerName));
                throw failure;
            }
            deleteContent(/* deletesComplete= */ true, isRequested);
            new RestorePins(repository, name).deletePins();
        }
    }

    /** The caller holds the exclusive lock. */
    private void deleteContent(boolean deletesComplete, boolean isRequested) throws IOException {
        boolean needsFence = recordFailure(deletesComplete);
        archive.deleteBlobs(archive.listNames());
        store.deleteDirectory(archive.getDirectory());
        if (needsFence && repository.usesTombstones(confirmedMetadata.get())) {
            store.updateBlob(Repository.getSnapshotKey(name), _ -> SnapshotFile.createTombstone());
        } else if (!needsFence || isRequested) {
            repository.deleteDescription(name);
        }
    }

    /**
     * Marks the snapshot as failed. A conditional write also proves that an absent description is absent. Returns whether a delayed
     * completion may still arrive, which some servers accept once the key is deleted.
     */
    private boolean recordFailure(boolean deletesComplete) throws IOException {
        if (!store.hasConditionalWrites() && archive.findDescriptionInAnyState() == null) {
            // An abandoned upload may have filled the directory.
            return false;
        }
        AtomicBoolean wasMarked = new AtomicBoolean();
        store.updateBlob(Repository.getSnapshotKey(name), content -> {
            if (content != null && SnapshotFile.isTombstone(content)) {
                wasMarked.set(true);
                return SnapshotFile.createTombstone();
            }
            Snapshot current = decodeDescription(content, /* ignoresCorruption= */ deletesComplete);
            boolean isComplete = current != null && current.outcome().state() == Snapshot.State.SUCCESS;
            if (!deletesComplete && (isComplete || (current == null && !store.hasConditionalWrites()))) {
                throw new IOException("the description of snapshot [" + name + "] has changed during its release");
            }
            wasMarked.set(current != null && !isComplete && !isBeingDeleted(current));
            String reason = wasMarked.get() ? ABANDONMENT_REASON : Repository.DELETION_REASON;
            return SnapshotFile.encodeSnapshot(
                    (current == null ? Repository.describeFailure(name, reason) : current.withoutContent())
                            .withFailure(reason));
        });
        return wasMarked.get() && store.hasConditionalWrites();
    }

    private @Nullable Snapshot decodeDescription(byte @Nullable [] content, boolean ignoresCorruption)
            throws IOException {
        try {
            return repository.decodeDescription(name, content);
        } catch (CorruptDataException failure) {
            if (ignoresCorruption) {
                return null;
            }
            throw failure;
        }
    }

    private static boolean isBeingDeleted(@Nullable Snapshot snapshot) {
        return snapshot != null
                && Repository.DELETION_REASON.equals(snapshot.outcome().reason());
    }

    /** The metadata decides for this cluster, whose pins can outlive their indices. */
    private void requireUnused(List<String> blobNames, boolean ignoresOtherClusters) throws IOException {
        ClusterMetadata metadata = confirmedMetadata.get();
        List<String> users = ArchivePlanner.listUsers(metadata, (_, snapshotName) -> snapshotName.equals(name));
        if (!users.isEmpty()) {
            throw createInUseError("index [" + users.getFirst() + "]; delete that first");
        }
        Set<String> restoredUuids = RestorePlan.listRequiredUuids(metadata);
        Snapshot snapshot = restoredUuids.isEmpty() ? null : archive.findDescription();
        if (snapshot != null && restoredUuids.contains(snapshot.uuid())) {
            throw Repository.createRestoreConflict(name);
        }
        if (ignoresOtherClusters) {
            return;
        }
        for (String blobName : blobNames) {
            if (blobName.endsWith(ArchiveSnapshot.PIN_SUFFIX)
                    && !blobName.startsWith(metadata.getClusterUuid() + ".")) {
                throw createInUseError(
                        "an index of the cluster with uuid [" + blobName.substring(0, blobName.indexOf('.'))
                                + "]; delete that first, or set accept_data_loss=true if the cluster no longer exists");
            }
        }
        new RestorePins(repository, name).requireNoOtherCluster(metadata.getClusterUuid());
    }

    private StoreException createInUseError(String user) {
        return new StoreException(400, IN_USE_ERROR_TYPE, "snapshot [" + name + "] is mounted by " + user);
    }
}
