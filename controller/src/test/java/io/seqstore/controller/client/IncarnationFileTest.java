package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.controller.protocol.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncarnationFileTest {
    @Test
    void canBeOverwrittenWithoutANewFile(@TempDir Path directory) throws IOException {
        new IncarnationFile(directory).recordIncarnation(3);
        assertThat(new IncarnationFile(directory).getIncarnation()).isEqualTo(3);
        Path path = directory.resolve("node.incarnation");
        Path hardLink = Files.createLink(directory.resolve("link"), path);

        StateFile.overwriteFile(path, writer -> writer.writeLong(4));
        assertThat(new IncarnationFile(directory).getIncarnation()).isEqualTo(4);
        assertThat(Files.isSameFile(path, hardLink)).isTrue();
    }
}
