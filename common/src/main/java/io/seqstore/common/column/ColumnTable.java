package io.seqstore.common.column;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Consecutive sources as a skeleton per row and typed columns. A column is decoded on first use. Not thread-safe. */
public final class ColumnTable {
    private final Schema schema;
    private final int[] skeletonIndices;
    private final int maxSourceLength;
    private final IntFunction<Column> columnLoader;
    private final @Nullable Column[] columns;

    ColumnTable(Schema schema, int[] skeletonIndices, int maxSourceLength, IntFunction<Column> columnLoader) {
        this.schema = schema;
        this.skeletonIndices = skeletonIndices;
        this.maxSourceLength = maxSourceLength;
        this.columnLoader = columnLoader;
        columns = new Column[schema.getColumnCount()];
    }

    /** Returns the rows of all {@code tables}, with one schema and one dictionary per column. It reads no JSON. */
    public static ColumnTable concatenateTables(List<ColumnTable> tables) {
        if (tables.size() == 1) {
            return tables.getFirst();
        }
        record ColumnReference(ColumnTable table, int columnIndex) {}
        SchemaBuilder schemaBuilder = new SchemaBuilder();
        List<List<ColumnReference>> parts = new ArrayList<>();
        int[] skeletonIndices =
                new int[tables.stream().mapToInt(ColumnTable::getRowCount).sum()];
        int row = 0;
        int maxSourceLength = 0;
        for (ColumnTable table : tables) {
            int[] columnMapping = new int[table.schema.getColumnCount()];
            int[] skeletonMapping = new int[table.schema.getSkeletonCount()];
            schemaBuilder.addSchema(table.schema, columnMapping, skeletonMapping);
            for (int column = 0; column < columnMapping.length; column++) {
                if (columnMapping[column] == parts.size()) {
                    parts.add(new ArrayList<>());
                }
                parts.get(columnMapping[column]).add(new ColumnReference(table, column));
            }
            for (int skeleton : table.skeletonIndices) {
                skeletonIndices[row++] = skeletonMapping[skeleton];
            }
            maxSourceLength = Math.max(maxSourceLength, table.maxSourceLength);
        }
        return new ColumnTable(
                schemaBuilder.build(),
                skeletonIndices,
                maxSourceLength,
                column -> ColumnBuilder.concatenateColumns(parts.get(column).stream()
                        .map(part -> part.table.loadColumn(part.columnIndex))
                        .toList()));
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

    /** Decodes the column once, and keeps it. It may have no values. */
    public Column getColumn(int columnIndex) {
        Column column = loadColumn(columnIndex);
        columns[columnIndex] = column;
        return column;
    }

    /** As {@link #getColumn}, but the table does not keep the result. */
    Column loadColumn(int columnIndex) {
        Column column = columns[columnIndex];
        return column != null ? column : columnLoader.apply(columnIndex);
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
        int[] rowCounts = new int[schema.getSkeletonCount()];
        if (rowCounts.length == 1) {
            rowCounts[0] = endRow;
        } else {
            for (int row = 0; row < endRow; row++) {
                rowCounts[skeletonIndices[row]]++;
            }
        }
        return schema.countValues(rowCounts);
    }
}
