package io.seqstore.common.batch;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Merges stable batches into one sealed batch. Its methods are deterministic, do no I/O of their own, and run on any thread. */
public final class BatchSealer {
    private BatchSealer() {}

    /** As {@link #sealBatches(List, LongPredicate)}, with every operation. */
    public static Batch sealBatches(List<Batch> batches) {
        return sealBatches(batches, _ -> true);
    }

    /**
     * Returns a batch with the range from the first of {@code batches} to the last, and the operations that {@code seqNoFilter}
     * accepts. It holds no byte of any other source. It needs feature level 3.
     *
     * @param batches at least one, of one term and mapping version, with ascending ranges
     */
    public static Batch sealBatches(List<Batch> batches, LongPredicate seqNoFilter) {
        Batch first = batches.getFirst();
        BatchBuilder builder = new BatchBuilder(first.getTerm(), first.getMappingVersion());
        SourceReader reader = new SourceReader();
        for (Batch batch : batches) {
            for (int index = 0; index < batch.getOperationCount(); index++) {
                if (seqNoFilter.test(batch.getSeqNo(index))) {
                    builder.copyOperation(batch, index, reader);
                }
            }
        }
        return builder.build(first.getFirstSeqNo(), batches.getLast().getLastSeqNo());
    }

    /** Returns whether {@code sealed} has exactly the term, mapping version, operations and sources of {@code batches}. */
    public static boolean hasSameOperations(Batch sealed, List<Batch> batches) {
        SourceReader sealedReader = new SourceReader();
        SourceReader reader = new SourceReader();
        int sealedIndex = 0;
        for (Batch batch : batches) {
            if (batch.getTerm() != sealed.getTerm()
                    || batch.getMappingVersion() != sealed.getMappingVersion()
                    || batch.getOperationCount() > sealed.getOperationCount() - sealedIndex) {
                return false;
            }
            for (int index = 0; index < batch.getOperationCount(); index++, sealedIndex++) {
                if (!batch.getOperation(index).equals(sealed.getOperation(sealedIndex))
                        || (batch.getType(index) != OperationType.DELETE
                                && !Arrays.equals(
                                        reader.seek(batch, index).toByteArray(),
                                        sealedReader.seek(sealed, sealedIndex).toByteArray()))) {
                    return false;
                }
            }
        }
        return sealedIndex == sealed.getOperationCount();
    }
}
