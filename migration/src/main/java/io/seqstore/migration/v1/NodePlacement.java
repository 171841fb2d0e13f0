package io.seqstore.migration.v1;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The copies, primaries and replication peers of one node. {@link PlacementIndex} maintains it. */
final class NodePlacement {
    final Set<ShardId> shardIds = new TreeSet<>();
    final Map<Long, Integer> copyCountsByIndex = new HashMap<>();
    final Map<Long, Integer> primaryCountsByIndex = new HashMap<>();
    final Map<String, Integer> sharedShardCountsByPeer = new HashMap<>();
    int primaryCount;
    NodeMetadata node;

    NodePlacement(NodeMetadata node) {
        this.node = node;
    }
}
