package io.seqstore.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.MappingBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More stored files than the limit of 100 mappings. */
class LazyMappingTest {
    private static final int FILE_COUNT = 120;

    private final MappingBudget budget = new MappingBudget(100);
    private final List<LazyMapping> files = new ArrayList<>();

    @BeforeEach
    void createFiles(@TempDir Path directory) throws IOException {
        Disk disk = new LocalDisk(budget);
        for (int number = 0; number < FILE_COUNT; number++) {
            Path path = Files.write(directory.resolve(number + ".ids"), new byte[] {(byte) number});
            files.add(new LazyMapping(disk, path, null));
        }
    }

    @AfterEach
    void closeFiles() {
        files.forEach(LazyMapping::close);
        assertThat(budget.describeUsage()).startsWith("mapped_files=0 ");
    }

    @Test
    void concurrentReadsNeverMakeMappingsScarce() throws Exception {
        Callable<Boolean> reader = () -> {
            assertThat(readAllFiles()).isTrue();
            return readAllFiles();
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
            for (Future<Boolean> result : executor.invokeAll(List.of(reader, reader, reader))) {
                assertThat(result.get()).isTrue();
            }
        }
        assertThat(budget.isScarce()).isFalse();
    }

    @Test
    void keepsTheMappingsOfFrequentlyReadAndOfRetainedFiles() throws IOException {
        LazyMapping frequent = files.getFirst();
        try (LazyMapping retained = files.getLast().openMapping()) {
            var _ = frequent.readBytes(0, 1);
            Files.delete(frequent.getPath());
            Files.delete(retained.getPath());

            for (LazyMapping file : files.subList(1, FILE_COUNT - 1)) {
                var _ = file.readBytes(0, 1);
                assertThat(frequent.readBytes(0, 1)).containsExactly(0);
            }

            assertThat(retained.readBytes(0, 1)).containsExactly(FILE_COUNT - 1);
            assertThat(budget.isScarce()).isFalse();
        }
    }

    @Test
    void storedFilesYieldToSearchSegments() throws IOException {
        assertThat(readAllFiles()).isTrue();

        IntStream.range(0, 35).forEach(_ -> assertThat(budget.tryAddMapping()).isTrue());

        assertThat(budget.isScarce()).isFalse();
        IntStream.range(0, 35).forEach(_ -> budget.removeMapping());
    }

    private boolean readAllFiles() throws IOException {
        boolean isCorrect = true;
        for (int number = 0; number < FILE_COUNT; number++) {
            isCorrect &= files.get(number).readBytes(0, 1)[0] == number;
        }
        return isCorrect;
    }
}
