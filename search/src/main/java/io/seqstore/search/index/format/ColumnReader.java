package io.seqstore.search.index.format;

import org.apache.lucene.util.FixedBitSet;

/** Random access to a column. It caches one block header, so it is not thread-safe. */
public final class ColumnReader {
    public static final int BLOCK_SHIFT = 10;
    public static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

    private static final int HEADER_BYTES = 22;

    private final SegmentData segment;
    private final MappedBytes data;
    private final int headersOffset;
    private final int valueCount;
    private int blockIndex = -1;
    private long minimum;
    private long mask;
    private int dataOffset;
    private int bitWidth;
    private int shift;

    public ColumnReader(SegmentData segment, FieldEntry.Column column) {
        data = segment.data;
        headersOffset = column.headersOffset();
        valueCount = column.valueCount();
        this.segment = segment;
        if (valueCount > 0) {
            segment.verifyRange(headersOffset, Math.ceilDiv(valueCount, BLOCK_SIZE) * HEADER_BYTES);
        }
    }

    public long getValue(int index) {
        if (index >>> BLOCK_SHIFT != blockIndex) {
            loadBlock(index >>> BLOCK_SHIFT);
        }
        return getValueInBlock(index);
    }

    public long getBlockMinimum(int block) {
        return data.getLong(headersOffset + block * HEADER_BYTES);
    }

    public long getBlockMaximum(int block) {
        return data.getLong(headersOffset + block * HEADER_BYTES + Long.BYTES);
    }

    /** Copies {@code count} consecutive values, from index {@code start}, into {@code target}. */
    public void readValues(int start, int count, long[] target, int targetOffset) {
        int end = start + count;
        for (int blockStart = start; blockStart < end; blockStart = (blockIndex + 1) << BLOCK_SHIFT) {
            loadBlock(blockStart >>> BLOCK_SHIFT);
            int blockEnd = Math.min(end, (blockIndex + 1) << BLOCK_SHIFT);
            for (int index = blockStart; index < blockEnd; index++) {
                target[targetOffset - start + index] = getValueInBlock(index);
            }
        }
    }

    /** Sets bit {@code index - bitOffset} for each index in {@code [start, end)} with a value in {@code [lower, upper]}. */
    public void matchRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        for (int blockStart = start; blockStart < end; blockStart = (blockIndex + 1) << BLOCK_SHIFT) {
            loadBlock(blockStart >>> BLOCK_SHIFT);
            int blockEnd = Math.min(end, (blockIndex + 1) << BLOCK_SHIFT);
            long blockLower = Math.max(lower, minimum);
            long blockUpper = Math.min(upper, getBlockMaximum(blockIndex));
            if (blockLower <= blockUpper && bitWidth == 0) {
                matches.set(blockStart - bitOffset, blockEnd - bitOffset);
            } else if (blockLower <= blockUpper) {
                long packedLower = blockLower == minimum ? 0 : ((blockLower - minimum - 1) >>> shift) + 1;
                matchPackedRange(
                        blockStart, blockEnd, packedLower, (blockUpper - minimum) >>> shift, matches, bitOffset);
            }
        }
    }

    /** Compares all packed values of one word at once, each in a lane of {@link #bitWidth} bits. */
    private void matchPackedRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        int laneCount = Math.max(1, SegmentInput.MAX_UNALIGNED_BITS / bitWidth);
        long lowBits = 0;
        for (int lane = 0; lane < laneCount; lane++) {
            lowBits |= 1L << (lane * bitWidth);
        }
        long highBits = lowBits << (bitWidth - 1);
        long lowerLanes = lower * lowBits;
        long upperLanes = upper * lowBits;
        int groupSize = Long.SIZE - Long.SIZE % laneCount;
        for (int groupStart = start; groupStart < end; groupStart += groupSize) {
            int count = Math.min(groupSize, end - groupStart);
            long groupMatches = 0;
            for (int index = 0; index < count; index += laneCount) {
                long lanes =
                        SegmentInput.readPacked(data, dataOffset, (groupStart & (BLOCK_SIZE - 1)) + index, bitWidth);
                long inRange = compareLanes(lanes, lowerLanes, highBits) & compareLanes(upperLanes, lanes, highBits);
                groupMatches |= Long.compress(inRange, highBits) << index;
            }
            groupMatches &= SegmentInput.getMask(count);
            if (groupMatches != 0) {
                matches.orMask(groupStart - bitOffset, groupMatches, count);
            }
        }
    }

    /** Sets the high bit of each lane in which {@code left >= right}, unsigned. No borrow crosses a lane. */
    private static long compareLanes(long left, long right, long highBits) {
        return (left & ~right) | (~(left ^ right) & ((left | highBits) - (right & ~highBits)));
    }

    /** In an ascending column, returns the first index from {@code start} with at least {@code value}, or the count. */
    public int findCeilingIndex(int start, long value) {
        int low = start;
        int high = start;
        for (int step = 1; high < valueCount && getValue(high) < value; step *= 2) {
            low = high + 1;
            high = (int) Math.min(valueCount, (long) high + step);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getValue(middle) < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long getValueInBlock(int index) {
        return minimum
                + ((SegmentInput.readPacked(data, dataOffset, index & (BLOCK_SIZE - 1), bitWidth) & mask) << shift);
    }

    private void loadBlock(int block) {
        int headerOffset = headersOffset + block * HEADER_BYTES;
        blockIndex = block;
        minimum = data.getLong(headerOffset);
        dataOffset = data.getInt(headerOffset + 16);
        bitWidth = data.getByte(headerOffset + 20);
        shift = data.getByte(headerOffset + 21);
        mask = SegmentInput.getMask(bitWidth);
        segment.verifyRange(dataOffset, Math.min(headersOffset - dataOffset, BLOCK_SIZE / Byte.SIZE * bitWidth));
    }
}
