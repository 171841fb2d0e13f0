package io.seqstore.common.batch;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.SplitSources;

/**
 * Builds a block from sources that were split when they were validated, and the empty ones of deletes. From the first other
 * source on, such as the output of a pipeline, all are split again, so that they still share a block.
 */
final class SplitSourceSelector implements SourceAppender {
    private final SplitSources known;
    private final long expectedSourceBytes;
    private final ColumnBlocksBuilder blocks;
    private final IntArrayList selectedRows = new IntArrayList();
    private boolean isSelecting = true;
    private int emptyRowCount;
    private int nextRow;

    SplitSourceSelector(SplitSources known, long expectedSourceBytes) {
        this.known = known;
        this.expectedSourceBytes = expectedSourceBytes;
        blocks = new ColumnBlocksBuilder(expectedSourceBytes);
    }

    @Override
    public int addSource(byte[] bytes, int offset, int length) {
        if (isSelecting) {
            if (selectedRows.size() < ColumnBlock.MAX_ROW_COUNT && trySelectRow(bytes, offset, length)) {
                return selectedRows.size() - 1;
            }
            if (selectedRows.size() - emptyRowCount == known.getRowCount()
                    && !known.hasRepeatedFields(expectedSourceBytes)) {
                // Validation gave up splitting at these sources, and a second attempt would too.
                blocks.skipColumns();
            }
            for (int selected : selectedRows.toArray()) {
                if (selected == SplitSources.EMPTY_ROW) {
                    blocks.addSource(known.getBuffer(), 0, 0);
                } else {
                    blocks.addSource(
                            known.getBuffer(), known.getSourceOffset(selected), known.getSourceLength(selected));
                }
            }
            selectedRows.clear();
            isSelecting = false;
        }
        return blocks.addSource(bytes, offset, length);
    }

    private boolean trySelectRow(byte[] bytes, int offset, int length) {
        if (length == 0) {
            selectedRows.add(SplitSources.EMPTY_ROW);
            emptyRowCount++;
            return true;
        }
        int row = known.findRow(bytes, offset, length, nextRow);
        if (row < 0 || length > SplitSources.MAX_SOURCE_BYTES) {
            return false;
        }
        selectedRows.add(row);
        nextRow = row + 1;
        return true;
    }

    @Override
    public SourceBlocks build() {
        if (!selectedRows.isEmpty()) {
            blocks.addSplitSources(known.selectRows(selectedRows.toArray()));
        }
        selectedRows.clear();
        emptyRowCount = 0;
        isSelecting = true;
        return blocks.build();
    }
}
