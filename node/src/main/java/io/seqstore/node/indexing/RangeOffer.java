package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.IndexedRange;

/** Announces that {@code nodeName} serves the segments of a range of a shard's history for a short time. */
record RangeOffer(String nodeName, ShardId shardId, long historyId, IndexedRange range) {
    static RangeOffer readFrom(WireReader reader) {
        return new RangeOffer(
                reader.readString(), reader.readShardId(), reader.readLong(), IndexedRange.readFrom(reader));
    }

    void writeTo(WireWriter writer) {
        range.writeTo(writer.writeString(nodeName).writeShardId(shardId).writeLong(historyId));
    }
}
