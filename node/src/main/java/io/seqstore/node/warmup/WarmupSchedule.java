package io.seqstore.node.warmup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** Decides when a warm-up ends. It has no clock. Not thread-safe. */
final class WarmupSchedule {
    /** A rolling restart waits for the warm-up of each node. */
    static final long MAX_DURATION_MILLIS = 30_000;

    /** The compilers are judged over this time, which is also the shortest warm-up. */
    static final long WINDOW_MILLIS = 3_000;

    /** Interpreted code indexes this many operations per second on a fraction of a core. It is an average over the whole warm-up, since an overloaded cluster stalls. */
    private static final long MIN_WRITE_RATE = 2_000;

    /** The share of the time for which a JVM compiles under real traffic, once its hot code is compiled. */
    private static final double SETTLED_COMPILATION_SHARE = 0.3;

    /**
     * @param operationCount the operations that the node's copies have stored
     * @param compilationMillis the total time of the JIT compilers
     * @param searchCount the searches of the warm-up, which are its last kind of work to start
     */
    record Sample(long nowMillis, long operationCount, long compilationMillis, int searchCount, boolean hasPrimary) {}

    enum Outcome {
        /** Real work needs the processor, and has the same effect. */
        PROMOTED,
        FEW_WRITES,
        COMPILED,
        TIMED_OUT,
        STOPPED
    }

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final Sample first;
    private Sample windowStart;

    WarmupSchedule(Sample first) {
        this.first = first;
        windowStart = first;
    }

    /** Returns nothing while the warm-up continues. */
    Optional<Outcome> evaluateSample(Sample sample) {
        samples.add(sample);
        while (sample.nowMillis - samples.getFirst().nowMillis >= WINDOW_MILLIS) {
            windowStart = samples.removeFirst();
        }
        long elapsedMillis = sample.nowMillis - windowStart.nowMillis;
        if (sample.hasPrimary) {
            return Optional.of(Outcome.PROMOTED);
        } else if (elapsedMillis >= WINDOW_MILLIS
                && 1_000 * (sample.operationCount - first.operationCount)
                        < MIN_WRITE_RATE * (sample.nowMillis - first.nowMillis)) {
            return Optional.of(Outcome.FEW_WRITES);
        } else if (elapsedMillis >= WINDOW_MILLIS
                && windowStart.searchCount > 0
                && sample.searchCount > windowStart.searchCount
                && sample.compilationMillis - windowStart.compilationMillis
                        < SETTLED_COMPILATION_SHARE * elapsedMillis) {
            return Optional.of(Outcome.COMPILED);
        }
        return Optional.empty();
    }
}
