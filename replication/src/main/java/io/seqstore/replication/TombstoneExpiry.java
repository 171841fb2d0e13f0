package io.seqstore.replication;

import io.seqstore.replication.copy.CopyContext;

/** Expires each tombstone of a copy after one to two times {@code index.gc_deletes} of this process's running time. */
final class TombstoneExpiry {
    private final CopyContext copy;
    private long sampledCheckpoint;
    private long sampledHistoryId;
    private long sampleMillis;
    private long expiredCheckpoint = -1;

    TombstoneExpiry(CopyContext copy) {
        this.copy = copy;
        sampleCheckpoint();
    }

    void expireIfDue() {
        if (copy.getLog().getHistoryId() != sampledHistoryId) {
            // A new history can use the same sequence numbers again.
            copy.getLog().getStore().expireTombstones(-1);
            expiredCheckpoint = -1;
            sampleCheckpoint();
        } else if (copy.getNowMillis() - sampleMillis >= copy.getGcDeletesMillis()) {
            copy.getLog().getStore().expireTombstones(sampledCheckpoint);
            expiredCheckpoint = sampledCheckpoint;
            sampleCheckpoint();
        }
    }

    /** Returns whether a stable operation may be a tombstone that has not expired. */
    boolean isPending() {
        return expiredCheckpoint < copy.getLog().getGlobalCheckpoint();
    }

    private void sampleCheckpoint() {
        sampledCheckpoint = copy.getLog().getGlobalCheckpoint();
        sampledHistoryId = copy.getLog().getHistoryId();
        sampleMillis = copy.getNowMillis();
    }
}
