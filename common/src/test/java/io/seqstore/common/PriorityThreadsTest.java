package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;

class PriorityThreadsTest {
    private static final ThreadFactory ORDINARY_THREADS = Thread.ofPlatform().factory();

    /** In {@code /proc/thread-self/stat}, counted from the field after the name. */
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void keepsTheShareOfAThread() throws Exception {
        assertThat(callOnThread(PriorityThreads.wrapFactory(ORDINARY_THREADS), PriorityThreadsTest::readNiceValue))
                .isEqualTo(readNiceValue());
    }

    @Test
    void raisesTheShareOfAThreadIfPermittedButNotOfTheThreadsThatItStarts() throws Exception {
        int ordinaryNice = readNiceValue();
        // Without the permission, nice prints a warning and runs its command unchanged.
        Process probe =
                new ProcessBuilder("nice", "-n", String.valueOf(PriorityThreads.LARGE_SHARE_NICE), "nice").start();
        int permittedNice;
        try (var output = probe.inputReader()) {
            permittedNice = Integer.parseInt(output.readLine());
        }

        List<Integer> values = callOnThread(
                PriorityThreads.wrapFactory(ORDINARY_THREADS, /* largeShare= */ true),
                () -> List.of(readNiceValue(), callOnThread(ORDINARY_THREADS, PriorityThreadsTest::readNiceValue)));

        assertThat(values).containsExactly(ordinaryNice == 0 ? permittedNice : ordinaryNice, ordinaryNice);
    }

    @Test
    void shortensTheSliceOfAThreadButNotOfTheThreadsThatItStarts() throws Exception {
        int[] kernelVersion = Arrays.stream(System.getProperty("os.version").split("\\D+", -1))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeTrue(Arrays.compare(kernelVersion, new int[] {6, 12}) >= 0, "older kernels ignore the slice");
        long defaultNanos = readSliceNanos();
        assertThat(defaultNanos).isGreaterThan(PriorityThreads.SLICE_NANOS);

        List<Long> values = callOnThread(
                PriorityThreads.wrapFactory(ORDINARY_THREADS),
                () -> List.of(readSliceNanos(), callOnThread(ORDINARY_THREADS, PriorityThreadsTest::readSliceNanos)));

        assertThat(values)
                .containsExactly(readNiceValue() == 0 ? PriorityThreads.SLICE_NANOS : defaultNanos, defaultNanos);
    }

    private static long readSliceNanos() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/sched")).stream()
                .filter(line -> line.startsWith("se.slice"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .findFirst()
                .orElseThrow();
    }

    private static <T> T callOnThread(ThreadFactory factory, Callable<T> action)
            throws ExecutionException, InterruptedException {
        FutureTask<T> task = new FutureTask<>(action);
        factory.newThread(task).start();
        return task.get();
    }

    private static int readNiceValue() throws IOException {
        String line = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(line.substring(line.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
    }
}
