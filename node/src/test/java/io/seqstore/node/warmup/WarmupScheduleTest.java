package io.seqstore.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.node.warmup.WarmupSchedule.Outcome;
import io.seqstore.node.warmup.WarmupSchedule.Sample;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WarmupScheduleTest {
    private Sample sample = new Sample(50_000, 1_000_000, 9_000, 0, false);
    private final WarmupSchedule schedule = new WarmupSchedule(sample);
    private int searchesPerSecond = 20;

    @Test
    void quietCompilersEndNoWarmupThatDoesNoWork() {
        searchesPerSecond = 0;
        for (int second = 0; second < 10; second++) {
            assertThat(advanceOneSecond(50_000, 0)).isEmpty();
        }
    }

    @Test
    void continuesUntilTheCompilersHaveBeenQuietForAWindow() {
        for (int second = 0; second < 10; second++) {
            assertThat(advanceOneSecond(50_000, 900)).isEmpty();
        }
        assertThat(advanceOneSecond(50_000, 100)).isEmpty();
        assertThat(advanceOneSecond(50_000, 100)).isEmpty();
        assertThat(advanceOneSecond(50_000, 100)).contains(Outcome.COMPILED);
    }

    @Test
    void endsOnceTheAverageWriteRateIsLow() {
        assertThat(advanceOneSecond(0, 900)).isEmpty();
        assertThat(advanceOneSecond(20_000, 900)).isEmpty();
        for (int second = 3; second <= 10; second++) {
            assertThat(advanceOneSecond(0, 900)).isEmpty();
        }
        assertThat(advanceOneSecond(0, 900)).contains(Outcome.FEW_WRITES);
    }

    @Test
    void endsAtOnceWhenTheNodeGetsAPrimary() {
        assertThat(schedule.evaluateSample(new Sample(50_001, 1_000_000, 9_000, 0, true)))
                .contains(Outcome.PROMOTED);
    }

    private Optional<Outcome> advanceOneSecond(long operationCount, long compilationMillis) {
        sample = new Sample(
                sample.nowMillis() + 1_000,
                sample.operationCount() + operationCount,
                sample.compilationMillis() + compilationMillis,
                sample.searchCount() + searchesPerSecond,
                false);
        return schedule.evaluateSample(sample);
    }
}
