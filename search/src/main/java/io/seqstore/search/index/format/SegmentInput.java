package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;

/** A cursor over a segment. Word loads may pass the end of a value. */
final class SegmentInput {
    static final int MAX_UNALIGNED_BITS = 56;

    final VerifiedPages data;
    int offset;

    SegmentInput(VerifiedPages data) {
        this.data = data;
    }

    /** Returns the packed width for values whose bitwise union is {@code union}. One word load reads any such value. */
    static int getBitWidth(long union) {
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(union);
        return bitWidth > MAX_UNALIGNED_BITS ? Long.SIZE : bitWidth;
    }

    static long getMask(int bitWidth) {
        return bitWidth == Long.SIZE ? -1 : (1L << bitWidth) - 1;
    }

    static int getPackedBytes(int count, int bitWidth) {
        return (int) (((long) count * bitWidth + 7) >>> 3);
    }

    /** Returns the packed value at {@code index} in its low bits; the caller applies the mask. */
    static long readPacked(VerifiedPages data, int packedOffset, int index, int bitWidth) {
        int bitIndex = index * bitWidth;
        return data.getLong(packedOffset + (bitIndex >>> 3)) >>> (bitIndex & 7);
    }

    /** As the other overload, from the start of a padded copy. */
    static long readPacked(byte[] packed, int index, int bitWidth) {
        int bitIndex = index * bitWidth;
        return LittleEndian.getLong(packed, bitIndex >>> 3) >>> (bitIndex & 7);
    }

    /** Decodes {@code count} packed values. {@code target} needs room for 7 more. */
    static void unpackValues(VerifiedPages data, int packedOffset, int count, int bitWidth, int[] target) {
        int mask = (int) getMask(bitWidth);
        if (bitWidth > Byte.SIZE) {
            for (int index = 0; index < count; index++) {
                target[index] = (int) readPacked(data, packedOffset, index, bitWidth) & mask;
            }
            return;
        }
        // Eight values fill bitWidth bytes, so one load serves them all.
        for (int start = 0; start < count; start += Byte.SIZE) {
            long word = data.getLong(packedOffset + (start >>> 3) * bitWidth);
            for (int index = 0; index < Byte.SIZE; index++) {
                target[start + index] = (int) word & mask;
                word >>>= bitWidth;
            }
        }
    }

    int readByte() {
        return data.getByte(offset++) & 0xFF;
    }

    int readInt() {
        offset += Integer.BYTES;
        return data.getInt(offset - Integer.BYTES);
    }

    /** Decodes LEB128 without a branch on its length. */
    int readVarInt() {
        long word = data.getLong(offset);
        long stopBits = ~word & 0x8080808080L;
        offset += (Long.numberOfTrailingZeros(stopBits) >>> 3) + 1;
        return (int) Long.compress(word & (stopBits ^ (stopBits - 1)), 0x7F7F7F7F7FL);
    }
}
