package io.seqstore.controller.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Scales the election timeout. Short timeouts replace a silent leader quickly, but when an fsync takes longer than the
 * timeout, every election expires before its votes are durable. Not thread-safe.
 */
final class ElectionBackoff {
    private static final int TERM_CHANGE_LIMIT = 5;
    private static final long WINDOW_MILLIS = 30_000;
    private static final int GROWTH_FACTOR = 4;
    private static final int MAX_MULTIPLIER = 16;

    private final long resetDelayMillis;
    private final Deque<Long> termChangeTimesMillis = new ArrayDeque<>();
    private long lastTerm;
    private long lastChangeMillis;
    private int multiplier = 1;

    /** The multiplier returns to 1 when a term has lasted {@code resetDelayMillis}. */
    ElectionBackoff(long resetDelayMillis) {
        this.resetDelayMillis = resetDelayMillis;
    }

    int getMultiplier() {
        return multiplier;
    }

    /** Returns whether the multiplier changed. */
    boolean observeTerm(long term, long nowMillis) {
        int previousMultiplier = multiplier;
        if (term != lastTerm) {
            lastTerm = term;
            lastChangeMillis = nowMillis;
            termChangeTimesMillis.add(nowMillis);
            termChangeTimesMillis.removeIf(timeMillis -> nowMillis - timeMillis > WINDOW_MILLIS * multiplier);
        }
        if (termChangeTimesMillis.size() > TERM_CHANGE_LIMIT) {
            termChangeTimesMillis.clear();
            multiplier = Math.min(MAX_MULTIPLIER, multiplier * GROWTH_FACTOR);
        } else if (nowMillis - lastChangeMillis >= resetDelayMillis) {
            multiplier = 1;
        }
        return multiplier != previousMultiplier;
    }
}
