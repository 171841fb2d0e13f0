package io.seqstore.search.index.format;

/** Converts between eight lowercase hexadecimal digits in a little-endian word and their 32 bits. */
final class HexDigits {
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long NIBBLES = 15 * LOW_BITS;

    private HexDigits() {}

    /** Returns whether all {@code length} bytes are such digits. {@code bytes} must be padded. */
    static boolean hasOnlyDigits(byte[] bytes, int offset, int length) {
        long differences = 0;
        int index = 0;
        do {
            long word = TermBytes.loadWord(bytes, offset + index, length - index);
            differences |= word ^ (formatNibbles(parseNibbles(word)) & TermBytes.getByteMask(length - index));
            index += Long.BYTES;
        } while (index < length);
        return differences == 0;
    }

    static int packDigits(long word) {
        return (int) Long.compress(parseNibbles(word), NIBBLES);
    }

    static long unpackDigits(long packed) {
        return formatNibbles(Long.expand(packed, NIBBLES));
    }

    private static long parseNibbles(long word) {
        return ((word & NIBBLES) + 9 * ((word >>> 6) & LOW_BITS)) & NIBBLES;
    }

    private static long formatNibbles(long nibbles) {
        long letters = ((nibbles + 6 * LOW_BITS) >>> 4) & LOW_BITS;
        return nibbles + '0' * LOW_BITS + ('a' - '9' - 1) * letters;
    }
}
