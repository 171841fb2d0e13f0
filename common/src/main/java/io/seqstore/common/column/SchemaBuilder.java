package io.seqstore.common.column;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import io.seqstore.common.column.bytes.ByteTable;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers the distinct paths, columns, fragments and skeletons of a {@link Schema} in order of appearance. Not thread-safe. */
final class SchemaBuilder {
    private static final byte[] NO_NAME = new byte[Words.PADDING_BYTES];

    private final ByteTable pathNames = new ByteTable();
    private final IntArrayList pathCodes = new IntArrayList();
    private final IntIntHashMap columnIndices = new IntIntHashMap();
    private final IntArrayList columnCodes = new IntArrayList();
    private final ByteTable literals = new ByteTable();
    private final IntArrayList fragmentColumns = new IntArrayList();
    private final ByteTable skeletonKeys = new ByteTable();
    private final List<int[]> skeletons = new ArrayList<>();
    private byte[] skeletonKey = new byte[0];
    private int skeletonFragmentCount;

    SchemaBuilder() {
        pathNames.internEntry(0, NO_NAME, 0, 0);
        pathCodes.add(0);
    }

    int internMember(int parentPath, byte[] bytes, int nameStart, int nameEnd) {
        return internPath(2 * parentPath, bytes, nameStart, nameEnd);
    }

    int internElement(int parentPath) {
        return internPath(2 * parentPath + 1, NO_NAME, 0, 0);
    }

    int getParentPath(int path) {
        return pathCodes.get(path) >>> 1;
    }

    boolean isElement(int path) {
        return (pathCodes.get(path) & 1) != 0;
    }

    int internColumn(int path, TokenKind kind) {
        int code = Schema.createColumnCode(path, kind);
        int column = columnIndices.getOrDefault(code, -1);
        if (column < 0) {
            column = columnCodes.size();
            columnIndices.put(code, column);
            columnCodes.add(code);
        }
        return column;
    }

    int getColumnCode(int column) {
        return columnCodes.get(column);
    }

    int internFragment(int column, byte[] bytes, int literalStart, int literalEnd) {
        int fragment = literals.internEntry(column + 1, bytes, literalStart, literalEnd);
        if (fragment == fragmentColumns.size()) {
            fragmentColumns.add(column);
        }
        return fragment;
    }

    /** Returns -1 if there is no such fragment. */
    int findFragment(int column, byte[] bytes, int literalStart, int literalEnd) {
        return literals.findEntry(column + 1, bytes, literalStart, literalEnd);
    }

    int getPathCount() {
        return pathCodes.size();
    }

    int getFragmentCount() {
        return fragmentColumns.size();
    }

    int getFragmentColumn(int fragment) {
        return fragmentColumns.get(fragment);
    }

    /** Returns the literal of each fragment. */
    ByteTable getLiterals() {
        return literals;
    }

    int internSkeleton(int[] fragments, int fragmentCount) {
        int keyLength = Integer.BYTES * fragmentCount;
        if (skeletonKey.length < keyLength + Words.PADDING_BYTES) {
            skeletonKey = new byte[2 * keyLength + Words.PADDING_BYTES];
        }
        for (int index = 0; index < fragmentCount; index++) {
            LittleEndian.putInt(skeletonKey, Integer.BYTES * index, fragments[index]);
        }
        int skeleton = skeletonKeys.internEntry(0, skeletonKey, 0, keyLength);
        if (skeleton == skeletons.size()) {
            skeletons.add(Arrays.copyOf(fragments, fragmentCount));
            skeletonFragmentCount += fragmentCount;
        }
        return skeleton;
    }

    /** Returns the skeleton of a source of no bytes. */
    int internEmptySkeleton() {
        return internSkeleton(new int[] {internFragment(Schema.NO_COLUMN, NO_NAME, 0, 0)}, 1);
    }

    /** Callers must not modify the array. */
    int[] getSkeleton(int skeleton) {
        return skeletons.get(skeleton);
    }

    /** Returns about how many bytes the schema, and the layouts of its columns, take once they are decoded. */
    long estimateBytes() {
        return literals.getStart(literals.getSize())
                + (long) Integer.BYTES * skeletonFragmentCount
                + (long) Directory.HEAP_BYTES_PER_COLUMN * columnCodes.size();
    }

    /** Copies skeletons of another schema, with only the fragments, columns and paths that they use. */
    final class Importer {
        private final Schema other;

        // Each holds the new index plus 1, or 0 before the first use.
        private final int[] pathMapping;
        private final int[] columnMapping;
        private final int[] fragmentMapping;
        private final int[] skeletonMapping;

        Importer(Schema other) {
            this.other = other;
            pathMapping = new int[other.pathCodes.length];
            pathMapping[Schema.ROOT_PATH] = Schema.ROOT_PATH + 1;
            columnMapping = new int[other.getColumnCount()];
            fragmentMapping = new int[other.fragmentColumns.length];
            skeletonMapping = new int[other.getSkeletonCount()];
        }

        /** Returns the new index of a skeleton of the other schema. */
        int importSkeleton(int skeleton) {
            if (skeletonMapping[skeleton] == 0) {
                int[] fragments = other.skeletons[skeleton].clone();
                for (int index = 0; index < fragments.length; index++) {
                    fragments[index] = importFragment(fragments[index]);
                }
                skeletonMapping[skeleton] = internSkeleton(fragments, fragments.length) + 1;
            }
            return skeletonMapping[skeleton] - 1;
        }

        /** Returns the new index of a column of the other schema, or -1 if no imported skeleton uses it. */
        int findColumn(int column) {
            return columnMapping[column] - 1;
        }

        private int importFragment(int fragment) {
            if (fragmentMapping[fragment] == 0) {
                int column = other.fragmentColumns[fragment];
                ByteStrings text = other.literals;
                int newColumn = column == Schema.NO_COLUMN ? column : importColumn(column);
                fragmentMapping[fragment] =
                        internFragment(newColumn, text.getBytes(), text.getStart(fragment), text.getEnd(fragment)) + 1;
            }
            return fragmentMapping[fragment] - 1;
        }

        private int importColumn(int column) {
            if (columnMapping[column] == 0) {
                int path = importPath(Schema.decodePathIndex(other.columnCodes[column]));
                columnMapping[column] = internColumn(path, other.getKind(column)) + 1;
            }
            return columnMapping[column] - 1;
        }

        private int importPath(int path) {
            if (pathMapping[path] == 0) {
                int code = 2 * importPath(other.pathCodes[path] >>> 1) + (other.pathCodes[path] & 1);
                ByteStrings names = other.pathNames;
                pathMapping[path] = internPath(code, names.getBytes(), names.getStart(path), names.getEnd(path)) + 1;
            }
            return pathMapping[path] - 1;
        }
    }

    Schema build() {
        return new Schema(
                pathCodes.toArray(),
                ByteStrings.copyOf(pathNames),
                columnCodes.toArray(),
                fragmentColumns.toArray(),
                ByteStrings.copyOf(literals),
                skeletons.toArray(int[][]::new));
    }

    private int internPath(int code, byte[] bytes, int nameStart, int nameEnd) {
        int path = pathNames.internEntry(code + 1L, bytes, nameStart, nameEnd);
        if (path == pathCodes.size()) {
            pathCodes.add(code);
        }
        return path;
    }
}
