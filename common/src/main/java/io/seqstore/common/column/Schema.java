package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The paths, columns and skeletons of a table. A skeleton is a document without its values: a sequence of fragments, each
 * a literal that is followed by a slot for one value of the fragment's column. The last fragment has no slot. Skeletons share
 * fragments, so an optional field or an array element costs one fragment index. Immutable.
 */
public final class Schema {
    /** The column of a skeleton's last fragment. */
    static final int NO_COLUMN = -1;

    static final int ROOT_PATH = 0;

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

    /** Returns the number of values in each column for rows that use each skeleton {@code rowCounts[skeleton]} times. */
    int[] countValues(int[] rowCounts) {
        int[] valueCounts = new int[columnCodes.length];
        for (int skeleton = 0; skeleton < skeletons.length; skeleton++) {
            for (int slot = 0; rowCounts[skeleton] != 0 && slot < getSlotCount(skeleton); slot++) {
                valueCounts[getColumnIndex(skeleton, slot)] += rowCounts[skeleton];
            }
        }
        return valueCounts;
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
