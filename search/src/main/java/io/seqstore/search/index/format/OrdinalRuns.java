package io.seqstore.search.index.format;

import java.util.Arrays;

/** Loops over ordinals that skip long runs with vector instructions. Most fields of container logs consist of such runs. */
public final class OrdinalRuns {
    /** The step of the test for a run. */
    private static final int STRIDE = 16;

    private OrdinalRuns() {}

    /** Returns the end of the run that starts at {@code start}, up to {@code end}. */
    static int findRunEnd(int[] ordinals, int start, int end) {
        int mismatch = Arrays.mismatch(ordinals, start, end - 1, ordinals, start + 1, end);
        return mismatch < 0 ? end : start + mismatch + 1;
    }

    static int countRuns(int[] ordinals, int count) {
        int runCount = 1;
        for (int index = 1; index < count; index++) {
            int change = ordinals[index] ^ ordinals[index - 1];
            runCount += (change | -change) >>> 31;
        }
        return runCount;
    }

    /** Adds the frequency of each of the first {@code count} ordinals to {@code counts}. */
    public static void countValues(int[] ordinals, int count, int[] counts) {
        int start = 0;
        while (start < count) {
            int end = findLongRunEnd(ordinals, start, count);
            counts[ordinals[start]] += end - start;
            start = end;
            for (end = Math.min(count, end + (end == count || isRunLikely(ordinals, end, count) ? 0 : STRIDE));
                    start < end;
                    start++) {
                counts[ordinals[start]]++;
            }
        }
    }

    /** Stores {@code mapping[ordinal]} for each of the first {@code count} ordinals. {@code target} can be {@code ordinals}. */
    public static void mapValues(int[] ordinals, int count, int[] mapping, int[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = mapping[ordinals[index]];
        }
    }

    private static boolean isRunLikely(int[] ordinals, int start, int count) {
        return start + STRIDE < count
                && ((ordinals[start] ^ ordinals[start + STRIDE])
                                | (ordinals[start] ^ ordinals[start + 1])
                                | (ordinals[start] ^ ordinals[start + 2]))
                        == 0;
    }

    private static int findLongRunEnd(int[] ordinals, int start, int count) {
        return isRunLikely(ordinals, start, count) ? findRunEnd(ordinals, start, count) : start;
    }
}
