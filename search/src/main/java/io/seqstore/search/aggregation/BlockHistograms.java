package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.search.index.segment.SegmentCache;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.value.ValueBlock;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.RamUsageEstimator;

/**
 * The bucket counts of each block of a dense column, deleted documents included. They replace the values of a block in
 * which every document matches, whatever the query or its time range. Immutable.
 */
final class BlockHistograms implements Accountable {
    /** A block that spans more runs of the scale is omitted. */
    private static final int MAX_RUN_COUNT = 32;

    record Key(String indexedName, ValueType type, HistogramScale scale) implements SegmentCache.Key<BlockHistograms> {
        @Override
        public Class<BlockHistograms> getValueClass() {
            return BlockHistograms.class;
        }

        @Override
        public long ramBytesUsed() {
            return 128 + RamUsageEstimator.sizeOf(indexedName);
        }
    }

    interface RunConsumer {
        /** {@code documentCount} documents, at least one, belong to the bucket of {@code value}. */
        void accept(long value, int documentCount);
    }

    /** The runs of block {@code n} are from {@code runOffsets[n]} to {@code runOffsets[n + 1]}, exclusive. */
    private final int[] runOffsets;

    private final long[] runStarts;
    private final int[] documentCounts;

    BlockHistograms(Key key, SegmentLeaf segment, List<ValueBlock> blocks) throws IOException {
        NumericDocValues column = DocValues.unwrapSingleton(DocValues.getSortedNumeric(segment, key.indexedName));
        runOffsets = new int[blocks.size() + 1];
        LongArrayList starts = new LongArrayList();
        IntArrayList counts = new IntArrayList();
        for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
            ValueBlock block = blocks.get(blockIndex);
            long[] runEnds = listRunEnds(key, block);
            long[] values = runEnds.length > 1 ? readValues(column, block) : new long[0];
            int remainingCount = block.end() - block.start();
            for (int run = 0; run < runEnds.length; run++) {
                int laterCount = countValuesAbove(values, runEnds[run]);
                if (laterCount < remainingCount) {
                    starts.add(run == 0 ? block.minimum() : runEnds[run - 1] + 1);
                    counts.add(remainingCount - laterCount);
                }
                remainingCount = laterCount;
            }
            runOffsets[blockIndex + 1] = starts.size();
        }
        runStarts = starts.toArray();
        documentCounts = counts.toArray();
    }

    /** Returns false, without calling {@code consumer}, if the block was omitted. */
    boolean forEachRun(int blockIndex, RunConsumer consumer) {
        for (int run = runOffsets[blockIndex]; run < runOffsets[blockIndex + 1]; run++) {
            consumer.accept(runStarts[run], documentCounts[run]);
        }
        return runOffsets[blockIndex] < runOffsets[blockIndex + 1];
    }

    @Override
    public long ramBytesUsed() {
        return RamUsageEstimator.sizeOf(runOffsets)
                + RamUsageEstimator.sizeOf(runStarts)
                + RamUsageEstimator.sizeOf(documentCounts);
    }

    /** Returns the last value of each run that {@code block} spans, or none if there are too many. */
    private static long[] listRunEnds(Key key, ValueBlock block) {
        long[] runEnds = new long[MAX_RUN_COUNT];
        for (int run = 0; run < MAX_RUN_COUNT; run++) {
            runEnds[run] = key.scale.getRunEnd(key.type, run == 0 ? block.minimum() : runEnds[run - 1] + 1);
            if (runEnds[run] >= block.maximum()) {
                return Arrays.copyOf(runEnds, run + 1);
            }
        }
        return new long[0];
    }

    private static long[] readValues(NumericDocValues column, ValueBlock block) throws IOException {
        int[] documents = new int[block.end() - block.start()];
        Arrays.setAll(documents, index -> block.start() + index);
        long[] values = new long[documents.length];
        column.longValues(documents.length, documents, values, 0);
        return values;
    }

    private static int countValuesAbove(long[] values, long limit) {
        int count = 0;
        for (long value : values) {
            count += value > limit ? 1 : 0;
        }
        return count;
    }
}
