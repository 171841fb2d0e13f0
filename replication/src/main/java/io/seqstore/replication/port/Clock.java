package io.seqstore.replication.port;

/** Time for timeouts and the retention window. Safety depends on neither value. */
public interface Clock {
    long getMonotonicMillis();

    long getWallClockMillis();
}
