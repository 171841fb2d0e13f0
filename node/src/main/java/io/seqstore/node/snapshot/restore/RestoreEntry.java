package io.seqstore.node.snapshot.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.snapshot.RepositoryNodes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metadata entry of an unfinished restore, and the decisions about resuming it, without I/O.
 *
 * @param isCreating true until all indices exist. After that, an absent index is one that a user has deleted.
 * @param pinLocation the store of the pin, which can lose its registration. Null below feature level 4.
 */
record RestoreEntry(
        RestoreRequest request,
        String coordinatorName,
        boolean isCreating,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String pinLocation) {
    /** By a random id. It needs no feature level: release 0.3.0 stores it, and leaves the repetition to the user. */
    static final EntryType<RestoreEntry> ENTRIES = new EntryType<>("restore_request", RestoreEntry.class);

    RestoreEntry(RestoreRequest request, String coordinatorName, boolean isCreating) {
        this(request, coordinatorName, isCreating, null);
    }

    /** The live data node with the lowest name replaces a coordinator that is absent or has been rolled back. */
    boolean isAssignedTo(ClusterMetadata metadata, String nodeName) {
        NodeMetadata coordinator = metadata.findNode(coordinatorName);
        if (coordinator != null
                && coordinator.isReachable()
                && RepositoryNodes.isSupportedByRelease(metadata, coordinator)) {
            return coordinatorName.equals(nodeName);
        }
        return RepositoryNodes.isLowestDataNode(metadata, nodeName);
    }

    boolean hasIncompleteIndex(ClusterMetadata metadata) {
        return RestorePlan.listRestoredUuids(metadata).contains(request.snapshotUuid());
    }

    /** Returns whether the stored entry {@code id} has kept its pin since this coordinator wrote it. */
    boolean isProtecting(ClusterMetadata metadata, String id) {
        RestoreEntry stored = ENTRIES.findValue(metadata, id);
        return stored != null && (stored.coordinatorName.equals(coordinatorName) || hasIncompleteIndex(metadata));
    }

    /** Makes {@code nodeName} the coordinator. */
    static List<MetadataChange> planAdoption(ClusterMetadata metadata, String id, String nodeName) {
        RestoreEntry entry = ENTRIES.findValue(metadata, id);
        return entry == null || entry.coordinatorName.equals(nodeName)
                ? List.of()
                : List.of(ENTRIES.createChange(
                        metadata, id, new RestoreEntry(entry.request, nodeName, entry.isCreating, entry.pinLocation)));
    }

    static List<MetadataChange> planRemoval(ClusterMetadata metadata, String id) {
        return ENTRIES.findValue(metadata, id) == null ? List.of() : List.of(ENTRIES.createChange(metadata, id, null));
    }
}
