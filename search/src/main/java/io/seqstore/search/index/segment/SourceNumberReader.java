package io.seqstore.search.index.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.column.Column;
import io.seqstore.common.column.NumberCursor;
import io.seqstore.common.column.ValueReader;
import io.seqstore.search.index.document.RawValueDecoder;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads a numeric field from the number columns of the stored batches, in runs of consecutive rows. Not thread-safe. */
final class SourceNumberReader {
    /** Testing this many skeletons of a block for a shortcut takes a few microseconds. */
    private static final int MAX_TESTED_SKELETON_COUNT = 64;

    private static final int UNREADABLE = -1;

    interface BlockOpener {
        /** Opens the column block that holds the source, or returns null to decline it. */
        @Nullable
        ValueReader openBlock(Batch batch, int sourceIndex);
    }

    /** The indices at which the last read found no operation, and so stored no value. */
    final BitSet absentIndices = new BitSet();

    private final SourceStore store;
    private final BlockOpener opener;
    private final String path;
    private final NumberConversion conversion;
    private final RawValueDecoder decoder = new RawValueDecoder();

    /** Where the last read ended. A scan continues in it. */
    private @Nullable BlockCursor cursor;

    SourceNumberReader(SourceStore store, BlockOpener opener, String path, NumberConversion conversion) {
        this.store = store;
        this.opener = opener;
        this.path = path;
        this.conversion = conversion;
    }

    /**
     * Stores the value of each of the first {@code count} of the strictly ascending {@code seqNos}. Returns false unless each source
     * is in a column block, and has exactly one scalar at the path, in the one column of numbers that its block has there.
     */
    boolean tryReadValues(long[] seqNos, int count, long[] target) {
        absentIndices.clear();
        int index = 0;
        while (index != UNREADABLE && index < count) {
            int start = index;
            index = store.readBatch(seqNos[start], batch -> readBatch(batch, seqNos, start, count, target));
        }
        return index != UNREADABLE;
    }

    /** Returns the index of the first sequence number after the batch, or {@link #UNREADABLE}. */
    private int readBatch(@Nullable Batch batch, long[] seqNos, int start, int count, long[] target) {
        // An earlier attempt may have read a copy that was closing.
        absentIndices.set(start, count, batch == null);
        if (batch == null) {
            return count;
        }
        int index = start;
        while (index < count && seqNos[index] <= batch.getLastSeqNo()) {
            int operationIndex = batch.findOperationIndex(seqNos[index]);
            if (operationIndex < 0) {
                absentIndices.set(index++);
                continue;
            }
            int sourceIndex = batch.getSourceIndex(operationIndex);
            if (cursor == null || !cursor.holdsSource(batch, sourceIndex)) {
                cursor = openCursor(batch, sourceIndex);
                if (cursor == null) {
                    return UNREADABLE;
                }
            }
            int row = sourceIndex - cursor.firstSourceIndex;
            int rowCount = Math.min(batch.getSourceRunLength(operationIndex), cursor.block.getRowCount() - row);
            int position =
                    Arrays.binarySearch(seqNos, index, Math.min(count, index + rowCount), seqNos[index] + rowCount);
            int end = position >= 0 ? position : -position - 1;
            if (!cursor.tryReadRows(seqNos, index, end, seqNos[index] - row, target)) {
                return UNREADABLE;
            }
            index = end;
        }
        return index;
    }

    private @Nullable BlockCursor openCursor(Batch batch, int sourceIndex) {
        ValueReader block =
                batch.getSources().isInColumnBlock(sourceIndex) ? opener.openBlock(batch, sourceIndex) : null;
        if (block == null) {
            return null;
        }
        int firstSourceIndex = batch.getSources().findBlockStart(sourceIndex);
        PathSlots slots = new PathSlots(block.getSchema(), path, decoder);
        int[] columns = slots.getColumns(block.getSkeletonIndex(sourceIndex - firstSourceIndex));
        NumberCursor numbers = columns.length == 1 ? block.openNumbers(columns[0]) : null;
        return numbers == null ? null : new BlockCursor(batch, firstSourceIndex, block, slots, columns[0], numbers);
    }

    private final class BlockCursor {
        /** Counting the values of this many skipped rows takes about as long as counting from a checkpoint of the block. */
        private static final int MAX_SKIPPED_ROW_COUNT = 512;

        private final Batch batch;
        private final int firstSourceIndex;
        private final ValueReader block;
        private final PathSlots slots;
        private final int column;
        private final NumberCursor numbers;

        /** Whether the index of a value is known to be its row. */
        private final boolean isRowColumn;

        // The first value in or after a row.
        private int nextRow;
        private int nextValueIndex;

        BlockCursor(
                Batch batch,
                int firstSourceIndex,
                ValueReader block,
                PathSlots slots,
                int column,
                NumberCursor numbers) {
            this.batch = batch;
            this.firstSourceIndex = firstSourceIndex;
            this.block = block;
            this.slots = slots;
            this.column = column;
            this.numbers = numbers;
            int skeletonCount = block.getSchema().getSkeletonCount();
            int skeleton = 0;
            while (skeletonCount <= MAX_TESTED_SKELETON_COUNT && skeleton < skeletonCount && hasOnlyValue(skeleton)) {
                skeleton++;
            }
            isRowColumn = skeleton == skeletonCount;
        }

        @SuppressWarnings("ReferenceEquality") // A batch can load pages only while the store returns that instance.
        boolean holdsSource(Batch sourceBatch, int sourceIndex) {
            return sourceBatch == batch
                    && sourceIndex >= firstSourceIndex
                    && sourceIndex - firstSourceIndex < block.getRowCount();
        }

        /** Reads the values from {@code start} to before {@code end}, whose rows are their sequence numbers less {@code baseSeqNo}. */
        boolean tryReadRows(long[] seqNos, int start, int end, long baseSeqNo, long[] target) {
            if (isRowColumn && seqNos[end - 1] - seqNos[start] == end - 1 - start) {
                return tryCopyValues((int) (seqNos[start] - baseSeqNo), start, end, target);
            }
            // Consecutive values are copied together.
            int runStart = start;
            int runValueIndex = 0;
            for (int index = start; index < end; index++) {
                int row = (int) (seqNos[index] - baseSeqNo);
                if (!hasOnlyValue(block.getSkeletonIndex(row))) {
                    return false;
                }
                int valueIndex = isRowColumn ? row : consumeValue(row);
                if (valueIndex != runValueIndex + index - runStart) {
                    if (!tryCopyValues(runValueIndex, runStart, index, target)) {
                        return false;
                    }
                    runStart = index;
                    runValueIndex = valueIndex;
                }
            }
            return tryCopyValues(runValueIndex, runStart, end, target);
        }

        private boolean hasOnlyValue(int skeleton) {
            int[] columns = slots.getColumns(skeleton);
            return columns.length == 1 && columns[0] == column;
        }

        /** Returns the index of the only value of {@code row}. */
        private int consumeValue(int row) {
            if (row < nextRow || row - nextRow > MAX_SKIPPED_ROW_COUNT) {
                nextValueIndex = block.countValues(row)[column];
                nextRow = row;
            }
            for (; nextRow < row; nextRow++) {
                for (int slotColumn : slots.getColumns(block.getSkeletonIndex(nextRow))) {
                    nextValueIndex += slotColumn == column ? 1 : 0;
                }
            }
            nextRow++;
            return nextValueIndex++;
        }

        private boolean tryCopyValues(int firstValueIndex, int start, int end, long[] target) {
            int index = start;
            while (index < end) {
                int valueIndex = firstValueIndex + index - start;
                Column page = numbers.moveToValue(valueIndex);
                int count = Math.min(end - index, numbers.getEndIndex() - valueIndex);
                if (!conversion.tryConvertNumbers(page, valueIndex - numbers.getStartIndex(), count, target, index)) {
                    return false;
                }
                index += count;
            }
            return true;
        }
    }
}
