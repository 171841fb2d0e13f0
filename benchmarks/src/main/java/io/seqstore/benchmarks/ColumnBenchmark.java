package io.seqstore.benchmarks;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.TableReader;
import io.seqstore.common.batch.TableReader.SourceTable;
import io.seqstore.common.column.ByteStrings;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.JsonValidator;
import io.seqstore.common.column.LineSplitter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Measures the size and thread CPU time of row blocks, column blocks and a sealed batch, alternately, on the first 200,000 lines
 * of a file. Arguments: the NDJSON file, documents per request, rounds. It prints the range of the later half of the rounds.
 */
public final class ColumnBenchmark {
    private static final int MAX_DOCUMENT_COUNT = 200_000;
    private static final int GET_COUNT = 500;

    private final List<byte[]> bodies = new ArrayList<>();
    private final Map<String, List<Double>> results = new LinkedHashMap<>();
    private final Random random = new Random(1);
    private int documentCount;
    private long loadedBytes;
    private long loadCount;

    private ColumnBenchmark(Path file, int requestDocumentCount) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(256 << 20);
            for (int start = 0, end = 0; end < content.length && documentCount < MAX_DOCUMENT_COUNT; end++) {
                if (content[end] == '\n' && ++documentCount % requestDocumentCount == 0) {
                    bodies.add(Arrays.copyOfRange(content, start, end + 1 + ByteStrings.PADDING_BYTES));
                    start = end + 1;
                }
            }
        }
        documentCount = bodies.size() * requestDocumentCount;
    }

    public static void main(String[] arguments) throws IOException {
        ColumnBenchmark benchmark = new ColumnBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
            benchmark.runRound();
        }
        benchmark.results.forEach((name, values) -> {
            List<Double> sorted =
                    values.stream().skip(values.size() / 2).sorted().toList();
            System.out.printf("%-44s %9.3f %9.3f%n", name, sorted.getFirst(), sorted.getLast());
        });
    }

    private void runRound() {
        List<Batch> rows = measureMicros("rows: validate and encode", documentCount, () -> encodeBodies(false));
        List<Batch> columns = measureMicros("columns: validate and encode", documentCount, () -> encodeBodies(true));
        Batch sealed = measureMicros("sealed: encode", documentCount, () -> BatchSealer.sealBatches(columns));
        if (!measureMicros("sealed: compare", documentCount, () -> BatchSealer.hasSameOperations(sealed, columns))) {
            throw new IllegalStateException(sealed + " differs from its input");
        }
        measureReads("rows", rows);
        measureReads("columns", columns);
        measureReads("sealed", List.of(sealed));
    }

    private List<Batch> encodeBodies(boolean hasColumns) {
        List<Batch> batches = new ArrayList<>();
        long seqNo = 0;
        for (byte[] body : bodies) {
            int length = body.length - ByteStrings.PADDING_BYTES;
            batches.add(stampBatch(hasColumns ? encodeColumns(body, length) : encodeRows(body, length), seqNo));
            seqNo = batches.getLast().getLastSeqNo() + 1;
        }
        return batches;
    }

    private static SourceBlocks encodeRows(byte[] body, int length) {
        SourceAppender sources = new SourceBlocks.Builder(length);
        JsonValidator validator = new JsonValidator(body, length, true);
        for (int start = 0; start < length; ) {
            int end = validator.validateDocument(start);
            sources.addSource(body, start, end - start);
            start = end + 1;
        }
        return sources.build();
    }

    private static SourceBlocks encodeColumns(byte[] body, int length) {
        LineSplitter splitter = new LineSplitter(body, 0, length);
        IntArrayList lineStarts = IntArrayList.from(0);
        for (int start = 0; start < length; lineStarts.add(start)) {
            start = splitter.validateDocument(start) + 1;
        }
        SourceAppender sources = SourceAppender.ofColumns(length, splitter.build());
        for (int line = 0; line + 1 < lineStarts.size(); line++) {
            sources.addSource(body, lineStarts.get(line), lineStarts.get(line + 1) - 1 - lineStarts.get(line));
        }
        return sources.build();
    }

    private Batch stampBatch(SourceBlocks sources, long firstSeqNo) {
        RequestId requestId = RequestId.generate(1, random, 0, 1);
        BatchBuilder builder = new BatchBuilder(1, 0);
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

    private void measureReads(String name, List<Batch> batches) {
        addResult(
                name + ": bytes",
                batches.stream().mapToDouble(Batch::getEncodedLength).sum() / documentCount);
        List<Batch> lazyBatches = batches.stream().map(this::wrapLazily).toList();
        loadedBytes = 0;
        loadCount = 0;
        measureMicros(name + ": get", GET_COUNT, () -> {
            for (int count = 0; count < GET_COUNT; count++) {
                Batch batch = lazyBatches.get(random.nextInt(batches.size()));
                new SourceReader().seek(batch, random.nextInt(batch.getOperationCount()));
            }
            return true;
        });
        addResult(name + ": get, KiB loaded", loadedBytes / 1024.0 / GET_COUNT);
        addResult(name + ": get, ranges loaded", (double) loadCount / GET_COUNT);
        measureMicros(name + ": read every source", documentCount, () -> {
            SourceReader reader = new SourceReader();
            for (Batch batch : lazyBatches) {
                for (int index = 0; index < batch.getOperationCount(); index++) {
                    reader.seek(batch, index);
                }
            }
            return reader;
        });
        measureMicros(name + ": read every column", documentCount, () -> readColumns(lazyBatches, Integer.MAX_VALUE));
        loadedBytes = 0;
        measureMicros(name + ": read the first column", documentCount, () -> readColumns(lazyBatches, 1));
        addResult(name + ": read the first column, bytes loaded", (double) loadedBytes / documentCount);
    }

    private static long readColumns(List<Batch> batches, int maxColumnCount) {
        TableReader reader = new TableReader();
        long valueCount = 0;
        for (Batch batch : batches) {
            for (int sourceIndex = 0; sourceIndex < batch.getOperationCount(); ) {
                SourceTable sources = reader.readTable(batch.getSources(), sourceIndex);
                ColumnTable table = sources.table();
                for (int column = 0;
                        column < Math.min(maxColumnCount, table.getSchema().getColumnCount());
                        column++) {
                    valueCount += table.getColumn(column).getValueCount();
                }
                sourceIndex = sources.getEndSourceIndex();
            }
        }
        return valueCount;
    }

    private Batch wrapLazily(Batch batch) {
        return Batch.wrapMetadata(batch.getBuffer(), 0, batch.getMetadataLength(), (offset, length) -> {
            loadedBytes += length;
            loadCount++;
            return Arrays.copyOfRange(batch.getBuffer(), offset, offset + length);
        });
    }

    private <T> T measureMicros(String name, int count, Supplier<T> task) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        T result = task.get();
        addResult(
                name + ", us",
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3 / count);
        return result;
    }

    private void addResult(String name, double value) {
        results.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    }
}
