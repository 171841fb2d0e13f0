package io.seqstore.search.index.format;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The shape of a token keeps its bytes, but replaces each run of lowercase hexadecimal digits that has a decimal one by a symbol.
 * A field lists the few shapes of its hashed tokens, so that a pattern that fits none of them reads no source.
 *
 * <p>Words such as "added" fit any hexadecimal run. So the <i>grams</i> of a token, which are its runs of four letters from a to f, are
 * hashed as tokens are. One in 50 digits of a random run starts one.
 */
public final class TokenShapes {
    static final int MAX_SHAPE_BYTES = 64;
    static final int GRAM_LENGTH = 4;

    // No digit of a token remains in its shape, so digits are free to be the symbols.
    static final byte DECIMAL_RUN = '0';
    static final byte HEX_RUN = '1';

    private static final int DIGIT = 1;
    private static final int HEX_LETTER = 2;
    private static final byte[] CLASSES = new byte[1 << Byte.SIZE];

    static {
        Arrays.fill(CLASSES, '0', '9' + 1, (byte) DIGIT);
        Arrays.fill(CLASSES, 'a', 'f' + 1, (byte) HEX_LETTER);
    }

    private TokenShapes() {}

    /** Only a token with a digit can be hashed. */
    public static boolean hasDigit(byte[] bytes, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            if (CLASSES[bytes[index] & 0xFF] == DIGIT) {
                return true;
            }
        }
        return false;
    }

    /** Stores the shape in {@code target}, which has room for {@code length} bytes, and returns its length. */
    static int computeShape(byte[] bytes, int offset, int length, byte[] target) {
        int end = offset + length;
        int shapeLength = 0;
        int index = offset;
        while (index < end) {
            int runStart = index;
            int classes = 0;
            for (; index < end && CLASSES[bytes[index] & 0xFF] != 0; index++) {
                classes |= CLASSES[bytes[index] & 0xFF];
            }
            if ((classes & DIGIT) != 0) {
                target[shapeLength++] = classes == DIGIT ? DECIMAL_RUN : HEX_RUN;
            } else {
                while (runStart < index) {
                    target[shapeLength++] = bytes[runStart++];
                }
            }
            if (index < end) {
                target[shapeLength++] = bytes[index++];
            }
        }
        return shapeLength;
    }

    /** Passes the hash of each gram of a token to {@code consumer}. */
    static void forEachGram(byte[] bytes, int offset, int length, IntConsumer consumer) {
        int letterCount = 0;
        for (int index = offset; index < offset + length; index++) {
            letterCount = (letterCount + 1) * (CLASSES[bytes[index] & 0xFF] / HEX_LETTER);
            if (letterCount >= GRAM_LENGTH) {
                consumer.accept(TokenHashes.computeHash(bytes, index + 1 - GRAM_LENGTH, GRAM_LENGTH));
            }
        }
    }
}
