package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.storage.segment.HistorySegment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStorageTest {
    @Test
    void compactionSoonAfterAnotherWaitsForTwoThirds() throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(100);
        test.model.retentionFloor = test.model.checkpoint;
        test.model.appendState(test.copy);
        test.copy.compactor.compact(0);
        while (test.copy.stableHistory.getObsoleteOperationCount()
                < test.copy.stableHistory.getLiveDocumentCount() * 0.55) {
            test.writeStableBatches(1);
        }
        test.model.retentionFloor = test.model.checkpoint;
        test.model.appendState(test.copy);
        test.copy.flush();

        test.storage.runMaintenance(59_000);
        assertThat(test.storage.getStatistics().compactionCount()).isOne();
        test.storage.runMaintenance(60_000);
        assertThat(test.storage.getStatistics().compactionCount()).isEqualTo(2);
    }

    @Test
    void stuckCopyDoesNotPinLog() throws IOException {
        TestStorage test = new TestStorage(1);
        ShardId stuckShardId = new ShardId(1, 1);
        CopyModel stuckModel = new CopyModel();
        test.storage
                .createCopy(stuckShardId, CopyModel.createEmptyState())
                .appendBatch(stuckModel.generateBatch(test.random));

        for (int round = 0; round < 200; round++) {
            test.writeStableBatches(3);
            test.storage.runMaintenance(0);
            assertThat(test.storage.getStatistics().walBytes())
                    .isLessThan(2 * StorageConfig.ofTiny().walBytes());
            assertThat(test.storage.getStatistics().heapBytes())
                    .isLessThanOrEqualTo(StorageConfig.ofTiny().heapBytes());
            assertThat(test.copy.getStatistics().idRunCount()).isLessThan(4);
        }
        test.restartAfterPowerLoss();

        assertThat(test.storage.getDurablePosition())
                .isGreaterThan(10 * StorageConfig.ofTiny().walBytes());
        stuckModel.verifyTail(test.storage.getRecoveredCopies().get(stuckShardId));
        test.model.verifyHistory(test.copy);
    }

    @Test
    void copyThatFallsIdleAfterAFlushWritesNoManifest() throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeStableBatches(3);
        test.copy.flush();
        long flushCount = test.storage.getStatistics().flushCount();

        test.copy.writer.flushIdle();
        test.copy.flush();

        assertThat(test.storage.getStatistics().flushCount()).isEqualTo(flushCount);
        assertThat(test.copy.stableHistory.getFiles().segments()).noneMatch(HistorySegment::isGrowing);
        test.writeStableBatches(3);
        test.copy.writer.flushIdle();
        assertThat(test.storage.getStatistics().flushCount()).isEqualTo(flushCount + 1);
        test.restartAfterPowerLoss();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void leaseLimitsCompaction() throws IOException {
        TestStorage test = new TestStorage(2);
        test.writeStableBatches(30);
        long leasedSeqNo = test.model.checkpoint;
        try (var _ = test.copy.getHistory().acquireLease(leasedSeqNo)) {
            test.writeStableBatches(30);
            test.compactThroughCheckpoint();
            assertThat(test.copy.getHistory().getCompactedSeqNo()).isEqualTo(leasedSeqNo);
            assertThat(test.copy.getStatistics().retainedHistoryBytes()).isPositive();
            test.model.verifyHistory(test.copy);
        }
        test.copy.compact();
        assertThat(test.copy.getStatistics().retainedHistoryBytes()).isZero();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void recreatedCopyIgnoresRecordsOfItsPredecessor() throws IOException {
        TestStorage test = new TestStorage(3);
        test.writeStableBatches(5);
        test.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        assertThatThrownBy(() -> test.copy.findVersion("id")).hasMessageContaining("closed");

        test.restartAfterPowerLoss();
        assertThat(test.copy.getState()).isEqualTo(CopyModel.createEmptyState());

        test.storage.deleteCopy(TestStorage.SHARD_ID);
        test.restartAfterPowerLoss();
        assertThat(test.disk.listNames(TestStorage.ROOT.resolve("copies"))).isEmpty();
    }

    @Test
    void refusesToChangeStableSlots() throws IOException {
        TestStorage test = new TestStorage(4);
        test.writeStableBatches(1);
        assertThatThrownBy(() -> test.copy.appendVoid(0, 9)).hasMessageContaining("cannot change seqNo=0");
        test.model.verifyHistory(test.copy);
    }

    @Test
    void directoryLockExcludesSecondOwner(@TempDir Path directory) throws IOException {
        try (var _ = DirectoryLock.acquire(directory)) {
            assertThatThrownBy(() -> DirectoryLock.acquire(directory)).hasMessageContaining("in use");
        }
        DirectoryLock.acquire(directory).close();
    }

    @Test
    void flushDoesNotAcknowledgeWritesWhileHeapIsOverStallLimit(@TempDir Path directory) throws Exception {
        Queue<Exception> failures = new ConcurrentLinkedQueue<>();
        BlockingQueue<Long> reportedPositions = new LinkedBlockingQueue<>();
        long excessBytes = 4 * StorageConfig.ofTiny().heapBytes();
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny())) {
            storage.context.heapBytes.addAndGet(excessBytes);
            try (var _ = StorageThreads.start(
                    storage, reportedPositions::add, failures::add, (shardId, cause) -> failures.add(cause))) {
                StoredCopy copy = storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
                long position = copy.appendBatch(new CopyModel().generateBatch(new SplittableRandom(6)));
                copy.flush();
                assertThat(storage.getDurablePosition()).isGreaterThanOrEqualTo(position);
                assertThat(reportedPositions.poll(200, TimeUnit.MILLISECONDS)).isNull();

                storage.context.heapBytes.addAndGet(-excessBytes);
                assertThat(reportedPositions.poll(60, TimeUnit.SECONDS)).isGreaterThanOrEqualTo(position);
            }
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void concurrentFlushesOfManyCopiesSurviveRestart(@TempDir Path directory) throws Exception {
        Queue<Exception> failures = new ConcurrentLinkedQueue<>();
        Semaphore durableSignal = new Semaphore(0);
        SplittableRandom random = new SplittableRandom(7);
        Map<ShardId, CopyModel> models = new HashMap<>();
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny());
                var _ = StorageThreads.start(
                        storage,
                        position -> durableSignal.release(),
                        failures::add,
                        (shardId, cause) -> failures.add(cause))) {
            Map<ShardId, StoredCopy> copies = new HashMap<>();
            for (int shardNumber = 0; shardNumber < 200; shardNumber++) {
                ShardId shardId = new ShardId(1, shardNumber);
                copies.put(shardId, storage.createCopy(shardId, CopyModel.createEmptyState()));
                models.put(shardId, new CopyModel());
            }
            for (int round = 0; round < 2; round++) {
                copies.forEach(
                        (shardId, copy) -> copy.appendBatch(models.get(shardId).generateBatch(random)));
                while (storage.getDurablePosition() < storage.getAppendedPosition()) {
                    assertThat(durableSignal.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
                }
                models.forEach((shardId, model) -> {
                    model.checkpoint = model.maxSeqNo;
                    copies.get(shardId).advanceGlobalCheckpoint(model.checkpoint);
                    model.appendState(copies.get(shardId));
                });
            }
        }
        assertThat(failures).isEmpty();
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny())) {
            for (var entry : models.entrySet()) {
                entry.getValue().verifyHistory(storage.getRecoveredCopies().get(entry.getKey()));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Release.FEATURE_LEVEL_0_3_0, Release.FEATURE_LEVEL_0_4_0})
    void readsStayCorrectDuringBackgroundFlushesAndCompactions(int featureLevel, @TempDir Path directory)
            throws Exception {
        CopyModel model = new CopyModel();
        Queue<Exception> failures = new ConcurrentLinkedQueue<>();
        Semaphore durableSignal = new Semaphore(0);
        SplittableRandom random = new SplittableRandom(5);
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny());
                var _ = StorageThreads.start(
                        storage,
                        position -> durableSignal.release(),
                        failures::add,
                        (shardId, cause) -> failures.add(cause));
                ExecutorService readers = Executors.newFixedThreadPool(2)) {
            storage.setFeatureLevel(() -> featureLevel);
            StoredCopy copy = storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
            copy.expireTombstones(Long.MAX_VALUE);
            for (int round = 0; round < 20; round++) {
                CopyModel expected = model.copyModel();
                AtomicBoolean writing = new AtomicBoolean(true);
                Future<?> reader = readers.submit(() -> verifyRecentOperations(copy.getHistory(), expected, writing));
                Future<?> sealer = readers.submit(() -> {
                    while (writing.get()) {
                        storage.runSealing(System::nanoTime); // At this rate of the clock, the copy is always idle.
                    }
                });
                try {
                    for (int index = 0; index < 15; index++) {
                        long position = copy.appendBatch(model.generateBatch(random));
                        while (storage.getDurablePosition() < position) {
                            assertThat(durableSignal.tryAcquire(60, TimeUnit.SECONDS))
                                    .isTrue();
                        }
                        model.checkpoint = model.maxSeqNo;
                        copy.advanceGlobalCheckpoint(model.checkpoint);
                    }
                    copy.compact();
                } finally {
                    writing.set(false);
                }
                reader.get();
                sealer.get();
                model.retentionFloor = expected.checkpoint;
                model.appendState(copy);
            }
            assertThat(storage.getStatistics().compactionCount()).isGreaterThan(10);
        }
        assertThat(failures).isEmpty();
        try (NodeStorage storage = NodeStorage.open(new LocalDisk(), directory, StorageConfig.ofTiny())) {
            assertThat(storage.getStatistics().walBytes()).isZero();
            model.verifyHistory(storage.getRecoveredCopies().get(TestStorage.SHARD_ID));
        }
    }

    private static void verifyRecentOperations(History history, CopyModel expected, AtomicBoolean writing) {
        do {
            expected.entries.tailMap(expected.retentionFloor, false).forEach((seqNo, entry) -> {
                assertThat(new String(history.readOperation(seqNo).source(), UTF_8))
                        .isEqualTo(entry.source());
                assertThat(history.findLatestSeqNo(entry.operation().getId())).isGreaterThanOrEqualTo(seqNo);
            });
        } while (writing.get());
    }
}
