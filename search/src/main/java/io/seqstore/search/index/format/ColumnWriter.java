package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.ColumnReader.BLOCK_SIZE;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;

/** Writes columns of longs, one after another. */
public final class ColumnWriter {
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
        for (int index = 0; index < length; index++) {
            minimum = Math.min(minimum, block[index]);
            maximum = Math.max(maximum, block[index]);
            varyingBits |= block[index] ^ first;
        }
        int shift = Long.numberOfTrailingZeros(varyingBits) % Long.SIZE;
        for (int index = 0; index < length; index++) {
            block[index] = (block[index] - minimum) >>> shift;
        }
        int bitWidth = SegmentInput.getBitWidth((maximum - minimum) >>> shift);
        headers.writeLong(minimum)
                .writeLong(maximum)
                .writeInt(output.getOffset())
                .writeByte(bitWidth)
                .writeByte(shift);
        output.writePacked(block, 0, length, bitWidth);
        output.flushIfFull();
        columnMinimum = valueCount == 0 ? minimum : Math.min(columnMinimum, minimum);
        columnMaximum = valueCount == 0 ? maximum : Math.max(columnMaximum, maximum);
        valueCount = Math.addExact(valueCount, length);
        blockLength = 0;
    }
}
