package io.seqstore.search.index;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.mapping.FieldProposal;
import java.util.Arrays;
import java.util.List;

/**
 * The segments that one copy built on request for another copy of the same history.
 *
 * @param deletedSeqNos the versions that the range superseded
 * @param proposals the files are valid only if these are confirmed
 */
@SuppressWarnings("ArrayRecordComponent")
public record IndexedRange(List<SegmentFile> files, long[] deletedSeqNos, List<FieldProposal> proposals) {
    public static IndexedRange readFrom(WireReader reader) {
        List<SegmentFile> files = reader.readList(SegmentFile::readFrom);
        long[] deletedSeqNos = new long[reader.readVarInt()];
        Arrays.setAll(deletedSeqNos, _ -> reader.readVarLong());
        return new IndexedRange(files, deletedSeqNos, reader.readList(FieldProposal::readFrom));
    }

    public WireWriter writeTo(WireWriter writer) {
        writer.writeCollection(files, SegmentFile::writeTo).writeVarInt(deletedSeqNos.length);
        Arrays.stream(deletedSeqNos).forEach(writer::writeVarLong);
        return writer.writeCollection(proposals, FieldProposal::writeTo);
    }
}
