package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a random workload, fails a random file operation, restarts with or without power loss, and compares with a model. */
class CrashRecoveryTest {
    private static final Path ROOT = Path.of("/data");
    private static final int SHARD_COUNT = 2;
    private static final int ROUND_COUNT = 8;

    private final TreeMap<Long, List<CopyModel>> modelsByPosition = new TreeMap<>();
    private SplittableRandom random;
    private MemoryDisk disk;
    private NodeStorage storage;
    private List<CopyModel> models;
    private List<StoredCopy> copies;
    private int operationsUntilFault;
    private long compactionCount;
    private long encodedOperationCount;

    /** The feature level is raised from 2 to 3 in {@code upgradeRound}. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, ROUND_COUNT})
    void recoversDurableStateAfterEveryCrash(int upgradeRound) throws IOException {
        int seedCount = Integer.getInteger("storage.seedCount", 100);
        for (int seed = 0; seed < seedCount; seed++) {
            try {
                runSeed(seed, upgradeRound);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed=" + seed + ": " + e, e);
            }
        }
        assertThat(compactionCount).isGreaterThan(seedCount);
        assertThat(encodedOperationCount > 0).isEqualTo(upgradeRound < ROUND_COUNT);
    }

    private void runSeed(int seed, int upgradeRound) throws IOException {
        random = new SplittableRandom(seed);
        disk = new MemoryDisk();
        storage = NodeStorage.open(disk, ROOT, StorageConfig.ofTiny());
        models = new ArrayList<>();
        copies = new ArrayList<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            models.add(new CopyModel());
            copies.add(storage.createCopy(new ShardId(1, shard), CopyModel.createEmptyState()));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            int featureLevel = round < upgradeRound ? Release.FEATURE_LEVEL_0_3_0 : Release.FEATURE_LEVEL_0_4_0;
            storage.setFeatureLevel(() -> featureLevel);
            modelsByPosition.clear();
            recordModels(storage.getDurablePosition());
            scheduleFault(random.nextInt(1, 300));
            try {
                while (operationsUntilFault > 0) {
                    runStep();
                }
            } catch (IOException | StoreException e) {
                assertThat(operationsUntilFault).as("unexpected %s", e).isNotPositive();
            }
            restartStorage();
        }
    }

    /** After a transient fault later operations succeed, which exposes a retried fsync. */
    private void scheduleFault(int operationCount) {
        operationsUntilFault = operationCount;
        boolean permanent = random.nextBoolean();
        disk.setFaultHook((operation, path) -> {
            if (--operationsUntilFault == 0 || (permanent && operationsUntilFault < 0)) {
                throw new IOException("injected failure of " + operation + " on " + path);
            }
        });
    }

    private void runStep() throws IOException {
        int shard = random.nextInt(SHARD_COUNT);
        CopyModel model = models.get(shard);
        StoredCopy copy = copies.get(shard);
        List<Batch> tail = copy.getTailBatches();
        Batch tailBatch = tail.isEmpty() || random.nextBoolean() ? null : tail.get(random.nextInt(tail.size()));
        copies.forEach(each -> each.expireTombstones(Long.MAX_VALUE));
        switch (random.nextInt(20)) {
            case 0 -> {
                long fromSeqNo = tailBatch == null ? model.maxSeqNo + 1 : tailBatch.getFirstSeqNo();
                model.maxSeqNo += 3;
                model.entries.tailMap(fromSeqNo).clear();
                recordModels(copy.appendVoid(fromSeqNo, model.maxSeqNo));
            }
            case 1, 2, 3 -> {
                storage.commitLog();
                model.checkpoint = tailBatch == null ? model.maxSeqNo : tailBatch.getLastSeqNo();
                copy.advanceGlobalCheckpoint(model.checkpoint);
            }
            case 4, 5 -> {
                model.term += random.nextInt(5) / 4;
                model.retentionFloor = random.nextLong(model.retentionFloor, model.checkpoint + 1);
                recordModels(model.appendState(copy));
            }
            case 6, 7 -> storage.runMaintenance(random.nextLong(40_000));
            case 8 -> copy.flush();
            case 9 -> storage.commitLog();
            case 10 -> {
                if (random.nextInt(4) == 0) {
                    copy.compact();
                    model.verifyHistory(copy);
                }
            }
            default -> recordModels(copy.appendBatch(model.generateBatch(random)));
        }
    }

    private void recordModels(long position) {
        modelsByPosition.put(position, models.stream().map(CopyModel::copyModel).toList());
    }

    private void restartStorage() throws IOException {
        compactionCount += storage.getStatistics().compactionCount();
        encodedOperationCount += storage.getStatistics().encodedOperationCount();
        long durablePosition = storage.getDurablePosition();
        crashProcess();
        scheduleFault(random.nextInt(1, 40));
        try {
            durablePosition = Math.max(
                    durablePosition,
                    NodeStorage.open(disk, ROOT, StorageConfig.ofTiny()).getDurablePosition());
        } catch (IOException e) {
            assertThat(operationsUntilFault).as("unexpected %s", e).isNotPositive();
        }
        crashProcess();
        storage = NodeStorage.open(disk, ROOT, StorageConfig.ofTiny());
        assertThat(storage.getDurablePosition()).isGreaterThanOrEqualTo(durablePosition);
        List<CopyModel> modelsAtCrash = models;
        models = modelsByPosition.get(storage.getDurablePosition());
        copies = List.copyOf(storage.getRecoveredCopies().values());
        assertThat(copies).hasSize(SHARD_COUNT);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            CopyModel model = models.get(shard);
            model.checkpoint = copies.get(shard).getState().globalCheckpoint();
            assertThat(model.checkpoint).isBetween(model.persistedCheckpoint, modelsAtCrash.get(shard).checkpoint);
            model.verifyHistory(copies.get(shard));
            model.verifyTail(copies.get(shard));
        }
    }

    private void crashProcess() {
        disk.setFaultHook((operation, path) -> {});
        if (random.nextBoolean()) {
            disk = disk.copyAfterPowerLoss(random);
        }
    }
}
