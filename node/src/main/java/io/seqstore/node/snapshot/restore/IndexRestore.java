package io.seqstore.node.snapshot.restore;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.snapshot.ArchiveSnapshot;
import io.seqstore.node.snapshot.MappingHistory;
import io.seqstore.node.snapshot.Repository;
import io.seqstore.node.snapshot.ShardTasks;
import io.seqstore.node.snapshot.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Executes a {@link RestorePlan}. Every step can be repeated after an interruption. Blocks. */
record IndexRestore(Catalog catalog, SearchService searchService, ShardTasks tasks, RestorePlan plan) {
    /**
     * Creates the global state, then the blocked indices, their aliases and data streams. A refusal leaves no new index.
     *
     * @param preparation precedes the first index
     * @param progressPlanner extends each transaction that creates indices, and learns whether that is the last
     */
    ClusterMetadata createMetadata(Runnable preparation, BiConsumer<IndexPlanner, Boolean> progressPlanner) {
        catalog.checkPlan(planner -> {
            plan.addChanges(planner, Long.MAX_VALUE);
            plan.requireFeatureLevel(planner.getMetadata());
        });
        plan.planGlobalState()
                .forEach(changes -> catalog.getMetadataAccess().commitChanges(current -> {
                    plan.checkGlobalState(current);
                    return changes;
                }));
        preparation.run();
        List<Long> createdIds = new ArrayList<>();
        try {
            return createIndices(createdIds, progressPlanner);
        } catch (RuntimeException failure) {
            // Only the controllers check the limits of the cluster. Data streams come last, so none has these indices.
            if (StoreException.from(failure).getStatus() < 500 && !createdIds.isEmpty()) {
                catalog.commitPlan(planner -> createdIds.stream()
                        .map(planner.getMetadata()::findIndex)
                        .filter(index -> index != null && plan.isIncomplete(index))
                        .forEach(planner::deleteIndex));
            }
            throw failure;
        }
    }

    private ClusterMetadata createIndices(List<Long> createdIds, BiConsumer<IndexPlanner, Boolean> progressPlanner) {
        AtomicBoolean isComplete = new AtomicBoolean();
        List<String> plannedNames = new ArrayList<>();
        ClusterMetadata metadata;
        do {
            metadata = catalog.commitPlan(planner -> {
                isComplete.set(plan.addChanges(planner, RestorePlan.MAX_TRANSACTION_BYTES));
                progressPlanner.accept(planner, isComplete.get());
                plannedNames.clear();
                plannedNames.addAll(planner.listNewNames());
            });
            plannedNames.stream()
                    .map(metadata::findIndex)
                    .filter(Objects::nonNull)
                    .forEach(index -> createdIds.add(index.indexId()));
        } while (!isComplete.get());
        return metadata;
    }

    /** Fills {@code target}, removes its block and returns true, unless another request did. */
    boolean restoreIndex(Repository repository, Snapshot.Index source, IndexMetadata target) {
        try {
            fillIndex(repository, source, target);
            openIndex(source, target);
            return true;
        } catch (RuntimeException failure) {
            if (isComplete(target)) {
                return false;
            }
            // Status 400 would mean that the restore left no index.
            StoreException cause = StoreException.from(failure);
            throw cause.getStatus() == 400
                    ? new StoreException(
                            500,
                            "snapshot_restore_exception",
                            "index [" + target.name() + "] is incomplete: " + cause.getReason(),
                            cause)
                    : failure;
        }
    }

    /** The node of a task can learn before this one that another request has completed {@code target}. */
    private boolean isComplete(IndexMetadata target) {
        IndexMetadata current = catalog.getMetadataAccess()
                .fetchConfirmedMetadata()
                .exceptionally(_ -> catalog.getMetadataAccess().getMetadata())
                .join()
                .findIndex(target.indexId());
        return current != null && RestoreBlock.findSource(current) == null;
    }

    private void fillIndex(Repository repository, Snapshot.Index source, IndexMetadata target) {
        IndexArchive archive = target.settings().getArchive();
        if (archive != null) {
            mountIndex(new ArchiveSnapshot(repository, archive.snapshotName()), source, target);
            return;
        }
        if (RestorePlan.defersDynamicFields(source, target)) {
            restoreDynamicFields(source, target);
        }

        // After the dynamic fields, because a later mapping can redefine one.
        List<Integer> mappingVersions =
                source.earlierMappings().isEmpty() ? List.of() : restoreMappingVersions(source, target);
        catalog.waitForActiveShards(target.name(), target.settings().getMinInSyncCopies(), Duration.ofMinutes(1));
        Futures.collectResults(
                        target.getShardIds(),
                        shardId -> tasks.restoreShard(
                                repository, shardId, source.shards().get(shardId.shardNumber()), mappingVersions))
                .join();
        // A request for the mapping may have opened a view of the incomplete index.
        searchService.refreshShards(target.getShardIds()).join();
    }

    private void mountIndex(ArchiveSnapshot snapshot, Snapshot.Index source, IndexMetadata target) {
        ClusterMetadata current = catalog.getMetadataAccess()
                .commitChanges(metadata -> RestoreBlock.findSource(metadata.getIndex(target.indexId())) == null
                        ? List.of()
                        : MappedFieldsReader.planMount(metadata, target.indexId(), source.decodeDynamicFields()));
        while (!MappingHistory.planExactVersion(source, current, target.indexId())
                .isEmpty()) {
            current = catalog.getMetadataAccess()
                    .commitChanges(metadata -> MappingHistory.planExactVersion(source, metadata, target.indexId()));
        }
        try {
            snapshot.pinSnapshot(current.getClusterUuid(), target.indexId());
        } catch (IOException failure) {
            // With this status, the mount resumes by itself.
            throw new StoreException(503, "repository_exception", failure.toString(), failure);
        }
    }

    /** One at a time, so that each index can share the field set of an earlier one. */
    private synchronized void restoreDynamicFields(Snapshot.Index source, IndexMetadata target) {
        catalog.getMetadataAccess()
                .commitChanges(metadata -> MappedFieldsReader.planRestore(
                        metadata,
                        metadata.getIndex(target.indexId()),
                        source.mappingJson(),
                        source.earlierMappings().isEmpty()
                                ? List.of(target.getMappingJson())
                                : source.earlierMappings()));
    }

    /** Returns the result of {@link MappingHistory#translateVersions}. */
    private synchronized List<Integer> restoreMappingVersions(Snapshot.Index source, IndexMetadata target) {
        ClusterMetadata current;
        do {
            current = catalog.getMetadataAccess()
                    .commitChanges(metadata -> MappingHistory.planNextVersions(source, metadata, target.indexId()));
        } while (!MappingHistory.planNextVersions(source, current, target.indexId())
                .isEmpty());
        return MappingHistory.translateVersions(source, current.getIndex(target.indexId()));
    }

    /** One at a time, because concurrent catalog transactions conflict. */
    private synchronized void openIndex(Snapshot.Index source, IndexMetadata target) {
        catalog.getMetadataAccess()
                .commitChanges(metadata -> plan.planCompletion(metadata, source, metadata.getIndex(target.indexId())));
    }
}
