package io.seqstore.node.snapshot;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.fields.MappedFieldsReader;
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
    private final Map<ShardId, IndexArchive.Shard> uploadedShards = new ConcurrentSkipListMap<>();

    /** The attempt that this object began. */
    private ArchiveRequest.@Nullable Attempt ownAttempt;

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
        Repository repository = ports.openRepository(request.repositoryName());
        ArchiveRequest.Attempt attempt = request.attempt();
        Snapshot described =
                attempt == null ? null : new ArchiveSnapshot(repository, attempt.snapshotName()).findDescription();
        List<IndexArchive.Shard> shards =
                described == null ? List.of() : described.indices().getFirst().listArchivedShards();
        if (attempt != null && described != null && ArchivePlanner.isCurrent(metadata, index, attempt, shards)) {
            return switchIndex(attempt, shards);
        }
        if (attempt == null
                || described != null
                || !attempt.equals(ownAttempt)
                || attempt.mappingVersion() != index.getMappingVersion()) {
            ArchiveRequest.Attempt next = new ArchiveRequest.Attempt(
                    ArchiveKeys.createSnapshotName(index.name(), UUID.randomUUID()),
                    nodeName,
                    incarnation,
                    index.getMappingVersion());
            ownAttempt = next;
            uploadedShards.clear();
            metadata = ports.commitPlan(
                    indexId, planner -> ArchivePlanner.planAttempt(planner, indexId, attempt, shards, next));
        }
        return runAttempt(metadata, requireNonNull(ownAttempt), repository);
    }

    private boolean runAttempt(ClusterMetadata metadata, ArchiveRequest.Attempt attempt, Repository repository)
            throws IOException {
        IndexMetadata index = findIndexOfAttempt(metadata, attempt);
        if (index == null) {
            return false;
        }
        ArchiveSnapshot target = new ArchiveSnapshot(repository, attempt.snapshotName());
        pruneUploads(target);
        Futures.collectResults(
                        index.getShardIds().stream()
                                .filter(shardId -> !uploadedShards.containsKey(shardId))
                                .toList(),
                        shardId -> ports.uploadShard(metadata, shardId, attempt.snapshotName())
                                .thenAccept(shard -> uploadedShards.put(shardId, shard))
                                .thenApply(_ -> shardId))
                .join();
        // The uploads have decided every field.
        ClusterMetadata latest = ports.fetchConfirmedMetadata();
        IndexMetadata latestIndex = findIndexOfAttempt(latest, attempt);
        if (latestIndex == null) {
            return false;
        }
        pruneUploads(target);
        if (uploadedShards.size() < index.getShardCount()) {
            throw new IOException("location [" + repository.getLocation()
                    + "] lacks uploaded blobs; it must be the same directory or bucket on every node");
        }
        List<IndexArchive.Shard> shards = List.copyOf(uploadedShards.values());
        target.completeSnapshot(describeSnapshot(latest, latestIndex, attempt.snapshotName(), shards));
        return switchIndex(attempt, shards);
    }

    private void pruneUploads(ArchiveSnapshot target) throws IOException {
        uploadedShards.values().retainAll(Set.copyOf(target.prepareDirectory(List.copyOf(uploadedShards.values()))));
    }

    private boolean switchIndex(ArchiveRequest.Attempt attempt, List<IndexArchive.Shard> shards) {
        IndexMetadata index = ports.commitPlan(
                        indexId, planner -> ArchivePlanner.planSwitch(planner, indexId, attempt, shards))
                .findIndex(indexId);
        return index != null && index.settings().getArchive() != null;
    }

    private @Nullable IndexMetadata findIndexOfAttempt(ClusterMetadata metadata, ArchiveRequest.Attempt attempt) {
        IndexMetadata index = metadata.findIndex(indexId);
        ArchiveRequest request = index == null ? null : index.settings().getArchiveRequest();
        return request != null && attempt.equals(request.attempt()) ? index : null;
    }

    private static Snapshot describeSnapshot(
            ClusterMetadata metadata, IndexMetadata index, String name, List<IndexArchive.Shard> shards) {
        Snapshot started = Snapshot.describeIndices(
                name, metadata, List.of(index), ArchivePlanner.findGroups(metadata, index), Map.of());
        MappedFields fields = MappedFieldsReader.getCatalog(metadata, index);
        Snapshot.Index content = started.indices()
                .getFirst()
                .withContent(
                        shards.stream()
                                .map(shard -> new Snapshot.Shard(
                                        shard.historyId(), List.of(), new Snapshot.ArchivedShard(name, shard)))
                                .toList(),
                        fields,
                        MappingHistory.listEarlierMappings(metadata, index.indexId(), fields.getMapping()));
        return started.withSuccess(List.of(content.withDynamicFields(fields.getDynamicFields())), List.of());
    }
}
