package io.seqstore.search.index;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.search.index.build.BuildIsolation;
import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.document.TypeSelector;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.index.tail.TailLeaf;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldProposal;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.RefCount;
import org.jspecify.annotations.Nullable;

/**
 * The operations after the last segment, in a builder that is searched in place and written once. One thread at a time
 * uses it. It must be discarded if a method throws or {@link #appendOperations} returns false; a version stays valid
 * while a snapshot has it. If it is not closed, only the reuse of its arrays is lost.
 */
final class OpenTail implements Closeable {
    /**
     * What a view needs of the tail.
     *
     * @param leaf null if the tail has no document
     * @param deletedSeqNos the versions that the tail superseded, in its order
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Version(@Nullable TailLeaf leaf, long lastSeqNo, long[] deletedSeqNos, long heapBytes) {
        void releasePostings() {
            if (leaf != null) {
                leaf.releasePostings();
            }
        }
    }

    /** An append may add this much without a reservation, so that a usual refresh depends on no other work. */
    private static final long UNRESERVED_GROWTH_BYTES = 1 << 20;

    private final OperationSource source;
    private final TypeVerifier verifier;
    private final SegmentBuilder builder;

    /** One for this object, and one for each open leaf. */
    private final RefCount<SegmentBuilder> arrayReferences;

    private final long firstSeqNo;
    private final IndexResources resources;
    private final LongArrayList deletedSeqNos = new LongArrayList();
    private final String name =
            "tail-" + Long.toHexString(ThreadLocalRandom.current().nextLong());

    /** Has every dynamic field that the builder has. */
    private DynamicFields assumedFields = DynamicFields.EMPTY;

    private boolean hasUntypedValues;
    private int operationCount;
    private Version version;

    OpenTail(long firstSeqNo, OperationSource source, TypeVerifier verifier, IndexResources resources) {
        this.firstSeqNo = firstSeqNo;
        this.resources = resources;
        this.source = source;
        this.verifier = verifier;
        builder = SegmentBuilder.createReadable(resources.bufferBytes());
        arrayReferences = new RefCount<>(builder) {
            @Override
            protected void release() {
                version.releasePostings();
                get().releaseArrays();
                resources.retainedTailBytes().accept(-version.heapBytes);
            }
        };
        version = new Version(null, firstSeqNo - 1, new long[0], 0);
    }

    int getDocumentCount() {
        return builder.getDocumentCount();
    }

    Version getVersion() {
        return version;
    }

    /**
     * Appends the operations up to {@code toSeqNo}, and has their new fields decided. Past {@code requiredSeqNo}, it stops at
     * the memory limit, before a document that may exceed it (a tail outlives the lock under which a builder takes those), and once
     * {@link BuildMemory} has no room for its growth, which the budget of tails counts only afterwards. Returns false if the tail assumes a field that the index does not have.
     */
    boolean appendOperations(long requiredSeqNo, long toSeqNo) throws IOException {
        // Read in this order, so that a catalog without a decision means that no more are requested.
        boolean proposing = source.canDecideFields();
        DynamicFieldsBuilder fields = new DynamicFieldsBuilder(source.getCatalog());
        DynamicFields decidedFields = fields.getCatalog().getDynamicFields();
        if (!decidedFields.equals(assumedFields) && !decidedFields.includes(assumedFields)) {
            return false;
        }
        assumedFields = decidedFields;
        TypeSelector types = new TypeSelector(fields, proposing);
        try (SegmentBuilder _ = builder.reopen();
                BuildMemory.GrowingReservation growth = selectGrowthMemory().createGrowingReservation()) {
            captureVersion(parseOperations(types, requiredSeqNo, toSeqNo, growth));
        }
        hasUntypedValues |= types.hasFoundUntypedValue();
        if (version.leaf != null) {
            verifier.recordLocalSegment(version.leaf, hasUntypedValues);
        }
        return confirmProposals(types.getProposals());
    }

    /** Writes the documents as a segment, if there are any. The tail cannot be used afterwards. */
    RangeIndexer.Result writeSegment(IndexDirectory directory, RangeIndexer indexer, SegmentReferences references)
            throws IOException {
        List<SegmentLeaf> segments = new ArrayList<>();
        try (Closeable _ = resources.buildMemory().reserveBytes(builder.limitMemoryForWriting());
                SegmentBuilder _ = builder.reopen()) {
            indexer.adaptBatchSize(operationCount, builder);
            if (builder.getDocumentCount() > 0) {
                indexer.counters.writtenSegmentCount.incrementAndGet();
                segments.add(references.addReference(directory.writeSegment(
                        builder.getDocumentCount(), firstSeqNo, version.lastSeqNo, builder::writeFieldsWithinLimit)));
                verifier.recordLocalSegment(segments.getFirst(), hasUntypedValues);
            }
        }
        return new RangeIndexer.Result(segments, deletedSeqNos, List.of());
    }

    /** As {@link #writeSegment}, without a file. */
    void discardSegment() throws IOException {
        try (SegmentBuilder _ = builder.reopen()) {
            if (builder.getDocumentCount() > 0) {
                SegmentWriter writer = new SegmentWriter(OutputStream.nullOutputStream());
                builder.writeFields(writer);
                writer.finishSegment();
            }
        }
    }

    @Override
    public void close() throws IOException {
        resources.retainedTailBytes().accept(version.heapBytes);
        IOUtils.close(version.leaf, arrayReferences::decRef);
    }

    private BuildMemory selectGrowthMemory() {
        return BuildIsolation.isActive()
                ? new BuildMemory(BuildIsolation.getBufferBytes(resources.bufferBytes()))
                : resources.buildMemory();
    }

    /** Returns the last sequence number that the tail now covers. */
    private long parseOperations(
            TypeSelector types, long requiredSeqNo, long toSeqNo, BuildMemory.GrowingReservation growth) {
        long unreservedBytes = builder.getUsedBytes() + UNRESERVED_GROWTH_BYTES;
        OperationParser parser = new OperationParser(source::getMapping, types, builder, deletedSeqNos::add)
                .withTimestampEstimates(source.estimatesTimestamps());
        OperationCursor cursor = new OperationCursor(source, version.lastSeqNo + 1, toSeqNo);
        while (cursor.hasOperation()) {
            if (cursor.peekSeqNo() <= requiredSeqNo) {
                cursor.parseNextOperation(parser);
            } else if (!growth.tryGrowTo(builder.getUsedBytes() - unreservedBytes)
                    || !cursor.tryParseNextOperation(parser, builder.getMaxNextSourceBytes())) {
                break;
            }
            operationCount++;
        }
        parser.flushDocuments();
        return cursor.hasOperation() ? cursor.peekSeqNo() - 1 : toSeqNo;
    }

    private void captureVersion(long lastSeqNo) throws IOException {
        Version previous = version;
        long[] allDeletions = deletedSeqNos.toArray();
        TailLeaf leaf = null;
        if (builder.getDocumentCount() > 0) {
            arrayReferences.incRef();
            leaf = new TailLeaf(
                    new SegmentInfo(name, builder.getDocumentCount(), firstSeqNo, lastSeqNo),
                    builder.captureFields(),
                    previous.leaf,
                    Arrays.copyOfRange(allDeletions, previous.deletedSeqNos.length, allDeletions.length),
                    arrayReferences::decRef);
        }
        version = new Version(leaf, lastSeqNo, allDeletions, builder.estimateCapturedBytes());
        IOUtils.close(previous.leaf);
    }

    private boolean confirmProposals(List<FieldProposal> proposals) {
        if (proposals.isEmpty()) {
            return true;
        }
        source.decideFields(proposals);
        DynamicFieldsBuilder decided = new DynamicFieldsBuilder(source.getCatalog());
        assumedFields = decided.getCatalog().getDynamicFields();
        return proposals.stream().allMatch(decided::confirmsProposal);
    }
}
