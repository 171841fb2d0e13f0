package io.seqstore.storage.history;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.idindex.IdEntry;
import io.seqstore.storage.idindex.IdKey;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunMerger;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.segment.Segment;
import io.seqstore.storage.segment.SegmentInfo;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Writes the files that replace a {@link FileSet} that no longer changes, without the tombstones up to a limit and the versions that
 * operations up to that limit superseded. All are dropped in one commit, so no version outlives its tombstone.
 */
public final class Compaction {
    /** A request that generated no id is forgotten only when it is old by the clock and by sequence numbers. */
    private static final long REQUEST_RETENTION_MILLIS = Duration.ofHours(1).toMillis();

    private static final long REQUEST_RETENTION_SEQ_NOS = 1 << 20;

    private final FileSet input;
    private final long limitSeqNo;
    private final long expiredTombstoneSeqNo;
    private final Runnable cancellationCheck;
    private final Roaring64NavigableMap droppedSeqNos = new Roaring64NavigableMap();
    private final List<Segment> outputSegments = new ArrayList<>();
    private final List<DataFile> createdFiles = new ArrayList<>();
    private final List<DataFile> replacedFiles = new ArrayList<>();
    private @Nullable IdRun outputRun;
    private long forgottenRequestMillis = -1;

    /**
     * @param expiredTombstoneSeqNo later tombstones keep their id entries, which reject writes with older versions
     * @param cancellationCheck called often; it throws to abandon the work
     */
    public Compaction(FileSet input, long limitSeqNo, long expiredTombstoneSeqNo, Runnable cancellationCheck) {
        this.input = input;
        this.limitSeqNo = limitSeqNo;
        this.expiredTombstoneSeqNo = expiredTombstoneSeqNo;
        this.cancellationCheck = cancellationCheck;
    }

    /** Reports each sequence number that the operations in an inclusive range make droppable. It reads no source. */
    public static void findDroppable(
            FileSet files, long fromSeqNo, long toSeqNo, Decoder decoder, LongConsumer consumer) throws IOException {
        files.visitBatches(fromSeqNo, toSeqNo, (segment, location) -> {
            findDroppable(
                    segment.openView(location, decoder),
                    Math.max(fromSeqNo, segment.getInfo().minSeqNo()),
                    toSeqNo,
                    consumer);
            return true;
        });
    }

    public static void findDroppable(OperationView view, long fromSeqNo, long toSeqNo, LongConsumer consumer) {
        if (!view.isAppendOnly()) {
            int endIndex = view.findCeilingIndex(toSeqNo + 1);
            for (int index = view.findCeilingIndex(fromSeqNo); index < endIndex; index++) {
                findDroppable(view.getOperation(index), consumer);
            }
        }
    }

    /** Reports the version that one operation supersedes, and the operation itself if it is a delete. */
    public static void findDroppable(Operation operation, LongConsumer consumer) {
        if (operation.previousSeqNo() >= 0) {
            consumer.accept(operation.previousSeqNo());
        }
        if (operation.type() == OperationType.DELETE) {
            consumer.accept(operation.seqNo());
        }
    }

    /** Writes and syncs the new files. Returns false, having written nothing, if no operation can be dropped. */
    public boolean writeFiles(CopyDirectory directory, SegmentRewriter rewriter, long nowMillis) throws IOException {
        findDroppable(input, input.compactedSeqNo() + 1, limitSeqNo, rewriter.decoder(), droppedSeqNos::addLong);
        if (droppedSeqNos.isEmpty()) {
            return false;
        }
        List<Segment> group = new ArrayList<>();
        long previousRank = 0;
        for (Segment segment : input.segments()) {
            SegmentInfo info = segment.getInfo();
            long rank = droppedSeqNos.rankLong(info.lastSeqNo());
            // The start of a file that no longer counts can hold a dropped version.
            boolean rewritten =
                    rank > previousRank || info.minSeqNo() > 0 || info.dataBytes() < rewriter.segmentBytes() / 16;
            if (!group.isEmpty() && (!rewritten || group.getFirst().getInfo().isSealed() != info.isSealed())) {
                rewriteGroup(group, directory, rewriter);
            }
            (rewritten ? group : outputSegments).add(segment);
            previousRank = rank;
        }
        if (!group.isEmpty()) {
            rewriteGroup(group, directory, rewriter);
        }
        FaultPoints.hit("compaction.segments_written");
        outputRun = IdRunMerger.mergeRuns(directory, input.runs(), entry -> {
            IdEntry kept = detachFromDroppedOperation(entry, rewriter.decoder());
            return kept != null && isRetained(kept, nowMillis) ? kept : null;
        });
        createdFiles.add(outputRun);
        replacedFiles.addAll(input.runs());
        return true;
    }

    /** Returns the segments that replace those of the input. */
    public List<Segment> getOutputSegments() {
        return outputSegments;
    }

    public List<DataFile> getCreatedFiles() {
        return createdFiles;
    }

    public List<DataFile> getReplacedFiles() {
        return replacedFiles;
    }

    /** Returns {@code current}, which extends the input, with the input replaced by the output. */
    public FileSet applyTo(FileSet current) {
        return new FileSet(
                Stream.concat(
                                outputSegments.stream(),
                                current.segments().stream()
                                        .skip(input.segments().size()))
                        .toList(),
                current.withRun(input.runs(), requireNonNull(outputRun)).runs(),
                limitSeqNo,
                Math.max(input.unreplayableSeqNo(), droppedSeqNos.last()),
                Math.max(input.forgottenRequestMillis(), forgottenRequestMillis),
                input.derivedSummary());
    }

    private void rewriteGroup(List<Segment> group, CopyDirectory directory, SegmentRewriter rewriter)
            throws IOException {
        List<Segment> written = rewriter.rewriteSegments(
                directory, input.withSegments(group), droppedSeqNos, limitSeqNo, cancellationCheck);
        outputSegments.addAll(written);
        createdFiles.addAll(written);
        replacedFiles.addAll(group);
        group.clear();
    }

    /**
     * A dropped version has a newer entry, which a merge does not recognize if either is a reference. The entry of a request
     * outlives its first operation, and so needs its key again.
     */
    private @Nullable IdEntry detachFromDroppedOperation(IdEntry entry, Decoder decoder) throws IOException {
        DocumentVersion value = entry.decodeValue();
        if (!droppedSeqNos.contains(value.seqNo())) {
            return entry;
        }
        if (!entry.isRequest()) {
            return value.deleted() ? entry : null;
        }
        if (!entry.isReference()) {
            return entry;
        }
        OperationView view = requireNonNull(input.findCeilingView(value.seqNo(), decoder));
        int index = view.findOperationIndex(value.seqNo());
        return IdEntry.of(
                IdKey.ofRequest(view.getOperation(index).requestId()),
                new DocumentVersion(value.seqNo(), view.getTerm(index), 0, value.deleted()));
    }

    private boolean isRetained(IdEntry entry, long nowMillis) {
        cancellationCheck.run();
        DocumentVersion value = entry.decodeValue();
        long seqNo = value.seqNo();
        if (!value.deleted() || seqNo > limitSeqNo || entry.isReference()) {
            return true;
        }
        long requestMillis = entry.getRequestMillis();
        if (requestMillis < 0) {
            return seqNo > expiredTombstoneSeqNo;
        }
        if (limitSeqNo - seqNo < REQUEST_RETENTION_SEQ_NOS || nowMillis - requestMillis < REQUEST_RETENTION_MILLIS) {
            return true;
        }
        forgottenRequestMillis = Math.max(forgottenRequestMillis, requestMillis);
        return false;
    }
}
