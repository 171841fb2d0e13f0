package io.seqstore.common.batch;

import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.ConcatenationVerifier;
import io.seqstore.common.column.SourceAssembler;
import io.seqstore.common.column.SourceDigest;
import io.seqstore.common.column.SplitSources;
import io.seqstore.common.column.TableConcatenator;
import io.seqstore.common.column.message.MessageEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Merges column blocks and split rows into large column blocks. Each is decoded and compared with its input; if they differ, the call
 * throws. Not thread-safe.
 */
final class SealedBlocksBuilder extends ColumnBlocksBuilder {
    /** Bounds the directory that a get decodes. */
    private static final int MAX_SCHEMA_BYTES = 512 << 10;

    /** Assembling a few rows decodes a page of each column. */
    private static final int DECODED_ROWS_PER_SEEK = 256;

    /** At least one variable per 5 bytes of a full block's text. Denser text compresses less (journal/columns-2-sealing-lists-of-numbers.md). */
    static final int MAX_TEMPLATE_STEP_COUNT =
            (int) Math.min(Runtime.getRuntime().maxMemory() / 640, 1 << 21);

    /** The decoded input, its concatenation, and the decoded output. */
    private static final int HEAP_BYTES_PER_VALUE = 40;

    /** The decoded input, and up to twice its length in a dictionary's table, the concatenation and the pages. */
    private static final int HEAP_BYTES_PER_TEXT_BYTE = 8;

    /** The splitter's values, or the objects of a template graph. */
    private static final int HEAP_BYTES_PER_SPLIT_BYTE = 12;

    /** The hash tables and page buffers of an encoder. */
    private static final int MIN_HEAP_BYTES = 2 << 20;

    private final Function<ColumnTable, byte[]> encoder;
    private TableConcatenator tables = new TableConcatenator();
    private final List<Input> inputs = new ArrayList<>();
    private Size pendingSize = Size.ZERO;

    /** Whether the blocks that follow have been sealed before, so that large ones need no encoding. */
    private boolean isInputSealed;

    /**
     * A table of the pending block, with the digest of its sources as they were sent.
     *
     * @param isVerified whether it was decoded from a block, which had been compared with its sources
     */
    private record Input(ColumnTable table, int firstRow, long sourceDigest, boolean isVerified) {}

    /** The limits bound the heap that encoding a block takes, and the templates that a get decodes. */
    private record Size(int rowCount, int sourceBytes, long valueCount, long textBytes) {
        static final Size ZERO = new Size(0, 0, 0, 0);

        static final Size LIMIT =
                new Size(ColumnBlock.MAX_ROW_COUNT, 40 << 20, MAX_VALUE_COUNT, (7L * HEAP_MEBIBYTES) << 10);

        static Size measureTable(ColumnTable table, int sourceBytes) {
            long valueCount =
                    Arrays.stream(table.countValues(table.getRowCount())).sum();
            return new Size(table.getRowCount(), sourceBytes, valueCount, table.countTextBytes());
        }

        Size plus(Size other) {
            return new Size(
                    rowCount + other.rowCount,
                    sourceBytes + other.sourceBytes,
                    valueCount + other.valueCount,
                    textBytes + other.textBytes);
        }

        boolean exceedsLimit() {
            return rowCount > LIMIT.rowCount
                    || sourceBytes > LIMIT.sourceBytes
                    || valueCount > LIMIT.valueCount
                    || textBytes > LIMIT.textBytes;
        }
    }

    SealedBlocksBuilder(long expectedSourceBytes, Function<ColumnTable, byte[]> encoder) {
        super(expectedSourceBytes, encoder);
        this.encoder = encoder;
    }

    /** Returns a high estimate of the heap that encoding one block takes. A value or a variable has at least two of {@code sourceBytes}. */
    static long estimateHeapBytes(long sourceBytes) {
        return MIN_HEAP_BYTES
                + HEAP_BYTES_PER_SPLIT_BYTE * Math.min(sourceBytes, MAX_SPLIT_BYTES)
                + HEAP_BYTES_PER_VALUE * Math.min(sourceBytes / 2, Size.LIMIT.valueCount)
                + HEAP_BYTES_PER_TEXT_BYTE * Math.min(sourceBytes, Size.LIMIT.textBytes)
                + MessageEncoder.HEAP_BYTES_PER_STEP * Math.min(sourceBytes / 2, MAX_TEMPLATE_STEP_COUNT);
    }

    void setInputSealed(boolean isSealed) {
        isInputSealed = isSealed;
    }

    @Override
    protected void appendBlock(Block block) {
        if (block.columns() == null) {
            super.appendBlock(block);
            return;
        }
        ColumnTable table = block.openColumns(/* isCached= */ false).readTable();
        Size size = Size.measureTable(table, block.rawLength());
        if (isInputSealed && size.plus(size).exceedsLimit()) {
            super.appendBlock(block);
            return;
        }
        closeSplitter();
        addTable(table, size, block.columns().sourceDigest(), /* isVerified= */ true);
    }

    @Override
    protected void appendSplitSources(SplitSources sources) {
        // A few rows between column blocks join them whatever their fields are.
        if (sources.hasRepeatedFields(Math.max(sources.getSourceBytes(), SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES))
                || (sources.getSourceBytes() < SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES && tables.getRowCount() > 0)) {
            ColumnTable table = sources.buildDetachedTable();
            SourceDigest digest = new SourceDigest();
            sources.addToDigest(digest);
            addTable(
                    table,
                    Size.measureTable(table, sources.getSourceBytes()),
                    digest.getValue(),
                    /* isVerified= */ false);
        } else {
            closeBlock();
            appendRows(sources);
        }
    }

    @Override
    protected void closeColumns() {
        closeSplitter();
        closeBlock();
    }

    /** Small row batches may alternate with column blocks. */
    @Override
    protected int getInitialSplitBytes() {
        return SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES;
    }

    private void addTable(ColumnTable table, Size size, long sourceDigest, boolean isVerified) {
        if (pendingSize.plus(size).exceedsLimit() || tables.estimateSchemaBytes() > MAX_SCHEMA_BYTES) {
            closeBlock();
        }
        pendingSize = pendingSize.plus(size);
        inputs.add(new Input(table, tables.getRowCount(), sourceDigest, isVerified));
        tables.addTable(table);
    }

    private void closeBlock() {
        int rowCount = tables.getRowCount();
        if (rowCount == 0) {
            return;
        }
        SourceDigest digest = new SourceDigest();
        inputs.forEach(input -> digest.addDigest(input.sourceDigest, input.table.getRowCount()));
        Block block = Block.ofColumns(
                rowCount, pendingSize.sourceBytes, digest.getValue(), encoder.apply(tables.buildTable()));
        tables = new TableConcatenator();
        verifyBlock(block.openColumns(/* isCached= */ false));
        blocks.addBlock(block);
        inputs.clear();
        pendingSize = Size.ZERO;
    }

    /**
     * Assembling a source proves it, and is the only proof for split rows. If those are few, a comparison by columns is faster for the
     * other inputs, and assembling one of them shows that the decoders of columns and of sources agree.
     */
    private void verifyBlock(ColumnBlock block) {
        List<Input> assembled = new ArrayList<>(
                inputs.stream().filter(input -> !input.isVerified).toList());
        int decodedRowCount = assembled.stream()
                .mapToInt(input -> input.table.getRowCount() + DECODED_ROWS_PER_SEEK)
                .sum();
        if (inputs.size() > 1 && 2 * decodedRowCount < block.getRowCount()) {
            ConcatenationVerifier.verifyBlock(
                    block, inputs.stream().map(Input::table).toList());
            assembled.add(inputs.stream()
                    .filter(Input::isVerified)
                    .min(Comparator.comparingInt(input -> input.table.getRowCount()))
                    .orElseThrow());
        } else {
            assembled = inputs;
        }
        SourceAssembler assembler = new SourceAssembler(block);
        for (Input input : assembled) {
            SourceDigest decoded = new SourceDigest();
            for (int row = input.firstRow; row < input.firstRow + input.table.getRowCount(); row++) {
                decoded.addSource(assembler.getBuffer(), 0, assembler.assembleSource(row));
            }
            if (decoded.getValue() != input.sourceDigest) {
                throw new IllegalStateException(
                        "the decoded sources of a sealed block differ from firstRow=" + input.firstRow + " on");
            }
        }
    }
}
