package io.seqstore.node.shard.health;

import com.sun.management.OperatingSystemMXBean;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures how many threads of this process wait for a processor. Unlike the processor's utilization, that includes what other
 * processes and the host of a virtual machine take. The result is 0 if the kernel does not record it. Not thread-safe.
 */
final class RunQueueProbe {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

    /** Reading one file per thread would be much of the work of a process that uses less than this share of a processor. */
    private static final double MIN_PROCESSOR_SHARE = 0.05;

    /** The total times of one thread. */
    record ThreadTimes(long runNanos, long runQueueNanos) {}

    private final Path threadsDirectory;
    private final LongSupplier processCpuClock;
    private Map<Path, Long> runQueueNanosByThread = Map.of();
    private long intervalStartNanos;
    private long processCpuNanos;
    private double waitingThreadsPerProcessor;

    RunQueueProbe() {
        this(
                Path.of("/proc/self/task"),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
                System.nanoTime());
    }

    RunQueueProbe(Path threadsDirectory, LongSupplier processCpuClock, long nowNanos) {
        this.threadsDirectory = threadsDirectory;
        this.processCpuClock = processCpuClock;
        intervalStartNanos = nowNanos;
        processCpuNanos = processCpuClock.getAsLong();
    }

    /** Returns null if the thread has ended, or the kernel has no such file. */
    static @Nullable ThreadTimes readThreadTimes(Path threadDirectory) {
        try (var input =
                new FileInputStream(threadDirectory.resolve("schedstat").toString())) {
            byte[] buffer = new byte[64];
            String[] fields =
                    new String(buffer, 0, Math.max(0, input.read(buffer)), StandardCharsets.US_ASCII).split(" ", -1);
            return fields.length < 3 ? null : new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException _) {
            return null;
        }
    }

    /** Returns the mean of the last complete interval. */
    double sampleWaitingThreadsPerProcessor(long nowNanos) {
        long elapsedNanos = nowNanos - intervalStartNanos;
        if (elapsedNanos >= INTERVAL_NANOS) {
            long previousCpuNanos = processCpuNanos;
            processCpuNanos = processCpuClock.getAsLong();
            intervalStartNanos += elapsedNanos;
            Map<Path, Long> previous = runQueueNanosByThread;
            boolean idle = (double) (processCpuNanos - previousCpuNanos) < MIN_PROCESSOR_SHARE * (double) elapsedNanos;
            runQueueNanosByThread = idle ? Map.of() : readRunQueueNanos();
            long waitNanos = 0;
            for (var entry : runQueueNanosByThread.entrySet()) {
                waitNanos += Math.max(0, entry.getValue() - previous.getOrDefault(entry.getKey(), entry.getValue()));
            }
            waitingThreadsPerProcessor = (double) waitNanos
                    / (double) elapsedNanos
                    / Runtime.getRuntime().availableProcessors();
        }
        return waitingThreadsPerProcessor;
    }

    private Map<Path, Long> readRunQueueNanos() {
        Map<Path, Long> nanosByThread = new HashMap<>();
        try (var directories = Files.newDirectoryStream(threadsDirectory)) {
            for (Path directory : directories) {
                ThreadTimes times = readThreadTimes(directory);
                if (times != null) {
                    nanosByThread.put(directory, times.runQueueNanos());
                }
            }
        } catch (IOException | DirectoryIteratorException _) {
            return Map.of();
        }
        return nanosByThread;
    }
}
