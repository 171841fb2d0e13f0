package io.seqstore.node.admin;

import io.seqstore.common.batch.Batch;
import io.seqstore.storage.History;
import java.util.List;

/** Iterates over the operations of a copy's history. It blocks on the disk. */
final class HistoryScanner {
    private static final int READ_BYTES = 256 * 1024;

    /** Receives the operation at {@code index} of {@code batch}, and returns whether the scan continues. */
    interface OperationVisitor {
        boolean visitOperation(Batch batch, int index);
    }

    private HistoryScanner() {}

    /** Visits an inclusive range in order. Returns the first sequence number that the scan did not cover. */
    static long scanOperations(History history, long fromSeqNo, long toSeqNo, OperationVisitor visitor) {
        long nextSeqNo = fromSeqNo;
        while (nextSeqNo <= toSeqNo) {
            List<Batch> batches = history.readOverlappingBatches(nextSeqNo, toSeqNo, READ_BYTES);
            if (batches.isEmpty()) {
                break;
            }
            for (Batch batch : batches) {
                int endIndex = batch.findCeilingIndex(toSeqNo + 1);
                for (int index = batch.findCeilingIndex(nextSeqNo); index < endIndex; index++) {
                    if (!visitor.visitOperation(batch, index)) {
                        return batch.getSeqNo(index) + 1;
                    }
                }
                nextSeqNo = batch.getLastSeqNo() + 1;
            }
        }
        return Math.max(fromSeqNo, toSeqNo + 1);
    }
}
