package io.seqstore.common.column;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.bytes.Digits;
import io.seqstore.common.column.bytes.Frames;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.column.message.MessageDecoder;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;

/** Encodes pages of JSON token texts, and collects decoded pages into one {@link ByteStrings}. Not thread-safe. */
final class StringPages {
    /** No JSON token contains it. */
    private static final char TERMINATOR = '\n';

    /** How the strings of a column are stored. The ordinals are stored. */
    enum Encoding {
        /** Terminated, in the text of the directory. */
        INLINE,
        /** Terminated, in a zstd frame per page. */
        FRAMES,
        HEX,
        TEMPLATES;

        static final Encoding[] ALL = values();
    }

    private final int[] bounds;
    private byte[] bytes;
    private int boundCount;
    private int length;

    /** The result overwrites and shares {@code buffer}, if that is long enough. */
    StringPages(int stringCount, byte[] buffer) {
        bytes = buffer;
        bounds = new int[2 * stringCount];
    }

    static void writeTerminated(ByteStrings strings, int startIndex, int endIndex, WireWriter output) {
        int byteCount = endIndex - startIndex;
        for (int index = startIndex; index < endIndex; index++) {
            byteCount += strings.getLength(index);
        }
        int offset = output.reserveBytes(byteCount + Words.PADDING_BYTES);
        byte[] target = output.getBuffer();
        for (int index = startIndex; index < endIndex; index++) {
            offset = strings.copyString(index, target, offset);
            target[offset++] = TERMINATOR;
        }
        output.truncate(offset);
    }

    /** Consumes {@code count} terminated strings from a padded array, which the result shares. */
    static ByteStrings readTerminated(WireReader input, int count) {
        int[] bounds = new int[2 * count];
        int start = input.getPosition();
        int end = findBounds(input.getBuffer(), start, start + input.getRemainingBytes(), bounds, 0, count);
        input.skipBytes(end - start);
        return new ByteStrings(input.getBuffer(), bounds);
    }

    /** Requires {@link ByteStrings#isHex}. */
    static void writeHex(ByteStrings strings, int startIndex, int endIndex, WireWriter output) {
        int digitCount = strings.getLength(startIndex);
        int offset = output.writeVarInt(digitCount).reserveBytes(digitCount / 2 * (endIndex - startIndex));
        byte[] target = output.getBuffer();
        for (int index = startIndex; index < endIndex; index++) {
            for (int digit = 0; digit < digitCount; digit += Long.BYTES, offset += Integer.BYTES) {
                long word = LittleEndian.getLong(strings.getBytes(), strings.getStart(index) + digit);
                LittleEndian.putInt(target, offset, (int) Digits.parseHex(word));
            }
        }
    }

    /** Adds {@code count} strings of a page, from the index {@code first} on, as the next two methods do. */
    void addFramePage(WireReader page, int first, int count) {
        int contentLength = Frames.readContentLength(page);
        reserveBytes(contentLength, count);
        Frames.readContent(page, bytes, length, contentLength);
        int end = length + contentLength;
        length = findBounds(bytes, skipStrings(bytes, length, end, first), end, bounds, boundCount, count);
        boundCount += 2 * count;
    }

    void addHexPage(WireReader page, int first, int count) {
        int digitCount = page.readVarInt();
        page.skipBytes(Math.multiplyExact(digitCount / 2, first));
        int offset = page.skipBytes(Math.multiplyExact(digitCount / 2, count));
        reserveBytes(digitCount * count, count);
        for (int position = length; position < length + digitCount * count; position += Long.BYTES) {
            long value = Integer.toUnsignedLong(LittleEndian.getInt(page.getBuffer(), offset));
            LittleEndian.putLong(bytes, position, Digits.spellHex(value, 'a'));
            offset += Integer.BYTES;
        }
        for (int index = 0; index < count; index++) {
            bounds[boundCount++] = length;
            length += digitCount;
            bounds[boundCount++] = length;
        }
    }

    /** Adds the values of the page that {@code decoder} has opened. */
    void addTemplatePage(MessageDecoder decoder, int first, int count) {
        for (int index = first; index < first + count; index++) {
            int requiredLength = length + decoder.getRequiredCapacity();
            if (bytes.length < requiredLength) {
                bytes = Arrays.copyOf(bytes, 2 * requiredLength);
            }
            bounds[boundCount++] = length;
            length = decoder.writeValue(index, bytes, length);
            bounds[boundCount++] = length;
        }
    }

    ByteStrings build() {
        return new ByteStrings(bytes, bounds);
    }

    /** Makes room for a page, and expects the remaining strings to be of similar length. */
    private void reserveBytes(int byteCount, int count) {
        int requiredLength = Math.addExact(length, byteCount + ByteStrings.PADDING_BYTES);
        if (bytes.length < requiredLength) {
            int filledBoundCount = boundCount + 2 * count;
            long remainingBytes = (long) requiredLength * (bounds.length - filledBoundCount) / filledBoundCount;
            long spareBytes = Math.min(remainingBytes, Math.max(requiredLength, 4 << 20));
            spareBytes += (requiredLength + spareBytes) / 16;
            bytes = Arrays.copyOf(bytes, Math.toIntExact(requiredLength + spareBytes));
        }
    }

    /** Returns the offset after {@code count} terminators, or at least {@code end} if there are fewer. */
    private static int skipStrings(byte[] bytes, int start, int end, int count) {
        int remainingCount = count;
        int position = start;
        for (; remainingCount > 0 && position < end; position += Long.BYTES) {
            long marks = Words.markRange(LittleEndian.getLong(bytes, position), TERMINATOR, TERMINATOR);
            if (Long.bitCount(marks) >= remainingCount) {
                return position + Words.findFirstMark(Long.expand(1L << (remainingCount - 1), marks)) + 1;
            }
            remainingCount -= Long.bitCount(marks);
        }
        return position;
    }

    /** Returns the offset after the last terminator. */
    private static int findBounds(byte[] bytes, int start, int end, int[] bounds, int firstBound, int count) {
        int position = start;
        for (int bound = firstBound; bound < firstBound + 2 * count; bound += 2) {
            bounds[bound] = position;
            position = Words.findByte(bytes, position, end, TERMINATOR);
            if (position >= end) {
                throw new CorruptDataException(
                        "text of " + (end - start) + " bytes has fewer strings than count=" + count);
            }
            bounds[bound + 1] = position++;
        }
        return position;
    }
}
