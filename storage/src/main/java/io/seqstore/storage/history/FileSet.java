package io.seqstore.storage.history;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunInfo;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.segment.BatchLocation;
import io.seqstore.storage.segment.HistorySegment;
import io.seqstore.storage.segment.HistorySegmentInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The data files of a copy at one moment, oldest first, with the limits and the summary that compaction left.
 *
 * @param sealedSeqNo the segments that end at or below it are sealed, and no segment spans it
 */
public record FileSet(
        List<HistorySegment> segments,
        List<IdRun> runs,
        long compactedSeqNo,
        long unreplayableSeqNo,
        long forgottenRequestMillis,
        byte[] derivedSummary,
        long sealedSeqNo) {
    public static final FileSet EMPTY = new FileSet(List.of(), List.of(), -1, -1, -1, new byte[0], -1);

    /** Receives batches in sequence order. */
    @FunctionalInterface
    public interface BatchVisitor {
        /** Returns whether to continue. */
        boolean visitBatch(HistorySegment segment, BatchLocation location) throws IOException;
    }

    /** Opens no file. */
    public static FileSet readFrom(WireReader reader, CopyDirectory directory) {
        return new FileSet(
                reader.readList(entry -> new HistorySegment(directory, HistorySegmentInfo.readFrom(entry))),
                reader.readList(entry -> new IdRun(directory, IdRunInfo.readFrom(entry))),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readByteArray(),
                -1);
    }

    public void writeTo(WireWriter writer) {
        writer.writeCollection(segments, (segment, entry) -> segment.getInfo().writeTo(entry));
        writer.writeCollection(runs, (run, entry) -> run.getInfo().writeTo(entry));
        writer.writeLong(compactedSeqNo)
                .writeLong(unreplayableSeqNo)
                .writeLong(forgottenRequestMillis)
                .writeByteArray(derivedSummary);
    }

    /** Reads the field that feature level 3 appends to a manifest and to the descriptor of a file copy. */
    public FileSet readSealedSeqNo(WireReader reader) {
        return reader.hasRemaining() ? withSealedSeqNo(reader.readLong()) : this;
    }

    public void writeSealedSeqNo(WireWriter writer) {
        writer.writeLong(sealedSeqNo);
    }

    /** Returns a set that stays readable after these files are closed and deleted. The caller closes its files. */
    FileSet openMappings() throws IOException {
        FileSet mapped = withFiles(new ArrayList<>(), new ArrayList<>());
        try {
            for (HistorySegment segment : segments) {
                mapped.segments.add(segment.openMapping());
            }
            for (IdRun run : runs) {
                mapped.runs.add(run.openMapping());
            }
        } catch (IOException e) {
            mapped.getFiles().forEach(DataFile::close);
            throw e;
        }
        return mapped;
    }

    public List<DataFile> getFiles() {
        return Stream.<DataFile>concat(segments.stream(), runs.stream()).toList();
    }

    /**
     * Returns whether a compaction through {@code unreplayableSeqNo} has rewritten only the oldest segments. The others still hold
     * versions that it drops.
     */
    public boolean hasUnfinishedCompaction() {
        return unreplayableSeqNo > compactedSeqNo;
    }

    public long getSizeBytes() {
        return getFiles().stream().mapToLong(DataFile::getSizeBytes).sum();
    }

    public long getOperationCount() {
        return segments.stream()
                .mapToLong(segment -> segment.getInfo().operationCount())
                .sum();
    }

    public FileSet withSegments(List<HistorySegment> newSegments) {
        return withFiles(newSegments, runs);
    }

    public FileSet withSealedSeqNo(long seqNo) {
        return new FileSet(
                segments, runs, compactedSeqNo, unreplayableSeqNo, forgottenRequestMillis, derivedSummary, seqNo);
    }

    /** Returns a set with the same limits and summary. */
    public FileSet withFiles(List<HistorySegment> newSegments, List<IdRun> newRuns) {
        return new FileSet(
                newSegments,
                newRuns,
                compactedSeqNo,
                unreplayableSeqNo,
                forgottenRequestMillis,
                derivedSummary,
                sealedSeqNo);
    }

    public boolean isSealed(HistorySegment segment) {
        return segment.getInfo().lastSeqNo() <= sealedSeqNo;
    }

    public int countSealedSegments() {
        return findCeilingIndex(sealedSeqNo + 1);
    }

    /** Returns the first segment that ends at or after {@code seqNo}. */
    public @Nullable HistorySegment findCeilingSegment(long seqNo) {
        int index = findCeilingIndex(seqNo);
        return index == segments.size() ? null : segments.get(index);
    }

    /** Replaces the adjacent {@code oldRuns} with {@code run}, or appends it if there are none. */
    public FileSet withRun(List<IdRun> oldRuns, IdRun run) {
        List<IdRun> newRuns = new ArrayList<>(runs);
        newRuns.add(oldRuns.isEmpty() ? runs.size() : runs.indexOf(oldRuns.getFirst()), run);
        newRuns.removeAll(oldRuns);
        return withFiles(segments, List.copyOf(newRuns));
    }

    /** Returns the index of the first segment that ends at or after {@code seqNo}, or the segment count. */
    public int findCeilingIndex(long seqNo) {
        int index = segments.size();
        while (index > 0 && segments.get(index - 1).getInfo().lastSeqNo() >= seqNo) {
            index--;
        }
        return index;
    }

    /** Visits the batches that overlap an inclusive range. Returns false if the visitor or the range ended the visit. */
    public boolean visitBatches(long fromSeqNo, long toSeqNo, BatchVisitor visitor) throws IOException {
        for (HistorySegment segment : segments.subList(findCeilingIndex(fromSeqNo), segments.size())) {
            for (int index = segment.findCeilingIndex(fromSeqNo);
                    index < segment.getInfo().batchCount();
                    index++) {
                BatchLocation location = segment.readLocation(index);
                if (location.firstSeqNo() > toSeqNo || !visitor.visitBatch(segment, location)) {
                    return false;
                }
            }
        }
        return true;
    }
}
