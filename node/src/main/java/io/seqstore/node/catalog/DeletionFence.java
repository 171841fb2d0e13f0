package io.seqstore.node.catalog;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps a deleted index from being served after its deletion is acknowledged or its name is used again. Copies that are cut
 * off together keep serving, but every read and write needs all in-sync copies, so one informed copy stops its shard.
 */
record DeletionFence(MetadataAccess metadataAccess) {
    /** By index name. An entry exists from the deletion until a copy of each shard has confirmed it. */
    private static final EntryType<Deletion> UNCONFIRMED = new EntryType<>("unconfirmed_deletion", Deletion.class);

    /** @param nodeSets the distinct in-sync sets of the index's shards */
    record Deletion(String indexName, List<List<String>> nodeSets) {}

    /** As {@link MetadataAccess#commitChanges}, but throws a status 503 error if a deletion is not confirmed. Blocks. */
    ClusterMetadata commitChanges(Function<ClusterMetadata, List<MetadataChange>> planner) {
        List<Deletion> deletions = new ArrayList<>();
        ClusterMetadata committed = metadataAccess.commitChanges(metadata -> {
            List<MetadataChange> changes = new ArrayList<>(planner.apply(metadata));
            deletions.clear();
            deletions.addAll(listDeletions(metadata, changes));
            requireConfirmation(metadata, deletions, "was not deleted; to delete it anyway, set accept_data_loss=true");
            Set<String> newNames = listNewNames(metadata, changes);
            changes.addAll(confirmDeletions(
                    metadata, deletion -> newNames.contains(IndexNames.getResourceName(deletion.indexName))));
            deletions.forEach(
                    deletion -> changes.add(UNCONFIRMED.createChange(metadata, deletion.indexName, deletion)));
            return changes;
        });
        if (!deletions.isEmpty()) {
            metadataAccess.commitUnannouncedChanges(metadata -> confirmDeletions(metadata, deletions::contains));
        }
        return committed;
    }

    private static List<Deletion> listDeletions(ClusterMetadata metadata, List<MetadataChange> changes) {
        List<Deletion> deletions = new ArrayList<>();
        for (MetadataChange change : changes) {
            if (change instanceof MetadataChange.DeleteIndex(long indexId)) {
                IndexMetadata index = metadata.getIndex(indexId);
                deletions.add(new Deletion(
                        index.name(),
                        metadata.getShards(index).stream()
                                .map(shard -> shard.inSyncCopies().stream()
                                        .map(InSyncCopy::nodeName)
                                        .sorted()
                                        .toList())
                                .filter(nodeNames -> !nodeNames.isEmpty())
                                .distinct()
                                .toList()));
            }
        }
        return deletions;
    }

    /** Returns the names of the indices and data streams that {@code changes} create. */
    private static Set<String> listNewNames(ClusterMetadata metadata, List<MetadataChange> changes) {
        return changes.stream()
                .filter(MetadataChange.CreateIndex.class::isInstance)
                .map(change -> IndexNames.getResourceName(((MetadataChange.CreateIndex) change).name()))
                .filter(name -> !IndexNames.isInUse(metadata, name))
                .collect(Collectors.toSet());
    }

    /** Returns the changes that remove the selected entries. */
    private List<MetadataChange> confirmDeletions(ClusterMetadata metadata, Predicate<Deletion> filter) {
        List<Deletion> deletions =
                UNCONFIRMED.getValues(metadata).values().stream().filter(filter).toList();
        requireConfirmation(
                metadata, deletions, "is being deleted; its name is free once a node returns or is removed");
        return deletions.stream()
                .map(deletion -> UNCONFIRMED.createChange(metadata, deletion.indexName, null))
                .toList();
    }

    /** Throws unless each in-sync set has a node that holds {@code metadata}, or that an operator removed. */
    private void requireConfirmation(ClusterMetadata metadata, List<Deletion> deletions, String consequence) {
        Set<String> informedNodes = metadataAccess.findNodesWithVersion(
                deletions.stream()
                        .flatMap(deletion -> deletion.nodeSets.stream())
                        .flatMap(List::stream)
                        .collect(Collectors.toSet()),
                metadata.getVersion());
        for (Deletion deletion : deletions) {
            for (List<String> nodeNames : deletion.nodeSets) {
                if (nodeNames.stream()
                        .noneMatch(name -> informedNodes.contains(name) || metadata.findNode(name) == null)) {
                    throw StoreException.ofUnavailableShard("nodes " + nodeNames
                            + " hold every in-sync copy of a shard and do not answer, so they may still accept writes. Index ["
                            + deletion.indexName + "] " + consequence);
                }
            }
        }
    }
}
