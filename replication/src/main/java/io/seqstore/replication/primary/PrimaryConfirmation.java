package io.seqstore.replication.primary;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Decides whether a metadata version governs every write that begins from now on and is acknowledged. */
public final class PrimaryConfirmation {
    private PrimaryConfirmation() {}

    /**
     * Returns whether the primary of each of {@code shardIds} has applied {@code metadata}. A primary that knows of its own
     * promotion has also fenced its predecessors, and its successors are named by later versions.
     *
     * @param informedNodeFilter returns those of the given nodes that have applied {@code metadata} or a later version
     */
    public static boolean isConfirmed(
            ClusterMetadata metadata, List<ShardId> shardIds, UnaryOperator<Set<String>> informedNodeFilter) {
        Set<String> primaryNodes = new TreeSet<>();
        for (ShardId shardId : shardIds) {
            ShardMetadata shard = metadata.findShard(shardId);
            if (shard == null || shard.primaryTerm() == 0 || IndexArchive.findArchive(metadata, shardId) != null) {
                continue;
            }
            // The previous primary of a shard that has none may be cut off, and still accept writes.
            if (shard.primaryNode() == null) {
                return false;
            }
            primaryNodes.add(shard.primaryNode());
        }
        return informedNodeFilter.apply(primaryNodes).containsAll(primaryNodes);
    }
}
