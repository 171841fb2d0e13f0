package io.seqstore.node.indexing.plan;

import static io.seqstore.node.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.seqstore.node.indexing.plan.Observation.Demand;
import io.seqstore.node.indexing.plan.Observation.FieldTypes;
import io.seqstore.node.indexing.plan.Observation.Index;
import io.seqstore.node.indexing.plan.Observation.Role;
import io.seqstore.replication.port.ReplicationLimits;
import java.util.Set;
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

    /** Writes are slowed only for overdue work, and the first search then waits for the whole backlog. */
    @Test
    void backlogOfFifteenSecondsIsOverdueWithoutASearch() {
        assertThat(estimateFloodNanos(/* isSearched= */ true)).isCloseTo(15e9, withinPercentage(1));

        double overdueNanos = estimateFloodNanos(/* isSearched= */ false);

        expectFailure("loops-2", () -> assertThat(overdueNanos).isPositive());
    }

    /** A primary that indexes 20,000 operations per second has a backlog of 300,000, which is less than two batches. */
    private static double estimateFloodNanos(boolean isSearched) {
        var role = new Role(true, null, 1, Set.of());
        var index = new Index(99_999, 99_999, -1, 230_000, false, _ -> false, FieldTypes.SETTLED, false);
        var demand = new Demand(Demand.NONE, Demand.NONE, false, isSearched);
        IndexingPlanner planner = SimulatedShard.createPlanner();
        BacklogGauge gauge = new BacklogGauge();
        gauge.recordTask(100_000, 5_000_000_000L);
        long overdueNanos = 0;
        for (long stableSeqNo = 99_999; stableSeqNo < 400_000; stableSeqNo += 10_000) {
            var observed = new Observation(0, stableSeqNo, role, index, demand, _ -> true);
            planner.createPlan(observed);
            overdueNanos = gauge.estimateOverdueNanos(observed, planner);
        }
        return (double) overdueNanos;
    }
}
