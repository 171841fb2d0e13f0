package io.seqstore.search.index;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.MappingBudget;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.ArchivedSegment;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.MappedReads;
import io.seqstore.search.index.segment.RemoteMapping;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.ReaderUtil;

/**
 * The search index of an archived shard: its segments, as they are, one after the other in a blob. Thread-safe.
 *
 * <pre>
 * description = maxSeqNo:i64 (ArchivedSegment hasDeletions:u8 [liveBits:i64*])*
 * </pre>
 *
 * <p>Both are only readable by a release with the same {@link SegmentData#FORMAT_VERSION}.
 */
public final class ArchivedIndex implements Closeable {
    private final OperationSource source;
    private final RemoteMapping blob;
    private final IndexDirectory directory;
    private final List<ArchivedSegment> locations = new ArrayList<>();
    private final ShardIndexState indexState;
    private final TypeVerifier verifier = new TypeVerifier();

    /** Writes the segments of {@code view}, and returns their description. Throws status 503 unless they hold all its documents under their final types. */
    public static byte[] writeSegments(SearchView view, OutputStream output) throws IOException {
        view.getFields().requireAllSettled();
        ShardIndexState indexState = (ShardIndexState) view.getReader();
        if (indexState.readers.size() > indexState.segments.size()) {
            throw StoreException.ofUnavailableShard("the search index has documents that are in no segment yet");
        }
        WireWriter description = new WireWriter().writeLong(indexState.maxSeqNo);
        view.runGuarded(() -> {
            long offset = 0;
            for (SegmentLeaf segment : indexState.segments) {
                ArchivedSegment.writeSegment(segment, offset, output).writeTo(description);
                CommitFile.writeLiveDocuments(description, segment.hasDeletions() ? segment.copyLiveDocuments() : null);
                offset += segment.getSizeBytes();
            }
        });
        return description.toByteArray();
    }

    /**
     * Reads nothing from {@code blob}, which must stay mapped until every view is closed.
     *
     * @param scratchPath receives the files that searches derive from the segments
     */
    public ArchivedIndex(
            byte[] description, RemoteMapping blob, Path scratchPath, OperationSource source, DiskBudget diskBudget)
            throws IOException {
        this.source = source;
        this.blob = blob;
        directory = new IndexDirectory(scratchPath, scratchPath, source, diskBudget, MappingBudget.PROCESS);
        WireReader reader = new WireReader(description);
        long maxSeqNo = reader.readLong();
        try (SegmentReferences references = new SegmentReferences()) {
            List<SegmentLeaf> segments = new ArrayList<>();
            while (reader.hasRemaining()) {
                ArchivedSegment location = ArchivedSegment.readFrom(reader);
                locations.add(location);
                segments.add(references.addReference(
                        location.openSegment(directory, blob, CommitFile.readLiveDocuments(reader, location.info()))));
            }
            indexState = new ShardIndexState(segments, maxSeqNo, source);
        }
    }

    public int getSegmentCount() {
        return locations.size();
    }

    /** Returns whether a search has found a loaded page damaged. */
    public boolean hasFoundCorruption() {
        return directory.getCorruption() != null;
    }

    /** The caller must close the view. */
    public SearchView acquireView() throws IOException {
        return createView(indexState);
    }

    /** Returns a view of one segment. A search of it loads the ranges that a search of the whole index needs from that segment. */
    public SearchView acquireSegmentView(int segmentIndex) throws IOException {
        try (ShardIndexState part =
                new ShardIndexState(List.of(indexState.segments.get(segmentIndex)), indexState.maxSeqNo, source)) {
            return createView(part);
        }
    }

    /** Returns the sequence numbers of the ascending {@code documents} of {@link #acquireView}, with the segments loaded in parallel. Call it within {@link SearchView#runGuarded}. */
    public long[] readSeqNos(SearchView view, int[] documents) throws IOException {
        List<LeafReaderContext> leaves = view.getSearcher().getLeafContexts();
        long[] seqNos = new long[documents.length];
        Arrays.stream(documents)
                .map(document -> ReaderUtil.subIndex(document, leaves))
                .distinct()
                .forEach(index -> locations.get(index).prefetchCommonRanges(blob));
        int index = 0;
        while (index < documents.length) {
            LeafReaderContext leaf = leaves.get(ReaderUtil.subIndex(documents[index], leaves));
            NumericDocValues values = view.getSeqNos(leaf.reader());
            for (;
                    index < documents.length
                            && documents[index] < leaf.docBase + leaf.reader().maxDoc();
                    index++) {
                seqNos[index] = values.advanceExact(documents[index] - leaf.docBase) ? values.longValue() : -1;
            }
        }
        return seqNos;
    }

    private SearchView createView(ShardIndexState content) throws IOException {
        AtomicReference<ViewFields> fields = new AtomicReference<>();
        MappedReads.runGuarded(
                content.segments, () -> fields.set(verifier.verifySegments(content, source.getCatalog())));
        content.incRef();
        SearchView view = new SearchView(
                content.getSearcher(),
                requireNonNull(fields.get()),
                content.maxSeqNo,
                ids -> source.findSeqNos(ids, content.maxSeqNo));
        view.setSources(source);
        return view;
    }

    @Override
    public void close() throws IOException {
        directory.close();
        indexState.close();
    }
}
