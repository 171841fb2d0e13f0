package io.seqstore.common.column;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Consecutive sources as a skeleton per row and typed columns. A column is decoded on first use. Not thread-safe. */
public final class ColumnTable {
    private final Schema schema;
    private final int[] skeletonIndices;
    private final int maxSourceLength;
    private final ColumnSource source;
    private final @Nullable Column[] columns;

    interface ColumnSource {
        Column loadColumn(int columnIndex);

        /** Returns -1 unless {@link #countTextBytes} is known without loading the columns. */
        default long findTextBytes() {
            return -1;
        }

        /** Returns the pages of a text column that is stored as frames, and otherwise none. */
        default List<ColumnBlock.StoredPage> findTextFrames(int columnIndex) {
            return List.of();
        }

        /** Returns the columns that a concatenated column consists of, and otherwise none. */
        default List<ColumnPart> getParts(int columnIndex) {
            return List.of();
        }
    }

    record ColumnPart(ColumnTable table, int columnIndex) {
        /** The table keeps the result, for the verification of the merged block. */
        Column loadColumn() {
            return table.getColumn(columnIndex);
        }

        List<ColumnBlock.StoredPage> findTextFrames() {
            return table.source.findTextFrames(columnIndex);
        }
    }

    ColumnTable(Schema schema, int[] skeletonIndices, int maxSourceLength, ColumnSource source) {
        this.schema = schema;
        this.skeletonIndices = skeletonIndices;
        this.maxSourceLength = maxSourceLength;
        this.source = source;
        columns = new Column[schema.getColumnCount()];
    }

    public Schema getSchema() {
        return schema;
    }

    public int getRowCount() {
        return skeletonIndices.length;
    }

    public int getSkeletonIndex(int row) {
        return skeletonIndices[row];
    }

    public int getMaxSourceLength() {
        return maxSourceLength;
    }

    /** Returns the bytes of all strings that the columns hold once they are decoded. A dictionary's entries count once. */
    public long countTextBytes() {
        long storedCount = source.findTextBytes();
        return storedCount >= 0
                ? storedCount
                : IntStream.range(0, columns.length)
                        .mapToLong(index -> getColumn(index).getStrings().countBytes())
                        .sum();
    }

    /** Decodes the column once, and keeps it. It may have no values. */
    public Column getColumn(int columnIndex) {
        Column column = loadColumn(columnIndex);
        columns[columnIndex] = column;
        return column;
    }

    /** As {@link #getColumn}, but the table does not keep the result. */
    Column loadColumn(int columnIndex) {
        Column column = columns[columnIndex];
        return column != null ? column : source.loadColumn(columnIndex);
    }

    List<ColumnPart> getParts(int columnIndex) {
        return source.getParts(columnIndex);
    }

    int[] getSkeletonIndices() {
        return skeletonIndices;
    }

    /** Returns, for each column, the row of each of its values. */
    public int[][] computeValueRows() {
        int[] valueCounts = countValues(getRowCount());
        int[][] rows = new int[valueCounts.length][];
        for (int column = 0; column < rows.length; column++) {
            rows[column] = new int[valueCounts[column]];
        }
        int[] positions = new int[rows.length];
        for (int row = 0; row < skeletonIndices.length; row++) {
            int[] fragments = schema.skeletons[skeletonIndices[row]];
            for (int slot = 0; slot < fragments.length - 1; slot++) {
                int column = schema.fragmentColumns[fragments[slot]];
                rows[column][positions[column]++] = row;
            }
        }
        return rows;
    }

    /** Returns, for each column, the number of values in the rows before {@code endRow}. */
    public int[] countValues(int endRow) {
        return schema.countValues(skeletonIndices, endRow);
    }
}
