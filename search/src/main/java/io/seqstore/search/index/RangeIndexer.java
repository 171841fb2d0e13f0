package io.seqstore.search.index;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.mapping.DynamicField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.search.TaskExecutor;

/** Builds the segments for a range of sequence numbers. A long range is divided among threads and other copies. */
final class RangeIndexer {
    private static final int MIN_BATCH_OPERATIONS = 64;
    private static final int MAX_BATCH_OPERATIONS = 120_000;
    private static final int MAX_PARTS_PER_BATCH = 4;
    private static final int INITIAL_BYTES_PER_OPERATION = 2048;

    /** Leaves room for a range that is longer than one batch, and for arrays that double. */
    private static final double TARGET_MEMORY_RATIO = 0.6;

    /** Limits the sources of a batch, relative to the buffer, while segments are too small to show their memory use. */
    private static final double MAX_SOURCE_RATIO = 0.5;

    /** The segments of a range, the versions that it superseded, and the dynamic fields at its end. */
    record Result(List<SegmentLeaf> segments, LongArrayList deletedSeqNos, List<DynamicField> dynamicFields) {}

    private final IndexDirectory directory;
    private final OperationSource source;
    private final IndexResources resources;
    private volatile int batchOperationCount;

    RangeIndexer(IndexDirectory directory, OperationSource source, IndexResources resources) {
        this.directory = directory;
        this.source = source;
        this.resources = resources;
        setBatchOperationCount((double) resources.bufferBytes() / INITIAL_BYTES_PER_OPERATION);
    }

    int getBatchOperationCount() {
        return batchOperationCount;
    }

    /** Accepts smaller segments in order to use {@code threadCount} local threads and {@code remotes}. */
    Result indexRange(RangeRequest range, int threadCount, List<RemoteBuilder> remotes, SegmentReferences references)
            throws IOException {
        List<RangeRequest> parts = splitRange(range, threadCount + remotes.size());
        List<Result> results = indexParts(parts, parts.size() > 1 ? remotes : List.of(), references);
        List<SegmentLeaf> segments = new ArrayList<>();
        LongArrayList deletedSeqNos = new LongArrayList();
        List<DynamicField> fields = parts.getFirst().initialFields();
        for (int index = 0; index < parts.size(); index++) {
            RangeRequest part = parts.get(index);
            Result result = results.get(index);
            int assumedCount = part.initialFields().size();
            if (assumedCount == fields.size()) {
                fields = result.dynamicFields;
            } else if (result.dynamicFields.size() > assumedCount
                    || assumedCount >= source.getLowestFieldLimit()
                    || !DynamicField.isIndependentSuffix(fields, assumedCount)) {
                // The part would have been indexed differently with the fields that its predecessors added.
                deleteFiles(result.segments);
                result = indexPart(new RangeRequest(part.firstSeqNo(), part.lastSeqNo(), fields), references);
                fields = result.dynamicFields;
            }
            segments.addAll(result.segments);
            deletedSeqNos.addAll(result.deletedSeqNos);
        }
        return new Result(segments, deletedSeqNos, fields);
    }

    /** Builds one segment on the calling thread, or several if the memory limit is reached. */
    Result indexPart(RangeRequest part, SegmentReferences references) throws IOException {
        OperationCursor cursor = new OperationCursor(source, part.firstSeqNo(), part.lastSeqNo());
        List<SegmentLeaf> segments = new ArrayList<>();
        LongArrayList deletedSeqNos = new LongArrayList();
        List<DynamicField> fields = part.initialFields();
        while (cursor.hasOperation()) {
            try (SegmentBuilder builder = new SegmentBuilder(resources.bufferBytes())) {
                OperationParser parser = new OperationParser(
                        source::getRules, fields, source.getRecordedFields(), builder, deletedSeqNos::add);
                long firstSeqNo = cursor.getNextSeqNo();
                adaptBatchSize(parseOperations(cursor, parser, builder), builder);
                fields = parser.getDynamicFields();
                if (builder.getDocumentCount() > 0) {
                    segments.add(references.addReference(directory.writeSegment(
                            builder.getDocumentCount(), firstSeqNo, cursor.getNextSeqNo() - 1, builder::writeFields)));
                }
            }
        }
        return new Result(segments, deletedSeqNos, addRecordedFields(fields, part.lastSeqNo()));
    }

    /** Stores the files of a range that another copy built. A failure of {@code files} leaves no file. */
    Result fetchRange(IndexedRange range, SegmentBytesSource files, SegmentReferences references) throws IOException {
        List<SegmentLeaf> segments = new ArrayList<>();
        try {
            for (SegmentFile file : range.files()) {
                segments.add(references.addReference(
                        directory.addSegment(file.info(), target -> files.copyFile(file, target))));
            }
        } catch (StoreException e) {
            deleteFiles(segments);
            throw e;
        }
        return new Result(segments, LongArrayList.from(range.deletedSeqNos()), range.dynamicFields());
    }

    void deleteFiles(List<SegmentLeaf> segments) throws IOException {
        for (SegmentLeaf segment : segments) {
            directory.deleteFile(segment.getInfo().fileName());
        }
    }

    private List<RangeRequest> splitRange(RangeRequest range, int threadCount) {
        long length = range.lastSeqNo() - range.firstSeqNo() + 1;
        double batchCount = (double) length / batchOperationCount;
        long partCount =
                Math.max(Math.round(batchCount), Math.clamp((long) (batchCount * MAX_PARTS_PER_BATCH), 1, threadCount));
        long partLength = Math.ceilDiv(length, partCount);
        List<RangeRequest> parts = new ArrayList<>();
        for (long first = range.firstSeqNo(); first <= range.lastSeqNo(); first += partLength) {
            parts.add(new RangeRequest(
                    first,
                    Math.min(range.lastSeqNo(), first + partLength - 1),
                    addRecordedFields(range.initialFields(), first - 1)));
        }
        return parts;
    }

    /** Assigns the parts round-robin, to this copy last, because it also merges. */
    private List<Result> indexParts(List<RangeRequest> parts, List<RemoteBuilder> remotes, SegmentReferences references)
            throws IOException {
        Result[] results = new Result[parts.size()];
        int copyCount = remotes.size() + 1;
        try (ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, parts.size())
                    .filter(index -> index % copyCount < remotes.size())
                    .forEach(index -> requests.execute(() -> {
                        RemoteBuilder remote = remotes.get(index % copyCount);
                        try {
                            results[index] = fetchRange(remote.buildRange(parts.get(index)), remote, references);
                        } catch (IOException | StoreException _) {
                            // The part is indexed here instead, which reports any local failure.
                        }
                    }));
            indexLocally(parts, index -> index % copyCount == remotes.size(), results, references);
        }
        indexLocally(parts, index -> results[index] == null, results, references);
        return List.of(results);
    }

    private void indexLocally(
            List<RangeRequest> parts, IntPredicate selector, Result[] results, SegmentReferences references)
            throws IOException {
        new TaskExecutor(resources.helpers())
                .invokeAll(IntStream.range(0, parts.size())
                        .filter(selector)
                        .<Callable<Result>>mapToObj(
                                index -> () -> results[index] = indexPart(parts.get(index), references))
                        .toList());
    }

    /** Completes {@code fields} with those of dropped operations up to {@code seqNo}. */
    private List<DynamicField> addRecordedFields(List<DynamicField> fields, long seqNo) {
        List<DynamicField> recorded = DynamicField.selectUpTo(source.getRecordedFields(), seqNo);
        return recorded.size() > fields.size() ? recorded : fields;
    }

    private static int parseOperations(OperationCursor cursor, OperationParser parser, SegmentBuilder builder) {
        int operationCount = 0;
        do {
            cursor.parseNextOperation(parser);
            operationCount++;
        } while (builder.getMemoryRatio() < 1 && cursor.hasOperation());
        return operationCount;
    }

    private void adaptBatchSize(int operationCount, SegmentBuilder builder) {
        if (2 * operationCount >= batchOperationCount || builder.getMemoryRatio() > TARGET_MEMORY_RATIO) {
            setBatchOperationCount(operationCount * TARGET_MEMORY_RATIO / builder.getMemoryRatio());
        } else if (operationCount >= MIN_BATCH_OPERATIONS) {
            double sourceRatio = (double) builder.getSourceBytes() / resources.bufferBytes();
            setBatchOperationCount(Math.min(batchOperationCount, operationCount * MAX_SOURCE_RATIO / sourceRatio));
        }
    }

    private void setBatchOperationCount(double operationCount) {
        batchOperationCount = Math.clamp((long) operationCount, MIN_BATCH_OPERATIONS, MAX_BATCH_OPERATIONS);
    }
}
