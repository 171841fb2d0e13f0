package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.controller.state.Command;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FinalPositionFileTest {
    @TempDir
    Path directory;

    @Test
    void onlyAnIntactFileGivesAPosition() throws IOException {
        FinalPositionFile file = new FinalPositionFile(new LocalDisk(), directory);
        assertThat(file.readPosition("a")).isNull();

        var position = new Command.RecordFinalPosition("a", 7, "8", 4);
        file.writePosition(position);
        assertThat(file.readPosition("a")).isEqualTo(position);

        Path path = directory.resolve("node.final_position");
        byte[] bytes = Files.readAllBytes(path);
        bytes[bytes.length / 2] ^= 1;
        Files.write(path, bytes);
        assertThat(file.readPosition("a")).isNull();
    }
}
