package io.seqstore.common.batch;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A column of longs with random access, stored as byte-aligned residuals from a linear function of the row. In format 2, a run of rows may share one residual, which a binary search finds. */
final class PackedColumn {
    /** The width that marks a column of runs. */
    private static final int RUNS = 0x80;

    private static final int MIN_MEAN_RUN_LENGTH = 4;

    private static final byte[] NO_RESIDUALS = new byte[0];

    /**
     * Nearly every column of a request's batch is one of a few linear functions, and a node holds 100,000 small batches. Threads may
     * race on a slot, because all fields are final.
     */
    private static final @Nullable PackedColumn[] LINEAR_COLUMNS = new PackedColumn[256];

    private final byte[] buffer;
    private final int offset;
    private final int width;
    private final long base;
    private final long slope;
    private final @Nullable Runs runs;

    private static final class Runs {
        private final int count;
        private final PackedColumn endRows;
        private final PackedColumn residuals;

        /** A hint for sequential readers. Threads may race on it, because every run index is valid. */
        private int lastRun;

        Runs(WireReader reader) {
            count = reader.readVarInt();
            endRows = readFrom(reader, count);
            residuals = readFrom(reader, count);
        }

        int findRun(int row) {
            int hint = lastRun;
            if (row < endRows.getValue(hint) && (hint == 0 || row >= endRows.getValue(hint - 1))) {
                return hint;
            }
            int low = 0;
            for (int high = count - 1; low < high; ) {
                int middle = (low + high) >>> 1;
                if (endRows.getValue(middle) <= row) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            lastRun = low;
            return low;
        }
    }

    private PackedColumn(byte[] buffer, int offset, int width, long base, long slope, @Nullable Runs runs) {
        this.buffer = buffer;
        this.offset = offset;
        this.width = width;
        this.base = base;
        this.slope = slope;
        this.runs = runs;
    }

    static PackedColumn readFrom(WireReader reader, int rowCount) {
        int width = reader.readByte();
        if ((width > Long.BYTES && width != RUNS)
                || Integer.bitCount(width) > 1
                || rowCount < 0
                || rowCount > Batch.MAX_OPERATION_COUNT) {
            throw new CorruptDataException("invalid column: width=" + width + ", rowCount=" + rowCount);
        }
        long base = reader.readSignedVarLong();
        long slope = reader.readSignedVarLong();
        if (width == 0) {
            return internLinear(base, slope);
        }
        Runs runs = width == RUNS ? new Runs(reader) : null;
        int offset = reader.skipBytes(runs == null ? width * rowCount : 0);
        return new PackedColumn(reader.getBuffer(), offset, width, base, slope, runs);
    }

    private static PackedColumn internLinear(long base, long slope) {
        int slot = (int) (2 * base + slope) & (LINEAR_COLUMNS.length - 1);
        PackedColumn column = LINEAR_COLUMNS[slot];
        if (column == null || column.base != base || column.slope != slope) {
            column = new PackedColumn(NO_RESIDUALS, 0, 0, base, slope, null);
            LINEAR_COLUMNS[slot] = column;
        }
        return column;
    }

    long getValue(int row) {
        if (runs != null) {
            return base + slope * row + runs.residuals.getValue(runs.findRun(row));
        }
        long residual = switch (width) {
            case 0 -> 0;
            case 1 -> buffer[offset + row] & 0xFF;
            case 2 -> LittleEndian.getUnsignedShort(buffer, offset + 2 * row);
            case 4 -> Integer.toUnsignedLong(LittleEndian.getInt(buffer, offset + 4 * row));
            default -> LittleEndian.getLong(buffer, offset + 8 * row);
        };
        return base + slope * row + residual;
    }

    /** Returns a row after {@code row} before which each value is known to exceed the previous one by {@code expectedSlope}. */
    int findRunEnd(int row, int expectedSlope) {
        if (slope != expectedSlope || (width != 0 && runs == null)) {
            return row + 1;
        }
        return runs == null ? Integer.MAX_VALUE : (int) runs.endRows.getValue(runs.findRun(row));
    }

    boolean isAllZero() {
        return width == 0 && base == 0 && slope == 0;
    }

    static void writeLinear(WireWriter writer, long base, long slope) {
        writer.writeByte(0).writeSignedVarLong(base).writeSignedVarLong(slope);
    }

    /** As {@link #writeValues}, but as runs in which values grow by {@code slope}, if there are few. It needs format 2. */
    static void writeRuns(WireWriter writer, long[] values, int rowCount, int slope) {
        int runCount = 1;
        for (int row = 1; row < rowCount; row++) {
            runCount += values[row] - values[row - 1] == slope ? 0 : 1;
        }
        if (runCount == 1 && rowCount > 1) {
            writeLinear(writer, values[0], slope);
            return;
        }
        if (runCount > rowCount / MIN_MEAN_RUN_LENGTH) {
            writeValues(writer, values, rowCount);
            return;
        }
        long[] endRows = new long[runCount];
        long[] residuals = new long[runCount];
        for (int row = 1, run = 0; row <= rowCount; row++) {
            if (row == rowCount || values[row] - values[row - 1] != slope) {
                endRows[run] = row;
                residuals[run++] = values[row - 1] - (long) slope * (row - 1);
            }
        }
        writer.writeByte(RUNS).writeSignedVarLong(0).writeSignedVarLong(slope).writeVarInt(runCount);
        writeValues(writer, endRows, runCount);
        writeValues(writer, residuals, runCount);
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
