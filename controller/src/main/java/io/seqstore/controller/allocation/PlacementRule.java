package io.seqstore.controller.allocation;

import io.seqstore.common.metadata.ShardMetadata;
import org.jspecify.annotations.Nullable;

/** Chooses the node for a missing copy. Only the leader runs it, so it may differ between releases. */
public interface PlacementRule {
    PlacementRule DEFAULT = (placement, shard) -> NodeSelector.selectNode(placement, shard, null);

    /** Returns null if no node is eligible. */
    @Nullable
    String selectNode(PlacementIndex placement, ShardMetadata shard);
}
