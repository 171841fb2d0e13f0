package io.seqstore.client.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A growing buffer of UTF-8 text. Not thread-safe. */
public final class TextBuffer {
    private static final byte[] DIGITS = "0123456789abcdef".getBytes(US_ASCII);

    private byte[] bytes = new byte[1024];
    private int length;

    public TextBuffer appendBytes(byte[] text) {
        int offset = reserveBytes(text.length);
        System.arraycopy(text, 0, bytes, offset, text.length);
        return this;
    }

    @SuppressWarnings("deprecation") // The only copy from a String without allocation; exact for ASCII.
    public TextBuffer appendAscii(String text) {
        int offset = reserveBytes(text.length());
        text.getBytes(0, text.length(), bytes, offset);
        return this;
    }

    /** Appends a value that is not negative. */
    public TextBuffer appendDecimal(long value) {
        int digitCount = 1;
        for (long remaining = value; remaining >= 10; remaining /= 10) {
            digitCount++;
        }
        return appendDecimal(value, digitCount);
    }

    /** Appends the lowest {@code digitCount} digits of a value that is not negative. */
    public TextBuffer appendDecimal(long value, int digitCount) {
        int offset = reserveBytes(digitCount);
        long remaining = value;
        for (int index = length - 1; index >= offset; index--) {
            bytes[index] = (byte) ('0' + remaining % 10);
            remaining /= 10;
        }
        return this;
    }

    public TextBuffer appendHex(long value, int digitCount) {
        int offset = reserveBytes(digitCount);
        for (int index = 0; index < digitCount; index++) {
            bytes[offset + index] = DIGITS[(int) (value >>> (4 * index)) & 15];
        }
        return this;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, UTF_8);
    }

    private int reserveBytes(int byteCount) {
        int offset = length;
        length += byteCount;
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length);
        }
        return offset;
    }
}
