package io.seqstore.search.index.format;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The ordinal of a field for each ordinal of the key column that determines it. See {@link SegmentKeyColumns}. Immutable. */
final class KeyMapping {
    /** A block with a wider range of keys has the bounds of the whole column. */
    private static final int MAX_BOUNDED_KEY_COUNT = 64;

    private final VerifiedPages data;
    private final FieldEntry.Column column;
    private final int offset;
    private final int bitWidth;
    private final int mask;

    KeyMapping(SegmentData segment, FieldEntry.Column column) {
        this.column = column;
        data = segment.data;
        offset = column.mappingOffset();
        bitWidth = SegmentInput.getBitWidth(column.maximum());
        mask = (int) SegmentInput.getMask(bitWidth);
        segment.prefetchRange(offset, SegmentInput.getPackedBytes(column.keyCount(), bitWidth));
    }

    /** Writes the ordinal of each key, and returns the column that has them in place of the values of {@code keyColumn}. */
    static FieldEntry.Column writeMapping(SegmentOutput output, FieldEntry.Column keyColumn, long[] ordinals) {
        long maximum = Arrays.stream(ordinals).max().orElseThrow();
        long minimum = Arrays.stream(ordinals).min().orElseThrow();
        int offset = output.getOffset();
        output.writePacked(ordinals, 0, ordinals.length, SegmentInput.getBitWidth(maximum));
        return new FieldEntry.Column(
                keyColumn.headersOffset(), keyColumn.valueCount(), minimum, maximum, ordinals.length, offset);
    }

    int getOrdinal(long key) {
        return (int) SegmentInput.readPacked(data, offset, (int) key, bitWidth) & mask;
    }

    /** Returns the keys whose ordinal is one of {@code ordinals}, or null if there is none. */
    @Nullable
    OrdinalSet findKeys(OrdinalSet ordinals) {
        FixedBitSet keys = new FixedBitSet(column.keyCount());
        for (int key = 0; key < keys.length(); key++) {
            int ordinal = getOrdinal(key);
            if (ordinal >= ordinals.minimum() && ordinal <= ordinals.maximum() && ordinals.contains(ordinal)) {
                keys.set(key);
            }
        }
        return OrdinalSet.ofBits(keys);
    }

    /** Returns an upper or lower bound of the ordinals of an inclusive range of keys. */
    long findBound(long firstKey, long lastKey, boolean isUpper) {
        if (lastKey - firstKey >= MAX_BOUNDED_KEY_COUNT) {
            return isUpper ? column.maximum() : column.minimum();
        }
        int bound = getOrdinal(firstKey);
        for (long key = firstKey + 1; key <= lastKey; key++) {
            bound = isUpper ? Math.max(bound, getOrdinal(key)) : Math.min(bound, getOrdinal(key));
        }
        return bound;
    }
}
