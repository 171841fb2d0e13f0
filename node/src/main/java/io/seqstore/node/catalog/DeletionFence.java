package io.seqstore.node.catalog;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.search.SearchService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a deleted index from being served after its deletion is acknowledged or one of its names is used again. Copies that are cut
 * off together keep serving, but every read and write needs all in-sync copies, so one informed copy stops its shard. Thread-safe.
 */
final class DeletionFence {
    /** By index name. An entry exists from the deletion until a copy of each shard has confirmed it. */
    private static final EntryType<Deletion> UNCONFIRMED = new EntryType<>("unconfirmed_deletion", Deletion.class);

    private final MetadataAccess metadataAccess;

    /** Keyed by identity, so that the writes which wait for one deletion share a confirmation. A failed one is evicted. */
    private final AsyncCache<Deletion, Boolean> confirmations = Caffeine.newBuilder()
            .weakKeys()
            .executor(Thread::startVirtualThread)
            .buildAsync();

    /**
     * @param nodeSets the distinct in-sync sets of the index's shards
     * @param writeAliases the aliases through which the index may accept writes; null in an entry of release 0.2.0
     */
    record Deletion(
            String indexName,
            List<List<String>> nodeSets,
            @Nullable List<String> writeAliases) {
        boolean reservesName(ClusterMetadata metadata, String name) {
            return (name.equals(IndexNames.getResourceName(indexName)) && !IndexGroup.isDataStream(metadata, name))
                    || name.equals(indexName)
                    || (writeAliases != null && writeAliases.contains(name));
        }
    }

    DeletionFence(MetadataAccess metadataAccess) {
        this.metadataAccess = metadataAccess;
    }

    /** Completes once no deleted index accepts writes to {@code name}, or fails with status 503. */
    CompletableFuture<?> confirmName(String name) {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        if (metadata.getJsonLength(UNCONFIRMED.getKind()) == 0) {
            return CompletableFuture.completedFuture(true); // Every bulk calls this for each of its targets.
        }
        return CompletableFuture.allOf(UNCONFIRMED.getValues(metadata).values().stream()
                .filter(deletion -> deletion.reservesName(metadata, name))
                .map(deletion -> confirmations.get(deletion, _ -> {
                    Request request = new Request();
                    request.confirmDeletions(metadata, deletion::equals);
                    // If this fails, the next change of the name removes the entry.
                    var _ = CompletableFuture.runAsync(
                            () -> request.removeEntries(List.of(deletion)), Thread::startVirtualThread);
                    return true;
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** The fence's part in one catalog transaction, through all its attempts. Not thread-safe. */
    final class Request {
        /** Kept between attempts, because a plan that waits for a silent node each time would lose every race. */
        private final Map<String, Long> confirmedVersionsByNode = new HashMap<>();

        private List<Deletion> deletions = List.of();

        /** No copy of an index that was deleted through this version has a valid read barrier. */
        private long expiredBarrierVersion;

        /**
         * Returns the changes that record the planned deletions, and that release the names which the plan uses. Throws a
         * status 503 error if a deletion is unlikely to be confirmed, or if one that reserves such a name is not. Blocks.
         */
        List<MetadataChange> prepareChanges(IndexPlanner planner, boolean acceptsDataLoss) {
            ClusterMetadata metadata = planner.getMetadata();
            Set<String> newNames = planner.listNewNames();
            Predicate<Deletion> reservesNewName =
                    deletion -> newNames.stream().anyMatch(name -> deletion.reservesName(metadata, name));
            if (acceptsDataLoss) {
                return createRemovals(metadata, selectDeletions(metadata, reservesNewName));
            }
            deletions = planner.listDeletedIndices().stream()
                    .map(index -> describeDeletion(metadata, index))
                    .toList();
            requireConfirmation(
                    metadata,
                    deletions,
                    0,
                    "Index [%s] was not deleted; to delete it anyway, set accept_data_loss=true");
            List<MetadataChange> changes = new ArrayList<>(confirmDeletions(metadata, reservesNewName));
            deletions.forEach(
                    deletion -> changes.add(UNCONFIRMED.createChange(metadata, deletion.indexName, deletion)));
            return changes;
        }

        /** Confirms the committed deletions, or throws a status 503 error. Blocks. */
        void completeDeletions() {
            if (!deletions.isEmpty()) {
                removeEntries(deletions);
            }
        }

        private void removeEntries(List<Deletion> selected) {
            Set<String> resourceNames = selected.stream()
                    .map(deletion -> IndexNames.getResourceName(deletion.indexName))
                    .collect(Collectors.toSet());
            metadataAccess.commitUnannouncedChanges(
                    resourceNames.size() == 1 ? resourceNames.iterator().next() : null,
                    metadata -> confirmDeletions(metadata, selected::contains));
        }

        /** Returns the changes that remove the selected entries. */
        private List<MetadataChange> confirmDeletions(ClusterMetadata metadata, Predicate<Deletion> filter) {
            List<Deletion> selected = selectDeletions(metadata, filter);
            long minimumVersion = selected.stream()
                    .mapToLong(deletion -> UNCONFIRMED.getVersion(metadata, deletion.indexName))
                    .max()
                    .orElse(0);
            requireConfirmation(
                    metadata,
                    selected,
                    minimumVersion,
                    // The caller may have no privilege on the index behind an alias.
                    "Their index is being deleted; its name is free once one of them returns or all are removed");
            if (minimumVersion > expiredBarrierVersion && mayHaveUninformedCopy(metadata, selected, minimumVersion)) {
                Futures.runDelayed(
                                SearchService.BARRIER_EXPIRY_DELAY.toMillis(),
                                () -> CompletableFuture.completedFuture(true))
                        .join();
                expiredBarrierVersion = minimumVersion;
            }
            return createRemovals(metadata, selected);
        }

        /** Such a copy serves searches until its last barrier expires. That of an absent node may have just left its in-sync set. */
        private boolean mayHaveUninformedCopy(ClusterMetadata metadata, List<Deletion> selected, long minimumVersion) {
            return metadata.getNodes().stream()
                            .anyMatch(node -> node.descriptor().hasDataRole() && !node.isReachable())
                    || selected.stream()
                            .flatMap(deletion -> deletion.nodeSets.stream())
                            .flatMap(List::stream)
                            .anyMatch(name -> confirmedVersionsByNode.getOrDefault(name, -1L) < minimumVersion);
        }

        /** Throws unless each in-sync set has a node that holds {@code minimumVersion}, or only nodes that an operator removed. */
        private void requireConfirmation(
                ClusterMetadata metadata, List<Deletion> selected, long minimumVersion, String consequence) {
            Predicate<List<String>> isUnconfirmed = nodeNames -> nodeNames.stream()
                            .noneMatch(name -> confirmedVersionsByNode.getOrDefault(name, -1L) >= minimumVersion)
                    && nodeNames.stream().anyMatch(name -> metadata.findNode(name) != null);
            Set<String> queriedNodes = selected.stream()
                    .flatMap(deletion -> deletion.nodeSets.stream())
                    .filter(isUnconfirmed)
                    .flatMap(List::stream)
                    .collect(Collectors.toSet());
            metadataAccess
                    .findNodesWithVersion(queriedNodes, metadata.getVersion())
                    .forEach(name -> confirmedVersionsByNode.put(name, metadata.getVersion()));
            for (Deletion deletion : selected) {
                for (List<String> nodeNames : deletion.nodeSets) {
                    if (isUnconfirmed.test(nodeNames)) {
                        throw StoreException.ofUnavailableShard("nodes " + nodeNames
                                + " hold every in-sync copy of a shard and do not answer, so they may still accept writes. "
                                + consequence.formatted(deletion.indexName));
                    }
                }
            }
        }
    }

    private static List<Deletion> selectDeletions(ClusterMetadata metadata, Predicate<Deletion> filter) {
        return UNCONFIRMED.getValues(metadata).values().stream().filter(filter).toList();
    }

    private static List<MetadataChange> createRemovals(ClusterMetadata metadata, List<Deletion> deletions) {
        return deletions.stream()
                .map(deletion -> UNCONFIRMED.createChange(metadata, deletion.indexName, null))
                .toList();
    }

    private static Deletion describeDeletion(ClusterMetadata metadata, IndexMetadata index) {
        Stream<String> writeAliases = IndexGroup.findGroups(metadata, index.name()).entrySet().stream()
                .filter(entry ->
                        !entry.getValue().isDataStream() && entry.getValue().hasWriteIndex(index.name()))
                .map(Map.Entry::getKey);
        Stream<String> movedAliases = AliasMoves.UNCONFIRMED.getValues(metadata).entrySet().stream()
                .filter(entry -> entry.getValue().indexIds().contains(index.indexId()))
                .map(Map.Entry::getKey);
        return new Deletion(
                index.name(),
                metadata.getShards(index).stream()
                        .map(shard -> shard.inSyncCopies().stream()
                                .map(InSyncCopy::nodeName)
                                .sorted()
                                .toList())
                        .filter(nodeNames -> !nodeNames.isEmpty())
                        .distinct()
                        .toList(),
                Stream.concat(writeAliases, movedAliases).toList());
    }
}
