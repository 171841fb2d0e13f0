package io.seqstore.common.batch;

import io.seqstore.common.column.SourceDigest;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Copies operations to a builder and their sources to column blocks. It passes a block on whole if every source in it is kept. */
final class OperationCopier {
    private static final byte[] EMPTY_SOURCE = new byte[0];

    private final BatchBuilder operations;
    private final ColumnBlocksBuilder sources;
    private final SourceReader reader = new SourceReader();

    /** The caller adds the result of {@code sources} to {@code operations}, which has no other sources. */
    OperationCopier(BatchBuilder operations, ColumnBlocksBuilder sources) {
        this.operations = operations;
        this.sources = sources;
    }

    void copyOperations(Batch batch, int startIndex, int endIndex, LongPredicate seqNoFilter) {
        operations.requireSameVersions(batch);
        for (int index = startIndex; index < endIndex; ) {
            if (!seqNoFilter.test(batch.getSeqNo(index))) {
                index++;
                continue;
            }
            Block block = findWholeBlock(batch, index, endIndex, seqNoFilter);
            if (block != null && sources.acceptsBlock(block)) {
                operations.addOperations(batch, index, block.sourceCount(), sources.addBlock(block));
                index += block.sourceCount();
                continue;
            }
            int count = countAccepted(
                    batch.getSeqNo(index),
                    Math.min(batch.getRunLength(index), countInBlock(batch, index, endIndex)),
                    seqNoFilter);
            int lastSourceIndex = 0;
            for (int copied = index; copied < index + count; copied++) {
                lastSourceIndex = batch.getType(copied) == OperationType.DELETE
                        ? sources.addSource(EMPTY_SOURCE, 0, 0)
                        : sources.addSource(
                                reader.seek(batch, copied).getBuffer(), reader.getOffset(), reader.getLength());
            }
            operations.addOperations(batch, index, count, lastSourceIndex - count + 1);
            index += count;
        }
    }

    /** Returns the digest of the source of each operation, in order. */
    static long computeSourceDigest(List<Batch> batches) {
        SourceDigest digest = new SourceDigest();
        SourceReader reader = new SourceReader();
        for (Batch batch : batches) {
            for (int index = 0; index < batch.getOperationCount(); ) {
                Block block = findWholeBlock(batch, index, batch.getOperationCount(), _ -> true);
                if (block != null && block.columns() != null) {
                    digest.addDigest(block.columns().sourceDigest(), block.sourceCount());
                    index += block.sourceCount();
                } else if (batch.getType(index) == OperationType.DELETE) {
                    digest.addSource(EMPTY_SOURCE, 0, 0);
                    index++;
                } else {
                    digest.addSource(reader.seek(batch, index++).getBuffer(), reader.getOffset(), reader.getLength());
                }
            }
        }
        return digest.getValue();
    }

    /** Returns how many sequence numbers from {@code firstSeqNo} on the filter accepts in a row, at most {@code maxCount}. */
    static int countAccepted(long firstSeqNo, int maxCount, LongPredicate seqNoFilter) {
        int count = 0;
        while (count < maxCount && seqNoFilter.test(firstSeqNo + count)) {
            count++;
        }
        return count;
    }

    /** Returns how many operations from {@code index} on could have their sources in one block. */
    private static int countInBlock(Batch batch, int index, int endIndex) {
        if (batch.getType(index) == OperationType.DELETE) {
            return 1;
        }
        SourceBlocks blocks = batch.getSources();
        int sourceIndex = batch.getSourceIndex(index);
        return Math.min(
                endIndex - index, blocks.getFirstSourceIndex(blocks.findBlockIndex(sourceIndex) + 1) - sourceIndex);
    }

    /** Returns the block whose sources are, in order, those of the accepted operations from {@code startIndex} on, or null. */
    private static @Nullable Block findWholeBlock(
            Batch batch, int startIndex, int endIndex, LongPredicate seqNoFilter) {
        SourceBlocks blocks = batch.getSources();
        int firstSourceIndex = batch.getSourceIndex(startIndex);
        Block block = blocks.findBlockStartingAt(firstSourceIndex);
        if (block == null || block.sourceCount() > endIndex - startIndex) {
            return null;
        }
        for (int position = 0; position < block.sourceCount(); ) {
            int index = startIndex + position;
            int count = Math.min(batch.getRunLength(index), block.sourceCount() - position);
            if (batch.getSourceIndex(index) != firstSourceIndex + position
                    || countAccepted(batch.getSeqNo(index), count, seqNoFilter) < count) {
                return null;
            }
            position += count;
        }
        return block;
    }
}
