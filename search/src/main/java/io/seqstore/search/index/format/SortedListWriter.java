package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.SortedListCursor.BLOCK_SIZE;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;

/** Writes strictly ascending, non-negative longs in Elias-Fano blocks: about 3 bits each, plus the logarithm of the mean gap. */
final class SortedListWriter {
    private final SegmentOutput output;
    private final WireWriter headers = new WireWriter();
    private final long[] block = new long[BLOCK_SIZE];

    /** A high part is below twice the block size, and each value adds its index. */
    private final long[] highWords = new long[3 * BLOCK_SIZE / Long.SIZE];

    private int blockLength;
    private int valueCount;
    private long lastValue = -1;

    SortedListWriter(SegmentOutput output) {
        this.output = output;
    }

    /** As {@link #addValue}, but it drops a repetition of the last value. */
    void addDistinctValue(long value) throws IOException {
        if (value != lastValue) {
            addValue(value);
        }
    }

    void addValue(long value) throws IOException {
        lastValue = value;
        block[blockLength++] = value;
        if (blockLength == BLOCK_SIZE) {
            writeBlock();
        }
    }

    FieldEntry.SortedList finishList() throws IOException {
        if (blockLength > 0) {
            writeBlock();
        }
        FieldEntry.SortedList list = new FieldEntry.SortedList(output.getOffset(), valueCount);
        output.buffer.writeRawBytes(headers.getBuffer(), 0, headers.getLength());
        return list;
    }

    private void writeBlock() throws IOException {
        long first = block[0];
        long range = block[blockLength - 1] - first - (blockLength - 1);
        int lowBits = SegmentInput.getBitWidth(range / (2L * blockLength));
        headers.writeLong(first).writeInt(output.getOffset()).writeByte(lowBits);
        Arrays.fill(highWords, 0);
        int bit = 0;
        for (int index = 0; index < blockLength; index++) {
            block[index] -= first + index;
            bit = (int) (block[index] >>> lowBits) + index;
            highWords[bit >>> 6] |= 1L << bit;
        }
        output.writePacked(block, 0, blockLength, lowBits);
        for (int index = 0; index <= bit >>> 3; index++) {
            output.buffer.writeByte((byte) (highWords[index >>> 3] >>> (index * Byte.SIZE)));
        }
        output.flushIfFull();
        valueCount = Math.addExact(valueCount, blockLength);
        blockLength = 0;
    }
}
