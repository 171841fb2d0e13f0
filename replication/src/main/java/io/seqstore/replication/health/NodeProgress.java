package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;

/** What one host has observed about all copies on one node. Its sessions with that node share it. */
public final class NodeProgress {
    private long progressMillis = Long.MIN_VALUE / 2;
    private long silenceMillis = Long.MIN_VALUE / 2;

    /** Records that the checkpoint of a copy advanced. */
    public void recordProgress(long nowMillis) {
        progressMillis = nowMillis;
    }

    /** Records that a copy has long owed an answer. */
    public void recordSilence(long nowMillis) {
        silenceMillis = nowMillis;
    }

    public long getStallMillis(long nowMillis) {
        return nowMillis - progressMillis;
    }

    public boolean isProgressing(long nowMillis) {
        return getStallMillis(nowMillis) < Timeouts.STALL_MILLIS / 2;
    }

    public boolean isSilent(long nowMillis) {
        return silenceMillis > progressMillis && nowMillis - silenceMillis < Timeouts.STALL_MILLIS;
    }
}
