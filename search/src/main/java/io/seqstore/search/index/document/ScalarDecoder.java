package io.seqstore.search.index.document;

import io.seqstore.common.column.ByteStrings;
import io.seqstore.common.column.Column;
import io.seqstore.common.column.TokenKind;
import io.seqstore.common.column.ValueEncoding;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.document.JsonScalar.ScalarType;
import java.math.BigInteger;
import java.nio.CharBuffer;
import java.util.HexFormat;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.UnicodeUtil;

/** Converts valid JSON tokens to scalars. A result is valid until the next call. */
final class ScalarDecoder {
    private static final int MAX_EXACT_DIGITS = 18;
    private static final byte[] NULL_TEXT = JsonScalar.ofString("null").bytes;

    private final JsonScalar scalar = new JsonScalar();
    private final CharBuffer escapedCharacters = CharBuffer.allocate(2);
    private final Timestamps timestamps = new Timestamps();
    private final byte[] numericText = new byte[Column.MAX_NUMERIC_TEXT_BYTES + Words.PADDING_BYTES];
    private byte[] text = new byte[0];

    JsonScalar decodeNull() {
        scalar.setValue(ScalarType.NULL, NULL_TEXT, 0, "null".length());
        return scalar;
    }

    /** {@code kind} must have text. */
    JsonScalar decodeValue(TokenKind kind, Column column, int valueIndex) {
        if (column.isNumeric()) {
            return decodeToken(kind, numericText, 0, column.writeValue(valueIndex, timestamps, numericText, 0));
        }
        return decodeEntry(
                kind,
                column.getStrings(),
                column.getType() == ValueEncoding.DICTIONARY ? column.getOrdinals()[valueIndex] : valueIndex);
    }

    JsonScalar decodeEntry(TokenKind kind, ByteStrings strings, int entry) {
        return decodeToken(kind, strings.getBytes(), strings.getStart(entry), strings.getEnd(entry));
    }

    /** The range is padded, and a string has no quotes. */
    JsonScalar decodeToken(TokenKind kind, byte[] bytes, int start, int end) {
        if (kind == TokenKind.STRING) {
            return decodeString(bytes, start, Words.findByte(bytes, start, end, '\\'), end);
        }
        if (kind == TokenKind.BOOLEAN) {
            scalar.setValue(ScalarType.BOOLEAN, bytes, start, end - start);
            return scalar;
        }
        // In a column, the next value could continue the number.
        text = ArrayUtil.growNoCopy(text, end - start + Words.PADDING_BYTES);
        text[Words.copyBytes(bytes, start, text, 0, end - start)] = ',';
        return decodeNumber(text, 0);
    }

    /** {@code firstBackslash} is at least {@code end} if there is none. */
    JsonScalar decodeString(byte[] bytes, int start, int firstBackslash, int end) {
        if (firstBackslash >= end) {
            scalar.setValue(ScalarType.STRING, bytes, start, end - start);
            return scalar;
        }
        int backslash = firstBackslash;
        // No escape sequence is shorter than its UTF-8 encoding.
        text = ArrayUtil.growNoCopy(text, end - start + DocumentSink.PADDING_BYTES);
        int length = 0;
        int position = start;
        while (backslash < end) {
            System.arraycopy(bytes, position, text, length, backslash - position);
            length += backslash - position;
            byte escape = bytes[backslash + 1];
            position = backslash + 2;
            if (escape == 'u') {
                int characterCount = parseUnicodeEscape(bytes, position, end);
                length = UnicodeUtil.UTF16toUTF8(escapedCharacters, 0, characterCount, text, length);
                position += 6 * characterCount - 2;
            } else {
                text[length++] = switch (escape) {
                    case 'n' -> '\n';
                    case 't' -> '\t';
                    case 'r' -> '\r';
                    case 'b' -> '\b';
                    case 'f' -> '\f';
                    default -> escape;
                };
            }
            backslash = Words.findByte(bytes, position, end, '\\');
        }
        System.arraycopy(bytes, position, text, length, end - position);
        scalar.setValue(ScalarType.STRING, text, 0, length + end - position);
        scalar.hasEscapes = true;
        return scalar;
    }

    /** Fills {@link #escapedCharacters}, and returns 2 for a surrogate pair. An unpaired one becomes U+FFFD, as in Lucene. */
    private int parseUnicodeEscape(byte[] bytes, int digitsStart, int end) {
        char first = parseCodeUnit(bytes, digitsStart);
        escapedCharacters.put(0, first);
        int next = digitsStart + 4;
        if (next < end
                && bytes[next] == '\\'
                && bytes[next + 1] == 'u'
                && Character.isSurrogatePair(first, parseCodeUnit(bytes, next + 2))) {
            escapedCharacters.put(1, parseCodeUnit(bytes, next + 2));
            return 2;
        }
        return 1;
    }

    private static char parseCodeUnit(byte[] bytes, int offset) {
        int value = 0;
        for (int index = offset; index < offset + 4; index++) {
            value = (value << 4) | HexFormat.fromHexDigit(bytes[index]);
        }
        return (char) value;
    }

    /** A byte that no number has must follow the number at {@code start}. */
    JsonScalar decodeNumber(byte[] bytes, int start) {
        int firstDigit = bytes[start] == '-' ? start + 1 : start;
        int end = firstDigit;
        long value = 0;
        int digitCount;
        do {
            long word = LittleEndian.getLong(bytes, end);
            digitCount = DecimalDigits.countLeadingDigits(word);
            value = DecimalDigits.appendDigits(value, word, digitCount);
            end += digitCount;
        } while (digitCount == Long.BYTES && DecimalDigits.isDigit(bytes[end]));
        int integerEnd = end;
        if (bytes[end] == '.' || (bytes[end] | 0x20) == 'e') {
            while (DecimalDigits.isNumberCharacter(bytes[end])) {
                end++;
            }
        }
        scalar.setValue(end == integerEnd ? ScalarType.INTEGER : ScalarType.DECIMAL, bytes, start, end - start);
        scalar.longValue = firstDigit == start ? value : -value;
        if (end == integerEnd
                && end - firstDigit > MAX_EXACT_DIGITS
                && (end - firstDigit > MAX_EXACT_DIGITS + 1
                        || new BigInteger(scalar.getText()).bitLength() >= Long.SIZE)) {
            scalar.type = ScalarType.DECIMAL;
        }
        return scalar;
    }
}
