package io.seqstore.search.index.segment;

import io.seqstore.common.column.Column;
import io.seqstore.common.column.bytes.Digits;
import java.math.BigDecimal;
import java.util.Locale;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Turns a JSON number into the value of a field, with the same result from a column of numbers as from its text. It need not agree with
 * the mapping: a segment omits only the values that it reproduces. Dates have none, since nearly every search reads them.
 */
enum NumberConversion {
    LONG,
    DOUBLE,
    FLOAT;

    /** A double holds every integer of a smaller magnitude, so that one division rounds as parsing does. */
    private static final long EXACT_INTEGER_LIMIT = 1L << 53;

    private final String nameSuffix = "#" + name().toLowerCase(Locale.ROOT);

    /** Returns null if the field with this indexed name keeps its values in the segment. */
    static @Nullable NumberConversion findConversion(String indexedName) {
        for (NumberConversion conversion : values()) {
            if (indexedName.endsWith(conversion.nameSuffix)) {
                return conversion;
            }
        }
        return null;
    }

    String getPath(String indexedName) {
        return indexedName.substring(0, indexedName.length() - nameSuffix.length());
    }

    /** Converts {@code count} numbers from {@code start} on, and returns false if one needs {@link #convertText}. */
    boolean tryConvertNumbers(Column column, int start, int count, long[] target, int targetOffset) {
        long[] numbers = column.getNumbers();
        long divisor = Digits.getPowerOfTen(column.getScale());
        if (this == LONG && divisor == 1) {
            System.arraycopy(numbers, start, target, targetOffset, count);
            return true;
        }
        for (int index = 0; index < count; index++) {
            long number = numbers[start + index];
            if (this != LONG && Math.abs(number) >= EXACT_INTEGER_LIMIT) {
                return false;
            }
            target[targetOffset + index] =
                    this == LONG ? number / divisor : encodeDouble((double) number / (double) divisor);
        }
        return true;
    }

    /** {@code text} has at most 18 digits, and no exponent. */
    long convertText(String text) {
        return this == LONG ? new BigDecimal(text).longValue() : encodeDouble(Double.parseDouble(text));
    }

    private long encodeDouble(double value) {
        return NumericUtils.doubleToSortableLong(this == FLOAT ? (float) value : value);
    }
}
