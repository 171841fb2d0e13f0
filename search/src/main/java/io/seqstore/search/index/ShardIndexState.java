package io.seqstore.search.index;

import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.index.segment.ViewSearcher;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/** One immutable state of a shard's index. While it is referenced, history keeps the sources of its documents. */
final class ShardIndexState extends MultiReader {
    final List<SegmentLeaf> segments;

    /** The segments, and then the tails. */
    final List<IndexLeaf> readers;

    final long maxSeqNo;

    /** The total size of {@link #segments}. */
    final long sizeBytes;

    private final Closeable historyLease;

    /** Created on first use. A race only repeats that. */
    private volatile @Nullable IndexSearcher searcher;

    /** Adds its own reference to each of {@code segments}. */
    ShardIndexState(List<SegmentLeaf> segments, long maxSeqNo, OperationSource source) throws IOException {
        this(segments, List.of(), maxSeqNo, source);
    }

    ShardIndexState(List<SegmentLeaf> segments, List<IndexLeaf> tails, long maxSeqNo, OperationSource source)
            throws IOException {
        IndexLeaf[] leaves = Stream.concat(segments.stream(), tails.stream()).toArray(IndexLeaf[]::new);
        super(leaves, false);
        this.segments = List.copyOf(segments);
        readers = List.of(leaves);
        this.maxSeqNo = maxSeqNo;
        sizeBytes = segments.stream().mapToLong(SegmentLeaf::getSizeBytes).sum();
        historyLease = source.retainHistory(maxSeqNo);
        // Lucene creates the context lazily, without synchronization, and compares it by identity.
        getContext();
    }

    IndexSearcher getSearcher() {
        IndexSearcher current = searcher;
        if (current == null) {
            current = new ViewSearcher(this);
            searcher = current;
        }
        return current;
    }

    /** Returns the last segments, whose ranges end above {@code seqNo}. */
    List<SegmentLeaf> getSegmentsAbove(long seqNo) {
        return segments.stream()
                .dropWhile(segment -> segment.getInfo().lastSeqNo() <= seqNo)
                .toList();
    }

    /** Returns the segments whose ranges lie within the inclusive range. */
    List<SegmentLeaf> getSegmentsWithin(long firstSeqNo, long lastSeqNo) {
        return segments.stream()
                .filter(segment -> segment.getInfo().firstSeqNo() >= firstSeqNo
                        && segment.getInfo().lastSeqNo() <= lastSeqNo)
                .toList();
    }

    Set<String> getFileNames() {
        return segments.stream().map(segment -> segment.getInfo().fileName()).collect(Collectors.toSet());
    }

    @Override
    protected synchronized void doClose() throws IOException {
        try (historyLease) {
            super.doClose();
        }
    }
}
