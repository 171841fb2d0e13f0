package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;
import java.util.stream.LongStream;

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

    /** Delays from load outlast a dip of that load, but a new JVM is often short of processor time for less than this. */
    private static final long SATURATION_ONSET_MILLIS = 2_000;

    private static final long MAX_SATURATION_HOLD_MILLIS = 10_000;

    /** Moves ahead of the clock while the node is short of processor time in more than half of the samples. */
    private long shortageEndMillis = Long.MIN_VALUE;

    private boolean shortageSustained;
    private long backlogStartMillis;
    private long backlogEndMillis = Long.MIN_VALUE;
    private long congestionEndMillis = Long.MIN_VALUE;
    private long cpuBoundEndMillis = Long.MIN_VALUE;
    private long pauseEndMillis = Long.MIN_VALUE;
    private boolean backlogSustained;

    /** {@code load} has held for the last {@code stepMillis}. */
    void recordLoad(NodeLoad load, long stepMillis, long nowMillis) {
        if (load.cpuBound()) {
            shortageSustained &= nowMillis < shortageEndMillis;
            shortageEndMillis = Math.min(
                    Math.max(shortageEndMillis, nowMillis - stepMillis) + 2 * stepMillis,
                    nowMillis + MAX_SATURATION_HOLD_MILLIS);
            shortageSustained |= shortageEndMillis - nowMillis >= SATURATION_ONSET_MILLIS;
        }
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

    private boolean isBacklogged(long nowMillis) {
        return backlogSustained && nowMillis < backlogEndMillis;
    }

    boolean isLoaded(long nowMillis) {
        return nowMillis < cpuBoundEndMillis || isBacklogged(nowMillis);
    }

    /** Returns whether the node has had no spare capacity for seconds. */
    boolean isSaturated(long nowMillis) {
        return (shortageSustained && nowMillis < shortageEndMillis) || isBacklogged(nowMillis);
    }

    /** Returns whether the node's process may have delayed recent pings. */
    boolean mayDelayPings(long nowMillis) {
        return isPaused(nowMillis) || isLoaded(nowMillis) || isSaturated(nowMillis);
    }

    boolean isPaused(long nowMillis) {
        return nowMillis < pauseEndMillis;
    }

    boolean isExpired(long nowMillis) {
        return LongStream.of(
                        cpuBoundEndMillis, shortageEndMillis, pauseEndMillis, backlogEndMillis, congestionEndMillis)
                .allMatch(endMillis -> nowMillis >= endMillis);
    }
}
