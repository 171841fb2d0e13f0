package io.seqstore.replication.log;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.ReplicationLimits;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Corrects {@link Operation#previousSeqNo} as batches become stable. A primary resolves a write against operations that
 * are not yet stable; if one of those is rolled back while the later write survives, the later write names the wrong
 * predecessor. So does a write of a later term, if a forced promotion keeps an operation that this term had rolled back.
 * Only batches within one window above a boundary (a void or a change of term) are checked, so others cost nothing. A
 * forced promotion can keep any number of unstable operations, so every batch of its history is checked. The
 * result depends only on the stable history, and is therefore the same on all copies. Not thread-safe.
 */
public final class PredecessorRepair {
    private static final long FIRST_HISTORY_ID = 1;

    private final Function<String, @Nullable DocumentVersion> versionLookup;
    private long lastSeqNo;
    private long lastTerm;
    private long boundarySeqNo;

    /**
     * @param checkpoint the end of stable history, which is assumed to be a void
     * @param versionLookup returns the newest stable version of a document
     */
    public PredecessorRepair(long checkpoint, Function<String, @Nullable DocumentVersion> versionLookup) {
        this.versionLookup = versionLookup;
        lastSeqNo = checkpoint;
        boundarySeqNo = checkpoint;
    }

    /** Returns the batch to store. Call it for every batch in order, after all earlier ones are visible to the lookup. */
    public Batch repairBatch(Batch batch, long historyId) {
        if (batch.getFirstSeqNo() != lastSeqNo + 1 || batch.getTerm() != lastTerm) {
            boundarySeqNo = batch.getFirstSeqNo() - 1;
        }
        lastSeqNo = batch.getLastSeqNo();
        lastTerm = batch.getTerm();
        if (batch.hasOnlyGeneratedIds()
                || boundarySeqNo < 0
                || (historyId == FIRST_HISTORY_ID
                        && batch.getFirstSeqNo() - boundarySeqNo > ReplicationLimits.WINDOW)) {
            return batch;
        }
        Map<String, DocumentVersion> versionsInBatch = new HashMap<>();
        long[] previousSeqNos = new long[batch.getOperationCount()];
        boolean changed = false;
        for (int index = 0; index < previousSeqNos.length; index++) {
            String id = batch.getId(index);
            DocumentVersion previous = versionsInBatch.put(id, DocumentVersion.of(batch, index));
            if (previous == null && !batch.hasGeneratedId(index)) {
                previous = versionLookup.apply(id);
            }
            previousSeqNos[index] = previous == null || previous.deleted() ? Operation.NO_SEQ_NO : previous.seqNo();
            changed |= previousSeqNos[index] != batch.getPreviousSeqNo(index);
        }
        return changed ? rewriteBatch(batch, previousSeqNos) : batch;
    }

    private static Batch rewriteBatch(Batch batch, long[] previousSeqNos) {
        BatchBuilder builder = new BatchBuilder(batch.getTerm(), batch.getMappingVersion());
        builder.addBlocks(batch.getSources());
        for (int index = 0; index < previousSeqNos.length; index++) {
            Operation old = batch.getOperation(index);
            builder.addOperation(
                    new Operation(
                            old.seqNo(),
                            old.type(),
                            old.explicitId(),
                            old.routing(),
                            old.version(),
                            previousSeqNos[index],
                            old.requestId(),
                            old.itemIndex(),
                            old.inheritedWriteMillis()),
                    batch.getSourceIndex(index));
        }
        return builder.build();
    }
}
