package io.seqstore.search.index.build;

import io.seqstore.search.index.document.StringValues;
import java.util.Arrays;
import java.util.Objects;

/** Maps the values of a dictionary column to the ids of a field. An entry gets its id on first use, so every id is used. */
final class DictionaryIds {
    static final int MAX_RESOLVED_COUNT = 256;

    private static final int UNKNOWN = -1;
    private static final int PENDING = -2;

    interface Resolver {
        /** Stores the id of each of {@code count} strings, whose starts and ends alternate in {@code bounds}. */
        void resolveEntries(byte[] bytes, int[] bounds, int count, int[] ids);
    }

    /** The arrays of one call, which the columns of a thread share. */
    static final class Scratch {
        private final int[] entries = new int[MAX_RESOLVED_COUNT];
        private final int[] bounds = new int[2 * MAX_RESOLVED_COUNT];
        private final int[] ids = new int[MAX_RESOLVED_COUNT];
    }

    private final StringValues column;
    private final int[] ordinals;
    private final BuildBuffers buffers;
    private final Resolver resolver;
    private final int[] idsByEntry;
    private int unknownCount;

    DictionaryIds(StringValues column, BuildBuffers buffers, Resolver resolver) {
        this.column = column;
        this.buffers = buffers;
        this.resolver = resolver;
        ordinals = Objects.requireNonNull(column.ordinals());
        unknownCount = column.getEntryCount();
        idsByEntry = new int[unknownCount];
        Arrays.fill(idsByEntry, UNKNOWN);
    }

    void mapValues(int start, int count, int[] target, int targetOffset) {
        for (int index = start; unknownCount > 0 && index < start + count; index += MAX_RESOLVED_COUNT) {
            resolveValues(index, Math.min(start + count, index + MAX_RESOLVED_COUNT));
        }
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = idsByEntry[ordinals[start + index]];
        }
    }

    private void resolveValues(int start, int end) {
        Scratch scratch = buffers.scratch.dictionary;
        int count = 0;
        for (int index = start; index < end && count < unknownCount; index++) {
            // Without a branch, which would be unpredictable in a column with many entries.
            int entry = ordinals[index];
            int isUnknown = idsByEntry[entry] == UNKNOWN ? 1 : 0;
            scratch.entries[count] = entry;
            idsByEntry[entry] += isUnknown * (PENDING - UNKNOWN);
            count += isUnknown;
        }
        if (count == 0) {
            return;
        }
        for (int index = 0; index < count; index++) {
            scratch.bounds[2 * index] = column.bounds()[2 * scratch.entries[index]];
            scratch.bounds[2 * index + 1] = column.bounds()[2 * scratch.entries[index] + 1];
        }
        resolver.resolveEntries(column.bytes(), scratch.bounds, count, scratch.ids);
        for (int index = 0; index < count; index++) {
            idsByEntry[scratch.entries[index]] = scratch.ids[index];
        }
        unknownCount -= count;
    }
}
