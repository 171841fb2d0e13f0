package io.seqstore.storage;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** Storage with one copy on a {@link MemoryDisk}, and the model of that copy. */
final class TestStorage {
    static final Path ROOT = Path.of("/data");
    static final ShardId SHARD_ID = new ShardId(1, 0);

    final SplittableRandom random;
    final CopyModel model = new CopyModel();
    MemoryDisk disk = new MemoryDisk();
    NodeStorage storage;
    StoredCopy copy;

    private final StorageConfig config;

    TestStorage(long seed) throws IOException {
        this(seed, StorageConfig.ofTiny());
    }

    TestStorage(long seed, StorageConfig config) throws IOException {
        this.config = config;
        random = new SplittableRandom(seed);
        storage = openStorage(disk, config);
        copy = storage.createCopy(SHARD_ID, CopyModel.createEmptyState());
    }

    static NodeStorage openStorage(Disk disk) throws IOException {
        return openStorage(disk, StorageConfig.ofTiny());
    }

    private static NodeStorage openStorage(Disk disk, StorageConfig config) throws IOException {
        NodeStorage storage = NodeStorage.open(disk, ROOT, config);
        storage.setFeatureLevel(() -> Release.CURRENT.maxFeatureLevel());
        return storage;
    }

    void writeStableBatches(int batchCount) throws IOException {
        copy.expireTombstones(Long.MAX_VALUE);
        model.writeStableBatches(storage, copy, batchCount, random);
    }

    /** Writes one stable batch of incompressible sources, outside the model, and raises the retention floor to it. */
    void writeDocuments(int sourceBytes, String... ids) throws IOException {
        writeDocuments(new BatchBuilder(1, 1), sourceBytes, ids);
    }

    void writeDocuments(BatchBuilder builder, int sourceBytes, String... ids) throws IOException {
        writeDocuments(builder, () -> addRandomSource(builder, sourceBytes), ids);
    }

    /** @param sourceAdder adds a source to {@code builder} and returns its index */
    void writeDocuments(BatchBuilder builder, IntSupplier sourceAdder, String... ids) throws IOException {
        RequestId requestId = RequestId.generate(0, random, 0, 1);
        long seqNo = copy.getState().maxSeqNo();
        for (int itemIndex = 0; itemIndex < ids.length; itemIndex++) {
            DocumentVersion previous = copy.findVersion(ids[itemIndex]);
            builder.addOperation(
                    new Operation(
                            ++seqNo,
                            OperationType.INDEX,
                            ids[itemIndex],
                            null,
                            previous == null ? 1 : previous.version() + 1,
                            previous == null ? -1 : previous.seqNo(),
                            requestId,
                            itemIndex),
                    sourceAdder.getAsInt());
        }
        copy.appendBatch(builder.build());
        storage.commitLog();
        copy.advanceGlobalCheckpoint(seqNo);
        copy.appendState(1, 1, copy.getState().historyId(), seqNo);
        storage.commitLog();
    }

    int addRandomSource(BatchBuilder builder, int sourceBytes) {
        byte[] source = new byte[sourceBytes];
        random.nextBytes(source);
        return builder.addSource(source, 0, sourceBytes);
    }

    void compactThroughCheckpoint() throws IOException {
        model.retentionFloor = model.checkpoint;
        model.appendState(copy);
        copy.expireTombstones(model.checkpoint);
        copy.compact();
    }

    void restartAfterPowerLoss() throws IOException {
        disk = disk.copyAfterPowerLoss(random);
        restartProcess();
    }

    void restartProcess() throws IOException {
        storage = openStorage(disk, config);
        copy = storage.getRecoveredCopies().get(SHARD_ID);
    }

    List<Path> findFiles(String suffix) {
        return disk.listFiles().stream()
                .filter(path -> path.toString().endsWith(suffix))
                .toList();
    }
}
