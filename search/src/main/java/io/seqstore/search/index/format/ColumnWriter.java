package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.ColumnReader.BLOCK_SHIFT;
import static io.seqstore.search.index.format.ColumnReader.BLOCK_SIZE;
import static io.seqstore.search.index.format.ColumnReader.LINEAR_ENCODING;
import static io.seqstore.search.index.format.ColumnReader.LINE_BYTES;
import static io.seqstore.search.index.format.ColumnReader.PLAIN_ENCODING;
import static io.seqstore.search.index.format.ColumnReader.RUNS_ENCODING;
import static io.seqstore.search.index.format.ColumnReader.evaluateSlope;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;

/** Writes columns of longs, one after another. */
public final class ColumnWriter {
    /** A filter on shorter runs would be slower than one on plain values. */
    private static final int MIN_MEAN_RUN_LENGTH = 6;

    /** A filter on a linear block is slower, so a line must save this many bits per value. */
    private static final int MIN_LINEAR_SAVED_BITS = 3;

    /** Keeps the product of a slope and an index within a long. */
    private static final int MAX_LINEAR_BIT_WIDTH = 42;

    private final SegmentOutput output;
    private final WireWriter headers = new WireWriter();
    private final long[] block = new long[BLOCK_SIZE];
    private int blockLength;
    private int valueCount;
    private long columnMinimum;
    private long columnMaximum;

    ColumnWriter(SegmentOutput output) {
        this.output = output;
    }

    public void addValue(long value) throws IOException {
        block[blockLength++] = value;
        if (blockLength == BLOCK_SIZE) {
            writeBlock();
        }
    }

    public FieldEntry.Column finishColumn() throws IOException {
        if (blockLength > 0) {
            writeBlock();
        }
        if (valueCount == 0) {
            return FieldEntry.Column.EMPTY;
        }
        FieldEntry.Column column = new FieldEntry.Column(output.getOffset(), valueCount, columnMinimum, columnMaximum);
        output.buffer.writeRawBytes(headers.getBuffer(), 0, headers.getLength());
        headers.clear();
        valueCount = 0;
        return column;
    }

    private void writeBlock() throws IOException {
        int length = blockLength;
        long first = block[0];
        long minimum = first;
        long maximum = first;
        long varyingBits = 0;
        int runCount = 1;
        for (int index = 1; index < length; index++) {
            long change = block[index] ^ block[index - 1];
            runCount += (int) ((change | -change) >>> 63);
            minimum = Math.min(minimum, block[index]);
            maximum = Math.max(maximum, block[index]);
            varyingBits |= change;
        }
        int shift = Long.numberOfTrailingZeros(varyingBits) % Long.SIZE;
        for (int index = 0; index < length; index++) {
            block[index] = (block[index] - minimum) >>> shift;
        }
        int bitWidth = SegmentInput.getBitWidth((maximum - minimum) >>> shift);
        headers.writeLong(minimum).writeLong(maximum).writeInt(output.getOffset());
        if (runCount * MIN_MEAN_RUN_LENGTH <= length
                && SegmentInput.getPackedBytes(length - runCount, bitWidth) > ColumnReader.getRunGroupsBytes(length)) {
            writeRunGroups();
            writeValues(runCount, bitWidth, RUNS_ENCODING | shift);
        } else if (!tryWriteLinearValues(bitWidth, shift)) {
            writeValues(length, bitWidth, PLAIN_ENCODING | shift);
        }
        output.flushIfFull();
        columnMinimum = valueCount == 0 ? minimum : Math.min(columnMinimum, minimum);
        columnMaximum = valueCount == 0 ? maximum : Math.max(columnMaximum, maximum);
        valueCount = Math.addExact(valueCount, length);
        blockLength = 0;
    }

    private void writeValues(int count, int bitWidth, int flags) {
        headers.writeByte(bitWidth).writeByte(flags);
        output.writePacked(block, 0, count, bitWidth);
    }

    /** Also moves the value of each run to the start of {@link #block}. */
    private void writeRunGroups() {
        int run = 0;
        long previous = block[0];
        for (int groupStart = 0; groupStart < blockLength; groupStart += Long.SIZE) {
            int earlierRun = run;
            long runStarts = 0;
            int groupEnd = Math.min(blockLength, groupStart + Long.SIZE);
            for (int index = groupStart; index < groupEnd; index++) {
                long change = block[index] ^ previous;
                long startBit = (change | -change) >>> 63;
                runStarts |= startBit << index;
                run += (int) startBit;
                previous = block[index];
                block[run] = previous;
            }
            output.buffer.writeLong(runStarts).writeByte((byte) earlierRun).writeByte(earlierRun >>> Byte.SIZE);
        }
    }

    /** Writes the residuals from the line through the first and the last value, if they are narrow enough. */
    private boolean tryWriteLinearValues(int bitWidth, int shift) {
        long increase = block[blockLength - 1] - block[0];
        if (bitWidth > MAX_LINEAR_BIT_WIDTH
                || blockLength * MIN_LINEAR_SAVED_BITS <= LINE_BYTES * Byte.SIZE
                || increase <= (1L << bitWidth) / 4) {
            return false;
        }
        long slope = (increase << BLOCK_SHIFT) / (blockLength - 1);
        long minimumResidual = Long.MAX_VALUE;
        long maximumResidual = Long.MIN_VALUE;
        for (int index = 0; index < blockLength; index++) {
            long residual = block[index] - evaluateSlope(slope, index);
            minimumResidual = Math.min(minimumResidual, residual);
            maximumResidual = Math.max(maximumResidual, residual);
        }
        int residualBits = SegmentInput.getBitWidth(maximumResidual - minimumResidual);
        if (residualBits > bitWidth - MIN_LINEAR_SAVED_BITS) {
            return false;
        }
        for (int index = 0; index < blockLength; index++) {
            block[index] -= evaluateSlope(slope, index) + minimumResidual;
        }
        output.buffer.writeLong(slope).writeLong(minimumResidual);
        writeValues(blockLength, residualBits, LINEAR_ENCODING | shift);
        return true;
    }
}
