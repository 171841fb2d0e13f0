package io.seqstore.controller.state;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.controller.protocol.ClusterWitness;
import org.jspecify.annotations.Nullable;

/**
 * The state after a committed log entry.
 *
 * @param change null if the entry had no effect or if the state comes from a snapshot
 */
public record AppliedState(
        long raftIndex, ControllerState state, @Nullable StateChange change) {
    public static final AppliedState INITIAL = new AppliedState(-1, ControllerState.EMPTY, null);

    public ClusterMetadata metadata() {
        return state.getMetadata();
    }

    public VersionHistory history() {
        return state.getHistory();
    }

    public @Nullable MetadataDelta delta() {
        return change == null ? null : change.delta();
    }

    public ClusterWitness toWitness() {
        return new ClusterWitness(
                metadata().getClusterUuid(), metadata().getVersion(), history().getLastChecksum(), raftIndex);
    }

    /** Returns whether {@code witness} has seen a change to this cluster that this state does not contain. */
    public boolean lacksChangesOf(ClusterWitness witness) {
        if (metadata().getClusterUuid().isEmpty()) {
            return witness.raftIndex() >= 0;
        }
        return witness.clusterUuid().equals(metadata().getClusterUuid())
                && history().lacksVersion(witness.metadataVersion(), witness.checksum());
    }
}
