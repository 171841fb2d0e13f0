package io.seqstore.cli.cluster;

import static io.seqstore.cli.cluster.ServerCommandLine.buildHeapOptions;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ServerCommandLineTest {
    @Test
    void onlyALargeHeapIsFixed() {
        Path directory = Path.of("/config");
        assertThat(buildHeapOptions(null, 2, directory)).containsExactly("-XX:MaxRAMPercentage=25.0");
        assertThat(buildHeapOptions("1023m", 3, directory)).containsExactly("-Xmx1023m");
        assertThat(buildHeapOptions("1G", 5, directory))
                .containsExactly("-Xmx1G", "@/config/jvm-large-heap.options", "-XX:InitialRAMPercentage=10.0");
    }
}
