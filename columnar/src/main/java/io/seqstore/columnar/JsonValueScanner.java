package io.seqstore.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.wire.LittleEndian;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;

/**
 * Finds the scalar values of a JSON text, and their paths. It checks no syntax and accepts any bytes in a padded array.
 * Replacing a value with an empty string changes neither the other values nor their paths.
 */
final class JsonValueScanner {
    private static final int MAX_HASHED_KEYS = 8;
    private static final int MAX_HASHED_KEY_BYTES = 64;
    private static final int UNICODE_ESCAPE_BYTES = 6;
    private static final boolean[] DELIMITERS = new boolean[256];

    static {
        "{}[],:\" \t\r\n".chars().forEach(character -> DELIMITERS[character] = true);
    }

    /** Whether the container at each depth is an object. */
    private final BitSet objectDepths = new BitSet();

    /** The start and end of the current key of each open object, without quotes. */
    private int[] keyBounds = new int[32];

    private byte[] bytes = new byte[0];
    private int position;
    private int limit;
    private int depth;
    private int objectCount;
    private boolean inObject;
    private int valueStart;

    /** Returns the end of the string or unquoted token at {@code start}, or {@code start} if there is none. */
    static int findTokenEnd(byte[] bytes, int start, int limit) {
        int position = start;
        if (bytes[position] != '"') {
            while (position < limit && !DELIMITERS[bytes[position] & 0xFF]) {
                position++;
            }
            return position;
        }
        for (position++; position < limit; ) {
            long word = LittleEndian.getLong(bytes, position);
            long marks = Words.markFirstEqual(word, '"') | Words.markFirstEqual(word, '\\');
            if (marks == 0) {
                position += Long.BYTES;
                continue;
            }
            position += Words.findFirstMark(marks);
            if (bytes[position] == '"') {
                return Math.min(position + 1, limit);
            }
            position += 2;
        }
        return limit;
    }

    void reset(byte[] text, int start, int end) {
        bytes = text;
        position = start;
        limit = end;
        depth = 0;
        objectCount = 0;
        inObject = false;
    }

    /** Moves to the next value, and returns false if there is none. */
    boolean nextValue() {
        boolean expectsKey = false;
        while (position < limit) {
            switch (bytes[position]) {
                case '{', '[' -> {
                    openContainer(bytes[position++] == '{');
                    expectsKey = inObject;
                }
                case '}', ']' -> {
                    closeContainer();
                    expectsKey = false;
                    position++;
                }
                case ',' -> {
                    expectsKey = inObject;
                    position++;
                }
                case ':', ' ', '\t', '\r', '\n' -> position++;
                default -> {
                    valueStart = position;
                    position = findTokenEnd(bytes, position, limit);
                    if (!expectsKey) {
                        return true;
                    }
                    keyBounds[2 * objectCount - 2] = valueStart + 1;
                    keyBounds[2 * objectCount - 1] = Math.max(valueStart + 1, position - 1);
                    expectsKey = false;
                }
            }
        }
        return false;
    }

    int getValueStart() {
        return valueStart;
    }

    int getValueEnd() {
        return position;
    }

    /** Returns a hash of the current path. Different paths may collide. */
    long hashPath() {
        long hash = 0;
        for (int key = Math.max(0, objectCount - MAX_HASHED_KEYS); key < objectCount; key++) {
            int end = keyBounds[2 * key + 1];
            for (int offset = Math.max(keyBounds[2 * key], end - MAX_HASHED_KEY_BYTES); offset < end; offset++) {
                hash = (hash + bytes[offset]) * Words.HASH_MULTIPLIER;
            }
            hash = (hash + '.') * Words.HASH_MULTIPLIER;
        }
        return hash;
    }

    /** Returns whether the unescaped keys of the current path, joined by dots, equal the UTF-8 of {@code path}. */
    boolean matchesPath(byte[] path) {
        int matchedBytes = 0;
        for (int key = 0; key < objectCount; key++) {
            if (key > 0 && (matchedBytes == path.length || path[matchedBytes++] != '.')) {
                return false;
            }
            matchedBytes = matchKey(keyBounds[2 * key], keyBounds[2 * key + 1], path, matchedBytes);
            if (matchedBytes < 0) {
                return false;
            }
        }
        return matchedBytes == path.length;
    }

    /** Returns the end of the key in {@code path}, or -1 if {@code path} does not have it at {@code pathStart}. */
    private int matchKey(int start, int end, byte[] path, int pathStart) {
        int pathOffset = pathStart;
        for (int offset = start; offset < end; offset++) {
            if (bytes[offset] == '\\' && end - start <= (long) UNICODE_ESCAPE_BYTES * path.length) {
                byte[] key = unescapeKey(new String(bytes, start, end - start, UTF_8));
                int pathEnd = Math.min(pathStart + key.length, path.length);
                return Arrays.equals(key, 0, key.length, path, pathStart, pathEnd) ? pathEnd : -1;
            }
            if (pathOffset == path.length || path[pathOffset++] != bytes[offset]) {
                return -1;
            }
        }
        return pathOffset;
    }

    private static byte[] unescapeKey(String escaped) {
        StringBuilder key = new StringBuilder();
        for (int index = 0; index < escaped.length(); index++) {
            char character = escaped.charAt(index);
            if (character == '\\' && index + 1 < escaped.length()) {
                character = escaped.charAt(++index);
                int controlIndex = "bfnrt".indexOf(character);
                if (controlIndex >= 0) {
                    character = "\b\f\n\r\t".charAt(controlIndex);
                } else if (character == 'u'
                        && index + 4 < escaped.length()
                        && escaped.substring(index + 1, index + 5).chars().allMatch(HexFormat::isHexDigit)) {
                    character = (char) HexFormat.fromHexDigits(escaped, index + 1, index + 5);
                    index += 4;
                }
            }
            key.append(character);
        }
        return key.toString().getBytes(UTF_8);
    }

    private void openContainer(boolean isObject) {
        inObject = isObject;
        objectDepths.set(depth++, isObject);
        if (isObject) {
            if (2 * objectCount == keyBounds.length) {
                keyBounds = Arrays.copyOf(keyBounds, 2 * keyBounds.length);
            }
            keyBounds[2 * objectCount] = 0;
            keyBounds[2 * objectCount++ + 1] = 0;
        }
    }

    private void closeContainer() {
        if (depth > 0) {
            objectCount -= inObject ? 1 : 0;
            depth--;
            inObject = depth > 0 && objectDepths.get(depth - 1);
        }
    }
}
