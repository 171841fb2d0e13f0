package io.seqstore.common.batch;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** A column of longs with constant-time access, stored as byte-aligned residuals from a linear function of the row. */
final class PackedColumn {
    private final byte[] buffer;
    private final int offset;
    private final int width;
    private final long base;
    private final long slope;

    PackedColumn(WireReader reader, int rowCount) {
        width = reader.readByte();
        if (width > Long.BYTES || Integer.bitCount(width) > 1 || rowCount < 0 || rowCount > Batch.MAX_OPERATION_COUNT) {
            throw new CorruptDataException("invalid column: width=" + width + ", rowCount=" + rowCount);
        }
        base = reader.readSignedVarLong();
        slope = reader.readSignedVarLong();
        buffer = reader.getBuffer();
        offset = reader.skipBytes(width * rowCount);
    }

    long getValue(int row) {
        long residual = switch (width) {
            case 0 -> 0;
            case 1 -> buffer[offset + row] & 0xFF;
            case 2 -> LittleEndian.getUnsignedShort(buffer, offset + 2 * row);
            case 4 -> Integer.toUnsignedLong(LittleEndian.getInt(buffer, offset + 4 * row));
            default -> LittleEndian.getLong(buffer, offset + 8 * row);
        };
        return base + slope * row + residual;
    }

    boolean isAllZero() {
        return width == 0 && base == 0 && slope == 0;
    }

    static void writeLinear(WireWriter writer, long base, long slope) {
        writer.writeByte(0).writeSignedVarLong(base).writeSignedVarLong(slope);
    }

    /** Arithmetic wraps identically here and in {@link #getValue}, so every long round-trips. */
    static void writeValues(WireWriter writer, long[] values, int rowCount) {
        if (rowCount <= 1) {
            writeLinear(writer, rowCount == 0 ? 0 : values[0], 0);
            return;
        }
        long slope = (values[rowCount - 1] - values[0]) / (rowCount - 1);
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            long value = values[row] - slope * row;
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) + 7) / 8;
        int width = byteCount <= 2 ? byteCount : byteCount <= 4 ? 4 : 8;
        writer.writeByte(width).writeSignedVarLong(minimum).writeSignedVarLong(slope);
        int offset = writer.reserveBytes(width * rowCount);
        byte[] buffer = writer.getBuffer();
        for (int row = 0; width > 0 && row < rowCount; row++) {
            long residual = values[row] - slope * row - minimum;
            switch (width) {
                case 1 -> buffer[offset + row] = (byte) residual;
                case 2 -> LittleEndian.putShort(buffer, offset + 2 * row, (int) residual);
                case 4 -> LittleEndian.putInt(buffer, offset + 4 * row, (int) residual);
                default -> LittleEndian.putLong(buffer, offset + 8 * row, residual);
            }
        }
    }
}
