package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskSpaceTest {
    private static final int LARGE_SOURCE_BYTES = 40_000;

    private final TestStorage test = new TestStorage(1);

    DiskSpaceTest() throws IOException {}

    @Test
    void compactionNeedsFreeSpaceOnlyForItsOutput() throws IOException {
        overwriteLargeDocument();
        test.disk.setUsableBytes(StorageConfig.ofTiny().walBytes() + 1);
        assertThatThrownBy(test.copy::compact).hasMessageContaining("free space");

        test.disk.setUsableBytes(2 * LARGE_SOURCE_BYTES);
        test.storage.runMaintenance(0);
        assertThat(countSegmentBytes()).isLessThan(2 * LARGE_SOURCE_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compactionProceedsInStepsIfTheLiveDataExceedsTheFreeSpace(boolean forced) throws IOException {
        int documentCount = 100;
        for (int number = 0; number < 2 * documentCount; number++) {
            test.writeDocuments(
                    500,
                    "temporary-" + number % 3,
                    "id-" + (number < documentCount ? number : test.random.nextInt(documentCount)));
            test.copy.flush();
            test.storage.runMerges();
        }
        test.disk.setUsableBytes(StorageConfig.ofTiny().walBytes() + 250L * documentCount);

        if (forced) {
            test.copy.compact();
        } else {
            test.storage.runMaintenance(0);
            assertThat(test.copy.stableHistory.getFiles().hasUnfinishedCompaction())
                    .isTrue();
            assertThat(test.copy.getHistory().getCompactedSeqNo()).isEqualTo(4L * documentCount - 1);
            for (int step = 0; step < 10; step++) {
                test.restartAfterPowerLoss();
                test.disk.setUsableBytes(StorageConfig.ofTiny().walBytes() + 250L * documentCount);
                test.storage.runMaintenance(0);
            }
        }

        assertThat(test.copy.stableHistory.getFiles().hasUnfinishedCompaction()).isFalse();
        assertThat(test.copy.getStatistics().obsoleteOperationCount()).isZero();
        for (int number = 0; number < documentCount; number++) {
            assertThat(test.copy
                            .getHistory()
                            .readOperation(test.copy.findVersion("id-" + number).seqNo())
                            .source())
                    .hasSize(500);
        }
    }

    @Test
    void compactionInStepsKeepsTheHistoryOfTheModel() throws IOException {
        for (int round = 0; round < 60; round++) {
            test.writeStableBatches(3);
            test.copy.flush();
        }
        test.disk.setUsableBytes(StorageConfig.ofTiny().walBytes() + 3_000);
        test.model.retentionFloor = test.model.checkpoint;
        test.model.appendState(test.copy);
        test.storage.commitLog();
        test.storage.setFeatureLevel(() -> 1);
        test.storage.runMaintenance(0);
        assertThat(test.copy.getUnreplayableSeqNo())
                .as("before feature level 2")
                .isEqualTo(-1);
        assertThat(test.copy.getHistory().getCompactedSeqNo()).isNegative();

        test.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_3_0);
        test.storage.runMaintenance(3_600_000);
        assertThat(test.copy.getHistory().getCompactedSeqNo()).isNotNegative();
        assertThat(test.copy.stableHistory.getFiles().hasUnfinishedCompaction()).isTrue();

        test.restartAfterPowerLoss();
        test.writeStableBatches(10);
        test.compactThroughCheckpoint();
        test.model.verifyHistory(test.copy);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compactionInStepsLosesNothingIfAnyFileOperationFails(boolean losesPower) throws IOException {
        for (int round = 0; round < 60; round++) {
            test.writeStableBatches(3);
            test.copy.flush();
        }
        test.model.retentionFloor = test.model.checkpoint;
        test.model.appendState(test.copy);
        test.storage.commitLog();
        MemoryDisk initialDisk = test.disk;
        int unfinishedCount = 0;
        AtomicInteger remainingCount = new AtomicInteger(-1);
        for (int operationCount = 0; remainingCount.get() < 0; operationCount++) {
            test.disk = initialDisk;
            test.restartAfterPowerLoss();
            test.disk.setUsableBytes(StorageConfig.ofTiny().walBytes() + 3_000);
            test.copy.expireTombstones(test.model.checkpoint);
            remainingCount.set(operationCount);
            test.disk.setFaultHook((_, _) -> {
                if (remainingCount.decrementAndGet() < 0) {
                    throw new IOException("No space left on device");
                }
            });
            var _ = catchThrowable(test.copy::compact);
            test.disk.setFaultHook((_, _) -> {});
            test.disk = losesPower ? test.disk.copyAfterPowerLoss(test.random) : test.disk;
            test.disk.setUsableBytes(0);
            test.restartProcess();

            if (test.copy.stableHistory.getFiles().hasUnfinishedCompaction()) {
                unfinishedCount++; // The model does not know which superseded versions a step has dropped.
            } else {
                test.model.verifyHistory(test.copy);
            }
            test.disk.setUsableBytes(Long.MAX_VALUE);
            CopyModel model = test.model.copyModel();
            model.writeStableBatches(test.storage, test.copy, 10, test.random);
            model.retentionFloor = model.checkpoint;
            model.appendState(test.copy);
            test.copy.expireTombstones(model.checkpoint);
            test.copy.compact();
            model.verifyHistory(test.copy);
        }
        assertThat(unfinishedCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compactionsRunTogetherOnlyIfBothFit(boolean bothFit) throws IOException {
        overwriteLargeDocument();
        StoredCopy first = test.copy;
        test.copy = test.storage.createCopy(new ShardId(1, 1), CopyModel.createEmptyState());
        overwriteLargeDocument();
        test.disk.setUsableBytes(bothFit ? Long.MAX_VALUE : 2L * LARGE_SOURCE_BYTES);
        test.disk.setFaultHook((operation, path) -> {
            if (operation.equals("sync")
                    && path.startsWith(first.getDirectory())
                    && path.toString().endsWith(".ids")) {
                test.copy.compactor.compactIfDue(0);
            }
        });

        first.compact();

        assertThat(test.storage.getStatistics().compactionCount()).isEqualTo(bothFit ? 2 : 1);
        test.storage.runMaintenance(0);
        assertThat(test.storage.getStatistics().compactionCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {".seg", ".ids"})
    void failedCompactionDeletesItsOutput(String failingSuffix) throws IOException {
        test.writeDocuments(10, "large", "survivor");
        overwriteLargeDocument();
        List<Path> inputFiles = test.disk.listFiles();
        test.disk.setFaultHook((operation, path) -> {
            if (operation.equals("sync")
                    && !inputFiles.contains(path)
                    && path.toString().endsWith(failingSuffix)) {
                throw new IOException("No space left on device");
            }
        });

        assertThatThrownBy(test.copy::compact).hasMessageContaining("No space left");

        assertThat(test.disk.listFiles()).isEqualTo(inputFiles);
    }

    @Test
    void fewLargeSupersededVersionsStartACompaction() throws IOException {
        for (int number = 0; number < 200; number++) {
            test.writeDocuments(10, "small-" + number);
        }
        overwriteLargeDocument();

        test.storage.runMaintenance(3_600_000);
        assertThat(countSegmentBytes()).isLessThan(2 * LARGE_SOURCE_BYTES);
    }

    @Test
    void statisticsShowFewLargeVersionsThatALeaseRetains() throws IOException {
        for (int number = 0; number < 200; number++) {
            test.writeDocuments(10, "small-" + number);
        }
        try (var _ = test.copy.getHistory().acquireLease(0)) {
            overwriteLargeDocument();
            test.storage.runMaintenance(3_600_000);
            test.storage.runMaintenance(7_200_000);
            assertThat(test.copy.getStatistics().retainedHistoryBytes()).isGreaterThan(18L * LARGE_SOURCE_BYTES);
        }

        test.storage.runMaintenance(10_800_000);
        assertThat(test.copy.getStatistics().retainedHistoryBytes()).isZero();
    }

    @Test
    void startOnAFullDiskReleasesTheUncommittedEndOfASegment() throws IOException {
        test.writeDocuments(10, "small");
        test.copy.flush();
        long committedBytes = countSegmentBytes();
        test.writeDocuments(LARGE_SOURCE_BYTES, "large");
        test.copy.writer.writeBatches();

        test.disk.setUsableBytes(0);
        test.restartProcess();
        assertThat(countSegmentBytes()).isEqualTo(committedBytes);
        assertThat(test.copy.getHistory().readOperation(1).source()).hasSize(LARGE_SOURCE_BYTES);
    }

    @Test
    void compactionDropsTheSourceOfARejectedItem() throws IOException {
        BatchBuilder builder = new BatchBuilder(1, 1);
        test.addRandomSource(builder, LARGE_SOURCE_BYTES);
        test.writeDocuments(builder, 10, "stored");
        test.writeDocuments(10, "overwritten");
        test.writeDocuments(10, "overwritten");

        test.copy.compact();
        assertThat(countSegmentBytes()).isLessThan(LARGE_SOURCE_BYTES);
        assertThat(test.copy.getHistory().readOperation(0).source()).hasSize(10);
    }

    private void overwriteLargeDocument() throws IOException {
        for (int version = 0; version < 20; version++) {
            test.writeDocuments(LARGE_SOURCE_BYTES, "large");
        }
        test.copy.flush();
    }

    private long countSegmentBytes() throws IOException {
        long byteCount = 0;
        for (Path path : test.findFiles(".seg")) {
            byteCount += test.disk.openForRead(path).getSize();
        }
        return byteCount;
    }

    @Test
    void requestIdsExpireByTheEarliestClockOfTheCluster() throws IOException {
        // Each request has the timestamp 0, so the local clock is decades ahead of their coordinator.
        test.writeDocuments(10, "overwritten");
        test.copy.appendVoid(1, 2 << 20);
        test.writeDocuments(10, "overwritten");
        test.storage.setEarliestClock(() -> 1_000);
        test.copy.compact();
        assertThat(test.copy.getUnreplayableSeqNo()).isZero();
        assertThat(test.copy.getForgottenRequestMillis()).isEqualTo(-1);

        test.writeDocuments(10, "overwritten");
        test.storage.setEarliestClock(() -> 3_600_000);
        test.copy.compact();
        assertThat(test.copy.getForgottenRequestMillis()).isZero();
    }

    /** A stated limit: journal/flow-8-generated-id-entries-remain.md. */
    @Test
    void compactionKeepsTheEntryOfARequestWithoutRemainingGeneratedIds() throws IOException {
        RequestId requestId = RequestId.generate(0, test.random, 0, 1);
        Operation creation = new Operation(0, OperationType.INDEX, null, null, 1, -1, requestId, 0);
        BatchBuilder builder = new BatchBuilder(1, 1);
        builder.addOperation(creation, test.addRandomSource(builder, 10));
        test.copy.appendBatch(builder.build());
        test.writeDocuments(10, "other");
        test.writeDocuments(10, creation.getId());
        test.copy.appendVoid(3, 2 << 20);
        test.writeDocuments(10, "other");
        test.storage.setEarliestClock(() -> 3_600_000);
        test.copy.compact();
        assertThat(test.copy.getHistory().readOperation(0)).isNull();

        long entrySeqNo = test.copy.findRequest(requestId);

        assertThat(entrySeqNo).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {40_000, 100_000})
    void compactionOfScatteredOverwritesNeedsFreeSpaceOnlyForTheSurvivors(int freeBytes) throws IOException {
        for (int first = 0; first < 500; first += 100) {
            test.writeDocuments(
                    1_000,
                    IntStream.range(first, first + 100)
                            .mapToObj(String::valueOf)
                            .toArray(String[]::new));
            test.copy.flush();
        }
        test.writeDocuments(
                1,
                IntStream.range(0, 500)
                        .filter(number -> number % 10 != 0)
                        .mapToObj(String::valueOf)
                        .toArray(String[]::new));
        test.copy.flush();
        test.disk.setUsableBytes(StorageConfig.ofTiny().walBytes() + freeBytes);

        for (int step = 0; step < 3; step++) {
            test.storage.runMaintenance(0);
        }

        assertThat(countSegmentBytes()).isLessThan(70_000);
    }
}
