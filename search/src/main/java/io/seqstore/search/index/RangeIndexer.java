package io.seqstore.search.index;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.build.BuildIsolation;
import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.document.TypeSelector;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldProposal;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.search.TaskExecutor;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOSupplier;

/** Builds the segments for a range of sequence numbers. A long range is divided among threads and other copies. */
final class RangeIndexer {
    private static final int MIN_BATCH_OPERATIONS = 64;

    /** Above a coordinator's turn of 200,000 generated ids and the bulks that end it, so that a turn becomes one segment. */
    private static final int MAX_BATCH_OPERATIONS = 230_000;

    private static final int MAX_PARTS_PER_BATCH = 4;
    private static final int INITIAL_BYTES_PER_OPERATION = 2048;

    /** Leaves room for a range that is longer than one batch, and for arrays that double. */
    private static final double TARGET_MEMORY_RATIO = 0.6;

    /** Limits the sources of a batch, relative to the buffer, while segments are too small to show their memory use. */
    private static final double MAX_SOURCE_RATIO = 0.5;

    /** The segments of a range, the versions that it superseded, and the undecided fields that it assumes. */
    record Result(List<SegmentLeaf> segments, LongArrayList deletedSeqNos, List<FieldProposal> proposals) {}

    final WorkCounters counters = new WorkCounters();

    private final IndexDirectory directory;
    private final OperationSource source;
    private final IndexResources resources;
    private final TypeVerifier verifier;
    private volatile int batchOperationCount;

    RangeIndexer(IndexDirectory directory, OperationSource source, IndexResources resources, TypeVerifier verifier) {
        this.verifier = verifier;
        this.directory = directory;
        this.source = source;
        this.resources = resources;
        setBatchOperationCount((double) resources.bufferBytes() / INITIAL_BYTES_PER_OPERATION);
    }

    IndexResources getResources() {
        return resources;
    }

    /** Returns the length below which a range is not divided further among threads. */
    int getMinPartOperationCount() {
        return batchOperationCount / MAX_PARTS_PER_BATCH;
    }

    int getBatchOperationCount() {
        return batchOperationCount;
    }

    /**
     * Builds segments that assume no undecided field. It accepts smaller ones in order to use {@code threadCount} local
     * threads and {@code remotes}.
     */
    Result indexRange(RangeRequest range, int threadCount, List<RemoteBuilder> remotes, SegmentReferences references)
            throws IOException {
        List<RangeRequest> parts = splitRange(range, threadCount + remotes.size());
        return confirmParts(
                parts, indexParts(parts, parts.size() > 1 ? remotes : List.of(), references), _ -> true, references);
    }

    /** As {@link #indexRange}, for the operations with the ascending {@code seqNos} only. */
    List<SegmentLeaf> indexDocuments(RangeRequest range, long[] seqNos, SegmentReferences references)
            throws IOException {
        LongPredicate filter = seqNo -> Arrays.binarySearch(seqNos, seqNo) >= 0;
        Result[] results = {indexPart(range, filter, source.canDecideFields(), references)};
        return confirmParts(List.of(range), results, filter, references).segments;
    }

    /** Builds one segment on the calling thread, or several if the memory limit is reached. */
    Result indexPart(RangeRequest part, SegmentReferences references) throws IOException {
        return indexPart(part, _ -> true, source.canDecideFields(), references);
    }

    private Result indexPart(RangeRequest part, LongPredicate filter, boolean proposing, SegmentReferences references)
            throws IOException {
        OperationCursor cursor = new OperationCursor(source, part.firstSeqNo(), part.lastSeqNo(), filter);
        List<SegmentLeaf> segments = new ArrayList<>();
        LongArrayList deletedSeqNos = new LongArrayList();
        TypeSelector types = new TypeSelector(new DynamicFieldsBuilder(source.getCatalog()), proposing);
        boolean isolated = BuildIsolation.isActive();
        long bufferBytes = isolated ? BuildIsolation.getBufferBytes(resources.bufferBytes()) : resources.bufferBytes();
        while (cursor.hasOperation()) {
            try (Closeable _ = isolated ? null : resources.buildMemory().reserveBytes(bufferBytes);
                    SegmentBuilder builder = new SegmentBuilder(bufferBytes)) {
                OperationParser parser = new OperationParser(source::getMapping, types, builder, deletedSeqNos::add)
                        .withTimestampEstimates(source.estimatesTimestamps());
                long firstSeqNo = cursor.getNextSeqNo();
                adaptBatchSize(parseOperations(cursor, parser, builder), builder);
                if (builder.getDocumentCount() > 0) {
                    counters.parsedDocumentCount.addAndGet(builder.getDocumentCount());
                    counters.writtenSegmentCount.incrementAndGet();
                    segments.add(references.addReference(directory.writeSegment(
                            builder.getDocumentCount(),
                            firstSeqNo,
                            cursor.getNextSeqNo() - 1,
                            builder::writeFieldsWithinLimit)));
                    verifier.recordLocalSegment(segments.getLast(), types.hasFoundUntypedValue());
                }
            }
        }
        return new Result(segments, deletedSeqNos, types.getProposals());
    }

    /**
     * Has the proposals of all parts decided, and indexes each part again that assumed another outcome. Every round
     * either adds a field to the index or is the last, because a part without proposals is always valid.
     */
    private Result confirmParts(
            List<RangeRequest> parts, Result[] results, LongPredicate filter, SegmentReferences references)
            throws IOException {
        for (List<FieldProposal> proposals = collectProposals(results);
                !proposals.isEmpty();
                proposals = collectProposals(results)) {
            source.decideFields(proposals);
            // Read in this order, so that a catalog without the decisions means that no more are requested.
            boolean proposing = source.canDecideFields();
            DynamicFieldsBuilder decided = new DynamicFieldsBuilder(source.getCatalog());
            for (int index = 0; index < results.length; index++) {
                Result result = results[index];
                if (result.proposals.stream().allMatch(decided::confirmsProposal)) {
                    results[index] = new Result(result.segments, result.deletedSeqNos, List.of());
                } else {
                    deleteFiles(result.segments);
                    results[index] = null;
                }
            }
            indexLocally(
                    parts,
                    index -> results[index] == null,
                    results,
                    part -> indexPart(part, filter, proposing, references));
        }
        Result combined = new Result(new ArrayList<>(), new LongArrayList(), List.of());
        for (Result result : results) {
            combined.segments.addAll(result.segments);
            combined.deletedSeqNos.addAll(result.deletedSeqNos);
        }
        return combined;
    }

    /** Keeps sequence order: the timestamps of a part are raised to those of its predecessors. */
    private static List<FieldProposal> collectProposals(Result[] results) {
        List<FieldProposal> proposals = new ArrayList<>();
        long timestampMillis = 0;
        for (Result result : results) {
            for (FieldProposal proposal : result.proposals) {
                timestampMillis = Math.max(timestampMillis, proposal.timestampMillis());
                proposals.add(
                        new FieldProposal(proposal.field(), proposal.type(), proposal.container(), timestampMillis));
            }
        }
        return proposals;
    }

    /** Stores the files of a range that another copy built. A failure of {@code files} leaves no file. */
    private Result fetchRange(IndexedRange range, SegmentBytesSource files, SegmentReferences references)
            throws IOException {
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
        return new Result(segments, LongArrayList.from(range.deletedSeqNos()), range.proposals());
    }

    /** A build that lacks a mapping version is retried without reopening the index, so it must leave no file. */
    <T> T buildSegments(SegmentReferences references, IOSupplier<T> build) throws IOException {
        try {
            return build.get();
        } catch (StoreException e) {
            deleteFiles(references.getSegments());
            throw e;
        }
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
            parts.add(new RangeRequest(first, Math.min(range.lastSeqNo(), first + partLength - 1)));
        }
        return parts;
    }

    /**
     * Returns whether all copies build the same segments for {@code part}. Below the end of a compaction, one that has compacted less
     * would index versions whose deletes this copy has dropped.
     */
    boolean isShareable(RangeRequest part) {
        return part.firstSeqNo() > source.getCompactedSeqNo();
    }

    /** Assigns the shareable parts round-robin, to this copy last, because it also merges. */
    private Result[] indexParts(List<RangeRequest> parts, List<RemoteBuilder> remotes, SegmentReferences references)
            throws IOException {
        Result[] results = new Result[parts.size()];
        int copyCount = remotes.size() + 1;
        IntPredicate isRemote = index -> index % copyCount < remotes.size() && isShareable(parts.get(index));
        try (ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, parts.size())
                    .filter(isRemote)
                    .forEach(index -> requests.execute(() -> {
                        RemoteBuilder remote = remotes.get(index % copyCount);
                        try {
                            results[index] = fetchRange(remote.buildRange(parts.get(index)), remote, references);
                        } catch (IOException | StoreException _) {
                            // The part is indexed here instead, which reports any local failure.
                        }
                    }));
            indexLocally(parts, isRemote.negate(), results, part -> indexPart(part, references));
        }
        indexLocally(parts, index -> results[index] == null, results, part -> indexPart(part, references));
        return results;
    }

    private void indexLocally(
            List<RangeRequest> parts, IntPredicate selector, Result[] results, IOFunction<RangeRequest, Result> indexer)
            throws IOException {
        new TaskExecutor(resources.helpers())
                .invokeAll(IntStream.range(0, parts.size())
                        .filter(selector)
                        .<Callable<Result>>mapToObj(index -> () -> results[index] = indexer.apply(parts.get(index)))
                        .toList());
    }

    private static int parseOperations(OperationCursor cursor, OperationParser parser, SegmentBuilder builder) {
        cursor.parseNextOperation(parser);
        int operationCount = 1;
        while (cursor.hasOperation() && cursor.tryParseNextOperation(parser, builder.getMaxNextSourceBytes())) {
            operationCount++;
        }
        parser.flushDocuments();
        return operationCount;
    }

    void adaptBatchSize(int operationCount, SegmentBuilder builder) {
        if (2 * operationCount >= batchOperationCount || builder.getMemoryRatio() > TARGET_MEMORY_RATIO) {
            setBatchOperationCount(operationCount * TARGET_MEMORY_RATIO / builder.getMemoryRatio());
        } else if (operationCount >= MIN_BATCH_OPERATIONS) {
            double sourceRatio = (double) builder.getSourceBytes() / resources.bufferBytes();
            setBatchOperationCount(Math.min(batchOperationCount, operationCount * MAX_SOURCE_RATIO / sourceRatio));
        }
    }

    void setBatchOperationCount(double operationCount) {
        batchOperationCount = Math.clamp((long) operationCount, MIN_BATCH_OPERATIONS, MAX_BATCH_OPERATIONS);
    }
}
