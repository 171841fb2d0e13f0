package io.seqstore.search.index;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;

/** A segment that one copy lists for another. */
public record SegmentFile(SegmentInfo info, int sizeBytes) {
    static SegmentFile of(SegmentLeaf segment) {
        return new SegmentFile(segment.getInfo(), (int) segment.getSizeBytes());
    }

    static SegmentFile readFrom(WireReader reader) {
        return reader.readRecord(SegmentFile::readFields);
    }

    private static SegmentFile readFields(WireReader reader) {
        return new SegmentFile(SegmentInfo.readFrom(reader), reader.readVarInt());
    }

    void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        info.writeTo(writer);
        writer.writeVarInt(sizeBytes);
    }
}
