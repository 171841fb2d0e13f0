package io.seqstore.node.warmup;

import java.util.List;
import java.util.Optional;

/** Decides when a warm-up ends. It has no clock. Not thread-safe. */
final class WarmupSchedule {
    /** A rolling restart waits for the warm-up of each node. */
    static final long MAX_DURATION_MILLIS = 30_000;

    /** The write rate is first judged after this time, which is also the shortest warm-up. */
    static final long WINDOW_MILLIS = 3_000;

    /** Interpreted code indexes this many operations per second on a fraction of a core. It is an average over the whole warm-up, since an overloaded cluster stalls. */
    private static final long MIN_WRITE_RATE = 2_000;

    /** The median of this many builds is compared with that of as many before them, so that no single one decides. */
    private static final int COMPARED_BUILD_COUNT = 3;

    /** Compilation makes the first builds several times cheaper. The compilers then stay busy for minutes, with little effect. */
    private static final double SETTLED_COST_RATIO = 0.85;

    /** The builds can settle while the first, slow searches still take all the time between them. */
    private static final int MIN_SEARCH_COUNT = 200;

    /**
     * @param operationCount the operations that the node's copies have stored
     * @param buildCpuNanos the processor time of each build so far. Searches take as much time between the builds.
     */
    record Sample(long nowMillis, long operationCount, List<Long> buildCpuNanos, int searchCount, boolean hasPrimary) {}

    enum Outcome {
        /** Real work needs the processor, and has the same effect. */
        PROMOTED,
        FEW_WRITES,
        COMPILED,
        TIMED_OUT,
        STOPPED
    }

    private final Sample first;

    WarmupSchedule(Sample first) {
        this.first = first;
    }

    /** Returns nothing while the warm-up continues. */
    Optional<Outcome> evaluateSample(Sample sample) {
        long elapsedMillis = sample.nowMillis - first.nowMillis;
        if (sample.hasPrimary) {
            return Optional.of(Outcome.PROMOTED);
        } else if (elapsedMillis >= WINDOW_MILLIS
                && 1_000 * (sample.operationCount - first.operationCount) < MIN_WRITE_RATE * elapsedMillis) {
            return Optional.of(Outcome.FEW_WRITES);
        } else if (sample.searchCount >= MIN_SEARCH_COUNT && hasSettled(sample.buildCpuNanos)) {
            return Optional.of(Outcome.COMPILED);
        }
        return Optional.empty();
    }

    private static boolean hasSettled(List<Long> costs) {
        return costs.size() >= 2 * COMPARED_BUILD_COUNT
                && computeMedian(costs, costs.size())
                        >= SETTLED_COST_RATIO * computeMedian(costs, costs.size() - COMPARED_BUILD_COUNT);
    }

    private static double computeMedian(List<Long> costs, int endIndex) {
        return costs.subList(endIndex - COMPARED_BUILD_COUNT, endIndex).stream()
                .sorted()
                .toList()
                .get(COMPARED_BUILD_COUNT / 2);
    }
}
