package io.seqstore.search.index.format;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Term or template ordinals of one field, which are not empty.
 *
 * @param members null if the set has every ordinal from {@code minimum} to {@code maximum}
 */
public record OrdinalSet(
        int minimum, int maximum, int size, @Nullable FixedBitSet members) {
    static OrdinalSet ofOrdinal(int ordinal) {
        return new OrdinalSet(ordinal, ordinal, 1, null);
    }

    /** Returns null if no bit is set. */
    public static @Nullable OrdinalSet ofBits(FixedBitSet bits) {
        int size = bits.cardinality();
        if (size == 0) {
            return null;
        }
        int minimum = bits.nextSetBit(0);
        int maximum = bits.prevSetBit(bits.length() - 1);
        return new OrdinalSet(minimum, maximum, size, size == maximum - minimum + 1 ? null : bits);
    }

    boolean contains(int ordinal) {
        return members == null ? minimum <= ordinal && ordinal <= maximum : members.get(ordinal);
    }

    /** Returns the next ordinal after the member {@code ordinal}, or a number above {@link #maximum}. */
    int findNextOrdinal(int ordinal) {
        return members == null || ordinal == maximum ? ordinal + 1 : members.nextSetBit(ordinal + 1);
    }
}
