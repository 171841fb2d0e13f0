package io.seqstore.search.index.build;

import org.apache.lucene.util.LongsRef;

/** Groups occurrences by the ordinal of their term, and keeps their order within a term. */
final class OccurrenceSorter {
    // A caller appends to these after reserveOccurrences.
    int[] ordinals;
    long[] occurrences;
    int count;

    private final BuildBuffers buffers;
    private final int termCount;
    private final LongsRef range = new LongsRef();

    /** After the sort, the occurrences of {@code ordinal} start at this index and end at the next. */
    private final int[] starts;

    OccurrenceSorter(BuildBuffers buffers, int termCount) {
        this.buffers = buffers;
        this.termCount = termCount;
        ordinals = buffers.ints.acquireArray(0);
        occurrences = buffers.longs.acquireArray(0);
        starts = buffers.acquireZeros(termCount + 1);
    }

    void reserveOccurrences(int addedCount) {
        if (count + addedCount > ordinals.length) {
            ordinals = buffers.ints.growArray(ordinals, count + addedCount);
            occurrences = buffers.longs.growArray(occurrences, count + addedCount);
        }
    }

    void sortOccurrences() {
        for (int index = 0; index < count; index++) {
            starts[ordinals[index]]++;
        }
        for (int ordinal = 0; ordinal < termCount; ordinal++) {
            starts[ordinal + 1] += starts[ordinal];
        }
        // The targets are found in a loop of their own, so that the cache misses of each loop overlap.
        for (int index = count - 1; index >= 0; index--) {
            ordinals[index] = --starts[ordinals[index]];
        }
        long[] sorted = buffers.longs.acquireArray(count);
        for (int index = 0; index < count; index++) {
            sorted[ordinals[index]] = occurrences[index];
        }
        buffers.ints.releaseArray(ordinals);
        buffers.longs.releaseArray(occurrences);
        range.longs = sorted;
    }

    /** The result is valid until the next call. */
    LongsRef getOccurrences(int ordinal) {
        range.offset = starts[ordinal];
        range.length = starts[ordinal + 1] - range.offset;
        return range;
    }

    /** Call it once, after {@link #sortOccurrences}. */
    void releaseArrays() {
        buffers.ints.releaseArray(starts);
        buffers.longs.releaseArray(range.longs);
    }
}
