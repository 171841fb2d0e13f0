package io.seqstore.common.column;

import io.seqstore.common.column.message.MessageDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The arrays into which a {@link SourceAssembler} decodes pages. A get decodes about 100 KB for one row, so a reader passes them
 * from each assembler to the next, which invalidates the earlier one. Not thread-safe.
 */
public final class PageBuffers {
    /** Bounds what an idle reader retains after a wide block. */
    private static final int MAX_COLUMN_COUNT = 64;

    private static final int MAX_TEXT_BYTES = 128 << 10;

    private final @Nullable ColumnBuffers[] columns = new ColumnBuffers[MAX_COLUMN_COUNT];

    /** Each array is replaced when a page needs a longer one. */
    static final class ColumnBuffers {
        long[] numbers = new long[0];
        int[] ordinals = new int[0];
        byte[] text = new byte[0];

        @Nullable
        MessageDecoder decoder;
    }

    /** Omits the decoders of templates. */
    public long getHeapBytes() {
        long byteCount = 0;
        for (ColumnBuffers buffers : columns) {
            byteCount += buffers == null
                    ? 0
                    : buffers.text.length
                            + (long) Long.BYTES * buffers.numbers.length
                            + (long) Integer.BYTES * buffers.ordinals.length;
        }
        return byteCount;
    }

    ColumnBuffers getBuffers(int columnIndex) {
        if (columnIndex >= MAX_COLUMN_COUNT) {
            return new ColumnBuffers();
        }
        ColumnBuffers buffers = columns[columnIndex];
        if (buffers == null || buffers.text.length > MAX_TEXT_BYTES) {
            buffers = new ColumnBuffers();
            columns[columnIndex] = buffers;
        }
        return buffers;
    }
}
