package io.seqstore.controller.raft;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.controller.protocol.ClusterWitness;
import org.jspecify.annotations.Nullable;

/**
 * The state after a committed log entry.
 *
 * @param delta the entry's change to the metadata; null if there is none or if the state comes from a snapshot
 */
public record AppliedState(
        long raftIndex,
        ClusterMetadata metadata,
        VersionHistory history,
        @Nullable MetadataDelta delta,
        long timeMillis,
        long nextDeadlineMillis) {
    public static final AppliedState INITIAL =
            new AppliedState(-1, ClusterMetadata.EMPTY, VersionHistory.EMPTY, null, 0, Long.MAX_VALUE);

    public ClusterWitness toWitness() {
        return new ClusterWitness(
                metadata.getClusterUuid(), metadata.getVersion(), history.getLastChecksum(), raftIndex);
    }

    /** Returns whether {@code witness} has seen a change to this cluster that this state does not contain. */
    public boolean lacksChangesOf(ClusterWitness witness) {
        if (metadata.getClusterUuid().isEmpty()) {
            return witness.raftIndex() >= 0;
        }
        return witness.clusterUuid().equals(metadata.getClusterUuid())
                && history.lacksVersion(witness.metadataVersion(), witness.checksum());
    }
}
