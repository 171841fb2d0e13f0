package io.seqstore.common.batch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/** Builds and reads batches for the tests of column blocks. A character of a source is a byte. */
final class ColumnBatches {
    private ColumnBatches() {}

    /** Returns logs with a constant, correlated pod fields, ids, templated messages, and text without templates. */
    static List<String> generateLogs(int count, long seed) {
        Random random = new Random(seed);
        List<String> sources = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int pod = index / 40 % 97;
            StringBuilder note = new StringBuilder();
            random.ints(50, 'a', 'z').forEach(letter -> note.append(letter == 'q' ? ' ' : (char) letter));
            sources.add(("{\"@timestamp\":\"%s\",\"env\":\"production\",\"pod\":{\"name\":\"pod-%d\",\"uid\":\"%s\"},"
                            + "\"trace\":\"%016x\",\"user\":\"user-%d\",\"bytes\":%d,\"note\":\"%s\","
                            + "\"message\":\"connection %d closed by the peer after %d ms\"}")
                    .formatted(
                            Instant.ofEpochMilli(1_800_000_000_000L + index),
                            pod,
                            UUID.nameUUIDFromBytes(new byte[] {(byte) pod}),
                            random.nextLong(),
                            random.nextInt(3000),
                            random.nextInt(5000),
                            note,
                            index,
                            random.nextInt(1000)));
        }
        return sources;
    }

    static SourceBlocks appendSources(SourceAppender appender, List<String> sources) {
        sources.forEach(source -> appender.addSource(source.getBytes(ISO_8859_1), 0, source.length()));
        return appender.build();
    }

    static SourceBlocks encodeColumns(List<String> sources) {
        return appendSources(SourceAppender.ofColumns(countBytes(sources), null), sources);
    }

    static long countBytes(List<String> sources) {
        return sources.stream().mapToLong(String::length).sum();
    }

    /** Returns one request of generated ids. */
    static Batch stampBatch(SourceBlocks sources, long firstSeqNo) {
        RequestId requestId = RequestId.generate(1_800_000_000_000L, new Random(firstSeqNo), 0, 1);
        BatchBuilder builder = new BatchBuilder(3, 7);
        builder.addBlocks(sources);
        for (int index = 0; index < sources.getSourceCount(); index++) {
            builder.addOperation(
                    new Operation(
                            firstSeqNo + index,
                            OperationType.INDEX,
                            null,
                            null,
                            1,
                            Operation.NO_SEQ_NO,
                            requestId,
                            index),
                    index);
        }
        return builder.build();
    }

    static List<Batch> stampRequests(List<String> sources, int requestSize) {
        List<Batch> batches = new ArrayList<>();
        for (int start = 0; start < sources.size(); start += requestSize) {
            batches.add(stampBatch(
                    encodeColumns(sources.subList(start, Math.min(sources.size(), start + requestSize))), start));
        }
        return batches;
    }

    static byte[] copyEncoding(Batch batch) {
        return Arrays.copyOfRange(batch.getBuffer(), batch.getOffset(), batch.getOffset() + batch.getEncodedLength());
    }

    static Batch wrapLazily(byte[] encoded) {
        return Batch.wrapMetadata(
                encoded,
                0,
                Batch.peekMetadataLength(encoded, 0),
                (offset, length) -> Arrays.copyOfRange(encoded, offset, offset + length));
    }

    static String readSource(SourceReader reader, SourceBlocks sources, int sourceIndex) {
        return new String(reader.seek(sources, sourceIndex).toByteArray(), ISO_8859_1);
    }

    static List<String> readSources(SourceBlocks sources) {
        SourceReader reader = new SourceReader();
        return IntStream.range(0, sources.getSourceCount())
                .mapToObj(index -> readSource(reader, sources, index))
                .toList();
    }

    /** Returns each operation with its source. */
    static List<String> describeOperations(List<Batch> batches) {
        SourceReader reader = new SourceReader();
        List<String> operations = new ArrayList<>();
        for (Batch batch : batches) {
            for (int index = 0; index < batch.getOperationCount(); index++) {
                operations.add(batch.getOperation(index)
                        + (batch.getType(index) == OperationType.DELETE
                                ? ""
                                : readSource(reader, batch.getSources(), batch.getSourceIndex(index))));
            }
        }
        return operations;
    }
}
