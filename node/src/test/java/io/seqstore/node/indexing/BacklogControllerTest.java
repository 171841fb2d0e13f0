package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class BacklogControllerTest {
    private final BacklogController controller = new BacklogController();

    @Test
    void pacesASustainedBacklogAndReleasesGradually() {
        assertThat(recordEstimates(100, 0.45, true)).isStrictlyBetween(0.9, 1.0);
        assertThat(recordEstimates(1, 0, true)).isGreaterThan(0.89);
        // The integral term falls from 0.33 by 0.0112 per tick.
        assertThat(recordEstimates(28, 0, true)).isPositive();
        assertThat(recordEstimates(1, 0, true)).isZero();
    }

    @Test
    void enforcesOnlyTheLimitWhileNodesAreMissing() {
        assertThat(recordEstimates(100, 0.45, false)).isEqualTo(0.45);
        assertThat(recordEstimates(1, 50, false)).isLessThan(1);
        assertThat(recordEstimates(2, 50, false)).isGreaterThan(1);
        assertThat(recordEstimates(1, 0, false)).isZero();
    }

    @Test
    void anIndexKeepsItsWeightWhilePacingDrainsItsBacklog() {
        recordEstimates(100, 0.45, true);
        controller.recordOverdueNanos(Map.of(1L, 1_000_000L, 2L, 1_000L));
        controller.recordOverdueNanos(Map.of(2L, 1_000L));
        assertThat(controller.getWeights()).isEqualTo(Map.of(1L, 900_000L, 2L, 1_900L));

        recordEstimates(30, 0, true);
        controller.recordOverdueNanos(Map.of());
        assertThat(controller.getWeights()).isEmpty();
    }

    private double recordEstimates(int tickCount, double ratio, boolean paced) {
        for (int tick = 0; tick < tickCount; tick++) {
            controller.recordEstimate(ratio, paced);
        }
        return controller.getPressure();
    }
}
