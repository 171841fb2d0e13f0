package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.storage.segment.Segment;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** What a compaction through one sequence number would drop and rewrite. Computing it reads batch metadata only. */
public final class CompactionPlan {
    final Roaring64NavigableMap droppedSeqNos = new Roaring64NavigableMap();

    private final Set<Long> rewrittenFileNumbers = new HashSet<>();
    private long releasedBytes;
    private long outputBytes;

    /** {@code cancellationCheck} is called often, and throws to abandon the work. */
    public CompactionPlan(FileSet files, long limitSeqNo, int segmentBytes, Runnable cancellationCheck)
            throws IOException {
        Compaction.findDroppable(files, files.compactedSeqNo() + 1, limitSeqNo, droppedSeqNos::addLong);
        if (droppedSeqNos.isEmpty()) {
            return;
        }
        files.visitBatches(0, Long.MAX_VALUE, (segment, location) -> {
            cancellationCheck.run();
            Batch batch = segment.readMetadata(location);
            if (changesBatch(batch)) {
                rewrittenFileNumbers.add(segment.getFileNumber());
                releasedBytes += location.length() - estimateKeptBytes(batch);
            } else if (segment.getInfo().dataBytes() < segmentBytes / 16) {
                rewrittenFileNumbers.add(segment.getFileNumber());
            }
            return true;
        });
        long unchangedBytes = files.segments().stream()
                .filter(segment -> !rewritesSegment(segment))
                .mapToLong(Segment::getSizeBytes)
                .sum();
        outputBytes = files.getSizeBytes() - unchangedBytes - releasedBytes;
    }

    /** Returns a low estimate. */
    public long getReleasedBytes() {
        return releasedBytes;
    }

    /** Returns a high estimate of the new files. */
    public long getOutputBytes() {
        return outputBytes;
    }

    boolean rewritesSegment(Segment segment) {
        return rewrittenFileNumbers.contains(segment.getFileNumber());
    }

    /** A batch can also hold the sources of rejected items, to which no operation refers. */
    boolean changesBatch(Batch batch) {
        long earlierCount = batch.getFirstSeqNo() == 0 ? 0 : droppedSeqNos.rankLong(batch.getFirstSeqNo() - 1);
        return droppedSeqNos.rankLong(batch.getLastSeqNo()) > earlierCount
                || batch.getSources().getSourceCount() > batch.getOperationCount();
    }

    private long estimateKeptBytes(Batch batch) {
        BitSet sourceIndices = new BitSet();
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (!droppedSeqNos.contains(batch.getSeqNo(index))) {
                sourceIndices.set(batch.getSourceIndex(index));
            }
        }
        return sourceIndices.isEmpty()
                ? 0
                : batch.getMetadataLength() + batch.getSources().estimateStoredBytes(sourceIndices);
    }
}
