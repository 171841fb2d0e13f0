package io.seqstore.common.column;

import java.util.List;

/** Sources in one padded array, each with its skeleton and the positions of its values. Immutable while the array is. */
public final class SplitSources {
    /** A longer source stays a row. It gains nothing from its neighbors, and splitting it could take several times its size. */
    public static final int MAX_SOURCE_BYTES = 256 << 10;

    /** Stands for a source of no bytes, as a delete has, in {@link #selectRows}. */
    public static final int EMPTY_ROW = -1;

    static final int ROW_INTS = 6;

    // The fields of a row in `rows`.
    private static final int SKELETON = 0;
    static final int FIRST_VALUE = 1;
    static final int SOURCE_START = 2;
    static final int SOURCE_END = 3;
    /** Two ints with a bit for each of the first 64 slots. It is set only if the previous row has the same value in the same column. */
    static final int REPEATED_SLOTS = 4;

    // A new field costs about as much CPU as compressing this many bytes of rows (journal/630-column-blocks.md).
    private static final int SOURCE_BYTES_PER_FRAGMENT = 256;
    private static final int FREE_FRAGMENT_COUNT = 32;

    private final byte[] bytes;
    private final Schema schema;
    private final int[] rows;
    private final int[] valueEnds;
    private final int sourceBytes;

    SplitSources(byte[] bytes, Schema schema, int[] rows, int[] valueEnds) {
        this.bytes = bytes;
        this.schema = schema;
        this.rows = rows;
        this.valueEnds = valueEnds;
        int total = 0;
        for (int row = 0; row < getRowCount(); row++) {
            total += getSourceLength(row);
        }
        sourceBytes = total;
    }

    public int getRowCount() {
        return rows.length / ROW_INTS;
    }

    public int getSourceBytes() {
        return sourceBytes;
    }

    /** Returns the array that holds the sources. */
    public byte[] getBuffer() {
        return bytes;
    }

    public int getSourceOffset(int row) {
        return rows[ROW_INTS * row + SOURCE_START];
    }

    public int getSourceLength(int row) {
        return rows[ROW_INTS * row + SOURCE_END] - rows[ROW_INTS * row + SOURCE_START];
    }

    public int getValueCount(int row) {
        return schema.skeletons[rows[ROW_INTS * row + SKELETON]].length - 1;
    }

    public int countValues() {
        int valueCount = 0;
        for (int row = 0; row < getRowCount(); row++) {
            valueCount += getValueCount(row);
        }
        return valueCount;
    }

    /** Returns false if, in a block of {@code blockBytes}, the distinct fields would cost more than compressing rows does. */
    public boolean hasRepeatedFields(long blockBytes) {
        return hasRepeatedFields(schema.fragmentColumns.length, blockBytes);
    }

    static boolean hasRepeatedFields(int fragmentCount, long sourceBytes) {
        return fragmentCount <= FREE_FRAGMENT_COUNT + sourceBytes / SOURCE_BYTES_PER_FRAGMENT;
    }

    /** Returns the row that is exactly this range of this array, or -1. {@code expectedRow} is tried first. */
    @SuppressWarnings("ReferenceEquality") // Offsets have a meaning only in the same array.
    public int findRow(byte[] array, int offset, int length, int expectedRow) {
        int low = 0;
        int high = array == bytes ? getRowCount() : 0;
        for (int row = Math.min(expectedRow, high - 1); low < high; row = (low + high) >>> 1) {
            if (getSourceOffset(row) == offset) {
                return getSourceLength(row) == length ? row : -1;
            } else if (getSourceOffset(row) < offset) {
                low = row + 1;
            } else {
                high = row;
            }
        }
        return -1;
    }

    /** The schema of the result has no field of any other source. */
    public SplitSources selectRows(int[] selectedRows) {
        SchemaBuilder selectedSchema = new SchemaBuilder();
        SchemaBuilder.Importer importer = selectedSchema.new Importer(schema);
        int[] selected = new int[ROW_INTS * selectedRows.length];
        for (int index = 0; index < selectedRows.length; index++) {
            int from = ROW_INTS * selectedRows[index];
            int to = ROW_INTS * index;
            if (selectedRows[index] == EMPTY_ROW) {
                selected[to + SKELETON] = selectedSchema.internEmptySkeleton();
                continue;
            }
            selected[to + SKELETON] = importer.importSkeleton(rows[from + SKELETON]);
            selected[to + FIRST_VALUE] = rows[from + FIRST_VALUE];
            selected[to + SOURCE_START] = rows[from + SOURCE_START];
            selected[to + SOURCE_END] = rows[from + SOURCE_END];
            if (index > 0 && selectedRows[index - 1] == selectedRows[index] - 1) {
                selected[to + REPEATED_SLOTS] = rows[from + REPEATED_SLOTS];
                selected[to + REPEATED_SLOTS + 1] = rows[from + REPEATED_SLOTS + 1];
            }
        }
        return new SplitSources(bytes, selectedSchema.build(), selected, valueEnds);
    }

    public void addToDigest(SourceDigest digest) {
        for (int row = 0; row < getRowCount(); row++) {
            digest.addSource(bytes, getSourceOffset(row), getSourceLength(row));
        }
    }

    /** The table shares the array. */
    public ColumnTable buildTable() {
        int[] skeletonIndices = new int[getRowCount()];
        int maxSourceLength = 0;
        for (int row = 0; row < skeletonIndices.length; row++) {
            skeletonIndices[row] = rows[ROW_INTS * row + SKELETON];
            maxSourceLength = Math.max(maxSourceLength, getSourceLength(row));
        }
        return new ColumnTable(
                schema,
                skeletonIndices,
                maxSourceLength,
                new ValueTransposer(this, schema, skeletonIndices)::buildColumn);
    }

    /** As {@link #buildTable}, but the result has copies of the values, and so releases the array. */
    public ColumnTable buildDetachedTable() {
        ColumnTable table = buildTable();
        Column[] columns = new Column[schema.getColumnCount()];
        for (int index = 0; index < columns.length; index++) {
            Column column = table.loadColumn(index);
            boolean isHex = column.getType() == ValueEncoding.HEX;
            columns[index] = isHex || column.getType() == ValueEncoding.TEXT
                    ? Column.ofStrings(ColumnBuilder.spellValues(List.of(column)), isHex)
                    : column;
        }
        return new ColumnTable(schema, table.getSkeletonIndices(), table.getMaxSourceLength(), index -> columns[index]);
    }

    int[] getValueEnds() {
        return valueEnds;
    }

    /** Returns the index in {@link #getValueEnds} of the row's first value. */
    int getFirstValue(int row) {
        return rows[ROW_INTS * row + FIRST_VALUE];
    }

    long getRepeatedSlots(int row) {
        int field = ROW_INTS * row + REPEATED_SLOTS;
        return (long) rows[field + 1] << Integer.SIZE | Integer.toUnsignedLong(rows[field]);
    }
}
