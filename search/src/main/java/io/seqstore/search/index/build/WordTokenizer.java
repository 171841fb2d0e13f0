package io.seqstore.search.index.build;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.format.TermBytes;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/**
 * Produces exactly the tokens of Lucene's {@link StandardAnalyzer} for common text, and declines the rest. Under Unicode's word break
 * rules, whether an ASCII character is inside a token depends only on its class and those of its two neighbors. One table
 * lookup per byte therefore finds the boundaries, without a branch. Other characters are first replaced by ASCII equivalents.
 */
final class WordTokenizer {
    static final int MAX_TEXT_BYTES = 8 << 10;

    private static final int SEPARATOR = 0;
    private static final int LETTER = 1;
    private static final int DIGIT = 2;
    private static final int UNDERSCORE = 3;
    private static final int JOINS_LETTERS = 4;
    private static final int JOINS_DIGITS = 5;
    private static final int JOINS_EITHER = 6;
    private static final int CLASS_BITS = 3;
    private static final int WINDOW_MASK = (1 << (4 * CLASS_BITS)) - 1;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private static final byte[] CLASSES = new byte[256];

    /** For the classes of four consecutive characters: 1 if a token starts or ends between the middle two. */
    private static final byte[] IS_BOUNDARY = new byte[WINDOW_MASK + 1];

    static {
        for (int character = 0; character < 128; character++) {
            CLASSES[character] = (byte)
                    switch (character) {
                        case '_' -> UNDERSCORE;
                        case ':' -> JOINS_LETTERS;
                        case ',', ';' -> JOINS_DIGITS;
                        case '.', '\'' -> JOINS_EITHER;
                        case '0', '1', '2', '3', '4', '5', '6', '7', '8', '9' -> DIGIT;
                        default -> Character.isLetter(character) ? LETTER : SEPARATOR;
                    };
        }
        for (int window = 0; window <= WINDOW_MASK; window++) {
            IS_BOUNDARY[window] = (byte) (isMiddleInToken(window >>> CLASS_BITS) == isMiddleInToken(window) ? 0 : 1);
        }
    }

    /** The lowercased text, followed by padding. */
    final byte[] text = new byte[2 * MAX_TEXT_BYTES + 32];

    /** The start and end offset in {@link #text} of each token. */
    final int[] boundaries = new int[2 * MAX_TEXT_BYTES];

    /** For non-ASCII text: the ASCII equivalent of each byte of {@link #text}. */
    private final byte[] equivalents = new byte[text.length];

    private static boolean isMiddleInToken(int window) {
        int previous = (window >>> (2 * CLASS_BITS)) & 7;
        int next = window & 7;
        return switch ((window >>> CLASS_BITS) & 7) {
            case LETTER, DIGIT, UNDERSCORE -> true;
            case JOINS_LETTERS -> previous == LETTER && next == LETTER;
            case JOINS_DIGITS -> previous == DIGIT && next == DIGIT;
            case JOINS_EITHER -> previous == next && (next == LETTER || next == DIGIT);
            default -> false;
        };
    }

    /** Returns the number of tokens, or -1 if the text needs the analyzer. {@code source} must be padded. */
    int tokenizeText(byte[] source, int offset, int length) {
        if (length > MAX_TEXT_BYTES) {
            return -1;
        }
        if (copyLowercaseAscii(source, offset, length)) {
            return filterTokens(findBoundaries(text, length));
        }
        int textLength = copyLowercaseUnicode(source, offset, offset + length);
        return textLength < 0 ? -1 : filterTokens(findBoundaries(equivalents, textLength));
    }

    /** Also fills {@link #equivalents}, and inserts spaces around ideographs and katakana. Returns the length, or -1. */
    private int copyLowercaseUnicode(byte[] source, int start, int end) {
        int length = 0;
        int katakanaEnd = -1;
        int position = start;
        while (position < end) {
            long word = LittleEndian.getLong(source, position);
            int asciiCount = Math.min(end - position, Long.numberOfTrailingZeros(word & HIGH_BITS) >>> 3);
            if (asciiCount > 0) {
                putWords(length, convertToLowercase(word), word);
                position += asciiCount;
                length += asciiCount;
                continue;
            }
            int byteCount = Integer.numberOfLeadingZeros(~(int) word << 24);
            char character =
                    (char) Integer.compress(Integer.reverseBytes((int) word), byteCount == 2 ? 0x1F3F0000 : 0x0F3F3F00);
            byte equivalent = UnicodeClasses.getClassOf(character);
            boolean katakana = equivalent == UnicodeClasses.KATAKANA;
            if (byteCount > 3
                    || equivalent == UnicodeClasses.UNSUPPORTED
                    || (equivalent == UnicodeClasses.JOINER
                            && length > 0
                            && Character.isLetterOrDigit(equivalents[length - 1]))
                    || (katakana
                            && (source[position + byteCount] == '_'
                                    || (position > start && source[position - 1] == '_')))) {
                return -1;
            }
            boolean isolated = katakana || equivalent == UnicodeClasses.IDEOGRAPH;
            if (katakana && position == katakanaEnd) {
                length--;
            } else if (isolated) {
                putWords(length++, ' ', ' ');
            }
            length += putCharacter(length, Character.toLowerCase(character), equivalent);
            if (isolated) {
                putWords(length++, ' ', ' ');
            }
            position += byteCount;
            katakanaEnd = katakana ? position : -1;
        }
        putWords(length, 0, 0);
        return length;
    }

    /** Stores the UTF-8 encoding and returns its length. */
    private int putCharacter(int offset, char character, byte equivalent) {
        int byteCount = character < 0x80 ? 1 : character < 0x800 ? 2 : 3;
        int bytes = switch (byteCount) {
            case 1 -> character << 24;
            case 2 -> 0xC0800000 | Integer.expand(character, 0x1F3F0000);
            default -> 0xE0808000 | Integer.expand(character, 0x0F3F3F00);
        };
        putWords(offset, Integer.reverseBytes(bytes), equivalent * LOW_BITS);
        return byteCount;
    }

    private void putWords(int offset, long textWord, long equivalentWord) {
        LittleEndian.putLong(text, offset, textWord);
        LittleEndian.putLong(equivalents, offset, equivalentWord);
    }

    private boolean copyLowercaseAscii(byte[] source, int offset, int length) {
        long union = 0;
        int tailOffset = length & -Long.BYTES;
        for (int index = 0; index < tailOffset; index += Long.BYTES) {
            long word = LittleEndian.getLong(source, offset + index);
            union |= word;
            LittleEndian.putLong(text, index, convertToLowercase(word));
        }
        long tail = TermBytes.loadWord(source, offset + tailOffset, length - tailOffset);
        LittleEndian.putLong(text, tailOffset, convertToLowercase(tail));
        LittleEndian.putLong(text, tailOffset + Long.BYTES, 0);
        return ((union | tail) & HIGH_BITS) == 0;
    }

    private static long convertToLowercase(long word) {
        long uppercase = (word + LOW_BITS * (128 - 'A')) & ~(word + LOW_BITS * (127 - 'Z')) & HIGH_BITS;
        return word | (uppercase >>> 2);
    }

    private int findBoundaries(byte[] characters, int length) {
        int[] offsets = boundaries;
        int count = 0;
        int window = CLASSES[characters[0] & 0xFF];
        for (int index = 0; index <= length; index++) {
            window = (window << CLASS_BITS) + CLASSES[characters[index + 1] & 0xFF];
            offsets[count] = index;
            count += IS_BOUNDARY[window & WINDOW_MASK];
        }
        return count;
    }

    /** Removes runs of underscores, which are no tokens, and declines tokens that the analyzer would split. */
    private int filterTokens(int boundaryCount) {
        int keptCount = 0;
        for (int index = 0; index < boundaryCount; index += 2) {
            int start = boundaries[index];
            int end = boundaries[index + 1];
            if (end - start >= StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH - 2) {
                return -1;
            }
            if (text[start] != '_' || hasOtherThanUnderscores(start, end)) {
                boundaries[keptCount++] = start;
                boundaries[keptCount++] = end;
            }
        }
        return keptCount / 2;
    }

    private boolean hasOtherThanUnderscores(int start, int end) {
        int index = start;
        while (index < end && text[index] == '_') {
            index++;
        }
        return index < end;
    }
}
