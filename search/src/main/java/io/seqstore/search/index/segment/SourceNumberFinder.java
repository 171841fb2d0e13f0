package io.seqstore.search.index.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.TableReader;
import io.seqstore.common.column.PageBuffers;
import io.seqstore.common.column.ValueReader;
import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.ColumnWriter;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.mapping.MappedFields;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbers of a segment that is being written from the sources, as {@link SourceNumbers} will. The writer omits a block only
 * if that gives its values, so no rule of the mapping needs a counterpart here. It declines what is slow to read. Not thread-safe.
 */
final class SourceNumberFinder implements SegmentWriter.NumberSources {
    /** A smaller segment is recent and often searched, and a merge soon replaces it. */
    static final int MIN_DOCUMENT_COUNT = 8192;

    /** Reading a value of a sparser field costs the time of the rows in between. */
    private static final int MAX_OPERATIONS_PER_VALUE = 16;

    /** A reader examines each skeleton of a block. */
    private static final int MIN_ROWS_PER_SKELETON = 16;

    /** Bounds the heap of {@link #requestBlocks}, to about 10 MB. */
    private static final int MAX_RETAINED_COLUMN_COUNT = 8192;

    private record BlockKey(Batch batch, int firstSourceIndex) {}

    private final SourceStore store;
    private final PageBuffers buffers = new PageBuffers();
    private final long[] seqNos = new long[ColumnReader.BLOCK_SIZE];

    /** The fields share these directories. In the node's cache they would outlive their batches, which sealing replaces. */
    private final Map<BlockKey, ValueReader> requestBlocks = new HashMap<>();

    private int retainedColumnCount;

    SourceNumberFinder(SourceStore store) {
        this.store = store;
    }

    @Override
    public ColumnWriter.@Nullable SourceValues openField(String indexedName, IntToLongFunction documentSeqNos) {
        NumberConversion conversion = NumberConversion.findConversion(indexedName);
        if (conversion == null || indexedName.equals(MappedFields.SEQ_NO.getIndexedName())) {
            return null;
        }
        SourceNumberReader reader =
                new SourceNumberReader(store, this::openBlock, conversion.getPath(indexedName), conversion);
        return (documents, count, target) -> {
            for (int index = 0; index < count; index++) {
                if (index > 0 && documents[index] == documents[index - 1]) {
                    return false;
                }
                seqNos[index] = documentSeqNos.applyAsLong(documents[index]);
            }
            return seqNos[count - 1] - seqNos[0] < (long) MAX_OPERATIONS_PER_VALUE * count
                    && reader.tryReadValues(seqNos, count, target)
                    && reader.absentIndices.isEmpty();
        };
    }

    private @Nullable ValueReader openBlock(Batch batch, int sourceIndex) {
        BlockKey key = new BlockKey(batch, batch.getSources().findBlockStart(sourceIndex));
        ValueReader block = requestBlocks.get(key);
        if (block == null) {
            block = TableReader.openValues(batch.getSources(), sourceIndex, buffers, batch.isSealed());
            if (!batch.isSealed() && retainedColumnCount < MAX_RETAINED_COLUMN_COUNT) {
                requestBlocks.put(key, block);
                retainedColumnCount += block.getSchema().getColumnCount();
            }
        }
        return block.getSchema().getSkeletonCount() <= Math.ceilDiv(block.getRowCount(), MIN_ROWS_PER_SKELETON)
                ? block
                : null;
    }
}
