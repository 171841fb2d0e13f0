package io.seqstore.controller.allocation;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.NodeMetadata;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The copies, primaries and replication peers of one node. {@link PlacementIndex} maintains it. */
final class NodePlacement {
    final SortedSet<ShardId> shardIds = new TreeSet<>();
    final Map<Long, Integer> copyCountsByIndex = new HashMap<>();
    final Map<Long, Integer> primaryCountsByIndex = new HashMap<>();
    final Map<String, Integer> sharedShardCountsByPeer = new HashMap<>();
    int primaryCount;
    long newestIndexId;
    NodeMetadata node;

    NodePlacement(NodeMetadata node) {
        this.node = node;
    }
}
