package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.MemoryDisk;
import io.seqstore.storage.io.OpenFileCache;
import io.seqstore.storage.segment.Segment;
import io.seqstore.storage.segment.SegmentInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SealingTest {
    private final TestStorage test = new TestStorage(1);
    private long nowMillis;

    SealingTest() throws IOException {
        test.model.appendOnly = true;
    }

    @Test
    void sealsFromTheHeapWithoutWritingRows() throws IOException {
        test.writeStableBatches(8);
        raiseRetentionFloor();

        runFor(1000);

        assertThat(listSegments()).isNotEmpty().allMatch(SegmentInfo::isSealed);
        assertThat(test.copy.getStatistics().sizeBytes()).isPositive();
        test.model.verifyHistory(test.copy);
        test.restartAfterPowerLoss();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void keepsRowsThatAnAbsentCopyNeeds() throws IOException {
        test.writeStableBatches(20);
        raiseRetentionFloor();
        long absentCheckpoint = test.model.checkpoint;
        test.writeStableBatches(40);

        runFor(40_000);

        assertThat(listSegments()).anyMatch(SegmentInfo::isSealed);
        assertThat(listSegments()).allMatch(info -> !info.isSealed() || info.lastSeqNo() <= absentCheckpoint);
        assertThat(test.storage.getSealingStatistics().pendingCopyCount()).isZero();
        raiseRetentionFloor();
        runFor(40_000);
        assertThat(listSegments()).allMatch(SegmentInfo::isSealed);
        test.model.verifyHistory(test.copy);
    }

    @Test
    void doesNotSealBehindACopyThatIsCatchingUp() throws IOException {
        for (int second = 0; second < 15; second++) {
            test.writeStableBatches(5);
            runFor(1000);
        }

        test.model.retentionFloor = test.model.checkpoint / 2;
        test.writeStableBatches(1);
        runFor(1000);
        raiseRetentionFloor();
        runFor(300);
        assertThat(listSegments()).isNotEmpty().noneMatch(SegmentInfo::isSealed);

        runFor(1000);
        assertThat(listSegments()).anyMatch(SegmentInfo::isSealed);
    }

    @Test
    void shardWithRareWritesEndsUpSealedInFewFiles() throws IOException {
        for (int round = 0; round < 40; round++) {
            test.writeStableBatches(1);
            raiseRetentionFloor();
            assertThat(test.storage.getSealingStatistics().pendingCopyCount()).isOne();
            runFor(32_000);
            assertThat(test.storage.getSealingStatistics().pendingCopyCount()).isZero();
            assertThat(test.storage.runSealing(nowMillis)).isEqualTo(SealingScheduler.Outlook.SETTLED);
        }

        assertThat(listSegments().stream()
                        .filter(info -> !info.isSealed())
                        .mapToLong(SegmentInfo::rawBytes)
                        .sum())
                .isLessThan(StorageConfig.ofTiny().rangeBytes() / 16 + 1);
        assertThat(test.findFiles(".seg")).hasSameSizeAs(listSegments()).hasSizeLessThan(12);
        test.model.verifyHistory(test.copy);
    }

    @Test
    void flushRequestSealsWithoutTheIdlePeriod() throws IOException {
        test.writeStableBatches(1);
        raiseRetentionFloor();
        test.copy.flush();
        test.copy.expectNoWrites();

        runFor(200);

        assertThat(listSegments()).singleElement().matches(SegmentInfo::isSealed);
        assertThat(test.findFiles(".seg")).hasSize(1);
        assertThat(test.storage.getSealingStatistics().pendingCopyCount()).isZero();
    }

    @Test
    void overwrittenDocumentsStayRowsUntilTheCopyIsIdle() throws IOException {
        test.model.appendOnly = false;
        while (test.model.maxSeqNo < 100 || !test.copy.stableHistory.isOverwriting()) {
            test.writeStableBatches(5);
        }
        raiseRetentionFloor();

        runFor(9000);
        assertThat(listSegments()).isNotEmpty().noneMatch(SegmentInfo::isSealed);
        runFor(2000);
        assertThat(listSegments()).allMatch(SegmentInfo::isSealed);
        test.model.verifyHistory(test.copy);
    }

    @Test
    void batchThatExceedsTheHeapBudgetIsStoredAsItIs() throws IOException {
        test.model.appendOnly = false;
        test.model.largeRepeatCount = 10_000;
        test.writeStableBatches(100);

        test.copy.compactAndSeal();

        assertThat(listSegments()).allMatch(SegmentInfo::isSealed);
        assertThat(test.copy
                        .stableHistory
                        .getFiles()
                        .visitBatches(0, Long.MAX_VALUE, (segment, location) -> location.isSealedRange()))
                .isFalse();
        test.model.verifyHistory(test.copy);
        test.compactThroughCheckpoint();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void portableBatchesHoldWholeRequests() throws IOException {
        test.writeStableBatches(50);
        test.copy.compactAndSeal();

        for (long seqNo = 0; seqNo <= test.model.checkpoint; seqNo++) {
            RequestId requestId = test.model.entries.get(seqNo).operation().requestId();
            Batch batch = test.copy.readBatches(seqNo, seqNo, 1).getFirst();
            assertThat(batch.getRequestIds()).containsExactly(requestId);
            assertThat(test.model.entries.values())
                    .filteredOn(entry -> entry.operation().requestId().equals(requestId))
                    .hasSize(batch.getOperationCount());
        }
    }

    @Test
    void neighborsOfRepeatedGetsAreServedWithoutTheDisk() throws IOException {
        test.writeStableBatches(3);
        test.copy.compactAndSeal();
        assertThat(listSegments()).singleElement().matches(info -> info.batchCount() == 1);
        test.copy.findOperation(0);
        test.copy.findOperation(1);

        test.disk.setReadsFailing(true);

        for (long seqNo = 0; seqNo <= test.model.checkpoint; seqNo++) {
            var stored = test.copy.findOperation(seqNo);
            assertThat(stored.batch().getOperation(stored.operationIndex()))
                    .isEqualTo(test.model.entries.get(seqNo).operation());
            assertThat(new SourceReader()
                            .seek(stored.batch(), stored.operationIndex())
                            .toByteArray())
                    .asString(UTF_8)
                    .isEqualTo(test.model.entries.get(seqNo).source());
        }
    }

    @Test
    void fieldValuesDoNotDependOnTheEncoding() throws IOException {
        test.model.appendOnly = false;
        test.writeStableBatches(30);
        List<String> expected = new ArrayList<>();
        test.model.entries.forEach((seqNo, entry) -> {
            if (!entry.source().isEmpty()) {
                expected.add(seqNo + entry.source().replaceAll("^\\{\"value\":|}$", ""));
            }
        });

        assertThat(readValues()).isEqualTo(expected);
        test.copy.flush();
        assertThat(readValues()).isEqualTo(expected);
        test.copy.compactAndSeal();
        assertThat(readValues()).isEqualTo(expected);
    }

    @Test
    void legacyRowsAreSealedNewestFirstAndEachSegmentIsDeletedPromptly() throws IOException {
        for (int round = 0; round < 30; round++) {
            test.writeStableBatches(10);
            test.copy.flush();
        }
        markSegmentsAsLegacy();
        int rowSegmentCount = listSegments().size();
        assertThat(rowSegmentCount).isGreaterThan(10);
        raiseRetentionFloor();

        do {
            test.storage.runSealing(nowMillis += 100);
            assertThat(test.findFiles(".seg"))
                    .hasSizeLessThanOrEqualTo(listSegments().size() + 1);
        } while (listSegments().stream().filter(info -> !info.isSealed()).count() > rowSegmentCount / 2);

        assertThat(listSegments().getFirst().isSealed()).isFalse();
        test.model.verifyHistory(test.copy);
    }

    @Test
    void backlogWaitsForFreeSpace() throws IOException {
        test.writeStableBatches(30);
        test.copy.flush();
        raiseRetentionFloor();
        test.disk.setUsableBytes(StorageConfig.ofTiny().walBytes());

        runFor(40_000);
        assertThat(listSegments()).noneMatch(SegmentInfo::isSealed);
        test.disk.setUsableBytes(Long.MAX_VALUE);
        runFor(3000);
        assertThat(listSegments()).allMatch(SegmentInfo::isSealed);
    }

    @Test
    void survivesPowerLossAtEveryFileOperation() throws IOException {
        test.writeStableBatches(10);
        test.copy.compactAndSeal();
        test.writeStableBatches(20);
        test.copy.flush();
        test.writeStableBatches(10);
        raiseRetentionFloor();
        List<MemoryDisk> images = new ArrayList<>();
        test.disk.setFaultHook((operation, path) -> {
            images.add(test.disk.copyAfterPowerLoss(test.random));
            images.add(test.disk.copyAfterPowerLoss(test.random));
        });

        runFor(40_000);

        assertThat(listSegments()).allMatch(SegmentInfo::isSealed);
        assertThat(images).hasSizeGreaterThan(50);
        for (MemoryDisk image : images) {
            StoredCopy copy =
                    TestStorage.openStorage(image).getRecoveredCopies().get(TestStorage.SHARD_ID);
            for (Segment segment : copy.stableHistory.getFiles().segments()) {
                Path path = copy.getDirectory().resolve(segment.getFileNumber() + ".seg");
                assertThat(image.openForRead(path).getSize())
                        .isEqualTo(segment.getInfo().dataBytes());
            }
            test.model.verifyHistory(copy);
            copy.compactAndSeal();
            copy.scrubFiles(byteCount -> {});
            test.model.verifyHistory(copy);
        }
    }

    @Test
    void flippedByteGivesNoWrongAnswerAndSalvageReportsTheLoss() throws IOException {
        test.writeStableBatches(12);
        test.copy.compactAndSeal();
        test.storage.close();
        Path path = test.findFiles(".seg").getFirst();
        assertThat(salvageOperations(test.disk, new AtomicInteger())).isEqualTo(test.model.entries.size());

        for (long offset = 8; offset < test.disk.openForRead(path).getSize(); offset += 3) {
            MemoryDisk disk = test.disk.copyAfterPowerLoss(test.random);
            disk.corruptByte(path, offset);
            AtomicInteger damageCount = new AtomicInteger();
            assertThat(salvageOperations(disk, damageCount) == test.model.entries.size() || damageCount.get() > 0)
                    .isTrue();
            StoredCopy copy = TestStorage.openStorage(disk).getRecoveredCopies().get(TestStorage.SHARD_ID);
            assertThatThrownBy(() -> {
                        test.model.verifyHistory(copy);
                        copy.scrubFiles(byteCount -> {});
                    })
                    .as("offset=%d", offset)
                    .isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> copy.findVersion("id")).isInstanceOf(StoreException.class);
        }
    }

    /** Returns the number of salvaged operations, each of which is correct. */
    private int salvageOperations(MemoryDisk disk, AtomicInteger damageCount) throws IOException {
        Set<Long> seqNos = new HashSet<>();
        CopySalvage.readOperations(
                disk,
                test.copy.getDirectory(),
                0,
                stored -> {
                    assertThat(new CopyModel.Entry(
                                    stored.operation(), stored.term(), new String(stored.source(), UTF_8)))
                            .isEqualTo(test.model.entries.get(stored.operation().seqNo()));
                    seqNos.add(stored.operation().seqNo());
                },
                damage -> damageCount.incrementAndGet());
        return seqNos.size();
    }

    private void markSegmentsAsLegacy() throws IOException {
        test.storage.close();
        CopyDirectory directory = new CopyDirectory(test.disk, new OpenFileCache(test.disk), test.copy.getDirectory());
        Manifest old = Manifest.readFile(directory);
        List<Segment> segments = old.files().segments().stream()
                .map(segment -> {
                    WireWriter encoded = new WireWriter();
                    segment.getInfo().writeTo(encoded);
                    return new Segment(directory, SegmentInfo.readFrom(encoded.toReader(), false));
                })
                .toList();
        new Manifest(
                        old.state(),
                        old.walPosition(),
                        old.liveDocumentCount(),
                        old.files().withSegments(segments),
                        List.of())
                .writeFile(directory);
        test.restartProcess();
    }

    private List<String> readValues() {
        List<String> values = new ArrayList<>();
        test.copy
                .getHistory()
                .readFieldValues(
                        "value",
                        LongStream.rangeClosed(0, test.model.checkpoint + 3).toArray(),
                        (index, buffer, offset, length) ->
                                values.add(index + new String(buffer, offset, length, UTF_8)));
        return values;
    }

    private void raiseRetentionFloor() throws IOException {
        test.model.retentionFloor = test.model.checkpoint;
        test.model.appendState(test.copy);
        test.storage.commitLog();
    }

    private void runFor(long durationMillis) throws IOException {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            test.storage.runSealing(nowMillis += 100);
            test.storage.runFlushes();
        }
    }

    private List<SegmentInfo> listSegments() {
        return test.copy.stableHistory.getFiles().segments().stream()
                .map(Segment::getInfo)
                .toList();
    }
}
