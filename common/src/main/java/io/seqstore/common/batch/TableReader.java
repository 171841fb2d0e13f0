package io.seqstore.common.batch;

import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.DocumentSplitter;
import io.seqstore.common.column.PageBuffers;
import io.seqstore.common.column.ValueReader;

/** Reads sources as columns, however they are stored. Reusable across batches; not thread-safe. */
public final class TableReader {
    /** Row blocks are split together up to this size, so that their dictionaries have repeated values. */
    private static final int MAX_SPLIT_BYTES = 1 << 20;

    private final SourceReader sourceReader = new SourceReader();

    /** A table whose row 0 is the source {@code firstSourceIndex}. */
    public record SourceTable(int firstSourceIndex, ColumnTable table) {
        /** Returns the index of the first source after the table. */
        public int getEndSourceIndex() {
            return firstSourceIndex + table.getRowCount();
        }
    }

    /** Opens the column block that holds the source, for reads of single values. */
    public static ValueReader openValues(SourceBlocks sources, int sourceIndex, PageBuffers buffers) {
        return openValues(sources, sourceIndex, buffers, /* isCached= */ true);
    }

    /** @param isCached whether later readers share the decoded directory */
    public static ValueReader openValues(SourceBlocks sources, int sourceIndex, PageBuffers buffers, boolean isCached) {
        return new ValueReader(
                sources.getBlock(sources.findBlockIndex(sourceIndex)).openColumns(isCached), buffers);
    }

    /** Returns a table that holds the source. It may also hold sources to which no operation refers. Its columns are loaded on use, so a {@link BlockLoader} must outlive it. */
    public SourceTable readTable(SourceBlocks sources, int sourceIndex) {
        int blockIndex = sources.findBlockIndex(sourceIndex);
        Block block = sources.getBlock(blockIndex);
        if (block.columns() != null) {
            return new SourceTable(
                    sources.getFirstSourceIndex(blockIndex),
                    block.openColumns(/* isCached= */ false).readTable());
        }
        DocumentSplitter splitter = new DocumentSplitter((int) Math.min(sources.getRawBytes(), MAX_SPLIT_BYTES));
        int index = sourceIndex;
        do {
            sourceReader.seek(sources, index++);
            splitter.addSource(sourceReader.getBuffer(), sourceReader.getOffset(), sourceReader.getLength());
        } while (index < sources.getSourceCount()
                && splitter.getSourceBytes() < MAX_SPLIT_BYTES
                && sources.getBlock(sources.findBlockIndex(index)).columns() == null);
        return new SourceTable(sourceIndex, splitter.buildTable());
    }
}
