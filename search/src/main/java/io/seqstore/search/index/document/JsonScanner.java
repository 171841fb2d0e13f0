package io.seqstore.search.index.document;

import io.seqstore.common.column.TokenKind;
import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;

/** A cursor over JSON that the write path has already validated. It checks no syntax and creates no strings. */
final class JsonScanner {
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private final ScalarDecoder decoder = new ScalarDecoder();
    private byte[] bytes = new byte[0];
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
            return readString();
        }
        int start = position;
        if (token <= '9') {
            JsonScalar number = decoder.decodeNumber(bytes, start);
            position += number.length;
            return number;
        }
        position += token == 'f' ? "false".length() : "true".length();
        return token == 'n' ? decoder.decodeNull() : decoder.decodeToken(TokenKind.BOOLEAN, bytes, start, position);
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

    private JsonScalar readString() {
        int start = position + 1;
        int end = findQuoteOrBackslash(start);
        int firstBackslash = end;
        while (bytes[end] != '"') {
            end = findQuoteOrBackslash(end + 2);
        }
        position = end + 1;
        return decoder.decodeString(bytes, start, firstBackslash, end);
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
}
