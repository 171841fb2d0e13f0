package io.seqstore.common.column;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Appends tables to one table, with one schema and one dictionary per column. It reads no JSON. Not thread-safe. */
public final class TableConcatenator {
    private final SchemaBuilder schema = new SchemaBuilder();
    private final List<List<ColumnTable.ColumnPart>> columnParts = new ArrayList<>();
    private final IntArrayList skeletonIndices = new IntArrayList();
    private int maxSourceLength;

    public void addTable(ColumnTable table) {
        int[] columnMapping = new int[table.getSchema().getColumnCount()];
        int[] skeletonMapping = new int[table.getSchema().getSkeletonCount()];
        schema.addSchema(table.getSchema(), columnMapping, skeletonMapping);
        for (int column = 0; column < columnMapping.length; column++) {
            if (columnMapping[column] == columnParts.size()) {
                columnParts.add(new ArrayList<>());
            }
            columnParts.get(columnMapping[column]).add(new ColumnTable.ColumnPart(table, column));
        }
        for (int row = 0; row < table.getRowCount(); row++) {
            skeletonIndices.add(skeletonMapping[table.getSkeletonIndex(row)]);
        }
        maxSourceLength = Math.max(maxSourceLength, table.getMaxSourceLength());
    }

    public int getRowCount() {
        return skeletonIndices.size();
    }

    /** Returns about how many bytes the schema takes once it is decoded. */
    public long estimateSchemaBytes() {
        return schema.estimateBytes();
    }

    /** Call it once. */
    public ColumnTable buildTable() {
        return new ColumnTable(
                schema.build(), skeletonIndices.toArray(), maxSourceLength, new ColumnTable.ColumnSource() {
                    @Override
                    public Column loadColumn(int columnIndex) {
                        return ColumnBuilder.concatenateColumns(columnParts.get(columnIndex).stream()
                                .map(ColumnTable.ColumnPart::loadColumn)
                                .toList());
                    }

                    @Override
                    public List<ColumnTable.ColumnPart> getParts(int columnIndex) {
                        return columnParts.get(columnIndex);
                    }
                });
    }
}
