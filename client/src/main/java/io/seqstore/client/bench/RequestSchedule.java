package io.seqstore.client.bench;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The intended send time and the size of each request of a phase. They do not depend on any response. Thread-safe. */
final class RequestSchedule {
    static final int MAX_VARIED_BULK_SIZE = 25_000;

    private static final long BURST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long BURST_START_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long BURST_END_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** {@code offsetNanos} counts from the start of the phase, and is 0 in a closed loop. */
    record ScheduledRequest(long offsetNanos, int documentCount) {}

    private final BenchOptions options;
    private final int medianDocumentCount;
    private final RandomGenerator random;
    private double nextOffsetNanos;

    RequestSchedule(BenchOptions options, int medianDocumentCount, RandomGenerator random) {
        this.options = options;
        this.medianDocumentCount = medianDocumentCount;
        this.random = random;
    }

    synchronized ScheduledRequest takeRequest() {
        int documentCount = options.bulkSizeSigma == 0
                ? medianDocumentCount
                : Math.clamp(
                        Math.round(medianDocumentCount * Math.exp(random.nextGaussian(0, options.bulkSizeSigma))),
                        1,
                        MAX_VARIED_BULK_SIZE);
        long offsetNanos = (long) nextOffsetNanos;
        if (options.documentsPerSecond > 0) {
            long periodNanos = offsetNanos % BURST_PERIOD_NANOS;
            boolean bursting = periodNanos >= BURST_START_NANOS && periodNanos < BURST_END_NANOS;
            nextOffsetNanos +=
                    1e9 * documentCount / (options.documentsPerSecond * (bursting ? options.burstFactor : 1));
        }
        return new ScheduledRequest(offsetNanos, documentCount);
    }
}
