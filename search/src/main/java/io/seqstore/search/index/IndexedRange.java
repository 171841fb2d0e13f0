package io.seqstore.search.index;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.mapping.FieldProposal;
import java.util.Arrays;
import java.util.List;

/**
 * The effect of an inclusive range of operations on a search index. Another copy of the same history can apply it in
 * place of indexing the range.
 *
 * @param deletedSeqNos the versions that the range superseded
 * @param proposals the files are valid only if these are confirmed; empty for a sealed range
 */
public record IndexedRange(
        long firstSeqNo, long lastSeqNo, List<SegmentFile> files, long[] deletedSeqNos, List<FieldProposal> proposals) {

    /** Returns the lowest number from {@code indexedSeqNo} on after which an index can continue with whole files. */
    public long findResumeSeqNo(long indexedSeqNo) {
        return files.stream()
                .map(SegmentFile::info)
                .filter(info -> info.firstSeqNo() <= indexedSeqNo)
                .mapToLong(SegmentInfo::lastSeqNo)
                .reduce(Math.max(indexedSeqNo, firstSeqNo - 1), Math::max);
    }

    /** Omits the files up to a result of {@link #findResumeSeqNo}. Their deletions stay, since repeating one is harmless. */
    IndexedRange resumeAfter(long seqNo) {
        return new IndexedRange(
                seqNo + 1,
                lastSeqNo,
                files.stream().filter(file -> file.info().firstSeqNo() > seqNo).toList(),
                deletedSeqNos,
                proposals);
    }

    public static IndexedRange readFrom(WireReader reader) {
        long firstSeqNo = reader.readVarLong();
        long lastSeqNo = reader.readVarLong();
        List<SegmentFile> files = reader.readList(SegmentFile::readFrom);
        long[] deletedSeqNos = new long[reader.readVarInt()];
        Arrays.setAll(deletedSeqNos, _ -> lastSeqNo - reader.readVarLong());
        return new IndexedRange(firstSeqNo, lastSeqNo, files, deletedSeqNos, reader.readList(FieldProposal::readFrom));
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(firstSeqNo).writeVarLong(lastSeqNo).writeCollection(files, SegmentFile::writeTo);
        writer.writeVarInt(deletedSeqNos.length);
        Arrays.stream(deletedSeqNos).forEach(seqNo -> writer.writeVarLong(lastSeqNo - seqNo));
        writer.writeCollection(proposals, FieldProposal::writeTo);
    }
}
