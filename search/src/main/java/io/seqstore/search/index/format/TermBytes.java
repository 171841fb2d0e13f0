package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;

/** Word-wide operations on terms. Every array must have 8 readable bytes after the term. */
public final class TermBytes {
    private static final long[] BYTE_MASKS = new long[16];

    static {
        for (int byteCount = 0; byteCount < BYTE_MASKS.length; byteCount++) {
            BYTE_MASKS[byteCount] = SegmentInput.getMask(Math.min(Long.SIZE, byteCount * Byte.SIZE));
        }
    }

    private TermBytes() {}

    /** Returns the first 8 of {@code length} bytes as a little-endian word, filled with zeros. */
    public static long loadWord(byte[] bytes, int offset, int length) {
        return LittleEndian.getLong(bytes, offset) & BYTE_MASKS[Math.min(length, Long.BYTES)];
    }

    /** Returns a key whose signed order is the order of the terms' first 8 bytes. */
    static long getSortKey(byte[] bytes, int offset, int length) {
        return Long.reverseBytes(loadWord(bytes, offset, length)) ^ Long.MIN_VALUE;
    }
}
