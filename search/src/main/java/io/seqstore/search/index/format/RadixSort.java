package io.seqstore.search.index.format;

import java.util.Arrays;

/** Stable sorts of signed longs by their high bits. {@code scratch} has at least {@code end - start} elements. */
public final class RadixSort {
    private static final int MIN_DIGIT_BITS = 4;
    private static final int MAX_DIGIT_BITS = 12;

    private RadixSort() {}

    /** Sorts by the highest 44 bits. */
    public static void sortEntries(long[] entries, int start, int end, long[] scratch) {
        sortEntries(entries, start, end, scratch, Long.SIZE - 44);
    }

    /** Sorts by {@code entry >> lowestBit}. Leading and trailing bits that are equal in all entries cost no pass. */
    public static void sortEntries(long[] entries, int start, int end, long[] scratch, int lowestBit) {
        long differingBits = 0;
        for (int index = start; index < end; index++) {
            differingBits |= entries[index] ^ entries[start];
        }
        differingBits &= -1L << lowestBit;
        if (differingBits == 0) {
            return;
        }
        int count = end - start;
        int firstBit = Long.numberOfTrailingZeros(differingBits);
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(differingBits) - firstBit;
        int passCount = Math.ceilDiv(
                bitCount,
                Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(count), MIN_DIGIT_BITS, MAX_DIGIT_BITS));
        int digitBits = Math.ceilDiv(bitCount, passCount);
        int[] buckets = new int[1 << digitBits];
        for (int pass = 0; pass < passCount; pass++) {
            if (pass % 2 == 0) {
                sortByDigit(entries, start, scratch, 0, count, firstBit + pass * digitBits, buckets);
            } else {
                sortByDigit(scratch, 0, entries, start, count, firstBit + pass * digitBits, buckets);
            }
        }
        if (passCount % 2 == 1) {
            System.arraycopy(scratch, 0, entries, start, count);
        }
    }

    /** Replaces the counts by their exclusive prefix sums from {@code firstOffset}. */
    private static void convertCountsToOffsets(int[] counts, int firstOffset) {
        int offset = firstOffset;
        for (int index = 0; index < counts.length; index++) {
            int count = counts[index];
            counts[index] = offset;
            offset += count;
        }
    }

    private static void sortByDigit(
            long[] source, int sourceStart, long[] target, int targetStart, int count, int shift, int[] buckets) {
        int mask = buckets.length - 1;
        Arrays.fill(buckets, 0);
        for (int index = sourceStart; index < sourceStart + count; index++) {
            buckets[getDigit(source[index], shift, mask)]++;
        }
        convertCountsToOffsets(buckets, targetStart);
        for (int index = sourceStart; index < sourceStart + count; index++) {
            target[buckets[getDigit(source[index], shift, mask)]++] = source[index];
        }
    }

    private static int getDigit(long entry, int shift, int mask) {
        return (int) ((entry ^ Long.MIN_VALUE) >>> shift) & mask;
    }
}
