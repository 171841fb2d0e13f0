package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.storage.io.CopyDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Extends a list of segments. It gathers small batches into compressed blocks and seals full segments. Not thread-safe. */
public final class HistorySegmentAppender implements Closeable {
    /** Bounds the heap that the index of the unsealed segment takes, to 256 KiB. */
    private static final int MAX_BATCH_COUNT = 8000;

    private final CopyDirectory directory;
    private int segmentBytes;
    private final long sparseSeqNo;
    private final List<HistorySegment> segments;
    private final List<HistorySegment> replacedViews = new ArrayList<>();
    private @Nullable HistorySegmentWriter writer;
    private boolean lastSegmentSealed;
    private boolean precedesSealing;
    private @Nullable GatheredBatch gathered;

    private static final class GatheredBatch {
        final BatchBuilder builder;
        final SourceReader reader = new SourceReader();
        Batch lastBatch;
        long sourceBytes;

        GatheredBatch(Batch firstBatch) {
            builder = new BatchBuilder(
                    firstBatch.getTerm(), firstBatch.getMappingVersion(), SourceBlocks.TARGET_BLOCK_BYTES);
            lastBatch = firstBatch;
        }
    }

    /**
     * @param segmentBytes the size at which a segment is sealed
     * @param sparseSeqNo batches that start at or below it are gathered even if their ranges are not adjacent
     */
    public HistorySegmentAppender(
            CopyDirectory directory, List<HistorySegment> segments, int segmentBytes, long sparseSeqNo) {
        this.directory = directory;
        this.segments = new ArrayList<>(segments);
        this.segmentBytes = segmentBytes;
        this.sparseSeqNo = sparseSeqNo;
    }

    /** Appends {@code batch}, unchanged if it is large enough to be compressed. */
    public void appendBatch(Batch batch) throws IOException {
        if (batch.getSources().getRawBytes() < SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES) {
            appendOperations(batch, seqNo -> true);
        } else {
            appendUnchanged(batch);
        }
    }

    public void appendUnchanged(Batch batch) throws IOException {
        writeGatheredBatch();
        writeBatch(batch);
    }

    /** Appends the operations that {@code seqNoFilter} accepts. They stay in one batch, so a request is never split. */
    public void appendOperations(Batch batch, LongPredicate seqNoFilter) throws IOException {
        int acceptedCount = 0;
        for (int index = 0; index < batch.getOperationCount(); index++) {
            acceptedCount += seqNoFilter.test(batch.getSeqNo(index)) ? 1 : 0;
        }
        if (acceptedCount == 0) {
            return;
        }

        // The constant per operation bounds the metadata of a batch of deletes.
        long estimatedBytes = (batch.getSources().getRawBytes() / batch.getOperationCount() + 32) * acceptedCount;
        if (gathered != null
                && (!canFollow(gathered.lastBatch, batch)
                        || gathered.sourceBytes + estimatedBytes > SourceBlocks.TARGET_BLOCK_BYTES)) {
            writeGatheredBatch();
        }
        GatheredBatch target = gathered == null ? new GatheredBatch(batch) : gathered;
        if (precedesSealing) {
            target.builder.markTemporary();
        }
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (seqNoFilter.test(batch.getSeqNo(index))) {
                target.builder.copyOperation(batch, index, target.reader);
            }
        }
        target.lastBatch = batch;
        target.sourceBytes += estimatedBytes;
        gathered = target;
    }

    /** Writes everything appended so far, without syncing, and returns all segments. */
    public List<HistorySegment> publishSegments() throws IOException {
        writeGatheredBatch();
        if (writer != null) {
            segments.set(segments.size() - 1, writer.createView());
        }
        return List.copyOf(segments);
    }

    /** Returns and forgets the views that newer views of the same files replaced. The caller closes them. */
    public List<HistorySegment> drainReplacedViews() {
        List<HistorySegment> views = List.copyOf(replacedViews);
        replacedViews.clear();
        return views;
    }

    /** Makes the published segments durable, except for their directory entries. */
    public void sync() throws IOException {
        if (writer != null) {
            writer.sync();
        }
    }

    /** Syncs the last segment and directs later batches to a new one. */
    public void sealSegment() throws IOException {
        releaseWriter();
        startNewSegment();
    }

    /** Directs later batches to a new segment. No segment may be open. */
    public void startNewSegment() {
        lastSegmentSealed = true;
    }

    /** Syncs the last segment and releases its descriptor and heap. A later batch reopens it. */
    public void releaseWriter() throws IOException {
        writeGatheredBatch();
        if (writer != null) {
            writer.sync();
            replacedViews.add(segments.set(segments.size() - 1, new HistorySegment(directory, writer.getInfo())));
            close();
        }
    }

    /** Replaces the segments in {@code [startIndex, endIndex)}. If that reaches the last one, {@link #sealSegment} must precede it. */
    public void replaceSegments(int startIndex, int endIndex, List<HistorySegment> replacements) {
        segments.subList(startIndex, endIndex).clear();
        segments.addAll(startIndex, replacements);
    }

    /** States that sealing will read the batches once and replace them, and copy the rest of a segment in which it ends. */
    public void prepareForSealing(int newSegmentBytes) {
        precedesSealing = true;
        segmentBytes = newSegmentBytes;
    }

    private boolean canFollow(Batch previous, Batch next) {
        return previous.getTerm() == next.getTerm()
                && previous.getMappingVersion() == next.getMappingVersion()
                && (previous.getLastSeqNo() + 1 == next.getFirstSeqNo() || next.getFirstSeqNo() <= sparseSeqNo);
    }

    private void writeGatheredBatch() throws IOException {
        if (gathered != null) {
            Batch batch = gathered.builder.build();
            gathered = null;
            writeBatch(batch);
        }
    }

    private void writeBatch(Batch batch) throws IOException {
        HistorySegmentWriter target = writer == null ? openWriter() : writer;
        target.appendBatch(batch);
        if (isFull(target.getInfo())) {
            sealSegment();
        }
    }

    private HistorySegmentWriter openWriter() throws IOException {
        HistorySegmentInfo info;
        if (lastSegmentSealed || segments.isEmpty() || isFull(segments.getLast().getInfo())) {
            info = HistorySegmentInfo.ofEmpty(directory.allocateFileNumber());
        } else {
            info = segments.getLast().getInfo();
            replacedViews.add(segments.removeLast());
        }
        HistorySegmentWriter opened = new HistorySegmentWriter(directory, info);
        segments.add(opened.createView());
        lastSegmentSealed = false;
        writer = opened;
        return opened;
    }

    private boolean isFull(HistorySegmentInfo info) {
        return info.dataBytes() >= segmentBytes || info.batchCount() >= MAX_BATCH_COUNT;
    }

    @Override
    public void close() throws IOException {
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }
}
