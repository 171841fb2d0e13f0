package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.wire.WireReader;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.range.TermRanges;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.util.List;

/**
 * The complete state of a copy at one position of the write-ahead log. It includes the tail, so that a copy whose
 * checkpoint is stuck does not pin the log.
 *
 * @param walPosition a durable position; recovery applies the records that end after it
 */
record Manifest(
        CopyState state,
        long walPosition,
        long liveDocumentCount,
        ReceivedCounts received,
        FileSet files,
        List<Batch> tailBatches) {
    static final String FILE_NAME = "manifest";

    static Manifest readFile(CopyDirectory directory) throws IOException {
        WireReader reader =
                FileFormat.MANIFEST.readFile(directory.disk(), directory.path().resolve(FILE_NAME));
        String directoryName = reader.readString();
        // The directory of a detached copy has a suffix.
        if (!directory.path().getFileName().toString().split("\\.")[0].equals(directoryName)) {
            throw new CorruptDataException(directory.path() + " has the manifest of " + directoryName);
        }
        CopyState state = new CopyState(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                0,
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                TermRanges.readFrom(reader));
        long walPosition = reader.readLong();
        long liveDocumentCount = reader.readLong();
        FileSet files = FileSet.readFrom(reader, directory);
        List<Batch> tailBatches = reader.readList(Batch::readFrom);
        long reconciledTerm = reader.hasRemaining() ? reader.readLong() : 0; // Version 1 ends before it.
        files = files.readSealedSeqNo(reader);
        return new Manifest(
                state.withReconciledTerm(reconciledTerm),
                walPosition,
                liveDocumentCount,
                ReceivedCounts.readFrom(reader),
                files,
                tailBatches);
    }

    void writeFile(CopyDirectory directory) throws IOException {
        FileFormat.MANIFEST.writeFile(directory.disk(), directory.path().resolve(FILE_NAME), writer -> {
            writer.writeString(directory.path().getFileName().toString());
            writer.writeLong(state.copyId())
                    .writeLong(state.creationIncarnation())
                    .writeLong(state.historyId());
            writer.writeLong(state.term()).writeLong(state.maxSeqNo()).writeLong(state.globalCheckpoint());
            state.termRanges().writeTo(writer.writeLong(state.retentionFloor()));
            writer.writeLong(walPosition).writeLong(liveDocumentCount);
            files.writeTo(writer);
            writer.writeCollection(tailBatches, Batch::writeTo).writeLong(state.reconciledTerm());
            files.writeSealedSeqNo(writer);
            received.writeTo(writer);
        });
    }
}
