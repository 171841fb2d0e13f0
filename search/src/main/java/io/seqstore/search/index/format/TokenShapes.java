package io.seqstore.search.index.format;

import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;

/**
 * The shape of a token keeps its bytes, but replaces each run of lowercase hexadecimal digits that has a decimal one by a symbol.
 * A field lists the few shapes of its hashed tokens, so that a pattern that fits none of them reads no source.
 *
 * <p>Words such as "added" fit any hexadecimal run. So the <i>grams</i> of a token, which are its runs of four letters from a to f, are
 * hashed as tokens are. One in 50 digits of a random run starts one.
 *
 * <p>An instance scans one token at a time, eight bytes per step. Not thread-safe.
 */
public final class TokenShapes {
    /** A token has a bit per byte in a long. That fits a SHA-256 digest. */
    static final int MAX_TOKEN_BYTES = Long.SIZE;

    static final int GRAM_LENGTH = 4;

    // No digit of a token remains in its shape, so digits are free to be the symbols.
    static final byte DECIMAL_RUN = '0';
    static final byte HEX_RUN = '1';

    /** The result of {@link #computeShape}, and padding, which is zero up to the end of its first word. */
    final byte[] shape = new byte[MAX_TOKEN_BYTES + Words.PADDING_BYTES];

    // A bit for each byte of the scanned token.
    private long digits;
    private long hexLetters;

    TokenShapes() {}

    /** Only a token with a digit can be hashed. */
    public static boolean hasDigit(byte[] bytes, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            if (bytes[index] >= '0' && bytes[index] <= '9') {
                return true;
            }
        }
        return false;
    }

    /** Classifies the bytes of a padded token of 1 to {@link #MAX_TOKEN_BYTES}, and returns whether it has a digit. */
    boolean scanToken(byte[] bytes, int offset, int length) {
        long foundDigits = 0;
        long foundLetters = 0;
        for (int index = 0; index < length; index += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, offset + index);
            foundDigits |= Long.compress(Words.markRange(word, '0', '9'), Words.HIGH_BITS) << index;
            foundLetters |= Long.compress(Words.markRange(word, 'a', 'f'), Words.HIGH_BITS) << index;
        }
        digits = foundDigits & (-1L >>> -length);
        hexLetters = foundLetters & (-1L >>> -length);
        return digits != 0;
    }

    /** Returns a bit for the offset of each gram of the scanned token. */
    long findGrams() {
        long pairs = hexLetters & (hexLetters >>> 1);
        return pairs & (pairs >>> 2);
    }

    /** Stores the shape of the scanned token in {@link #shape}, and returns its length. Each run leaves its last byte, as the symbol. */
    int computeShape(byte[] bytes, int offset, int length) {
        long hexDigits = digits | hexLetters;
        long runs = Long.reverse(extendBits(Long.reverse(extendBits(digits, hexDigits)), Long.reverse(hexDigits)));
        long afterLetters = extendBits(hexLetters & runs, runs);
        long keptBytes = ~(runs & (runs >>> 1)) & (-1L >>> -length);
        int shapeLength = 0;
        for (int index = 0; index < length; index += Long.BYTES) {
            long inRun = Long.expand(runs >>> index, Words.LOW_BITS);
            long symbols =
                    inRun * DECIMAL_RUN + Long.expand(afterLetters >>> index, Words.LOW_BITS) * (HEX_RUN - DECIMAL_RUN);
            long word = (LittleEndian.getLong(bytes, offset + index) & ~(inRun * 0xFF)) | symbols;
            long kept = Long.expand(keptBytes >>> index, Words.LOW_BITS);
            LittleEndian.putLong(shape, shapeLength, Long.compress(word, kept * 0xFF));
            shapeLength += Long.bitCount(kept);
        }
        return shapeLength;
    }

    /** Extends each of {@code bits}, which are within {@code runs}, to the high end of its run, as a carry does. */
    private static long extendBits(long bits, long runs) {
        return (((runs + bits) ^ runs) | bits) & runs;
    }
}
