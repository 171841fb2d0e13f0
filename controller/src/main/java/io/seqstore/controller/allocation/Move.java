package io.seqstore.controller.allocation;

import io.seqstore.common.ShardId;

/** One step that the {@link Rebalancer} proposes. */
public record Move(Kind kind, ShardId shardId, String sourceNode, String targetNode) {
    /** What moves from {@code sourceNode} to {@code targetNode}. */
    public enum Kind {
        COPY,
        PRIMARY
    }
}
