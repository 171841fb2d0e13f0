package io.seqstore.common.column;

import static io.seqstore.common.column.bytes.Digits.MAX_DECIMAL_DIGITS;
import static io.seqstore.common.column.bytes.Digits.getPowerOfTen;
import static io.seqstore.common.wire.LittleEndian.getLong;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.seqstore.common.column.bytes.Digits;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.common.column.bytes.Words;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a column of text to numbers or timestamps, if {@link Column#writeValue} restores every spelling. */
final class NumericParser {
    private static final Pattern ZONE = Pattern.compile("Z?|[+-]\\d\\d:?\\d\\d");
    private static final int SEPARATOR_OFFSET = 10;

    private NumericParser() {}

    /** The values are valid JSON numbers. Returns null for an exponent, a negative zero, or over 18 digits. */
    static @Nullable Column parseNumbers(ByteStrings values) {
        byte[] bytes = values.getBytes();
        long[] numbers = new long[values.getCount()];
        byte[] fractionDigits = new byte[numbers.length];
        for (int index = 0; index < numbers.length; index++) {
            int end = values.getEnd(index);
            boolean isNegative = bytes[values.getStart(index)] == '-';
            int start = values.getStart(index) + (isNegative ? 1 : 0);
            int integerEnd = skipDigits(bytes, start, end);
            if (integerEnd - start > MAX_DECIMAL_DIGITS) {
                return null;
            }
            long number = parseDigits(bytes, start, integerEnd);
            if (integerEnd < end) {
                if (bytes[integerEnd] != '.'
                        || end - start - 1 > MAX_DECIMAL_DIGITS
                        || skipDigits(bytes, integerEnd + 1, end) < end) {
                    return null;
                }
                fractionDigits[index] = (byte) (end - integerEnd - 1);
                number = number * getPowerOfTen(fractionDigits[index]) + parseDigits(bytes, integerEnd + 1, end);
            }
            if (isNegative && number == 0) {
                return null;
            }
            numbers[index] = isNegative ? -number : number;
        }
        return scaleNumbers(numbers, fractionDigits, fractionDigits, null);
    }

    /** Returns null unless all values are timestamps of one format. There is at least one value. */
    static @Nullable Column parseTimestamps(ByteStrings values) {
        byte[] bytes = values.getBytes();
        int firstStart = values.getStart(0);
        if (values.getLength(0) < Timestamps.SECONDS_LENGTH || bytes[firstStart + 4] != '-') {
            return null;
        }
        int zoneStart = skipFraction(bytes, firstStart + Timestamps.SECONDS_LENGTH, values.getEnd(0));
        int zoneLength = values.getEnd(0) - zoneStart;
        String zone = new String(bytes, zoneStart, Math.min(zoneLength, Long.BYTES), ISO_8859_1);
        if (!ZONE.matcher(zone).matches()) {
            return null;
        }
        long zoneWord = Words.getPrefix(bytes, zoneStart, zoneLength);
        byte separator = bytes[firstStart + SEPARATOR_OFFSET];
        Timestamps timestamps = new Timestamps();
        long[] numbers = new long[values.getCount()];
        byte[] fractionDigits = new byte[numbers.length];
        for (int index = 0; index < numbers.length; index++) {
            int start = values.getStart(index);
            int secondsEnd = start + Timestamps.SECONDS_LENGTH;
            int end = values.getEnd(index) - zoneLength;
            if (end < secondsEnd
                    || end - secondsEnd - 1 > Timestamps.MAX_FRACTION_DIGITS
                    || bytes[start + SEPARATOR_OFFSET] != separator
                    || Words.getPrefix(bytes, end, zoneLength) != zoneWord
                    || skipFraction(bytes, secondsEnd, end) != end) {
                return null;
            }
            long number = timestamps.parseSeconds(bytes, start);
            if (number < 0) {
                return null;
            }
            if (end > secondsEnd) {
                fractionDigits[index] = (byte) (end - secondsEnd - 1);
                number = number * getPowerOfTen(fractionDigits[index]) + parseDigits(bytes, secondsEnd + 1, end);
            }
            numbers[index] = number;
        }
        return scaleNumbers(numbers, fractionDigits, fractionDigits, new TimestampFormat(separator == ' ', zone));
    }

    /**
     * Brings {@code numbers}, each with its own scale, to the highest of {@code scales}, in place. Returns null if a JSON number
     * then exceeds 18 digits.
     */
    static @Nullable Column scaleNumbers(
            long[] numbers, byte[] scales, byte[] fractionDigits, @Nullable TimestampFormat format) {
        int scale = 0;
        int minFractionDigits = MAX_DECIMAL_DIGITS;
        for (int index = 0; index < numbers.length; index++) {
            scale = Math.max(scale, scales[index]);
            minFractionDigits = Math.min(minFractionDigits, fractionDigits[index]);
        }
        if (minFractionDigits == scale) {
            return Column.ofNumbers(numbers, scale, null, format);
        }
        for (int index = 0; index < numbers.length; index++) {
            int exponent = scale - scales[index];
            if (format == null && Math.abs(numbers[index]) >= getPowerOfTen(MAX_DECIMAL_DIGITS - exponent)) {
                return null;
            }
            numbers[index] *= getPowerOfTen(exponent);
        }
        return Column.ofNumbers(numbers, scale, fractionDigits, format);
    }

    /** Skips a point that at least one digit follows. */
    private static int skipFraction(byte[] bytes, int start, int end) {
        int digitsEnd = start < end && bytes[start] == '.' ? skipDigits(bytes, start + 1, end) : start;
        return digitsEnd > start + 1 ? digitsEnd : start;
    }

    private static int skipDigits(byte[] bytes, int start, int end) {
        for (int offset = start; offset < end; offset += Long.BYTES) {
            long otherBytes = ~Words.markRange(getLong(bytes, offset), '0', '9') & Words.HIGH_BITS;
            if (otherBytes != 0) {
                return Math.min(end, offset + Words.findFirstMark(otherBytes));
            }
        }
        return end;
    }

    /** The range has 1 to 18 digits. */
    private static long parseDigits(byte[] bytes, int start, int end) {
        int leadingCount = ((end - start - 1) & (Long.BYTES - 1)) + 1;
        long number = Digits.parseDecimal(getLong(bytes, start), leadingCount);
        for (int offset = start + leadingCount; offset < end; offset += Long.BYTES) {
            number = number * 100_000_000 + Digits.parseDecimal(getLong(bytes, offset), Long.BYTES);
        }
        return number;
    }
}
