package io.seqstore.search.index.tail;

import io.seqstore.search.index.build.CollectedField;
import java.util.Arrays;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The numbers, ordinals or norms of one field in one version of a tail. Each document's values ascend. Thread-safe. */
final class TailColumn {
    private static final int BLOCK_SIZE = 1024;

    @SuppressWarnings("ArrayRecordComponent")
    private record BlockBounds(long[] minimums, long[] maximums) {}

    final long[] values;
    final int valueCount;
    final int documentCount;

    /** Null if each value's index equals its document. */
    private final int @Nullable [] documents;

    /** A multi-valued column, whose documents could span blocks, has one. */
    private final int blockSize;

    /** Computed on first use. A race only repeats that. */
    private volatile @Nullable BlockBounds bounds;

    private TailColumn(long[] values, int @Nullable [] documents, int valueCount, int documentCount) {
        this.values = values;
        this.documents = documents;
        this.valueCount = valueCount;
        this.documentCount = documentCount;
        blockSize = isSingleValued() ? BLOCK_SIZE : valueCount;
    }

    static int countDocuments(CollectedField.Documents collected) {
        int[] documents = collected.documents();
        int documentCount = collected.valueCount();
        for (int index = 1; documents != null && index < collected.valueCount(); index++) {
            documentCount -= documents[index] == documents[index - 1] ? 1 : 0;
        }
        return documentCount;
    }

    /** Does not change {@code values}. With {@code distinct}, a document keeps each of its values once. */
    static TailColumn create(CollectedField.Documents collected, long[] values, boolean distinct) {
        int[] documents = collected.documents();
        int valueCount = collected.valueCount();
        int documentCount = countDocuments(collected);
        if (documents == null || documentCount == valueCount) {
            return new TailColumn(values, documents, valueCount, documentCount);
        }
        long[] keptValues = Arrays.copyOf(values, valueCount);
        int[] keptDocuments = new int[valueCount];
        int keptCount = 0;
        for (int start = 0, end = 0; start < valueCount; start = end) {
            while (end < valueCount && documents[end] == documents[start]) {
                end++;
            }
            Arrays.sort(keptValues, start, end);
            for (int index = start; index < end; index++) {
                if (!distinct || index == start || keptValues[index] != keptValues[keptCount - 1]) {
                    keptValues[keptCount] = keptValues[index];
                    keptDocuments[keptCount++] = documents[start];
                }
            }
        }
        return new TailColumn(keptValues, keptDocuments, keptCount, documentCount);
    }

    boolean isSingleValued() {
        return valueCount == documentCount;
    }

    /** Returns whether the documents below {@link #valueCount} have one value each, and the later ones none. */
    boolean isContiguous() {
        return documents == null;
    }

    /** Returns {@link DocIdSetIterator#NO_MORE_DOCS} for an {@code index} of {@link #valueCount}. */
    int getDocument(int index) {
        if (index == valueCount) {
            return DocIdSetIterator.NO_MORE_DOCS;
        }
        return documents == null ? index : documents[index];
    }

    /** Returns the first index, which is at least {@code start}, whose document is at least {@code document}. */
    int findCeilingIndex(int start, int document) {
        if (documents == null) {
            return Math.min(document, valueCount);
        }
        int low = start;
        int high = start;
        for (int step = 1; high < valueCount && documents[high] < document; step *= 2) {
            low = high + 1;
            high = Math.min(valueCount, high + step);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            low = documents[middle] < document ? middle + 1 : low;
            high = documents[middle] < document ? high : middle;
        }
        return low;
    }

    /** Sets bit {@code document - offset} for each value from the index {@code start} to before {@code end} in the inclusive range. */
    void matchRange(int start, int end, long lower, long upper, FixedBitSet matches, int offset) {
        BlockBounds blocks = getBounds();
        for (int blockStart = start, blockEnd; blockStart < end; blockStart = blockEnd) {
            int block = blockStart / blockSize;
            blockEnd = Math.min(end, getBlockEnd(block));
            if (isContiguous() && lower <= blocks.minimums[block] && blocks.maximums[block] <= upper) {
                matches.set(blockStart - offset, blockEnd - offset);
            } else if (lower <= blocks.maximums[block] && blocks.minimums[block] <= upper) {
                for (int index = blockStart; index < blockEnd; index++) {
                    if (values[index] >= lower && values[index] <= upper) {
                        matches.set(getDocument(index) - offset);
                    }
                }
            }
        }
    }

    DocValuesSkipper createSkipper() {
        return new Skipper(getBounds());
    }

    private BlockBounds getBounds() {
        BlockBounds current = bounds;
        if (current == null) {
            current = computeBounds();
            bounds = current;
        }
        return current;
    }

    private BlockBounds computeBounds() {
        int blockCount = Math.ceilDiv(valueCount, blockSize);
        BlockBounds computed = new BlockBounds(new long[blockCount], new long[blockCount]);
        for (int block = 0; block < blockCount; block++) {
            long minimum = Long.MAX_VALUE;
            long maximum = Long.MIN_VALUE;
            int end = getBlockEnd(block);
            for (int index = block * blockSize; index < end; index++) {
                minimum = Math.min(minimum, values[index]);
                maximum = Math.max(maximum, values[index]);
            }
            computed.minimums[block] = minimum;
            computed.maximums[block] = maximum;
        }
        return computed;
    }

    private int getBlockEnd(int block) {
        return Math.min(valueCount, (block + 1) * blockSize);
    }

    private final class Skipper extends DocValuesSkipper {
        private final long[] blockMinimums;
        private final long[] blockMaximums;
        private int block;
        private int firstDocument = -1;
        private int lastDocument = -1;

        Skipper(BlockBounds blockBounds) {
            blockMinimums = blockBounds.minimums;
            blockMaximums = blockBounds.maximums;
        }

        @Override
        public void advance(int target) {
            int index = findCeilingIndex(0, target);
            block = index / blockSize;
            firstDocument = getDocument(index == valueCount ? index : block * blockSize);
            lastDocument = getDocument(index == valueCount ? index : getBlockEnd(block) - 1);
        }

        @Override
        public int numLevels() {
            return 1;
        }

        @Override
        public int minDocID(int level) {
            return firstDocument;
        }

        @Override
        public int maxDocID(int level) {
            return lastDocument;
        }

        @Override
        public long minValue(int level) {
            return blockMinimums[block];
        }

        @Override
        public long minValue() {
            return Arrays.stream(blockMinimums).min().orElseThrow();
        }

        @Override
        public long maxValue(int level) {
            return blockMaximums[block];
        }

        @Override
        public long maxValue() {
            return Arrays.stream(blockMaximums).max().orElseThrow();
        }

        @Override
        public int docCount(int level) {
            return isSingleValued() ? getBlockEnd(block) - block * blockSize : documentCount;
        }

        @Override
        public int docCount() {
            return documentCount;
        }

        @Override
        public int maxValueCount() {
            return isSingleValued() ? 1 : super.maxValueCount();
        }
    }
}
