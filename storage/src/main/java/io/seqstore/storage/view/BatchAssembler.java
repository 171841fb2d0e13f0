package io.seqstore.storage.view;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.SourceBlocks;
import java.util.function.Predicate;

/**
 * Builds batches from the operations of a view.
 *
 * @param portable whether the batches leave the process or are stored: they are then compressed and hold whole requests
 * @param sparseSeqNo a batch has unfilled slots between its requests only up to this, the limit of the last compaction
 */
public record BatchAssembler(boolean portable, long sparseSeqNo) {
    private static final int BATCH_BYTES = 4 * SourceBlocks.TARGET_BLOCK_BYTES;

    /** The constant bounds the metadata of a batch of deletes. */
    private static final int OPERATION_BYTES = 32;

    /** Passes batches that cover an inclusive range to {@code consumer} until that returns false, and returns false then. */
    public boolean assembleBatches(OperationView view, long fromSeqNo, long toSeqNo, Predicate<Batch> consumer) {
        int index = view.findCeilingIndex(fromSeqNo);
        int endIndex = toSeqNo >= view.getLastSeqNo() ? view.getOperationCount() : view.findCeilingIndex(toSeqNo + 1);
        if (index >= endIndex) {
            return true;
        }
        while (!canSplitBefore(view, index)) {
            index--;
        }
        while (!canSplitBefore(view, endIndex)) {
            endIndex++;
        }
        while (index < endIndex) {
            BatchBuilder builder = portable
                    ? new BatchBuilder(view.getTerm(index), view.getMappingVersion(index))
                    : BatchBuilder.createUncompressed(view.getTerm(index), view.getMappingVersion(index));
            long byteCount = 0;
            do {
                byteCount += copyOperation(view, index++, builder) + OPERATION_BYTES;
            } while (index < endIndex && canExtend(view, index, byteCount));
            if (!consumer.test(builder.build())) {
                return false;
            }
        }
        return true;
    }

    /** Adds one operation of {@code view} to {@code builder}, and returns the length of its source. */
    public static int copyOperation(OperationView view, int index, BatchBuilder builder) {
        OperationView.Source source = view.readSource(index);
        builder.addOperation(
                view.getOperation(index), builder.addSource(source.buffer(), source.offset(), source.length()));
        return source.length();
    }

    private boolean canExtend(OperationView view, int index, long byteCount) {
        if (view.getTerm(index) != view.getTerm(index - 1)
                || view.getMappingVersion(index) != view.getMappingVersion(index - 1)) {
            return false;
        }
        long previousSeqNo = view.getOperation(index - 1).seqNo();
        Operation next = view.getOperation(index);
        return (next.seqNo() == previousSeqNo + 1 || next.seqNo() <= sparseSeqNo)
                && (byteCount < BATCH_BYTES || !canSplitBefore(view, index));
    }

    private boolean canSplitBefore(OperationView view, int index) {
        return !portable || view.isRequestBoundary(index);
    }
}
