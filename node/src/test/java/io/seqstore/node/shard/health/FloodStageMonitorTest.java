package io.seqstore.node.shard.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloodStageMonitorTest {
    @ParameterizedTest
    @CsvSource({"900, 90", "8000, 256", "100000, 3000", "1000000, 4096"})
    void defaultCoversTheLogOnASmallDisk(long totalMebibytes, long expectedMebibytes) {
        assertThat(FloodStageMonitor.computeDefaultFreeBytes(totalMebibytes << 20, 256 << 20))
                .isEqualTo(expectedMebibytes << 20);
    }
}
