package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class BackgroundPriorityTest {
    @Test
    void lowersThePriorityOfItsOwnThreadsOnly() throws Exception {
        int ownNiceValue = readNiceValue();
        try (ExecutorService executor =
                Executors.newSingleThreadExecutor(BackgroundPriority.createThreadFactory("test-"))) {
            assertThat(executor.submit(BackgroundPriorityTest::readNiceValue).get())
                    .isGreaterThanOrEqualTo(10);
        }
        assertThat(readNiceValue()).isEqualTo(ownNiceValue);
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
