package io.seqstore.node.snapshot;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.fields.FieldCatalogs;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.shard.Futures;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Executes a {@link RestorePlan}. Every step can be repeated after an interruption. Blocks. */
record IndexRestore(Catalog catalog, SearchService searchService, ShardTasks tasks, RestorePlan plan) {
    /** Creates the blocked indices, their aliases and data streams, and the global state. */
    ClusterMetadata createMetadata() {
        AtomicBoolean isComplete = new AtomicBoolean();
        ClusterMetadata metadata;
        do {
            metadata = catalog.commitPlan(planner -> isComplete.set(plan.addChanges(planner)));
        } while (!isComplete.get());
        plan.planGlobalState()
                .forEach(changes -> catalog.getMetadataAccess().commitChanges(current -> {
                    plan.checkGlobalState(current);
                    return changes;
                }));
        return metadata;
    }

    /** Fills {@code target} and removes its block, unless an earlier attempt did. */
    ClusterMetadata restoreIndex(Repository repository, Snapshot.Index source, IndexMetadata target) {
        if (RestoreBlock.findSource(target) == null) {
            return catalog.getMetadataAccess().getMetadata();
        }
        if (RestorePlan.hasLargeMapping(source)) {
            catalog.getMetadataAccess()
                    .commitChanges(metadata -> FieldCatalogs.planRestore(
                            metadata, metadata.getIndex(target.indexId()), source.mappingJson()));
        }
        catalog.waitForActiveShards(target.name(), target.settings().getMinInSyncCopies(), Duration.ofMinutes(1));
        Futures.collectResults(
                        target.getShardIds(),
                        shardId -> tasks.restoreShard(
                                repository, shardId, source.shards().get(shardId.shardNumber())))
                .join();
        // A request for the mapping may have opened a view of the incomplete index.
        searchService.refreshShards(target.getShardIds()).join();
        return openIndex(source, target);
    }

    /** One at a time, because concurrent catalog transactions conflict. */
    private synchronized ClusterMetadata openIndex(Snapshot.Index source, IndexMetadata target) {
        return catalog.getMetadataAccess()
                .commitChanges(metadata -> plan.planCompletion(metadata, source, metadata.getIndex(target.indexId())));
    }
}
