package io.seqstore.node.admin;

import io.seqstore.common.StoreException;

/** Compaction has dropped operations that a reader of the operation feed asked for. */
public final class HistoryGoneException extends StoreException {
    private final long oldestAvailableSeqNo;

    HistoryGoneException(long fromSeqNo, long oldestAvailableSeqNo) {
        super(
                410,
                "history_gone_exception",
                "from_seq_no=" + fromSeqNo + " is below oldest_available_seq_no=" + oldestAvailableSeqNo);
        this.oldestAvailableSeqNo = oldestAvailableSeqNo;
    }

    public long getOldestAvailableSeqNo() {
        return oldestAvailableSeqNo;
    }
}
