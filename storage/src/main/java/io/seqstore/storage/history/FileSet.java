package io.seqstore.storage.history;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.idindex.IdEntry;
import io.seqstore.storage.idindex.IdKey;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunInfo;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.segment.BatchLocation;
import io.seqstore.storage.segment.Segment;
import io.seqstore.storage.segment.SegmentInfo;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The data files of a copy at one moment, oldest first, with the limits and the summary that compaction left. */
public record FileSet(
        List<Segment> segments,
        List<IdRun> runs,
        long compactedSeqNo,
        long unreplayableSeqNo,
        long forgottenRequestMillis,
        byte[] derivedSummary) {
    public static final FileSet EMPTY = new FileSet(List.of(), List.of(), -1, -1, -1, new byte[0]);

    /** Receives batches and sealed ranges in sequence order. */
    @FunctionalInterface
    public interface BatchVisitor {
        /** Returns whether to continue. */
        boolean visitBatch(Segment segment, BatchLocation location) throws IOException;
    }

    /** Opens no file. */
    public static FileSet readFrom(WireReader reader, CopyDirectory directory, boolean hasSealingFields) {
        return new FileSet(
                reader.readList(entry -> new Segment(directory, SegmentInfo.readFrom(entry, hasSealingFields))),
                reader.readList(entry -> new IdRun(directory, IdRunInfo.readFrom(entry, hasSealingFields))),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readByteArray());
    }

    public void writeTo(WireWriter writer) {
        writer.writeCollection(segments, (segment, entry) -> segment.getInfo().writeTo(entry));
        writer.writeCollection(runs, (run, entry) -> run.getInfo().writeTo(entry));
        writer.writeLong(compactedSeqNo)
                .writeLong(unreplayableSeqNo)
                .writeLong(forgottenRequestMillis)
                .writeByteArray(derivedSummary);
    }

    public List<DataFile> getFiles() {
        return Stream.<DataFile>concat(segments.stream(), runs.stream()).toList();
    }

    public long getSizeBytes() {
        return getFiles().stream().mapToLong(DataFile::getSizeBytes).sum();
    }

    public long getOperationCount() {
        return segments.stream()
                .mapToLong(segment -> segment.getInfo().operationCount())
                .sum();
    }

    /** Returns about when the last flushed operation was written, or 0. */
    public long getNewestRequestMillis() {
        return runs.isEmpty() ? 0 : runs.getLast().getInfo().newestRequestMillis();
    }

    public FileSet withSegments(List<Segment> newSegments) {
        return new FileSet(
                newSegments, runs, compactedSeqNo, unreplayableSeqNo, forgottenRequestMillis, derivedSummary);
    }

    /** Replaces the adjacent {@code oldRuns} with {@code run}, or appends it if there are none. */
    public FileSet withRun(List<IdRun> oldRuns, IdRun run) {
        List<IdRun> newRuns = new ArrayList<>(runs);
        newRuns.add(oldRuns.isEmpty() ? runs.size() : runs.indexOf(oldRuns.getFirst()), run);
        newRuns.removeAll(oldRuns);
        return new FileSet(
                segments,
                List.copyOf(newRuns),
                compactedSeqNo,
                unreplayableSeqNo,
                forgottenRequestMillis,
                derivedSummary);
    }

    /** Returns the index of the first segment that ends at or after {@code seqNo}, or the segment count. */
    public int findCeilingIndex(long seqNo) {
        int index = segments.size();
        while (index > 0 && segments.get(index - 1).getInfo().lastSeqNo() >= seqNo) {
            index--;
        }
        return index;
    }

    /** Returns the first batch or sealed range that ends at or after {@code seqNo}. Its content is loaded on use. */
    @Nullable
    OperationView findCeilingView(long seqNo, Decoder decoder) throws IOException {
        int index = findCeilingIndex(seqNo);
        if (index == segments.size()) {
            return null;
        }
        Segment segment = segments.get(index);
        return segment.openView(segment.readLocation(segment.findCeilingIndex(seqNo)), decoder);
    }

    /** Returns the value of {@code key} in the newest run that has it. */
    @Nullable
    DocumentVersion findValue(IdKey key, Decoder.Pool decoders) throws IOException {
        IdEntry.Resolver resolver = seqNo -> {
            try (Decoder decoder = decoders.acquireDecoder()) {
                return resolveReference(key, seqNo, decoder);
            }
        };
        DocumentVersion value = null;
        for (int index = runs.size() - 1; value == null && index >= 0; index--) {
            value = runs.get(index).findValue(key, resolver);
        }
        return value;
    }

    private @Nullable DocumentVersion resolveReference(IdKey key, long seqNo, Decoder decoder) throws IOException {
        OperationView view = findCeilingView(seqNo, decoder);
        int index = view == null ? -1 : view.findOperationIndex(seqNo);
        if (view == null || index < 0) {
            throw new CorruptDataException("the id index refers to seqNo=" + seqNo + ", which no segment holds");
        }
        Operation operation = view.getOperation(index);
        IdKey storedKey =
                key.isRequest() ? IdKey.ofRequest(operation.requestId()) : IdKey.ofDocument(operation.getId());
        return Arrays.equals(storedKey.bytes(), key.bytes())
                ? new DocumentVersion(seqNo, view.getTerm(index), key.isRequest() ? 0 : operation.version(), false)
                : null;
    }

    /** Visits the entries that overlap an inclusive range. Returns false if the visitor has stopped. */
    public boolean visitBatches(long fromSeqNo, long toSeqNo, BatchVisitor visitor) throws IOException {
        for (Segment segment : segments.subList(findCeilingIndex(fromSeqNo), segments.size())) {
            for (int index = segment.findCeilingIndex(fromSeqNo);
                    index < segment.getInfo().batchCount();
                    index++) {
                BatchLocation location = segment.readLocation(index);
                if (Math.max(location.firstSeqNo(), segment.getInfo().minSeqNo()) > toSeqNo) {
                    return true;
                }
                if (!visitor.visitBatch(segment, location)) {
                    return false;
                }
            }
        }
        return true;
    }
}
