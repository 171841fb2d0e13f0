package io.seqstore.replication.health;

/** When the checkpoint of any copy on one node last advanced. The sessions of one host with that node share it. */
public final class NodeProgress {
    private long progressMillis = Long.MIN_VALUE / 2;

    public void recordProgress(long nowMillis) {
        progressMillis = nowMillis;
    }

    public long getStallMillis(long nowMillis) {
        return nowMillis - progressMillis;
    }
}
