package io.seqstore.replication.message;

/**
 * The recent fsyncs of one node's WAL.
 *
 * @param slowMillis the time spent in slow fsyncs, which decays while fsyncs are fast
 * @param meanMillis the time-weighted mean duration of an fsync over about one second
 */
public record SyncTimes(int slowMillis, int meanMillis) {
    public static final SyncTimes NONE = new SyncTimes(0, 0);
}
