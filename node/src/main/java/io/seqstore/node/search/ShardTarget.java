package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** A shard and its index in the list of shards of one search. */
record ShardTarget(int shardIndex, ShardId shardId) {
    static ShardTarget readFrom(WireReader reader) {
        return new ShardTarget(reader.readVarInt(), reader.readShardId());
    }

    void writeTo(WireWriter writer) {
        writer.writeVarInt(shardIndex).writeShardId(shardId);
    }
}
