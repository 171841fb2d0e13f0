package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.settings.Settings;
import io.seqstore.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderWarmupTest {
    @Test
    void commitsAnEntryAndLeavesNoFiles(@TempDir Path dataDirectory, @TempDir Path runtimeDirectory) throws Exception {
        RaftOptions options = new RaftOptions("a", dataDirectory, runtimeDirectory, List.of(), Duration.ZERO, 16);
        try (Transport transport =
                Transport.start(new Settings(Map.of("transport.port", "0", "node.processors", "1")), null)) {
            assertThat(new LeaderWarmup(options, transport).runTemporaryGroup()).isEqualTo(1);
        }
        assertThat(dataDirectory).isEmptyDirectory();
        assertThat(runtimeDirectory).isEmptyDirectory();
    }
}
