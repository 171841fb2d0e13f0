package io.seqstore.common.column;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ScratchPool;
import io.seqstore.common.column.bytes.ByteTable;
import io.seqstore.common.column.bytes.Timestamps;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Selects the {@link ValueEncoding} of a column, from the text of its values or from the columns that it concatenates. */
final class ColumnBuilder {
    /** A sample of fewer values says too little about the number of distinct ones. */
    private static final int MIN_SAMPLE_COUNT = 32;

    private static final int MAX_INITIAL_ENTRY_COUNT = 1024;

    /** A comparison with the previous value pays while about this many in a row have been equal. */
    private static final int MIN_RUN_LENGTH = 8;

    private static final ScratchPool<ByteTable> TABLES = new ScratchPool<>(ByteTable::new, ByteTable::getHeapBytes);

    private ColumnBuilder() {}

    static Column buildColumn(TokenKind kind, ByteStrings values) {
        if (!kind.hasText() || values.getCount() == 0) {
            return Column.ofCount(values.getCount());
        }
        Column column = parseValues(kind, values);
        if (column == null) {
            column = buildDictionary(
                    List.of(Column.ofStrings(values, false)), values.getCount(), /* isRequired= */ false);
        }
        return column != null ? column : Column.ofStrings(values, values.isHex());
    }

    /** Each of {@code values} repeats from its element of {@code runStarts} on. At most half of all values start a run. */
    static Column buildRunColumn(TokenKind kind, ByteStrings values, int[] runStarts, int valueCount) {
        if (!kind.hasText()) {
            return Column.ofCount(valueCount);
        }
        Column runs = parseValues(kind, values);
        if (runs == null) {
            runs = requireNonNull(buildDictionary(
                    List.of(Column.ofStrings(values, false)), values.getCount(), /* isRequired= */ true));
        }
        return runs.expandRuns(runStarts, valueCount);
    }

    private static @Nullable Column parseValues(TokenKind kind, ByteStrings values) {
        return switch (kind) {
            case NUMBER -> NumericParser.parseNumbers(values);
            case STRING -> NumericParser.parseTimestamps(values);
            default -> null;
        };
    }

    static Column concatenateColumns(List<Column> allParts) {
        List<Column> parts =
                allParts.stream().filter(part -> part.getValueCount() > 0).toList();
        int valueCount = parts.stream().mapToInt(Column::getValueCount).sum();
        if (parts.isEmpty() || parts.getFirst().getType() == ValueEncoding.NONE) {
            return Column.ofCount(valueCount);
        }
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        Column column = concatenateNumbers(parts, valueCount);
        if (column != null) {
            return column;
        }
        List<Column> textParts = parts.stream()
                .map(part -> part.isNumeric() ? Column.ofStrings(spellValues(List.of(part)), false) : part)
                .toList();
        column = buildDictionary(textParts, valueCount, /* isRequired= */ false);
        // The limit on a block's text counts each dictionary entry once, and the encoder's heap depends on that limit.
        if (column == null && hasMostlyRepeatedBytes(textParts)) {
            column = buildDictionary(textParts, valueCount, /* isRequired= */ true);
        }
        if (column != null) {
            return column;
        }
        ByteStrings values = spellValues(textParts);
        return Column.ofStrings(values, values.isHex());
    }

    private static @Nullable Column concatenateNumbers(List<Column> parts, int valueCount) {
        TimestampFormat format = parts.getFirst().getTimestampFormat();
        if (!parts.stream().allMatch(part -> part.isNumeric() && Objects.equals(part.getTimestampFormat(), format))) {
            return null;
        }
        long[] numbers = new long[valueCount];
        byte[] scales = new byte[valueCount];
        byte[] fractionDigits = new byte[valueCount];
        int offset = 0;
        for (Column part : parts) {
            int count = part.getValueCount();
            System.arraycopy(part.getNumbers(), 0, numbers, offset, count);
            Arrays.fill(scales, offset, offset + count, (byte) part.getScale());
            for (int index = 0; index < count; index++) {
                fractionDigits[offset++] = (byte) part.getFractionDigits(index);
            }
        }
        return NumericParser.scaleNumbers(numbers, scales, fractionDigits, format);
    }

    /** Returns whether {@link #spellValues} would take over twice the bytes of the strings that {@code parts} hold. */
    private static boolean hasMostlyRepeatedBytes(List<Column> parts) {
        long excessBytes = 0;
        for (Column part : parts) {
            excessBytes += countSpelledBytes(part) - 2L * part.getStrings().countBytes();
        }
        return excessBytes > 0;
    }

    /** The result is an upper bound for a numeric column. */
    private static int countSpelledBytes(Column column) {
        if (column.isNumeric()) {
            return column.getValueCount() * Column.MAX_NUMERIC_TEXT_BYTES;
        }
        if (column.getType() != ValueEncoding.DICTIONARY) {
            return column.getStrings().countBytes();
        }
        int byteCount = 0;
        for (int ordinal : column.getOrdinals()) {
            byteCount += column.getStrings().getLength(ordinal);
        }
        return byteCount;
    }

    /**
     * Returns null if over half of the values are distinct, or if nearly all of the first eighth are.
     *
     * @param isRequired whether to return a dictionary in any case
     */
    private static @Nullable Column buildDictionary(List<Column> parts, int valueCount, boolean isRequired) {
        ByteTable entries = TABLES.acquireObject();
        entries.clear(Math.min(valueCount, MAX_INITIAL_ENTRY_COUNT));
        Column column = buildDictionary(parts, valueCount, isRequired, entries);
        TABLES.releaseObject(entries);
        return column;
    }

    private static @Nullable Column buildDictionary(
            List<Column> parts, int valueCount, boolean isRequired, ByteTable entries) {
        int sampleCount = Math.max(MIN_SAMPLE_COUNT, valueCount / 8);
        int[] ordinals = new int[valueCount];
        int offset = 0;
        for (Column part : parts) {
            ByteStrings strings = part.getStrings();
            if (part.getType() == ValueEncoding.DICTIONARY) {
                int[] mapping = new int[strings.getCount()];
                internStrings(strings, 0, mapping.length, entries, mapping, 0);
                for (int ordinal : part.getOrdinals()) {
                    ordinals[offset++] = mapping[ordinal];
                }
            } else {
                for (int start = 0; start < strings.getCount(); ) {
                    int end = Math.min(strings.getCount(), start + sampleCount);
                    internStrings(strings, start, end, entries, ordinals, offset);
                    offset += end - start;
                    start = end;
                    if (!isRequired
                            && (2 * entries.getSize() > valueCount
                                    || (offset >= sampleCount && entries.getSize() > offset - offset / 8))) {
                        return null;
                    }
                }
            }
        }
        return !isRequired && 2 * entries.getSize() > valueCount
                ? null
                : Column.ofDictionary(ByteStrings.copyOf(entries), ordinals);
    }

    private static void internStrings(
            ByteStrings strings, int startIndex, int endIndex, ByteTable entries, int[] ordinals, int offset) {
        byte[] bytes = strings.getBytes();
        int previousOrdinal = -1;
        int runCredit = 0;
        for (int index = startIndex; index < endIndex; ) {
            int start = strings.getStart(index);
            int length = strings.getLength(index);
            int ordinal = entries.internEntry(0, bytes, start, start + length);
            ordinals[offset + index++ - startIndex] = ordinal;
            runCredit = ordinal == previousOrdinal ? runCredit + 1 : runCredit / 2;
            previousOrdinal = ordinal;
            if (runCredit >= MIN_RUN_LENGTH) {
                int runEnd = strings.findRunEnd(index - 1, endIndex);
                Arrays.fill(ordinals, offset + index - startIndex, offset + runEnd - startIndex, ordinal);
                runCredit = Math.min(runCredit + runEnd - index, 16 * MIN_RUN_LENGTH);
                index = runEnd;
            }
        }
    }

    /** Returns the text of all values, adjacent from offset 0. */
    static ByteStrings spellValues(List<Column> parts) {
        int capacity = ByteStrings.PADDING_BYTES;
        int valueCount = 0;
        for (Column part : parts) {
            valueCount += part.getValueCount();
            capacity += countSpelledBytes(part);
        }
        byte[] bytes = new byte[capacity];
        int[] bounds = new int[2 * valueCount];
        Timestamps timestamps = new Timestamps();
        int position = 0;
        int offset = 0;
        for (Column part : parts) {
            for (int index = 0; index < part.getValueCount(); index++) {
                bounds[position++] = offset;
                offset = part.writeValue(index, timestamps, bytes, offset);
                bounds[position++] = offset;
            }
        }
        return new ByteStrings(bytes, bounds);
    }
}
