package io.seqstore.storage;

import static io.seqstore.common.batch.BatchParity.SECTOR_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.storage.history.SealingPolicy;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sector holds the content of another one, whose checksums are valid. */
class SalvageMisdirectedSectorTest {
    private static final int LARGE_BATCH_SIZE = 3000;
    private static final StorageConfig CONFIG = new StorageConfig(
            64 << 20,
            1,
            64 << 20,
            1 << 20,
            1 << 20,
            64 << 20,
            SealingPolicy.ofHeap(1 << 30),
            100_000,
            false,
            Duration.ZERO,
            Duration.ofHours(1),
            0);

    private final List<String> damageReports = new ArrayList<>();

    /** The parameter is the suffix of a file that is missing too. */
    @ParameterizedTest
    @ValueSource(strings = {"none", "manifest", ".idx"})
    void laterBatchOfTheSameSegmentHidesNoOperation(String missingSuffix) throws IOException {
        TestStorage test = createStorage(1, LARGE_BATCH_SIZE, LARGE_BATCH_SIZE, 3, LARGE_BATCH_SIZE, 1);
        List<String> expected = salvageOperations(test);
        byte[] intact = readFile(test, ".seg");
        int smallBatchOffset = FileFormat.HEADER_BYTES;
        for (int index = 0; index < 2; index++) {
            smallBatchOffset += Batch.peekEncodedLength(intact, smallBatchOffset);
        }
        deleteFiles(test, missingSuffix);

        for (int sector : List.of(0, SECTOR_BYTES, 5 * SECTOR_BYTES)) {
            byte[] content = intact.clone();
            System.arraycopy(intact, smallBatchOffset - 100, content, sector, SECTOR_BYTES);
            writeFile(test, ".seg", content);

            assertThat(salvageOperations(test).equals(expected))
                    .as("sector=%d, %s", sector, damageReports)
                    .isTrue();
            assertThat(damageReports).last().asString().startsWith("repaired the sector at offset=" + sector);
        }
    }

    /** The other segment's batch starts at the expected offset and sequence number. */
    @ParameterizedTest
    @ValueSource(ints = {3, LARGE_BATCH_SIZE, 2 * LARGE_BATCH_SIZE})
    void firstSectorOfAnotherSegmentIsRepaired(int otherBatchSize) throws IOException {
        TestStorage test = createStorage(1, LARGE_BATCH_SIZE, LARGE_BATCH_SIZE, LARGE_BATCH_SIZE);
        List<String> expected = salvageOperations(test);
        byte[] content = readFile(test, ".seg");
        System.arraycopy(
                readFile(createStorage(2, otherBatchSize, LARGE_BATCH_SIZE, 1), ".seg"), 0, content, 0, SECTOR_BYTES);
        writeFile(test, ".seg", content);

        assertThat(salvageOperations(test).equals(expected))
                .as("%s", damageReports)
                .isTrue();
        deleteFiles(test, "manifest");
        assertThat(salvageOperations(test).equals(expected))
                .as("%s", damageReports)
                .isTrue();
    }

    @Test
    void indexOfAnotherSegmentHidesNoOperation() throws IOException {
        TestStorage test = createStorage(1, LARGE_BATCH_SIZE, 3, 1);
        List<String> expected = salvageOperations(test);
        writeFile(test, ".idx", readFile(createStorage(2, 5, LARGE_BATCH_SIZE, 1), ".idx"));

        assertThat(salvageOperations(test).equals(expected)).isTrue();
        assertThat(damageReports).isEmpty();
    }

    @Test
    void otherBatchWithTheSameIndexEntryIsReported() throws IOException {
        TestStorage test = createStorage(1, 1);
        TestStorage other = createStorage(2, 1);
        assertThat(readFile(other, ".idx")).isEqualTo(readFile(test, ".idx"));
        writeFile(test, ".seg", readFile(other, ".seg"));

        salvageOperations(test);

        assertThat(damageReports).singleElement().asString().startsWith("review the operations from _seq_no=0");
    }

    /** Returns a storage with one sealed batch for each element of {@code batchSizes}. All but the last are in its first segment. */
    private static TestStorage createStorage(int seed, int... batchSizes) throws IOException {
        TestStorage test = new TestStorage(seed, CONFIG);
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        long seqNo = 0;
        for (int batchIndex = 0; batchIndex < batchSizes.length; batchIndex++) {
            // Batches of different mapping versions are sealed separately.
            BatchBuilder builder = new BatchBuilder(1, batchIndex + 1);
            RequestId requestId = RequestId.generate(0, test.random, 0, 1);
            for (int itemIndex = 0; itemIndex < batchSizes[batchIndex]; itemIndex++) {
                byte[] source = "{\"value\":\"%016x%016x%016x%016x\"}"
                        .formatted(test.random.longs(4).boxed().toArray())
                        .getBytes(UTF_8);
                builder.addOperation(
                        new Operation(
                                seqNo++, OperationType.INDEX, null, null, 1, Operation.NO_SEQ_NO, requestId, itemIndex),
                        builder.addSource(source, 0, source.length));
            }
            test.copy.appendBatch(builder.build());
        }
        test.storage.commitLog();
        test.copy.advanceGlobalCheckpoint(seqNo - 1);
        test.copy.compact();
        test.storage.flushAll();
        return test;
    }

    private static Path findFirstFile(TestStorage test, String suffix) throws IOException {
        long fileNumber = Collections.min(test.findFiles(".seg").stream()
                .map(path -> Long.valueOf(path.getFileName().toString().replace(".seg", "")))
                .toList());
        return test.copy.getDirectory().resolve(fileNumber + suffix);
    }

    private static byte[] readFile(TestStorage test, String suffix) throws IOException {
        try (var file = test.disk.openForRead(findFirstFile(test, suffix))) {
            return file.readBytes(0, (int) file.getSize());
        }
    }

    private static void writeFile(TestStorage test, String suffix, byte[] content) throws IOException {
        test.disk.writeAtomically(findFirstFile(test, suffix), content);
    }

    private static void deleteFiles(TestStorage test, String suffix) throws IOException {
        for (Path path : test.findFiles(suffix)) {
            test.disk.deleteRecursively(path);
        }
    }

    private List<String> salvageOperations(TestStorage test) throws IOException {
        List<String> operations = new ArrayList<>();
        damageReports.clear();
        CopySalvage.readOperations(
                test.disk,
                test.copy.getDirectory(),
                0,
                stored -> operations.add(stored.operation() + new String(stored.source(), UTF_8)),
                source -> operations.add(new String(source, UTF_8)),
                damageReports::add);
        return operations;
    }
}
