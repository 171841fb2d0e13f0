package io.seqstore.search.index.segment;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** A segment's documents are in sequence order, and the live ones lie within an inclusive range that no other segment overlaps. */
public record SegmentInfo(String fileName, int documentCount, long firstSeqNo, long lastSeqNo) {
    public static SegmentInfo readFrom(WireReader reader) {
        return new SegmentInfo(reader.readString(), reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeString(fileName)
                .writeVarInt(documentCount)
                .writeVarLong(firstSeqNo)
                .writeVarLong(lastSeqNo);
    }
}
