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
        SchemaBuilder.Importer importer = schema.new Importer(table.getSchema());
        for (int skeleton : table.getSkeletonIndices()) {
            skeletonIndices.add(importer.importSkeleton(skeleton));
        }
        for (int column = 0; column < table.getSchema().getColumnCount(); column++) {
            int newColumn = importer.findColumn(column);
            while (columnParts.size() <= newColumn) {
                columnParts.add(new ArrayList<>());
            }
            if (newColumn >= 0) {
                columnParts.get(newColumn).add(new ColumnTable.ColumnPart(table, column));
            }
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
