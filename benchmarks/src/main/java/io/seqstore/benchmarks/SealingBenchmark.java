package io.seqstore.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.settings.Settings;
import io.seqstore.replication.port.CopyState;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.RangeSharing;
import io.seqstore.storage.StorageConfig;
import io.seqstore.storage.StoredCopy;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.sealed.SharedRange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Measures the thread CPU time and the size of three copies of a shard that gets 250 documents a second: one that encodes
 * its ranges, one that adopts them, and one that keeps rows. Arguments: an empty directory, a file with one document per
 * line, the documents per batch, and {@code generated} or {@code client} ids.
 */
public final class SealingBenchmark {
    private static final int MILLIS_PER_DOCUMENT = 4;
    private static final int GET_COUNT = 5000;

    private final SplittableRandom random = new SplittableRandom();
    private final List<String> ids = new ArrayList<>();
    private final List<byte[]> sources;

    private static final class Copy {
        final String name;
        final NodeStorage storage;
        final StoredCopy store;
        long maintenanceNanos;

        Copy(Path directory, String name) throws IOException {
            this.name = name;
            storage = NodeStorage.open(new LocalDisk(), directory.resolve(name), StorageConfig.from(Settings.EMPTY));
            store = storage.createCopy(new ShardId(1, 0), CopyState.ofEmpty(1, 1, 1, 1));
        }
    }

    private record Sharing(boolean isEncoder, Consumer<SharedRange> receiver) implements RangeSharing {
        @Override
        public void sendRange(SharedRange range) {
            receiver.accept(range);
        }
    }

    private SealingBenchmark(List<byte[]> sources) {
        this.sources = sources;
    }

    public static void main(String[] arguments) throws IOException {
        List<byte[]> sources = Files.readAllLines(Path.of(arguments[1])).stream()
                .map(line -> line.getBytes(UTF_8))
                .toList();
        Path directory = Path.of(arguments[0], "sealing");
        for (int repetition = 0; repetition < 3; repetition++) {
            new SealingBenchmark(sources).run(directory, Integer.parseInt(arguments[2]), arguments[3].equals("client"));
            new LocalDisk().deleteRecursively(directory);
        }
    }

    private void run(Path directory, int batchSize, boolean clientIds) throws IOException {
        Copy encoder = new Copy(directory, "encoder");
        Copy receiver = new Copy(directory, "receiver");
        Copy rows = new Copy(directory, "rows");
        encoder.store.setRangeSharing(new Sharing(true, receiver.store::offerSealedRange));
        receiver.store.setRangeSharing(new Sharing(false, range -> {}));
        List<Copy> copies = List.of(encoder, receiver, rows);
        long maintenanceMillis = 0;
        while (ids.size() < sources.size()) {
            Batch batch = buildBatch(batchSize, clientIds);
            long nowMillis = (long) MILLIS_PER_DOCUMENT * ids.size();
            for (Copy copy : copies) {
                copy.store.appendBatch(batch);
                copy.store.advanceGlobalCheckpoint(batch.getLastSeqNo());
                if (nowMillis >= maintenanceMillis) {
                    copy.store.appendState(1, 1, 1, copy.equals(rows) ? -1 : batch.getLastSeqNo());
                    copy.storage.commitLog();
                    copy.maintenanceNanos -= getCpuNanos();
                    copy.storage.runMaintenance(nowMillis);
                    copy.maintenanceNanos += getCpuNanos();
                }
            }
            maintenanceMillis = nowMillis >= maintenanceMillis ? nowMillis + 1000 : maintenanceMillis;
        }
        for (Copy copy : copies) {
            if (copy.equals(rows)) {
                copy.store.flush();
            } else {
                copy.store.compactAndSeal();
            }
            printResults(copy);
            copy.storage.close();
        }
    }

    private Batch buildBatch(int batchSize, boolean clientIds) {
        RequestId requestId = RequestId.generate((long) MILLIS_PER_DOCUMENT * ids.size(), random, 0, 1);
        BatchBuilder builder = new BatchBuilder(1, 1);
        for (int index = 0; index < batchSize && ids.size() < sources.size(); index++) {
            byte[] source = sources.get(ids.size());
            String id = clientIds ? HexFormat.of().toHexDigits(random.nextLong()) : null;
            Operation operation = new Operation(ids.size(), OperationType.INDEX, id, null, 1, -1, requestId, index);
            builder.addOperation(operation, builder.addSource(source, 0, source.length));
            ids.add(operation.getId());
        }
        return builder.build();
    }

    private void printResults(Copy copy) throws IOException {
        long[] getNanos = new long[GET_COUNT];
        for (int index = 0; index < GET_COUNT; index++) {
            int expectedSeqNo = random.nextInt(ids.size());
            long startNanos = getCpuNanos();
            long seqNo = requireNonNull(copy.store.findVersion(ids.get(expectedSeqNo)))
                    .seqNo();
            byte[] source =
                    requireNonNull(copy.store.getHistory().readOperation(seqNo)).source();
            getNanos[index] = getCpuNanos() - startNanos;
            if (!Arrays.equals(source, sources.get(expectedSeqNo))) {
                throw new IllegalStateException(copy.name + " has another source at seqNo=" + expectedSeqNo);
            }
        }
        Arrays.sort(getNanos);
        long replayStartNanos = getCpuNanos();
        for (long seqNo = 0; seqNo < ids.size(); ) {
            seqNo = copy.store.readBatches(seqNo, ids.size(), 1 << 20).getLast().getLastSeqNo() + 1;
        }
        System.out.printf(
                "%-8s per document: %.1f bytes, %.2f us of maintenance, %.2f us to replay; get: p50 %d us, p99.5 %d us%n",
                copy.name,
                (double) copy.store.getStatistics().sizeBytes() / ids.size(),
                copy.maintenanceNanos / 1e3 / ids.size(),
                (getCpuNanos() - replayStartNanos) / 1e3 / ids.size(),
                getNanos[GET_COUNT / 2] / 1000,
                getNanos[GET_COUNT - GET_COUNT / 200] / 1000);
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
