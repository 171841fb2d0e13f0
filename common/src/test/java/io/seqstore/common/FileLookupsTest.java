package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLookupsTest {
    @Test
    void reportsAbsenceOnlyForAMissingEntry(@TempDir Path directory) throws IOException {
        Path loop = Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));

        assertThat(FileLookups.isDirectory(directory)).isTrue();
        assertThat(FileLookups.exists(directory.resolve("missing"))).isFalse();
        assertThatIOException().isThrownBy(() -> FileLookups.exists(loop));
        assertThatIOException().isThrownBy(() -> FileLookups.isDirectory(loop));
    }
}
