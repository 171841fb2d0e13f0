package io.seqstore.common.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Generated ids: 20 characters of {@link RequestId} and 3 of item index, in a URL-safe alphabet that sorts by time. */
public final class GeneratedIds {
    public static final int PREFIX_LENGTH = 20;
    public static final int ID_LENGTH = 23;

    /** The most items that one {@link WriteRequest} may hold; less than the replication window. */
    public static final int MAX_ITEM_COUNT = 1 << 15;

    private static final byte[] ALPHABET =
            "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz".getBytes(US_ASCII);
    private static final byte[] DIGIT_VALUES = new byte[128];

    static {
        Arrays.fill(DIGIT_VALUES, (byte) -1);
        for (int digit = 0; digit < ALPHABET.length; digit++) {
            DIGIT_VALUES[ALPHABET[digit]] = (byte) digit;
        }
    }

    /** The parts of a generated id. */
    public record ParsedId(RequestId requestId, int itemIndex) {}

    private GeneratedIds() {}

    public static String formatId(RequestId requestId, int itemIndex) {
        byte[] characters = new byte[ID_LENGTH];
        writeId(requestId, itemIndex, characters, 0);
        return new String(characters, US_ASCII);
    }

    /** Writes {@link #ID_LENGTH} ASCII characters, none of which needs escaping in JSON. */
    public static void writeId(RequestId requestId, int itemIndex, byte[] target, int offset) {
        writeDigits((requestId.high() << 4) | (requestId.low() >>> 60), target, offset, 10);
        writeDigits(requestId.low(), target, offset + 10, 10);
        writeSuffix(itemIndex, target, offset);
    }

    /** Completes the id at {@code offset}, whose first {@link #PREFIX_LENGTH} characters are those of its request. */
    public static void writeSuffix(int itemIndex, byte[] target, int offset) {
        writeDigits(itemIndex, target, offset + PREFIX_LENGTH, ID_LENGTH - PREFIX_LENGTH);
    }

    /** Returns null unless {@code id} has the generated form. A client may supply such an id, as an import does. */
    public static @Nullable ParsedId parseId(String id) {
        if (id.length() != ID_LENGTH) {
            return null;
        }
        long upper = parseDigits(id, 0, 10);
        long lower = parseDigits(id, 10, PREFIX_LENGTH);
        long itemIndex = parseDigits(id, PREFIX_LENGTH, ID_LENGTH);
        if ((upper | lower | itemIndex) < 0 || itemIndex >= MAX_ITEM_COUNT) {
            return null;
        }
        RequestId requestId = new RequestId(upper >>> 4, (upper << 60) | lower);
        return requestId.hasValidCheckBits() ? new ParsedId(requestId, (int) itemIndex) : null;
    }

    private static void writeDigits(long value, byte[] target, int offset, int digitCount) {
        for (int index = 0; index < digitCount; index++) {
            target[offset + index] = ALPHABET[(int) (value >>> (6 * (digitCount - 1 - index))) & 63];
        }
    }

    /** Returns -1 if a character is outside the alphabet. */
    private static long parseDigits(String id, int start, int end) {
        long value = 0;
        for (int index = start; index < end; index++) {
            char character = id.charAt(index);
            if (character >= DIGIT_VALUES.length || DIGIT_VALUES[character] < 0) {
                return -1;
            }
            value = (value << 6) | DIGIT_VALUES[character];
        }
        return value;
    }
}
