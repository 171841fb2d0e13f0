package io.seqstore.columnar;

import java.util.Arrays;

/**
 * The values of one path in the encoder. Each refers to an entry, which consecutive equal values share. After
 * {@link #deduplicateEntries} all equal values share one, unless repeats are rare.
 */
final class ValueColumn {
    /** Repeats are rare if over three quarters of the entries beyond this many are distinct. */
    private static final int ALWAYS_DEDUPLICATED_ENTRIES = 256;

    private final ByteTable addedEntries = new ByteTable();
    private final ByteTable distinctEntries = new ByteTable();
    private ByteTable entries = addedEntries;
    private int[] entryIds = new int[16];
    private int[] sourceIndexes = new int[16];
    private int valueCount;

    /** Returns the id of a new entry. */
    int addEntry(byte[] source, int start, int end) {
        return addedEntries.appendEntry(source, start, end);
    }

    /** This runs after the last source rather than for each, because the hash tables of all columns exceed the CPU cache. */
    void deduplicateEntries() {
        int[] distinctIds = new int[addedEntries.getSize()];
        for (int id = 0; id < distinctIds.length; id++) {
            distinctIds[id] = distinctEntries.internEntry(
                    0, addedEntries.getBytes(), addedEntries.getStart(id), addedEntries.getEnd(id));
            if (distinctEntries.getSize() > Math.min(ALWAYS_DEDUPLICATED_ENTRIES + id - id / 4, valueCount / 2 + 1)) {
                return;
            }
        }
        for (int valueIndex = 0; valueIndex < valueCount; valueIndex++) {
            entryIds[valueIndex] = distinctIds[entryIds[valueIndex]];
        }
        entries = distinctEntries;
    }

    void addValue(int sourceIndex, int entryId) {
        if (valueCount == entryIds.length) {
            entryIds = Arrays.copyOf(entryIds, 2 * valueCount);
            sourceIndexes = Arrays.copyOf(sourceIndexes, 2 * valueCount);
        }
        entryIds[valueCount] = entryId;
        sourceIndexes[valueCount++] = sourceIndex;
    }

    ByteTable getEntries() {
        return entries;
    }

    int getValueCount() {
        return valueCount;
    }

    int getEntryId(int valueIndex) {
        return entryIds[valueIndex];
    }

    int getSourceIndex(int valueIndex) {
        return sourceIndexes[valueIndex];
    }

    /** Returns the entry of a source that has a value in this column. */
    int findEntryId(int sourceIndex) {
        boolean isDense = sourceIndex < valueCount && sourceIndexes[sourceIndex] == sourceIndex;
        return entryIds[isDense ? sourceIndex : Arrays.binarySearch(sourceIndexes, 0, valueCount, sourceIndex)];
    }

    /** Returns an empty column, which has the buffers of this one unless they were mostly unused. */
    ValueColumn recycle() {
        if (addedEntries.isOversized() || entryIds.length / 4 > valueCount + 1024) {
            return new ValueColumn();
        }
        addedEntries.clear();
        distinctEntries.clear();
        entries = addedEntries;
        valueCount = 0;
        return this;
    }
}
