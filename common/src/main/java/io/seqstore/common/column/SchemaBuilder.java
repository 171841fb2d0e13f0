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

    /** Returns about how many bytes the schema, and the layouts of its columns, take once they are decoded. */
    long estimateBytes() {
        return literals.getStart(literals.getSize())
                + (long) Integer.BYTES * skeletonFragmentCount
                + (long) Directory.HEAP_BYTES_PER_COLUMN * columnCodes.size();
    }

    /** Adds everything in {@code other}, and fills in the new index of each of its columns and skeletons. */
    void addSchema(Schema other, int[] columnMapping, int[] skeletonMapping) {
        int[] pathMapping = new int[other.pathCodes.length];
        ByteStrings names = other.pathNames;
        for (int path = Schema.ROOT_PATH + 1; path < pathMapping.length; path++) {
            int code = 2 * pathMapping[other.pathCodes[path] >>> 1] + (other.pathCodes[path] & 1);
            pathMapping[path] = internPath(code, names.getBytes(), names.getStart(path), names.getEnd(path));
        }
        for (int column = 0; column < columnMapping.length; column++) {
            columnMapping[column] =
                    internColumn(pathMapping[Schema.decodePathIndex(other.columnCodes[column])], other.getKind(column));
        }
        int[] fragmentMapping = new int[other.fragmentColumns.length];
        for (int fragment = 0; fragment < fragmentMapping.length; fragment++) {
            int column = other.fragmentColumns[fragment];
            fragmentMapping[fragment] = internFragment(
                    column == Schema.NO_COLUMN ? column : columnMapping[column],
                    other.literals.getBytes(),
                    other.literals.getStart(fragment),
                    other.literals.getEnd(fragment));
        }
        for (int skeleton = 0; skeleton < skeletonMapping.length; skeleton++) {
            int[] fragments = other.skeletons[skeleton].clone();
            for (int index = 0; index < fragments.length; index++) {
                fragments[index] = fragmentMapping[fragments[index]];
            }
            skeletonMapping[skeleton] = internSkeleton(fragments, fragments.length);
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
