package io.seqstore.common.batch;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.SourceAssembler;
import io.seqstore.common.column.SourceDigest;
import io.seqstore.common.column.SplitSources;
import io.seqstore.common.column.TableConcatenator;
import java.util.function.Function;

/**
 * Merges column blocks and split rows into large column blocks. Each is decoded, and must have the digest that was computed from
 * the sources as they were sent; otherwise the call throws. Not thread-safe.
 */
final class SealedBlocksBuilder extends ColumnBlocksBuilder {
    // These bound the heap that encoding a block takes, and the directory and templates that a get decodes.
    private static final int MAX_SOURCE_BYTES = 40 << 20;
    private static final int MAX_INPUT_BYTES = 4 << 20;
    private static final int MAX_SCHEMA_BYTES = 1 << 20;

    /** Split rows count as if they were stored with this compression ratio. */
    private static final int EXPECTED_COMPRESSION_RATIO = 4;

    private final Function<ColumnTable, byte[]> encoder;
    private TableConcatenator tables = new TableConcatenator();
    private SourceDigest digest = new SourceDigest();
    private int pendingSourceBytes;
    private int pendingInputBytes;

    /** Whether the blocks that follow have been sealed before, so that large ones need no encoding. */
    private boolean isInputSealed;

    SealedBlocksBuilder(long expectedSourceBytes, Function<ColumnTable, byte[]> encoder) {
        super(expectedSourceBytes, encoder);
        this.encoder = encoder;
    }

    void setInputSealed(boolean isSealed) {
        isInputSealed = isSealed;
    }

    @Override
    protected void appendBlock(Block block) {
        boolean isLarge = block.sourceCount() > ColumnBlock.MAX_ROW_COUNT / 2
                || block.rawLength() > MAX_SOURCE_BYTES / 2
                || block.storedLength() > MAX_INPUT_BYTES / 4;
        if (block.columns() == null || (isInputSealed && isLarge)) {
            super.appendBlock(block);
            return;
        }
        closeSplitter();
        reserveRows(block.sourceCount(), block.rawLength(), block.storedLength());
        digest.addDigest(requireNonNull(block.columns()).sourceDigest(), block.sourceCount());
        tables.addTable(block.openColumns(/* isCached= */ false).readTable());
    }

    @Override
    protected void appendSplitSources(SplitSources sources) {
        boolean isSmall = sources.getSourceBytes() < SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES;
        if (fitsColumns(sources) || (isSmall && tables.getRowCount() > 0)) {
            int sourceBytes = sources.getSourceBytes();
            reserveRows(sources.getRowCount(), sourceBytes, sourceBytes / EXPECTED_COMPRESSION_RATIO);
            sources.addToDigest(digest);
            tables.addTable(sources.buildTable());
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

    /** Small row batches alternate with column blocks, and each run of them keeps its buffer until the block is closed. */
    @Override
    protected int getInitialSplitBytes() {
        return SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES;
    }

    private void reserveRows(int rowCount, int sourceBytes, int inputBytes) {
        if (tables.getRowCount() + rowCount > ColumnBlock.MAX_ROW_COUNT
                || pendingSourceBytes + sourceBytes > MAX_SOURCE_BYTES
                || pendingInputBytes + inputBytes > MAX_INPUT_BYTES
                || tables.estimateSchemaBytes() > MAX_SCHEMA_BYTES) {
            closeBlock();
        }
        pendingSourceBytes += sourceBytes;
        pendingInputBytes += inputBytes;
    }

    private void closeBlock() {
        int rowCount = tables.getRowCount();
        if (rowCount == 0) {
            return;
        }
        Block block =
                Block.ofColumns(rowCount, pendingSourceBytes, digest.getValue(), encoder.apply(tables.buildTable()));
        tables = new TableConcatenator();
        SourceAssembler assembler = new SourceAssembler(block.openColumns(/* isCached= */ false));
        SourceDigest decoded = new SourceDigest();
        for (int row = 0; row < rowCount; row++) {
            decoded.addSource(assembler.getBuffer(), 0, assembler.assembleSource(row));
        }
        if (decoded.getValue() != digest.getValue()) {
            throw new IllegalStateException(
                    "the decoded sources of a sealed block of rowCount=" + rowCount + " differ");
        }
        blocks.addBlock(block);
        digest = new SourceDigest();
        pendingSourceBytes = 0;
        pendingInputBytes = 0;
    }
}
