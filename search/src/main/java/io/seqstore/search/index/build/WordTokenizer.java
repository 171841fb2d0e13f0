package io.seqstore.search.index.build;

import static io.seqstore.common.column.bytes.Words.HIGH_BITS;
import static io.seqstore.common.column.bytes.Words.LOW_BITS;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.format.TermBytes;
import java.util.Arrays;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/**
 * Produces exactly the tokens of Lucene's {@link StandardAnalyzer} for common text, and declines the rest. Under Unicode's word break
 * rules, whether an ASCII character is inside a token depends only on its class and those of its two neighbors. So texts are
 * copied to a page, with other characters replaced by ASCII equivalents, and loops without branches classify 8 bytes at a time.
 */
final class WordTokenizer {
    static final int MAX_PAGE_BYTES = 8 << 10;

    private static final int MAX_TOKEN_BYTES = StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH - 3;
    private static final int MAX_TEXT_COUNT = 256;
    private static final int PAGE_CAPACITY = 2 * MAX_PAGE_BYTES + 2 * Long.SIZE;

    // The bit of each class in a byte of `classes`.
    private static final int UNDERSCORE = 0;
    private static final int LETTER = 1;
    private static final int DIGIT = 2;
    private static final int JOINS_LETTERS = 3;
    private static final int JOINS_DIGITS = 4;

    /** The lowercased texts, each followed by a space, and then padding. */
    final byte[] text = new byte[PAGE_CAPACITY];

    /** The start and end offset in {@link #text} of each token. */
    final int[] boundaries = new int[PAGE_CAPACITY];

    /** For each text, the number of tokens up to its end. */
    final int[] tokenEnds = new int[MAX_TEXT_COUNT];

    /** The ASCII equivalent of each byte of {@link #text}. */
    private final byte[] equivalents = new byte[PAGE_CAPACITY];

    /** The classes of each word of {@link #equivalents}, between two empty words. */
    private final long[] classes = new long[PAGE_CAPACITY / Long.BYTES + 2];

    /** For each word, the lowest bit of each byte that is inside a token. */
    private final long[] tokenBytes = new long[classes.length];

    // For each 64 bytes: those at which a token starts or has ended, and the number of earlier ones.
    private final long[] boundaryMasks = new long[PAGE_CAPACITY / Long.SIZE];
    private final int[] boundaryCounts = new int[boundaryMasks.length];

    /**
     * Tokenizes up to {@code maxCount} texts from the text {@code first} on, and returns their number. It is 0 if the first
     * needs the analyzer. The starts and ends of the texts in the padded {@code source} alternate in {@code bounds}.
     */
    int tokenizeTexts(byte[] source, int[] bounds, int first, int maxCount) {
        int textCount = 0;
        int length = 0;
        while (textCount < Math.min(maxCount, MAX_TEXT_COUNT)) {
            int start = bounds[2 * (first + textCount)];
            int end = bounds[2 * (first + textCount) + 1];
            int textEnd = end - start > MAX_PAGE_BYTES - length
                    ? -1
                    : copyLowercaseAscii(source, start, end, length)
                            ? length + end - start
                            : copyLowercaseUnicode(source, start, end, length);
            if (textEnd < 0) {
                break;
            }
            putWords(textEnd, ' ', ' ');
            tokenEnds[textCount++] = textEnd;
            length = textEnd + 1;
        }
        if (textCount == 0) {
            return 0;
        }
        int maskCount = Math.ceilDiv(length, Long.SIZE);
        Arrays.fill(equivalents, length, maskCount * Long.SIZE, (byte) 0);
        classifyWords(maskCount * Long.BYTES);
        joinClasses(maskCount * Long.BYTES);
        int tokenCount = findBoundaries(maskCount) / 2;
        for (int index = 0; index < textCount; index++) {
            int end = tokenEnds[index];
            tokenEnds[index] = (boundaryCounts[end >>> 6] + Long.bitCount(boundaryMasks[end >>> 6] << ~end)) / 2;
        }
        return hasOnlyPlainTokens(tokenCount) ? textCount : filterTokens(textCount);
    }

    /** Also fills {@link #equivalents}, and inserts spaces around ideographs and katakana. Returns the end in the page, or -1. */
    private int copyLowercaseUnicode(byte[] source, int start, int end, int pageOffset) {
        int length = pageOffset;
        int katakanaEnd = -1;
        int position = start;
        while (position < end) {
            long word = LittleEndian.getLong(source, position);
            int asciiCount = Math.min(end - position, Long.numberOfTrailingZeros(word & HIGH_BITS) >>> 3);
            if (asciiCount > 0) {
                putWords(length, convertToLowercase(word), convertToLowercase(word));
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

    /** Returns false if the text is not ASCII. */
    private boolean copyLowercaseAscii(byte[] source, int start, int end, int pageOffset) {
        long union = 0;
        int tailOffset = (end - start) & -Long.BYTES;
        for (int index = 0; index < tailOffset; index += Long.BYTES) {
            long word = LittleEndian.getLong(source, start + index);
            union |= word;
            putWords(pageOffset + index, convertToLowercase(word), convertToLowercase(word));
        }
        long tail = TermBytes.loadWord(source, start + tailOffset, end - start - tailOffset);
        putWords(pageOffset + tailOffset, convertToLowercase(tail), convertToLowercase(tail));
        return ((union | tail) & HIGH_BITS) == 0;
    }

    private static long convertToLowercase(long word) {
        return word | (markAsciiRange(word, 'A', 'Z') >>> 2);
    }

    /** Returns the high bit of each byte that is in the inclusive range. A byte above 127 can change the later ones. */
    private static long markAsciiRange(long word, char first, char last) {
        return (word + LOW_BITS * (128 - first)) & ~(word + LOW_BITS * (127 - last)) & HIGH_BITS;
    }

    /** Returns the high bit of each ASCII byte that differs from {@code character}, and any other bits. */
    private static long markOthers(long word, char character) {
        return (word ^ (LOW_BITS * character)) + LOW_BITS * 127;
    }

    /** The compiler uses vector instructions only for a short loop, so each adds a few classes. */
    private void classifyWords(int wordCount) {
        byte[] bytes = equivalents;
        long[] target = classes;
        for (int index = 0; index < wordCount; index++) {
            long word = LittleEndian.getLong(bytes, index * Long.BYTES);
            target[index + 1] =
                    markAsciiRange(word, 'a', 'z') >>> (7 - LETTER) | markAsciiRange(word, '0', '9') >>> (7 - DIGIT);
        }
        for (int index = 0; index < wordCount; index++) {
            long word = LittleEndian.getLong(bytes, index * Long.BYTES);
            long joinsEither = ~(markOthers(word, '.') & markOthers(word, '\'')) & HIGH_BITS;
            target[index + 1] |= joinsEither >>> (7 - JOINS_LETTERS) | joinsEither >>> (7 - JOINS_DIGITS);
        }
        for (int index = 0; index < wordCount; index++) {
            long word = LittleEndian.getLong(bytes, index * Long.BYTES);
            target[index + 1] |= (~(markOthers(word, ',') & markOthers(word, ';')) & HIGH_BITS) >>> (7 - JOINS_DIGITS);
        }
        for (int index = 0; index < wordCount; index++) {
            long word = LittleEndian.getLong(bytes, index * Long.BYTES);
            target[index + 1] |= (~markOthers(word, ':') & HIGH_BITS) >>> (7 - JOINS_LETTERS)
                    | (~markOthers(word, '_') & HIGH_BITS) >>> (7 - UNDERSCORE);
        }
        target[wordCount + 1] = 0;
    }

    private void joinClasses(int wordCount) {
        for (int index = 0; index < wordCount; index++) {
            long word = classes[index + 1];
            long neighbors =
                    (word << Byte.SIZE | classes[index] >>> 56) & (word >>> Byte.SIZE | classes[index + 2] << 56);
            long inToken = word | (neighbors & (word >>> (JOINS_LETTERS - LETTER)));
            tokenBytes[index] = inToken >>> UNDERSCORE | inToken >>> LETTER | inToken >>> DIGIT;
        }
    }

    /** Returns the number of boundaries. */
    private int findBoundaries(int maskCount) {
        int count = 0;
        long previousBit = 0;
        for (int index = 0; index < maskCount; index++) {
            long inToken = 0;
            for (int word = 0; word < Long.BYTES; word++) {
                inToken |= Long.compress(tokenBytes[index * Long.BYTES + word], LOW_BITS) << (word * Byte.SIZE);
            }
            long mask = inToken ^ (inToken << 1 | previousBit);
            previousBit = inToken >>> 63;
            boundaryMasks[index] = mask;
            boundaryCounts[index] = count;
            count = storeBoundaries(mask, index * Long.SIZE, count);
        }
        return count;
    }

    /** It stores 8 at a time, so that the branch is predictable. */
    private int storeBoundaries(long mask, int base, int count) {
        int end = count + Long.bitCount(mask);
        long remaining = mask;
        int[] offsets = boundaries;
        int next = count;
        do {
            for (int index = 0; index < 8; index++) {
                offsets[next + index] = base + Long.numberOfTrailingZeros(remaining);
                remaining &= remaining - 1;
            }
            next += 8;
        } while (remaining != 0);
        return end;
    }

    private boolean hasOnlyPlainTokens(int tokenCount) {
        int negativeUnion = 0;
        for (int index = 0; index < tokenCount; index++) {
            int start = boundaries[2 * index];
            negativeUnion |=
                    (MAX_TOKEN_BYTES - (boundaries[2 * index + 1] - start)) | (((text[start] & 0xFF) ^ '_') - 1);
        }
        return negativeUnion >= 0;
    }

    /** Removes runs of underscores, which are no tokens. Returns the number of texts before a token that the analyzer would split. */
    private int filterTokens(int textCount) {
        int keptCount = 0;
        int token = 0;
        for (int index = 0; index < textCount; index++) {
            for (; token < tokenEnds[index]; token++) {
                int start = boundaries[2 * token];
                int end = boundaries[2 * token + 1];
                if (end - start > MAX_TOKEN_BYTES) {
                    return index;
                }
                if (hasOtherThanUnderscores(start, end)) {
                    boundaries[2 * keptCount] = start;
                    boundaries[2 * keptCount++ + 1] = end;
                }
            }
            tokenEnds[index] = keptCount;
        }
        return textCount;
    }

    private boolean hasOtherThanUnderscores(int start, int end) {
        int index = start;
        while (index < end && text[index] == '_') {
            index++;
        }
        return index < end;
    }
}
