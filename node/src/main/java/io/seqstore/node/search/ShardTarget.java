package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/** A shard and its index in the list of shards of one search. */
record ShardTarget(int shardIndex, ShardId shardId) {
    static List<ShardTarget> numberShards(List<ShardId> shards) {
        return IntStream.range(0, shards.size())
                .mapToObj(index -> new ShardTarget(index, shards.get(index)))
                .toList();
    }

    static ShardTarget readFrom(WireReader reader) {
        return new ShardTarget(reader.readVarInt(), reader.readShardId());
    }

    void writeTo(WireWriter writer) {
        writer.writeVarInt(shardIndex).writeShardId(shardId);
    }
}
