package io.seqstore.storage.history;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.OperationType;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.idindex.IdEntry;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunMerger;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.segment.HistorySegment;
import io.seqstore.storage.segment.HistorySegmentAppender;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Writes the files that replace a sealed {@link FileSet}, without the tombstones up to a limit and the versions that
 * operations up to that limit superseded. A commit drops all of them, or those of the oldest segments, so no version outlives its tombstone.
 */
public final class Compaction {
    /** A request that generated no id is forgotten only when it is old by the clock and by sequence numbers. */
    private static final long REQUEST_RETENTION_MILLIS = Duration.ofHours(1).toMillis();

    private final FileSet input;
    private final long limitSeqNo;
    private final long expiredTombstoneSeqNo;
    private final Runnable cancellationCheck;
    private final Roaring64NavigableMap droppedSeqNos;
    private final CompactionPlan plan;
    private final List<HistorySegment> outputSegments = new ArrayList<>();
    private final List<DataFile> createdFiles = new ArrayList<>();
    private final List<DataFile> replacedFiles = new ArrayList<>();
    private @Nullable IdRun outputRun;
    private long forgottenRequestMillis = -1;
    private long earliestClockMillis = -1;

    /**
     * @param expiredTombstoneSeqNo later tombstones keep their id entries, which reject writes with older versions
     * @param cancellationCheck called often; it throws to abandon the work
     */
    public Compaction(
            FileSet input,
            CompactionPlan plan,
            long limitSeqNo,
            long expiredTombstoneSeqNo,
            Runnable cancellationCheck) {
        this.plan = plan;
        droppedSeqNos = plan.droppedSeqNos;
        this.input = input;
        this.limitSeqNo = limitSeqNo;
        this.expiredTombstoneSeqNo = expiredTombstoneSeqNo;
        this.cancellationCheck = cancellationCheck;
    }

    /** Reports each sequence number that the operations in an inclusive range make droppable. It reads no source. */
    public static void findDroppable(FileSet files, long fromSeqNo, long toSeqNo, LongConsumer consumer)
            throws IOException {
        files.visitBatches(fromSeqNo, toSeqNo, (segment, location) -> {
            findDroppable(segment.readMetadata(location), fromSeqNo, toSeqNo, consumer);
            return true;
        });
    }

    public static void findDroppable(Batch batch, long fromSeqNo, long toSeqNo, LongConsumer consumer) {
        int endIndex = batch.isAppendOnly() ? 0 : batch.findCeilingIndex(toSeqNo + 1);
        for (int index = batch.findCeilingIndex(fromSeqNo); index < endIndex; index++) {
            findDroppable(batch, index, consumer);
        }
    }

    /** Reports the version that one operation supersedes, and the operation itself if it is a delete. */
    public static void findDroppable(Batch batch, int index, LongConsumer consumer) {
        if (batch.getPreviousSeqNo(index) >= 0) {
            consumer.accept(batch.getPreviousSeqNo(index));
        }
        if (batch.getType(index) == OperationType.DELETE) {
            consumer.accept(batch.getSeqNo(index));
        }
    }

    /** Writes and syncs the new files. Returns false, having written nothing, if no operation can be dropped. */
    public boolean writeFiles(CopyDirectory directory, int segmentBytes, long nowMillis, LongSupplier earliestClock)
            throws IOException {
        if (droppedSeqNos.isEmpty() && !input.hasUnfinishedCompaction()) {
            return false;
        }
        List<HistorySegment> group = new ArrayList<>();
        for (HistorySegment segment : input.segments()) {
            if (!group.isEmpty() && input.isSealed(group.getLast()) != input.isSealed(segment)) {
                rewriteSegments(group, directory, segmentBytes);
                group.clear();
            }
            if (plan.rewritesSegment(segment)) {
                group.add(segment);
            } else {
                rewriteSegments(group, directory, segmentBytes);
                group.clear();
                outputSegments.add(segment);
            }
        }
        rewriteSegments(group, directory, segmentBytes);
        FaultPoints.hit("compaction.segments_written");
        if (plan.isPartial()) {
            return true;
        }
        outputRun =
                IdRunMerger.mergeRuns(directory, input.runs(), entry -> isRetained(entry, nowMillis, earliestClock));
        createdFiles.add(outputRun);
        replacedFiles.addAll(input.runs());
        return true;
    }

    /** Returns the segments that replace those of the input. */
    public List<HistorySegment> getOutputSegments() {
        return outputSegments;
    }

    /** Returns the highest timestamp of a request whose entry this compaction dropped, or -1. */
    public long getForgottenRequestMillis() {
        return forgottenRequestMillis;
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
                outputRun == null
                        ? current.runs()
                        : current.withRun(input.runs(), outputRun).runs(),
                plan.isPartial() ? input.compactedSeqNo() : limitSeqNo,
                Math.max(input.unreplayableSeqNo(), getHighestDroppedSeqNo()),
                Math.max(input.forgottenRequestMillis(), forgottenRequestMillis),
                input.derivedSummary(),
                input.sealedSeqNo());
    }

    /** After a partial step, only the state at the limit is certain to be complete. */
    private long getHighestDroppedSeqNo() {
        if (plan.isPartial()) {
            return limitSeqNo;
        }
        return droppedSeqNos.isEmpty() ? -1 : droppedSeqNos.last();
    }

    private void rewriteSegments(List<HistorySegment> segments, CopyDirectory directory, int segmentBytes)
            throws IOException {
        try (HistorySegmentAppender appender =
                new HistorySegmentAppender(directory, List.of(), segmentBytes, limitSeqNo)) {
            CompactionSealer sealer = plan.sealingPolicy == null
                    ? null
                    : new CompactionSealer(
                            plan.sealingPolicy,
                            appender,
                            plan,
                            Math.max(input.unreplayableSeqNo(), getHighestDroppedSeqNo()) + 1);
            input.withSegments(segments).visitBatches(0, Long.MAX_VALUE, (segment, location) -> {
                cancellationCheck.run();
                Batch metadata = segment.readMetadata(location);
                if (sealer != null && !plan.leavesBatchToSealing(metadata)) {
                    sealer.addBatch(segment, location, metadata);
                    return true;
                } else if (sealer != null) {
                    sealer.writeGroup();
                }
                try (var _ = plan.reserveHeap(
                        sealer != null ? location.length() : SealingPolicy.estimateEncodingBytes(metadata))) {
                    Batch batch = segment.readBatch(location);
                    if (sealer != null) {
                        appender.appendUnchanged(batch);
                    } else if (plan.changesBatch(batch)) {
                        appender.appendOperations(batch, plan::keepsOperation);
                    } else {
                        appender.appendBatch(batch);
                    }
                }
                return true;
            });
            if (sealer != null) {
                sealer.writeGroup();
            }
            appender.sealSegment();
            List<HistorySegment> written = appender.publishSegments();
            outputSegments.addAll(written);
            createdFiles.addAll(written);
            replacedFiles.addAll(segments);
        }
    }

    private boolean isRetained(IdEntry entry, long nowMillis, LongSupplier earliestClock) {
        cancellationCheck.run();
        DocumentVersion value = entry.decodeValue();
        long seqNo = value.seqNo();
        if (!value.deleted() || seqNo > limitSeqNo) {
            return true;
        }
        long requestMillis = entry.getRequestMillis();
        if (requestMillis < 0) {
            return seqNo > expiredTombstoneSeqNo;
        }
        if (limitSeqNo - seqNo < CopyStore.REQUEST_RETENTION_SEQ_NOS
                || nowMillis - requestMillis < REQUEST_RETENTION_MILLIS) {
            return true;
        }
        // A clock that is ahead would raise forgottenRequestMillis above the timestamps of future requests.
        if (earliestClockMillis < 0) {
            earliestClockMillis = earliestClock.getAsLong();
        }
        if (earliestClockMillis - requestMillis < REQUEST_RETENTION_MILLIS) {
            return true;
        }
        forgottenRequestMillis = Math.max(forgottenRequestMillis, requestMillis);
        return false;
    }
}
