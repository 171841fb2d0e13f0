package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.storage.segment.BatchLocation;
import io.seqstore.storage.segment.HistorySegment;
import io.seqstore.storage.segment.HistorySegmentAppender;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Seals the surviving operations of a compaction, in the groups of a {@link SealingPolicy}. Not thread-safe. */
final class CompactionSealer {
    private final SealingPolicy policy;
    private final HistorySegmentAppender appender;
    private final CompactionPlan plan;
    private final long sparseSeqNo;
    private final List<Input> inputs = new ArrayList<>();
    private SealingPolicy.@Nullable Group group;
    private boolean hasChangedInput;

    /** A batch is read only once the heap for its whole group is reserved. */
    private record Input(HistorySegment segment, BatchLocation location, boolean isSealed) {}

    CompactionSealer(SealingPolicy policy, HistorySegmentAppender appender, CompactionPlan plan, long sparseSeqNo) {
        this.policy = policy;
        this.appender = appender;
        this.plan = plan;
        this.sparseSeqNo = sparseSeqNo;
    }

    static boolean hasSurvivor(Batch batch, LongPredicate seqNoFilter) {
        return IntStream.range(0, batch.getOperationCount()).anyMatch(index -> seqNoFilter.test(batch.getSeqNo(index)));
    }

    /** @param batch the metadata of the batch at {@code location} */
    void addBatch(HistorySegment segment, BatchLocation location, Batch batch) throws IOException {
        boolean isChanged = plan.changesBatch(batch);
        if (isChanged && !hasSurvivor(batch, plan::keepsOperation)) {
            return;
        }
        SealingPolicy.Group extended = policy.extendGroup(group, batch, sparseSeqNo);
        if (extended.lastSeqNo() < batch.getLastSeqNo()) {
            writeGroup();
            extended = policy.extendGroup(null, batch, sparseSeqNo);
        }
        group = extended;
        inputs.add(new Input(segment, location, batch.isSealed()));
        hasChangedInput |= isChanged;
        if (extended.isClosed()) {
            writeGroup();
        }
    }

    void writeGroup() throws IOException {
        if (group != null) {
            boolean isCopied = inputs.size() == 1
                    && !hasChangedInput
                    && (inputs.getFirst().isSealed || group.state() == SealingPolicy.State.FINISHED);
            try (var _ = plan.reserveHeap(isCopied ? group.size().encodedBytes() : group.estimateEncodingBytes())) {
                List<Batch> batches = new ArrayList<>();
                for (Input input : inputs) {
                    batches.add(input.segment.readBatch(input.location));
                }
                appender.appendUnchanged(isCopied ? batches.getFirst() : plan.sealSurvivors(batches));
            }
        }
        group = null;
        inputs.clear();
        hasChangedInput = false;
    }
}
