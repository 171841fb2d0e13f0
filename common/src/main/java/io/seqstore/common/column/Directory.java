package io.seqstore.common.column;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.StringPages.Encoding;
import io.seqstore.common.column.bytes.Frames;
import io.seqstore.common.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decoded directory of a column block: its schema, the skeleton of each row, and where each column is. Immutable. */
final class Directory {
    /** The key column of a dictionary column that has its own ordinals. */
    static final int NO_KEY = -1;

    static final int HEAP_BYTES_PER_COLUMN = 512;

    private static final int CHECKPOINT_ROW_COUNT = 1024;
    private static final ValueEncoding[] VALUE_TYPES = ValueEncoding.values();
    private static final int[] NO_MAPPING = new int[0];

    final Schema schema;
    final int[] skeletonIndices;
    final int maxSourceLength;
    final ColumnLayout[] columns;

    /** See {@link ColumnTable#countTextBytes}. */
    final long textBytes;

    /** In stored order. */
    final List<PageIndex> pageIndices = new ArrayList<>();

    /** For every {@link #CHECKPOINT_ROW_COUNT} rows, the number of earlier values in each column. */
    private final int[][] checkpoints;

    private int pageBytes;
    private long heapBytes;

    /** The fields that do not apply to the column's type keep their initial values. */
    static final class ColumnLayout {
        ValueEncoding type = ValueEncoding.NONE;
        int valueCount;

        int scale;
        boolean hasVaryingFractionDigits;

        @Nullable
        TimestampFormat timestampFormat;

        /** The numbers or ordinals. A dictionary has none if it has one entry or a key column. */
        PageIndex integerPages = PageIndex.EMPTY;

        /** The column whose ordinals determine this column's, through {@link #ordinalsByKey}. */
        int keyColumn = NO_KEY;

        int[] ordinalsByKey = NO_MAPPING;

        /** The strings are the values, or the entries of a dictionary. */
        int stringCount;

        Encoding stringEncoding = Encoding.INLINE;
        ByteStrings inlineStrings = ByteStrings.EMPTY;

        /** One page with the dictionary of {@link Encoding#TEMPLATES}. */
        PageIndex templatePage = PageIndex.EMPTY;

        PageIndex stringPages = PageIndex.EMPTY;

        boolean hasTextFrames() {
            return type == ValueEncoding.TEXT && stringEncoding == Encoding.FRAMES;
        }
    }

    /** The caller has verified the checksum. The result does not share the reader's array. */
    Directory(WireReader input) {
        WireReader text = Frames.readFrame(input, new byte[0]);
        WireReader structure = Frames.readFrame(input, new byte[0]);
        // A byte of structure becomes an int, or the two bounds of a string.
        heapBytes = text.getRemainingBytes() + 6L * structure.getRemainingBytes();
        int rowCount = structure.readVarInt();
        if (rowCount <= 0 || rowCount > ColumnBlock.MAX_ROW_COUNT) {
            throw new CorruptDataException("column block has rowCount=" + rowCount);
        }
        maxSourceLength = structure.readVarInt();
        schema = Schema.readFrom(structure, text);
        IntegerPages integers = new IntegerPages();
        skeletonIndices = readIntegers(structure, integers, rowCount);
        int[] valueCounts = new int[schema.getColumnCount()];
        checkpoints = new int[Math.ceilDiv(rowCount, CHECKPOINT_ROW_COUNT)][];
        for (int row = 0; row < rowCount; row += CHECKPOINT_ROW_COUNT) {
            checkpoints[row / CHECKPOINT_ROW_COUNT] = valueCounts.clone();
            schema.addValueCounts(skeletonIndices, row, Math.min(rowCount, row + CHECKPOINT_ROW_COUNT), valueCounts);
        }
        columns = new ColumnLayout[valueCounts.length];
        for (int index = 0; index < columns.length; index++) {
            ColumnLayout column = new ColumnLayout();
            columns[index] = column;
            column.type = structure.readEnum(VALUE_TYPES);
            column.valueCount = valueCounts[index];
            switch (column.type) {
                case NONE -> {}
                case NUMBER, TIMESTAMP -> readNumbers(structure, column);
                case DICTIONARY -> readDictionary(structure, text, integers, column);
                case HEX, TEXT -> readStrings(structure, text, column, column.valueCount);
            }
        }
        textBytes = structure.readVarLong();
        heapBytes += (long) HEAP_BYTES_PER_COLUMN * columns.length + 32L * schema.getSkeletonCount();
    }

    /** Reads the size of a list whose elements take at least one byte each. */
    static int readCount(WireReader structure) {
        int count = structure.readVarInt();
        if (count < 0 || count > structure.getRemainingBytes()) {
            throw new CorruptDataException(
                    "count=" + count + " exceeds remainingBytes=" + structure.getRemainingBytes());
        }
        return count;
    }

    /**
     * Sets {@code valueIndices} to the index of each column's first value in or after {@code row}.
     *
     * @param knownRow the row that they describe now, or -1
     */
    void moveValueIndices(int[] valueIndices, int knownRow, int row) {
        int checkpointRow = row - row % CHECKPOINT_ROW_COUNT;
        if (knownRow >= checkpointRow && knownRow <= row) {
            schema.addValueCounts(skeletonIndices, knownRow, row, valueIndices);
        } else {
            System.arraycopy(checkpoints[row / CHECKPOINT_ROW_COUNT], 0, valueIndices, 0, valueIndices.length);
            schema.addValueCounts(skeletonIndices, checkpointRow, row, valueIndices);
        }
    }

    int getPageBytes() {
        return pageBytes;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    private void readNumbers(WireReader structure, ColumnLayout column) {
        column.scale = structure.readByte();
        column.hasVaryingFractionDigits = structure.readBoolean();
        if (column.type == ValueEncoding.TIMESTAMP) {
            column.timestampFormat = new TimestampFormat(structure.readBoolean(), structure.readString());
        }
        column.integerPages = readPageIndex(structure);
    }

    private void readDictionary(WireReader structure, WireReader text, IntegerPages integers, ColumnLayout column) {
        readStrings(structure, text, column, structure.readVarInt());
        if (column.stringCount > 1) {
            column.keyColumn = structure.readVarInt() - 1;
            if (column.keyColumn == NO_KEY) {
                column.integerPages = readPageIndex(structure);
            } else {
                column.ordinalsByKey = readIntegers(structure, integers, structure.readVarInt());
            }
        }
    }

    private void readStrings(WireReader structure, WireReader text, ColumnLayout column, int stringCount) {
        column.stringCount = stringCount;
        column.stringEncoding = structure.readEnum(Encoding.ALL);
        if (column.stringEncoding == Encoding.INLINE) {
            column.inlineStrings = StringPages.readTerminated(text, stringCount);
            heapBytes += 2L * Integer.BYTES * stringCount;
            return;
        }
        if (column.stringEncoding == Encoding.TEMPLATES) {
            column.templatePage = readPageIndex(structure);
        }
        column.stringPages = readPageIndex(structure);
    }

    private PageIndex readPageIndex(WireReader structure) {
        PageIndex pages = new PageIndex(structure, pageBytes);
        pageBytes = pages.getOffset(pages.getPageCount());
        pageIndices.add(pages);
        return pages;
    }

    private int[] readIntegers(WireReader structure, IntegerPages integers, int count) {
        int[] values = new int[count];
        for (int start = 0; start < count; start += IntegerPages.MAX_VALUE_COUNT) {
            integers.readPage(structure, values, start, Math.min(count - start, IntegerPages.MAX_VALUE_COUNT));
        }
        heapBytes += (long) Integer.BYTES * count;
        return values;
    }
}
