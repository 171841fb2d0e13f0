package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seqstore.common.Release;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.storage.SealedBatchSource.Offer;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.SealingPolicy;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealingTest {
    private static final SealingPolicy POLICY = StorageConfig.ofTiny().sealingPolicy();
    private static final int GROUP_OPERATION_COUNT = (int) POLICY.limit().operationCount();

    private final TestStorage primary = new TestStorage(1);

    /** Has the same seed, so the same calls write the same operations. */
    private final TestStorage replica = new TestStorage(1);

    private int documentCount;

    SealingTest() throws IOException {
        replica.storage.setSealedBatchSource((shardId, request, _) -> primary.storage.createOffer(shardId, request));
    }

    @Test
    void fullGroupGoesFromTheHeapToOneBatch() throws IOException {
        writeRequests(GROUP_OPERATION_COUNT / 2 - 2);
        sealAt(primary, 0);
        assertThat(primary.findFiles(".seg")).isEmpty();

        writeRequests(3);
        sealAt(primary, 0);
        assertThat(getFiles(primary).sealedSeqNo()).isEqualTo(GROUP_OPERATION_COUNT - 1);
        assertThat(listOperationCounts(primary)).containsExactly(GROUP_OPERATION_COUNT, 2);
        assertThat(primary.findFiles(".seg")).hasSize(1);

        primary.restartAfterPowerLoss();
        assertThat(listOperationCounts(primary).stream()
                        .mapToInt(count -> count)
                        .sum())
                .isEqualTo(documentCount);
    }

    @Test
    void idleCopyMergesWithBoundedAmplification() throws IOException {
        long nowMillis = 0;
        while (documentCount < 10 * GROUP_OPERATION_COUNT) {
            writeRequests(1);
            primary.copy.flush();
            sealAt(primary, nowMillis);
            nowMillis += POLICY.idleMillis();
            sealAt(primary, nowMillis);
            assertNoUnlistedFile(primary);
        }
        assertThat(getFiles(primary).sealedSeqNo()).isEqualTo(documentCount - 1);
        assertThat(listOperationCounts(primary)).allMatch(count -> count >= GROUP_OPERATION_COUNT / 2);
        assertThat(primary.storage.getStatistics().encodedOperationCount())
                .isBetween(documentCount + 1L, 4L * documentCount);
    }

    @Test
    void almostFullGroupIsSealedWithoutARemainder() throws IOException {
        writeRequests(GROUP_OPERATION_COUNT / 2 - 1);
        sealAt(primary, 0);
        assertThat(getFiles(primary).sealedSeqNo()).isEqualTo(documentCount - 1);
    }

    @Test
    void idleCopyMergesOnlyOnceNoAbsentCopyNeedsItsBatches() throws IOException {
        writeRequests(3);
        primary.copy.appendState(1, 1, primary.copy.getState().historyId(), 1);
        sealAt(primary, 0);
        sealAt(primary, POLICY.idleMillis());
        assertThat(listOperationCounts(primary)).containsExactly(2, 2, 2);

        primary.copy.appendState(1, 1, primary.copy.getState().historyId(), documentCount - 1);
        // Each copy finishes its own idle period, so the copies of a node are not due together.
        sealAt(primary, 2 * POLICY.idleMillis() - 1);
        assertThat(listOperationCounts(primary)).containsExactly(2, 2, 2);
        sealAt(primary, 2 * POLICY.idleMillis());
        assertThat(listOperationCounts(primary)).containsExactly(6);
    }

    @Test
    void markedCopyIsIdleUntilItsNextWrite() throws IOException {
        writeRequests(3);
        sealAt(primary, 0);
        assertThat(primary.copy.isSealing()).isFalse();
        primary.copy.markIdle();
        replica.copy.markIdle();
        assertThat(primary.copy.isSealing()).isTrue();
        sealAt(replica, 0);
        assertThat(replica.copy.isSealing()).isTrue();
        for (TestStorage node : List.of(primary, replica)) {
            sealAt(node, 0);
            assertThat(listOperationCounts(node)).containsExactly(6);
            assertThat(node.copy.isSealing()).isFalse();
        }

        writeRequests(2);
        sealAt(primary, 0);
        assertThat(listOperationCounts(primary)).containsExactly(6, 2, 2);
        assertThat(primary.copy.isSealing()).isFalse();
    }

    @Test
    void markedCopyThatCannotSealReportsNoSealing() throws IOException {
        writeRequests(3);
        primary.copy.appendState(1, 1, primary.copy.getState().historyId(), 1);
        primary.copy.markIdle();
        assertThat(primary.copy.isSealing()).isFalse();

        replica.disk.setUsableBytes(StorageConfig.ofTiny().walBytes());
        replica.copy.markIdle();
        sealAt(replica, 0);
        assertThat(replica.copy.isSealing()).isFalse();
    }

    @Test
    void levelTwoSealsNothing() throws IOException {
        primary.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_3_0);
        primary.writeStableBatches(50);
        sealAt(primary, 0);
        sealAt(primary, POLICY.idleMillis());
        primary.compactThroughCheckpoint();
        assertThat(getFiles(primary).sealedSeqNo()).isEqualTo(-1);
        assertThat(primary.storage.getStatistics().encodedOperationCount()).isZero();
    }

    @Test
    void conversionNeedsFreeSpaceForOneStepOnly() throws IOException {
        writeRowSegments();
        primary.disk.setUsableBytes(StorageConfig.ofTiny().walBytes());
        sealAt(primary, 0);
        assertThat(getFiles(primary).sealedSeqNo()).isEqualTo(-1);

        long freeBytes = 12_000;
        assertThat(getFiles(primary).getSizeBytes()).isGreaterThan(3 * freeBytes);
        primary.disk.setUsableBytes(StorageConfig.ofTiny().walBytes() + freeBytes);
        try (var reservation = primary.storage.context.diskReservations.createReservation()) {
            reservation.setBytes(freeBytes);
            sealAt(primary, 0);
            assertThat(getFiles(primary).sealedSeqNo()).isEqualTo(-1);
        }
        sealAt(primary, 0);
        assertThat(getFiles(primary).sealedSeqNo()).isGreaterThan(primary.model.checkpoint - GROUP_OPERATION_COUNT);
        primary.model.verifyHistory(primary.copy);
        assertNoUnlistedFile(primary);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealingLosesNothingIfAnyFileOperationFails(boolean losesPower) throws IOException {
        primary.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_3_0);
        primary.writeStableBatches(20);
        primary.copy.flush();
        primary.writeStableBatches(12);
        MemoryDisk initialDisk = primary.disk;
        AtomicInteger remainingCount = new AtomicInteger(-1);
        for (int operationCount = 0; remainingCount.get() < 0; operationCount++) {
            primary.disk = initialDisk;
            primary.restartAfterPowerLoss();
            remainingCount.set(operationCount);
            primary.disk.setFaultHook((_, _) -> {
                if (remainingCount.decrementAndGet() < 0) {
                    throw new IOException("injected failure");
                }
            });
            var _ = catchThrowable(primary.copy.sealer::sealAll);
            primary.disk.setFaultHook((_, _) -> {});
            primary.disk = losesPower ? primary.disk.copyAfterPowerLoss(primary.random) : primary.disk;
            primary.restartProcess();
            primary.model.verifyHistory(primary.copy);
            assertSealedSegmentsHaveNoUncommittedBytes(primary);

            primary.copy.sealer.sealAll();
            primary.copy.scrubFiles(_ -> {});
            primary.model.verifyHistory(primary.copy);
            assertNoUnlistedFile(primary);
        }
        assertThat(getFiles(primary).sealedSeqNo()).isGreaterThan(2L * GROUP_OPERATION_COUNT);
    }

    @Test
    void replicaAdoptsWhateverItsOwnBatchesAre() throws IOException {
        for (int round = 0; round < 60; round++) {
            primary.writeStableBatches(2);
            replica.writeStableBatches(2);
            replica.copy.flush(); // It gathers them, so the primary's batches can end inside one.
            sealAt(replica, 0);
            sealAt(primary, 0);
        }
        sealAt(replica, 0);
        replica.model.verifyHistory(replica.copy);
        assertThat(replica.storage.getStatistics().encodedOperationCount()).isZero();
        assertThat(replica.storage.getStatistics().adoptedOperationCount())
                .isGreaterThan(replica.model.checkpoint - 2L * GROUP_OPERATION_COUNT);
    }

    @Test
    void idleReplicaAdoptsTheMergesOfThePrimary() throws IOException {
        long nowMillis = 0;
        while (documentCount < 3 * GROUP_OPERATION_COUNT) {
            writeRequests(2);
            for (int step = 0; step < 2; step++, nowMillis += POLICY.idleMillis()) {
                sealAt(replica, nowMillis);
                sealAt(primary, nowMillis);
                sealAt(replica, nowMillis);
            }
            assertThat(listOperationCounts(replica)).isEqualTo(listOperationCounts(primary));
            assertNoUnlistedFile(replica);
        }
        assertThat(replica.storage.getStatistics().encodedOperationCount()).isZero();
        replica.restartAfterPowerLoss();
        assertThat(BatchSealer.hasSameOperations(
                        BatchSealer.sealBatches(replica.copy.readBatches(0, Long.MAX_VALUE, Integer.MAX_VALUE)),
                        primary.copy.readBatches(0, Long.MAX_VALUE, Integer.MAX_VALUE)))
                .isTrue();
    }

    @Test
    void idleReplicaDoesNotWaitForAMergeThatThePrimarySkips() throws IOException {
        writeRequests(4);
        sealAt(primary, 0);
        sealAt(primary, POLICY.idleMillis());
        writeRequests(1);
        for (TestStorage node : List.of(primary, replica)) {
            sealAt(node, POLICY.idleMillis());
            sealAt(node, 2 * POLICY.idleMillis());
        }
        assertThat(listOperationCounts(primary)).containsExactly(8, 2);
        assertThat(listOperationCounts(replica)).containsExactly(10);
    }

    @Test
    void replicaEncodesAfterTheTimeoutAndThenAlignsAgain() throws IOException {
        writeRequests(GROUP_OPERATION_COUNT / 4);
        primary.copy.sealer.sealAll();
        replica.storage.setSealedBatchSource((_, _, _) -> Offer.PENDING);
        writeRequests(GROUP_OPERATION_COUNT / 4);
        sealAt(replica, 0);
        sealAt(replica, POLICY.encoderTimeoutMillis() - 1);
        assertThat(getFiles(replica).sealedSeqNo()).isEqualTo(-1);
        sealAt(replica, POLICY.encoderTimeoutMillis());
        assertThat(getFiles(replica).sealedSeqNo()).isEqualTo(GROUP_OPERATION_COUNT - 1);

        replica.storage.setSealedBatchSource((shardId, request, _) -> primary.storage.createOffer(shardId, request));
        writeRequests(GROUP_OPERATION_COUNT);
        sealAt(primary, 0);
        sealAt(replica, POLICY.encoderTimeoutMillis());
        assertThat(listOperationCounts(replica))
                .startsWith(GROUP_OPERATION_COUNT, GROUP_OPERATION_COUNT / 2, GROUP_OPERATION_COUNT);
        assertThat(replica.storage.getStatistics().adoptedOperationCount()).isEqualTo(GROUP_OPERATION_COUNT);
    }

    /** A compaction can leave the primary's batch with any subset of the operations, and any end. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaRefusesABatchThatLacksAnOperationOrSplitsARequest(boolean splitsRequest) throws IOException {
        writeRequests(GROUP_OPERATION_COUNT / 2);
        List<Batch> inputs = primary.copy.readBatches(0, Long.MAX_VALUE, Integer.MAX_VALUE);
        Batch offered = splitsRequest
                ? BatchBuilder.sliceBatch(BatchSealer.sealBatches(inputs), 0, 10)
                : BatchSealer.sealBatches(inputs, seqNo -> seqNo != 5);
        replica.storage.setSealedBatchSource((_, _, _) -> Offer.ofWholeBatch(offered));
        sealAt(replica, 0);
        assertThat(replica.storage.getStatistics().adoptedOperationCount()).isZero();
        assertThat(listOperationCounts(replica)).startsWith(splitsRequest ? 12 : GROUP_OPERATION_COUNT);
    }

    @Test
    void copiesThatCompactAtDifferentTimesKeepTheirOwnHistories() throws IOException {
        for (int round = 0; round < 60; round++) {
            for (TestStorage node : List.of(primary, replica)) {
                node.writeStableBatches(4);
                if (round % (node.equals(primary) ? 7 : 11) == 0) {
                    node.compactThroughCheckpoint();
                }
                sealAt(node, round * POLICY.encoderTimeoutMillis() / 2);
                node.model.verifyHistory(node.copy);
            }
        }
        assertThat(replica.storage.getStatistics().adoptedOperationCount()).isPositive();
    }

    @Test
    void catchUpReadsWholeBatchesOrSlicesOfWholeRequests() throws IOException {
        writeRequests(GROUP_OPERATION_COUNT);
        sealAt(primary, 0);
        Batch sealed = primary.copy.readBatches(0, 0, Integer.MAX_VALUE).getFirst();
        int length = sealed.getEncodedLength();

        assertThat(primary.copy.readBatches(0, documentCount, 1, length))
                .singleElement()
                .returns(sealed.getChecksum(), Batch::getChecksum);
        assertThat(primary.copy.readBatches(4, documentCount, 1, length))
                .singleElement()
                .returns(4L, Batch::getFirstSeqNo)
                .returns(sealed.getLastSeqNo(), Batch::getLastSeqNo);
        for (int maxBatchBytes = 0; maxBatchBytes < length / 2; maxBatchBytes += 17) {
            assertThat(primary.copy.readBatches(4, documentCount, length - 1, maxBatchBytes))
                    .singleElement()
                    .returns(4L, Batch::getFirstSeqNo)
                    .matches(slice -> slice.getOperationCount() % 2 == 0)
                    .matches(slice -> slice.getLastSeqNo() < sealed.getLastSeqNo());
        }
    }

    @Test
    void largeSupersededVersionsInColumnBlocksStartACompaction() throws IOException {
        List<Batch> requests = new ArrayList<>();
        long previousSeqNo = -1;
        for (int version = 1; version <= 20; version++) {
            BatchBuilder builder = new BatchBuilder(1, 1);
            RequestId requestId = RequestId.generate(0, primary.random, 0, 1);
            for (int index = 0; index < 10; index++, documentCount++) {
                byte[] text = new byte[index == 0 ? 20_000 : 10];
                primary.random.nextBytes(text);
                byte[] source = ("{\"text\":\"" + Base64.getEncoder().encodeToString(text) + "\"}").getBytes(UTF_8);
                Operation operation = index == 0
                        ? new Operation(
                                documentCount, OperationType.INDEX, "large", null, version, previousSeqNo, requestId, 0)
                        : new Operation(documentCount, OperationType.INDEX, null, null, 1, -1, requestId, index);
                builder.addOperation(operation, builder.addSource(source, 0, source.length));
            }
            requests.add(builder.build());
            previousSeqNo = requests.getLast().getFirstSeqNo();
        }
        primary.copy.appendBatch(BatchSealer.sealBatches(requests));
        primary.storage.commitLog();
        primary.copy.advanceGlobalCheckpoint(documentCount - 1);
        primary.copy.appendState(1, 1, primary.copy.getState().historyId(), documentCount - 1);
        primary.copy.flush();

        primary.storage.runMaintenance(3_600_000);
        assertThat(getFiles(primary).getSizeBytes()).isLessThan(40_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealingPausesAfterACompactionUnlessTheCopyIsIdle(boolean isIdle) throws IOException {
        long pauseMillis = POLICY.idleMillis() / 2;
        TestStorage node = new TestStorage(1, withCompactionPause(pauseMillis));
        for (int version = 0; version < 10; version++) {
            node.writeDocuments(20, "a", "b");
        }
        node.copy.flush();
        node.storage.runCompactions(System.currentTimeMillis()); // Sealing has a monotonic clock.
        sealAt(node, 0);
        assertThat(listOperationCounts(node)).containsExactly(2);

        for (int request = 0; request < GROUP_OPERATION_COUNT / 2; request++) {
            node.writeDocuments(20, "c-" + request, "d-" + request);
        }
        sealAt(node, pauseMillis - 1);
        assertThat(getFiles(node).sealedSeqNo()).isEqualTo(-1);
        assertThat(node.copy.isSealing()).isFalse();

        if (isIdle) {
            node.copy.markIdle();
        }
        sealAt(node, isIdle ? pauseMillis - 1 : pauseMillis);
        assertThat(listOperationCounts(node)).containsExactly(GROUP_OPERATION_COUNT, 2);
    }

    /** Sealing would store a batch above its limit on bytes as it is, with the rejected source. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compactionLeavesTheBatchesAboveItsLimitToSealing(boolean isOversized) throws IOException {
        for (int version = 0; version < 3; version++) {
            primary.writeDocuments(20, "a", "b");
        }
        primary.copy.flush();
        try (var _ = primary.copy.compactor.acquireLease(primary.copy.getState().maxSeqNo())) {
            BatchBuilder withRejectedItem = new BatchBuilder(1, 1);
            // A flush would gather a smaller batch, which also removes the source.
            int rejectedBytes = SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES;
            if (isOversized) {
                primary.addRandomSource(withRejectedItem, rejectedBytes);
            } else {
                withRejectedItem.addSource(new byte[rejectedBytes], 0, rejectedBytes);
            }
            primary.writeDocuments(withRejectedItem, 20, "c");
            Batch request = primary.copy.readBatches(6, 6, Integer.MAX_VALUE).getFirst();
            primary.copy.flush();
            primary.copy.compactor.compact(0);
            assertThat(primary.copy.readBatches(0, Long.MAX_VALUE, Integer.MAX_VALUE))
                    .satisfiesExactly(
                            compacted ->
                                    assertThat(compacted.getOperationCount()).isEqualTo(2),
                            above -> assertThat(above.getChecksum() == request.getChecksum())
                                    .isEqualTo(!isOversized));

            primary.copy.compact();
            assertThat(primary.copy.readBatches(0, Long.MAX_VALUE, Integer.MAX_VALUE))
                    .allMatch(batch -> batch.getSources().getSourceCount() == batch.getOperationCount());
        }
    }

    @Test
    void forcedCompactionErasesTheIdOfATombstoneThatExpiredAfterTheLastOne() throws IOException {
        String erasedId = "jane.doe@example.org";
        primary.writeDocuments(20, "kept", erasedId);
        BatchBuilder builder = new BatchBuilder(1, 1);
        builder.addOperation(
                new Operation(
                        2, OperationType.DELETE, erasedId, null, 2, 1, RequestId.generate(0, primary.random, 0, 1), 0),
                builder.addSource(new byte[0], 0, 0));
        primary.copy.appendBatch(builder.build());
        primary.storage.commitLog();
        primary.copy.advanceGlobalCheckpoint(2);
        primary.writeDocuments(20, "later");
        primary.copy.compact();
        primary.copy.compact();
        assertThat(primary.copy.findVersion(erasedId).deleted()).isTrue();

        primary.copy.expireTombstones(2);
        primary.copy.compact();

        for (Path path : primary.findFiles(".ids")) {
            try (DiskFile file = primary.disk.openForRead(path)) {
                assertThat(new String(file.readBytes(0, (int) file.getSize()), ISO_8859_1))
                        .doesNotContain(erasedId);
            }
        }
        primary.restartAfterPowerLoss();
        assertThat(primary.copy.findVersion(erasedId)).isNull();
        assertThat(primary.copy.findVersion("kept").seqNo()).isZero();
    }

    private static StorageConfig withCompactionPause(long pauseMillis) {
        StorageConfig tiny = StorageConfig.ofTiny();
        return new StorageConfig(
                tiny.walBytes(),
                tiny.walSalt(),
                tiny.heapBytes(),
                tiny.cacheBytes(),
                tiny.segmentWriteBytes(),
                tiny.segmentBytes(),
                new SealingPolicy(POLICY.limit(), POLICY.idleMillis(), POLICY.encoderTimeoutMillis(), pauseMillis),
                tiny.minCompactionOperationCount(),
                tiny.requiresDerivedData(),
                tiny.walSyncInterval(),
                tiny.scrubInterval(),
                tiny.scrubBytesPerSecond());
    }

    /** Writes requests of two new documents to both copies. */
    private void writeRequests(int requestCount) throws IOException {
        for (int index = 0; index < requestCount; index++, documentCount += 2) {
            for (TestStorage node : List.of(primary, replica)) {
                node.writeDocuments(20, "id-" + documentCount, "id-" + (documentCount + 1));
            }
        }
    }

    private void writeRowSegments() throws IOException {
        primary.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_3_0);
        for (int round = 0; round < 40; round++) {
            primary.writeStableBatches(4);
            primary.copy.flush();
        }
        primary.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_4_0);
    }

    private static void sealAt(TestStorage node, long nowMillis) {
        node.storage.runSealing(() -> nowMillis);
        node.copy.guard.checkUsable();
    }

    private static FileSet getFiles(TestStorage node) {
        return node.copy.stableHistory.getFiles();
    }

    private static List<Integer> listOperationCounts(TestStorage node) {
        return node.copy.readBatches(0, Long.MAX_VALUE, Integer.MAX_VALUE).stream()
                .map(Batch::getOperationCount)
                .toList();
    }

    private static void assertNoUnlistedFile(TestStorage node) {
        List<Path> listedPaths = new ArrayList<>();
        getFiles(node).segments().forEach(segment -> listedPaths.add(resolveSegment(node, segment)));
        assertThat(node.findFiles(".seg")).containsExactlyInAnyOrderElementsOf(listedPaths);
    }

    private static void assertSealedSegmentsHaveNoUncommittedBytes(TestStorage node) throws IOException {
        for (var segment : getFiles(node).segments().subList(0, getFiles(node).countSealedSegments())) {
            try (DiskFile file = node.disk.openForRead(resolveSegment(node, segment))) {
                assertThat(file.getSize()).isEqualTo(segment.getInfo().dataBytes());
            }
        }
    }

    private static Path resolveSegment(TestStorage node, DataFile segment) {
        return node.copy.getDirectory().resolve(segment.getFileNumber() + ".seg");
    }
}
