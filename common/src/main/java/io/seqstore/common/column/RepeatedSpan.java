package io.seqstore.common.column;

import io.seqstore.common.column.Directory.ColumnLayout;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive slots of a skeleton whose values are constant or follow from one key column, as the fields that a shipper adds do.
 * While the key repeats, their text is copied in one piece. Each of their columns has one value in every row. Not thread-safe.
 */
final class RepeatedSpan {
    private static final int MIN_SLOT_COUNT = 3;

    /** {@link Directory#NO_KEY} if all values are constant. */
    final int keyColumn;

    final int endSlot;

    private byte[] text = new byte[0];
    private int length;
    private int keyOrdinal = -1;

    private RepeatedSpan(int keyColumn, int endSlot) {
        this.keyColumn = keyColumn;
        this.endSlot = endSlot;
    }

    /** Returns, for each column, whether every skeleton has it once. */
    static boolean[] findRowColumns(Schema schema) {
        int[] skeletonCounts = new int[schema.getColumnCount()];
        for (int skeleton = 0; skeleton < schema.getSkeletonCount(); skeleton++) {
            for (int slot = 0; slot < schema.getSlotCount(skeleton); slot++) {
                int column = schema.getColumnIndex(skeleton, slot);
                skeletonCounts[column] = skeletonCounts[column] == skeleton ? skeleton + 1 : -1;
            }
        }
        boolean[] isRowColumn = new boolean[skeletonCounts.length];
        for (int column = 0; column < isRowColumn.length; column++) {
            isRowColumn[column] = skeletonCounts[column] == schema.getSkeletonCount();
        }
        return isRowColumn;
    }

    /** Returns the span that starts at each slot of the skeleton, or null. The result is empty if there is no span. */
    static @Nullable RepeatedSpan[] findSpans(Directory directory, int skeleton, boolean[] isRowColumn) {
        @Nullable RepeatedSpan[] spans = new RepeatedSpan[directory.schema.getSlotCount(skeleton)];
        for (int start = 0, end; start < spans.length; start = Math.max(end, start + 1)) {
            int spanKey = Directory.NO_KEY;
            for (end = start; end < spans.length; end++) {
                int column = directory.schema.getColumnIndex(skeleton, end);
                ColumnLayout layout = directory.columns[column];
                if (!isRowColumn[column]
                        || (layout.type != ValueEncoding.DICTIONARY && layout.type != ValueEncoding.NONE)) {
                    break;
                }
                int key = layout.keyColumn == Directory.NO_KEY ? column : layout.keyColumn;
                if (layout.stringCount > 1) {
                    if (spanKey != Directory.NO_KEY && spanKey != key) {
                        break;
                    }
                    spanKey = key;
                }
            }
            if (end - start >= MIN_SLOT_COUNT) {
                spans[start] = new RepeatedSpan(spanKey, end);
            }
        }
        return Arrays.stream(spans).allMatch(Objects::isNull) ? new RepeatedSpan[0] : spans;
    }

    boolean hasText(int ordinal) {
        return ordinal == keyOrdinal;
    }

    void setText(int ordinal, byte[] bytes, int start, int end) {
        length = end - start;
        if (text.length < length) {
            text = new byte[2 * length];
        }
        System.arraycopy(bytes, start, text, 0, length);
        keyOrdinal = ordinal;
    }

    int writeText(byte[] target, int offset) {
        System.arraycopy(text, 0, target, offset, length);
        return offset + length;
    }
}
