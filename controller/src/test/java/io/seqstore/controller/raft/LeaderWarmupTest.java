package io.seqstore.controller.raft;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.nio.file.Path;
import io.seqstore.common.settings.Settings;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Test;
import io.seqstore.transport.Transport;
import static org.assertj.core.api.Assertions.assertThat;

class LeaderWarmupTest {
    @Test
    void commitsAnEntryAndLeavesNoFiles(@TempDir Path dataDirectory, @TempDir Path runtimeDirectory) throws Exception {
        RaftOptions options = new RaftOptions("a", dataDirectory, runtimeDirectory, List.of(), Duration.ZERO, 16);
        try (Transport transport = Transport.start(new Settings(Map.of("transport.port", "0", "node.processors", "1")), null)) {
            assertThat(new LeaderWarmup(options, transport).runTemporaryGroup()).isEqualTo(1);
        }
        assertThat(dataDirectory).isEmptyDirectory();
        assertThat(runtimeDirectory).isEmptyDirectory();
    }
}
