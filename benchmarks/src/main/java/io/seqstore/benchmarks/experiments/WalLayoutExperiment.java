package io.seqstore.benchmarks.experiments;

import io.seqstore.common.ShardId;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.wal.WalRecord;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Compares one log per node with one per shard, fsync pacing, and file recycling, at a fixed rate of appends with Zipf
 * skew over 45 shards. Arguments: an empty directory, appends per second, bytes per append.
 */
public final class WalLayoutExperiment {
    private static final int SHARD_COUNT = 45;
    private static final int DURATION_SECONDS = 3;
    private static final long TOTAL_FILE_BYTES = 32 << 20;

    private record Variant(int logCount, int syncIntervalMillis, boolean recycleFiles) {}

    private record PendingAppend(long position, long startNanos) {}

    private static final class LogDriver {
        final WriteAheadLog wal;
        final BlockingQueue<PendingAppend> pendingAppends = new LinkedBlockingQueue<>();

        LogDriver(Path directory, Variant variant) throws IOException {
            long fileBytes = Math.max(2 << 20, TOTAL_FILE_BYTES / variant.logCount);
            wal = new WriteAheadLog(new LocalDisk(), directory, fileBytes, 1);
            for (int index = 0; variant.recycleFiles && index < 4; index++) {
                wal.commitThrough(wal.appendRecord(
                        new WalRecord(new ShardId(1, 0), 1, new byte[(int) fileBytes], 0, (int) fileBytes)));
            }
            wal.trimTo(wal.getDurablePosition(), List.of());
        }

        void commitUntilEnd(Variant variant, Histogram latencyMicros) throws IOException, InterruptedException {
            long nextSyncNanos = System.nanoTime();
            for (PendingAppend append = pendingAppends.take(); append.position >= 0; append = pendingAppends.take()) {
                if (append.position > wal.getDurablePosition()) {
                    wal.trimTo(variant.recycleFiles ? wal.getDurablePosition() : 0, List.of());
                    LockSupport.parkNanos(nextSyncNanos - System.nanoTime());
                    nextSyncNanos = System.nanoTime() + variant.syncIntervalMillis * 1_000_000L;
                    wal.commitThrough(append.position);
                }
                latencyMicros.recordValue((System.nanoTime() - append.startNanos) / 1000);
            }
            wal.close();
        }
    }

    private WalLayoutExperiment() {}

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0], "logs");
        for (int repetition = 0; repetition < 3; repetition++) {
            for (Variant variant : List.of(
                    new Variant(1, 0, true),
                    new Variant(1, 0, false),
                    new Variant(1, 2, true),
                    new Variant(1, 5, true),
                    new Variant(SHARD_COUNT, 0, true))) {
                runVariant(directory, variant, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
                new LocalDisk().deleteRecursively(directory);
            }
        }
    }

    private static void runVariant(Path directory, Variant variant, int appendsPerSecond, int recordBytes)
            throws Exception {
        List<LogDriver> drivers = new ArrayList<>();
        for (int index = 0; index < variant.logCount; index++) {
            drivers.add(new LogDriver(directory.resolve("log-" + index), variant));
        }
        long initialSyncCount =
                drivers.stream().mapToLong(driver -> driver.wal.getSyncCount()).sum();
        SplittableRandom random = new SplittableRandom();
        byte[] payload = new byte[recordBytes];
        random.nextBytes(payload);
        Histogram latencyMicros = new ConcurrentHistogram(2);
        int appendCount = appendsPerSecond * DURATION_SECONDS;
        long cpuNanos = 0;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Long>> cpuTimes = drivers.stream()
                    .map(driver -> threads.submit(() -> {
                        driver.commitUntilEnd(variant, latencyMicros);
                        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    }))
                    .toList();
            long startNanos = System.nanoTime();
            for (long index = 0; index < appendCount; index++) {
                LockSupport.parkNanos(startNanos + index * 1_000_000_000L / appendsPerSecond - System.nanoTime());
                int shardNumber = (int) Math.pow(SHARD_COUNT + 1, random.nextDouble()) - 1;
                LogDriver driver = drivers.get(shardNumber % drivers.size());
                long position =
                        driver.wal.appendRecord(new WalRecord(new ShardId(1, shardNumber), 1, payload, 0, recordBytes));
                driver.pendingAppends.add(new PendingAppend(position, System.nanoTime()));
            }
            drivers.forEach(driver -> driver.pendingAppends.add(new PendingAppend(-1, 0)));
            for (Future<Long> cpuTime : cpuTimes) {
                cpuNanos += cpuTime.get();
            }
        }
        long syncCount =
                drivers.stream().mapToLong(driver -> driver.wal.getSyncCount()).sum() - initialSyncCount;
        System.out.printf(
                "%s: %d fsyncs/s, %.1f CPU us/append, p50 %d us, p99 %d us%n",
                variant,
                syncCount / DURATION_SECONDS,
                cpuNanos / 1e3 / appendCount,
                latencyMicros.getValueAtPercentile(50),
                latencyMicros.getValueAtPercentile(99));
    }
}
