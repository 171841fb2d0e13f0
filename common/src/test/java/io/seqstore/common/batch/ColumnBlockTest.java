package io.seqstore.common.batch;

import static io.seqstore.common.batch.ColumnBatches.appendSources;
import static io.seqstore.common.batch.ColumnBatches.copyEncoding;
import static io.seqstore.common.batch.ColumnBatches.countBytes;
import static io.seqstore.common.batch.ColumnBatches.encodeColumns;
import static io.seqstore.common.batch.ColumnBatches.generateLogs;
import static io.seqstore.common.batch.ColumnBatches.readSource;
import static io.seqstore.common.batch.ColumnBatches.readSources;
import static io.seqstore.common.batch.ColumnBatches.stampBatch;
import static io.seqstore.common.batch.ColumnBatches.wrapLazily;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.TableReader.SourceTable;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.ColumnBlockWriter;
import io.seqstore.common.column.DocumentSplitter;
import io.seqstore.common.column.Leaves;
import io.seqstore.common.column.SourceDigest;
import io.seqstore.common.column.SourceFuzzer;
import io.seqstore.common.column.message.MessageEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnBlockTest {
    /** Its page buffers hold the values of earlier blocks. */
    private final SourceReader sharedReader = new SourceReader();

    /** It bypasses the builder, whose fallback to rows would hide a bug of the codec. */
    private static SourceBlocks writeBlock(List<String> sources, boolean isSealed) {
        DocumentSplitter splitter = new DocumentSplitter(0);
        sources.forEach(source -> splitter.addSource(source.getBytes(ISO_8859_1), 0, source.length()));
        byte[] stored =
                ColumnBlockWriter.writeBlock(splitter.buildTable(), isSealed ? new MessageEncoder(1 << 20) : null);
        SourceBlocks.Builder blocks = new SourceBlocks.Builder();
        SourceDigest digest = new SourceDigest();
        sources.forEach(source -> digest.addSource(source.getBytes(ISO_8859_1), 0, source.length()));
        blocks.addBlock(Block.ofColumns(sources.size(), splitter.getSourceBytes(), digest.getValue(), stored));
        return blocks.build();
    }

    private static List<List<String>> readLeaves(SourceBlocks blocks) {
        List<List<String>> rows = new ArrayList<>();
        while (rows.size() < blocks.getSourceCount()) {
            SourceTable sources = new TableReader().readTable(blocks, rows.size());
            assertThat(sources.firstSourceIndex()).isEqualTo(rows.size());
            rows.addAll(Leaves.listLeaves(sources.table()));
        }
        return rows;
    }

    /** Mixes consecutive rows with short and long steps in both directions. */
    private void assertSparseReads(SourceBlocks blocks, List<String> sources, int seed) {
        Random random = new Random(seed);
        for (int step = 0, index = 0; step < 200; step++) {
            index = Math.floorMod(index + random.nextInt(-1, 2 << random.nextInt(11)), sources.size());
            assertThat(readSource(sharedReader, blocks, index))
                    .as("seed=%d", seed)
                    .isEqualTo(sources.get(index));
        }
    }

    @Test
    void restoresFuzzedSourcesInAnyOrder() {
        for (int seed = 0; seed < 400; seed++) {
            SourceFuzzer fuzzer = new SourceFuzzer(seed);
            List<String> sources = seed % 3 == 0 ? fuzzer.generateDamaged() : fuzzer.generateJson();
            if (sources.isEmpty()) {
                continue;
            }
            SourceBlocks blocks = wrapLazily(copyEncoding(stampBatch(writeBlock(sources, seed % 2 == 0), 0)))
                    .getSources();
            assertThat(readSources(blocks)).as("seed=%d", seed).isEqualTo(sources);
            assertThat(readLeaves(blocks))
                    .as("seed=%d", seed)
                    .isEqualTo(sources.stream().map(Leaves::parseLeaves).toList());
            SourceReader reader = new SourceReader();
            for (int index : new Random(seed).ints(20, 0, sources.size()).toArray()) {
                assertThat(readSource(reader, blocks, index))
                        .as("seed=%d", seed)
                        .isEqualTo(sources.get(index));
            }
            assertSparseReads(blocks, sources, seed);
        }
    }

    @Test
    void restoresFieldsThatChangeTogetherInSeveralSkeletons() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            List<String> formats = List.of(
                            "{'a':'x%1$d','b':'y%2$d','c':null,'d':true,'n':%3$d,'e':'z%1$d'}",
                            "{'n':%3$d,'e':'z%1$d','d':true,'c':null,'b':'y%2$d','a':'x%1$d'}",
                            "{'a':'x%1$d','b':'y%2$d','b':'y%2$d','c':null,'d':true,'n':%3$d,'e':'z%1$d'}",
                            "{'a':'x%1$d','c':null,'d':true,'e':'z%1$d','n':%3$d}")
                    .subList(0, 1 + seed % 4);
            int runLength = 1 + random.nextInt(50);
            List<String> sources = IntStream.range(0, 1500)
                    .mapToObj(index -> formats.get(random.nextInt(formats.size()))
                            .replace('\'', '"')
                            .formatted(index / runLength % 30, index / runLength % 30 / 7, index))
                    .toList();
            assertThat(readSources(writeBlock(sources, false)))
                    .as("seed=%d", seed)
                    .isEqualTo(sources);
            assertSparseReads(writeBlock(sources, false), sources, seed);
        }
    }

    @Test
    void restoresExtremeNumbers() {
        List<String> numbers =
                List.of("999999999999999999", "-999999999999999999", "0", "1", "-1", "72057594037927936");
        List<String> timestamps =
                List.of("1970-01-01T00:00:00", "2261-12-31T23:59:59.999999999", "2000-02-29T12:00:00.5");
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int outlierInterval = 1 + random.nextInt(1 << random.nextInt(9));
            List<String> sources = IntStream.range(0, 1 + random.nextInt(1100))
                    .mapToObj(index -> random.nextInt(outlierInterval) == 0
                            ? "{\"n\":%s,\"t\":\"%s\"}"
                                    .formatted(numbers.get(random.nextInt(6)), timestamps.get(random.nextInt(3)))
                            : "{\"n\":%d,\"t\":\"2261-01-01T00:00:00.%09d\"}".formatted(index, index))
                    .toList();
            SourceBlocks blocks = writeBlock(sources, false);
            for (int index = 0; index < sources.size(); index += 1 + random.nextInt(5)) {
                assertThat(readSource(new SourceReader(), blocks, index)).isEqualTo(sources.get(index));
            }
            assertThat(readSources(blocks)).as("seed=%d", seed).isEqualTo(sources);
        }
    }

    /** The first source of a reader is decoded value by value, and the second from whole pages. */
    @Test
    void restoresEachSourceWithANewReader() {
        for (int seed = 0; seed < 60; seed++) {
            List<String> sources = seed < 2 ? generateLogs(3000, seed) : new SourceFuzzer(seed).generateJson();
            if (sources.isEmpty()) {
                continue;
            }
            SourceBlocks blocks = wrapLazily(copyEncoding(stampBatch(writeBlock(sources, seed % 2 == 0), 0)))
                    .getSources();
            for (int index = 0; index < sources.size(); index++) {
                SourceReader reader = new SourceReader();
                for (int row : new int[] {index, (index + 1) % sources.size()}) {
                    assertThat(readSource(reader, blocks, row))
                            .as("seed=%d", seed)
                            .isEqualTo(sources.get(row));
                }
            }
        }
    }

    @Test
    void logsTakeFewerBytesThanRows() {
        List<String> sources = generateLogs(1000, 1);
        SourceBlocks blocks = encodeColumns(sources);
        assertThat(blocks.getRawBytes()).isEqualTo(countBytes(sources));
        assertThat(blocks.getStoredBytes())
                .isLessThan(appendSources(new SourceBlocks.Builder(), sources).getStoredBytes() * 4 / 5);
        assertThat(stampBatch(blocks, 0).hasColumnFormat()).isTrue();
    }

    @Test
    void smallRequestsAndUniqueShapesStayInTheRowFormat() {
        List<String> uniqueShapes = IntStream.range(0, 2000)
                .mapToObj(index -> "{\"field" + index + "\":1,\"other\":\"text\"}")
                .toList();
        for (List<String> sources : List.of(generateLogs(5, 1), uniqueShapes)) {
            assertThat(copyEncoding(stampBatch(encodeColumns(sources), 0)))
                    .isEqualTo(copyEncoding(stampBatch(appendSources(new SourceBlocks.Builder(), sources), 0)));
        }
    }

    @Test
    void hugeSourcesStayRowsBetweenColumnBlocks() {
        List<String> sources = new ArrayList<>(generateLogs(300, 1));
        sources.add(100, "{\"a\":[" + "1,".repeat(200_000) + "1]}");
        sources.add(200, "{\"a\":\"" + "x".repeat(200_000) + "\"}");
        SourceBlocks blocks = encodeColumns(sources);
        assertThat(IntStream.range(0, sources.size()).filter(blocks::prefetchSource))
                .containsExactly(100);
        assertThat(readSources(blocks)).isEqualTo(sources);
        assertThat(readLeaves(blocks))
                .isEqualTo(sources.stream().map(Leaves::parseLeaves).toList());
    }

    @Test
    void aBlockThatDecodesToOtherSourcesFallsBackToRows() {
        List<String> sources = generateLogs(100, 1);
        List<String> altered = new ArrayList<>(sources);
        altered.set(99, sources.get(99).replace("peer", "pear"));
        byte[] wrongBlock = writeBlock(altered, false).getBlock(0).buffer();
        SourceBlocks blocks = appendSources(new ColumnBlocksBuilder(countBytes(sources), _ -> wrongBlock), sources);
        assertThat(blocks.hasColumnBlock()).isFalse();
        assertThat(readSources(blocks)).isEqualTo(sources);
    }

    @Test
    void aDamagedByteIsDetectedAndRepaired() {
        List<String> sources = generateLogs(1200, 1);
        Batch batch = stampBatch(writeBlock(sources, true), 0);
        int directoryOffset = batch.getMetadataLength() + ColumnBlock.HEADER_BYTES;
        Random random = new Random(1);
        for (int offset = directoryOffset; offset < batch.getEncodedLength(); offset += 1 + random.nextInt(400)) {
            byte[] content = copyEncoding(batch);
            content[offset] ^= (byte) random.nextInt(1, 256);
            assertThatThrownBy(() -> Batch.wrap(content)).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> readSources(wrapLazily(content).getSources()))
                    .isInstanceOf(CorruptDataException.class);
            List<Integer> repairedOffsets = new ArrayList<>();
            BatchRepair.repairBlocks(BatchRepair.decodeBatch(content, 0), content, 0, repairedOffsets::add);
            assertThat(repairedOffsets).containsExactly(offset);
            assertThat(content).isEqualTo(copyEncoding(batch));
        }
    }

    @Test
    void aDamagedHeaderIsRepairedFromTheMetadata() {
        Batch batch = stampBatch(encodeColumns(generateLogs(100, 1)), 0);
        for (int index = 0; index < ColumnBlock.HEADER_BYTES; index++) {
            byte[] content = copyEncoding(batch);
            content[batch.getMetadataLength() + index]++;
            BatchRepair.repairBlocks(BatchRepair.decodeBatch(content, 0), content, 0, _ -> {});
            assertThat(content).isEqualTo(copyEncoding(batch));
        }
    }

    @Test
    void aSalvageFindsTheSourcesOfIntactPagesWithoutMetadata() {
        List<String> sources = new ArrayList<>(generateLogs(1500, 1));
        sources.add("{\"a\":\"" + "x".repeat(300_000) + "\"}");
        Batch batch = stampBatch(encodeColumns(sources), 0);
        byte[] content = copyEncoding(batch);
        assertThat(copyEncoding(
                        stampBatch(SourceScanner.recoverBlocks(content, batch.getMetadataLength(), content.length), 0)))
                .isEqualTo(content);
        content[content.length / 2]++;
        List<String> found = new ArrayList<>();
        SourceScanner.scanSources(content, 0, content.length, source -> found.add(new String(source, ISO_8859_1)));
        assertThat(found)
                .hasSizeBetween(sources.size() - 512, sources.size() - 1)
                .endsWith(sources.getLast());
        assertThat(sources).containsSubsequence(found);
    }
}
