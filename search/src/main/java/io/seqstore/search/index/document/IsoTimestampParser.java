package io.seqstore.search.index.document;

import io.seqstore.common.wire.LittleEndian;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** The fast path for {@code yyyy-MM-ddTHH:mm:ss[.fraction][Z|+HH:mm]}. Any other text is left to DateFormat. */
final class IsoTimestampParser {
    private static final int SECONDS_END = "yyyy-MM-ddTHH:mm:ss".length();
    private static final int INVALID = 1 << 20;

    long epochSecond;
    int nanosecond;

    // The text up to the minute rarely changes between consecutive log documents.
    private long cachedFirstWord = -1;
    private long cachedSecondWord;
    private long cachedEpochMinute;

    private final boolean acceptsSpace;

    /** @param acceptsSpace whether a space can replace the T */
    IsoTimestampParser(boolean acceptsSpace) {
        this.acceptsSpace = acceptsSpace;
    }

    /** Returns whether {@code value} has the supported form, and if so sets the result fields. */
    boolean parseTimestamp(JsonScalar value) {
        byte[] bytes = value.bytes;
        int end = value.offset + value.length;
        int position = value.offset + SECONDS_END;
        if (position > end || !parseMinute(bytes, value.offset) || bytes[position - 3] != ':') {
            return false;
        }
        int second = parseTwoDigits(bytes, position - 2);
        epochSecond = cachedEpochMinute * 60 + second;
        nanosecond = 0;
        if (position < end && (bytes[position] == '.' || bytes[position] == ',')) {
            int start = ++position;
            int fraction = 0;
            while (position < end && position < start + 9 && DecimalDigits.isDigit(bytes[position])) {
                fraction = fraction * 10 + (bytes[position++] - '0');
            }
            if (position == start) {
                return false;
            }
            nanosecond = (int) (fraction * DecimalDigits.getPowerOfTen(start + 9 - position));
        }
        return second < 60
                && (position == end
                        || (position + 1 == end && bytes[position] == 'Z')
                        || applyOffset(bytes, position, end));
    }

    private boolean applyOffset(byte[] bytes, int position, int end) {
        if (end - position != "+HH:mm".length() || bytes[position + 3] != ':') {
            return false;
        }
        int hours = parseTwoDigits(bytes, position + 1);
        int minutes = parseTwoDigits(bytes, position + 4);
        epochSecond += (bytes[position] == '-' ? 60L : -60L) * (hours * 60L + minutes);
        return hours < 18 && minutes < 60 && (bytes[position] == '-' || bytes[position] == '+');
    }

    private boolean parseMinute(byte[] bytes, int offset) {
        long firstWord = LittleEndian.getLong(bytes, offset);
        long secondWord = LittleEndian.getLong(bytes, offset + Long.BYTES);
        if (firstWord == cachedFirstWord && secondWord == cachedSecondWord) {
            return true;
        }
        int year = parseTwoDigits(bytes, offset) * 100 + parseTwoDigits(bytes, offset + 2);
        int month = parseTwoDigits(bytes, offset + 5);
        int day = parseTwoDigits(bytes, offset + 8);
        int hour = parseTwoDigits(bytes, offset + 11);
        int minute = parseTwoDigits(bytes, offset + 14);
        boolean hasSeparators = bytes[offset + 4] == '-'
                && bytes[offset + 7] == '-'
                && (bytes[offset + 10] == 'T' || (acceptsSpace && bytes[offset + 10] == ' '))
                && bytes[offset + 13] == ':';
        boolean inRange = year <= 9999 && month >= 1 && month <= 12 && day >= 1 && hour < 24 && minute < 60;
        if (!hasSeparators || !inRange || day > Month.of(month).length(Year.isLeap(year))) {
            return false;
        }
        cachedFirstWord = firstWord;
        cachedSecondWord = secondWord;
        cachedEpochMinute = (LocalDate.of(year, month, day).toEpochDay() * 24 + hour) * 60 + minute;
        return true;
    }

    private static int parseTwoDigits(byte[] bytes, int offset) {
        return DecimalDigits.isDigit(bytes[offset]) && DecimalDigits.isDigit(bytes[offset + 1])
                ? (bytes[offset] - '0') * 10 + (bytes[offset + 1] - '0')
                : INVALID;
    }
}
