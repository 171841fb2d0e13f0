package io.seqstore.common.column;

import org.jspecify.annotations.Nullable;

/** Reads single values of a column block, and loads only their pages. Reading in order decodes each page once. Not thread-safe. */
public final class ValueReader {
    private final ColumnBlock block;
    private final Directory directory;
    private final SourceAssembler assembler;

    public ValueReader(ColumnBlock block, PageBuffers buffers) {
        this.block = block;
        directory = block.directory;
        assembler = new SourceAssembler(block, buffers);
    }

    public Schema getSchema() {
        return directory.schema;
    }

    public int getRowCount() {
        return directory.skeletonIndices.length;
    }

    public int getSkeletonIndex(int row) {
        return directory.skeletonIndices[row];
    }

    /** Returns, for each column, the number of values in the rows before {@code row}. */
    public int[] countValues(int row) {
        int[] valueCounts = new int[directory.columns.length];
        directory.moveValueIndices(valueCounts, -1, row);
        return valueCounts;
    }

    /** Returns null unless the column has the type {@link ValueEncoding#NUMBER}. */
    public @Nullable NumberCursor openNumbers(int columnIndex) {
        Directory.ColumnLayout column = directory.columns[columnIndex];
        return column.type == ValueEncoding.NUMBER ? new NumberCursor(block, column) : null;
    }

    /** Returns the bytes that {@link #writeValue} may overwrite in its target. */
    public int getRequiredCapacity() {
        return assembler.getBuffer().length;
    }

    /** Writes the JSON text of a value, without the quotes of a string, and returns its end. */
    public int writeValue(int columnIndex, int valueIndex, byte[] target, int offset) {
        return assembler.writeValue(columnIndex, valueIndex, target, offset);
    }
}
