package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.name.IndexNames;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A shard and its index in the list of shards of one search. */
record ShardTarget(int shardIndex, ShardId shardId) {
    static List<ShardTarget> numberShards(List<ShardId> shards) {
        return IntStream.range(0, shards.size())
                .mapToObj(index -> new ShardTarget(index, shards.get(index)))
                .toList();
    }

    /**
     * Returns the key under which a search of {@code targets} is scheduled: its indices, with a data stream in place of its
     * backing indices. A search of many thus has one share, and does not use up that of any of them.
     */
    static String getShareKey(ClusterMetadata metadata, Collection<ShardTarget> targets) {
        Set<String> names = new TreeSet<>();
        long previousIndexId = -1;
        for (ShardTarget target : targets) {
            long indexId = target.shardId.indexId();
            IndexMetadata index = indexId == previousIndexId ? null : metadata.findIndex(indexId);
            if (index != null) {
                names.add(IndexNames.getResourceName(index.name()));
            }
            previousIndexId = indexId;
        }
        return names.toString();
    }

    static ShardTarget readFrom(WireReader reader) {
        return new ShardTarget(reader.readVarInt(), reader.readShardId());
    }

    void writeTo(WireWriter writer) {
        writer.writeVarInt(shardIndex).writeShardId(shardId);
    }
}
