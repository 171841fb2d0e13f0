package io.seqstore.search.index.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.TableReader;
import io.seqstore.common.column.ByteStrings;
import io.seqstore.common.column.Column;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.DocumentSplitter;
import io.seqstore.common.column.PageBuffers;
import io.seqstore.common.column.ValueEncoding;
import io.seqstore.common.column.ValueReader;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.search.index.document.RawValueDecoder;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads the scalars at one path of a shard's sources, as a keyword has them. The path joins keys with dots and ignores arrays. Of a
 * column block, it loads only the pages of the requested values. Not thread-safe.
 */
final class SourcePathReader {
    /** The values of one read stay in the processor's cache. */
    private static final int TARGET_READ_BYTES = 32 << 10;

    /** Counting the values of this many skipped rows takes about as long as counting from a checkpoint of the block. */
    private static final int MAX_SKIPPED_ROW_COUNT = 256;

    /** The scalars of the last read, in ascending order of their owners, which are indices of sequence numbers. */
    final ValueList values = new ValueList();

    private final SourceStore store;
    private final String path;
    private final RawValueDecoder decoder = new RawValueDecoder();
    private final SourceReader rowReader = new SourceReader();
    private final PageBuffers pageBuffers = new PageBuffers();

    /** Where the last read ended. A scan continues in it. */
    private @Nullable BlockCursor cursor;

    SourcePathReader(SourceStore store, String path) {
        this.store = store;
        this.path = path;
    }

    /**
     * Reads the scalars of some of the ascending {@code seqNos}, from the index {@code start} on, and returns the next index. An
     * operation that compaction has removed has none.
     */
    int readValues(long[] seqNos, int start) {
        if (start == 0) {
            store.prefetchValues(seqNos);
        }
        return store.readBatch(seqNos[start], batch -> {
            values.clear();
            return batch == null ? seqNos.length : readBatch(batch, seqNos, start);
        });
    }

    private int readBatch(Batch batch, long[] seqNos, int start) {
        int index = start;
        while (index < seqNos.length && seqNos[index] <= batch.getLastSeqNo() && values.length < TARGET_READ_BYTES) {
            int sourceIndex = findSourceIndex(batch, seqNos[index]);
            if (sourceIndex < 0) {
                index++;
            } else if (cursor != null && cursor.holdsSource(batch, sourceIndex)) {
                cursor.readRow(sourceIndex, index++);
            } else if (batch.getSources().isInColumnBlock(sourceIndex)) {
                cursor = null;
                cursor = new BlockCursor(batch, sourceIndex);
            } else {
                index = readRows(batch, seqNos, index);
            }
        }
        return index;
    }

    /** Returns -1 if the batch lacks the operation. */
    private static int findSourceIndex(Batch batch, long seqNo) {
        int operationIndex = batch.findOperationIndex(seqNo);
        return operationIndex < 0 ? -1 : batch.getSourceIndex(operationIndex);
    }

    /** Splits consecutive sources of row blocks together. Returns the index after them. */
    private int readRows(Batch batch, long[] seqNos, int start) {
        DocumentSplitter splitter = new DocumentSplitter(0);
        int end = start;
        for (;
                end < seqNos.length
                        && seqNos[end] <= batch.getLastSeqNo()
                        && splitter.getSourceBytes() < TARGET_READ_BYTES;
                end++) {
            int sourceIndex = findSourceIndex(batch, seqNos[end]);
            if (sourceIndex < 0 || batch.getSources().isInColumnBlock(sourceIndex)) {
                break;
            }
            rowReader.seek(batch.getSources(), sourceIndex);
            splitter.addSource(rowReader.getBuffer(), rowReader.getOffset(), rowReader.getLength());
        }
        ColumnTable table = splitter.buildTable();
        PathSlots slots = new PathSlots(table.getSchema(), path, decoder);
        int[] valueIndices = new int[table.getSchema().getColumnCount()];
        for (int row = 0; row < table.getRowCount(); row++) {
            for (int column : slots.getColumns(table.getSkeletonIndex(row))) {
                values.addValue(start + row, decodeValue(table.getColumn(column), valueIndices[column]++));
            }
        }
        return end;
    }

    private BytesRef decodeValue(Column column, int valueIndex) {
        if (column.isNumeric()) {
            return new BytesRef(column.formatValue(valueIndex));
        }
        ByteStrings strings = column.getStrings();
        int entry = column.getType() == ValueEncoding.DICTIONARY ? column.getOrdinals()[valueIndex] : valueIndex;
        return decoder.unescapeText(strings.getBytes(), strings.getStart(entry), strings.getLength(entry));
    }

    private final class BlockCursor {
        private final Batch batch;
        private final int firstSourceIndex;
        private final ValueReader block;
        private final PathSlots slots;

        /** For each column at the path, the index of its first value in or after {@link #nextRow}. */
        private int[] valueIndices = new int[0];

        private int nextRow = Integer.MAX_VALUE;

        BlockCursor(Batch batch, int sourceIndex) {
            this.batch = batch;
            firstSourceIndex = batch.getSources().findBlockStart(sourceIndex);
            block = TableReader.openValues(batch.getSources(), sourceIndex, pageBuffers);
            slots = new PathSlots(block.getSchema(), path, decoder);
        }

        @SuppressWarnings("ReferenceEquality") // A batch can load pages only while the store returns that instance.
        boolean holdsSource(Batch sourceBatch, int sourceIndex) {
            return sourceBatch == batch
                    && sourceIndex >= firstSourceIndex
                    && sourceIndex - firstSourceIndex < block.getRowCount();
        }

        void readRow(int sourceIndex, int owner) {
            int row = sourceIndex - firstSourceIndex;
            if (row != nextRow) {
                moveToRow(row);
            }
            // It is set first, so that a read that fails and is repeated counts the values anew.
            nextRow = row + 1;
            for (int column : slots.getColumns(block.getSkeletonIndex(row))) {
                values.reserveBytes(block.getRequiredCapacity());
                int start = values.length;
                int end = block.writeValue(column, valueIndices[column]++, values.bytes, start);
                if (Words.findByte(values.bytes, start, end, '\\') < end) {
                    values.addValue(owner, decoder.unescapeText(values.bytes, start, end - start));
                } else {
                    values.finishValue(owner, end);
                }
            }
        }

        private void moveToRow(int row) {
            if (row < nextRow || row - nextRow > MAX_SKIPPED_ROW_COUNT) {
                valueIndices = block.countValues(row);
                return;
            }
            for (int skipped = nextRow; skipped < row; skipped++) {
                for (int column : slots.getColumns(block.getSkeletonIndex(skipped))) {
                    valueIndices[column]++;
                }
            }
        }
    }
}
