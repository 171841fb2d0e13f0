package io.seqstore.replication.flow;

/** A moving average in which each sample weighs as much as the time since the previous one. */
final class TimeAverage {
    private final long periodMillis;
    private double value;
    private long sampleMillis;

    TimeAverage(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    void addSample(long sample, long nowMillis) {
        value += ((double) sample - value)
                * Math.clamp((double) (nowMillis - sampleMillis) / (double) periodMillis, 0, 1);
        sampleMillis = nowMillis;
    }

    long getValue() {
        return Math.round(value);
    }
}
