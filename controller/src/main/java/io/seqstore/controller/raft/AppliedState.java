package io.seqstore.controller.raft;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import org.jspecify.annotations.Nullable;

/**
 * The state after a committed log entry.
 *
 * @param delta the entry's change to the metadata; null if there is none or if the state comes from a snapshot
 */
public record AppliedState(
        long raftIndex,
        ClusterMetadata metadata,
        @Nullable MetadataDelta delta,
        long timeMillis,
        long nextDeadlineMillis) {
    public static final AppliedState INITIAL = new AppliedState(-1, ClusterMetadata.EMPTY, null, 0, Long.MAX_VALUE);
}
