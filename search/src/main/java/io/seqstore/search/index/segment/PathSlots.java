package io.seqstore.search.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.column.ByteStrings;
import io.seqstore.common.column.Schema;
import io.seqstore.search.index.document.RawValueDecoder;
import java.util.BitSet;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The slots of each skeleton that hold a scalar at one path, which joins keys with dots and ignores arrays. Not thread-safe. */
final class PathSlots {
    private final Schema schema;
    private final BitSet pathColumns = new BitSet();
    private final int[] @Nullable [] columnsBySkeleton;

    PathSlots(Schema schema, String path, RawValueDecoder decoder) {
        this.schema = schema;
        columnsBySkeleton = new int[schema.getSkeletonCount()][];
        int[] matchedLengths = matchPaths(path + ".", decoder);
        for (int column = 0; column < schema.getColumnCount(); column++) {
            pathColumns.set(
                    column,
                    schema.getKind(column).hasText()
                            && matchedLengths[schema.getPathIndex(column)] == path.length() + 1);
        }
    }

    /** Returns the column of each slot at the path, in the order of the source. */
    int[] getColumns(int skeleton) {
        int[] columns = columnsBySkeleton[skeleton];
        if (columns == null) {
            IntArrayList found = new IntArrayList(1);
            for (int slot = 0; slot < schema.getSlotCount(skeleton); slot++) {
                if (pathColumns.get(schema.getColumnIndex(skeleton, slot))) {
                    found.add(schema.getColumnIndex(skeleton, slot));
                }
            }
            columns = found.toArray();
            columnsBySkeleton[skeleton] = columns;
        }
        return columns;
    }

    /** Returns, for each JSON path, how much of {@code target} its keys spell, each with a dot, or -1. Parents precede their children. */
    private int[] matchPaths(String target, RawValueDecoder decoder) {
        ByteStrings names = schema.getPathNames();
        int[] lengths = new int[schema.getPathCount()];
        for (int index = Schema.ROOT_PATH + 1; index < lengths.length; index++) {
            int length = lengths[schema.getParentPath(index)];
            if (length >= 0 && !schema.isElement(index)) {
                BytesRef name = decoder.unescapeText(names.getBytes(), names.getStart(index), names.getLength(index));
                String key = new String(name.bytes, name.offset, name.length, UTF_8) + ".";
                length = target.startsWith(key, length) ? length + key.length() : -1;
            }
            lengths[index] = length;
        }
        return lengths;
    }
}
