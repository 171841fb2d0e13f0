package io.seqstore.storage;

import io.seqstore.common.ShardId;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** Storage with one copy on a {@link MemoryDisk}, and the model of that copy. */
final class TestStorage {
    static final Path ROOT = Path.of("/data");
    static final ShardId SHARD_ID = new ShardId(1, 0);

    final SplittableRandom random;
    final CopyModel model = new CopyModel();
    MemoryDisk disk = new MemoryDisk();
    NodeStorage storage = openStorage(disk);
    StoredCopy copy = storage.createCopy(SHARD_ID, CopyModel.createEmptyState());

    TestStorage(long seed) throws IOException {
        random = new SplittableRandom(seed);
    }

    static NodeStorage openStorage(Disk disk) throws IOException {
        return NodeStorage.open(disk, ROOT, StorageConfig.ofTiny());
    }

    void writeStableBatches(int batchCount) throws IOException {
        copy.expireTombstones(Long.MAX_VALUE);
        model.writeStableBatches(storage, copy, batchCount, random);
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
        storage = openStorage(disk);
        copy = storage.getRecoveredCopies().get(SHARD_ID);
    }

    List<Path> findFiles(String suffix) {
        return disk.listFiles().stream()
                .filter(path -> path.toString().endsWith(suffix))
                .toList();
    }
}
