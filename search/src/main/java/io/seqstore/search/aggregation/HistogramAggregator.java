package io.seqstore.search.aggregation;

import io.seqstore.search.index.segment.SegmentCache;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.ValueBlock;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Collects a histogram. Log timestamps are nearly sorted, so it remembers the value ranges of the last two buckets. */
final class HistogramAggregator extends BucketAggregator {

    private static final int MAX_RUNS_PER_BATCH = 8;
    private static final int CACHE_SIZE = 1024;

    /** The column values from {@code first} to {@code last} belong to {@code key}. */
    private record Run(long first, long last, int key) {
        boolean contains(long value) {
            return value >= first && value <= last;
        }
    }

    private final HistogramAggregation aggregation;
    private final ValueSource source;
    private final ValueColumn column;
    private final KeyDictionary dictionary;
    private final double hardMinimum;
    private final double hardMaximum;
    private final HistogramScale.@Nullable Grid grid;
    private double[] cachedNumbers = new double[0];
    private int[] cachedKeys = new int[0];
    private Run currentRun = new Run(0, -1, NO_KEY);
    private Run previousRun = currentRun;

    HistogramAggregator(HistogramAggregation aggregation, AggregationContext context, boolean topLevel)
            throws IOException {
        super(aggregation.children, context, topLevel);
        this.aggregation = aggregation;
        this.grid = aggregation.scale.getGrid();
        this.source = aggregation.options.resolveNumbers(context, aggregation.scale.getKeyType());
        this.column = new ValueColumn(source);
        this.dictionary = new KeyDictionary(context, aggregation.scale.getKeyType());
        ValueFormat format = aggregation.options.createFormat(source.getFormat());
        this.hardMinimum = format.parseBound(
                source.isMapped() ? aggregation.hardBounds.minimum() : null, aggregation.nowMillis, Double.NaN);
        this.hardMaximum = format.parseBound(
                source.isMapped() ? aggregation.hardBounds.maximum() : null, aggregation.nowMillis, Double.NaN);
    }

    @Override
    void openSegment(LeafReaderContext segment) throws IOException {
        column.openSegment(segment);
    }

    /** A block whose values all lie in one bucket is counted without reading them, and one in two buckets without keys. */
    @Override
    public void collectSegment(SegmentMatches matches) throws IOException {
        int maxDocument = matches.getSegment().reader().maxDoc();
        if (!isCountOnly() || !column.isDense() || matches.getKnownCount() <= maxDocument / DocumentBatch.CAPACITY) {
            matches.forEachBatch(this::collectBatch);
            return;
        }
        List<ValueBlock> blocks = ValueBlock.readBlocks(column.getSkipper(), maxDocument);
        BlockHistograms histograms = null;
        boolean isCacheRead = false;
        for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
            ValueBlock block = blocks.get(blockIndex);
            int matchCount = matches.countRange(block.start(), block.end());
            if (matchCount == block.end() - block.start()
                    && !findRun(block.minimum()).contains(block.maximum())) {
                if (!isCacheRead) {
                    isCacheRead = true;
                    histograms = findBlockHistograms(matches.getSegment(), blocks);
                }
                if (histograms != null
                        && histograms.forEachRun(blockIndex, (value, count) -> countRun(findRun(value), count))) {
                    continue;
                }
            }
            if (matchCount > 0) {
                countBlock(matches, block, matchCount);
            }
        }
    }

    private @Nullable BlockHistograms findBlockHistograms(LeafReaderContext segment, List<ValueBlock> blocks)
            throws IOException {
        if (blocks.size() == 1 || !(segment.reader() instanceof SegmentLeaf leaf)) {
            return null;
        }
        BlockHistograms.Key key = new BlockHistograms.Key(column.getIndexedName(), source.getType(), aggregation.scale);
        BlockHistograms cached = SegmentCache.findValue(leaf, key);
        return cached != null
                ? cached
                : SegmentCache.loadIfRepeated(leaf, key, () -> new BlockHistograms(key, leaf, blocks));
    }

    private void countBlock(SegmentMatches matches, ValueBlock block, int matchCount) throws IOException {
        Run lower = previousRun.contains(block.minimum()) ? previousRun : currentRun;
        Run upper = previousRun.contains(block.maximum()) ? previousRun : currentRun;
        if (lower.contains(block.minimum()) && lower.contains(block.maximum())) {
            countRun(lower, matchCount);
        } else if (lower.contains(block.minimum())
                && upper.contains(block.maximum())
                && upper.contains(lower.last + 1)) {
            matches.forEachBatch(block.start(), block.end(), batch -> {
                int upperCount = countValuesAbove(batch, lower.last);
                countRun(lower, batch.count - upperCount);
                countRun(upper, upperCount);
            });
        } else {
            matches.forEachBatch(block.start(), block.end(), this::collectBatch);
        }
    }

    private int countValuesAbove(DocumentBatch batch, long limit) throws IOException {
        int valueCount = column.readValues(batch);
        long[] values = column.values;
        long count = 0;
        for (int index = 0; index < valueCount; index++) {
            count += (limit - values[index]) >>> 63;
        }
        return (int) count;
    }

    private void countRun(Run run, int documentCount) {
        if (run.key != NO_KEY) {
            addCount(run.key, documentCount);
        }
    }

    @Override
    void assignKeys(DocumentBatch batch) throws IOException {
        int valueCount = column.readValues(batch);
        int[] keys = getKeyBuffer(valueCount);
        int start = 0;
        for (int runCount = 0; start < valueCount && (grid == null || runCount < MAX_RUNS_PER_BATCH); runCount++) {
            int end = findRunEnd(start, valueCount);
            Arrays.fill(keys, start, end, currentRun.key);
            start = end;
        }
        if (grid != null && start < valueCount) {
            assignKeysByGrid(grid, keys, start, valueCount);
        }
        if (!column.isDense()) {
            removeRepeatedKeys(keys, valueCount);
        }
        addDocuments(batch, column, keys, valueCount);
    }

    /** A document's values are sorted, so at most one other bucket lies between two values of a bucket. */
    private void removeRepeatedKeys(int[] keys, int valueCount) {
        int lastKey = NO_KEY;
        int earlierKey = NO_KEY;
        for (int index = 0; index < valueCount; index++) {
            boolean isSameDocument = index > 0 && column.positions[index] == column.positions[index - 1];
            if (isSameDocument && (keys[index] == lastKey || keys[index] == earlierKey)) {
                keys[index] = NO_KEY;
            } else {
                earlierKey = isSameDocument ? lastKey : NO_KEY;
                lastKey = keys[index];
            }
        }
    }

    /** For unsorted values: finds each value's bucket number by division, and its key in a direct-mapped cache. */
    private void assignKeysByGrid(HistogramScale.Grid buckets, int[] keys, int start, int end) {
        if (cachedKeys.length == 0) {
            context.reserveBytes(12L * CACHE_SIZE);
            cachedKeys = new int[CACHE_SIZE];
            cachedNumbers = new double[CACHE_SIZE];
            Arrays.fill(cachedNumbers, Double.NaN);
        }
        ValueType type = source.getType();
        long[] values = column.values;
        for (int index = start; index < end; index++) {
            double number = Math.floor((type.toDouble(values[index]) - buckets.origin()) / buckets.interval());
            int slot = (int) (((long) number) & (CACHE_SIZE - 1));
            if (cachedNumbers[slot] != number) {
                cachedNumbers[slot] = number;
                cachedKeys[slot] = computeRun(values[index]).key;
            }
            keys[index] = cachedKeys[slot];
        }
    }

    /** Makes the run of the value at {@code start} current, and returns the index of the first later value outside it. */
    private int findRunEnd(int start, int valueCount) {
        long[] values = column.values;
        Run run = findRun(values[start]);
        int end = start + 1;
        while (end < valueCount && run.contains(values[end])) {
            end++;
        }
        return end;
    }

    private Run findRun(long value) {
        if (!currentRun.contains(value)) {
            Run run = previousRun.contains(value) ? previousRun : computeRun(value);
            previousRun = currentRun;
            currentRun = run;
        }
        return currentRun;
    }

    private Run computeRun(long value) {
        HistogramScale scale = aggregation.scale;
        ValueType type = source.getType();
        long keyValue = scale.getKey(type, value);
        int key = scale.isWithinBounds(keyValue, hardMinimum, hardMaximum) ? dictionary.addNumber(keyValue) : NO_KEY;
        RenderContext.checkBucketCount(dictionary.getSize());
        long last = scale.getRunEnd(type, value);
        long bucketStart = type == ValueType.DATE_NANOS ? TimeUnit.MILLISECONDS.toNanos(keyValue) : keyValue;
        // A time zone transition can divide a bucket into several runs.
        boolean isFirstRun = last > value && scale.getRunEnd(type, bucketStart) == last;
        return new Run(isFirstRun ? bucketStart : value, last, key);
    }

    @Override
    public AggregationResult buildResult(int parentBucket) throws IOException {
        HistogramAggregation.Result result = aggregation.new Result();
        for (int key : getKeys(parentBucket)) {
            result.buckets.put(dictionary.getValue(key), buildBucket(parentBucket, key));
        }
        return result;
    }
}
