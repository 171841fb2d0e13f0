package io.seqstore.search.index.format;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.wire.LittleEndian;
import org.apache.lucene.util.FixedBitSet;

/** Reads the output of a {@link SortedListWriter} in ascending order. Not thread-safe. */
final class SortedListCursor {
    static final int BLOCK_SIZE = 128;
    static final long END = Long.MAX_VALUE;

    private static final int HEADER_BYTES = 13;

    private final SegmentData segment;
    private final VerifiedPages data;
    private final FieldEntry.SortedList list;
    private final int blockCount;

    /** The decoded block, followed by the first value of the next block or {@link #END}. */
    private final long[] values = new long[BLOCK_SIZE + 1];

    /** The low and high bits of a block, and padding. */
    private final byte[] encoded = new byte[BLOCK_SIZE * Long.BYTES + 3 * BLOCK_SIZE / Byte.SIZE + Long.BYTES];

    private int block = -1;
    private int length;
    private int index;

    SortedListCursor(SegmentData segment, FieldEntry.SortedList list) {
        this.segment = segment;
        this.list = list;
        data = segment.data;
        blockCount = Math.ceilDiv(list.valueCount(), BLOCK_SIZE);
        values[0] = blockCount == 0 ? END : 0;
    }

    /** Moves to the first value that is at least {@code target}, unless the cursor is past it, and returns it or {@link #END}. */
    long advance(long target) {
        if (target >= values[length]) {
            int next = block + 1;
            loadBlock(
                    next + 1 == blockCount || getFirstValue(next + 1) > target
                            ? next
                            : findBlock(target, next, blockCount - 1));
        }
        while (values[index] < target) {
            index++;
        }
        return values[index];
    }

    /** Returns the members of one hash, in a list of {@code hash * memberCount + member}. Call it as the first move. */
    int[] findMembers(int hash, int hashBits, int memberCount) {
        IntArrayList members = new IntArrayList();
        long base = (long) hash * memberCount;
        for (long entry = advanceNear(base, Math.scalb((double) hash, -hashBits));
                entry < base + memberCount;
                entry = readNextValue()) {
            members.add((int) (entry - base));
        }
        return members.toArray();
    }

    /**
     * As the first {@link #advance}, in a list of evenly distributed values, of which {@code target} is expected after
     * {@code fraction}. It reads one page of headers where a binary search reads several.
     */
    long advanceNear(long target, double fraction) {
        int margin = 1 + (int) Math.sqrt(blockCount) / 4;
        int low = Math.max(0, (int) (fraction * blockCount) - margin);
        int high = Math.min(blockCount - 1, low + 2 * margin);
        if (low < high && getFirstValue(low) <= target && target < getFirstValue(high)) {
            loadBlock(findBlock(target, low, high));
        }
        return advance(target);
    }

    /** Call it only while the current value is not {@link #END}. */
    long readNextValue() {
        if (index == length) {
            loadBlock(block + 1);
        }
        return values[++index];
    }

    /** Sets the bit {@code value - base} of each value from {@code base} on, up to the length of {@code bits}. */
    void collectRange(long base, FixedBitSet bits) {
        long[] words = bits.getBits();
        long end = base + bits.length();
        for (advance(base); values[index] < end; loadBlock(block + 1)) {
            int next = index;
            for (; next < length && values[next] < end; next++) {
                int bit = (int) (values[next] - base);
                words[bit >>> 6] |= 1L << bit;
            }
            index = next;
            if (values[index] >= end) {
                return;
            }
        }
    }

    /** Returns the last block of the inclusive range that starts at or before {@code target}, or else its first. */
    private int findBlock(long target, int firstBlock, int lastBlock) {
        int low = firstBlock;
        int high = lastBlock;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (getFirstValue(middle) <= target) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private long getFirstValue(int blockNumber) {
        return data.getLong(getHeaderOffset(blockNumber));
    }

    private int getHeaderOffset(int blockNumber) {
        int offset = list.headersOffset() + blockNumber * HEADER_BYTES;
        segment.prefetchRange(offset, HEADER_BYTES);
        return offset;
    }

    private void loadBlock(int blockNumber) {
        block = blockNumber;
        index = 0;
        length = Math.min(BLOCK_SIZE, list.valueCount() - block * BLOCK_SIZE);
        boolean last = block + 1 == blockCount;
        values[length] = last ? END : getFirstValue(block + 1);
        int headerOffset = getHeaderOffset(block);
        long first = data.getLong(headerOffset);
        int lowsOffset = data.getInt(headerOffset + Long.BYTES);
        int lowBits = data.getByte(headerOffset + Long.BYTES + Integer.BYTES);
        int endOffset = last ? list.headersOffset() : data.getInt(headerOffset + HEADER_BYTES + Long.BYTES);
        segment.prefetchRange(lowsOffset, endOffset - lowsOffset);
        // One copy replaces a page lookup per value.
        data.copyBytes(lowsOffset, encoded, 0, endOffset - lowsOffset);
        int highsOffset = SegmentInput.getPackedBytes(length, lowBits);
        long mask = SegmentInput.getMask(lowBits);
        int count = 0;
        for (int firstBit = 0; count < length; firstBit += Long.SIZE) {
            long word = LittleEndian.getLong(encoded, highsOffset + (firstBit >>> 3));
            for (int end = Math.min(length, count + Long.bitCount(word)); count < end; count++) {
                long high = (long) firstBit + Long.numberOfTrailingZeros(word) - count;
                word &= word - 1;
                values[count] =
                        first + count + ((high << lowBits) | (SegmentInput.readPacked(encoded, count, lowBits) & mask));
            }
        }
    }
}
