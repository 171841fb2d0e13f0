package io.seqstore.node.shard.health;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunQueueProbeTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private long processCpuNanos;

    @Test
    void sumsTheWaitsOfTheThreadsThatItHasSeenBeforeUnlessTheProcessIsIdle(@TempDir Path directory) throws IOException {
        long fullWaitNanos = SECOND_NANOS * Runtime.getRuntime().availableProcessors();
        RunQueueProbe probe = new RunQueueProbe(directory, () -> processCpuNanos, 0);
        writeThread(directory.resolve("1"), 5 * fullWaitNanos);
        writeThread(directory.resolve("2"), 0);
        writeThread(directory.resolve("ending"), 0);
        processCpuNanos += SECOND_NANOS;
        assertThat(probe.sampleWaitingThreadsPerProcessor(SECOND_NANOS)).isZero();

        writeThread(directory.resolve("1"), 6 * fullWaitNanos);
        writeThread(directory.resolve("2"), fullWaitNanos / 2);
        Files.delete(directory.resolve("ending/schedstat"));
        processCpuNanos += SECOND_NANOS;
        assertThat(probe.sampleWaitingThreadsPerProcessor(2 * SECOND_NANOS)).isEqualTo(1.5);
        assertThat(probe.sampleWaitingThreadsPerProcessor(2 * SECOND_NANOS + 1)).isEqualTo(1.5);

        writeThread(directory.resolve("1"), 7 * fullWaitNanos);
        assertThat(probe.sampleWaitingThreadsPerProcessor(3 * SECOND_NANOS)).isZero();
    }

    @Test
    void readsTheFormatOfTheKernel() {
        assertThat(requireNonNull(RunQueueProbe.readThreadTimes(Path.of("/proc/self")))
                        .runNanos())
                .isPositive();
    }

    private static void writeThread(Path threadDirectory, long runQueueNanos) throws IOException {
        Files.writeString(
                Files.createDirectories(threadDirectory).resolve("schedstat"), "123 " + runQueueNanos + " 45\n");
    }
}
