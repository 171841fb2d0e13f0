package io.seqstore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Release;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLevelFileTest {
    private static final Release FIRST = new Release("1.0.0", 1, 1);
    private static final Release SECOND = new Release("2.0.0", 1, 2);
    private static final Release THIRD = new Release("3.0.0", 2, 3);

    @TempDir
    Path directory;

    @Test
    void opensOnlyWithAReleaseThatHasReachedTheRecordedLevel() throws IOException {
        FeatureLevelFile file = openFile(SECOND);
        assertThat(directory).isEmptyDirectory();
        file.raiseLevel(1);
        assertThat(openFile(FIRST).getLevel()).isOne();
        assertThat(openFile(THIRD).getLevel()).isEqualTo(2);
        assertThat(openFile(FIRST).getLevel()).as("opening writes nothing").isOne();

        file.raiseLevel(2);
        file.raiseLevel(1);
        assertThat(openFile(THIRD).getLevel()).isEqualTo(2);
        assertThatThrownBy(() -> openFile(FIRST)).hasMessageContainingAll("level 2 by release 2.0.0", "release 1.0.0");
    }

    @Test
    void keepsTheOldLevelUntilTheNewOneIsDurable() throws IOException {
        Path missingDirectory = directory.resolve("missing");
        FeatureLevelFile file = new FeatureLevelFile(new LocalDisk(), missingDirectory, SECOND);
        assertThatThrownBy(() -> file.raiseLevel(2)).isInstanceOf(IOException.class);
        assertThat(file.getLevel()).isOne();
    }

    @Test
    void replacesACorruptFile() throws IOException {
        Files.write(directory.resolve(FeatureLevelFile.FILE_NAME), new byte[40]);
        openFile(SECOND).raiseLevel(2);
        assertThat(openFile(SECOND).getLevel()).isEqualTo(2);
    }

    private FeatureLevelFile openFile(Release release) throws IOException {
        return new FeatureLevelFile(new LocalDisk(), directory, release);
    }
}
