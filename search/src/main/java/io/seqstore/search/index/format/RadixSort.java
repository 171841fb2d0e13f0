package io.seqstore.search.index.format;

import java.util.Arrays;

/** Sorts longs by their highest 44 bits, as signed numbers. */
public final class RadixSort {
    private static final int DIGIT_BITS = 11;
    private static final int BUCKET_COUNT = 1 << DIGIT_BITS;
    private static final int DIGIT_COUNT = 4;

    private RadixSort() {}

    /** The sort is stable. {@code scratch} has at least {@code end - start} elements. */
    public static void sortEntries(long[] entries, int start, int end, long[] scratch) {
        int[] buckets = new int[BUCKET_COUNT];
        for (int shift = Long.SIZE - DIGIT_COUNT * DIGIT_BITS; shift < Long.SIZE; shift += 2 * DIGIT_BITS) {
            sortByDigit(entries, start, scratch, 0, end - start, shift, buckets);
            sortByDigit(scratch, 0, entries, start, end - start, shift + DIGIT_BITS, buckets);
        }
    }

    /** Replaces the first {@code length} counts by their exclusive prefix sums from {@code firstOffset}. */
    private static void convertCountsToOffsets(int[] counts, int length, int firstOffset) {
        int offset = firstOffset;
        for (int index = 0; index < length; index++) {
            int count = counts[index];
            counts[index] = offset;
            offset += count;
        }
    }

    private static void sortByDigit(
            long[] source, int sourceStart, long[] target, int targetStart, int count, int shift, int[] buckets) {
        Arrays.fill(buckets, 0);
        for (int index = sourceStart; index < sourceStart + count; index++) {
            buckets[getDigit(source[index], shift)]++;
        }
        convertCountsToOffsets(buckets, BUCKET_COUNT, targetStart);
        for (int index = sourceStart; index < sourceStart + count; index++) {
            target[buckets[getDigit(source[index], shift)]++] = source[index];
        }
    }

    private static int getDigit(long entry, int shift) {
        return (int) ((entry ^ Long.MIN_VALUE) >>> shift) & (BUCKET_COUNT - 1);
    }
}
