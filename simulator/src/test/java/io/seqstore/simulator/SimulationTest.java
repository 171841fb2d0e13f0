package io.seqstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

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

    /** A power loss drops the WAL's end marker, and a byte of the last frame is flipped after recovery. */
    @Test
    void flippedByteAfterPowerLossKeepsEveryInvariant() {
        Coverage coverage = Simulation.runSeed(20_548_508, null);
        assertThat(coverage.getEventCount(Coverage.State.FLIPPED_BYTE)).isPositive();
    }

    /** A retiring copy leaves the in-sync set, and a higher replica count then cancels its retirement. */
    @Test
    void cancelledRetirementKeepsEveryInvariant() {
        Coverage coverage = Simulation.runSeed(22_131_736, null);
        assertThat(coverage.getEventCount(Coverage.State.ADMISSION)).isPositive();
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

    @Test
    void lateAcknowledgmentOfAReplacedCopyDoesNotAdmitItsSuccessor() {
        assertThatNoException().isThrownBy(() -> Simulation.runSeed(30_082_100, null));
    }
}
