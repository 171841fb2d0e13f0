package io.seqstore.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.settings.Settings;
import io.seqstore.replication.port.CopyState;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.SealedBatchSource.Offer;
import io.seqstore.storage.StorageConfig;
import io.seqstore.storage.StoredCopy;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures the thread CPU time of sealing on an encoding and an adopting copy, and of reads, beside a copy at feature level 2.
 * Arguments: an empty directory, an NDJSON file, documents per request, {@code generated} or {@code client} ids, rounds.
 */
public final class SealingBenchmark {
    private static final ShardId SHARD_ID = new ShardId(1, 0);
    private static final int GET_COUNT = 5_000;
    private static final int MAINTENANCE_OPERATION_COUNT = 25_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> sources;

    private SealingBenchmark(List<byte[]> sources) {
        this.sources = sources;
    }

    /** One node's storage with one copy, and the CPU time of its maintenance. */
    private static final class Node {
        final NodeStorage storage;
        final StoredCopy copy;
        long maintenanceNanos;

        Node(Path directory, int featureLevel) throws IOException {
            storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.from(Settings.EMPTY));
            storage.setFeatureLevel(() -> featureLevel);
            copy = storage.createCopy(SHARD_ID, CopyState.ofEmpty(1, 1, 1, 1));
        }

        void appendBatches(List<Batch> batches) throws IOException {
            batches.forEach(copy::appendBatch);
            storage.commitLog();
            copy.advanceGlobalCheckpoint(batches.getLast().getLastSeqNo());
            copy.appendState(1, 1, 1, batches.getLast().getLastSeqNo());
            runMaintenance(0);
        }

        void runMaintenance(long nowMillis) throws IOException {
            long startNanos = getCpuNanos();
            storage.runMaintenance(nowMillis);
            maintenanceNanos += getCpuNanos() - startNanos;
        }
    }

    public static void main(String[] arguments) throws IOException {
        SealingBenchmark benchmark;
        try (var lines = Files.lines(Path.of(arguments[1]))) {
            benchmark = new SealingBenchmark(lines.filter(line -> !line.isBlank())
                    .map(line -> line.getBytes(UTF_8))
                    .toList());
        }
        int requestSize = Integer.parseInt(arguments[2]);
        boolean hasClientIds = arguments[3].equals("client");
        List<Batch> rows = benchmark.buildBatches(requestSize, hasClientIds, /* hasColumns= */ false);
        List<Batch> columns = benchmark.buildBatches(requestSize, hasClientIds, /* hasColumns= */ true);
        for (int round = 0; round < Integer.parseInt(arguments[4]); round++) {
            Path directory = Path.of(arguments[0], "storage");
            benchmark.runRound(directory, rows, columns, Math.ceilDiv(MAINTENANCE_OPERATION_COUNT, requestSize));
            new LocalDisk().deleteRecursively(directory);
        }
    }

    private void runRound(Path directory, List<Batch> rows, List<Batch> columns, int stepBatchCount)
            throws IOException {
        Node unsealed = new Node(directory.resolve("unsealed"), Release.FEATURE_LEVEL_0_3_0);
        Node encoder = new Node(directory.resolve("encoder"), Release.CURRENT.maxFeatureLevel());
        Node adopter = new Node(directory.resolve("adopter"), Release.CURRENT.maxFeatureLevel());
        // The adopter's time includes both ends of the exchange, without the network.
        adopter.storage.setSealedBatchSource((shardId, request, _) -> Offer.readFrom(
                encoder.storage
                        .createOffer(shardId, request)
                        .encodeOffer(request)
                        .toReader(),
                request));
        for (int start = 0; start < rows.size(); start += stepBatchCount) {
            int end = Math.min(rows.size(), start + stepBatchCount);
            unsealed.appendBatches(rows.subList(start, end));
            encoder.appendBatches(columns.subList(start, end));
            adopter.appendBatches(columns.subList(start, end));
        }
        for (Node node : List.of(unsealed, encoder, adopter)) {
            node.runMaintenance(60_000);
        }
        printFigures("level 2", unsealed);
        printFigures("encoder", encoder);
        printFigures("adopter", adopter);
        unsealed.storage.setFeatureLevel(() -> Release.CURRENT.maxFeatureLevel());
        unsealed.maintenanceNanos = 0;
        unsealed.runMaintenance(60_000);
        unsealed.runMaintenance(120_000);
        printFigures("converted", unsealed);
        for (Node node : List.of(unsealed, encoder, adopter)) {
            node.storage.close();
        }
    }

    private void printFigures(String name, Node node) {
        double documentCount = sources.size();
        long startNanos = getCpuNanos();
        for (int index = 0; index < GET_COUNT; index++) {
            int seqNo = random.nextInt(sources.size());
            if (!Arrays.equals(
                    requireNonNull(node.copy.getHistory().readOperation(seqNo)).source(), sources.get(seqNo))) {
                throw new IllegalStateException(name + " has another source at seqNo=" + seqNo);
            }
        }
        System.out.printf(
                "%-9s maintenance %.3f us, %.1f bytes, get %.0f us, replay %.3f us, replay in 2 MiB slices %.3f us%n",
                name,
                node.maintenanceNanos / 1e3 / documentCount,
                node.copy.getStatistics().sizeBytes() / documentCount,
                (getCpuNanos() - startNanos) / 1e3 / GET_COUNT,
                measureReplayNanos(node, Integer.MAX_VALUE) / 1e3 / documentCount,
                measureReplayNanos(node, 2 << 20) / 1e3 / documentCount);
    }

    private long measureReplayNanos(Node node, int maxBatchBytes) {
        long startNanos = getCpuNanos();
        for (long seqNo = 0; seqNo < sources.size(); ) {
            seqNo = node.copy
                            .readBatches(seqNo, sources.size(), 1 << 19, maxBatchBytes)
                            .getLast()
                            .getLastSeqNo()
                    + 1;
        }
        return getCpuNanos() - startNanos;
    }

    private List<Batch> buildBatches(int requestSize, boolean hasClientIds, boolean hasColumns) {
        List<Batch> batches = new ArrayList<>();
        for (int start = 0; start < sources.size(); start += requestSize) {
            List<byte[]> documents = sources.subList(start, Math.min(sources.size(), start + requestSize));
            long byteCount =
                    documents.stream().mapToLong(source -> source.length).sum();
            SourceAppender appender = hasColumns && byteCount >= SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES
                    ? SourceAppender.ofColumns(byteCount, null)
                    : new SourceBlocks.Builder(byteCount);
            documents.forEach(source -> appender.addSource(source, 0, source.length));
            BatchBuilder builder = new BatchBuilder(1, 1);
            builder.addBlocks(appender.build());
            RequestId requestId = RequestId.generate(1, random, 0, 1);
            for (int index = 0; index < documents.size(); index++) {
                String id = hasClientIds ? Long.toHexString(random.nextLong()) : null;
                builder.addOperation(
                        new Operation(start + index, OperationType.INDEX, id, null, 1, -1, requestId, index), index);
            }
            batches.add(builder.build());
        }
        return batches;
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
