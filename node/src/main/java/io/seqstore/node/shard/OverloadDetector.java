package io.seqstore.node.shard;

/** Recognizes overload from CPU starvation, or from a sustained indexing backlog. Not thread-safe. */
final class OverloadDetector {
    /** At this backlog, admission delays each write by 64 ms. */
    private static final int MIN_BACKLOG_PERCENT = 70;

    /** Longer than the detection of a slow disk, so that a backlog which that disk causes cannot excuse it. */
    private static final long ONSET_MILLIS = 2_000;

    /** Covers the oscillation of the backlog, and the queues that remain when the load ends. */
    private static final long HOLD_MILLIS = 5_000;

    private long starvedUntilMillis = Long.MIN_VALUE;
    private boolean starved;
    private boolean backlogged;
    private long firstBacklogMillis;
    private long lastBacklogMillis;

    void addSample(NodePressure pressure, long nowMillis) {
        starvedUntilMillis = pressure.cpuStarved() ? nowMillis + HOLD_MILLIS : starvedUntilMillis;
        starved = nowMillis < starvedUntilMillis;
        backlogged &= nowMillis - lastBacklogMillis < HOLD_MILLIS;
        if (pressure.backlogPercent() >= MIN_BACKLOG_PERCENT) {
            firstBacklogMillis = backlogged ? firstBacklogMillis : nowMillis;
            lastBacklogMillis = nowMillis;
            backlogged = true;
        }
    }

    boolean isOverloaded() {
        return starved || (backlogged && lastBacklogMillis - firstBacklogMillis >= ONSET_MILLIS);
    }
}
