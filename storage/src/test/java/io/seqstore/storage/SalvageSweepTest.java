package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Checksums;
import io.seqstore.common.Release;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.storage.history.SealingPolicy;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.segment.HistorySegmentScanner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages a sealed batch: each exported operation must be one that was written, and each other one must be reported. */
class SalvageSweepTest {
    private static final int SECTOR_BYTES = 512;
    private static final int REQUEST_ITEM_COUNT = 400;
    private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;
    private static final Pattern LOST_SEQ_NO = Pattern.compile("^lost _id=.*, _seq_no=(\\d+): ");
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

    enum Layout {
        COLUMNS_WITH_CLIENT_IDS,
        COLUMNS_WITH_ROUTING,
        ROWS_WITH_GENERATED_IDS
    }

    enum SectorFill {
        ZEROS(0, 0),
        RANDOM(0, 255),
        TEXT('a', 'f');

        final int minByte;
        final int maxByte;

        SectorFill(int minByte, int maxByte) {
            this.minByte = minByte;
            this.maxByte = maxByte;
        }
    }

    private final TestStorage test = new TestStorage(1, CONFIG);
    private final Map<Long, String> expectedOperations = new HashMap<>();
    private final Set<String> expectedSources = new HashSet<>();
    private final List<String> damageReports = new ArrayList<>();
    private Path segmentPath;
    private byte[] intactContent;
    private String keySuffix = "";
    private Batch sealedBatch;

    /** The repairs without parity remain for small batches, and for those of earlier levels. */
    SalvageSweepTest() throws IOException {
        test.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_4_0);
    }

    @ParameterizedTest
    @EnumSource
    void parityRestoresAnySector(Layout layout) throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        sealDocuments(layout, layout == Layout.COLUMNS_WITH_CLIENT_IDS ? 1600 : 4800);
        for (int offset = 0; offset < intactContent.length; offset += BatchParity.SECTOR_BYTES) {
            byte[] content = intactContent.clone();
            SectorFill fill = SectorFill.values()[offset % SectorFill.values().length];
            int end = Math.min(content.length, offset + BatchParity.SECTOR_BYTES);
            for (int position = offset; position < end; position++) {
                content[position] = (byte) test.random.nextInt(fill.minByte, fill.maxByte + 1);
            }

            assertThat(verifySalvage(content, "offset=" + offset)).isZero();
            if (offset < content.length - BatchParity.SECTOR_BYTES) {
                assertThat(damageReports)
                        .containsExactly("repaired the sector at offset=" + offset + " of " + segmentPath);
            }
        }
    }

    /** The damaged sector also holds the start of an earlier batch, so nothing says where the one with parity starts. */
    @ParameterizedTest
    @EnumSource
    void parityRestoresABatchAfterASmallOne(SectorFill fill) throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 2000);
        int smallBatchBytes = 100 + test.random.nextInt(3000);
        byte[] content = new byte[smallBatchBytes + intactContent.length];
        System.arraycopy(intactContent, 0, content, smallBatchBytes, intactContent.length);
        for (int position = 0; position < BatchParity.SECTOR_BYTES; position++) {
            content[position] = (byte) test.random.nextInt(fill.minByte, fill.maxByte + 1);
        }
        test.disk.writeAtomically(segmentPath, content);
        List<Batch> batches = new ArrayList<>();

        new HistorySegmentScanner(test.disk, segmentPath, content.length)
                .scanBatches(0, _ -> true, (_, _, _) -> false, batches::add, _ -> {}, damageReports::add);

        assertThat(batches).extracting(Batch::getOperationCount).containsExactly(2000);
        assertThat(damageReports)
                .containsExactly(
                        "repaired the sector at offset=0 of " + segmentPath,
                        "lost the operations from offset=8 to offset=" + (8 + smallBatchBytes) + " of " + segmentPath);
    }

    @Test
    void scrubFindsDamagedParity() throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 2000);
        test.copy.scrubFiles(_ -> {});

        try (var file = test.disk.openForWrite(segmentPath)) {
            int offset = intactContent.length - 1;
            file.write(offset, ByteBuffer.wrap(new byte[] {(byte) ~intactContent[offset]}));
        }

        assertThatThrownBy(() -> test.copy.scrubFiles(_ -> {})).hasStackTraceContaining("damaged parity");
    }

    @Test
    void twoDamagedSectorsDespiteParityAreRebuiltOrReported() throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 2000);
        byte[] content = intactContent.clone();
        Arrays.fill(content, findFirstIdOffset(), findFirstIdOffset() + 2 * BatchParity.SECTOR_BYTES, (byte) 0);

        assertThat(verifySalvage(content, "metadata")).isZero();
        assertThat(damageReports).singleElement().asString().startsWith("rebuilt the metadata");

        content = intactContent.clone();
        int start = FileFormat.HEADER_BYTES + sealedBatch.getMetadataLength();
        Arrays.fill(content, start, start + 2 * BatchParity.SECTOR_BYTES, (byte) 0);
        assertThat(verifySalvage(content, "block")).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void everyDamagedSectorIsRepairedOrReported(Layout layout) throws IOException {
        sealDocuments(layout, layout == Layout.COLUMNS_WITH_CLIENT_IDS ? 400 : 800);
        int lossCount = 0;
        for (int offset = 0; offset < intactContent.length; offset += SECTOR_BYTES) {
            int start = offset;
            int end = Math.min(intactContent.length, offset + SECTOR_BYTES);
            for (SectorFill fill : SectorFill.values()) {
                byte[] content = intactContent.clone();
                for (int position = start; position < end; position++) {
                    content[position] = (byte) test.random.nextInt(fill.minByte, fill.maxByte + 1);
                }
                lossCount += verifySalvage(content, "offset=" + offset + ", fill=" + fill);
                // No file holds a routing value twice, so other text in its place is only reported for review.
                if (end - start == SECTOR_BYTES && (fill != SectorFill.TEXT || layout != Layout.COLUMNS_WITH_ROUTING)) {
                    forgeOneByteSyndrome(content, start, end);
                    lossCount += verifySalvage(content, "offset=" + offset + ", forged fill=" + fill);
                }
            }
        }
        assertThat(lossCount).isPositive();
    }

    /** Damage that leaves valid text: only the id index shows that the located byte is another one. */
    @Test
    void repairThatContradictsTheIdIndexIsReplacedByARebuild() throws IOException {
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 6000);
        byte[] content = intactContent.clone();
        int start = findFirstIdOffset();
        do {
            for (int position = start; position < start + 32; position++) {
                content[position] = (byte) test.random.nextInt('a', 'g');
            }
            forgeOneByteSyndrome(content, start, start + 32);
        } while (!new String(content, start, 32, UTF_8).matches("\\p{Print}*"));

        assertThat(verifySalvage(content, "forged ids")).isZero();
        assertThat(damageReports).singleElement().asString().startsWith("rebuilt the metadata");
    }

    /** CRC32C gives this error the syndrome of another one, 190,235 bytes later. */
    @Test
    void damagedByteWithAnAmbiguousSyndromeIsRepaired() throws IOException {
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 6000);
        byte[] content = intactContent.clone();
        int offset = findFirstIdOffset();
        content[offset] ^= (byte) 0xDF;

        assertThat(verifySalvage(content, "ambiguous byte")).isZero();
        assertThat(damageReports).containsExactly("repaired one byte at offset=" + offset + " of " + segmentPath);
    }

    @Test
    void damagedByteBesideIdsWithAReplacementCharacterIsRepaired() throws IOException {
        keySuffix = "\uFFFD";
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 800);
        byte[] content = intactContent.clone();
        int offset =
                new String(content, ISO_8859_1).indexOf(sealedBatch.getId(0).substring(0, 36));
        content[offset] ^= 1;

        assertThat(verifySalvage(content, "one bit")).isZero();
        assertThat(damageReports).containsExactly("repaired one byte at offset=" + offset + " of " + segmentPath);
    }

    @ParameterizedTest
    @EnumSource
    void oneDamagedByteOfASealedBatchLosesNothing(Layout layout) throws IOException {
        sealDocuments(layout, 800);
        for (int offset = FileFormat.HEADER_BYTES; offset < intactContent.length; offset += 397) {
            byte[] content = intactContent.clone();
            content[offset] ^= (byte) test.random.nextInt(1, 256);

            assertThat(verifySalvage(content, "offset=" + offset)).isZero();
            boolean needsReview = layout == Layout.COLUMNS_WITH_ROUTING
                    && offset < FileFormat.HEADER_BYTES + sealedBatch.getMetadataLength();
            assertThat(damageReports)
                    .hasSize(needsReview ? 2 : 1)
                    .endsWith("repaired one byte at offset=" + offset + " of " + segmentPath);
        }
    }

    /** A flush gathers small batches, and compresses them for speed. */
    @Test
    void oneDamagedByteOfUnsealedRowsLosesNothing() throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        appendDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 400, /* batchSize= */ 4);
        test.storage.flushAll();
        readSingleSegment();
        for (int offset = FileFormat.HEADER_BYTES; offset < intactContent.length; offset += 97) {
            byte[] content = intactContent.clone();
            content[offset] ^= (byte) test.random.nextInt(1, 256);

            assertThat(verifySalvage(content, "offset=" + offset)).isZero();
            assertThat(damageReports).endsWith("repaired one byte at offset=" + offset + " of " + segmentPath);
        }
    }

    @Test
    void damagedByteOfTheMetadataIsRepairedBesideDamagedParity() throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 2000);
        byte[] content = intactContent.clone();
        int offset = findFirstIdOffset();
        content[offset] ^= 1;
        Arrays.fill(content, content.length - BatchParity.SECTOR_BYTES, content.length, (byte) 0);

        assertThat(verifySalvage(content, "byte and parity")).isZero();
        assertThat(damageReports).containsExactly("repaired one byte at offset=" + offset + " of " + segmentPath);
    }

    @ParameterizedTest
    @EnumSource
    void twoDamagedSectorsWithParityAreRepairedOrReported(Layout layout) throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        sealDocuments(layout, layout == Layout.COLUMNS_WITH_CLIENT_IDS ? 1600 : 4800);
        int lossCount = 0;
        for (int offset = 0; offset < intactContent.length; offset += BatchParity.SECTOR_BYTES) {
            byte[] content = intactContent.clone();
            int end = Math.min(content.length, offset + 2 * BatchParity.SECTOR_BYTES);
            for (int position = offset; position < end; position++) {
                content[position] = (byte) test.random.nextInt(256);
            }
            lossCount += verifySalvage(content, "offset=" + offset);
        }
        assertThat(lossCount).isPositive();
    }

    /** Sealing closes a short row block before each one that it copies. */
    @Test
    void metadataOfSealedRowsIsRebuilt() throws IOException {
        sealDocuments(Layout.ROWS_WITH_GENERATED_IDS, 4000);
        byte[] content = intactContent.clone();
        Arrays.fill(content, FileFormat.HEADER_BYTES + 20, FileFormat.HEADER_BYTES + 28, (byte) 0xFF);

        assertThat(verifySalvage(content, "damaged metadata")).isZero();
        assertThat(damageReports).singleElement().asString().startsWith("rebuilt the metadata");
    }

    /** Expected to fail. */
    @Test
    void twoDamagedSectorsOfABlockLoseNothing() throws IOException {
        test.storage.setFeatureLevel(() -> BatchParity.FEATURE_LEVEL);
        sealDocuments(Layout.COLUMNS_WITH_CLIENT_IDS, 2000);
        byte[] content = intactContent.clone();
        int sectorIndex =
                Math.ceilDiv(FileFormat.HEADER_BYTES + sealedBatch.getMetadataLength(), BatchParity.SECTOR_BYTES);
        int start = sectorIndex * BatchParity.SECTOR_BYTES;
        Arrays.fill(content, start, start + BatchParity.SECTOR_BYTES, (byte) 0);
        assertThat(verifySalvage(content, "one sector")).isZero();

        Arrays.fill(content, start, start + 2 * BatchParity.SECTOR_BYTES, (byte) 0);
        int lossCount = verifySalvage(content, "two sectors");

        assertThatThrownBy(() -> assertThat(lossCount).isZero(), "known bug open-4 no longer shows")
                .isInstanceOf(AssertionError.class);
    }

    /** Expected to fail. */
    @Test
    void textInPlaceOfARoutingValueIsNotExported() throws IOException {
        sealDocuments(Layout.COLUMNS_WITH_ROUTING, 800);
        byte[] content = intactContent.clone();
        int start = new String(content, ISO_8859_1).indexOf(sealedBatch.getRouting(0));
        Arrays.fill(content, start, start + 8, (byte) 'x');
        verifySalvage(content, "text");

        do {
            for (int position = start; position < start + 8; position++) {
                content[position] = (byte) test.random.nextInt('a', 'z' + 1);
            }
            forgeOneByteSyndrome(content, start, start + 8);
        } while (!new String(content, start, 8, ISO_8859_1).matches("\\p{Print}*"));

        assertThatThrownBy(() -> verifySalvage(content, "forged text"), "known bug salvage-value no longer shows")
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("forged text", "routing=" + sealedBatch.getRouting(0));
    }

    private int findFirstIdOffset() {
        return new String(intactContent, ISO_8859_1).indexOf(sealedBatch.getId(0));
    }

    /** Changes the last four bytes and one other, so that a CRC32C over the range locates only that other byte as damaged. */
    private void forgeOneByteSyndrome(byte[] content, int start, int end) {
        int register = Checksums.computeCrc32c(content, start, end - start)
                ^ Checksums.computeCrc32c(intactContent, start, end - start);
        for (int bit = 0; bit < Integer.SIZE; bit++) {
            register = register < 0 ? ((register ^ REFLECTED_POLYNOMIAL) << 1) | 1 : register << 1;
        }
        int tailOffset = end - Integer.BYTES;
        LittleEndian.putInt(content, tailOffset, LittleEndian.getInt(content, tailOffset) ^ register);
        assertThat(Checksums.computeCrc32c(content, start, end - start))
                .isEqualTo(Checksums.computeCrc32c(intactContent, start, end - start));
        content[(start + end) / 2] ^= 1;
    }

    /** Returns the number of operations that were not exported. */
    private int verifySalvage(byte[] content, String description) throws IOException {
        test.disk.writeAtomically(segmentPath, content);
        damageReports.clear();
        Map<Long, String> missingOperations = new HashMap<>(expectedOperations);
        CopySalvage.readOperations(
                test.disk,
                test.copy.getDirectory(),
                0,
                stored -> assertThat(stored.operation() + new String(stored.source(), UTF_8))
                        .as(description)
                        .isEqualTo(missingOperations.remove(stored.operation().seqNo())),
                source -> assertThat(expectedSources.contains(new String(source, UTF_8)))
                        .as("%s, source without id", description)
                        .isTrue(),
                damageReports::add);
        if (damageReports.stream().noneMatch(report -> report.startsWith("lost the operations from offset="))) {
            assertThat(damageReports.stream()
                            .flatMap(report -> LOST_SEQ_NO.matcher(report).results())
                            .map(match -> Long.valueOf(match.group(1)))
                            .collect(Collectors.toSet()))
                    .as(description)
                    .isEqualTo(missingOperations.keySet());
        }
        return missingOperations.size();
    }

    private void appendDocuments(Layout layout, int documentCount, int batchSize) throws IOException {
        for (int firstSeqNo = 0; firstSeqNo < documentCount; firstSeqNo += batchSize) {
            BatchBuilder builder = new BatchBuilder(1, 1);
            RequestId requestId = RequestId.generate(0, test.random, 0, 1);
            for (int itemIndex = 0; itemIndex < batchSize; itemIndex++) {
                String key = new UUID(test.random.nextLong(), test.random.nextLong()) + keySuffix;
                Operation operation = new Operation(
                        firstSeqNo + itemIndex,
                        OperationType.INDEX,
                        layout == Layout.COLUMNS_WITH_CLIENT_IDS ? key : null,
                        layout == Layout.COLUMNS_WITH_ROUTING ? key.substring(0, 8) : null,
                        1,
                        Operation.NO_SEQ_NO,
                        requestId,
                        itemIndex);
                String source = generateSource(layout);
                builder.addOperation(operation, builder.addSource(source.getBytes(UTF_8), 0, source.length()));
                expectedOperations.put(operation.seqNo(), operation + source);
                expectedSources.add(source);
            }
            test.copy.appendBatch(builder.build());
        }
        test.storage.commitLog();
        test.copy.advanceGlobalCheckpoint(documentCount - 1);
    }

    private void sealDocuments(Layout layout, int documentCount) throws IOException {
        appendDocuments(layout, documentCount, REQUEST_ITEM_COUNT);
        test.copy.compact();
        test.storage.flushAll();
        sealedBatch = test.copy
                .getHistory()
                .readOverlappingBatches(0, documentCount, Integer.MAX_VALUE)
                .getFirst();
        assertThat(sealedBatch.isSealed()).isTrue();
        assertThat(sealedBatch.getOperationCount()).isEqualTo(documentCount);
        assertThat(sealedBatch.getSources().hasColumnBlock()).isEqualTo(layout != Layout.ROWS_WITH_GENERATED_IDS);
        readSingleSegment();
    }

    private void readSingleSegment() throws IOException {
        assertThat(test.findFiles(".seg")).hasSize(1);
        segmentPath = test.findFiles(".seg").getFirst();
        try (var file = test.disk.openForRead(segmentPath)) {
            intactContent = file.readBytes(0, (int) file.getSize());
        }
    }

    private String generateSource(Layout layout) {
        if (layout == Layout.ROWS_WITH_GENERATED_IDS) {
            return "{\"field%d\":\"%s\"}".formatted(test.random.nextLong(), "padding ".repeat(test.random.nextInt(30)));
        }
        return "{\"digest\":\"%016x\",\"size\":%d,\"message\":\"the worker accepted order %d from the queue\"}"
                .formatted(test.random.nextLong(), test.random.nextInt(), test.random.nextInt(100_000));
    }
}
