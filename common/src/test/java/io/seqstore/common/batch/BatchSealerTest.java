package io.seqstore.common.batch;

import static io.seqstore.common.batch.ColumnBatches.appendSources;
import static io.seqstore.common.batch.ColumnBatches.copyEncoding;
import static io.seqstore.common.batch.ColumnBatches.describeOperations;
import static io.seqstore.common.batch.ColumnBatches.encodeColumns;
import static io.seqstore.common.batch.ColumnBatches.generateLogs;
import static io.seqstore.common.batch.ColumnBatches.readSources;
import static io.seqstore.common.batch.ColumnBatches.stampBatch;
import static io.seqstore.common.batch.ColumnBatches.stampRequests;
import static io.seqstore.common.batch.ColumnBatches.wrapLazily;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.ColumnBlock;
import io.seqstore.common.column.SourceFuzzer;
import io.seqstore.common.column.bytes.Frames;
import io.seqstore.common.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSealerTest {
    private static final List<String> LOGS = generateLogs(70_000, 1);
    private static final List<Batch> LOG_BATCHES = stampRequests(LOGS, 1000);
    private static final Batch SEALED_LOGS = BatchSealer.sealBatches(LOG_BATCHES);

    /** Returns requests in rows or columns, some with client ids, routings, deletes, rejected items and gaps. */
    private static List<Batch> generateBatches(int seed) {
        Random random = new Random(seed);
        List<String> sources = new ArrayList<>(new SourceFuzzer(seed).generateJson());
        sources.addAll(generateLogs(1 + random.nextInt(1000), seed));
        List<Batch> batches = new ArrayList<>();
        long seqNo = 10;
        for (int start = 0, end; start < sources.size(); start = end) {
            end = Math.min(sources.size(), start + 1 + random.nextInt(1 << random.nextInt(11)));
            boolean hasIds = random.nextInt(3) == 0;
            List<String> items = sources.subList(start, end).stream()
                    .map(source -> hasIds && random.nextInt(10) == 0 ? "" : source)
                    .toList();
            SourceBlocks blocks =
                    random.nextInt(4) == 0 ? appendSources(new SourceBlocks.Builder(), items) : encodeColumns(items);
            batches.add(hasIds ? stampWithIds(blocks, items, seqNo, random) : stampBatch(blocks, seqNo));
            seqNo = batches.getLast().getLastSeqNo() + (random.nextInt(10) == 0 ? 100 : 1);
        }
        return batches;
    }

    private static Batch stampWithIds(SourceBlocks blocks, List<String> items, long firstSeqNo, Random random) {
        RequestId requestId = RequestId.generate(1, random, 0, 1);
        boolean hasRejections = random.nextBoolean();
        BatchBuilder builder = new BatchBuilder(3, 7);
        builder.addBlocks(blocks);
        for (int index = 0; index < items.size(); index++) {
            if (index == 0 || !hasRejections || random.nextInt(20) != 0) {
                boolean isDelete = items.get(index).isEmpty();
                boolean hasId = isDelete || random.nextInt(4) == 0;
                builder.addOperation(
                        new Operation(
                                firstSeqNo + builder.getOperationCount(),
                                isDelete ? OperationType.DELETE : OperationType.INDEX,
                                hasId ? "id" + random.nextInt(100) : null,
                                random.nextInt(20) == 0 ? "route" : null,
                                hasId ? 1 + random.nextInt(3) : 1,
                                hasId ? random.nextInt(-1, 10) : Operation.NO_SEQ_NO,
                                requestId,
                                index),
                        index);
            }
        }
        return builder.build();
    }

    private static List<String> selectOperations(List<Batch> batches, LongPredicate seqNoFilter) {
        List<String> all = describeOperations(batches);
        List<String> selected = new ArrayList<>();
        int position = 0;
        for (Batch batch : batches) {
            for (int index = 0; index < batch.getOperationCount(); index++, position++) {
                if (seqNoFilter.test(batch.getSeqNo(index))) {
                    selected.add(all.get(position));
                }
            }
        }
        return selected;
    }

    @Test
    void sealsFiltersAndSlicesAnyBatches() {
        for (int seed = 0; seed < 60; seed++) {
            List<Batch> batches = generateBatches(seed);
            Batch sealed = wrapLazily(copyEncoding(BatchSealer.sealBatches(batches)));
            assertThat(sealed.isSealed()).isTrue();
            assertThat(sealed.getSources().hasColumnBlock()).as("seed=%d", seed).isTrue();
            assertThat(sealed.getSources().getSourceCount()).isEqualTo(sealed.getOperationCount());
            assertThat(describeOperations(List.of(sealed))).as("seed=%d", seed).isEqualTo(describeOperations(batches));
            assertThat(BatchSealer.hasSameOperations(sealed, batches))
                    .as("seed=%d", seed)
                    .isTrue();

            Random random = new Random(seed);
            int interval = 2 + random.nextInt(1 << random.nextInt(11));
            LongPredicate filter = seqNo -> seqNo % interval != 0;
            for (List<Batch> input : List.of(batches, List.of(sealed))) {
                Batch compacted = BatchSealer.sealBatches(input, filter);
                assertThat(describeOperations(List.of(compacted)))
                        .as("seed=%d", seed)
                        .isEqualTo(selectOperations(batches, filter));
                assertThat(compacted.getSources().getSourceCount()).isEqualTo(compacted.getOperationCount());
            }
            long from = random.nextLong(sealed.getFirstSeqNo() + 1, sealed.getLastSeqNo() + 1);
            long to = random.nextLong(from, sealed.getLastSeqNo() + 10);
            assertThat(describeOperations(List.of(BatchBuilder.sliceBatch(sealed, from, to))))
                    .as("seed=%d", seed)
                    .isEqualTo(selectOperations(batches, seqNo -> seqNo >= from && seqNo <= to));
        }
    }

    @Test
    void sealedLogsAreSmallAndDeterministic() {
        assertThat(readSources(SEALED_LOGS.getSources())).isEqualTo(LOGS);
        // The random note takes 30 bytes, and the trace id 8.
        assertThat(SEALED_LOGS.getEncodedLength() / (double) LOGS.size()).isLessThan(46);
        assertThat(SEALED_LOGS.getMetadataLength()).isLessThan(22 * LOG_BATCHES.size());
        assertThat(copyEncoding(BatchSealer.sealBatches(LOG_BATCHES))).isEqualTo(copyEncoding(SEALED_LOGS));
    }

    @Test
    void blocksOfManyValuesOrMuchTextEndEarly() {
        String padding = "x".repeat(4000);
        List<IntFunction<String>> shapes =
                List.of(_ -> "{\"a\":[" + "1,".repeat(999) + "1]}", index -> "{\"a\":\"" + index + padding + "\"}");
        for (IntFunction<String> shape : shapes) {
            List<String> sources = IntStream.range(0, 2500).mapToObj(shape).toList();
            SourceBlocks sealed =
                    BatchSealer.sealBatches(stampRequests(sources, 200)).getSources();
            assertThat(sealed.getBlock(0).columns()).isNotNull();
            assertThat(sealed.getBlock(0).sourceCount()).isBetween(1000, 2000);
            assertThat(readSources(sealed)).isEqualTo(sources);
        }
    }

    /** A block's limit counts a repeated value once, so a merge that expands them exceeds the encoder's heap. */
    @Test
    void repeatedLongValuesAfterDistinctOnesStayInADictionary() {
        String stackTrace = " at Service.run(Service.java:42)".repeat(120);
        // The distinct values are an eighth of all values, and then three quarters.
        for (int distinctCount : new int[] {300, 6000}) {
            List<String> sources = IntStream.range(0, distinctCount + 2000)
                    .mapToObj(index -> index < distinctCount ? "request " + index : stackTrace)
                    .map(message -> "{\"message\":\"" + message + "\"}")
                    .toList();
            SourceBlocks sealed =
                    BatchSealer.sealBatches(stampRequests(sources, 300)).getSources();
            assertThat(new TableReader().readTable(sealed, 0).table().countTextBytes())
                    .isLessThan(200_000);
            assertThat(sealed.getBlock(0).sourceCount()).isEqualTo(sources.size());
            assertThat(readSources(sealed)).isEqualTo(sources);
        }
    }

    @Test
    void aGetLoadsFewBytesAndAComparisonNone() {
        AtomicLong loadedBytes = new AtomicLong();
        byte[] encoded = copyEncoding(SEALED_LOGS);
        Batch lazy = Batch.wrapMetadata(encoded, 0, SEALED_LOGS.getMetadataLength(), (offset, length) -> {
            loadedBytes.addAndGet(length);
            return Arrays.copyOfRange(encoded, offset, offset + length);
        });
        assertThat(BatchSealer.hasSameOperations(lazy, LOG_BATCHES)).isTrue();
        assertThat(loadedBytes).hasValue(0);
        assertThat(new SourceReader().seek(lazy, 40_000).toByteArray())
                .asString(ISO_8859_1)
                .isEqualTo(LOGS.get(40_000));
        assertThat(loadedBytes).hasValueLessThan(48 << 10);
    }

    @Test
    void aSliceKeepsTheBlocksWithinItsRange() {
        Batch slice = BatchBuilder.sliceBatch(SEALED_LOGS, 31_000, 65_000);
        assertThat(readSources(slice.getSources())).isEqualTo(LOGS.subList(31_000, 65_001));
        assertThat(slice.getSources().getBlock(1).checksum())
                .isEqualTo(SEALED_LOGS.getSources().getBlock(1).checksum());
    }

    @Test
    void anotherSourceOrOperationIsNotTheSame() {
        List<String> sources = new ArrayList<>(LOGS.subList(0, 3000));
        List<Batch> batches = stampRequests(sources, 1000);
        Batch sealed = BatchSealer.sealBatches(batches);
        assertThat(BatchSealer.hasSameOperations(sealed, batches.subList(0, 2))).isFalse();
        assertThat(BatchSealer.hasSameOperations(sealed, LOG_BATCHES.subList(0, 4)))
                .isFalse();
        assertThat(BatchSealer.hasSameOperations(sealed, stampRequests(sources, 1500)))
                .isFalse();
        sources.set(1500, sources.set(1501, sources.get(1500)));
        assertThat(BatchSealer.hasSameOperations(sealed, stampRequests(sources, 1000)))
                .isFalse();
    }

    @Test
    void aDroppedSourceLeavesNoNameOrValueInTheDirectory() {
        List<String> sources = new ArrayList<>(LOGS.subList(0, 3000));
        sources.set(1500, sources.get(1500).replace("production\"", "secret-value\",\"secret-name\":1"));
        Batch sealed = BatchSealer.sealBatches(stampRequests(sources, 1000));
        assertThat(readDirectoryText(sealed)).contains("secret-value", "secret-name");
        assertThat(readDirectoryText(BatchSealer.sealBatches(List.of(sealed), seqNo -> seqNo != 1500)))
                .doesNotContain("secret");
    }

    private static String readDirectoryText(Batch batch) {
        WireReader block = batch.getSources().getBlock(0).openStoredBytes();
        block.skipBytes(ColumnBlock.HEADER_BYTES);
        return new String(Frames.readFrame(block, new byte[0]).getBuffer(), ISO_8859_1);
    }

    @Test
    void aBlockThatDecodesToOtherSourcesFallsBackToRows() {
        byte[] wrongBlock = encodeColumns(LOGS.subList(1, 1001)).getBlock(0).buffer();
        Batch sealed = BatchSealer.sealBatches(LOG_BATCHES.subList(0, 1), _ -> true, _ -> wrongBlock);
        assertThat(sealed.getSources().hasColumnBlock()).isFalse();
        assertThat(readSources(sealed.getSources())).isEqualTo(LOGS.subList(0, 1000));
    }

    /** The changed row is outside the smallest request, which is assembled, so that only the comparison by columns can find it. */
    @Test
    void aBlockThatDiffersInOneCharacterFallsBackToRows() {
        List<String> sources = LOGS.subList(0, 2100);
        List<Batch> batches = stampRequests(sources, 1000);
        assertThat(sealAs(batches, sources).getSources().hasColumnBlock()).isTrue();
        Random random = new Random(1);
        for (int offset = 0; offset < sources.getFirst().length(); offset += 1 + random.nextInt(3)) {
            List<String> altered = new ArrayList<>(sources);
            int row = random.nextInt(2000);
            StringBuilder source = new StringBuilder(sources.get(row));
            int position = Math.min(offset, source.length() - 1);
            source.setCharAt(position, source.charAt(position) == '1' ? '2' : '1');
            altered.set(row, source.toString());
            assertThat(sealAs(batches, altered).getSources().hasColumnBlock())
                    .as("%s", source)
                    .isFalse();
        }
    }

    /** The notes of the large requests are copied pages, those of 60 and 40 documents are inline, and 10 documents are rows. */
    @Test
    void aDifferenceInAnyOfUnevenRequestsFallsBackToRows() {
        int[] requestEnds = {2000, 2060, 4000, 4010, 6000, 6040};
        List<String> sources = LOGS.subList(0, 6040);
        List<Batch> batches = stampUnevenRequests(sources, requestEnds);
        assertThat(batches)
                .extracting(batch -> batch.getSources().hasColumnBlock())
                .containsExactly(true, true, true, false, true, true);
        assertThat(sealAs(batches, sources).getSources().hasColumnBlock()).isTrue();
        for (int end : requestEnds) {
            for (String field : List.of("\"note\":\"", "\"user\":\"")) {
                List<String> altered = new ArrayList<>(sources);
                altered.set(end - 1, sources.get(end - 1).replaceFirst(field + ".", field + "X"));
                assertThat(sealAs(batches, altered).getSources().hasColumnBlock())
                        .as("%s in row=%d", field, end - 1)
                        .isFalse();
            }
        }
    }

    private static List<Batch> stampUnevenRequests(List<String> sources, int[] requestEnds) {
        List<Batch> batches = new ArrayList<>();
        for (int index = 0, start = 0; index < requestEnds.length; start = requestEnds[index++]) {
            batches.add(stampBatch(encodeColumns(sources.subList(start, requestEnds[index])), start));
        }
        return batches;
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "{'a':1.5,'b':'x'} | {'a':1.50,'b':'x'}",
                "{'a':15,'b':'x'} | {'a':1.5,'b':'x'}",
                "{'a':1e3,'b':'x'} | {'a':1E3,'b':'x'}",
                "{'a':1,'b':'x'} | {'b':'x','a':1}",
                "{'a':1,'b':'x'} | {'a':1, 'b':'x'}",
                "{'a':1,'b':'x'} | {'a':1,'b':''}",
                "{'a':[1,2],'b':'x'} | {'a':[2,1],'b':'x'}",
                "{'a':1,'b':true} | {'a':1,'b':false}",
                "{'t':'2027-01-01T00:00:00Z'} | {'t':'2027-01-01 00:00:00Z'}",
                "{'t':'2027-01-01T00:00:00Z'} | {'t':'2027-01-01T00:00:00+00:00'}"
            })
    void aBlockWithAnotherSpellingFallsBackToRows(String original, String replacement) {
        String filler = "{\"other\":\"" + "x".repeat(100) + "\"}";
        List<String> sources = new ArrayList<>(Collections.nCopies(700, filler));
        sources.set(5, original.replace('\'', '"'));
        List<Batch> batches = stampRequests(sources, 400);
        assertThat(sealAs(batches, sources).getSources().hasColumnBlock()).isTrue();
        sources.set(5, replacement.replace('\'', '"'));
        assertThat(sealAs(batches, sources).getSources().hasColumnBlock()).isFalse();
    }

    /** Seals {@code batches} with an encoder that stores {@code sources} instead, in requests of the same sizes. */
    private static Batch sealAs(List<Batch> batches, List<String> sources) {
        List<Batch> requests = stampUnevenRequests(
                sources,
                batches.stream()
                        .mapToInt(batch -> (int) batch.getLastSeqNo() + 1)
                        .toArray());
        WireReader stored =
                BatchSealer.sealBatches(requests).getSources().getBlock(0).openStoredBytes();
        byte[] block = Arrays.copyOfRange(
                stored.getBuffer(), stored.getPosition(), stored.getPosition() + stored.getRemainingBytes());
        return BatchSealer.sealBatches(batches, _ -> true, _ -> block);
    }

    @Test
    void damagedInputIsNotSealed() {
        byte[] encoded = copyEncoding(LOG_BATCHES.getFirst());
        encoded[encoded.length - 10]++;
        assertThatThrownBy(() -> BatchSealer.sealBatches(List.of(wrapLazily(encoded))))
                .isInstanceOf(CorruptDataException.class);
    }
}
