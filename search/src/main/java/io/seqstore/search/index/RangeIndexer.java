package io.seqstore.search.index;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.mapping.DynamicField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.lucene.search.TaskExecutor;

/** Builds the segments for a range of sequence numbers, in parallel if it holds several batches. */
final class RangeIndexer {
    private static final int MIN_BATCH_OPERATIONS = 64;
    private static final int MAX_BATCH_OPERATIONS = 120_000;
    private static final int MAX_PARTS_PER_BATCH = 3;
    private static final int INITIAL_BYTES_PER_OPERATION = 2048;

    /** Leaves room for a range that is longer than one batch, and for arrays that double. */
    private static final double TARGET_MEMORY_RATIO = 0.6;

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
        setBatchOperationCount(resources.bufferBytes() / INITIAL_BYTES_PER_OPERATION);
    }

    int getBatchOperationCount() {
        return batchOperationCount;
    }

    /** Indexes the operations after {@code base}, up to {@code toSeqNo}. */
    Result indexRange(IndexSnapshot base, long toSeqNo, int threadCount, SegmentReferences references)
            throws IOException {
        long length = toSeqNo - base.maxSeqNo;
        double batchCount = (double) length / batchOperationCount;
        long partCount =
                Math.max(Math.round(batchCount), Math.clamp((long) (batchCount * MAX_PARTS_PER_BATCH), 1, threadCount));
        long partLength = Math.ceilDiv(length, partCount);
        List<Part> parts = new ArrayList<>();
        List<DynamicField> recordedFields = source.getRecordedFields();
        for (long first = base.maxSeqNo + 1; first <= toSeqNo; first += partLength) {
            parts.add(new Part(first, Math.min(toSeqNo, first + partLength - 1), recordedFields, references));
        }
        List<Result> results = new TaskExecutor(resources.helpers())
                .invokeAll(parts.stream()
                        .<Callable<Result>>map(part -> () -> indexPart(part, base.dynamicFields))
                        .toList());
        List<SegmentLeaf> segments = new ArrayList<>();
        LongArrayList deletedSeqNos = new LongArrayList();
        List<DynamicField> fields = base.dynamicFields;
        for (int index = 0; index < parts.size(); index++) {
            Result result = results.get(index);
            Part part = parts.get(index);
            int assumedCount = part.addRecordedFields(base.dynamicFields, part.firstSeqNo - 1)
                    .size();
            if (assumedCount == fields.size()) {
                fields = result.dynamicFields;
            } else if (result.dynamicFields.size() > assumedCount
                    || !DynamicField.isIndependentSuffix(fields, assumedCount)) {
                // The part would have been indexed differently with the fields that its predecessors added.
                for (SegmentLeaf discarded : result.segments) {
                    directory.deleteFile(discarded.getInfo().fileName());
                }
                result = indexPart(part, fields);
                fields = result.dynamicFields;
            }
            segments.addAll(result.segments);
            deletedSeqNos.addAll(result.deletedSeqNos);
        }
        return new Result(segments, deletedSeqNos, fields);
    }

    private record Part(
            long firstSeqNo, long lastSeqNo, List<DynamicField> recordedFields, SegmentReferences references) {
        /** Completes {@code fields} with those of dropped operations up to {@code seqNo}. */
        List<DynamicField> addRecordedFields(List<DynamicField> fields, long seqNo) {
            List<DynamicField> recorded = DynamicField.selectUpTo(recordedFields, seqNo);
            return recorded.size() > fields.size() ? recorded : fields;
        }
    }

    /** Builds one segment, or several if the memory limit is reached. */
    private Result indexPart(Part part, List<DynamicField> initialFields) throws IOException {
        OperationCursor cursor = new OperationCursor(source, part.firstSeqNo, part.lastSeqNo);
        List<SegmentLeaf> segments = new ArrayList<>();
        LongArrayList deletedSeqNos = new LongArrayList();
        List<DynamicField> fields = initialFields;
        while (cursor.hasOperation()) {
            try (SegmentBuilder builder = new SegmentBuilder(resources.bufferBytes())) {
                OperationParser parser =
                        new OperationParser(source::getRules, fields, part.recordedFields, builder, deletedSeqNos::add);
                long firstSeqNo = cursor.getNextSeqNo();
                int operationCount = parseOperations(cursor, parser, builder);
                fields = parser.getDynamicFields();
                if (2 * operationCount >= batchOperationCount || builder.getMemoryRatio() > TARGET_MEMORY_RATIO) {
                    setBatchOperationCount((long) (operationCount * TARGET_MEMORY_RATIO / builder.getMemoryRatio()));
                }
                if (builder.getDocumentCount() > 0) {
                    segments.add(part.references.addReference(directory.writeSegment(
                            builder.getDocumentCount(), firstSeqNo, cursor.getNextSeqNo() - 1, builder::writeFields)));
                }
            }
        }
        return new Result(segments, deletedSeqNos, part.addRecordedFields(fields, part.lastSeqNo));
    }

    private static int parseOperations(OperationCursor cursor, OperationParser parser, SegmentBuilder builder) {
        int operationCount = 0;
        do {
            cursor.parseNextOperation(parser);
            operationCount++;
        } while (builder.getMemoryRatio() < 1 && cursor.hasOperation());
        return operationCount;
    }

    private void setBatchOperationCount(long operationCount) {
        batchOperationCount = Math.clamp(operationCount, MIN_BATCH_OPERATIONS, MAX_BATCH_OPERATIONS);
    }
}
