package io.seqstore.common.batch;

import io.seqstore.common.column.ColumnBlockWriter;
import io.seqstore.common.column.ColumnTable;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges stable batches into one sealed batch. Its methods are deterministic for a heap size, do no I/O of their own, and run on any thread. */
public final class BatchSealer {
    private static final Logger LOG = LoggerFactory.getLogger(BatchSealer.class);

    private BatchSealer() {}

    /** Returns a high estimate of the heap that {@link #sealBatches} takes, besides its encoded input and output and a decoded row block. */
    public static long estimateHeapBytes(long operationCount, long sourceBytes) {
        return operationCount * BatchColumn.ALL.size() * Long.BYTES
                + SealedBlocksBuilder.estimateHeapBytes(sourceBytes);
    }

    /** As {@link #sealBatches(List, LongPredicate)}, with every operation. */
    public static Batch sealBatches(List<Batch> batches) {
        return sealBatches(batches, _ -> true);
    }

    /**
     * Returns a batch with the range from the first of {@code batches} to the last, and the operations that {@code seqNoFilter}
     * accepts. It holds no byte of any other source, and has been decoded and compared. It needs feature level 3.
     *
     * @param batches at least one, of one term and mapping version, with ascending ranges
     */
    public static Batch sealBatches(List<Batch> batches, LongPredicate seqNoFilter) {
        return sealBatches(
                batches,
                seqNoFilter,
                ColumnBlockWriter.createSealingEncoder(SealedBlocksBuilder.MAX_TEMPLATE_STEP_COUNT));
    }

    static Batch sealBatches(List<Batch> batches, LongPredicate seqNoFilter, Function<ColumnTable, byte[]> encoder) {
        Batch sealed;
        try {
            sealed = sealColumns(batches, seqNoFilter, encoder);
        } catch (RuntimeException e) {
            // Damaged or mismatched input fails here again, so only a bug of the encoder is logged.
            sealed = sealRows(batches, seqNoFilter);
            LOG.error("{} failed its verification as columns, and is stored as rows", sealed, e);
        }
        if (!hasSameMetadata(sealed, batches, seqNoFilter)) {
            throw new IllegalStateException(sealed + " differs from the operations of its input");
        }
        return sealed;
    }

    /**
     * Returns whether {@code sealed} has exactly the term, mapping version, operations and sources of {@code batches}. Column blocks
     * are compared by their digests, without decoding.
     */
    public static boolean hasSameOperations(Batch sealed, List<Batch> batches) {
        if (!hasSameMetadata(sealed, batches, _ -> true)) {
            return false;
        }
        return OperationCopier.computeSourceDigest(List.of(sealed)) == OperationCopier.computeSourceDigest(batches);
    }

    private static Batch sealColumns(
            List<Batch> batches, LongPredicate seqNoFilter, Function<ColumnTable, byte[]> encoder) {
        long sourceBytes = batches.stream()
                .mapToLong(batch -> batch.getSources().getRawBytes())
                .sum();
        SealedBlocksBuilder sources = new SealedBlocksBuilder(sourceBytes, encoder);
        BatchBuilder builder = createBuilder(batches);
        OperationCopier copier = new OperationCopier(builder, sources);
        for (Batch batch : batches) {
            sources.setInputSealed(batch.isSealed());
            copier.copyOperations(batch, 0, batch.getOperationCount(), seqNoFilter);
        }
        builder.addBlocks(sources.build());
        return buildBatch(builder, batches);
    }

    private static Batch sealRows(List<Batch> batches, LongPredicate seqNoFilter) {
        BatchBuilder builder = createBuilder(batches);
        SourceReader reader = new SourceReader();
        for (Batch batch : batches) {
            for (int index = 0; index < batch.getOperationCount(); index++) {
                if (seqNoFilter.test(batch.getSeqNo(index))) {
                    builder.copyOperation(batch, index, reader);
                }
            }
        }
        return buildBatch(builder, batches);
    }

    private static BatchBuilder createBuilder(List<Batch> batches) {
        BatchBuilder builder = new BatchBuilder(
                batches.getFirst().getTerm(), batches.getFirst().getMappingVersion());
        builder.reserveOperations(
                batches.stream().mapToInt(Batch::getOperationCount).sum());
        return builder.markSealed();
    }

    private static Batch buildBatch(BatchBuilder builder, List<Batch> batches) {
        return builder.build(
                batches.getFirst().getFirstSeqNo(), batches.getLast().getLastSeqNo());
    }

    private static boolean hasSameMetadata(Batch sealed, List<Batch> batches, LongPredicate seqNoFilter) {
        int sealedIndex = 0;
        for (Batch batch : batches) {
            if (batch.getTerm() != sealed.getTerm() || batch.getMappingVersion() != sealed.getMappingVersion()) {
                return false;
            }
            for (int index = 0; index < batch.getOperationCount(); ) {
                if (!seqNoFilter.test(batch.getSeqNo(index))) {
                    index++;
                    continue;
                }
                if (sealedIndex == sealed.getOperationCount() || !batch.hasSameOperation(index, sealed, sealedIndex)) {
                    return false;
                }
                int maxCount = Math.min(batch.getRunLength(index), sealed.getRunLength(sealedIndex));
                int count = OperationCopier.countAccepted(batch.getSeqNo(index), maxCount, seqNoFilter);
                index += count;
                sealedIndex += count;
            }
        }
        return sealedIndex == sealed.getOperationCount();
    }
}
