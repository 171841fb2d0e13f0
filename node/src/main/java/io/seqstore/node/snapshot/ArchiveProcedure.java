package io.seqstore.node.snapshot;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.ArchiveRelease;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one index from its {@link ArchiveRequest} to its archive. It has no thread or clock, and keeps in memory only the uploads that a
 * repetition can skip. After a crash at any point, another process adopts a complete snapshot or begins a new attempt. Not thread-safe.
 */
final class ArchiveProcedure {
    /** Every method can block and fail. */
    interface Ports {
        ClusterMetadata fetchConfirmedMetadata();

        ClusterMetadata commitPlan(long indexId, Consumer<IndexPlanner> plan);

        Repository openRepository(String name) throws IOException;

        /** Completes once the final history of the shard has been uploaded and read back. */
        CompletableFuture<IndexArchive.Shard> uploadShard(
                ClusterMetadata metadata, ShardId shardId, String snapshotName);
    }

    private final Ports ports;
    private final long indexId;
    private final String nodeName;
    private final long incarnation;
    private @Nullable OwnAttempt ownAttempt;

    /** An attempt that this object began, in one location. */
    private static final class OwnAttempt {
        final ArchiveRequest.Attempt attempt;
        final String repositoryName;
        final long locationVersion;
        final Map<ShardId, IndexArchive.Shard> uploadedShards = new ConcurrentSkipListMap<>();

        /** The paths whose flattened keys {@link #uploadedShards} are known to have under a type. */
        List<String> typedSiblingPaths = List.of();

        /** True from a write of the description until the next mark. No blob is deleted meanwhile. */
        boolean mayBeComplete;

        OwnAttempt(ArchiveRequest.Attempt attempt, String repositoryName, long locationVersion) {
            this.attempt = attempt;
            this.repositoryName = repositoryName;
            this.locationVersion = locationVersion;
        }

        List<IndexArchive.Shard> listShards() {
            return List.copyOf(uploadedShards.values());
        }
    }

    ArchiveProcedure(Ports ports, long indexId, String nodeName, long incarnation) {
        this.ports = ports;
        this.indexId = indexId;
        this.nodeName = nodeName;
        this.incarnation = incarnation;
    }

    /** Returns the node whose running process has begun the attempt of {@code request}, and so continues it, or null. */
    static @Nullable String findCoordinator(ClusterMetadata metadata, ArchiveRequest request) {
        ArchiveRequest.Attempt attempt = request.attempt();
        NodeMetadata node = attempt == null ? null : metadata.findNode(attempt.nodeName());
        return attempt != null && node != null && node.isReachable() && node.incarnation() == attempt.incarnation()
                ? node.name()
                : null;
    }

    /** Goes as far as it can. Call it again while the index has a request. Returns whether the index is archived. */
    boolean advanceIndex() throws IOException {
        ClusterMetadata metadata = ports.fetchConfirmedMetadata();
        IndexMetadata index = metadata.findIndex(indexId);
        ArchiveRequest request = index == null ? null : index.settings().getArchiveRequest();
        if (index == null || request == null) {
            return false;
        }
        // Before the repository is opened, so that any later move differs from it.
        long locationVersion = RepositoryLocations.ENTRIES.getVersion(metadata, request.repositoryName());
        Repository repository = ports.openRepository(request.repositoryName());
        ArchiveRequest.Attempt attempt = request.attempt();
        OwnAttempt own = ownAttempt;
        boolean canContinue = false;
        if (attempt != null) {
            ArchiveSnapshot target = new ArchiveSnapshot(repository, attempt.snapshotName());
            Snapshot described = target.findDescriptionInAnyState();
            if (described != null && described.outcome().state() == Snapshot.State.SUCCESS) {
                List<IndexArchive.Shard> shards = described.indices().getFirst().listArchivedShards();
                if (ArchivePlanner.isCurrent(metadata, index, attempt, shards) && target.containsShards(shards)) {
                    return switchIndex(attempt, shards, locationVersion);
                }
            }
            canContinue = (described == null || Repository.isInProgress(described))
                    && attempt.mappingVersion() == index.getMappingVersion();
        }
        if (!canContinue || own == null || !own.attempt.equals(attempt) || own.locationVersion != locationVersion) {
            ArchiveRequest.Attempt next = new ArchiveRequest.Attempt(
                    ArchiveKeys.createSnapshotName(index.name(), UUID.randomUUID()),
                    nodeName,
                    incarnation,
                    index.getMappingVersion());
            own = new OwnAttempt(next, request.repositoryName(), locationVersion);
            ownAttempt = own;
            metadata =
                    ports.commitPlan(indexId, planner -> ArchivePlanner.planAttempt(planner, indexId, attempt, next));
        }
        return findIndexOfAttempt(metadata, own.attempt) != null && runAttempt(metadata, own, repository);
    }

    private boolean runAttempt(ClusterMetadata metadata, OwnAttempt own, Repository repository) throws IOException {
        ArchiveSnapshot target = new ArchiveSnapshot(repository, own.attempt.snapshotName());
        try {
            uploadShards(metadata, own, target);
            if (completeAttempt(own, target)) {
                return true;
            }
        } catch (IOException | RuntimeException failure) {
            try {
                releaseIfAbandoned(own, repository);
            } catch (IOException | RuntimeException releaseFailure) {
                failure.addSuppressed(releaseFailure);
            }
            throw failure;
        }
        releaseIfAbandoned(own, repository);
        return false;
    }

    private void uploadShards(ClusterMetadata metadata, OwnAttempt own, ArchiveSnapshot target) throws IOException {
        target.createDirectory();
        if (hasOutdatedUploads(metadata, own)) {
            own.uploadedShards.clear();
            own.typedSiblingPaths = listTypedSiblingPaths(metadata);
        }
        own.uploadedShards.values().retainAll(Set.copyOf(target.selectStoredShards(own.listShards())));
        if (!own.mayBeComplete) {
            target.deleteOtherBlobs(own.listShards());
        }
        Futures.collectResults(
                        metadata.getIndex(indexId).getShardIds().stream()
                                .filter(shardId -> !own.uploadedShards.containsKey(shardId))
                                .toList(),
                        shardId -> ports.uploadShard(metadata, shardId, target.name())
                                .thenAccept(shard -> own.uploadedShards.put(shardId, shard))
                                .thenApply(_ -> shardId))
                .join();
    }

    /** The upload of one shard can give a type to a flattened key of another, and an archive cannot index it again. */
    private boolean hasOutdatedUploads(ClusterMetadata metadata, OwnAttempt own) {
        return !own.typedSiblingPaths.equals(listTypedSiblingPaths(metadata));
    }

    private List<String> listTypedSiblingPaths(ClusterMetadata metadata) {
        return MappedFieldsReader.getCatalog(metadata, metadata.getIndex(indexId))
                .listTypedSiblingPaths();
    }

    private boolean completeAttempt(OwnAttempt own, ArchiveSnapshot target) throws IOException {
        // The uploads have decided every field.
        ClusterMetadata metadata = ports.fetchConfirmedMetadata();
        IndexMetadata index = findIndexOfAttempt(metadata, own.attempt);
        if (index == null) {
            return false;
        }
        if (hasOutdatedUploads(metadata, own)) {
            uploadShards(metadata, own, target);
        }
        Snapshot started = Snapshot.describeIndices(
                target.name(), metadata, List.of(index), ArchivePlanner.findGroups(metadata, index), Map.of());
        target.markSnapshot(started);
        own.mayBeComplete = false;
        // A release that follows this check finds the mark.
        if (findIndexOfAttempt(ports.fetchConfirmedMetadata(), own.attempt) == null) {
            return false;
        }
        List<IndexArchive.Shard> shards = own.listShards();
        target.deleteOtherBlobs(shards);
        if (!target.containsShards(shards)) {
            throw new IOException("location [" + target.repository().getLocation()
                    + "] lacks uploaded blobs; it must be the same directory or bucket on every node");
        }
        own.mayBeComplete = true;
        target.completeSnapshot(describeSuccess(started, metadata, index, shards));
        return switchIndex(own.attempt, shards, own.locationVersion);
    }

    /** The recorded release of an attempt can have preceded its last writes. */
    private void releaseIfAbandoned(OwnAttempt own, Repository repository) throws IOException {
        String name = own.attempt.snapshotName();
        if (ArchivePlanner.listUsers(ports.fetchConfirmedMetadata(), (_, snapshotName) -> snapshotName.equals(name))
                .isEmpty()) {
            new ArchiveDeletion(repository, name, ports::fetchConfirmedMetadata)
                    .releaseSnapshot(ArchiveRelease.ofAttempt(
                            own.repositoryName, name, indexId, /* deletesSnapshot= */ false, null));
        }
    }

    private boolean switchIndex(ArchiveRequest.Attempt attempt, List<IndexArchive.Shard> shards, long locationVersion) {
        IndexMetadata index = ports.commitPlan(
                        indexId,
                        planner -> ArchivePlanner.planSwitch(planner, indexId, attempt, shards, locationVersion))
                .findIndex(indexId);
        IndexArchive archive = index == null ? null : index.settings().getArchive();
        return archive != null && archive.snapshotName().equals(attempt.snapshotName());
    }

    private @Nullable IndexMetadata findIndexOfAttempt(ClusterMetadata metadata, ArchiveRequest.Attempt attempt) {
        IndexMetadata index = metadata.findIndex(indexId);
        ArchiveRequest request = index == null ? null : index.settings().getArchiveRequest();
        return request != null && attempt.equals(request.attempt()) ? index : null;
    }

    private static Snapshot describeSuccess(
            Snapshot started, ClusterMetadata metadata, IndexMetadata index, List<IndexArchive.Shard> shards) {
        MappedFields fields = MappedFieldsReader.getCatalog(metadata, index);
        Snapshot.Index content = started.indices()
                .getFirst()
                .withContent(
                        shards.stream()
                                .map(shard -> new Snapshot.Shard(
                                        shard.historyId(),
                                        List.of(),
                                        new Snapshot.ArchivedShard(started.name(), shard)))
                                .toList(),
                        fields,
                        MappingHistory.listEarlierMappings(metadata, index.indexId(), fields.getMapping()));
        return started.withSuccess(List.of(content.withDynamicFields(fields.getDynamicFields())), List.of());
    }
}
