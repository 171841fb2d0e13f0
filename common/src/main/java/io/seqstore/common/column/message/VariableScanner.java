package io.seqstore.common.column.message;

import static io.seqstore.common.column.bytes.Digits.MAX_DECIMAL_DIGITS;
import static io.seqstore.common.column.bytes.Digits.MAX_HEX_DIGITS;
import static io.seqstore.common.column.bytes.Digits.getPowerOfTen;
import static io.seqstore.common.column.bytes.Words.HIGH_BITS;
import static io.seqstore.common.column.bytes.Words.findFirstMark;
import static io.seqstore.common.column.bytes.Words.markRange;
import static io.seqstore.common.column.message.VariableFormat.createFormat;
import static io.seqstore.common.wire.LittleEndian.getLong;

import io.seqstore.common.column.bytes.Digits;
import io.seqstore.common.column.bytes.Timestamps;

/** Finds the variables of a value in a padded array: timestamps, numbers, hexadecimal ids and other random-looking words. */
final class VariableScanner {
    private static final int MIN_HEX_WORD_LENGTH = 4;
    private static final int MIN_RANDOM_WORD_LENGTH = 8;
    private static final int LONG_WORD_LENGTH = 16;
    private static final int[] UUID_GROUP_LENGTHS = {8, 4, 4, 4, 12};
    private static final int UUID_LENGTH = 36;
    private static final char[] FIRST_HEX_LETTERS = {'a', 'A'};

    private final Timestamps timestamps = new Timestamps();
    private byte[] bytes = new byte[0];
    private int limit;

    /** Up to here, the input is hexadecimal digits of {@link #hexKind} and single dashes. */
    private int hexEnd;

    private int hexKind;

    /** The end of the last word that was neither hexadecimal nor random. */
    private int plainWordEnd;

    private int start;
    private int end;
    private int format;
    private long value;

    void reset(byte[] text, int textStart, int textEnd) {
        bytes = text;
        limit = textEnd;
        end = textStart;
        hexEnd = 0;
        plainWordEnd = 0;
    }

    /** Moves to the next variable, and returns false if there is none. */
    boolean nextVariable() {
        if (end < hexEnd) {
            scanHex(bytes[end] == '-' ? end + 1 : end);
            return true;
        }
        int digitStart = end;
        for (; digitStart < limit; digitStart += Long.BYTES) {
            long digits = markRange(getLong(bytes, digitStart), '0', '9');
            if (digits != 0) {
                digitStart += findFirstMark(digits);
                break;
            }
        }
        if (digitStart >= limit) {
            return false;
        }
        int digitEnd = skipDigits(digitStart, Math.min(limit, digitStart + MAX_DECIMAL_DIGITS));
        byte next = digitEnd < limit ? bytes[digitEnd] : 0;
        int digitCount = digitEnd - digitStart;
        if (next == '-' && digitCount == 4 && scanTimestamp(digitStart)) {
            return true;
        }
        boolean mayBeWord = isLetter(next)
                || (digitStart > end && isLetter(bytes[digitStart - 1]))
                || digitCount == MAX_DECIMAL_DIGITS
                || (next == '-' && digitCount == UUID_GROUP_LENGTHS[0]);
        if (!mayBeWord || digitStart < plainWordEnd || !scanWord(digitStart)) {
            setVariable(digitStart, digitEnd, VariableFormat.DECIMAL, parseDigits(digitStart, digitEnd));
        }
        return true;
    }

    int getStart() {
        return start;
    }

    int getEnd() {
        return end;
    }

    /** Returns the format. That of a decimal number has no parameter, since its width depends on other values. */
    int getFormat() {
        return format;
    }

    long getValue() {
        return value;
    }

    private void setVariable(int variableStart, int variableEnd, int variableFormat, long variableValue) {
        start = variableStart;
        end = variableEnd;
        format = variableFormat;
        value = variableValue;
    }

    private boolean scanTimestamp(int yearStart) {
        int secondsEnd = yearStart + Timestamps.SECONDS_LENGTH;
        long seconds = secondsEnd <= limit ? timestamps.parseSeconds(bytes, yearStart) : -1;
        if (seconds < 0) {
            return false;
        }
        int parameter = bytes[yearStart + 10] == ' ' ? Timestamps.SPACE_FLAG : 0;
        int fractionStart = secondsEnd + 1;
        int fractionEnd = bytes[secondsEnd] == '.' || bytes[secondsEnd] == ','
                ? skipDigits(fractionStart, Math.min(limit, fractionStart + Timestamps.MAX_FRACTION_DIGITS))
                : fractionStart;
        int fractionDigits = fractionEnd - fractionStart;
        if (fractionDigits <= 0) {
            setVariable(yearStart, secondsEnd, createFormat(VariableFormat.TIMESTAMP, parameter), seconds);
            return true;
        }
        parameter |= fractionDigits | (bytes[secondsEnd] == ',' ? Timestamps.COMMA_FLAG : 0);
        long ticks = seconds * getPowerOfTen(fractionDigits) + parseDigits(fractionStart, fractionEnd);
        setVariable(yearStart, fractionEnd, createFormat(VariableFormat.TIMESTAMP, parameter), ticks);
        return true;
    }

    /** Returns whether the alphanumeric word around its first digit is hexadecimal or looks random. */
    private boolean scanWord(int digitStart) {
        int wordStart = digitStart;
        while (wordStart > end && isLetter(bytes[wordStart - 1])) {
            wordStart--;
        }
        boolean hasHexPrefix = bytes[wordStart] == '0' && bytes[wordStart + 1] == 'x' && wordStart + 2 < limit;
        int hexStart = hasHexPrefix ? wordStart + 2 : wordStart;
        for (char firstLetter : FIRST_HEX_LETTERS) {
            int wordEnd = skipHexDigits(hexStart, limit, firstLetter);
            int length = wordEnd - hexStart;
            if (length < (hasHexPrefix ? 1 : MIN_HEX_WORD_LENGTH) || (wordEnd < limit && isLetter(bytes[wordEnd]))) {
                continue;
            }
            boolean isUuid = length == UUID_GROUP_LENGTHS[0] && isUuid(hexStart, firstLetter);
            if (isUuid || hasHexPrefix || skipDigits(hexStart, wordEnd) < wordEnd) {
                hexEnd = isUuid ? hexStart + UUID_LENGTH : wordEnd;
                hexKind = firstLetter == 'a' ? VariableFormat.LOWER_HEX : VariableFormat.UPPER_HEX;
                scanHex(hexStart);
                return true;
            }
        }
        int wordEnd = digitStart;
        int transitionCount = 0;
        for (; wordEnd < limit && (isLetter(bytes[wordEnd]) || isDigit(bytes[wordEnd])); wordEnd++) {
            transitionCount += wordEnd > wordStart && isDigit(bytes[wordEnd]) != isDigit(bytes[wordEnd - 1]) ? 1 : 0;
        }
        int length = wordEnd - wordStart;
        if (length >= MIN_RANDOM_WORD_LENGTH && transitionCount >= (length >= LONG_WORD_LENGTH ? 2 : 3)) {
            setVariable(wordStart, wordEnd, VariableFormat.TEXT, length);
            return true;
        }
        plainWordEnd = wordEnd;
        return false;
    }

    private boolean isUuid(int uuidStart, char firstLetter) {
        int uuidEnd = uuidStart + UUID_LENGTH;
        int offset = uuidStart;
        for (int groupLength : UUID_GROUP_LENGTHS) {
            int groupEnd = offset + groupLength;
            if (uuidEnd > limit
                    || skipHexDigits(offset, groupEnd, firstLetter) != groupEnd
                    || (groupEnd < uuidEnd && bytes[groupEnd] != '-')) {
                return false;
            }
            offset = groupEnd + 1;
        }
        return true;
    }

    private void scanHex(int digitStart) {
        char firstLetter = hexKind == VariableFormat.LOWER_HEX ? 'a' : 'A';
        int digitEnd = skipHexDigits(digitStart, Math.min(hexEnd, digitStart + MAX_HEX_DIGITS), firstLetter);
        int digitCount = digitEnd - digitStart;
        long digits = Digits.parseHex(getLong(bytes, digitStart)) << Integer.SIZE
                | Digits.parseHex(getLong(bytes, digitStart + Long.BYTES));
        setVariable(
                digitStart,
                digitEnd,
                createFormat(hexKind, digitCount),
                digits >>> (4 * (MAX_HEX_DIGITS - digitCount)));
    }

    private int skipDigits(int from, int to) {
        for (int offset = from; offset < to; offset += Long.BYTES) {
            long others = markRange(getLong(bytes, offset), '0', '9') ^ HIGH_BITS;
            if (others != 0) {
                return Math.min(to, offset + findFirstMark(others));
            }
        }
        return to;
    }

    private int skipHexDigits(int from, int to, char firstLetter) {
        for (int offset = from; offset < to; offset += Long.BYTES) {
            long word = getLong(bytes, offset);
            long others =
                    (markRange(word, '0', '9') | markRange(word, firstLetter, (char) (firstLetter + 5))) ^ HIGH_BITS;
            if (others != 0) {
                return Math.min(to, offset + findFirstMark(others));
            }
        }
        return to;
    }

    private long parseDigits(int from, int to) {
        int firstCount = ((to - from - 1) & (Long.BYTES - 1)) + 1;
        long number = Digits.parseDecimal(getLong(bytes, from), firstCount);
        for (int offset = from + firstCount; offset < to; offset += Long.BYTES) {
            number = number * getPowerOfTen(Long.BYTES) + Digits.parseDecimal(getLong(bytes, offset), Long.BYTES);
        }
        return number;
    }

    private static boolean isLetter(byte character) {
        return (char) ((character | 0x20) - 'a') < 26;
    }

    private static boolean isDigit(byte character) {
        return (char) (character - '0') < 10;
    }
}
