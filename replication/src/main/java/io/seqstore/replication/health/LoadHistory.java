package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;

/** The recent {@link NodeLoad} of one node. */
final class LoadHistory {
    /** At this backlog, admission delays each write by 64 ms. */
    private static final int MIN_BACKLOG_PERCENT = 70;

    /** Longer than the detection of a slow disk, so that a backlog which that disk causes cannot excuse it. */
    private static final long BACKLOG_ONSET_MILLIS = 2_000;

    /** Covers the oscillation of a backlog or a link's queue, and the queues that remain when the load ends. */
    private static final long QUEUE_HOLD_MILLIS = 5_000;

    /** A thread with idle time has no queue. With the delay of its report, this stays below {@link Timeouts#STALL_MILLIS}. */
    private static final long CPU_HOLD_MILLIS = 1_000;

    private long backlogStartMillis;
    private long backlogEndMillis = Long.MIN_VALUE;
    private long congestionEndMillis = Long.MIN_VALUE;
    private long cpuBoundEndMillis = Long.MIN_VALUE;
    private long pauseEndMillis = Long.MIN_VALUE;
    private boolean backlogSustained;

    void recordLoad(NodeLoad load, long nowMillis) {
        congestionEndMillis = load.congested() ? nowMillis + QUEUE_HOLD_MILLIS : congestionEndMillis;
        cpuBoundEndMillis = load.cpuBound() ? nowMillis + CPU_HOLD_MILLIS : cpuBoundEndMillis;
        pauseEndMillis = load.paused() ? nowMillis + QUEUE_HOLD_MILLIS : pauseEndMillis;
        if (load.backlogPercent() >= MIN_BACKLOG_PERCENT) {
            backlogStartMillis = nowMillis < backlogEndMillis ? backlogStartMillis : nowMillis;
            backlogEndMillis = nowMillis + QUEUE_HOLD_MILLIS;
            backlogSustained = nowMillis - backlogStartMillis >= BACKLOG_ONSET_MILLIS;
        }
    }

    boolean isCongested(long nowMillis) {
        return nowMillis < congestionEndMillis;
    }

    boolean isBacklogged(long nowMillis) {
        return backlogSustained && nowMillis < backlogEndMillis;
    }

    boolean isLoaded(long nowMillis) {
        return nowMillis < cpuBoundEndMillis || isBacklogged(nowMillis);
    }

    /** Returns whether the node's process may have delayed recent pings. */
    boolean mayDelayPings(long nowMillis) {
        return isPaused(nowMillis) || isLoaded(nowMillis);
    }

    boolean isPaused(long nowMillis) {
        return nowMillis < pauseEndMillis;
    }

    boolean isExpired(long nowMillis) {
        return nowMillis
                >= Math.max(
                        Math.max(cpuBoundEndMillis, pauseEndMillis), Math.max(backlogEndMillis, congestionEndMillis));
    }
}
