package io.seqstore.node.indexing.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.seqstore.replication.port.ReplicationLimits;
import org.junit.jupiter.api.Test;

class BacklogGaugeTest {
    @Test
    void ignoresTheVoidRangeOfAPromotion() {
        BacklogGauge gauge = new BacklogGauge();
        gauge.recordCheckpoint(999);
        gauge.recordTask(1_000, 50_000_000);
        gauge.recordCheckpoint(999 + ReplicationLimits.WINDOW + 200);

        assertThat(gauge.estimateOverdueNanos(ReplicationLimits.WINDOW + 200, 1))
                .isCloseTo(1e7, withinPercentage(1));
    }

    @Test
    void doesNotExtrapolateTheFixedCostOfTinyTasks() {
        BacklogGauge gauge = new BacklogGauge();
        gauge.recordTask(1, 2_000_000);

        assertThat(gauge.estimateOverdueNanos(80_000, 8_000)).isCloseTo(2e7, withinPercentage(1));
    }

    @Test
    void countsOnlyGrowthBeyondTheSmallestExemptBacklog() {
        BacklogGauge gauge = new BacklogGauge();
        gauge.recordTask(1_000, 5_000_000);
        gauge.exemptOperations(1_000_000);

        assertThat(gauge.estimateOverdueNanos(1_000_000, 1)).isZero();
        assertThat(gauge.estimateOverdueNanos(400_000, 1)).isZero();
        assertThat(gauge.estimateOverdueNanos(600_000, 1)).isCloseTo(1e9, withinPercentage(1));
    }
}
