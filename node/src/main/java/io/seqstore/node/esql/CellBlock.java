package io.seqstore.node.esql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cells of one column of a {@link Page}. The values of a row lie from {@link #getStart} to {@link #getEnd}. Immutable. */
final class CellBlock {
    private static final long[] NO_NUMBERS = new long[0];
    private static final Object[] NO_OBJECTS = new Object[0];

    final DataType type;
    final int rowCount;

    /** The values if the type {@link DataType#isEncoded is encoded}, or the ordinals in {@link #dictionary}. */
    final long[] numbers;

    final @Nullable TermDictionary dictionary;
    private final Object[] objects;

    /** Null if each row has exactly one value. */
    private final int @Nullable [] offsets;

    private CellBlock(
            DataType type,
            int rowCount,
            int @Nullable [] offsets,
            long[] numbers,
            Object[] objects,
            @Nullable TermDictionary dictionary) {
        this.type = type;
        this.rowCount = rowCount;
        this.offsets = offsets;
        this.numbers = numbers;
        this.objects = objects;
        this.dictionary = dictionary;
    }

    static CellBlock ofNumbers(
            DataType type,
            int rowCount,
            int @Nullable [] offsets,
            long[] numbers,
            @Nullable TermDictionary dictionary) {
        return new CellBlock(type, rowCount, offsets, numbers, NO_OBJECTS, dictionary);
    }

    static CellBlock ofConstant(DataType type, @Nullable Object cell, Page page) {
        int rowCount = page.rowCount;
        if (cell == null) {
            return new CellBlock(type, rowCount, new int[rowCount + 1], NO_NUMBERS, NO_OBJECTS, null);
        }
        if (cell instanceof List) {
            return ofCells(type, rowCount, page.evaluation, _ -> cell);
        }
        if (type.isEncoded()) {
            long[] numbers = new long[rowCount];
            Arrays.fill(numbers, type.encodeValue(cell));
            return ofNumbers(type, rowCount, null, numbers, null);
        }
        Object[] objects = new Object[rowCount];
        Arrays.fill(objects, cell);
        return new CellBlock(type, rowCount, null, NO_NUMBERS, objects, null);
    }

    /** Calls {@code cells} once for each row, in order, and reserves the heap of the result. */
    static CellBlock ofCells(DataType type, int rowCount, Evaluation evaluation, IntFunction<@Nullable Object> cells) {
        int[] offsets = new int[rowCount + 1];
        List<Object> values = new ArrayList<>(rowCount);
        boolean isSingleValued = true;
        for (int row = 0; row < rowCount; row++) {
            Object cell = cells.apply(row);
            evaluation.reserveTemporaryBytes(Cells.estimateBytes(cell));
            if (cell instanceof List<?> list) {
                values.addAll(list);
            } else if (cell != null) {
                values.add(cell);
            }
            offsets[row + 1] = values.size();
            isSingleValued &= values.size() == row + 1;
        }
        long[] numbers = type.isEncoded() ? new long[values.size()] : NO_NUMBERS;
        for (int index = 0; index < numbers.length; index++) {
            numbers[index] = type.encodeValue(values.get(index));
        }
        return new CellBlock(
                type,
                rowCount,
                isSingleValued ? null : offsets,
                numbers,
                type.isEncoded() ? NO_OBJECTS : values.toArray(),
                null);
    }

    /** Returns whether each row has exactly one value, whose index is that of the row. */
    boolean isDense() {
        return offsets == null;
    }

    boolean hasMultipleValues() {
        for (int row = 0; offsets != null && row < rowCount; row++) {
            if (getValueCount(row) > 1) {
                return true;
            }
        }
        return false;
    }

    int getStart(int row) {
        return offsets == null ? row : offsets[row];
    }

    int getEnd(int row) {
        return getStart(row + 1);
    }

    int getValueCount(int row) {
        return offsets == null ? 1 : offsets[row + 1] - offsets[row];
    }

    Object getValue(int index) {
        if (dictionary != null) {
            return dictionary.getTerm((int) numbers[index]);
        }
        return type.isEncoded() ? type.decodeValue(numbers[index]) : objects[index];
    }

    @Nullable
    Object getCell(int row) {
        return switch (getValueCount(row)) {
            case 0 -> null;
            case 1 -> getValue(getStart(row));
            default ->
                IntStream.range(getStart(row), getEnd(row))
                        .mapToObj(this::getValue)
                        .toList();
        };
    }

    /** For a block without a dictionary. Equal values have equal hashes on every node. */
    long hashValue(int index) {
        return type.isEncoded()
                ? TermDictionary.HASHER.hashLongToLong(numbers[index])
                : TermDictionary.hashTerm(type.encodeTerm((String) objects[index]));
    }

    long estimateBytes() {
        return 8L * (numbers.length + objects.length) + (offsets == null ? 0 : 4L * rowCount);
    }

    /** Returns the ascending rows whose only value is true. */
    int[] listTrueRows() {
        int[] rows = new int[rowCount];
        int trueCount = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[trueCount] = row;
            trueCount += getValueCount(row) == 1 ? (int) numbers[getStart(row)] : 0;
        }
        return trueCount == rowCount ? rows : Arrays.copyOf(rows, trueCount);
    }

    CellBlock mapNumbers(DataType newType, LongUnaryOperator mapper) {
        long[] mapped = new long[getStart(rowCount)];
        Arrays.setAll(mapped, index -> mapper.applyAsLong(numbers[index]));
        return ofNumbers(newType, rowCount, offsets, mapped, null);
    }

    CellBlock selectRows(int[] rows, Evaluation evaluation) {
        if (offsets == null) {
            return copyValues(rows.length, null, rows);
        }
        long valueCount = Arrays.stream(rows).mapToLong(this::getValueCount).sum();
        evaluation.reserveTemporaryBytes(12 * valueCount);
        int[] newOffsets = new int[rows.length + 1];
        int[] indexes = new int[Math.toIntExact(valueCount)];
        int position = 0;
        for (int row = 0; row < rows.length; row++) {
            for (int index = getStart(rows[row]); index < getEnd(rows[row]); index++) {
                indexes[position++] = index;
            }
            newOffsets[row + 1] = position;
        }
        return copyValues(rows.length, newOffsets, indexes);
    }

    /** Returns a row for each of {@code indexes}, with that value, or without a value for -1. */
    CellBlock selectValues(int[] indexes) {
        int[] newOffsets = new int[indexes.length + 1];
        for (int row = 0; row < indexes.length; row++) {
            newOffsets[row + 1] = newOffsets[row] + (indexes[row] < 0 ? 0 : 1);
        }
        return newOffsets[indexes.length] == indexes.length
                ? copyValues(indexes.length, null, indexes)
                : copyValues(
                        indexes.length,
                        newOffsets,
                        Arrays.stream(indexes).filter(index -> index >= 0).toArray());
    }

    private CellBlock copyValues(int newRowCount, int @Nullable [] newOffsets, int[] indexes) {
        if (type.isEncoded() || dictionary != null) {
            long[] selected = new long[indexes.length];
            for (int position = 0; position < indexes.length; position++) {
                selected[position] = numbers[indexes[position]];
            }
            return ofNumbers(type, newRowCount, newOffsets, selected, dictionary);
        }
        Object[] selected = new Object[indexes.length];
        Arrays.setAll(selected, position -> objects[indexes[position]]);
        return new CellBlock(type, newRowCount, newOffsets, NO_NUMBERS, selected, null);
    }
}
