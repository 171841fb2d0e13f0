package io.seqstore.replication.flow;

import java.util.function.IntSupplier;

/** Smooths the {@link NodeLoad} that a host reports. It samples on the host's events, and needs no timer. */
public final class LoadMeter {
    /** Bounds the time for which an overestimate stops writes. */
    private static final int MAX_BACKLOG_PERCENT = 150;

    private final IntSupplier backlogPercent;

    /** A backlog falls in steps, as tasks finish. */
    private final TimeAverage backlog = new TimeAverage(250);

    private final TimeAverage schedulingDelay = new TimeAverage(2_000);

    public LoadMeter(IntSupplier backlogPercent) {
        this.backlogPercent = backlogPercent;
    }

    /** Records, at each pass of the host's thread, by how much it has missed its next deadline, or 0. */
    public void recordSchedulingDelay(long delayMillis, long clockMillis) {
        schedulingDelay.addSample(Math.min(delayMillis, HealthPolicy.STALL_MILLIS), clockMillis);
    }

    public NodeLoad sampleLoad(long nowMillis) {
        backlog.addSample(Math.min(backlogPercent.getAsInt(), MAX_BACKLOG_PERCENT), nowMillis);
        return new NodeLoad((int) backlog.getValue(), (int) schedulingDelay.getValue());
    }
}
