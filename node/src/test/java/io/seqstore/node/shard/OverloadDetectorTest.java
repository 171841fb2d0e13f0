package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
    private final OverloadDetector detector = new OverloadDetector();
    private long nowMillis;

    @Test
    void ignoresMildPacingAndBriefBacklogs() {
        assertThat(sampleBacklog(60, 10_000)).isFalse();
        assertThat(sampleBacklog(100, 1_750)).isFalse();
        assertThat(sampleBacklog(0, 6_000)).isFalse();
        assertThat(sampleBacklog(100, 1_750)).isFalse();
    }

    @Test
    void overloadOutlastsADipOfTheBacklog() {
        assertThat(sampleBacklog(80, 2_250)).isTrue();
        assertThat(sampleBacklog(0, 4_000)).isTrue();
        assertThat(sampleBacklog(80, 250)).isTrue();
        assertThat(sampleBacklog(0, 5_000)).isFalse();
    }

    @Test
    void cpuStarvationCountsAtOnce() {
        detector.addSample(new NodePressure(0, null, true), nowMillis);
        assertThat(detector.isOverloaded()).isTrue();
        assertThat(sampleBacklog(0, 4_750)).isTrue();
        assertThat(sampleBacklog(0, 250)).isFalse();
    }

    private boolean sampleBacklog(int backlogPercent, long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += 250;
            detector.addSample(new NodePressure(backlogPercent, null, false), nowMillis);
        }
        return detector.isOverloaded();
    }
}
