package io.seqstore.replication;

import io.seqstore.replication.copy.CopyContext;

/** Expires each tombstone of a copy after one to two times {@code index.gc_deletes} of this process's running time. */
final class TombstoneExpiry {
    private final CopyContext copy;
    private long sampledCheckpoint;
    private long sampledHistoryId;
    private long sampleMillis;

    TombstoneExpiry(CopyContext copy) {
        this.copy = copy;
        sampleCheckpoint();
    }

    void expireIfDue() {
        if (copy.getLog().getHistoryId() != sampledHistoryId) {
            // A new history can use the same sequence numbers again.
            copy.getLog().getStore().expireTombstones(-1);
            sampleCheckpoint();
        } else if (copy.getNowMillis() - sampleMillis
                >= copy.getIndex().settings().getGcDeletesMillis()) {
            copy.getLog().getStore().expireTombstones(sampledCheckpoint);
            sampleCheckpoint();
        }
    }

    private void sampleCheckpoint() {
        sampledCheckpoint = copy.getLog().getGlobalCheckpoint();
        sampledHistoryId = copy.getLog().getHistoryId();
        sampleMillis = copy.getNowMillis();
    }
}
