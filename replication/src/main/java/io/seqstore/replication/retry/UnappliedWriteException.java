package io.seqstore.replication.retry;

import io.seqstore.common.StoreException;

/** The failure of a shard request of which no attempt has executed or ever will. It exists only on the coordinator. */
public final class UnappliedWriteException extends StoreException {
    UnappliedWriteException(StoreException failure) {
        super(failure.getStatus(), failure.getType(), failure.getReason());
    }

    /** Returns whether the items that failed with {@code failure} can be sent under another request id and take effect at most once. */
    public static boolean isUnapplied(StoreException failure) {
        return failure.getStatus() == 429 || failure instanceof UnappliedWriteException;
    }
}
