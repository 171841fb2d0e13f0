package io.seqstore.common.column;

import io.seqstore.common.column.bytes.ByteTable;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;

/** An immutable list of ranges of one array. They ascend, but need not be adjacent. */
public final class ByteStrings {
    /** The readable bytes, of any content, that follow every string. */
    public static final int PADDING_BYTES = Words.PADDING_BYTES;

    static final ByteStrings EMPTY = new ByteStrings(new byte[PADDING_BYTES], new int[0]);

    private final byte[] bytes;

    /** The start and the end of each string. */
    private final int[] bounds;

    ByteStrings(byte[] bytes, int[] bounds) {
        this.bytes = bytes;
        this.bounds = bounds;
    }

    static ByteStrings copyOf(ByteTable table) {
        int count = table.getSize();
        int[] bounds = new int[2 * count];
        for (int index = 0; index < count; index++) {
            bounds[2 * index] = table.getStart(index);
            bounds[2 * index + 1] = table.getEnd(index);
        }
        return new ByteStrings(Arrays.copyOf(table.getBytes(), table.getStart(count) + PADDING_BYTES), bounds);
    }

    public int getCount() {
        return bounds.length / 2;
    }

    /** Callers must not modify the array. */
    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the start and the end of each string. Callers must not modify the array. */
    public int[] getBounds() {
        return bounds;
    }

    public int getStart(int index) {
        return bounds[2 * index];
    }

    public int getEnd(int index) {
        return bounds[2 * index + 1];
    }

    public int getLength(int index) {
        return bounds[2 * index + 1] - bounds[2 * index];
    }

    /** Returns whether a string has a backslash. It reads all strings. */
    public boolean hasEscapes() {
        int spanBytes = bounds.length == 0 ? 0 : bounds[bounds.length - 1] - bounds[0];
        // Decoded strings have only a terminator between them, so one scan usually decides.
        if (spanBytes == 0
                || (spanBytes <= countBytes() + getCount()
                        && !Words.containsByte(bytes, bounds[0], bounds[0] + spanBytes, '\\'))) {
            return false;
        }
        for (int index = 0; index < bounds.length; index += 2) {
            if (Words.findByte(bytes, bounds[index], bounds[index + 1], '\\') < bounds[index + 1]) {
                return true;
            }
        }
        return false;
    }

    public int countBytes() {
        int total = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            total += bounds[index + 1] - bounds[index];
        }
        return total;
    }

    /** Returns whether the strings start at offset 0, and have no bytes between them. */
    boolean isAdjacent() {
        return bounds.length == 0 || countBytes() == bounds[bounds.length - 1];
    }

    /** Returns the index of the first string after {@code index} that differs from it, or {@code endIndex}. */
    int findRunEnd(int index, int endIndex) {
        int start = getStart(index);
        int length = getLength(index);
        int next = index + 1;
        while (next < endIndex
                && getLength(next) == length
                && Words.matchBytes(bytes, start, bytes, getStart(next), length)) {
            next++;
        }
        return next;
    }

    /** Copies a string to a padded array, and returns its end there. */
    int copyString(int index, byte[] target, int offset) {
        int start = bounds[2 * index];
        return Words.copyBytes(bytes, start, target, offset, bounds[2 * index + 1] - start);
    }

    /** Returns whether all strings are lowercase hexadecimal digits of one length, which is a multiple of 8. */
    boolean isHex() {
        int length = bounds.length == 0 ? 0 : getLength(0);
        if (length == 0 || length % Long.BYTES != 0) {
            return false;
        }
        for (int index = 0; index < bounds.length; index += 2) {
            if (bounds[index + 1] - bounds[index] != length) {
                return false;
            }
            for (int offset = bounds[index]; offset < bounds[index + 1]; offset += Long.BYTES) {
                long word = LittleEndian.getLong(bytes, offset);
                if ((Words.markRange(word, '0', '9') | Words.markRange(word, 'a', 'f')) != Words.HIGH_BITS) {
                    return false;
                }
            }
        }
        return true;
    }
}
