package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/** Random access to a column. It caches one block header, so it is not thread-safe. */
public final class ColumnReader {
    public static final int BLOCK_SHIFT = 10;
    public static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

    /** A group is the 64 values whose matches fit one word. */
    public static final int GROUP_SHIFT = 6;

    // The encodings of a block, which share a header byte with the shift.
    static final int PLAIN_ENCODING = 0;
    static final int RUNS_ENCODING = 0x40;
    static final int LINEAR_ENCODING = 0x80;
    static final int RANKS_ENCODING = 0xC0;

    /** The bit width of a block that has only a header, and whose values {@link OmittedValues} reads. */
    static final int OMITTED_BIT_WIDTH = 127;

    private static final int OMITTED_ENCODING = -1;

    /** The most distinct values of a block that stores their ranks. */
    static final int MAX_PALETTE_SIZE = 16;

    /** The run starts among 64 values, as a bit set, and the number of earlier ones. */
    static final int RUN_GROUP_BYTES = Long.BYTES + Short.BYTES;

    /** The slope and the intercept. */
    static final int LINE_BYTES = 2 * Long.BYTES;

    static final int HEADER_BYTES = 22;

    /** One unaligned load holds four values of up to this width. */
    private static final int MAX_COMPARED_BIT_WIDTH = 16;

    /** For each bit width: the lowest bit of every lane that one unaligned load can fill. */
    private static final long[] LANE_BITS = new long[Long.SIZE + 1];

    static {
        for (int width = 1; width <= Long.SIZE; width++) {
            for (int lane = 0; lane < Math.max(1, SegmentInput.MAX_UNALIGNED_BITS / width); lane++) {
                LANE_BITS[width] |= 1L << (lane * width);
            }
        }
    }

    /** Reads the values of a numeric field from the sources. */
    public interface OmittedValues {
        /** Reads the block at the index {@code start}. A deleted document whose source is gone gets {@code minimum}. */
        void readValues(int start, int count, long[] target, long minimum, long maximum);
    }

    private final SegmentData segment;
    private final @Nullable OmittedValues omittedValues;
    private final VerifiedPages data;
    private final int headersOffset;
    private final int headerStride;
    private final int valueCount;

    /** Null unless the blocks hold the ordinals of a key column. */
    final @Nullable KeyMapping mapping;

    private byte[] packedValues = BytesRef.EMPTY_BYTES;

    private boolean hasPrefetchedHeaders;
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
    private long[] palette = LongsRef.EMPTY_LONGS;
    private int paletteSize;
    private long[] omittedBlock = LongsRef.EMPTY_LONGS;

    /** Of the values of a numeric field other than the sequence number, this reader has only the bounds. */
    public ColumnReader(SegmentData segment, FieldEntry.Column column) {
        this(segment, column, null);
    }

    public ColumnReader(SegmentData segment, FieldEntry.Column column, @Nullable OmittedValues omittedValues) {
        this.omittedValues = omittedValues;
        data = segment.data;
        headersOffset = column.headersOffset();
        valueCount = column.valueCount();
        this.segment = segment;
        headerStride = hasOneHeader(column) ? 0 : HEADER_BYTES;
        mapping = column.keyCount() == 0 ? null : new KeyMapping(segment, column);
    }

    /** The first call prefetches the headers. A search opens readers on many segments of which it needs only the bounds in the field's entry. */
    private int getHeaderOffset(int block) {
        if (!hasPrefetchedHeaders) {
            segment.prefetchRange(
                    headersOffset, (Math.max(0, valueCount - 1) >>> BLOCK_SHIFT) * headerStride + HEADER_BYTES);
            hasPrefetchedHeaders = true;
        }
        return headersOffset + block * headerStride;
    }

    /** All blocks of a constant column have the same header. */
    static boolean hasOneHeader(FieldEntry.Column column) {
        return column.minimum() == column.maximum() && column.keyCount() == 0;
    }

    public long getValue(int index) {
        moveToBlock(index);
        return mapValue(getValueInBlock(index));
    }

    /** The bounds of a block are exact, unless the column has a key. */
    public long getBlockMinimum(int block) {
        return mapping == null
                ? getStoredMinimum(block)
                : mapping.findBound(getStoredMinimum(block), getStoredMaximum(block), /* isUpper= */ false);
    }

    public long getBlockMaximum(int block) {
        return mapping == null
                ? getStoredMaximum(block)
                : mapping.findBound(getStoredMinimum(block), getStoredMaximum(block), /* isUpper= */ true);
    }

    private long getStoredMinimum(int block) {
        return data.getLong(getHeaderOffset(block));
    }

    private long getStoredMaximum(int block) {
        return data.getLong(getHeaderOffset(block) + Long.BYTES);
    }

    private long mapValue(long stored) {
        return mapping == null ? stored : mapping.getOrdinal(stored);
    }

    /** Copies {@code count} consecutive values, from index {@code start}, into {@code target}. */
    public void readValues(int start, int count, long[] target, int targetOffset) {
        int end = start + count;
        for (int blockStart = start; blockStart < end; blockStart = (blockIndex + 1) << BLOCK_SHIFT) {
            moveToBlock(blockStart);
            int blockEnd = Math.min(end, (blockIndex + 1) << BLOCK_SHIFT);
            int indexToTarget = targetOffset - start;
            if (encoding == RUNS_ENCODING) {
                readRuns(blockStart, blockEnd, target, indexToTarget);
            } else if (encoding == OMITTED_ENCODING) {
                System.arraycopy(
                        omittedBlock,
                        blockStart & (BLOCK_SIZE - 1),
                        target,
                        indexToTarget + blockStart,
                        blockEnd - blockStart);
            } else {
                int firstInBlock = blockStart & (BLOCK_SIZE - 1);
                unpackValues(firstInBlock, target, indexToTarget + blockStart, indexToTarget + blockEnd);
                decodeValues(firstInBlock, target, indexToTarget + blockStart, indexToTarget + blockEnd);
                for (int index = indexToTarget + blockStart;
                        mapping != null && index < indexToTarget + blockEnd;
                        index++) {
                    target[index] = mapping.getOrdinal(target[index]);
                }
            }
        }
    }

    /** Copies the values at {@code count} ascending {@code indices} into {@code target}. */
    public void gatherValues(int[] indices, int indicesOffset, int count, long[] target, int targetOffset) {
        int next = 0;
        while (next < count) {
            target[targetOffset + next] = getValue(indices[indicesOffset + next]);
            next++;
            // The loads of this loop are independent, so their cache misses overlap.
            int blockEnd = encoding == PLAIN_ENCODING && mapping == null ? (blockIndex + 1) << BLOCK_SHIFT : 0;
            for (; next < count && indices[indicesOffset + next] < blockEnd; next++) {
                target[targetOffset + next] = getPackedValue(indices[indicesOffset + next] & (BLOCK_SIZE - 1));
            }
        }
    }

    /** Each load looks up its page, so it serves as many values as it holds. */
    private void unpackValues(int firstInBlock, long[] target, int start, int end) {
        int width = bitWidth;
        long valueMask = mask;
        int index = start;
        if (4 * width <= SegmentInput.MAX_UNALIGNED_BITS) {
            for (; index + 4 <= end; index += 4) {
                long lanes = SegmentInput.readPacked(data, dataOffset, firstInBlock + index - start, width);
                target[index] = lanes & valueMask;
                target[index + 1] = (lanes >>> width) & valueMask;
                target[index + 2] = (lanes >>> (2 * width)) & valueMask;
                target[index + 3] = (lanes >>> (3 * width)) & valueMask;
            }
        }
        for (; index < end; index++) {
            target[index] = SegmentInput.readPacked(data, dataOffset, firstInBlock + index - start, width) & valueMask;
        }
    }

    /** Turns unpacked ranks or deltas into values. */
    private void decodeValues(int firstInBlock, long[] target, int start, int end) {
        if (encoding == RANKS_ENCODING) {
            for (int index = start; index < end; index++) {
                target[index] = palette[(int) target[index]];
            }
            return;
        }
        for (int index = start; encoding == LINEAR_ENCODING && index < end; index++) {
            target[index] += intercept + evaluateSlope(slope, firstInBlock + index - start);
        }
        for (int index = start; index < end; index++) {
            target[index] = minimum + (target[index] << shift);
        }
    }

    private void readRuns(int start, int end, long[] target, int indexToTarget) {
        int run = findRun(start & (BLOCK_SIZE - 1));
        int runStart = start;
        while (runStart < end) {
            int runEnd = findRunEnd(runStart, end);
            Arrays.fill(target, indexToTarget + runStart, indexToTarget + runEnd, mapValue(getPackedValue(run++)));
            runStart = runEnd;
        }
    }

    /** Sets bit {@code index - bitOffset} for each index in {@code [start, end)} with a value in {@code [lower, upper]}. */
    public void matchRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        for (int blockStart = start, blockEnd; blockStart < end; blockStart = blockEnd) {
            int block = blockStart >>> BLOCK_SHIFT;
            blockEnd = Math.min(end, (block + 1) << BLOCK_SHIFT);
            long blockMinimum = getBlockMinimum(block);
            long blockMaximum = getBlockMaximum(block);
            long blockLower = Math.max(lower, blockMinimum);
            long blockUpper = Math.min(upper, blockMaximum);
            if (lower <= blockMinimum && blockMaximum <= upper) {
                matches.set(blockStart - bitOffset, blockEnd - bitOffset);
            } else if (blockLower <= blockUpper) {
                matchInBlock(blockStart, blockEnd, blockLower, blockUpper, matches, bitOffset);
            }
        }
    }

    /** {@code lower} and {@code upper} are within the bounds of the block. */
    private void matchInBlock(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        moveToBlock(start);
        if (mapping == null && encoding == PLAIN_ENCODING) {
            matchPackedRange(start, end, packLower(lower), packUpper(upper), matches, bitOffset);
        } else if (mapping == null && encoding == RANKS_ENCODING) {
            matchPackedRange(start, end, findLowerRank(lower), findUpperRank(upper), matches, bitOffset);
        } else if (encoding == OMITTED_ENCODING) {
            matchOmittedRange(start, end, lower, upper, matches, bitOffset);
        } else {
            matchDecodedRange(start, end, lower, upper, matches, bitOffset);
        }
    }

    private void matchOmittedRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        // These offsets turn the two comparisons into one, which needs no branch.
        long offset = Long.MIN_VALUE - lower;
        long limit = upper + offset;
        for (int wordStart = start; wordStart < end; wordStart += Long.SIZE) {
            int count = Math.min(Long.SIZE, end - wordStart);
            int first = wordStart & (BLOCK_SIZE - 1);
            long word = 0;
            for (int index = first + count - 1; index >= first; index--) {
                long value = omittedBlock[index] + offset;
                long difference = limit - value;
                word = 2 * word + (~(difference ^ ((limit ^ value) & (difference ^ limit))) >>> 63);
            }
            if (word != 0) {
                matches.orMask(wordStart - bitOffset, word, count);
            }
        }
    }

    /** Compares one value per run, or else each value. */
    private void matchDecodedRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        int runStart = start;
        while (runStart < end) {
            int runEnd = encoding == RUNS_ENCODING ? findRunEnd(runStart, end) : runStart + 1;
            long value = mapValue(getValueInBlock(runStart));
            if (lower <= value && value <= upper) {
                matches.set(runStart - bitOffset, runEnd - bitOffset);
            }
            runStart = runEnd;
        }
    }

    /** Returns a bit for each value of {@code group} that is in {@code ordinals}, which are keys if the column has a {@link #mapping}. */
    long matchGroup(int group, OrdinalSet ordinals) {
        int start = group << GROUP_SHIFT;
        int count = Math.min(Long.SIZE, valueCount - start);
        moveToBlock(start);
        long lower = Math.max(ordinals.minimum(), minimum);
        long upper = Math.min(ordinals.maximum(), getStoredMaximum(blockIndex));
        int startInBlock = start & (BLOCK_SIZE - 1);
        long matches = 0;
        if (lower > upper) {
            return 0;
        } else if (bitWidth == 0 && encoding == PLAIN_ENCODING) {
            matches = ordinals.contains((int) minimum) ? -1 : 0;
        } else if (encoding == RUNS_ENCODING) {
            matches = matchRuns(startInBlock, ordinals);
        } else if (encoding == RANKS_ENCODING && ordinals.members() == null) {
            matches = matchPackedWord(startInBlock, count, findLowerRank(lower), findUpperRank(upper));
        } else if (encoding != PLAIN_ENCODING) {
            for (int index = 0; index < count; index++) {
                matches |= (ordinals.contains((int) getValueInBlock(startInBlock + index)) ? 1L : 0L) << index;
            }
        } else {
            matches = matchPackedValues(startInBlock, count, ordinals, lower, upper);
        }
        return matches & SegmentInput.getMask(count);
    }

    /** As {@link #matchGroup}, for the groups from {@code startGroup} to before {@code endGroup}, which are in one block. */
    void matchGroups(int startGroup, int endGroup, OrdinalSet ordinals, long[] target) {
        moveToBlock(startGroup << GROUP_SHIFT);
        if (encoding == RUNS_ENCODING && bitWidth > 0) {
            matchRunGroups(startGroup, endGroup, ordinals, target);
            return;
        }
        int group = startGroup;
        long delta = ordinals.minimum() - minimum;
        if (ordinals.size() == 1
                && encoding == PLAIN_ENCODING
                && shift == 0
                && delta >= 0
                && delta <= mask
                && bitWidth > 0
                && bitWidth <= MAX_COMPARED_BIT_WIDTH) {
            group = Math.max(startGroup, Math.min(endGroup, valueCount >>> GROUP_SHIFT));
            matchEqualValues(startGroup, group - startGroup, delta, target);
        }
        for (; group < endGroup; group++) {
            target[group - startGroup] = matchGroup(group, ordinals);
        }
    }

    /** Matches the values of 64 runs at a time, and then extends the bit of each run over its values. */
    private void matchRunGroups(int startGroup, int endGroup, OrdinalSet ordinals, long[] target) {
        long lower = Math.max(ordinals.minimum(), minimum);
        long upper = Math.min(ordinals.maximum(), getStoredMaximum(blockIndex));
        int end = Math.min(valueCount, endGroup << GROUP_SHIFT);
        int runCount = findRun((end - 1) & (BLOCK_SIZE - 1)) + 1;
        long[] runMatches = new long[Math.ceilDiv(runCount, Long.SIZE) + 1];
        for (int run = 0; run < runCount && lower <= upper; run += Long.SIZE) {
            runMatches[run >>> 6] = matchPackedValues(run, Math.min(Long.SIZE, runCount - run), ordinals, lower, upper);
        }
        for (int group = startGroup; group < endGroup; group++) {
            int startInBlock = (group << GROUP_SHIFT) & (BLOCK_SIZE - 1);
            int run = findRun(startInBlock);
            long runBits = (runMatches[run >>> 6] >>> run) | (runMatches[(run >>> 6) + 1] << 1 << ~run);
            // The result changes at these bits, so it is their prefix sum modulo 2.
            long matches = Long.expand(runBits ^ (runBits << 1), getRunStarts(startInBlock));
            for (int distance = 1; distance < Long.SIZE; distance *= 2) {
                matches ^= matches << distance;
            }
            target[group - startGroup] =
                    matches & SegmentInput.getMask(Math.min(Long.SIZE, end - (group << GROUP_SHIFT)));
        }
    }

    /** {@code lower} and {@code upper} are the bounds of {@code ordinals} within those of the block. */
    private long matchPackedValues(int packedIndex, int count, OrdinalSet ordinals, long lower, long upper) {
        return ordinals.members() != null
                ? matchMembers(packedIndex, count, ordinals.members().getBits())
                : matchPackedWord(packedIndex, count, packLower(lower), packUpper(upper));
    }

    /** The first value of the group counts as a start. */
    private long getRunStarts(int startInBlock) {
        return data.getLong(runGroupsOffset + (startInBlock >>> GROUP_SHIFT) * RUN_GROUP_BYTES) | 1;
    }

    /** Compares the lanes of full groups with {@code packedValue}. One load has eight values, or four above 8 bits. */
    private void matchEqualValues(int startGroup, int groupCount, long packedValue, long[] target) {
        int width = bitWidth;
        byte[] packed = copyPackedValues((startGroup << GROUP_SHIFT) & (BLOCK_SIZE - 1), groupCount << GROUP_SHIFT);
        long lowBits = 0;
        for (int lane = 0; lane < (width <= Byte.SIZE ? 8 : 4); lane++) {
            lowBits |= 1L << (lane * width);
        }
        long highBits = lowBits << (width - 1);
        long otherBits = highBits - lowBits;
        long expected = packedValue * lowBits;
        int secondOffset = (4 * width) >>> 3;
        int secondShift = (4 * width) & 7;
        for (int group = 0; group < groupCount; group++) {
            long matches = 0;
            for (int part = 0; part < Long.BYTES; part++) {
                int offset = (Long.BYTES * group + part) * width;
                long bits = findZeroLanes(LittleEndian.getLong(packed, offset) ^ expected, highBits, otherBits);
                if (width > Byte.SIZE) {
                    long second = LittleEndian.getLong(packed, offset + secondOffset) >>> secondShift;
                    bits |= findZeroLanes(second ^ expected, highBits, otherBits) << 4;
                }
                matches |= bits << (part * Byte.SIZE);
            }
            target[group] = matches;
        }
    }

    /** Returns one bit per lane. No carry crosses a lane. */
    private static long findZeroLanes(long lanes, long highBits, long otherBits) {
        return Long.compress(~(((lanes & otherBits) + otherBits) | lanes), highBits);
    }

    /** One copy replaces a page lookup per load. {@code startInBlock} is a multiple of 8. */
    private byte[] copyPackedValues(int startInBlock, int count) {
        int byteCount = SegmentInput.getPackedBytes(count, bitWidth);
        packedValues = ArrayUtil.growNoCopy(packedValues, byteCount + Long.BYTES);
        data.copyBytes(dataOffset + (startInBlock >>> 3) * bitWidth, packedValues, 0, byteCount);
        return packedValues;
    }

    private long matchRuns(int startInBlock, OrdinalSet ordinals) {
        int run = findRun(startInBlock);
        long matches = 0;
        for (long runStarts = getRunStarts(startInBlock); runStarts != 0; runStarts &= runStarts - 1) {
            long laterBits = -Long.lowestOneBit(runStarts);
            matches = (matches & ~laterBits) | (ordinals.contains((int) getPackedValue(run++)) ? laterBits : 0);
        }
        return matches;
    }

    private long matchMembers(int startInBlock, int count, long[] members) {
        int width = bitWidth;
        int lowest = (int) minimum;
        int valueMask = (int) mask;
        int valueShift = shift;
        byte[] packed = copyPackedValues(startInBlock, count);
        long matches = 0;
        int index = count;
        if (count == Long.SIZE && valueShift == 0 && 4 * width <= SegmentInput.MAX_UNALIGNED_BITS) {
            for (; index > 0; index -= 4) {
                long lanes = SegmentInput.readPacked(packed, index - 4, width);
                long first = getBit(members, lowest + ((int) lanes & valueMask));
                long second = getBit(members, lowest + ((int) (lanes >>> width) & valueMask));
                long third = getBit(members, lowest + ((int) (lanes >>> (2 * width)) & valueMask));
                long fourth = getBit(members, lowest + ((int) (lanes >>> (3 * width)) & valueMask));
                matches = 16 * matches + first + 2 * second + 4 * third + 8 * fourth;
            }
        }
        while (index > 0) {
            int value = (int) SegmentInput.readPacked(packed, --index, width) & valueMask;
            matches = 2 * matches + getBit(members, lowest + (value << valueShift));
        }
        return matches;
    }

    private static long getBit(long[] words, int bit) {
        return (words[bit >>> 6] >>> bit) & 1;
    }

    /** {@code lower} is at most the block's maximum. */
    private int findLowerRank(long lower) {
        int rank = Arrays.binarySearch(palette, 0, paletteSize, lower);
        return rank >= 0 ? rank : ~rank;
    }

    /** {@code upper} is at least the block's minimum. */
    private int findUpperRank(long upper) {
        int rank = Arrays.binarySearch(palette, 0, paletteSize, upper);
        return rank >= 0 ? rank : ~rank - 1;
    }

    private long packLower(long lower) {
        return lower == minimum ? 0 : ((lower - minimum - 1) >>> shift) + 1;
    }

    private long packUpper(long upper) {
        return (upper - minimum) >>> shift;
    }

    private void matchPackedRange(int start, int end, long lower, long upper, FixedBitSet matches, int bitOffset) {
        int wordSize = Long.SIZE - Long.SIZE % Long.bitCount(LANE_BITS[bitWidth]);
        for (int wordStart = start; wordStart < end; wordStart += wordSize) {
            int count = Math.min(wordSize, end - wordStart);
            long word = matchPackedWord(wordStart & (BLOCK_SIZE - 1), count, lower, upper);
            if (word != 0) {
                matches.orMask(wordStart - bitOffset, word, count);
            }
        }
    }

    /** Matches up to 64 values. It compares all packed values of one load at once, each in a lane of {@link #bitWidth} bits. */
    private long matchPackedWord(int startInBlock, int count, long lower, long upper) {
        long lowBits = LANE_BITS[bitWidth];
        int laneCount = Long.bitCount(lowBits);
        long highBits = lowBits << (bitWidth - 1);
        long lowerLanes = lower * lowBits;
        long upperLanes = upper * lowBits;
        long matches = 0;
        for (int index = 0; index < count; index += laneCount) {
            long lanes = SegmentInput.readPacked(data, dataOffset, startInBlock + index, bitWidth);
            long inRange = compareLanes(lanes, lowerLanes, highBits) & compareLanes(upperLanes, lanes, highBits);
            matches |= Long.compress(inRange, highBits) << index;
        }
        return matches & SegmentInput.getMask(count);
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
        if (encoding == OMITTED_ENCODING) {
            return omittedBlock[indexInBlock];
        }
        if (encoding == RANKS_ENCODING) {
            return getRankedValue(indexInBlock);
        }
        return encoding == RUNS_ENCODING ? getPackedValue(findRun(indexInBlock)) : getLinearValue(indexInBlock);
    }

    private long getRankedValue(int indexInBlock) {
        return palette[(int) (SegmentInput.readPacked(data, dataOffset, indexInBlock, bitWidth) & mask)];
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

    private void moveToBlock(int index) {
        if (index >>> BLOCK_SHIFT != blockIndex) {
            blockIndex = -1; // The load may fail.
            loadBlock(index >>> BLOCK_SHIFT);
            blockIndex = index >>> BLOCK_SHIFT;
        }
    }

    private void loadBlock(int block) {
        int headerOffset = getHeaderOffset(block);
        minimum = data.getLong(headerOffset);
        dataOffset = data.getInt(headerOffset + 16);
        bitWidth = data.getByte(headerOffset + 20);
        if (bitWidth == OMITTED_BIT_WIDTH) {
            loadOmittedBlock(block << BLOCK_SHIFT);
            return;
        }
        int flags = data.getByte(headerOffset + 21);
        shift = flags & (Long.SIZE - 1);
        encoding = flags & (RUNS_ENCODING | LINEAR_ENCODING);
        mask = SegmentInput.getMask(bitWidth);
        int endOffset = valueCount - (block << BLOCK_SHIFT) > BLOCK_SIZE
                ? data.getInt(headerOffset + headerStride + 16)
                : headersOffset;
        segment.prefetchRange(dataOffset, endOffset - dataOffset);
        if (encoding == RUNS_ENCODING) {
            int runGroupsBytes = getRunGroupsBytes(Math.min(BLOCK_SIZE, valueCount - (block << BLOCK_SHIFT)));
            runGroupsOffset = data.getInt(dataOffset);
            segment.prefetchRange(runGroupsOffset, runGroupsBytes);
            dataOffset += Integer.BYTES;
            dataOffset += runGroupsOffset == dataOffset ? runGroupsBytes : 0;
        } else if (encoding == LINEAR_ENCODING) {
            slope = data.getLong(dataOffset);
            intercept = data.getLong(dataOffset + Long.BYTES);
            dataOffset += LINE_BYTES;
        } else if (encoding == RANKS_ENCODING) {
            loadPalette();
        }
    }

    private void loadOmittedBlock(int start) {
        encoding = OMITTED_ENCODING;
        omittedBlock = ArrayUtil.growNoCopy(omittedBlock, BLOCK_SIZE);
        Objects.requireNonNull(omittedValues, "omittedValues")
                .readValues(
                        start,
                        Math.min(BLOCK_SIZE, valueCount - start),
                        omittedBlock,
                        minimum,
                        getStoredMaximum(start >>> BLOCK_SHIFT));
    }

    private void loadPalette() {
        paletteSize = data.getByte(dataOffset++);
        int valueBits = data.getByte(dataOffset++);
        palette = ArrayUtil.growNoCopy(palette, paletteSize);
        for (int rank = 0; rank < paletteSize; rank++) {
            long delta = SegmentInput.readPacked(data, dataOffset, rank, valueBits) & SegmentInput.getMask(valueBits);
            palette[rank] = minimum + (delta << shift);
        }
        dataOffset += SegmentInput.getPackedBytes(paletteSize, valueBits);
    }

    static int getRunGroupsBytes(int blockLength) {
        return Math.ceilDiv(blockLength, Long.SIZE) * RUN_GROUP_BYTES;
    }
}
