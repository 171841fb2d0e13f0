package io.seqstore.controller.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RuntimeFileTest {
    @Test
    void recordOnADiskDoesNotOutliveItsBoot(@TempDir Path directory) throws IOException {
        var file = new RuntimeFile(directory, "a", Path.of("/data/raft"));
        Path otherFile = Files.createFile(directory.resolve("other"));
        // Release 0.2.0 wrote no boot id.
        file.writeRecord(new WireWriter().writeLong(1));
        for (int startCount = 0; startCount < 2; startCount++) {
            RuntimeFile.deleteRecordsOfOtherBoots(directory, "first");
            assertThat(file.readRecord()).isNotNull();
        }

        RuntimeFile.deleteRecordsOfOtherBoots(directory, "second");

        assertThat(file.readRecord()).isNull();
        assertThat(otherFile).exists();
    }
}
