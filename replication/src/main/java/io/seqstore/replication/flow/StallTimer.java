package io.seqstore.replication.flow;

/** Measures how long a counter has been behind its target without changing. */
final class StallTimer {
    private long lastValue;
    private boolean behind;
    private long progressMillis;

    void update(long value, long target, long nowMillis) {
        if (!behind || value != lastValue) {
            progressMillis = nowMillis;
        }
        behind = value < target;
        lastValue = value;
    }

    boolean isBehind() {
        return behind;
    }

    long getStallMillis(long nowMillis) {
        return behind ? nowMillis - progressMillis : 0;
    }
}
