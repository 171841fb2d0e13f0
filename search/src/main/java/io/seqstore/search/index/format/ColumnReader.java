package io.seqstore.search.index.format;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/** Random access to a column. It caches one block header, so it is not thread-safe. */
public final class ColumnReader {
    public static final int BLOCK_SHIFT = 10;
    public static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

    // The encodings of a block, which share a header byte with the shift.
    static final int PLAIN_ENCODING = 0;
    static final int RUNS_ENCODING = 0x40;
    static final int LINEAR_ENCODING = 0x80;

    /** The run starts among 64 values, as a bit set, and the number of earlier ones. */
    static final int RUN_GROUP_BYTES = Long.BYTES + Short.BYTES;

    /** The slope and the intercept. */
    static final int LINE_BYTES = 2 * Long.BYTES;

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
    private int encoding;
    private int runGroupsOffset;
    private long slope;
    private long intercept;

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
            int indexToTarget = targetOffset - start;
            if (encoding == RUNS_ENCODING) {
                readRuns(blockStart, blockEnd, target, indexToTarget);
            } else if (encoding == LINEAR_ENCODING) {
                for (int index = blockStart; index < blockEnd; index++) {
                    target[indexToTarget + index] = getLinearValue(index & (BLOCK_SIZE - 1));
                }
            } else {
                for (int index = blockStart; index < blockEnd; index++) {
                    target[indexToTarget + index] = getPackedValue(index & (BLOCK_SIZE - 1));
                }
            }
        }
    }

    private void readRuns(int start, int end, long[] target, int indexToTarget) {
        int run = findRun(start & (BLOCK_SIZE - 1));
        int runStart = start;
        while (runStart < end) {
            int runEnd = findRunEnd(runStart, end);
            Arrays.fill(target, indexToTarget + runStart, indexToTarget + runEnd, getPackedValue(run++));
            runStart = runEnd;
        }
    }

    /** Sets bit {@code index - bitOffset} for each index in {@code [start, end)} with a value in {@code [lower, upper]}. */
    public void matchRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        for (int blockStart = start; blockStart < end; blockStart = (blockIndex + 1) << BLOCK_SHIFT) {
            loadBlock(blockStart >>> BLOCK_SHIFT);
            int blockEnd = Math.min(end, (blockIndex + 1) << BLOCK_SHIFT);
            long blockLower = Math.max(lower, minimum);
            long maximum = getBlockMaximum(blockIndex);
            long blockUpper = Math.min(upper, maximum);
            if (lower <= minimum && maximum <= upper) {
                matches.set(blockStart - bitOffset, blockEnd - bitOffset);
            } else if (blockLower <= blockUpper && encoding != PLAIN_ENCODING) {
                matchDecodedRange(blockStart, blockEnd, lower, upper, matches, bitOffset);
            } else if (blockLower <= blockUpper) {
                long packedLower = blockLower == minimum ? 0 : ((blockLower - minimum - 1) >>> shift) + 1;
                matchPackedRange(
                        blockStart, blockEnd, packedLower, (blockUpper - minimum) >>> shift, matches, bitOffset);
            }
        }
    }

    /** Compares one value per run, or each value of a linear block. */
    private void matchDecodedRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        int runStart = start;
        while (runStart < end) {
            int runEnd = encoding == RUNS_ENCODING ? findRunEnd(runStart, end) : runStart + 1;
            long value = getValueInBlock(runStart);
            if (lower <= value && value <= upper) {
                matches.set(runStart - bitOffset, runEnd - bitOffset);
            }
            runStart = runEnd;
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
        int indexInBlock = index & (BLOCK_SIZE - 1);
        if (encoding == PLAIN_ENCODING) {
            return getPackedValue(indexInBlock);
        }
        return encoding == RUNS_ENCODING ? getPackedValue(findRun(indexInBlock)) : getLinearValue(indexInBlock);
    }

    private long getPackedValue(int packedIndex) {
        return minimum + ((SegmentInput.readPacked(data, dataOffset, packedIndex, bitWidth) & mask) << shift);
    }

    private long getLinearValue(int indexInBlock) {
        return getPackedValue(indexInBlock) + ((intercept + evaluateSlope(slope, indexInBlock)) << shift);
    }

    /** {@code slope} is the increase over {@link #BLOCK_SIZE} values. */
    static long evaluateSlope(long slope, int indexInBlock) {
        return (slope * indexInBlock) >> BLOCK_SHIFT;
    }

    private int findRun(int indexInBlock) {
        int groupOffset = runGroupsOffset + (indexInBlock >>> 6) * RUN_GROUP_BYTES;
        return (data.getInt(groupOffset + Long.BYTES) & 0xFFFF)
                + Long.bitCount(data.getLong(groupOffset) << ~indexInBlock);
    }

    /** Returns the first run start after {@code index}, or {@code end}, which must not be past the block. */
    private int findRunEnd(int index, int end) {
        for (int next = index + 1; next < end; next = (next | (Long.SIZE - 1)) + 1) {
            long runStarts =
                    data.getLong(runGroupsOffset + ((next & (BLOCK_SIZE - 1)) >>> 6) * RUN_GROUP_BYTES) >>> next;
            if (runStarts != 0) {
                return Math.min(end, next + Long.numberOfTrailingZeros(runStarts));
            }
        }
        return end;
    }

    private void loadBlock(int block) {
        int headerOffset = headersOffset + block * HEADER_BYTES;
        blockIndex = block;
        minimum = data.getLong(headerOffset);
        dataOffset = data.getInt(headerOffset + 16);
        bitWidth = data.getByte(headerOffset + 20);
        int flags = data.getByte(headerOffset + 21);
        shift = flags & (Long.SIZE - 1);
        encoding = flags & (RUNS_ENCODING | LINEAR_ENCODING);
        mask = SegmentInput.getMask(bitWidth);
        int endOffset = valueCount - (block << BLOCK_SHIFT) > BLOCK_SIZE
                ? data.getInt(headerOffset + HEADER_BYTES + 16)
                : headersOffset;
        segment.verifyRange(dataOffset, endOffset - dataOffset);
        if (encoding == RUNS_ENCODING) {
            runGroupsOffset = dataOffset;
            dataOffset += getRunGroupsBytes(Math.min(BLOCK_SIZE, valueCount - (block << BLOCK_SHIFT)));
        } else if (encoding == LINEAR_ENCODING) {
            slope = data.getLong(dataOffset);
            intercept = data.getLong(dataOffset + Long.BYTES);
            dataOffset += LINE_BYTES;
        }
    }

    static int getRunGroupsBytes(int blockLength) {
        return Math.ceilDiv(blockLength, Long.SIZE) * RUN_GROUP_BYTES;
    }
}
