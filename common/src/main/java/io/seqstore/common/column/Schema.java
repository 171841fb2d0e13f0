package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The paths, columns and skeletons of a table. A skeleton is a document without its values: a sequence of fragments, each
 * a literal that is followed by a slot for one value of the fragment's column. The last fragment has no slot. Skeletons share
 * fragments, so an optional field or an array element costs one fragment index. Immutable.
 */
public final class Schema {
    /** The column of a skeleton's last fragment. */
    static final int NO_COLUMN = -1;

    /** The index of the path of the document itself. Every other path has a higher index than its parent. */
    public static final int ROOT_PATH = 0;

    private static final TokenKind[] TOKEN_KINDS = TokenKind.values();

    /** For each path, twice its parent's index, plus 1 for an array element. */
    final int[] pathCodes;

    final ByteStrings pathNames;

    /** For each column, see {@link #createColumnCode}. */
    final int[] columnCodes;

    final int[] fragmentColumns;
    final ByteStrings literals;
    final int[][] skeletons;

    Schema(
            int[] pathCodes,
            ByteStrings pathNames,
            int[] columnCodes,
            int[] fragmentColumns,
            ByteStrings literals,
            int[][] skeletons) {
        this.pathCodes = pathCodes;
        this.pathNames = pathNames;
        this.columnCodes = columnCodes;
        this.fragmentColumns = fragmentColumns;
        this.literals = literals;
        this.skeletons = skeletons;
    }

    static int createColumnCode(int pathIndex, TokenKind kind) {
        return pathIndex * TOKEN_KINDS.length + kind.ordinal();
    }

    static int decodePathIndex(int columnCode) {
        return columnCode / TOKEN_KINDS.length;
    }

    static TokenKind decodeKind(int columnCode) {
        return TOKEN_KINDS[columnCode % TOKEN_KINDS.length];
    }

    public int getColumnCount() {
        return columnCodes.length;
    }

    /** No two columns have the same path and kind. It allocates. */
    public JsonPath getPath(int columnIndex) {
        return createPath(decodePathIndex(columnCodes[columnIndex]));
    }

    public int getPathCount() {
        return pathCodes.length;
    }

    public int getPathIndex(int columnIndex) {
        return decodePathIndex(columnCodes[columnIndex]);
    }

    public int getParentPath(int pathIndex) {
        return pathCodes[pathIndex] >>> 1;
    }

    /** Returns whether the path is that of an array element, and not of a member. */
    public boolean isElement(int pathIndex) {
        return (pathCodes[pathIndex] & 1) != 0;
    }

    /** Returns the member name of each path, with its escapes. */
    public ByteStrings getPathNames() {
        return pathNames;
    }

    public TokenKind getKind(int columnIndex) {
        return decodeKind(columnCodes[columnIndex]);
    }

    public int getSkeletonCount() {
        return skeletons.length;
    }

    /** Returns the number of leaves. It is 0 only if the source is no JSON object, as the empty source of a delete. */
    public int getSlotCount(int skeletonIndex) {
        return skeletons[skeletonIndex].length - 1;
    }

    /** Returns the column of a leaf. Slots are in document order, and each takes the next value of its column. */
    public int getColumnIndex(int skeletonIndex, int slotIndex) {
        return fragmentColumns[skeletons[skeletonIndex][slotIndex]];
    }

    /** Returns the number of values in each column for the rows before {@code endRow}. */
    int[] countValues(int[] skeletonIndices, int endRow) {
        int[] valueCounts = new int[columnCodes.length];
        addValueCounts(skeletonIndices, 0, endRow, valueCounts);
        return valueCounts;
    }

    /** Adds the number of values in each column for the rows from {@code startRow} to before {@code endRow}. */
    void addValueCounts(int[] skeletonIndices, int startRow, int endRow, int[] valueCounts) {
        if (skeletons.length == 1) {
            addSlots(0, endRow - startRow, valueCounts);
        } else if (endRow - startRow <= skeletons.length) {
            for (int row = startRow; row < endRow; row++) {
                addSlots(skeletonIndices[row], 1, valueCounts);
            }
        } else {
            int[] rowCounts = new int[skeletons.length];
            for (int row = startRow; row < endRow; row++) {
                rowCounts[skeletonIndices[row]]++;
            }
            for (int skeleton = 0; skeleton < skeletons.length; skeleton++) {
                addSlots(skeleton, rowCounts[skeleton], valueCounts);
            }
        }
    }

    private void addSlots(int skeleton, int rowCount, int[] valueCounts) {
        for (int slot = 0; rowCount != 0 && slot < getSlotCount(skeleton); slot++) {
            valueCounts[getColumnIndex(skeleton, slot)] += rowCount;
        }
    }

    void writeTo(WireWriter structure, WireWriter text) {
        writeStrings(pathCodes, pathNames, structure, text);
        writeDeltas(columnCodes, structure);
        writeStrings(fragmentColumns, literals, structure, text);
        structure.writeVarInt(skeletons.length);
        for (int[] fragments : skeletons) {
            writeDeltas(fragments, structure);
        }
    }

    /** The result shares the padded array of {@code text}. */
    static Schema readFrom(WireReader structure, WireReader text) {
        int[] pathCodes = readDeltas(structure);
        ByteStrings pathNames = readStrings(pathCodes.length, structure, text);
        int[] columnCodes = readDeltas(structure);
        int[] fragmentColumns = readDeltas(structure);
        ByteStrings literals = readStrings(fragmentColumns.length, structure, text);
        int[][] skeletons = new int[Directory.readCount(structure)][];
        for (int index = 0; index < skeletons.length; index++) {
            skeletons[index] = readDeltas(structure);
        }
        return new Schema(pathCodes, pathNames, columnCodes, fragmentColumns, literals, skeletons);
    }

    private static void writeStrings(int[] codes, ByteStrings strings, WireWriter structure, WireWriter text) {
        writeDeltas(codes, structure);
        for (int index = 0; index < codes.length; index++) {
            structure.writeVarInt(strings.getLength(index));
            text.writeRawBytes(strings.getBytes(), strings.getStart(index), strings.getLength(index));
        }
    }

    private static ByteStrings readStrings(int count, WireReader structure, WireReader text) {
        int[] bounds = new int[2 * count];
        for (int bound = 0; bound < bounds.length; bound += 2) {
            bounds[bound] = text.skipBytes(structure.readVarInt());
            bounds[bound + 1] = text.getPosition();
        }
        return new ByteStrings(text.getBuffer(), bounds);
    }

    private static void writeDeltas(int[] values, WireWriter structure) {
        structure.writeVarInt(values.length);
        long previous = 0;
        for (int value : values) {
            structure.writeSignedVarLong(value - previous);
            previous = value;
        }
    }

    private static int[] readDeltas(WireReader structure) {
        int[] values = new int[Directory.readCount(structure)];
        for (int index = 0, value = 0; index < values.length; index++) {
            value += (int) structure.readSignedVarLong();
            values[index] = value;
        }
        return values;
    }

    private JsonPath createPath(int pathIndex) {
        if (pathIndex == ROOT_PATH) {
            return JsonPath.ROOT;
        }
        int code = pathCodes[pathIndex];
        String name = (code & 1) != 0
                ? null
                : new String(
                        pathNames.getBytes(), pathNames.getStart(pathIndex), pathNames.getLength(pathIndex), UTF_8);
        return new JsonPath(createPath(code >>> 1), name);
    }
}
