package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogStallDetectorTest {
    @Test
    void reportsOnlyRecordsThatWaitWhileTheProcessRuns() {
        var detector = new LogStallDetector();
        for (int second = 0; second < 20; second++) {
            assertThat(detector.isStalled(10, 10, second * 1_000L)).as("idle").isFalse();
        }
        for (int second = 100; second < 108; second++) {
            assertThat(detector.isStalled(10, 20, second * 1_000L))
                    .as("after a pause")
                    .isFalse();
        }
        assertThat(detector.isStalled(10, 30, 108_000)).isTrue();
        assertThat(detector.isStalled(20, 30, 109_000)).isFalse();
    }
}
