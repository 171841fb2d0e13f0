package io.seqstore.storage;

import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.wire.WireReader;
import io.seqstore.replication.range.TermRanges;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes a file copy. Its byte stream is the parts of {@code files}, in order.
 *
 * @param featureLevel the highest level whose formats the files may have, or 0 from a release before 0.4.0
 */
record FileCopyDescriptor(
        long checkpoint,
        TermRanges termRanges,
        long liveDocumentCount,
        ReceivedCounts received,
        FileSet files,
        int featureLevel) {
    /** The part of the stream that one physical file fills. */
    record Extent(DataFile file, DataFile.Part part, long startOffset) {
        long getEndOffset() {
            return startOffset + part.length();
        }
    }

    static FileCopyDescriptor decodeDescriptor(byte[] bytes, CopyDirectory directory) throws IOException {
        WireReader reader = FileFormat.FILE_COPY.decodeContent(bytes, directory.path());
        long checkpoint = reader.readLong();
        TermRanges termRanges = TermRanges.readFrom(reader);
        long liveDocumentCount = reader.readLong();
        FileSet files = FileSet.readFrom(reader, directory).readSealedSeqNo(reader);
        return new FileCopyDescriptor(
                checkpoint,
                termRanges,
                liveDocumentCount,
                ReceivedCounts.readFrom(reader),
                files,
                reader.hasRemaining() ? reader.readVarInt() : 0);
    }

    byte[] encodeDescriptor() {
        return FileFormat.FILE_COPY.encodeContent(writer -> {
            termRanges.writeTo(writer.writeLong(checkpoint));
            files.writeTo(writer.writeLong(liveDocumentCount));
            files.writeSealedSeqNo(writer);
            received.writeTo(writer);
            writer.writeVarInt(featureLevel);
        });
    }

    List<Extent> listExtents() {
        List<Extent> extents = new ArrayList<>();
        for (DataFile file : files.getFiles()) {
            for (DataFile.Part part : file.getParts()) {
                extents.add(new Extent(
                        file, part, extents.isEmpty() ? 0 : extents.getLast().getEndOffset()));
            }
        }
        return extents;
    }
}
