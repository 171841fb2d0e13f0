package io.seqstore.common.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Groups the values of split rows by column. A column that every row has once, and that mostly repeats the previous row, is
 * grouped as runs, so that the fields that a shipper adds cost nothing per row.
 */
final class ValueTransposer {
    private final SplitSources sources;
    private final Schema schema;
    private final int[] skeletonIndices;
    /** For each skeleton, a bit for each of the first 64 slots whose column has runs. */
    private final long[] runSlots;
    /** For each column, the start and the end of each value, or of the first value of each run. */
    private final int[][] bounds;
    /** For each column, the first row of each run, or null. */
    private final int[] @Nullable [] runStarts;
    /** For each column, the number of values or runs so far. */
    private final int[] counts;

    ValueTransposer(SplitSources sources, Schema schema, int[] skeletonIndices) {
        this.sources = sources;
        this.schema = schema;
        this.skeletonIndices = skeletonIndices;
        runSlots = new long[schema.getSkeletonCount()];
        runStarts = new int[schema.getColumnCount()][];
        bounds = new int[runStarts.length][];
        counts = new int[runStarts.length];
        selectRunColumns();
        int[] valueCounts = schema.countValues(skeletonIndices, skeletonIndices.length);
        for (int column = 0; column < bounds.length; column++) {
            int[] starts = runStarts[column];
            bounds[column] = new int[2 * (starts == null ? valueCounts[column] : starts.length)];
        }
        for (int row = 0; row < skeletonIndices.length; row++) {
            distributeValues(row);
        }
    }

    Column buildColumn(int column) {
        ByteStrings values = new ByteStrings(sources.getBuffer(), bounds[column]);
        int[] starts = runStarts[column];
        return starts == null
                ? ColumnBuilder.buildColumn(schema.getKind(column), values)
                : ColumnBuilder.buildRunColumn(schema.getKind(column), values, starts, skeletonIndices.length);
    }

    private void selectRunColumns() {
        int rowCount = skeletonIndices.length;
        int repeatingRowCount = 0;
        for (int row = 0; row < rowCount; row++) {
            repeatingRowCount += sources.getRepeatedSlots(row) == 0 ? 0 : 1;
        }
        if (2 * repeatingRowCount < rowCount) {
            return;
        }
        int[] runCounts = new int[bounds.length];
        for (int row = 0; row < rowCount; row++) {
            int[] fragments = schema.skeletons[skeletonIndices[row]];
            long repeatedSlots = sources.getRepeatedSlots(row);
            for (int slot = findSlot(repeatedSlots, 0);
                    slot < fragments.length - 1;
                    slot = findSlot(repeatedSlots, slot + 1)) {
                runCounts[schema.fragmentColumns[fragments[slot]]]++;
            }
        }
        boolean[] isRowColumn = RepeatedSpan.findRowColumns(schema);
        for (int column = 0; column < runCounts.length; column++) {
            runStarts[column] =
                    isRowColumn[column] && 2 * runCounts[column] <= rowCount ? new int[runCounts[column]] : null;
        }
        Arrays.setAll(runSlots, this::findRunSlots);
    }

    private long findRunSlots(int skeleton) {
        long slots = 0;
        for (int slot = 0; slot < Math.min(Long.SIZE, schema.getSlotCount(skeleton)); slot++) {
            slots |= runStarts[schema.getColumnIndex(skeleton, slot)] == null ? 0 : 1L << slot;
        }
        return slots;
    }

    /** Returns the first slot from {@code firstSlot} on that has no bit in {@code skippedSlots}. */
    private static int findSlot(long skippedSlots, int firstSlot) {
        return firstSlot >= Long.SIZE
                ? firstSlot
                : firstSlot + Long.numberOfTrailingZeros(~(skippedSlots >>> firstSlot));
    }

    private void distributeValues(int row) {
        int[] fragments = schema.skeletons[skeletonIndices[row]];
        long skippedSlots = sources.getRepeatedSlots(row) & runSlots[skeletonIndices[row]];
        int[] valueEnds = sources.getValueEnds();
        int firstValue = sources.getFirstValue(row);
        int position = sources.getSourceOffset(row);
        for (int slot = 0; slot < fragments.length - 1; slot++) {
            if (skippedSlots != 0 && slot < Long.SIZE && ((skippedSlots >>> slot) & 1) != 0) {
                slot = findSlot(skippedSlots, slot) - 1;
                position = valueEnds[firstValue + slot];
                continue;
            }
            int fragment = fragments[slot];
            int column = schema.fragmentColumns[fragment];
            int index = counts[column]++;
            int[] columnBounds = bounds[column];
            columnBounds[2 * index] = position + schema.literals.getLength(fragment);
            position = valueEnds[firstValue + slot];
            columnBounds[2 * index + 1] = position;
            int[] starts = runStarts[column];
            if (starts != null) {
                starts[index] = row;
            }
        }
    }
}
