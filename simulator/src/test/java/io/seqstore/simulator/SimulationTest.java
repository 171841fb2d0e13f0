package io.seqstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = 1_000;

    @Test
    void fixedSeedsKeepEveryInvariantAndReachEveryHardState() {
        Coverage coverage = new Coverage();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                coverage.addRuns(Simulation.runSeed(seed, null));
            } catch (RuntimeException | InvariantViolation failure) {
                throw new AssertionError("replay with: scripts/simulate " + seed, failure);
            }
        }
        assertThat(Coverage.State.values()).allMatch(state -> coverage.getEventCount(state) > 0);
    }

    /** Until an upgrade is finalized, copies flush, compact and send rows, and seal nothing. */
    @Test
    void fixedSeedsKeepEveryInvariantWithoutSealing() {
        Coverage coverage = new Coverage();
        for (long seed = 0; seed < SEED_COUNT / 4; seed++) {
            try {
                coverage.addRuns(Simulation.runSeed(seed, Release.FEATURE_LEVEL_0_3_0, null));
            } catch (RuntimeException | InvariantViolation failure) {
                throw new AssertionError("seed=" + seed, failure);
            }
        }
        assertThat(coverage.getEventCount(Coverage.State.SEALED_BATCH_FETCHED)).isZero();
        assertThat(coverage.getEventCount(Coverage.State.COMPACTION)).isPositive();
        assertThat(coverage.getEventCount(Coverage.State.FILE_COPY)).isPositive();
    }

    @Test
    void seedReplaysExactly() {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(recordTrace(seed)).isEqualTo(recordTrace(seed)).isNotEqualTo(recordTrace(seed + 1));
        }
    }

    private static List<String> recordTrace(long seed) {
        List<String> trace = new ArrayList<>();
        Simulation.runSeed(seed, trace::add);
        return trace;
    }
}
