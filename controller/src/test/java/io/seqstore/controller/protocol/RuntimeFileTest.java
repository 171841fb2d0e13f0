package io.seqstore.controller.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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

    @Test
    void recordInACopyOfTheDirectoryIsDeleted(@TempDir Path original, @TempDir Path copy) throws IOException {
        RuntimeFile.deleteRecordsOfOtherBoots(original, "first");
        new RuntimeFile(original, "a", Path.of("/data/raft")).writeRecord(new WireWriter().writeLong(1));
        for (String name : new LocalDisk().listNames(original)) {
            Files.copy(original.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        var copiedFile = new RuntimeFile(copy, "a", Path.of("/data/raft"));
        assertThat(copiedFile.readRecord()).isNotNull();

        RuntimeFile.deleteRecordsOfOtherBoots(copy, "first");

        assertThat(copiedFile.readRecord()).isNull();
    }
}
