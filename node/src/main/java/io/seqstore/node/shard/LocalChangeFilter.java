package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.HashSet;
import java.util.Set;

/**
 * Recognizes the deltas that change only other nodes' shards. They are nearly all deltas of a large cluster, and a host
 * visits every shard of the cluster for each version that it is given. Not thread-safe.
 */
final class LocalChangeFilter {
    private final String nodeName;
    private final Set<ShardId> assignedShards = new HashSet<>();

    LocalChangeFilter(String nodeName) {
        this.nodeName = nodeName;
    }

    /** Returns whether {@code delta} can affect a local copy. It must receive every delta, from the empty metadata on. */
    boolean applyDelta(MetadataDelta delta) {
        boolean affected = !delta.changedNodes().isEmpty()
                || !delta.deletedNodes().isEmpty()
                || !delta.changedIndices().isEmpty();
        if (!delta.deletedIndexIds().isEmpty()) {
            affected |=
                    assignedShards.removeIf(shardId -> delta.deletedIndexIds().contains(shardId.indexId()));
        }
        for (ShardMetadata shard : delta.changedShards()) {
            if (shard.findAssignedCopy(nodeName) != null) {
                assignedShards.add(shard.shardId());
                affected = true;
            } else {
                affected |= assignedShards.remove(shard.shardId());
            }
        }
        return affected;
    }
}
