package io.seqstore.search.index;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The result of a merge, which another copy of the same history can use in place of merging.
 *
 * @param minimumSeqNo the segment lacks only documents that operations up to this number superseded
 */
public record MergedSegment(SegmentFile file, long minimumSeqNo) {
    public static MergedSegment readFrom(WireReader reader) {
        return reader.readRecord(MergedSegment::readFields);
    }

    private static MergedSegment readFields(WireReader reader) {
        return new MergedSegment(SegmentFile.readFrom(reader), reader.readVarLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        file.writeTo(writer);
        writer.writeVarLong(minimumSeqNo);
    }
}
