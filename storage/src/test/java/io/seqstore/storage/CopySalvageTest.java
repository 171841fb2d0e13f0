package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchRepair;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopySalvageTest {
    private static final ShardId OTHER_SHARD_ID = new ShardId(1, 1);

    private final TestStorage test = new TestStorage(1);
    private final List<String> damageReports = new ArrayList<>();
    private final List<String> sourcesWithoutIds = new ArrayList<>();
    private final List<String> expectedOperations;

    /** Leaves some operations in segments, and the others only in the log. */
    CopySalvageTest() throws IOException {
        for (int flushCount = 0; flushCount < 10; flushCount++) {
            test.writeStableBatches(3);
            test.storage.flushAll();
        }
        test.writeStableBatches(5);
        expectedOperations = LongStream.rangeClosed(0, test.model.checkpoint)
                .mapToObj(seqNo -> formatOperation(test.copy.getHistory().readOperation(seqNo)))
                .toList();
    }

    @Test
    void logRetainsRecordsOfCorruptCopyUntilItIsDeleted() throws IOException {
        var _ = test.copy.guard.failCopy(new CorruptDataException("injected"));
        writeToOtherCopyAndRestart();
        assertThat(salvageOperations()).isEqualTo(expectedOperations);
        assertThat(damageReports).isEmpty();

        test.storage.deleteCopy(TestStorage.SHARD_ID);
        test.storage.flushAll();
        assertThat(test.findFiles(".wal")).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void detachedCorruptCopyKeepsItsLogRecordsApartFromThoseOfItsSuccessor() throws IOException {
        var _ = test.copy.guard.failCopy(new CorruptDataException("injected"));
        test.storage.detachCopy(TestStorage.SHARD_ID);
        StoredCopy successor = test.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        new CopyModel().writeStableBatches(test.storage, successor, 50, test.random);
        writeToOtherCopyAndRestart();

        assertThat(salvageOperations("detached/1-0.1")).isEqualTo(expectedOperations);
        assertThat(damageReports).isEmpty();

        test.disk.deleteRecursively(TestStorage.ROOT.resolve("detached/1-0.1"));
        test.storage.flushAll();
        assertThat(test.storage.listDetachedCopies()).isEmpty();
        assertThat(test.findFiles(".wal")).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void lostManifestDoesNotReviveTheLogRecordsOfAnEarlierCopy() throws IOException {
        StoredCopy successor = test.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        CopyModel model = new CopyModel();
        model.writeStableBatches(test.storage, successor, 1, test.random);
        Path manifestPath = TestStorage.ROOT.resolve("copies/1-0/manifest");
        test.disk.deleteRecursively(manifestPath);
        test.disk.syncDirectory(TestStorage.ROOT.resolve("copies/1-0"));

        assertThat(salvageOperations()).hasSize((int) model.checkpoint + 1);
    }

    @Test
    void startKeepsTheLogRecordsOfACopyThatLostItsOnlyFile() throws IOException {
        StoredCopy unflushedCopy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
        CopyModel model = new CopyModel();
        model.writeStableBatches(test.storage, unflushedCopy, 1, test.random);
        test.disk.deleteRecursively(TestStorage.ROOT.resolve("copies/1-1/manifest"));
        test.restartProcess();
        test.storage.flushAll();

        assertThat(salvageOperations("copies/1-1")).hasSize((int) model.checkpoint + 1);
    }

    @Test
    void detachingLosesNoOperationAtAnyCrashPoint() throws IOException {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            CopySalvageTest attempt = new CopySalvageTest();
            AtomicInteger remainingCount = new AtomicInteger(operationCount);
            attempt.test.disk.setFaultHook((_, _) -> {
                if (remainingCount.decrementAndGet() < 0) {
                    throw new IOException("injected crash");
                }
            });
            crashed = catchThrowable(() -> attempt.test.storage.detachCopy(TestStorage.SHARD_ID)) != null;
            attempt.test.restartAfterPowerLoss();

            boolean detached = !attempt.test.storage.listDetachedCopies().isEmpty();
            assertThat(detached || crashed).isTrue();
            assertThat(attempt.salvageOperations(detached ? "detached/1-0.1" : "copies/1-0"))
                    .as("operationCount=%d", operationCount)
                    .isEqualTo(expectedOperations);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startKeepsLogWhoseControlFileIsDamaged(boolean missing) throws IOException {
        Path controlPath = test.findFiles("control").getFirst();
        if (missing) {
            test.disk.deleteRecursively(controlPath);
        } else {
            test.disk.corruptByte(controlPath, 9);
        }
        test.restartProcess();
        writeToOtherCopyAndRestart();

        assertThat(test.storage.listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
        assertThat(salvageOperations()).isEqualTo(expectedOperations);
    }

    @Test
    void startKeepsLogThatIsShorterThanAManifest() throws IOException {
        List<Path> earlierFiles = test.findFiles(".wal");
        test.storage.context.wal.sealFile();
        StoredCopy otherCopy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
        otherCopy.appendState(2, 2, 1, -1);
        otherCopy.flush();
        for (Path path : test.findFiles(".wal")) {
            if (!earlierFiles.contains(path)) {
                test.disk.deleteRecursively(path);
            }
        }
        test.restartProcess();
        writeToOtherCopyAndRestart();

        assertThat(test.storage.listCorruptCopies()).containsExactly(TestStorage.SHARD_ID);
        assertThat(salvageOperations()).isEqualTo(expectedOperations);
        assertThat(damageReports).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {".idx", ".ids", "manifest"})
    void needsOnlySegmentsAndLog(String missingSuffix) throws IOException {
        for (Path path : test.findFiles(missingSuffix)) {
            test.disk.deleteRecursively(path);
            test.disk.syncDirectory(path.getParent());
        }
        assertThat(salvageOperations()).isEqualTo(expectedOperations);
    }

    @ParameterizedTest
    @ValueSource(strings = {".seg", ".wal"})
    void flippedBytesLoseAtMostOneBatchAndAreReported(String suffix) throws IOException {
        int maxBatchSize = test.copy.readBatches(0, test.model.checkpoint, Integer.MAX_VALUE).stream()
                .mapToInt(Batch::getOperationCount)
                .max()
                .orElseThrow();
        Path path = test.findFiles(suffix).getFirst();
        byte[] content = test.disk.openForRead(path).readBytes(0, (int)
                test.disk.openForRead(path).getSize());
        int lossCount = 0;
        for (long offset = 0; offset < test.disk.openForRead(path).getSize(); offset += 3) {
            // A salvage repairs one byte of a batch, so a segment gets two in the same batch.
            long endOffset = suffix.equals(".seg")
                            && offset + 1 < content.length
                            && BatchRepair.decodeBatch(content, (int) offset + 1) == null
                    ? offset + 2
                    : offset + 1;
            invertBytes(path, offset, endOffset);
            List<String> operations = salvageOperations();
            invertBytes(path, offset, endOffset);

            assertThat(expectedOperations).as("offset=%d", offset).containsSubsequence(operations);
            assertThat(operations)
                    .as("offset=%d", offset)
                    .hasSizeGreaterThanOrEqualTo(expectedOperations.size() - maxBatchSize);
            if (operations.size() < expectedOperations.size()) {
                assertThat(damageReports).as("offset=%d", offset).isNotEmpty();
                lossCount++;
            }
        }
        assertThat(lossCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageInALogRecordLosesAtMostItsBlock(boolean hasClientIds) throws IOException {
        test.storage.context.wal.sealFile();
        int earlierFileCount = test.findFiles(".wal").size();
        // Each source takes one block of about 40,000 bytes.
        Supplier<byte[]> sources = () -> {
            byte[] value = new byte[40_000];
            test.random.nextBytes(value);
            return ("{\"value\":\"" + HexFormat.of().formatHex(value) + "\"}").getBytes(UTF_8);
        };
        String lostId = "second";
        if (hasClientIds) {
            BatchBuilder builder = new BatchBuilder(1, 1);
            IntSupplier sourceAdder = () -> {
                byte[] source = sources.get();
                return builder.addSource(source, 0, source.length);
            };
            test.writeDocuments(builder, sourceAdder, "first", lostId, "third");
        } else {
            WriteRequest.Builder request = new WriteRequest.Builder();
            for (int index = 0; index < 3; index++) {
                request.addItem(WriteItem.GENERATED, sources.get());
            }
            Batch batch = BatchBuilder.stampGenerated(
                    request.build(RequestId.generate(0, test.random, 0, 1)), 1, test.model.maxSeqNo + 1, 1);
            test.copy.appendBatch(batch);
            test.storage.commitLog();
            lostId = batch.getId(1);
        }
        Path path = test.findFiles(".wal").stream().sorted().toList().get(earlierFileCount);
        test.disk.corruptByte(path, 60_000);
        assertThat(salvageOperations().size()).isEqualTo(expectedOperations.size() + 3);
        test.disk.corruptByte(path, 60_001);

        assertThat(salvageOperations().size()).isEqualTo(expectedOperations.size() + 2);
        assertThat(damageReports).singleElement().asString().startsWith("lost _id=" + lostId);
    }

    @Test
    void missingLogFileIsReportedAfterTheLogIsTrimmed() throws IOException {
        test.storage.context.wal.sealFile();
        test.writeStableBatches(1);
        test.disk.deleteRecursively(Collections.min(test.findFiles(".wal")));
        test.restartProcess();
        test.storage.flushAll();

        salvageOperations();
        assertThat(damageReports).singleElement().asString().contains(".wal is missing");
    }

    @Test
    void flippedByteInASegmentLosesNoOperation() throws IOException {
        Path path = test.findFiles(".seg").getFirst();
        for (long offset = FileFormat.HEADER_BYTES;
                offset < test.disk.openForRead(path).getSize();
                offset++) {
            test.disk.corruptByte(path, offset);
            assertThat(salvageOperations()).as("offset=%d", offset).isEqualTo(expectedOperations);
            assertThat(damageReports).containsExactly("repaired one byte at offset=" + offset + " of " + path);
            test.disk.corruptByte(path, offset);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 1_000, 1_100})
    void batchWhoseMetadataIsLostKeepsItsSources(int documentCount) throws IOException {
        List<String> sources = IntStream.range(0, documentCount)
                .mapToObj(number -> "{\"number\":" + number + ",\"text\":\"" + "x".repeat(number % 200) + "\"}")
                .toList();
        WriteRequest.Builder builder = new WriteRequest.Builder();
        sources.forEach(
                source -> builder.addItem(WriteItem.of(WriteAction.INDEX, null, "tenant"), source.getBytes(UTF_8)));
        StoredCopy copy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
        copy.appendBatch(BatchBuilder.stampGenerated(builder.build(RequestId.generate(0, test.random, 0, 1)), 1, 0, 1));
        test.storage.commitLog();
        copy.advanceGlobalCheckpoint(documentCount - 1);
        test.storage.flushAll();
        invertBytes(copy.getDirectory().resolve("0.seg"), 10, 50);

        assertThat(salvageOperations("copies/1-1")).isEmpty();
        assertThat(sourcesWithoutIds).isEqualTo(sources);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, false", "1, 1000, true", "5, 3, false", "5, 3, true"})
    void lostMetadataOfNewDocumentsIsRebuiltFromTheIdIndex(int requestCount, int itemCount, boolean generatesIds)
            throws IOException {
        StoredCopy copy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
        for (int number = 0; number < requestCount; number++) {
            appendRequest(copy, itemCount, generatesIds, null, index -> index);
        }
        test.storage.flushAll();
        List<String> intactOperations = salvageOperations("copies/1-1");
        invertBytes(copy.getDirectory().resolve("0.seg"), FileFormat.HEADER_BYTES, 50);

        assertThat(salvageOperations("copies/1-1"))
                .hasSize(requestCount * itemCount)
                .isEqualTo(intactOperations);
        assertThat(damageReports).singleElement().asString().startsWith("rebuilt the metadata");
        assertThat(sourcesWithoutIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostMetadataOfColumnBlocksIsRebuilt(boolean isSealed) throws IOException {
        WriteRequest.Builder builder = new WriteRequest.Builder(SourceAppender.ofColumns(0, null));
        for (int number = 0; number < 1000; number++) {
            builder.addItem(WriteItem.GENERATED, ("{\"number\":" + number + "}").getBytes(UTF_8));
        }
        StoredCopy copy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
        copy.appendBatch(BatchBuilder.stampGenerated(builder.build(RequestId.generate(0, test.random, 0, 1)), 1, 0, 1));
        test.storage.commitLog();
        copy.advanceGlobalCheckpoint(999);
        copy.flush();
        if (isSealed) {
            copy.compact();
        }
        Batch stored = copy.getHistory()
                .readOverlappingBatches(0, 999, Integer.MAX_VALUE)
                .getFirst();
        assertThat(stored.getSources().hasColumnBlock()).isTrue();
        assertThat(stored.isSealed()).isEqualTo(isSealed);
        List<String> intactOperations = salvageOperations("copies/1-1");
        for (Path path : test.findFiles(".seg")) {
            if (path.startsWith(copy.getDirectory())) {
                invertBytes(path, FileFormat.HEADER_BYTES, 50);
            }
        }

        assertThat(salvageOperations("copies/1-1")).hasSize(1000).isEqualTo(intactOperations);
        assertThat(damageReports).singleElement().asString().startsWith("rebuilt the metadata");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idsAreNotPairedWithAnotherSourceOrRouting(boolean hasRouting) throws IOException {
        StoredCopy copy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
        appendRequest(copy, 200, false, hasRouting ? "tenant" : null, index -> hasRouting ? index : 199 - index);
        test.storage.flushAll();
        invertBytes(copy.getDirectory().resolve("0.seg"), FileFormat.HEADER_BYTES, 50);

        assertThat(salvageOperations("copies/1-1")).isEmpty();
        assertThat(sourcesWithoutIds).hasSize(200);
    }

    /** The block is not compressed, so the damage changes no length and only the checksum shows it. */
    @Test
    void rebuiltMetadataDoesNotAcceptADamagedSource() throws IOException {
        StoredCopy copy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
        appendRequest(copy, 3, false, null, index -> index);
        test.storage.flushAll();
        int blockOffset = FileFormat.HEADER_BYTES
                + copy.readBatches(0, 2, Integer.MAX_VALUE).getFirst().getMetadataLength();
        Path path = copy.getDirectory().resolve("0.seg");
        invertBytes(path, FileFormat.HEADER_BYTES, 50);
        test.disk.corruptByte(path, blockOffset + 5L);

        assertThat(salvageOperations("copies/1-1")).isEmpty();
        assertThat(sourcesWithoutIds).hasSize(3);
    }

    @Test
    void readErrorInAMappedIndexLosesNoIntactBatch() throws IOException {
        invertBytes(test.findFiles(".seg").getFirst(), 10, 50);
        Disk disk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("mapFile")) {
                        throw new InternalError("a fault occurred in an unsafe memory access operation");
                    }
                    try {
                        return method.invoke(test.disk, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        List<String> operations = new ArrayList<>();

        assertThatCode(() -> CopySalvage.readOperations(
                        disk,
                        test.copy.getDirectory(),
                        0,
                        stored -> operations.add(formatOperation(stored)),
                        _ -> {},
                        _ -> {}))
                .doesNotThrowAnyException();

        assertThat(operations).isNotEmpty().isEqualTo(salvageOperations());
    }

    @Test
    void damagedSectorIsReportedAndLosesOnlyItsOwnBatches() throws IOException {
        TestStorage firstFlush = new TestStorage(1);
        firstFlush.writeStableBatches(3);
        int firstBlockOperationCount = (int) firstFlush.model.checkpoint + 1;
        invertBytes(test.findFiles(".seg").getFirst(), 10, 50);

        List<String> operations = salvageOperations();

        assertThat(damageReports).isNotEmpty();
        assertThat(operations)
                .isEqualTo(expectedOperations.subList(firstBlockOperationCount, expectedOperations.size()));
    }

    @Test
    void missingNewestLogFileIsReported() throws IOException {
        test.storage.context.wal.sealFile();
        test.writeStableBatches(1);
        test.disk.deleteRecursively(Collections.max(test.findFiles(".wal")));
        test.disk.syncDirectory(TestStorage.ROOT.resolve(NodeStorage.WAL_DIRECTORY));

        salvageOperations();
        assertThat(damageReports).singleElement().asString().contains("the write-ahead log ends at");
    }

    private void appendRequest(
            StoredCopy copy, int itemCount, boolean generatesIds, String routing, IntUnaryOperator sourceIndexByItem)
            throws IOException {
        BatchBuilder builder = new BatchBuilder(1, 7);
        RequestId requestId = RequestId.generate(0, test.random, 0, 1);
        long seqNo = copy.getState().maxSeqNo();
        for (int index = 0; index < itemCount; index++) {
            seqNo++;
            byte[] source = ("{\"number\":" + seqNo + ",\"text\":\"" + "x".repeat(index % 200) + "\"}").getBytes(UTF_8);
            builder.addSource(source, 0, source.length);
            String id = generatesIds ? null : "id-" + seqNo;
            builder.addOperation(
                    new Operation(seqNo, OperationType.INDEX, id, routing, 1, Operation.NO_SEQ_NO, requestId, index),
                    sourceIndexByItem.applyAsInt(index));
        }
        copy.appendBatch(builder.build());
        test.storage.commitLog();
        copy.advanceGlobalCheckpoint(seqNo);
    }

    private void invertBytes(Path path, long startOffset, long endOffset) throws IOException {
        for (long offset = startOffset; offset < endOffset; offset++) {
            test.disk.corruptByte(path, offset);
        }
    }

    private void writeToOtherCopyAndRestart() throws IOException {
        for (int restart = 0; restart < 3; restart++) {
            StoredCopy otherCopy = test.storage.createCopy(OTHER_SHARD_ID, CopyModel.createEmptyState());
            new CopyModel().writeStableBatches(test.storage, otherCopy, 50, test.random);
            test.storage.flushAll();
            test.restartAfterPowerLoss();
        }
    }

    private List<String> salvageOperations() throws IOException {
        return salvageOperations("copies/1-0");
    }

    private List<String> salvageOperations(String copyPath) throws IOException {
        List<String> operations = new ArrayList<>();
        damageReports.clear();
        MemoryDisk disk = test.disk.copyAfterPowerLoss(test.random);
        CopySalvage.readOperations(
                disk,
                TestStorage.ROOT.resolve(copyPath),
                0,
                operation -> operations.add(formatOperation(operation)),
                source -> sourcesWithoutIds.add(new String(source, UTF_8)),
                damageReports::add);
        return operations;
    }

    private static String formatOperation(HistoryOperation stored) {
        return stored.operation() + new String(stored.source(), UTF_8);
    }
}
