package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.ColumnReader.BLOCK_SHIFT;
import static io.seqstore.search.index.format.ColumnReader.BLOCK_SIZE;
import static io.seqstore.search.index.format.ColumnReader.LINEAR_ENCODING;
import static io.seqstore.search.index.format.ColumnReader.LINE_BYTES;
import static io.seqstore.search.index.format.ColumnReader.MAX_PALETTE_SIZE;
import static io.seqstore.search.index.format.ColumnReader.PLAIN_ENCODING;
import static io.seqstore.search.index.format.ColumnReader.RANKS_ENCODING;
import static io.seqstore.search.index.format.ColumnReader.RUNS_ENCODING;
import static io.seqstore.search.index.format.ColumnReader.evaluateSlope;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/** Writes columns of longs, one after another. */
public final class ColumnWriter {
    /** A filter on shorter runs would be slower than one on plain values. */
    static final int MIN_MEAN_RUN_LENGTH = 6;

    /** A line or a palette is slower to read, so it must save this many bits per value. */
    private static final int MIN_SAVED_BITS = 3;

    /** Keeps the product of a slope and an index within a long. */
    private static final int MAX_LINEAR_BIT_WIDTH = 42;

    /** Narrower values save too little for the slower reading from the sources. */
    private static final int MIN_OMITTED_BIT_WIDTH = 8;

    /** The values that the stored sources have for the current column. */
    public interface SourceValues {
        /** Stores one value for each of the first {@code count} {@code documents}, or returns false. */
        boolean tryReadValues(int[] documents, int count, long[] target);
    }

    private final SegmentOutput output;
    private final WireWriter headers = new WireWriter();
    private final long[] block = new long[BLOCK_SIZE];
    private final RunStarts runStarts = new RunStarts();
    private final long[] palette = new long[MAX_PALETTE_SIZE];
    private final byte[] palettePositions = new byte[BLOCK_SIZE];
    private int blockLength;
    private int valueCount;
    private long columnMinimum;
    private long columnMaximum;
    private FieldEntry.@Nullable Column derivedColumn;

    // The sources of the current column, the document of each value of the block, and the values that the sources have
    // for them.
    private @Nullable SourceValues sourceValues;
    private int[] blockDocuments = IntsRef.EMPTY_INTS;
    private long[] sourceBlock = LongsRef.EMPTY_LONGS;

    ColumnWriter(SegmentOutput output) {
        this.output = output;
    }

    public void addValue(long value) throws IOException {
        block[blockLength] = value;
        extendBlock(1);
    }

    /** It applies to the current column, which then takes only {@link #addNumbers}. */
    void setSourceValues(@Nullable SourceValues values) {
        sourceValues = values;
        blockDocuments = ArrayUtil.growNoCopy(blockDocuments, BLOCK_SIZE);
        sourceBlock = ArrayUtil.growNoCopy(sourceBlock, BLOCK_SIZE);
    }

    /** @param documents the document of each value, or null if that is its index */
    public void addNumbers(long[] values, int @Nullable [] documents, int count) throws IOException {
        int start = 0;
        while (start < count) {
            int length = Math.min(count - start, BLOCK_SIZE - blockLength);
            System.arraycopy(values, start, block, blockLength, length);
            for (int index = 0; sourceValues != null && index < length; index++) {
                blockDocuments[blockLength + index] = documents == null ? start + index : documents[start + index];
            }
            start += length;
            extendBlock(length);
        }
    }

    void addOrdinals(int[] ordinals, int count) throws IOException {
        int start = 0;
        while (start < count) {
            int length = Math.min(count - start, BLOCK_SIZE - blockLength);
            for (int index = 0; index < length; index++) {
                block[blockLength + index] = ordinals[start + index];
            }
            start += length;
            extendBlock(length);
        }
    }

    /** Stands for all values of the current column. */
    void addDerivedColumn(FieldEntry.Column column) {
        derivedColumn = column;
    }

    private void extendBlock(int length) throws IOException {
        blockLength += length;
        if (blockLength == BLOCK_SIZE) {
            writeBlock();
        }
    }

    public FieldEntry.Column finishColumn() throws IOException {
        FieldEntry.Column derived = derivedColumn;
        derivedColumn = null;
        if (derived != null) {
            return derived;
        }
        if (blockLength > 0) {
            writeBlock();
        }
        sourceValues = null;
        if (valueCount == 0) {
            return FieldEntry.Column.EMPTY;
        }
        FieldEntry.Column column =
                new FieldEntry.Column(output.getOffset(), valueCount, columnMinimum, columnMaximum, 0, 0);
        output.buffer.writeRawBytes(
                headers.getBuffer(),
                0,
                ColumnReader.hasOneHeader(column) ? ColumnReader.HEADER_BYTES : headers.getLength());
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
            writeRuns(runCount, bitWidth, shift);
        } else if (!tryWriteRanks(bitWidth, shift)
                && !tryWriteLinearValues(bitWidth, shift)
                && !tryOmitValues(minimum, bitWidth, shift)) {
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

    /** Writes only the header, if the sources have exactly the values of the block. */
    private boolean tryOmitValues(long minimum, int bitWidth, int shift) {
        if (sourceValues == null
                || bitWidth < MIN_OMITTED_BIT_WIDTH
                || !sourceValues.tryReadValues(blockDocuments, blockLength, sourceBlock)) {
            return false;
        }
        long differingBits = 0;
        for (int index = 0; index < blockLength; index++) {
            differingBits |= sourceBlock[index] ^ (minimum + (block[index] << shift));
        }
        if (differingBits == 0) {
            headers.writeByte(ColumnReader.OMITTED_BIT_WIDTH).writeByte(0);
        }
        return differingBits == 0;
    }

    private void writeRuns(int runCount, int bitWidth, int shift) {
        long[] words = new long[Math.ceilDiv(blockLength, Long.SIZE)];
        for (int word = 0; word < words.length; word++) {
            long starts = 0;
            int end = Math.min(blockLength, (word + 1) * Long.SIZE);
            for (int index = Math.max(1, word * Long.SIZE); index < end; index++) {
                long change = block[index] ^ block[index - 1];
                starts |= ((change | -change) >>> 63) << index;
            }
            words[word] = starts;
        }
        int blockNumber = valueCount >>> BLOCK_SHIFT;
        int maxRunCount = runCount + ColumnReader.getRunGroupsBytes(blockLength) * Byte.SIZE / bitWidth;
        RunStarts.Bitmap bitmap = runStarts.findSuperset(blockNumber, words, maxRunCount);
        if (bitmap == null) {
            bitmap = new RunStarts.Bitmap(words, runCount, output.getOffset() + Integer.BYTES);
            runStarts.addBitmap(blockNumber, bitmap);
        }
        output.buffer.writeInt(bitmap.offset);
        boolean inline = bitmap.offset == output.getOffset();
        int run = 0;
        for (int word = 0; word < words.length; word++) {
            if (inline) {
                output.buffer.writeLong(words[word]).writeByte((byte) run).writeByte(run >>> Byte.SIZE);
            }
            for (long starts = bitmap.words[word]; starts != 0; starts &= starts - 1) {
                block[++run] = block[word * Long.SIZE + Long.numberOfTrailingZeros(starts)];
            }
        }
        writeValues(bitmap.runCount, bitWidth, RUNS_ENCODING | shift);
    }

    /** Writes the sorted distinct values and the rank of each value, if there are few, as with status codes. */
    private boolean tryWriteRanks(int bitWidth, int shift) {
        if (bitWidth <= MIN_SAVED_BITS) {
            return false;
        }
        int maxSize = Math.min(
                blockLength / Long.SIZE,
                Math.min(MAX_PALETTE_SIZE, 1 << Math.min(Byte.SIZE, bitWidth - MIN_SAVED_BITS)));
        int size = 0;
        for (int index = 0; index < blockLength; index++) {
            int position = findPosition(palette, size, block[index]);
            if (position == size) {
                if (size == maxSize) {
                    return false;
                }
                palette[size++] = block[index];
            }
            palettePositions[index] = (byte) position;
        }
        long[] ranks = new long[size];
        long[] sorted = new long[size];
        for (int position = 0; position < size; position++) {
            for (int other = 0; other < size; other++) {
                ranks[position] += Long.compareUnsigned(palette[other], palette[position]) < 0 ? 1 : 0;
            }
            sorted[(int) ranks[position]] = palette[position];
        }
        for (int index = 0; index < blockLength; index++) {
            block[index] = ranks[palettePositions[index]];
        }
        output.buffer.writeByte(size).writeByte(bitWidth);
        output.writePacked(sorted, 0, size, bitWidth);
        writeValues(blockLength, SegmentInput.getBitWidth(size - 1L), RANKS_ENCODING | shift);
        return true;
    }

    /** Returns {@code size} if the first {@code size} of {@code values} lack {@code value}. */
    private static int findPosition(long[] values, int size, long value) {
        int position = 0;
        while (position < size && values[position] != value) {
            position++;
        }
        return position;
    }

    /** Writes the residuals from the line through the first and the last value, if they are narrow enough. */
    private boolean tryWriteLinearValues(int bitWidth, int shift) {
        long increase = block[blockLength - 1] - block[0];
        if (bitWidth > MAX_LINEAR_BIT_WIDTH
                || blockLength * MIN_SAVED_BITS <= LINE_BYTES * Byte.SIZE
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
        if (residualBits > bitWidth - MIN_SAVED_BITS) {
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
