package io.seqstore.common.column;

import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;

/**
 * Encodes the ordinals of a dictionary whose entries are in the order of their first occurrences, so that frequent ones tend to be small.
 * Each has a tier of 2 bits: 0 for a first occurrence, which needs no further bits, or one of three widths.
 *
 * @param nextOrdinal the entry of the page's first value in tier 0
 * @param widths of the tiers, a byte each
 */
record OrdinalTiers(int nextOrdinal, int widths, int payloadBits) {
    private static final int TIER_BITS = 2;

    /** Selects the widths for a page that follows the occurrences of {@code nextOrdinal} entries. */
    static OrdinalTiers selectTiers(int[] ordinals, int start, int count, int nextOrdinal) {
        int[] counts = new int[Integer.SIZE + 1];
        int next = nextOrdinal;
        int allBits = 0;
        for (int index = start; index < start + count; index++) {
            int isRepeated = isDifferent(ordinals[index], next);
            counts[Words.countBits(ordinals[index])] += isRepeated;
            allBits |= ordinals[index] & -isRepeated;
            next += 1 - isRepeated;
        }
        for (int width = 1; width < counts.length; width++) {
            counts[width] += counts[width - 1];
        }
        int high = Words.countBits(allBits);
        OrdinalTiers best = new OrdinalTiers(nextOrdinal, 0, Integer.MAX_VALUE);
        for (int middle = 0; middle <= high; middle++) {
            for (int low = 0; low <= middle; low++) {
                int bits = low * counts[low]
                        + middle * (counts[middle] - counts[low])
                        + high * (counts[high] - counts[middle]);
                if (bits < best.payloadBits) {
                    best = new OrdinalTiers(nextOrdinal, low << 8 | middle << 16 | high << 24, bits);
                }
            }
        }
        return best;
    }

    /** Returns the length of a page of {@code count} values without its header. */
    int countBytes(int count) {
        return (TIER_BITS * count + payloadBits) / Byte.SIZE;
    }

    /** @param scratch has at least {@code count} elements */
    void writeOrdinals(int[] ordinals, int start, int count, long[] scratch, WireWriter output) {
        int byteCount = Math.ceilDiv(payloadBits, Byte.SIZE);
        output.writeVarInt(nextOrdinal).writeInt(widths).writeVarInt(byteCount);
        int offset = output.reserveBytes(byteCount + Long.BYTES);
        byte[] bytes = output.getBuffer();
        output.truncate(offset + byteCount);
        int next = nextOrdinal;
        long pending = 0;
        int pendingBits = 0;
        for (int index = 0; index < count; index++) {
            int ordinal = ordinals[start + index];
            int isRepeated = isDifferent(ordinal, next);
            int tier = -isRepeated
                    & (1
                            + isDifferent(ordinal >>> getWidth(widths, 1), 0)
                            + isDifferent(ordinal >>> getWidth(widths, 2), 0));
            next += 1 - isRepeated;
            scratch[index] = tier;
            pending |= (long) (ordinal & -isRepeated) << pendingBits;
            LittleEndian.putLong(bytes, offset, pending);
            pendingBits += getWidth(widths, tier);
            offset += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        IntegerPages.packBits(scratch, count, 0, TIER_BITS, output);
    }

    static void readOrdinals(WireReader input, long[] values, int start, int count) {
        long next = input.readVarInt();
        int widths = input.readInt();
        int byteCount = input.readVarInt();
        int offset = input.skipBytes(byteCount);
        byte[] payload = Arrays.copyOfRange(input.getBuffer(), offset, offset + byteCount + Long.BYTES);
        IntegerPages.unpackBits(input, values, start, count, 0, TIER_BITS);
        int bit = 0;
        for (int index = start; index < start + count; index++) {
            int width = getWidth(widths, (int) values[index]);
            long firstMask = (values[index] - 1) >> 63;
            values[index] =
                    ((LittleEndian.getLong(payload, bit >>> 3) >>> (bit & 7)) & ~(-1L << width)) | (next & firstMask);
            next -= firstMask;
            bit += width;
        }
    }

    private static int getWidth(int widths, int tier) {
        return (widths >>> (Byte.SIZE * tier)) & 0xFF;
    }

    /** Returns 1 or 0, without a branch. */
    private static int isDifferent(int left, int right) {
        int difference = left ^ right;
        return (difference | -difference) >>> 31;
    }
}
