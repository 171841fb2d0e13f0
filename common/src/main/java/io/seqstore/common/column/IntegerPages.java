package io.seqstore.common.column;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;

/** Encodes and decodes pages of integers whose differences fit a long. It has scratch arrays, so it is not thread-safe. */
final class IntegerPages {
    static final int MAX_VALUE_COUNT = 512;

    private static final int PACKED = 0;
    private static final int DELTAS = 1;
    private static final int RUNS = 2;
    private static final int TIERS = 3;

    /** About the header of a page of {@link OrdinalTiers}. */
    private static final int TIERS_HEADER_BYTES = 16;

    /** A wider value could span nine bytes, so it takes 64 bits. */
    private static final int MAX_UNALIGNED_BITS = 56;

    private long[] offsets = new long[0];
    private long[] derived = offsets;
    private long[] exceptionIndices = offsets;
    private long[] exceptionBits = offsets;
    private final int[] widthCounts = new int[Long.SIZE + 1];

    /** How to pack a sequence: values minus {@code base} in {@code width} bits, and higher bits as exceptions. */
    private record Packing(long base, int width, int maxWidth, long totalBits) {}

    void writePage(int[] values, int start, int count, WireWriter output) {
        derived = ensureLength(derived, count);
        for (int index = 0; index < count; index++) {
            derived[index] = values[start + index];
        }
        writePage(derived, 0, count, output);
    }

    /** As {@link #writePage}, or with {@link OrdinalTiers} if that is shorter. It takes about twice as long. */
    void writeOrdinalPage(int[] ordinals, int start, int count, int nextOrdinal, WireWriter output) {
        int pageOffset = output.getLength();
        writePage(ordinals, start, count, output);
        int pageBytes = output.getLength() - pageOffset - TIERS_HEADER_BYTES;
        // The tiers alone take a quarter of a byte per value.
        OrdinalTiers tiers =
                pageBytes <= count / 4 ? null : OrdinalTiers.selectTiers(ordinals, start, count, nextOrdinal);
        if (tiers != null && tiers.countBytes(count) < pageBytes) {
            output.truncate(pageOffset);
            int maximum = Arrays.stream(ordinals, start, start + count).max().orElseThrow();
            output.writeSignedVarLong(0).writeVarLong(maximum).writeVarLong(1).writeByte(TIERS);
            tiers.writeOrdinals(ordinals, start, count, derived, output);
        }
    }

    void writePage(long[] values, int start, int count, WireWriter output) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = start; index < start + count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        output.writeSignedVarLong(minimum).writeVarLong(maximum - minimum);
        if (minimum == maximum) {
            return;
        }
        offsets = ensureLength(offsets, count);
        derived = ensureLength(derived, count);
        for (int index = 0; index < count; index++) {
            offsets[index] = values[start + index] - minimum;
        }
        output.writeVarLong(divideOffsets(count, maximum - minimum));
        int runCount = 1;
        int ascentCount = 0;
        long totalDistance = 0;
        for (int index = 1; index < count; index++) {
            long delta = offsets[index] - offsets[index - 1];
            runCount += (int) ((delta | -delta) >>> 63);
            ascentCount += (int) (-delta >>> 63);
            totalDistance += Words.countBits(Math.abs(delta));
        }
        if (4 * runCount <= count) {
            writeRuns(count, runCount, output.writeByte(RUNS));
            return;
        }
        Packing packing = selectPacking(offsets, count, 0);
        // A delta also needs a sign.
        if (totalDistance + count < packing.totalBits || ascentCount == count - 1) {
            long minDelta = Long.MAX_VALUE;
            for (int index = 1; index < count; index++) {
                long delta = offsets[index] - offsets[index - 1];
                derived[index - 1] = (delta << 1) ^ (delta >> 63);
                minDelta = Math.min(minDelta, derived[index - 1]);
            }
            Packing deltaPacking = selectPacking(derived, count - 1, Math.max(0, minDelta));
            if (deltaPacking.totalBits < packing.totalBits) {
                writeSequence(
                        derived,
                        count - 1,
                        deltaPacking,
                        output.writeByte(DELTAS).writeVarLong(offsets[0]));
                return;
            }
        }
        writeSequence(offsets, count, packing, output.writeByte(PACKED));
    }

    void readPage(WireReader input, int[] values, int start, int count) {
        offsets = ensureLength(offsets, count);
        readPage(input, offsets, 0, count);
        for (int index = 0; index < count; index++) {
            values[start + index] = (int) offsets[index];
        }
    }

    void readPage(WireReader input, long[] values, int start, int count) {
        long minimum = input.readSignedVarLong();
        if (input.readVarLong() == 0) {
            Arrays.fill(values, start, start + count, minimum);
            return;
        }
        long divisor = input.readVarLong();
        readOffsets(input, input.readByte(), values, start, count);
        if (minimum != 0 || divisor != 1) {
            for (int index = start; index < start + count; index++) {
                values[index] = minimum + values[index] * divisor;
            }
        }
    }

    /** Consumes a page of {@code count} values, and returns one of them. */
    long readValue(WireReader input, int count, int index) {
        long minimum = input.readSignedVarLong();
        if (input.readVarLong() == 0) {
            return minimum;
        }
        long divisor = input.readVarLong();
        int mode = input.readByte();
        if (mode == PACKED) {
            return minimum + readSequenceValue(input, count, index) * divisor;
        }
        offsets = ensureLength(offsets, count);
        readOffsets(input, mode, offsets, 0, count);
        return minimum + offsets[index] * divisor;
    }

    private void readOffsets(WireReader input, int mode, long[] values, int start, int count) {
        switch (mode) {
            case PACKED -> readSequence(input, values, start, count);
            case DELTAS -> {
                long value = input.readVarLong();
                values[start] = value;
                readSequence(input, values, start + 1, count - 1);
                for (int index = start + 1; index < start + count; index++) {
                    value += (values[index] >>> 1) ^ -(values[index] & 1);
                    values[index] = value;
                }
            }
            case RUNS -> {
                int runCount = input.readVarInt();
                derived = ensureLength(derived, 2 * Math.min(runCount, count));
                readSequence(input, derived, 0, runCount);
                readSequence(input, derived, runCount, runCount);
                for (int run = 0, end = start; run < runCount; run++) {
                    int runStart = end;
                    end += (int) derived[runCount + run];
                    Arrays.fill(values, runStart, end, derived[run]);
                }
            }
            case TIERS -> OrdinalTiers.readOrdinals(input, values, start, count);
            default -> throw new CorruptDataException("integer page has mode=" + mode);
        }
    }

    /** Divides {@link #offsets} by their greatest common divisor, and returns it. */
    private long divideOffsets(int count, long range) {
        long divisor = range;
        for (int index = 0; index < count && divisor > 1; index++) {
            for (long remainder = offsets[index] % divisor; remainder != 0; ) {
                long previous = divisor;
                divisor = remainder;
                remainder = previous % remainder;
            }
        }
        for (int index = 0; divisor > 1 && index < count; index++) {
            offsets[index] /= divisor;
        }
        return divisor;
    }

    private void writeRuns(int count, int runCount, WireWriter output) {
        for (int run = 0, start = 0; run < runCount; run++) {
            int end = start + 1;
            while (end < count && offsets[end] == offsets[start]) {
                end++;
            }
            offsets[run] = offsets[start];
            derived[run] = (long) end - start;
            start = end;
        }
        output.writeVarInt(runCount);
        writeSequence(offsets, runCount, selectPacking(offsets, runCount, 0), output);
        writeSequence(derived, runCount, selectPacking(derived, runCount, 1), output);
    }

    private Packing selectPacking(long[] values, int count, long base) {
        Arrays.fill(widthCounts, 0);
        long allBits = 0;
        for (int index = 0; index < count; index++) {
            widthCounts[Words.countBits(values[index] - base)]++;
            allBits |= values[index] - base;
        }
        int maxWidth = alignWidth(Words.countBits(allBits));
        int bestWidth = maxWidth;
        long bestBits = (long) maxWidth * count;
        long exceptionCount = 0;
        for (int width = maxWidth - 1; width >= 0; width--) {
            exceptionCount += widthCounts[width + 1];
            long bits = (long) width * count + exceptionCount * (Words.countBits(count) + maxWidth - width) + 16;
            if (bits < bestBits && width <= MAX_UNALIGNED_BITS) {
                bestWidth = width;
                bestBits = bits;
            }
        }
        return new Packing(base, bestWidth, maxWidth, bestBits);
    }

    private void writeSequence(long[] values, int count, Packing packing, WireWriter output) {
        int width = packing.width;
        int exceptionCount = 0;
        reserveExceptions(width < packing.maxWidth ? count : 0);
        for (int index = 0; width < packing.maxWidth && index < count; index++) {
            long highBits = (values[index] - packing.base) >>> width;
            exceptionIndices[exceptionCount] = index;
            exceptionBits[exceptionCount] = highBits;
            exceptionCount += (int) ((highBits | -highBits) >>> 63);
        }
        output.writeVarLong(packing.base).writeByte(width).writeVarInt(exceptionCount);
        packBits(values, count, packing.base, width, output);
        if (exceptionCount > 0) {
            int exceptionWidth = alignWidth(packing.maxWidth - width);
            output.writeByte(exceptionWidth);
            packBits(exceptionIndices, exceptionCount, 0, Words.countBits(count - 1L), output);
            packBits(exceptionBits, exceptionCount, 0, exceptionWidth, output);
        }
    }

    private void readSequence(WireReader input, long[] values, int start, int count) {
        long base = input.readVarLong();
        int width = input.readByte();
        int exceptionCount = input.readVarInt();
        unpackBits(input, values, start, count, base, width);
        if (exceptionCount > 0) {
            int exceptionWidth = input.readByte();
            reserveExceptions(Math.min(exceptionCount, count));
            unpackBits(input, exceptionIndices, 0, exceptionCount, 0, Words.countBits(count - 1L));
            unpackBits(input, exceptionBits, 0, exceptionCount, 0, exceptionWidth);
            for (int index = 0; index < exceptionCount; index++) {
                values[start + (int) exceptionIndices[index]] += exceptionBits[index] << width;
            }
        }
    }

    private static long readSequenceValue(WireReader input, int count, int index) {
        long base = input.readVarLong();
        int width = input.readByte();
        int exceptionCount = input.readVarInt();
        byte[] bytes = input.getBuffer();
        long value = base + getBits(bytes, skipBits(input, count, width), index, width);
        if (exceptionCount == 0) {
            return value;
        }
        int exceptionWidth = input.readByte();
        int indexWidth = Words.countBits(count - 1L);
        int indicesOffset = skipBits(input, exceptionCount, indexWidth);
        int bitsOffset = skipBits(input, exceptionCount, exceptionWidth);
        for (int low = 0, high = exceptionCount; low < high; ) {
            int middle = (low + high) >>> 1;
            long exceptionIndex = getBits(bytes, indicesOffset, middle, indexWidth);
            if (exceptionIndex == index) {
                return value + (getBits(bytes, bitsOffset, middle, exceptionWidth) << width);
            }
            low = exceptionIndex < index ? middle + 1 : low;
            high = exceptionIndex < index ? high : middle;
        }
        return value;
    }

    /** Returns the offset of the packed values. */
    private static int skipBits(WireReader input, int count, int width) {
        return input.skipBytes(Math.ceilDiv(count * width, Byte.SIZE));
    }

    private static long getBits(byte[] bytes, int packedOffset, int index, int width) {
        int bit = index * width;
        int offset = packedOffset + (bit >>> 3);
        long word = offset + Long.BYTES <= bytes.length
                ? LittleEndian.getLong(bytes, offset)
                : LittleEndian.getLong(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
        return (word >>> (bit & 7)) & getMask(width);
    }

    private void reserveExceptions(int count) {
        exceptionIndices = ensureLength(exceptionIndices, count);
        exceptionBits = ensureLength(exceptionBits, count);
    }

    private static long[] ensureLength(long[] scratch, int length) {
        return scratch.length >= length ? scratch : new long[length];
    }

    private static int alignWidth(int width) {
        return width > MAX_UNALIGNED_BITS ? Long.SIZE : width;
    }

    private static long getMask(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }

    static void packBits(long[] values, int count, long base, int width, WireWriter output) {
        int byteCount = Math.ceilDiv(count * width, Byte.SIZE);
        int offset = output.reserveBytes(byteCount + Long.BYTES);
        byte[] bytes = output.getBuffer();
        output.truncate(offset + byteCount);
        long mask = getMask(width);
        long pending = 0;
        int pendingBits = 0;
        for (int index = 0; width > 0 && index < count; index++) {
            pending |= ((values[index] - base) & mask) << pendingBits;
            LittleEndian.putLong(bytes, offset, pending);
            pendingBits += width;
            offset += pendingBits >>> 3;
            pending = width == Long.SIZE ? 0 : pending >>> (pendingBits & ~7);
            pendingBits &= 7;
        }
    }

    static void unpackBits(WireReader input, long[] values, int start, int count, long base, int width) {
        int byteCount = Math.ceilDiv(count * width, Byte.SIZE);
        int offset = input.skipBytes(byteCount);
        byte[] bytes = input.getBuffer();
        if (bytes.length - offset - byteCount < Long.BYTES) {
            bytes = Arrays.copyOfRange(bytes, offset, offset + byteCount + Long.BYTES);
            offset = 0;
        }
        long mask = getMask(width);
        int index = start;
        int end = start + count;
        int bit = 0;
        // Each load is checked against the bounds of the array, so it serves as many values as it holds.
        if (4 * width <= MAX_UNALIGNED_BITS) {
            for (; index < end - 3; index += 4, bit += 4 * width) {
                long lanes = LittleEndian.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7);
                values[index] = base + (lanes & mask);
                values[index + 1] = base + ((lanes >>> width) & mask);
                values[index + 2] = base + ((lanes >>> (2 * width)) & mask);
                values[index + 3] = base + ((lanes >>> (3 * width)) & mask);
            }
        } else if (2 * width <= MAX_UNALIGNED_BITS) {
            for (; index < end - 1; index += 2, bit += 2 * width) {
                long lanes = LittleEndian.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7);
                values[index] = base + (lanes & mask);
                values[index + 1] = base + ((lanes >>> width) & mask);
            }
        }
        for (; index < end; index++, bit += width) {
            values[index] = base + ((LittleEndian.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask);
        }
    }
}
