package io.seqstore.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.GeneratedIds;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.settings.Settings;
import io.seqstore.replication.port.CopyState;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.StorageConfig;
import io.seqstore.storage.StorageThreads;
import io.seqstore.storage.StoredCopy;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;

/**
 * Measures one node's storage on the local disk: ingest with all background work, lookups, gets and crash recovery.
 * Arguments: an empty directory, the copy count, the batch count, and {@code generated} or {@code client} ids.
 * The system property {@code batchSize} sets the documents per batch.
 */
public final class StorageBenchmark {
    private static final int BATCH_SIZE = Integer.getInteger("batchSize", 1000);
    private static final int MAX_BATCHES_IN_FLIGHT = Math.ceilDiv(16_000, BATCH_SIZE);
    private static final int LOOKUP_COUNT = 100_000;

    private record PendingBatch(StoredCopy copy, long position, long lastSeqNo) {}

    private final List<StoredCopy> copies = new ArrayList<>();
    private final List<RequestId> requestIds = new ArrayList<>();
    private final List<byte[]> sources = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private final Semaphore durableSignal = new Semaphore(0);
    private final boolean clientIds;
    private final SourceBlocks blocks;

    private StorageBenchmark(boolean clientIds) {
        this.clientIds = clientIds;
        // Storage never looks into compressed blocks, so all batches share theirs.
        LogGenerator generator = new LogGenerator(random.nextLong(), DocumentShape.REFERENCE);
        SourceBlocks.Builder builder = new SourceBlocks.Builder();
        for (int index = 0; index < BATCH_SIZE; index++) {
            sources.add(generator.getDocument(index).getBytes(UTF_8));
            builder.addSource(sources.getLast(), 0, sources.getLast().length);
        }
        blocks = builder.build();
    }

    public static void main(String[] arguments) throws IOException {
        StorageBenchmark benchmark = new StorageBenchmark(arguments[3].equals("client"));
        Path directory = Path.of(arguments[0], "storage");
        StorageConfig config = StorageConfig.from(Settings.EMPTY);
        NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, config);
        for (int shardNumber = 0; shardNumber < Integer.parseInt(arguments[1]); shardNumber++) {
            benchmark.copies.add(storage.createCopy(new ShardId(1, shardNumber), CopyState.ofEmpty(1, 1, 1, 1)));
        }
        try (var _ = StorageThreads.start(
                storage,
                position -> benchmark.durableSignal.release(),
                cause -> System.exit(1),
                (shardId, cause) -> System.exit(1))) {
            benchmark.measureIngest(storage, Integer.parseInt(arguments[2]));
        }
        benchmark.measureReads();
        long startNanos = System.nanoTime();
        try (NodeStorage recovered = NodeStorage.open(new LocalDisk(), directory, config)) {
            System.out.printf(
                    "recovery: %d ms for %d MiB of log%n",
                    (System.nanoTime() - startNanos) / 1_000_000,
                    recovered.getStatistics().walBytes() >> 20);
        }
        new LocalDisk().deleteRecursively(directory);
    }

    private void measureIngest(NodeStorage storage, int batchCount) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
        long excludedCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        for (int batchNumber = 0; batchNumber < batchCount; batchNumber++) {
            long buildStartNanos = System.nanoTime();
            Batch batch = buildBatch(batchNumber);
            excludedCpuNanos += System.nanoTime() - buildStartNanos;
            pendingBatches.add(new PendingBatch(
                    getCopy(batchNumber), getCopy(batchNumber).appendBatch(batch), batch.getLastSeqNo()));
            while (pendingBatches.size() > Math.min(MAX_BATCHES_IN_FLIGHT, batchCount - batchNumber - 1)) {
                PendingBatch pending = pendingBatches.remove();
                while (storage.getDurablePosition() < pending.position) {
                    durableSignal.acquireUninterruptibly();
                }
                pending.copy.advanceGlobalCheckpoint(pending.lastSeqNo);
                pending.copy.appendState(1, 1, 1, -1);
            }
        }
        double documentCount = (double) batchCount * BATCH_SIZE;
        System.out.printf(
                "ingest: %.0f documents/s, %.3f CPU us/document%n",
                documentCount * 1e9 / (double) (System.nanoTime() - startNanos),
                (system.getProcessCpuTime() - excludedCpuNanos) / 1e3 / documentCount);
        System.gc();
        System.out.printf(
                "heap: %d MiB%n%s%n%s%n",
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                storage.getStatistics(),
                copies.getFirst().getStatistics());
    }

    private Batch buildBatch(int batchNumber) {
        requestIds.add(RequestId.generate(System.currentTimeMillis(), random, 0, 1));
        BatchBuilder builder = new BatchBuilder(1, 1);
        builder.addBlocks(blocks);
        for (int index = 0; index < BATCH_SIZE; index++) {
            builder.addOperation(
                    new Operation(
                            getSeqNo(batchNumber, index),
                            OperationType.INDEX,
                            clientIds ? formatId(batchNumber, index) : null,
                            null,
                            1,
                            -1,
                            requestIds.getLast(),
                            index),
                    index);
        }
        return builder.build();
    }

    private void measureReads() {
        measureLookups(
                "new request",
                (batchNumber, index) ->
                        getCopy(batchNumber).findRequest(RequestId.generate(System.currentTimeMillis(), random, 0, 1))
                                < 0);
        measureLookups(
                "absent id",
                (batchNumber, index) -> getCopy(batchNumber).findVersion("absent-" + random.nextLong()) == null);
        measureLookups(
                "present id", (batchNumber, index) -> findSeqNo(batchNumber, index) == getSeqNo(batchNumber, index));
        SourceReader reader = new SourceReader();
        BiPredicate<Integer, Integer> get = (batchNumber, index) -> {
            var stored = requireNonNull(getCopy(batchNumber).findOperation(findSeqNo(batchNumber, index)));
            return Arrays.equals(
                    reader.seek(stored.batch(), stored.operationIndex()).toByteArray(), sources.get(index));
        };
        measureLookups("uniform get", get);
        measureLookups("Zipf get", (batchNumber, index) -> {
            int rank = (int) Math.pow(1_000_000, random.nextDouble());
            return get.test(rank % requestIds.size(), rank / requestIds.size() % BATCH_SIZE);
        });
    }

    private void measureLookups(String description, BiPredicate<Integer, Integer> lookup) {
        System.out.print(description + ", us:");
        for (int repetition = 0; repetition < 3; repetition++) {
            long startNanos = System.nanoTime();
            for (int count = 0; count < LOOKUP_COUNT; count++) {
                if (!lookup.test(random.nextInt(requestIds.size()), random.nextInt(BATCH_SIZE))) {
                    throw new IllegalStateException("wrong result for " + description);
                }
            }
            System.out.printf(" %.2f", (System.nanoTime() - startNanos) / 1e3 / LOOKUP_COUNT);
        }
        System.out.println();
    }

    private long findSeqNo(int batchNumber, int index) {
        return getCopy(batchNumber).getHistory().findLatestSeqNo(formatId(batchNumber, index));
    }

    private StoredCopy getCopy(int batchNumber) {
        return copies.get(batchNumber % copies.size());
    }

    private long getSeqNo(int batchNumber, int index) {
        return (long) (batchNumber / copies.size()) * BATCH_SIZE + index;
    }

    private String formatId(int batchNumber, int index) {
        return clientIds
                ? "doc-" + Long.toHexString(((long) batchNumber * BATCH_SIZE + index) * 0x9E3779B97F4A7C15L)
                : GeneratedIds.formatId(requestIds.get(batchNumber), index);
    }
}
