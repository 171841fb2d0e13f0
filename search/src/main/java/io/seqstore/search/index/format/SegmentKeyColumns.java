package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keyword columns of a segment that may determine later ones, as a pod's name does its labels, and a keyword the templates of its
 * text field. Such a column has only a {@link KeyMapping}, and shares the values and the group index of its key. Not thread-safe.
 */
public final class SegmentKeyColumns {
    /** A query translates its ordinals to keys, which takes about 2 ns per key. */
    private static final int MAX_ORDINAL_COUNT = 1 << 13;

    /** A key has this many runs per ordinal, so that a mapping is smaller than a column. */
    private static final int MIN_RUNS_PER_ORDINAL = 4;

    /** A key without long runs has at most this many times the ordinals, since wider values are slower to scan. */
    private static final int MAX_KEYS_PER_ORDINAL = 4;

    private static final int MAX_KEY_COLUMN_COUNT = 32;
    private static final long MAX_RETAINED_VALUE_COUNT =
            Math.min(1 << 23, Runtime.getRuntime().maxMemory() / 256);

    /** The values of a column that is being written, or has been. */
    static final class Ordinals {
        private final char[] values;
        private final int ordinalCount;
        private int length;
        private int runCount;

        private Ordinals(int ordinalCount, int valueCount) {
            this.ordinalCount = ordinalCount;
            values = new char[valueCount];
        }

        private void addValues(int[] ordinals, int count) {
            for (int index = 0; index < count; index++) {
                values[length + index] = (char) ordinals[index];
            }
            length += count;
            runCount += OrdinalRuns.countRuns(ordinals, count);
        }

        /** Returns whether a scan of this column takes about as long as one of {@code other}. */
        private boolean canReplace(Ordinals other) {
            return length == other.length
                    && ordinalCount >= other.ordinalCount
                    && runCount <= 2L * other.runCount
                    && (runCount <= length / ColumnWriter.MIN_MEAN_RUN_LENGTH
                            || ordinalCount <= MAX_KEYS_PER_ORDINAL * other.ordinalCount);
        }

        /** Returns the ordinal of {@code other} for each of this column's, or null if one has several. */
        private long @Nullable [] findMapping(Ordinals other) {
            long[] mapping = new long[ordinalCount];
            Arrays.fill(mapping, -1);
            for (int index = 0; index < values.length; index++) {
                long mapped = mapping[values[index]];
                if (mapped != other.values[index]) {
                    if (mapped >= 0) {
                        return null;
                    }
                    mapping[values[index]] = other.values[index];
                }
            }
            Arrays.setAll(mapping, key -> mapping[key] < 0 ? other.values[0] : mapping[key]);
            return mapping;
        }
    }

    record DerivedColumn(FieldEntry.Column column, FieldEntry.GroupIndex groupIndex) {}

    private record Key(Ordinals ordinals, FieldEntry field) {}

    private final List<Key> keys = new ArrayList<>();
    private long retainedValueCount;

    /** Returns a number by which to sort a segment's fields, so that a possible key precedes the fields that it determines. */
    public static int getWritingOrder(FieldLayout layout, int termCount, int valueCount) {
        return layout == FieldLayout.KEYWORD && isCandidate(termCount, valueCount) ? -termCount : 0;
    }

    /** Returns null if the column can neither be a key nor have one. */
    static @Nullable Ordinals copyOrdinals(OrdinalSource source, int ordinalCount, int valueCount) throws IOException {
        if (!isCandidate(ordinalCount, valueCount)) {
            return null;
        }
        Ordinals ordinals = new Ordinals(ordinalCount, valueCount);
        source.forEachBlock(ordinals::addValues);
        return ordinals;
    }

    /** Writes the mapping from the last key that determines {@code ordinals}. Returns null if none does. */
    @Nullable
    DerivedColumn tryWriteMapping(Ordinals ordinals, SegmentOutput output) {
        for (Key key : keys.reversed()) {
            long[] mapping = key.ordinals.canReplace(ordinals) ? key.ordinals.findMapping(ordinals) : null;
            if (mapping != null) {
                return new DerivedColumn(
                        KeyMapping.writeMapping(output, key.field.values(), mapping), key.field.groupIndex());
            }
        }
        return null;
    }

    /** Only the group index of a keyword has every ordinal. */
    void addKey(Ordinals ordinals, FieldEntry field) {
        if (field.layout() == FieldLayout.KEYWORD
                && field.values().minimum() < field.values().maximum()
                && ordinals.runCount >= MIN_RUNS_PER_ORDINAL * ordinals.ordinalCount
                && keys.size() < MAX_KEY_COLUMN_COUNT
                && retainedValueCount + ordinals.length <= MAX_RETAINED_VALUE_COUNT) {
            keys.add(new Key(ordinals, field));
            retainedValueCount += ordinals.length;
        }
    }

    private static boolean isCandidate(int ordinalCount, int valueCount) {
        return ordinalCount > 1
                && ordinalCount <= Math.min(MAX_ORDINAL_COUNT, valueCount / MIN_RUNS_PER_ORDINAL)
                && valueCount >= GroupIndexWriter.MIN_VALUE_COUNT;
    }
}
