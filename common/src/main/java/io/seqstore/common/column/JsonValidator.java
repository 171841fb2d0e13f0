package io.seqstore.common.column;

import io.seqstore.common.StoreException;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import java.util.HexFormat;

/**
 * Checks that bytes are one RFC 8259 JSON object in well-formed UTF-8, without decoding or allocating. Strings, which
 * are most of a log document, are scanned eight bytes at a time. Everything that it accepts is within Jackson's default
 * limits, so a stored source can always be parsed later. For the same reason it makes one change, in place: an unpaired
 * surrogate in a field name becomes U+FFFD. Not thread-safe.
 */
public final class JsonValidator {
    public static final int MAX_DEPTH = 100;
    static final int MAX_NUMBER_LENGTH = 1000;
    static final int MAX_FIELD_NAME_BYTES = 32_000;

    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int END_OF_INPUT = 0;
    private static final byte[] REPLACEMENT_DIGITS = {'f', 'f', 'f', 'd'};

    private final byte[] bytes;
    private final int end;
    private final boolean isLineDelimited;
    private int documentStart;

    /** @param isLineDelimited whether a line feed ends a document, and is not whitespace */
    public JsonValidator(byte[] bytes, int end, boolean isLineDelimited) {
        this.bytes = bytes;
        this.end = end;
        this.isLineDelimited = isLineDelimited;
    }

    /**
     * Validates the document that begins at {@code start}.
     *
     * @return the position of the line feed that ends the document, or {@code end}
     * @throws StoreException 400 with the offset of the first invalid byte
     */
    public int validateDocument(int start) {
        documentStart = start;
        int position = skipWhitespace(start);
        if (peekByte(position) != '{') {
            throw createError(position, "a JSON object");
        }
        position = skipWhitespace(skipObject(position + 1, 1));
        if (position < end && bytes[position] != '\n') {
            throw createError(position, "the end of the document");
        }
        return position;
    }

    /** Returns the position after the UTF-8 byte order mark at {@code position}, if there is one. */
    public int skipByteOrderMark(int position) {
        boolean hasMark = peekByte(position) == (byte) 0xEF
                && peekByte(position + 1) == (byte) 0xBB
                && peekByte(position + 2) == (byte) 0xBF;
        return hasMark ? position + 3 : position;
    }

    int peekByte(int position) {
        return position < end ? bytes[position] : END_OF_INPUT;
    }

    int skipWhitespace(int position) {
        while (true) {
            int value = peekByte(position);
            if (value > ' '
                    || !(value == ' ' || value == '\r' || value == '\t' || (value == '\n' && !isLineDelimited))) {
                return position;
            }
            position++;
        }
    }

    private int skipObject(int position, int depth) {
        position = skipWhitespace(position);
        if (peekByte(position) == '}') {
            return position + 1;
        }
        while (true) {
            if (peekByte(position) != '"') {
                throw createError(position, "a field name in double quotes");
            }
            int nameEnd = skipString(position + 1, true);
            if (nameEnd - position - 2 > MAX_FIELD_NAME_BYTES) {
                throw createError(position, "a field name of at most " + MAX_FIELD_NAME_BYTES + " bytes");
            }
            position = skipWhitespace(nameEnd);
            if (peekByte(position) != ':') {
                throw createError(position, "':'");
            }
            position = skipWhitespace(position + 1);
            position = skipWhitespace(
                    peekByte(position) == '"' ? skipString(position + 1, false) : skipValue(position, depth));
            int separator = peekByte(position);
            if (separator == '}') {
                return position + 1;
            }
            if (separator != ',') {
                throw createError(position, "',' or '}'");
            }
            position = skipWhitespace(position + 1);
        }
    }

    private int skipArray(int position, int depth) {
        position = skipWhitespace(position);
        if (peekByte(position) == ']') {
            return position + 1;
        }
        while (true) {
            position = skipWhitespace(skipValue(position, depth));
            int separator = peekByte(position);
            if (separator == ']') {
                return position + 1;
            }
            if (separator != ',') {
                throw createError(position, "',' or ']'");
            }
            position = skipWhitespace(position + 1);
        }
    }

    private int skipValue(int position, int depth) {
        int first = peekByte(position);
        if (first == '{' || first == '[') {
            if (depth == MAX_DEPTH) {
                throw createError(position, "at most " + MAX_DEPTH + " levels of nesting");
            }
            return first == '{' ? skipObject(position + 1, depth + 1) : skipArray(position + 1, depth + 1);
        }
        return switch (first) {
            case '"' -> skipString(position + 1, false);
            case 't' -> skipLiteral(position, "true");
            case 'f' -> skipLiteral(position, "false");
            case 'n' -> skipLiteral(position, "null");
            default -> skipNumber(position);
        };
    }

    int skipLiteral(int position, String literal) {
        for (int i = 0; i < literal.length(); i++) {
            if (peekByte(position + i) != literal.charAt(i)) {
                throw createError(position + i, "'" + literal + "'");
            }
        }
        return position + literal.length();
    }

    int skipNumber(int start) {
        if (start <= end - 2 * Long.BYTES) {
            // Most numbers are short natural ones, which need no branch per digit.
            long word = LittleEndian.getLong(bytes, start);
            int digitCount = Words.findFirstMark(~Words.markRange(word, '0', '9') & HIGH_BITS);
            int next = bytes[start + digitCount];
            if (digitCount > 0 && ((byte) word != '0' || digitCount == 1) && (next == ',' || next == '}')) {
                return start + digitCount;
            }
        }
        return skipAnyNumber(start);
    }

    private int skipAnyNumber(int start) {
        int position = peekByte(start) == '-' ? start + 1 : start;
        position = peekByte(position) == '0' ? position + 1 : skipDigits(position, "a value");
        if (peekByte(position) == '.') {
            position = skipDigits(position + 1, "a digit");
        }
        if ((peekByte(position) | 0x20) == 'e') {
            int sign = peekByte(position + 1);
            position = skipDigits(position + (sign == '+' || sign == '-' ? 2 : 1), "an exponent");
        }
        if (position - start > MAX_NUMBER_LENGTH) {
            throw createError(start, "a number of at most " + MAX_NUMBER_LENGTH + " characters");
        }
        return position;
    }

    private int skipDigits(int start, String expected) {
        int position = start;
        while ((char) (peekByte(position) - '0') < 10) {
            position++;
        }
        if (position == start) {
            throw createError(position, expected);
        }
        return position;
    }

    /** Skips from the byte after an opening quote to the byte after the closing quote. */
    int skipString(int position, boolean isFieldName) {
        position = findSpecialByte(position);
        return peekByte(position) == '"' ? position + 1 : skipStringRemainder(position, isFieldName);
    }

    /** Advances to the first quote, backslash, control or non-ASCII byte. Stops early within 16 bytes of the end. */
    private int findSpecialByte(int start) {
        int position = start;
        while (position <= end - 2 * Long.BYTES) {
            long low = markSpecialBytes(LittleEndian.getLong(bytes, position));
            long high = markSpecialBytes(LittleEndian.getLong(bytes, position + Long.BYTES));
            if ((low | high) != 0) {
                return position + Words.findFirstMark(low, high);
            }
            position += 2 * Long.BYTES;
        }
        return position;
    }

    /** Each subtraction sets the high bit of a matching byte. A borrow only disturbs bytes after a match. */
    private static long markSpecialBytes(long word) {
        // Flipping one bit exchanges the quote and the space, so that the quote follows the control characters.
        return (((word ^ (LOW_BITS * ('"' ^ ' '))) - LOW_BITS * (' ' + 1))
                        | ((word ^ (LOW_BITS * '\\')) - LOW_BITS)
                        | word)
                & HIGH_BITS;
    }

    private int skipStringRemainder(int position, boolean isFieldName) {
        while (true) {
            int value = peekByte(position);
            if (value == '"') {
                return position + 1;
            } else if (value < 0) {
                position = skipMultibyteCharacter(position);
            } else if (value == '\\') {
                position = findSpecialByte(skipEscape(position + 1, isFieldName));
            } else if (value >= ' ') {
                position = findSpecialByte(position + 1);
            } else {
                throw createError(position, "a closing quote or an escaped control character");
            }
        }
    }

    private int skipEscape(int position, boolean isFieldName) {
        return switch (peekByte(position)) {
            case '"', '\\', '/', 'b', 'f', 'n', 'r', 't' -> position + 1;
            case 'u' -> {
                char codeUnit = parseCodeUnit(position + 1);
                if (!isFieldName || !Character.isSurrogate(codeUnit)) {
                    yield position + 5;
                }
                if (peekByte(position + 5) == '\\'
                        && peekByte(position + 6) == 'u'
                        && Character.isSurrogatePair(codeUnit, parseCodeUnit(position + 7))) {
                    yield position + 11;
                }
                System.arraycopy(REPLACEMENT_DIGITS, 0, bytes, position + 1, REPLACEMENT_DIGITS.length);
                yield position + 5;
            }
            default -> throw createError(position, "an escape character");
        };
    }

    private char parseCodeUnit(int start) {
        int codeUnit = 0;
        for (int position = start; position < start + 4; position++) {
            if (!HexFormat.isHexDigit(peekByte(position))) {
                throw createError(position, "a hexadecimal digit");
            }
            codeUnit = (codeUnit << 4) | HexFormat.fromHexDigit(bytes[position]);
        }
        return (char) codeUnit;
    }

    /** Follows table 3-7 of the Unicode standard: no overlong forms, no surrogates, nothing above U+10FFFF. */
    private int skipMultibyteCharacter(int position) {
        int lead = bytes[position] & 0xFF;
        int length = lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
        int second = peekByte(position + 1) & 0xFF;
        int minSecond = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
        int maxSecond = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
        boolean isValid = lead >= 0xC2 && lead <= 0xF4 && second >= minSecond && second <= maxSecond;
        for (int i = 2; i < length; i++) {
            isValid &= (peekByte(position + i) & 0xC0) == 0x80;
        }
        if (!isValid) {
            throw createError(position, "valid UTF-8");
        }
        return position + length;
    }

    private StoreException createError(int position, String expected) {
        int value = peekByte(position);
        String found = position >= end || (isLineDelimited && value == '\n')
                ? "the end of the input"
                : value >= ' '
                        ? "'" + (char) value + "'"
                        : "byte 0x" + HexFormat.of().toHexDigits((byte) value);
        return new StoreException(
                400,
                "document_parsing_exception",
                "failed to parse the document at byte offset " + (position - documentStart) + ": expected " + expected
                        + ", found " + found);
    }
}
