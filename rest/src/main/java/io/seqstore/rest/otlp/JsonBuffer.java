package io.seqstore.rest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.CharTypes;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.protobuf.UnsafeByteOperations;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** JSON text under construction, whose capacity is charged to its request before it is allocated. Not thread-safe. */
final class JsonBuffer {
    private static final int UNCHARGED_BYTES = 256;
    private static final int MAX_NUMBER_BYTES = 64;
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final byte[] HEX_DIGITS = CharTypes.copyHexBytes(/* uppercase= */ false);
    private static final int[] ESCAPES = CharTypes.get7BitOutputEscapes();

    private final LongConsumer memoryReserver;
    private byte[] bytes = new byte[UNCHARGED_BYTES];
    private int length;

    JsonBuffer(LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
    }

    /** The result is valid until the next append. */
    byte[] getBytes() {
        return bytes;
    }

    int getLength() {
        return length;
    }

    JsonBuffer truncate(int newLength) {
        length = newLength;
        return this;
    }

    /** Cuts the JSON string that begins at {@code start} and ends the buffer to about {@code maxBytes}, after a whole character or escape. */
    void truncateString(int start, int maxBytes) {
        if (length - start <= maxBytes) {
            return;
        }
        int end = start + 1;
        while (end < length - 1 && (end - start < maxBytes || (bytes[end] & 0xc0) == 0x80)) {
            end += bytes[end] != '\\' ? 1 : bytes[end + 1] == 'u' ? 6 : 2;
        }
        truncate(Math.min(end, length - 1)).appendByte('"');
    }

    boolean matchRange(int start, int end, byte[] expectedBytes) {
        return Arrays.equals(bytes, start, end, expectedBytes, 0, expectedBytes.length);
    }

    void ensureFreeBytes(long byteCount) {
        if (length + byteCount > bytes.length) {
            long capacity = Math.max(length + byteCount, bytes.length * 3L / 2);
            if (capacity > LogsRequest.MAX_DOCUMENT_BYTES) {
                throw LogsRequest.createSizeError();
            }
            memoryReserver.accept(capacity - bytes.length);
            bytes = Arrays.copyOf(bytes, (int) capacity);
        }
    }

    JsonBuffer appendByte(int value) {
        ensureFreeBytes(1);
        bytes[length++] = (byte) value;
        return this;
    }

    JsonBuffer appendBytes(byte[] source) {
        return appendBytes(source, 0, source.length);
    }

    JsonBuffer appendBytes(JsonBuffer source) {
        return appendBytes(source.bytes, 0, source.length);
    }

    JsonBuffer appendBytes(byte[] source, int offset, int byteCount) {
        ensureFreeBytes(byteCount);
        System.arraycopy(source, offset, bytes, length, byteCount);
        length += byteCount;
        return this;
    }

    /** Moves the bytes from {@code tailStart} on to {@code position}, ahead of those between the two. */
    void moveTail(int tailStart, int position) {
        int end = length;
        if (position < tailStart) {
            appendBytes(bytes, position, tailStart - position);
            System.arraycopy(bytes, tailStart, bytes, position, end - position);
            length = end;
        }
    }

    JsonBuffer appendInteger(long value) {
        ensureFreeBytes(MAX_NUMBER_BYTES);
        length = NumberOutput.outputLong(value, bytes, length);
        return this;
    }

    /** JSON has no NaN or infinity, so those become strings. The escape tells dynamic mapping that they stand for doubles. */
    void appendDouble(double value) {
        String text = Double.isFinite(value)
                ? Double.toString(value)
                : Double.isNaN(value) ? "\"Na\\u004e\"" : value > 0 ? "\"Infinit\\u0079\"" : "\"-Infinit\\u0079\"";
        appendBytes(text.getBytes(UTF_8));
    }

    /** @param epochNanos unsigned */
    void appendTimestamp(Timestamps formatter, long epochNanos) {
        appendByte('"');
        if (epochNanos >= 0) {
            ensureFreeBytes(MAX_NUMBER_BYTES);
            length = formatter.writeTimestamp(epochNanos, Timestamps.MAX_FRACTION_DIGITS, bytes, length);
            appendByte('Z');
        } else {
            Instant instant = Instant.ofEpochSecond(
                    Long.divideUnsigned(epochNanos, NANOS_PER_SECOND),
                    Long.remainderUnsigned(epochNanos, NANOS_PER_SECOND));
            appendBytes(instant.toString().getBytes(UTF_8));
        }
        appendByte('"');
    }

    void appendHex(byte[] source, int offset, int byteCount) {
        appendByte('"');
        for (int position = offset; position < offset + byteCount; position++) {
            appendHexByte(source[position]);
        }
        appendByte('"');
    }

    void appendHexByte(int value) {
        ensureFreeBytes(2);
        bytes[length++] = HEX_DIGITS[value >> 4 & 15];
        bytes[length++] = HEX_DIGITS[value & 15];
    }

    /** Appends UTF-8 text as a JSON string. A collector forwards invalid sequences from log files, which become U+FFFD. */
    void appendString(byte[] source, int offset, int byteCount) {
        int end = offset + byteCount;
        int position = findEscapedByte(source, offset, end, /* includesNonAscii= */ true);
        appendByte('"').appendBytes(source, offset, position - offset);
        if (position == end
                || UnsafeByteOperations.unsafeWrap(source, position, end - position)
                        .isValidUtf8()) {
            appendEscaped(source, position, end);
        } else {
            // The string takes 2 bytes per input byte, and its encoding up to twice 3.
            memoryReserver.accept(8L * (end - position));
            byte[] repaired = new String(source, position, end - position, UTF_8).getBytes(UTF_8);
            appendEscaped(repaired, 0, repaired.length);
            memoryReserver.accept(-8L * (end - position));
        }
        appendByte('"');
    }

    private void appendEscaped(byte[] source, int start, int end) {
        while (start < end) {
            int position = findEscapedByte(source, start, end, /* includesNonAscii= */ false);
            appendBytes(source, start, position - start);
            if (position < end) {
                int escape = ESCAPES[source[position]];
                if (escape > 0) {
                    appendByte('\\').appendByte(escape);
                } else {
                    appendByte('\\').appendByte('u').appendHexByte(0);
                    appendHexByte(source[position]);
                }
            }
            start = position + 1;
        }
    }

    /** Returns the position of the first quote, backslash or control character, or {@code end}. */
    static int findEscapedByte(byte[] source, int start, int end, boolean includesNonAscii) {
        int position = start;
        for (; position < end && position + Long.BYTES <= source.length; position += Long.BYTES) {
            long word = LittleEndian.getLong(source, position);
            long differences = (word - Words.LOW_BITS * ' ')
                    | ((word ^ Words.LOW_BITS * '"') - Words.LOW_BITS)
                    | ((word ^ Words.LOW_BITS * '\\') - Words.LOW_BITS);
            // A borrow can mark a wrong byte, but only above a correctly marked one.
            long marks = (includesNonAscii ? differences | word : differences & ~word) & Words.HIGH_BITS;
            if (marks != 0) {
                return Math.min(position + Words.findFirstMark(marks), end);
            }
        }
        for (; position < end; position++) {
            byte value = source[position];
            if (value < 0 ? includesNonAscii : ESCAPES[value] != 0) {
                return position;
            }
        }
        return end;
    }
}
