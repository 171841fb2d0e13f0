package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchSealer;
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
    private final LongPredicate seqNoFilter;
    private final long sparseSeqNo;
    private final List<Batch> inputs = new ArrayList<>();
    private SealingPolicy.@Nullable Group group;
    private boolean hasChangedInput;

    CompactionSealer(
            SealingPolicy policy, HistorySegmentAppender appender, LongPredicate seqNoFilter, long sparseSeqNo) {
        this.policy = policy;
        this.appender = appender;
        this.seqNoFilter = seqNoFilter;
        this.sparseSeqNo = sparseSeqNo;
    }

    static boolean hasSurvivor(Batch batch, LongPredicate seqNoFilter) {
        return IntStream.range(0, batch.getOperationCount()).anyMatch(index -> seqNoFilter.test(batch.getSeqNo(index)));
    }

    /** @param isChanged whether {@code batch} holds a source that the output must not */
    void addBatch(Batch batch, boolean isChanged) throws IOException {
        if (isChanged && !hasSurvivor(batch, seqNoFilter)) {
            return;
        }
        SealingPolicy.Group extended = policy.extendGroup(group, batch, sparseSeqNo);
        if (extended.lastSeqNo() < batch.getLastSeqNo()) {
            writeGroup();
            extended = policy.extendGroup(null, batch, sparseSeqNo);
        }
        group = extended;
        inputs.add(batch);
        hasChangedInput |= isChanged;
        if (extended.isClosed()) {
            writeGroup();
        }
    }

    void writeGroup() throws IOException {
        if (group != null) {
            appender.appendUnchanged(
                    inputs.size() == 1
                                    && !hasChangedInput
                                    && (inputs.getFirst().isSealed() || group.state() == SealingPolicy.State.FINISHED)
                            ? inputs.getFirst()
                            : BatchSealer.sealBatches(inputs, seqNoFilter));
        }
        group = null;
        inputs.clear();
        hasChangedInput = false;
    }
}
