package io.seqstore.storage;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.sealed.RangeHeader;
import io.seqstore.storage.sealed.RangeRows;
import io.seqstore.storage.sealed.RangeSealer;
import io.seqstore.storage.sealed.SealingPolicy.Job;
import io.seqstore.storage.sealed.SharedRange;
import io.seqstore.storage.segment.Segment;
import io.seqstore.storage.segment.SegmentAppender;
import io.seqstore.storage.view.BatchView;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces rows of a copy with a sealed range: it verifies the range against them, appends it to a sealed segment, syncs that
 * and publishes it. The caller holds the copy's segment lock and guard. Flushes may move the rows meanwhile.
 */
final class RangeWriter {
    /** A job covered the slots through {@code lastSeqNo}. The {@code range} is null if it stored none. */
    record Result(long lastSeqNo, @Nullable SharedRange range) {}

    private final CopyDirectory directory;
    private final StorageContext context;
    private final CopyGuard guard;
    private final StableHistory history;
    private final CopyWriter writer;

    RangeWriter(
            CopyDirectory directory,
            StorageContext context,
            CopyGuard guard,
            StableHistory history,
            CopyWriter writer) {
        this.directory = directory;
        this.context = context;
        this.guard = guard;
        this.history = history;
        this.writer = writer;
    }

    /** A segment is deleted only once all its rows are sealed, and a full disk would fail the log of every copy. */
    boolean hasSpaceFor(Job job) throws IOException {
        FileSet files = history.getFiles();
        int index = files.findCeilingIndex(job.fromSeqNo());
        return index == files.segments().size()
                || directory.disk().getUsableBytes(directory.path())
                        >= files.segments().get(index).getSizeBytes() + context.config.walBytes();
    }

    /** Encodes and stores the first range of {@code job}. */
    Result encodeRange(Job job) throws IOException {
        try (Decoder decoder = history.acquireDecoder();
                RangeSealer sealer = context.sealers.acquireSealer()) {
            RowCollector collected = collectRows(job, sealer, decoder, true);
            Batch oversized = collected.oversizedBatch;
            long rawBytes =
                    collected.rows.getRawBytes() + (oversized == null ? 0 : RangeRows.estimateRawBytes(oversized));
            List<Segment> previous = findExtensibleSegment(job, rawBytes);
            try (SegmentAppender appender = createAppender(previous)) {
                byte[] range = appender.appendRows(sealer, decoder);
                if (oversized != null) {
                    appender.appendBatch(oversized);
                }
                publishSegments(job, collected, previous, appender);
                return new Result(collected.lastSeqNo, range == null ? null : sealer.describeRange(range));
            }
        }
    }

    /** Stores the range and returns true if it holds exactly the operations of {@code job}. */
    boolean adoptRange(Job job, SharedRange shared) throws IOException {
        try (Decoder decoder = history.acquireDecoder();
                RangeSealer sealer = context.sealers.acquireSealer()) {
            byte[] range = shared.range();
            RowCollector collected = collectRows(job, sealer, decoder, false);
            boolean matches = sealer.matchesDigests(shared, decoder);
            if (!matches) {
                collected = collectRows(job, sealer, decoder, true);
                matches = sealer.matchesRows(range, decoder);
            }
            if (!matches || collected.oversizedBatch != null) {
                return false;
            }
            List<Segment> previous = findExtensibleSegment(
                    job, RangeHeader.decodeHeader(range, 0).rawBytes());
            try (SegmentAppender appender = createAppender(previous)) {
                appender.appendRange(range);
                publishSegments(job, collected, previous, appender);
                return true;
            }
        }
    }

    private RowCollector collectRows(Job job, RangeSealer sealer, Decoder decoder, boolean readsSources)
            throws IOException {
        sealer.getRows().clear();
        RowCollector collector = new RowCollector(job, sealer.getRows(), readsSources);
        history.visitViews(job.fromSeqNo(), job.maxSeqNo(), Long.MAX_VALUE, decoder, collector);
        return collector;
    }

    /** Returns the segment before the job, unless either that or the new range will be encoded again. */
    private List<Segment> findExtensibleSegment(Job job, long rawBytes) {
        FileSet files = history.getFiles();
        int index = files.findCeilingIndex(job.fromSeqNo()) - 1;
        if (index < 0 || (job.newest() && context.sealingPolicy.isSmall(rawBytes))) {
            return List.of();
        }
        Segment previous = files.segments().get(index);
        return previous.getInfo().isSealed()
                        && !context.sealingPolicy.isSmall(previous.getInfo().rawBytes())
                ? List.of(previous)
                : List.of();
    }

    private SegmentAppender createAppender(List<Segment> previous) {
        return new SegmentAppender(
                directory,
                previous,
                context.config.segmentBytes(),
                history.getFiles().compactedSeqNo(),
                true);
    }

    private void publishSegments(Job job, RowCollector collected, List<Segment> previous, SegmentAppender appender)
            throws IOException {
        appender.finishSegment();
        FaultPoints.hit("sealing.range_synced");
        writer.publishSealedSegments(
                job.fromSeqNo(),
                collected.lastSeqNo,
                collected.getOperationCount(),
                appender.publishSegments(),
                !previous.isEmpty());
        guard.getReclaimer().retireFiles(appender.drainReplacedViews(), false);
        FaultPoints.hit("sealing.range_published");
    }

    /** Collects whole batches and ranges until the target size, or a batch that is too large to decompress at once. */
    private final class RowCollector implements StableHistory.ViewVisitor {
        final Job job;
        final RangeRows rows;
        final boolean readsSources;
        long lastSeqNo;

        @Nullable
        Batch oversizedBatch;

        RowCollector(Job job, RangeRows rows, boolean readsSources) {
            this.readsSources = readsSources;
            this.job = job;
            this.rows = rows;
            lastSeqNo = job.fromSeqNo() - 1;
        }

        @Override
        public boolean visitView(OperationView view, long fromSeqNo) {
            if (view instanceof BatchView(Batch batch, var _)
                    && RangeRows.estimateRawBytes(batch)
                            > Math.max(context.config.heapBytes() / 2, 2 * SourceBlocks.TARGET_BLOCK_BYTES)
                    && batch.getLastSeqNo() <= job.maxSeqNo()) {
                oversizedBatch = batch;
                lastSeqNo = batch.getLastSeqNo();
                return false;
            }
            lastSeqNo = Math.min(view.getLastSeqNo(), job.maxSeqNo());
            // The range of a copy that has compacted can start or end within a request, which must stay in one entry.
            for (int index = view.findCeilingIndex(lastSeqNo + 1); !view.isRequestBoundary(index); index++) {
                lastSeqNo = view.getOperation(index).seqNo();
            }
            rows.addOperations(view, fromSeqNo, lastSeqNo, seqNo -> true, readsSources);
            return rows.getRawBytes() < job.targetBytes();
        }

        long getOperationCount() {
            return (long) rows.getOperationCount() + (oversizedBatch == null ? 0 : oversizedBatch.getOperationCount());
        }
    }
}
