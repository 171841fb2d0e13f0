package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.sealed.RangeRows;
import io.seqstore.storage.sealed.RangeSealer;
import io.seqstore.storage.sealed.SealingPolicy;
import io.seqstore.storage.segment.BatchLocation;
import io.seqstore.storage.segment.Segment;
import io.seqstore.storage.segment.SegmentAppender;
import io.seqstore.storage.view.Decoder;
import java.io.IOException;
import java.util.List;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Copies segments without some of their operations. Rows stay rows, and sealed ranges stay sealed. */
public record SegmentRewriter(int segmentBytes, SealingPolicy policy, RangeSealer sealer, Decoder decoder) {
    /** Returns synced segments. Those of {@code input} are all sealed, or none is. */
    List<Segment> rewriteSegments(
            CopyDirectory directory,
            FileSet input,
            Roaring64NavigableMap droppedSeqNos,
            long limitSeqNo,
            Runnable cancellationCheck)
            throws IOException {
        boolean sealed = input.segments().getFirst().getInfo().isSealed();
        RangeRows rows = sealer.getRows();
        try (SegmentAppender appender = new SegmentAppender(directory, List.of(), segmentBytes, limitSeqNo, sealed)) {
            input.visitBatches(0, Long.MAX_VALUE, (segment, location) -> {
                cancellationCheck.run();
                boolean intact = isIntact(segment, location, droppedSeqNos);
                if (!location.isSealedRange()) {
                    appendRows(appender);
                    Batch batch = segment.readBatch(location);
                    if (intact) {
                        appender.appendBatch(batch);
                    } else {
                        appender.appendOperations(batch, seqNo -> !droppedSeqNos.contains(seqNo));
                    }
                } else if (intact && (rows.getOperationCount() == 0 || !policy.isSmall(rows.getRawBytes()))) {
                    appendRows(appender);
                    appender.appendRange(segment.readSealedRange(location));
                } else {
                    rows.addOperations(
                            segment.openView(location, decoder),
                            segment.getInfo().minSeqNo(),
                            Long.MAX_VALUE,
                            seqNo -> !droppedSeqNos.contains(seqNo),
                            true);
                    if (rows.getRawBytes() >= policy.rangeBytes()) {
                        appendRows(appender);
                    }
                }
                return true;
            });
            appendRows(appender);
            appender.finishSegment();
            return appender.publishSegments();
        }
    }

    private static boolean isIntact(Segment segment, BatchLocation location, Roaring64NavigableMap droppedSeqNos) {
        return location.firstSeqNo() >= segment.getInfo().minSeqNo()
                && !droppedSeqNos.contains(location.firstSeqNo())
                && droppedSeqNos.rankLong(location.lastSeqNo()) == droppedSeqNos.rankLong(location.firstSeqNo());
    }

    private void appendRows(SegmentAppender appender) throws IOException {
        var _ = appender.appendRows(sealer, decoder);
        sealer.getRows().clear();
    }
}
