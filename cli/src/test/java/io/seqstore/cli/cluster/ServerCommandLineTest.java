package io.seqstore.cli.cluster;

import static io.seqstore.cli.cluster.ServerCommandLine.buildHeapOptions;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServerCommandLineTest {
    @Test
    void initialHeapIsAQuarterOfTheMaximumWithinBounds() {
        assertThat(buildHeapOptions(null, 2)).containsExactly("-XX:MaxRAMPercentage=25.0");
        assertThat(buildHeapOptions("512m", 3)).containsExactly("-Xmx512m");
        assertThat(buildHeapOptions("1G", 3)).containsExactly("-Xmx1G", "-Xms256m", "-XX:G1HeapRegionSize=8m");
        assertThat(buildHeapOptions("4g", 3)).containsExactly("-Xmx4g", "-Xms512m", "-XX:G1HeapRegionSize=8m");
    }
}
