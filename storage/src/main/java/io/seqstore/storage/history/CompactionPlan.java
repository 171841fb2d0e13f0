package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.segment.HistorySegment;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** What a compaction through one sequence number would drop and rewrite. Computing it reads batch metadata and a few sources. */
public final class CompactionPlan {
    private static final int SAMPLED_SOURCE_COUNT = 8;

    final Roaring64NavigableMap droppedSeqNos = new Roaring64NavigableMap();

    /** Null below feature level 3, where the output is in rows. */
    final @Nullable SealingPolicy sealingPolicy;

    private final boolean addsParity;
    private final FileSet files;
    private final long limitSeqNo;
    private final RewriteBudget budget;
    private final Runnable cancellationCheck;

    /** The bytes that each rewritten segment releases, by file number. */
    private final Map<Long, Long> releasedBytesByFile = new HashMap<>();

    private boolean partial;

    /** {@code cancellationCheck} is called often, and throws to abandon the work. */
    public CompactionPlan(
            FileSet files,
            long limitSeqNo,
            int segmentBytes,
            @Nullable SealingPolicy sealingPolicy,
            boolean addsParity,
            RewriteBudget budget,
            Runnable cancellationCheck)
            throws IOException {
        this.files = files;
        this.limitSeqNo = limitSeqNo;
        this.sealingPolicy = sealingPolicy;
        this.addsParity = addsParity;
        this.budget = budget;
        this.cancellationCheck = cancellationCheck;
        Compaction.findDroppable(files, files.compactedSeqNo() + 1, limitSeqNo, droppedSeqNos::addLong);
        if (droppedSeqNos.isEmpty()) {
            return;
        }
        files.visitBatches(0, Long.MAX_VALUE, (segment, location) -> {
            cancellationCheck.run();
            Batch batch = segment.readMetadata(location);
            if (changesBatch(batch)) {
                long releasedBytes = location.length() - estimateKeptBytes(batch);
                releasedBytesByFile.merge(segment.getFileNumber(), releasedBytes, Long::sum);
            } else if (segment.getInfo().dataBytes() < segmentBytes / 16) {
                releasedBytesByFile.putIfAbsent(segment.getFileNumber(), 0L);
            }
            return true;
        });
    }

    /**
     * Replaces the estimates, which count every block with a survivor, by measurements. That reads and compresses the survivors, so
     * it stops at the segment whose output exceeds {@code maxOutputBytes} in total.
     */
    public void measureOutput(long maxOutputBytes) throws IOException {
        long outputBytes = 0;
        for (HistorySegment segment : files.segments()) {
            if (outputBytes <= maxOutputBytes && rewritesSegment(segment)) {
                releasedBytesByFile.put(segment.getFileNumber(), 0L);
                files.withSegments(List.of(segment)).visitBatches(0, Long.MAX_VALUE, (_, location) -> {
                    cancellationCheck.run();
                    Batch batch = segment.readMetadata(location);
                    if (changesBatch(batch)) {
                        try (var _ = reserveHeap(SealingPolicy.estimateEncodingBytes(batch))) {
                            releasedBytesByFile.merge(
                                    segment.getFileNumber(), location.length() - measureKeptBytes(batch), Long::sum);
                        }
                    }
                    return true;
                });
                outputBytes += estimateOutputBytes(segment);
            }
        }
    }

    /**
     * Restricts the plan to the oldest segments whose output fits in {@code maxOutputBytes}, so that no version outlives its
     * tombstone. Returns whether they release any space.
     */
    public boolean restrictOutput(long maxOutputBytes) {
        partial = true;
        long outputBytes = 0;
        for (HistorySegment segment : files.segments()) {
            outputBytes += estimateOutputBytes(segment);
            if (outputBytes > maxOutputBytes) {
                releasedBytesByFile.remove(segment.getFileNumber());
            }
        }
        return getReleasedBytes() > 0;
    }

    public boolean isPartial() {
        return partial;
    }

    /** Estimates the bytes of the dropped operations, which decides whether a compaction pays. It decodes samples of each column batch. */
    public long estimateObsoleteBytes() throws IOException {
        LongAdder obsoleteBytes = new LongAdder();
        files.withSegments(
                        files.segments().stream().filter(this::rewritesSegment).toList())
                .visitBatches(0, Long.MAX_VALUE, (segment, location) -> {
                    cancellationCheck.run();
                    Batch batch = segment.readMetadata(location);
                    if (changesBatch(batch)) {
                        long releasedBytes = location.length() - estimateKeptBytes(batch);
                        obsoleteBytes.add(
                                batch.hasColumnFormat()
                                        ? Math.max(releasedBytes, sampleDroppedBytes(batch))
                                        : releasedBytes);
                    }
                    return true;
                });
        return obsoleteBytes.sum();
    }

    /** Returns a low estimate. */
    private long getReleasedBytes() {
        return releasedBytesByFile.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns a high estimate of the new files. */
    public long getOutputBytes() {
        return files.segments().stream().mapToLong(this::estimateOutputBytes).sum()
                + (partial
                        ? 0
                        : files.runs().stream()
                                .mapToLong(DataFile::getSizeBytes)
                                .sum());
    }

    private long estimateOutputBytes(HistorySegment segment) {
        return segment.getSizeBytes()
                - releasedBytesByFile.getOrDefault(segment.getFileNumber(), segment.getSizeBytes());
    }

    boolean rewritesSegment(HistorySegment segment) {
        return releasedBytesByFile.containsKey(segment.getFileNumber());
    }

    /** A batch above the limit has no operation to drop. If sealing will encode it, that removes the sources of rejected items. */
    boolean leavesBatchToSealing(Batch batch) {
        return sealingPolicy != null
                && batch.getFirstSeqNo() > Math.max(limitSeqNo, files.sealedSeqNo())
                && !sealingPolicy.isFinished(batch);
    }

    /** A batch can also hold the sources of rejected items, to which no operation refers. */
    boolean changesBatch(Batch batch) {
        if (leavesBatchToSealing(batch)) {
            return false;
        }
        long earlierCount = batch.getFirstSeqNo() == 0 ? 0 : droppedSeqNos.rankLong(batch.getFirstSeqNo() - 1);
        // An earlier step may have dropped the operations in the batch's range.
        return (droppedSeqNos.rankLong(batch.getLastSeqNo()) > earlierCount
                        && IntStream.range(0, batch.getOperationCount())
                                .anyMatch(index -> droppedSeqNos.contains(batch.getSeqNo(index))))
                || batch.getSources().getSourceCount() > batch.getOperationCount();
    }

    RewriteBudget.Reservation reserveHeap(long bytes) {
        return budget.reserveBytes(bytes, cancellationCheck);
    }

    boolean keepsOperation(long seqNo) {
        return !droppedSeqNos.contains(seqNo);
    }

    Batch sealSurvivors(List<Batch> batches) {
        Batch sealed = BatchSealer.sealBatches(batches, this::keepsOperation);
        return addsParity ? BatchParity.addParity(sealed) : sealed;
    }

    private long measureKeptBytes(Batch batch) {
        if (!CompactionSealer.hasSurvivor(batch, this::keepsOperation)) {
            return 0;
        }
        if (sealingPolicy != null) {
            return sealSurvivors(List.of(batch)).getEncodedLength();
        }
        BatchBuilder builder = new BatchBuilder(batch.getTerm(), batch.getMappingVersion());
        SourceReader reader = new SourceReader();
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (!droppedSeqNos.contains(batch.getSeqNo(index))) {
                builder.copyOperation(batch, index, reader);
            }
        }
        return builder.build().getEncodedLength();
    }

    /** The metadata has no source lengths, and one survivor makes {@link #estimateKeptBytes} count a whole column block. */
    private long sampleDroppedBytes(Batch batch) {
        int[] droppedIndices = IntStream.range(0, batch.getOperationCount())
                .filter(index -> !keepsOperation(batch.getSeqNo(index)) && batch.getType(index) == OperationType.INDEX)
                .toArray();
        int sampleCount = Math.min(SAMPLED_SOURCE_COUNT, droppedIndices.length);
        SourceReader reader = new SourceReader();
        double meanLength = IntStream.range(0, sampleCount)
                .map(sample -> reader.seek(batch, droppedIndices[sample * droppedIndices.length / sampleCount])
                        .getLength())
                .average()
                .orElse(0);
        double share = meanLength
                * droppedIndices.length
                / Math.max(1, batch.getSources().getRawBytes());
        return (long) (Math.min(1, share) * batch.getSources().getStoredBytes());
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
