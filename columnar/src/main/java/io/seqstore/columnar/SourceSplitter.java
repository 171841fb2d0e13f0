package io.seqstore.columnar;

import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits each source into a shape, which is its text without scalar values, and one value per slot of that shape. */
final class SourceSplitter {
    // A source that would exceed one of these limits is a row, so memory is proportional to the bytes of the sources.
    private static final int MAX_SHAPE_BYTES = 512 << 10;
    private static final int MAX_COLUMNS = 512;
    private static final int MAX_SLOTS = 4096;
    private static final int MAX_COLUMN_VALUES = 1 << 20;

    /** The limit of the shapes starts here and grows with the sources that repeat one, so unique shapes stay few. */
    private static final int INITIAL_SHAPE_BYTES = 64 << 10;

    private static final int SOURCE_BYTES_PER_SHAPE_BYTE = 4;

    /** The shape and the column of a source that is stored whole. */
    static final int ROW_ID = 0;

    /** A text with {@link Skeleton#PLACEHOLDER} at each of {@code slotOffsets}. */
    record Shape(int id, byte[] text, int[] slotOffsets, int[] slotColumns) {}

    /** A padded copy of a source, and the bounds of its values. */
    private static final class ScannedSource {
        byte[] bytes = new byte[0];
        int length;
        final int[] valueStarts = new int[MAX_SLOTS];
        final int[] valueEnds = new int[MAX_SLOTS];
    }

    private final JsonValueScanner scanner = new JsonValueScanner();
    private final ByteTable shapeTexts = new ByteTable();
    private final List<Shape> shapes = new ArrayList<>();
    private final List<ValueColumn> columns = new ArrayList<>();
    private final Map<Long, Integer> columnIdsByPathHash = new HashMap<>();
    private final WireWriter shapeText = new WireWriter();

    /** The entry of each slot of the previous source, or -1 where the current source differs from it. */
    private final int[] slotEntryIds = new int[MAX_SLOTS];

    private ScannedSource current = new ScannedSource();
    private ScannedSource previous = new ScannedSource();
    private @Nullable Shape previousShape;
    private int[] shapeIds = new int[1024];
    private int[] sourceLengths = new int[1024];
    private int sourceCount;
    private long repeatedSourceBytes;
    private boolean hasFullColumn;

    SourceSplitter() {
        clear();
    }

    void addSource(byte[] source, int offset, int length) {
        current.bytes = Words.fitBuffer(current.bytes, length);
        current.length = length;
        System.arraycopy(source, offset, current.bytes, 0, length);
        int knownShapeCount = shapes.size();
        Shape shape = previousShape;
        if (hasFullColumn) {
            shape = null;
        } else if (shape == null || !matchPrevious(shape.slotColumns.length)) {
            shape = scanShape();
        }
        previousShape = shape;
        if (shape == null) {
            ValueColumn rows = columns.get(ROW_ID);
            rows.addValue(sourceCount, rows.addEntry(current.bytes, 0, length));
        } else {
            addValues(shape.slotColumns);
            repeatedSourceBytes += shape.id < knownShapeCount ? length : 0;
        }
        if (sourceCount == shapeIds.length) {
            shapeIds = Arrays.copyOf(shapeIds, 2 * sourceCount);
            sourceLengths = Arrays.copyOf(sourceLengths, 2 * sourceCount);
        }
        shapeIds[sourceCount] = shape == null ? ROW_ID : shape.id;
        sourceLengths[sourceCount++] = length;
        ScannedSource scanned = current;
        current = previous;
        previous = scanned;
    }

    int getSourceCount() {
        return sourceCount;
    }

    int getSourceLength(int sourceIndex) {
        return sourceLengths[sourceIndex];
    }

    Shape getShape(int sourceIndex) {
        return shapes.get(shapeIds[sourceIndex]);
    }

    List<Shape> getShapes() {
        return shapes;
    }

    List<ValueColumn> getColumns() {
        return columns.subList(0, columnIdsByPathHash.size() + 1);
    }

    void clear() {
        columns.replaceAll(ValueColumn::recycle);
        if (columns.isEmpty()) {
            columns.add(new ValueColumn());
        }
        columnIdsByPathHash.clear();
        shapeTexts.clear();
        shapeTexts.appendEntry(new byte[Words.PADDING_BYTES], 0, 0);
        shapes.clear();
        shapes.add(new Shape(ROW_ID, Skeleton.PLACEHOLDER, new int[] {0}, new int[] {ROW_ID}));
        previousShape = null;
        sourceCount = 0;
        repeatedSourceBytes = 0;
        hasFullColumn = false;
    }

    /** Returns whether the source differs from the previous one only in values. It scans only the values that differ. */
    private boolean matchPrevious(int slotCount) {
        int shift = 0;
        int previousOffset = 0;
        for (int slot = 0; ; slot++) {
            int equalBytes = Arrays.mismatch(
                    current.bytes,
                    previousOffset + shift,
                    current.length,
                    previous.bytes,
                    previousOffset,
                    previous.length);
            int mismatchOffset = equalBytes < 0 ? Integer.MAX_VALUE : previousOffset + equalBytes;
            for (; slot < slotCount && previous.valueEnds[slot] < mismatchOffset; slot++) {
                current.valueStarts[slot] = previous.valueStarts[slot] + shift;
                current.valueEnds[slot] = previous.valueEnds[slot] + shift;
            }
            if (slot == slotCount || mismatchOffset < previous.valueStarts[slot]) {
                return equalBytes < 0;
            }
            int start = previous.valueStarts[slot] + shift;
            int end = JsonValueScanner.findTokenEnd(current.bytes, start, current.length);
            if (end == start) {
                return false;
            }
            current.valueStarts[slot] = start;
            current.valueEnds[slot] = end;
            slotEntryIds[slot] = -1;
            previousOffset = previous.valueEnds[slot];
            shift = end - previousOffset;
        }
    }

    /** Scans the whole source, and returns its shape, or null if it must be a row. */
    private @Nullable Shape scanShape() {
        shapeText.clear();
        scanner.reset(current.bytes, 0, current.length);
        int slotCount = 0;
        for (int offset = 0; ; slotCount++) {
            boolean hasValue = scanner.nextValue();
            int literalBytes = (hasValue ? scanner.getValueStart() : current.length) - offset;
            if (literalBytes > MAX_SHAPE_BYTES - shapeText.getLength() || slotCount == MAX_SLOTS) {
                return null;
            }
            shapeText.writeRawBytes(current.bytes, offset, literalBytes);
            if (!hasValue) {
                break;
            }
            shapeText.writeByte('"').writeByte('"');
            offset = scanner.getValueEnd();
            current.valueStarts[slotCount] = scanner.getValueStart();
            current.valueEnds[slotCount] = offset;
            slotEntryIds[slotCount] = -1;
        }
        int length = shapeText.reserveBytes(Words.PADDING_BYTES);
        int id = shapeTexts.findEntry(0, shapeText.getBuffer(), 0, length);
        return id >= 0 ? shapes.get(id) : createShape(shapeText.getBuffer(), length, slotCount);
    }

    private @Nullable Shape createShape(byte[] text, int length, int slotCount) {
        long byteLimit =
                Math.min(MAX_SHAPE_BYTES, INITIAL_SHAPE_BYTES + repeatedSourceBytes / SOURCE_BYTES_PER_SHAPE_BYTE);
        if (length > byteLimit - shapeTexts.getTotalBytes()) {
            return null;
        }
        int[] slotOffsets = new int[slotCount];
        int[] slotColumns = new int[slotCount];
        scanner.reset(text, 0, length);
        for (int slot = 0; scanner.nextValue(); slot++) {
            slotOffsets[slot] = scanner.getValueStart();
            slotColumns[slot] = resolveColumn(scanner.hashPath());
            if (slotColumns[slot] == ROW_ID) {
                return null;
            }
        }
        int id = shapeTexts.insertEntry(text, 0, length);
        shapes.add(new Shape(id, Arrays.copyOf(text, length), slotOffsets, slotColumns));
        return shapes.getLast();
    }

    /** Returns the column of a path, or {@link #ROW_ID} if there are too many columns. */
    private int resolveColumn(long pathHash) {
        int nextId = columnIdsByPathHash.size() + 1;
        if (nextId == MAX_COLUMNS) {
            return columnIdsByPathHash.getOrDefault(pathHash, ROW_ID);
        }
        int id = columnIdsByPathHash.computeIfAbsent(pathHash, _ -> nextId);
        if (id == columns.size()) {
            columns.add(new ValueColumn());
        }
        return id;
    }

    private void addValues(int[] slotColumns) {
        for (int slot = 0; slot < slotColumns.length; slot++) {
            ValueColumn column = columns.get(slotColumns[slot]);
            if (slotEntryIds[slot] < 0) {
                slotEntryIds[slot] = column.addEntry(current.bytes, current.valueStarts[slot], current.valueEnds[slot]);
            }
            column.addValue(sourceCount, slotEntryIds[slot]);
            hasFullColumn |= column.getValueCount() >= MAX_COLUMN_VALUES;
        }
    }
}
