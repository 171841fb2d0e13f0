package io.seqstore.search.index.document;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.document.JsonScalar.ScalarType;
import java.math.BigInteger;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.UnicodeUtil;

/** A cursor over JSON that the write path has already validated. It checks no syntax and creates no strings. */
final class JsonScanner {
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int MAX_EXACT_DIGITS = 18;

    private final JsonScalar scalar = new JsonScalar();
    private final CharBuffer escapedCharacters = CharBuffer.allocate(2);
    private byte[] unescaped = new byte[0];
    private byte[] bytes = unescaped;
    private int position;

    void reset(byte[] source, int offset, int length) {
        int paddedEnd = offset + length + DocumentSink.PADDING_BYTES;
        boolean padded = paddedEnd <= source.length;
        bytes = padded ? source : Arrays.copyOfRange(source, offset, paddedEnd);
        position = padded ? offset : 0;
    }

    /** Skips whitespace and returns the next byte without consuming it. */
    byte peekToken() {
        byte token = bytes[position];
        while (token <= ' ') {
            token = bytes[++position];
        }
        return token;
    }

    /** Consumes and returns a structural character. */
    byte readToken() {
        byte token = peekToken();
        position++;
        return token;
    }

    /** Consumes the quoted member name and colon of {@code node} if they are next. */
    boolean skipKey(PathNode node) {
        int length = node.key.length;
        long difference = ((LittleEndian.getLong(bytes, position) ^ node.firstKeyWord) & node.firstKeyMask)
                | ((LittleEndian.getLong(bytes, position + Long.BYTES) ^ node.secondKeyWord) & node.secondKeyMask);
        if (difference != 0
                || (length > 2 * Long.BYTES
                        && !Arrays.equals(
                                node.key, 0, length, bytes, position, Math.min(bytes.length, position + length)))) {
            return false;
        }
        position += length;
        return true;
    }

    /** Reads the scalar that begins with the peeked {@code token}. The result is valid until the next read. */
    JsonScalar readScalar(byte token) {
        if (token == '"') {
            readString();
        } else if (token <= '9') {
            readNumber();
        } else {
            int length = token == 'f' ? "false".length() : "true".length();
            scalar.setValue(token == 'n' ? ScalarType.NULL : ScalarType.BOOLEAN, bytes, position, length);
            position += length;
        }
        return scalar;
    }

    void skipValue() {
        int depth = 0;
        do {
            byte token = peekToken();
            switch (token) {
                case '{', '[' -> depth++;
                case '}', ']' -> depth--;
                case ',', ':' -> {}
                default -> {
                    readScalar(token);
                    continue;
                }
            }
            position++;
        } while (depth > 0);
    }

    private void readString() {
        int start = position + 1;
        int end = findQuoteOrBackslash(start);
        if (bytes[end] == '"') {
            scalar.setValue(ScalarType.STRING, bytes, start, end - start);
            position = end + 1;
        } else {
            readEscapedString(start);
        }
    }

    private int findQuoteOrBackslash(int start) {
        for (int index = start; ; index += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, index);
            long matches = (((word ^ (LOW_BITS * '"')) - LOW_BITS) | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
                    & ~word
                    & HIGH_BITS;
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >>> 3);
            }
        }
    }

    private void readEscapedString(int start) {
        position = start;
        int length = 0;
        while (true) {
            int end = findQuoteOrBackslash(position);
            unescaped = ArrayUtil.grow(unescaped, length + end - position + DocumentSink.PADDING_BYTES);
            System.arraycopy(bytes, position, unescaped, length, end - position);
            length += end - position;
            position = end + 1;
            if (bytes[end] == '"') {
                scalar.setValue(ScalarType.STRING, unescaped, 0, length);
                return;
            }
            byte escape = bytes[position++];
            if (escape == 'u') {
                length = appendUnicodeEscape(length);
            } else {
                unescaped[length++] = switch (escape) {
                    case 'n' -> '\n';
                    case 't' -> '\t';
                    case 'r' -> '\r';
                    case 'b' -> '\b';
                    case 'f' -> '\f';
                    default -> escape;
                };
            }
        }
    }

    /** An unpaired surrogate becomes U+FFFD, as in Lucene. Returns the new length. */
    private int appendUnicodeEscape(int length) {
        char first = parseCodeUnit(position);
        position += 4;
        escapedCharacters.put(0, first);
        int characterCount = 1;
        if (bytes[position] == '\\'
                && bytes[position + 1] == 'u'
                && Character.isSurrogatePair(first, parseCodeUnit(position + 2))) {
            escapedCharacters.put(characterCount++, parseCodeUnit(position + 2));
            position += 6;
        }
        return UnicodeUtil.UTF16toUTF8(escapedCharacters, 0, characterCount, unescaped, length);
    }

    private char parseCodeUnit(int offset) {
        int value = 0;
        for (int index = offset; index < offset + 4; index++) {
            value = (value << 4) | HexFormat.fromHexDigit(bytes[index]);
        }
        return (char) value;
    }

    private void readNumber() {
        int start = position;
        int firstDigit = bytes[start] == '-' ? start + 1 : start;
        int end = firstDigit;
        long value = 0;
        int digitCount;
        do {
            long word = LittleEndian.getLong(bytes, end);
            digitCount = Digits.countLeadingDigits(word);
            value = Digits.appendDigits(value, word, digitCount);
            end += digitCount;
        } while (digitCount == Long.BYTES && Digits.isDigit(bytes[end]));
        int integerEnd = end;
        if (bytes[end] == '.' || (bytes[end] | 0x20) == 'e') {
            while (Digits.isNumberCharacter(bytes[end])) {
                end++;
            }
        }
        position = end;
        scalar.setValue(end == integerEnd ? ScalarType.INTEGER : ScalarType.DECIMAL, bytes, start, end - start);
        scalar.longValue = firstDigit == start ? value : -value;
        if (end == integerEnd
                && end - firstDigit > MAX_EXACT_DIGITS
                && (end - firstDigit > MAX_EXACT_DIGITS + 1
                        || new BigInteger(scalar.getText()).bitLength() >= Long.SIZE)) {
            scalar.type = ScalarType.DECIMAL;
        }
    }
}
