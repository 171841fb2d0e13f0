package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.column.bytes.Digits;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one path and token kind, in row order and then in document order. The text of a value is the token as it
 * was sent: a string keeps its escapes and has no quotes. Immutable; callers must not modify the arrays.
 */
public final class Column {
    /** The bytes that {@link #writeValue} may overwrite for a number or a timestamp. */
    public static final int MAX_NUMERIC_TEXT_BYTES = 64;

    private static final long[] NO_NUMBERS = new long[0];
    private static final int[] NO_ORDINALS = new int[0];

    private final ValueEncoding type;
    private final int valueCount;
    private final long[] numbers;
    private final int scale;

    /** Null if every value is spelled with {@link #scale} fraction digits. */
    private final byte @Nullable [] fractionDigits;

    private final @Nullable TimestampFormat timestampFormat;
    private final long zoneWord;
    private final int[] ordinals;
    private final ByteStrings strings;

    private Column(
            ValueEncoding type,
            int valueCount,
            long[] numbers,
            int scale,
            byte @Nullable [] fractionDigits,
            @Nullable TimestampFormat timestampFormat,
            int[] ordinals,
            ByteStrings strings) {
        this.type = type;
        this.valueCount = valueCount;
        this.numbers = numbers;
        this.scale = scale;
        this.fractionDigits = fractionDigits;
        this.timestampFormat = timestampFormat;
        this.ordinals = ordinals;
        this.strings = strings;
        byte[] zone = new byte[Long.BYTES];
        if (timestampFormat != null) {
            byte[] text = timestampFormat.zone().getBytes(US_ASCII);
            System.arraycopy(text, 0, zone, 0, text.length);
        }
        zoneWord = LittleEndian.getLong(zone, 0);
    }

    static Column ofCount(int valueCount) {
        return new Column(ValueEncoding.NONE, valueCount, NO_NUMBERS, 0, null, null, NO_ORDINALS, ByteStrings.EMPTY);
    }

    /** The column has timestamps if {@code format} is not null. */
    static Column ofNumbers(
            long[] numbers, int scale, byte @Nullable [] fractionDigits, @Nullable TimestampFormat format) {
        ValueEncoding type = format == null ? ValueEncoding.NUMBER : ValueEncoding.TIMESTAMP;
        return new Column(type, numbers.length, numbers, scale, fractionDigits, format, NO_ORDINALS, ByteStrings.EMPTY);
    }

    static Column ofDictionary(ByteStrings entries, int[] ordinals) {
        return new Column(ValueEncoding.DICTIONARY, ordinals.length, NO_NUMBERS, 0, null, null, ordinals, entries);
    }

    static Column ofStrings(ByteStrings values, boolean isHex) {
        ValueEncoding type = isHex ? ValueEncoding.HEX : ValueEncoding.TEXT;
        return new Column(type, values.getCount(), NO_NUMBERS, 0, null, null, NO_ORDINALS, values);
    }

    /** Repeats each number or ordinal, from its element of {@code runStarts} to the next or to {@code totalCount}. */
    Column expandRuns(int[] runStarts, int totalCount) {
        long[] allNumbers = isNumeric() ? new long[totalCount] : NO_NUMBERS;
        int[] allOrdinals = isNumeric() ? NO_ORDINALS : new int[totalCount];
        byte[] allDigits = fractionDigits == null ? null : new byte[totalCount];
        for (int run = 0; run < runStarts.length; run++) {
            int end = run + 1 < runStarts.length ? runStarts[run + 1] : totalCount;
            if (isNumeric()) {
                Arrays.fill(allNumbers, runStarts[run], end, numbers[run]);
            } else {
                Arrays.fill(allOrdinals, runStarts[run], end, ordinals[run]);
            }
            if (allDigits != null) {
                Arrays.fill(allDigits, runStarts[run], end, (byte) getFractionDigits(run));
            }
        }
        return new Column(type, totalCount, allNumbers, scale, allDigits, timestampFormat, allOrdinals, strings);
    }

    public ValueEncoding getType() {
        return type;
    }

    public int getValueCount() {
        return valueCount;
    }

    public boolean isNumeric() {
        return type == ValueEncoding.NUMBER || type == ValueEncoding.TIMESTAMP;
    }

    /** Returns the values of a numeric column, multiplied by {@code 10^getScale()}. */
    public long[] getNumbers() {
        return numbers;
    }

    /** Returns the highest number of fraction digits of a numeric column. */
    public int getScale() {
        return scale;
    }

    /** Returns how many fraction digits a value of a numeric column was sent with. A number with none is a JSON integer. */
    public int getFractionDigits(int valueIndex) {
        return fractionDigits == null ? scale : fractionDigits[valueIndex];
    }

    boolean hasVaryingFractionDigits() {
        return fractionDigits != null;
    }

    /** Returns null unless the type is {@link ValueEncoding#TIMESTAMP}. */
    public @Nullable TimestampFormat getTimestampFormat() {
        return timestampFormat;
    }

    public int[] getOrdinals() {
        return ordinals;
    }

    /** Returns the entries of a dictionary, or the values of a text or hexadecimal column. */
    public ByteStrings getStrings() {
        return strings;
    }

    /**
     * Writes the text of a value, and returns its end.
     *
     * @param timestamps the calling thread's cache
     * @param target has room for the text and {@link #MAX_NUMERIC_TEXT_BYTES} more
     */
    public int writeValue(int valueIndex, Timestamps timestamps, byte[] target, int offset) {
        return switch (type) {
            case NONE -> offset;
            case NUMBER -> writeNumber(valueIndex, target, offset);
            case TIMESTAMP -> writeTimestamp(valueIndex, timestamps, target, offset);
            case DICTIONARY -> strings.copyString(ordinals[valueIndex], target, offset);
            case HEX, TEXT -> strings.copyString(valueIndex, target, offset);
        };
    }

    /** Returns the length of the text of a value. */
    public int getValueLength(int valueIndex) {
        if (!isNumeric()) {
            return type == ValueEncoding.NONE
                    ? 0
                    : strings.getLength(type == ValueEncoding.DICTIONARY ? ordinals[valueIndex] : valueIndex);
        }
        int digitCount = getFractionDigits(valueIndex);
        int fractionLength = digitCount + Integer.signum(digitCount);
        if (timestampFormat != null) {
            return Timestamps.SECONDS_LENGTH
                    + fractionLength
                    + timestampFormat.zone().length();
        }
        long number = numbers[valueIndex];
        return (int) (number >>> 63)
                + Math.max(1, Digits.countDecimalDigits(Math.abs(number) | 1) - scale)
                + fractionLength;
    }

    /** Returns the text of a value. It allocates. */
    public String formatValue(int valueIndex) {
        byte[] text = new byte[getValueLength(valueIndex) + MAX_NUMERIC_TEXT_BYTES + Words.PADDING_BYTES];
        return new String(text, 0, writeValue(valueIndex, new Timestamps(), text, 0), UTF_8);
    }

    int writeNumber(int valueIndex, byte[] target, int offset) {
        long number = numbers[valueIndex];
        target[offset] = '-';
        int position = offset + (int) (number >>> 63);
        long magnitude = Math.abs(number);
        if (scale == 0) {
            return Digits.writeDecimal(magnitude, Digits.countDecimalDigits(magnitude | 1), target, position);
        }
        long integer = magnitude / Digits.getPowerOfTen(scale);
        position = Digits.writeDecimal(integer, Digits.countDecimalDigits(integer | 1), target, position);
        int digitCount = getFractionDigits(valueIndex);
        if (digitCount == 0) {
            return position;
        }
        target[position] = '.';
        Digits.writeDecimal(magnitude - integer * Digits.getPowerOfTen(scale), scale, target, position + 1);
        return position + 1 + digitCount;
    }

    int writeTimestamp(int valueIndex, Timestamps timestamps, byte[] target, int offset) {
        TimestampFormat format = requireNonNull(timestampFormat);
        int parameter = scale | (format.hasSpace() ? Timestamps.SPACE_FLAG : 0);
        int end = timestamps.writeTimestamp(numbers[valueIndex], parameter, target, offset);
        if (fractionDigits != null) {
            int digitCount = fractionDigits[valueIndex];
            end = offset + Timestamps.SECONDS_LENGTH + (digitCount == 0 ? 0 : digitCount + 1);
        }
        LittleEndian.putLong(target, end, zoneWord);
        return end + format.zone().length();
    }
}
