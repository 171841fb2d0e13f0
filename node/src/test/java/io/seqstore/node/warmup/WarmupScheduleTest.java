package io.seqstore.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.node.warmup.WarmupSchedule.Outcome;
import io.seqstore.node.warmup.WarmupSchedule.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WarmupScheduleTest {
    private Sample sample = new Sample(50_000, 1_000_000, List.of(), 0, false);
    private final WarmupSchedule schedule = new WarmupSchedule(sample);
    private final List<Long> buildCosts = new ArrayList<>();

    @Test
    void continuesWithoutBuilds() {
        for (int second = 0; second < 10; second++) {
            assertThat(advanceOneSecond(50_000)).isEmpty();
        }
    }

    /** The milliseconds of a real warm-up, which have a plateau and a slow build. */
    @Test
    void continuesUntilBuildsStopGettingCheaper() {
        for (long cost : new long[] {710, 306, 201, 178, 175, 121, 126, 98, 131, 103}) {
            buildCosts.add(cost);
            assertThat(advanceOneSecond(50_000)).isEmpty();
        }
        buildCosts.add(110L);
        assertThat(advanceOneSecond(50_000)).contains(Outcome.COMPILED);
    }

    @Test
    void continuesAfterTheBuildsHaveSettledUntilEnoughSearchesHaveRun() {
        for (int second = 1; second < 10; second++) {
            buildCosts.add(100L);
            assertThat(advanceOneSecond(50_000)).isEmpty();
        }
        assertThat(advanceOneSecond(50_000)).contains(Outcome.COMPILED);
    }

    @Test
    void endsOnceTheAverageWriteRateIsLow() {
        assertThat(advanceOneSecond(0)).isEmpty();
        assertThat(advanceOneSecond(20_000)).isEmpty();
        for (int second = 3; second <= 10; second++) {
            assertThat(advanceOneSecond(0)).isEmpty();
        }
        assertThat(advanceOneSecond(0)).contains(Outcome.FEW_WRITES);
    }

    @Test
    void endsAtOnceWhenTheNodeGetsAPrimary() {
        assertThat(schedule.evaluateSample(new Sample(50_001, 1_000_000, List.of(), 0, true)))
                .contains(Outcome.PROMOTED);
    }

    private Optional<Outcome> advanceOneSecond(long operationCount) {
        sample = new Sample(
                sample.nowMillis() + 1_000,
                sample.operationCount() + operationCount,
                List.copyOf(buildCosts),
                sample.searchCount() + 20,
                false);
        return schedule.evaluateSample(sample);
    }
}
