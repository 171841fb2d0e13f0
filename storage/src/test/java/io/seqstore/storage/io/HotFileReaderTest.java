package io.seqstore.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HotFileReaderTest {
    private static final int RANGE_BYTES = 100;

    @Test
    void frequentReadsUseAMappingUntilClose(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        byte[] content = new byte[20_000];
        random.nextBytes(content);
        Path path = Files.write(directory.resolve("0.seg"), content);
        OpenFileCache.Handle file = new OpenFileCache(new LocalDisk()).createHandle(path);
        HotFileReader reader = new HotFileReader(file);

        for (int count = 0; count < 2 * HotFileReader.READS_PER_CHECK + 1; count++) {
            if (count == HotFileReader.READS_PER_CHECK) {
                // From here on, only a mapping can read the content.
                file.close();
                Files.delete(path);
            }
            int offset = random.nextInt(content.length - RANGE_BYTES + 1);
            assertThat(reader.readBytes(offset, RANGE_BYTES))
                    .isEqualTo(Arrays.copyOfRange(content, offset, offset + RANGE_BYTES));
        }

        reader.close();
        assertThatThrownBy(() -> reader.readBytes(0, RANGE_BYTES)).isInstanceOf(NoSuchFileException.class);
    }
}
